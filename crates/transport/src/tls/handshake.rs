//! Runs rustls's handshake on a socket, and hands the connection over to a [`Stream`].
//!
//! Invariant: rustls gets one record at a time, so it opens none that follows the handshake.

use std::{io, sync::Arc};

use rustls::{
    ClientConfig, CommonState, ServerConfig,
    client::UnbufferedClientConnection,
    pki_types::{CertificateDer, ServerName},
    server::UnbufferedServerConnection,
    unbuffered::{
        ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
    },
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{
    record::{KeySchedule, find_record, start_records},
    stream::Stream,
};

const READ_LENGTH: usize = 4 << 10;
/// The most bytes that an unauthenticated peer can make this process hold.
const MAX_INPUT_LENGTH: usize = 64 << 10;

/// `process_tls_records`, which rustls defines for each side separately.
type RecordProcessor<Data> = for<'c, 'i> fn(
    &'c mut UnbufferedConnectionCommon<Data>,
    &'i mut [u8],
) -> UnbufferedStatus<'c, 'i, Data>;

/// Runs a client's handshake with the server `name`, and offers the ALPN `protocols`.
pub(super) async fn connect_stream(
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
    protocols: Vec<Vec<u8>>,
    mut socket: TcpStream,
) -> io::Result<Stream> {
    let mut tls = UnbufferedClientConnection::new_with_alpn(config, name, protocols)
        .map_err(convert_error)?;
    let input = run_handshake(&mut socket, &mut tls, |tls, input| {
        tls.process_tls_records(input)
    })
    .await?;
    let (protocol, certificate) = get_negotiated_values(&tls);
    let (secrets, keys) = (tls.dangerous_into_kernel_connection()).map_err(convert_error)?;
    let records = start_records(secrets, KeySchedule::Client(keys))?;
    Ok(Stream::new(socket, records, input, protocol, certificate))
}

/// Runs a server's handshake.
pub(super) async fn accept_stream(
    config: Arc<ServerConfig>,
    mut socket: TcpStream,
) -> io::Result<Stream> {
    let mut tls = UnbufferedServerConnection::new(config).map_err(convert_error)?;
    let input = run_handshake(&mut socket, &mut tls, |tls, input| {
        tls.process_tls_records(input)
    })
    .await?;
    let (protocol, certificate) = get_negotiated_values(&tls);
    let (secrets, keys) = (tls.dangerous_into_kernel_connection()).map_err(convert_error)?;
    let records = start_records(secrets, KeySchedule::Server(keys))?;
    Ok(Stream::new(socket, records, input, protocol, certificate))
}

fn get_negotiated_values(tls: &CommonState) -> (Option<Vec<u8>>, Option<CertificateDer<'static>>) {
    let certificate = tls.peer_certificates().and_then(<[_]>::first);
    (tls.alpn_protocol().map(Vec::from), certificate.cloned())
}

/// Returns the bytes that were received after the handshake's last record.
async fn run_handshake<Data>(
    socket: &mut TcpStream,
    tls: &mut UnbufferedConnectionCommon<Data>,
    process_records: RecordProcessor<Data>,
) -> io::Result<Vec<u8>> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    // The part of `input` that rustls sees. It keeps the records of an incomplete message there.
    let mut offered_length = 0;
    loop {
        let UnbufferedStatus { discard, state } =
            process_records(tls, &mut input[..offered_length]);
        let is_blocked = match handle_state(state, &mut output) {
            Ok(is_blocked) => is_blocked,
            Err(error) => {
                // rustls returns its queued alert before it reads any input.
                while tls.wants_write()
                    && handle_state(process_records(tls, &mut []).state, &mut output).is_ok()
                {
                }
                drop(socket.write_all(&output).await);
                return Err(error);
            }
        };
        input.drain(..discard);
        offered_length -= discard;
        if is_blocked {
            socket.write_all(&std::mem::take(&mut output)).await?;
            if !tls.is_handshaking() {
                // rustls rejects a Finished message that does not end its record.
                debug_assert_eq!(offered_length, 0);
                return Ok(input);
            }
            offered_length += read_record(socket, &mut input, offered_length).await?;
        }
    }
}

/// Appends the records of `state` to `output`. Returns whether rustls has nothing left to do.
fn handle_state<Data>(
    state: Result<ConnectionState<Data>, rustls::Error>,
    output: &mut Vec<u8>,
) -> io::Result<bool> {
    match state.map_err(convert_error)? {
        ConnectionState::EncodeTlsData(record) => append_record(record, output)?,
        ConnectionState::TransmitTlsData(transmission) => transmission.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => return Ok(true),
        state => return Err(io::Error::other(format!("{state:?} in a TLS handshake"))),
    }
    Ok(false)
}

fn append_record<Data>(mut record: EncodeTlsData<Data>, output: &mut Vec<u8>) -> io::Result<()> {
    let start = output.len();
    if let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut []) {
        output.resize(start + error.required_size, 0);
    }
    (record.encode(&mut output[start..]).map(drop)).map_err(io::Error::other)
}

/// Reads until `input` has a whole record at `start`, and returns that record's length.
async fn read_record(
    socket: &mut TcpStream,
    input: &mut Vec<u8>,
    start: usize,
) -> io::Result<usize> {
    loop {
        if let Some(length) = find_record(&input[start..])? {
            return Ok(length);
        }
        if input.len() >= MAX_INPUT_LENGTH {
            let reason = format!("a TLS handshake message exceeds {MAX_INPUT_LENGTH} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        input.reserve_exact(READ_LENGTH);
        if socket.read_buf(input).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
}

fn convert_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
