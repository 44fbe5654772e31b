//! The record layer against stock rustls, and against invalid records.

use std::io::IoSlice;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustls::{
    AlertDescription::{self, *},
    ContentType::{self, Alert, ApplicationData, Handshake},
};
use tokio::{io::AsyncWriteExt, net::TcpListener};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::{
    record::{MAX_CONTENT_LENGTH, MAX_CONTROL_RECORD_COUNT, MAX_RECORD_COUNT, RecordError},
    *,
};
use crate::{certificates::Authority, testing::issue_identity};

const TIMEOUT: Duration = Duration::from_secs(60);
/// A record of this type ends with a zero, so the last other byte of its content is the real type.
const PADDING: ContentType = ContentType::Unknown(0);

/// The configurations and the sockets of both ends of a new connection.
struct Fixture {
    credentials: Credentials,
    name: ServerName<'static>,
    client: TcpStream,
    server: TcpStream,
}

impl Fixture {
    async fn new() -> Self {
        let node = "worker:0:0".parse().unwrap();
        let identity = issue_identity(&Authority::create().unwrap(), node);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = (TcpStream::connect(listener.local_addr().unwrap()).await).unwrap();
        let server = listener.accept().await.unwrap().0;
        for socket in [&client, &server] {
            socket.set_nodelay(true).unwrap();
        }
        let credentials = identity.credentials.borrow().clone();
        let name = build_server_name(node).unwrap();
        Self {
            credentials,
            name,
            client,
            server,
        }
    }

    /// Returns the client and the server.
    async fn connect_streams(self) -> (Stream, Stream) {
        let Self {
            credentials,
            name,
            client,
            server,
        } = self;
        let client = connect_stream(credentials.client_config, name, Vec::new(), client);
        tokio::try_join!(client, accept_stream(credentials.server_config, server)).unwrap()
    }

    /// The stock peer sends session tickets if it is the server, and records of `max_record_length`.
    async fn connect_stock_peer(
        self,
        is_stock_client: bool,
        max_record_length: Option<usize>,
    ) -> (Stream, TlsStream<TcpStream>) {
        let Self {
            credentials,
            name,
            client,
            server,
        } = self;
        let Credentials {
            mut client_config,
            mut server_config,
            ..
        } = credentials;
        if is_stock_client {
            Arc::make_mut(&mut client_config).max_fragment_size = max_record_length;
            let stock = TlsConnector::from(client_config).connect(name, client);
            let (stream, stock) =
                tokio::try_join!(accept_stream(server_config, server), stock).unwrap();
            (stream, stock.into())
        } else {
            Arc::make_mut(&mut server_config).max_fragment_size = max_record_length;
            Arc::make_mut(&mut server_config).send_tls13_tickets = 2;
            let stock = TlsAcceptor::from(server_config).accept(server);
            let stream = connect_stream(client_config, name, Vec::new(), client);
            let (stream, stock) = tokio::try_join!(stream, stock).unwrap();
            (stream, stock.into())
        }
    }
}

fn request_key_update(stock: &mut TlsStream<TcpStream>) {
    match stock {
        TlsStream::Client(stream) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
        TlsStream::Server(stream) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
    }
}

fn seal_records(stream: &mut Stream, records: &[(ContentType, &[u8])]) -> Vec<u8> {
    let mut output = Vec::new();
    for &(content_type, content) in records {
        (stream
            .writer
            .sealer
            .seal_control(content_type, content, &mut output))
        .unwrap();
    }
    output
}

/// Returns the data that precedes the end of `stream`, and the cause unless that is TCP's.
async fn read_until_error(stream: &mut Stream) -> (Vec<u8>, Option<RecordError>) {
    let mut data = Vec::new();
    loop {
        match timeout(TIMEOUT, stream.reader.read_u8()).await.unwrap() {
            Ok(byte) => data.push(byte),
            Err(error) => return (data, error.downcast().ok()),
        }
    }
}

/// Sends `bytes` without sealing them, closes `sender`, and returns what `receiver` reads.
async fn deliver_bytes(
    mut sender: Stream,
    bytes: &[u8],
    receiver: &mut Stream,
) -> (Vec<u8>, Option<RecordError>) {
    sender.writer.socket.write_all(bytes).await.unwrap();
    drop(sender);
    read_until_error(receiver).await
}

#[tokio::test]
async fn a_stock_peer_echoes_data_of_any_shape_across_key_updates_of_both_sides() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (is_stock_client, record_length) in [
        (false, None),
        (true, None),
        (false, Some(40)),
        (true, Some(40)),
    ] {
        let fixture = Fixture::new().await;
        let (mut stream, mut stock) = fixture
            .connect_stock_peer(is_stock_client, record_length)
            .await;
        stream.writer.sealer.max_record_count = 5;
        for length in [1, 200, 16_383, 16_384, 16_385, 32_768, 262_144, 600_000].repeat(2) {
            let mut data = vec![0; length];
            // Data can end with zeros, which are no padding.
            random.fill(&mut data[..length / 2]);
            let mut cuts = [0, length, 0, 0, 0];
            cuts[3..].fill_with(|| random.random_range(0..=length));
            cuts.sort();
            let slices = cuts
                .windows(2)
                .map(|cut| IoSlice::new(&data[cut[0]..cut[1]]));
            let mut slices = Vec::from_iter(slices);
            let has_update = random.random();
            let echo = async {
                let mut received = vec![0; length];
                stock.read_exact(&mut received).await?;
                assert!(received == data);
                if has_update {
                    request_key_update(&mut stock);
                }
                stock.write_all(&received).await?;
                stock.flush().await
            };
            let mut echoed = vec![0; length];
            let write = stream.writer.write_slices(&mut slices);
            tokio::try_join!(write, echo, stream.reader.read_exact(&mut echoed)).unwrap();
            assert!(echoed == data);
        }
        stock.shutdown().await.unwrap();
        let expected = (Vec::new(), Some(RecordError::Alert(CloseNotify)));
        assert_eq!(read_until_error(&mut stream).await, expected);
    }
}

#[tokio::test]
async fn a_key_is_updated_at_its_record_limit_and_on_request() {
    let suite = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13();
    assert_eq!(
        MAX_RECORD_COUNT,
        suite.unwrap().common.confidentiality_limit
    );

    let (mut stream, mut stock) = Fixture::new().await.connect_stock_peer(true, None).await;
    stream.writer.sealer.max_record_count = 4;
    let mut content_lengths = Vec::new();
    for index in 0..6 {
        if index == 4 {
            request_key_update(&mut stock);
            stock.write_u8(0).await.unwrap();
            stream.reader.read_u8().await.unwrap();
        }
        stream.writer.write_all(&[7]).await.unwrap();
    }
    drop(stream);
    let mut bytes = Vec::new();
    stock.get_mut().0.read_to_end(&mut bytes).await.unwrap();
    while let Some(length) = record::find_record(&bytes).unwrap() {
        content_lengths.push(bytes.drain(..length).len() - record::RECORD_OVERHEAD);
    }
    // A KeyUpdate has 5 bytes.
    assert_eq!(content_lengths, [1, 1, 1, 5, 1, 5, 1, 1]);
}

#[tokio::test]
async fn a_stock_peer_gets_the_alert_for_its_invalid_record() {
    for is_stock_client in [false, true] {
        let fixture = Fixture::new().await;
        let (mut stream, mut stock) = fixture.connect_stock_peer(is_stock_client, None).await;
        let record = [&[23, 3, 3, 0, 20][..], &[0; 20]].concat();
        stock.get_mut().0.write_all(&record).await.unwrap();
        assert_eq!(read_until_error(&mut stream).await.0, b"");
        drop(stream);
        let error = stock
            .read_u8()
            .await
            .unwrap_err()
            .downcast::<rustls::Error>();
        assert_eq!(error.unwrap(), rustls::Error::AlertReceived(BadRecordMac));
    }
}

#[tokio::test]
async fn padding_and_control_records_are_accepted_within_their_rules() {
    use RecordError::Invalid;
    let empty_records = vec![(ApplicationData, &b""[..]); MAX_CONTROL_RECORD_COUNT.into()];
    let too_many_records = [&empty_records[..], &[(Alert, &[1, 90])]].concat();
    let full_padding = [&[23][..], &[0; MAX_CONTENT_LENGTH - 1]].concat();
    let unexpected = Some(Invalid(UnexpectedMessage));
    type Records<'a> = &'a [(ContentType, &'a [u8])];
    let cases: [(Records, _); 18] = [
        (&empty_records, None),
        (&[(PADDING, &full_padding)], None),
        (&[(Alert, &[1, 90])], None),
        (&too_many_records, unexpected),
        (&[(PADDING, &[0, 0])], unexpected),
        (&[(ContentType::ChangeCipherSpec, &[1])], unexpected),
        (&[(Handshake, &[])], unexpected),
        // A ticket for a server, a certificate request, bytes behind a KeyUpdate, and data inside one.
        (&[(Handshake, &[4, 0, 0, 0])], unexpected),
        (&[(Handshake, &[13, 0, 0, 0])], unexpected),
        (&[(Handshake, &[24, 0, 0, 1, 0, 24])], unexpected),
        (&[(Handshake, &[24, 0])], unexpected),
        // The update takes effect, so the next record has the wrong key.
        (
            &[(Handshake, &[24, 0]), (Handshake, &[0, 1, 0])],
            Some(Invalid(BadRecordMac)),
        ),
        (
            &[(Handshake, &[24, 0, 0, 1, 2])],
            Some(Invalid(IllegalParameter)),
        ),
        (&[(Handshake, &[24, 0, 0, 0])], Some(Invalid(DecodeError))),
        (&[(Handshake, &[24, 1, 0, 0])], Some(Invalid(DecodeError))),
        (&[(Alert, &[2])], Some(Invalid(DecodeError))),
        (&[(Alert, &[1, 0])], Some(RecordError::Alert(CloseNotify))),
        (
            &[(Alert, &[1, 80])],
            Some(RecordError::Alert(InternalError)),
        ),
    ];
    for (index, (records, expected_error)) in cases.into_iter().enumerate() {
        let (mut client, mut server) = Fixture::new().await.connect_streams().await;
        let first: Records = &[(PADDING, b"a\0\x17\0\0")];
        let bytes = seal_records(
            &mut client,
            &[first, records, &[(ApplicationData, b"b")]].concat(),
        );
        let expected_data = &b"a\0b"[..2 + usize::from(expected_error.is_none())];
        let result = deliver_bytes(client, &bytes, &mut server).await;
        assert_eq!(
            result,
            (expected_data.into(), expected_error),
            "case {index}"
        );
        assert_eq!(
            read_until_error(&mut server).await,
            (Vec::new(), expected_error)
        );
    }
}

#[tokio::test]
async fn no_data_is_read_from_or_after_a_changed_cut_repeated_or_omitted_record() {
    let length = 1 + record::RECORD_OVERHEAD;
    for index in 0..2 * length + 1 {
        let (mut client, mut server) = Fixture::new().await.connect_streams().await;
        let [first, mut second, third] =
            [b"a", b"b", b"c"].map(|data| seal_records(&mut client, &[(ApplicationData, data)]));
        match index / length {
            0 => second[index] ^= 1,
            1 => second.truncate(index - length),
            _ => second = first.clone(),
        }
        // The start of `third` could equal the bytes that were cut.
        let is_cut = (1..length).contains(&second.len());
        let bytes = [first, second, if is_cut { Vec::new() } else { third }].concat();
        assert_eq!(deliver_bytes(client, &bytes, &mut server).await.0, b"a");
        assert_eq!(read_until_error(&mut server).await.0, b"");
    }
}

#[tokio::test]
async fn an_oversized_short_or_unencrypted_record_is_rejected() {
    let cases: [(&[u8], AlertDescription); 4] = [
        (&[23, 3, 3, 0x40, 18], RecordOverflow),
        (&[23, 3, 3, 0, 0], BadRecordMac),
        (&[21, 3, 3, 0, 2, 1, 0], UnexpectedMessage),
        (&[20, 3, 3, 0, 1, 1], UnexpectedMessage),
    ];
    for (bytes, expected) in cases {
        let (client, mut server) = Fixture::new().await.connect_streams().await;
        let (_, error) = deliver_bytes(client, bytes, &mut server).await;
        assert_eq!(error, Some(RecordError::Invalid(expected)));
    }
}

#[tokio::test]
async fn a_handshake_fails_at_once_on_another_protocol_or_an_endless_message() {
    let endless_message = [
        &[22, 3, 1, 0, 4, 1, 0, 255, 0][..],
        &[22, 3, 1, 0, 1, 0].repeat(12_000),
    ];
    for bytes in [b"GET / HTTP/1.1\r\n", &endless_message.concat()[..]] {
        let Fixture {
            credentials,
            mut client,
            server,
            ..
        } = Fixture::new().await;
        let handshake = timeout(TIMEOUT, accept_stream(credentials.server_config, server));
        let (result, _) = tokio::join!(handshake, client.write_all(bytes));
        assert_eq!(
            result.unwrap().err().unwrap().kind(),
            io::ErrorKind::InvalidData
        );
    }
}

#[tokio::test]
async fn waiting_connections_keep_only_their_own_partial_records() {
    let mut connections = Vec::new();
    for data in [b"a", b"b"] {
        let (mut client, server) = Fixture::new().await.connect_streams().await;
        let record = seal_records(&mut client, &[(ApplicationData, data)]);
        connections.push((client, server, record, data[0]));
    }
    for index in 0..=record::RECORD_OVERHEAD {
        for (client, server, record, expected) in &mut connections {
            client.writer.socket.write_u8(record[index]).await.unwrap();
            if index + 1 == record.len() {
                assert_eq!(server.reader.read_u8().await.unwrap(), *expected);
            } else {
                let read = timeout(Duration::from_millis(1), server.reader.read_u8());
                assert!(read.await.is_err());
                assert!(server.reader.buffer.capacity() < record.len());
            }
        }
    }
}

#[tokio::test]
async fn no_write_follows_a_cancelled_one() {
    let (mut client, _server) = Fixture::new().await.connect_streams().await;
    let data = vec![0; 64 << 20];
    let write = timeout(Duration::from_millis(1), client.writer.write_all(&data));
    assert!(write.await.is_err());
    let error = client.writer.write_all(b"a").await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::BrokenPipe);
}
