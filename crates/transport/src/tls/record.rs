//! TLS 1.3 records after the handshake (RFC 8446, sections 4.6, 5 and 6), without I/O.
//!
//! rustls's own record layer copies each byte four times and keeps buffers for each connection. Here a
//! record is sealed from the caller's data and opened in place. rustls still derives every key.
//! See `journal/transport-records.md`.
//!
//! Invariants: a key and a sequence number are used once, and no record is opened after one has failed.

use std::{
    io::{self, IoSlice},
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType, ExtractedSecrets, HandshakeType,
    client::ClientConnectionData,
    crypto::cipher::{self, Iv},
    kernel::KernelConnection,
    server::ServerConnectionData,
};

use super::cipher::{Cipher, CipherError};

const HEADER_LENGTH: usize = 5;
const TAG_LENGTH: usize = 16;
/// The most data of one record, in bytes.
pub(crate) const MAX_CONTENT_LENGTH: usize = 1 << 14;
/// The header, the content type and the tag.
pub(crate) const RECORD_OVERHEAD: usize = HEADER_LENGTH + 1 + TAG_LENGTH;
/// The most records under one key, which is rustls's limit for AES-GCM.
pub(super) const MAX_RECORD_COUNT: u64 = 1 << 24;
/// More consecutive records without data are an error, as in rustls.
pub(super) const MAX_CONTROL_RECORD_COUNT: u8 = 32;
/// The longest body of a handshake message, as in rustls.
const MAX_MESSAGE_LENGTH: usize = 0xffff;
/// A KeyUpdate message with `update_not_requested`.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const FATAL_LEVEL: u8 = 2;

/// Why a connection ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(super) enum RecordError {
    #[error("the peer sent an invalid TLS record: {0:?}")]
    Invalid(AlertDescription),
    #[error("the peer sent the TLS alert {0:?}")]
    Alert(AlertDescription),
    #[error("cannot derive or use an AES-128-GCM traffic key")]
    Cipher,
}

impl From<CipherError> for RecordError {
    fn from(_: CipherError) -> Self {
        Self::Cipher
    }
}

impl From<RecordError> for io::Error {
    fn from(error: RecordError) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

fn reject_record<T>(alert: AlertDescription) -> Result<T, RecordError> {
    Err(RecordError::Invalid(alert))
}

/// Returns the length of the record that starts `bytes`, with its header, or `None` if it is incomplete.
pub(super) fn find_record(bytes: &[u8]) -> Result<Option<usize>, RecordError> {
    let Some(header) = bytes.first_chunk() else {
        return Ok(None);
    };
    // The content types from ChangeCipherSpec to ApplicationData, and the major version of TLS.
    let &[20..=23, 3, _, high, low] = header else {
        return reject_record(AlertDescription::UnexpectedMessage);
    };
    let length = HEADER_LENGTH + usize::from(u16::from_be_bytes([high, low]));
    // Padding counts toward this limit, and AES-GCM adds only its tag.
    if length > MAX_CONTENT_LENGTH + RECORD_OVERHEAD {
        return reject_record(AlertDescription::RecordOverflow);
    }
    Ok((length <= bytes.len()).then_some(length))
}

/// Derives the next keys of a connection.
pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// What the two directions of a connection share.
struct Shared {
    key_schedule: Mutex<KeySchedule>,
    is_update_requested: AtomicBool,
    open_error: OnceLock<RecordError>,
}

/// The current key of one direction.
struct TrafficKey {
    key: Cipher,
    iv: Iv,
    sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, RecordError> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(RecordError::Cipher);
        };
        let key = Cipher::new(key.as_ref())?;
        Ok(Self { key, iv, sequence })
    }

    fn take_nonce(&mut self) -> Result<[u8; 12], RecordError> {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence = self.sequence.checked_add(1).ok_or(RecordError::Cipher)?;
        Ok(nonce.0)
    }
}

/// Continues a connection whose handshake has ended with `secrets`.
pub(super) fn start_records(
    secrets: ExtractedSecrets,
    key_schedule: KeySchedule,
) -> Result<(Opener, Sealer), RecordError> {
    let is_client = matches!(key_schedule, KeySchedule::Client(_));
    let shared = Arc::new(Shared {
        key_schedule: key_schedule.into(),
        is_update_requested: false.into(),
        open_error: OnceLock::new(),
    });
    let opener = Opener {
        key: TrafficKey::new(secrets.rx)?,
        shared: shared.clone(),
        is_client,
        partial_message: Vec::new(),
        control_record_count: 0,
    };
    let sealer = Sealer {
        key: TrafficKey::new(secrets.tx)?,
        shared,
        max_record_count: MAX_RECORD_COUNT,
    };
    Ok((opener, sealer))
}

/// The sending direction.
pub(super) struct Sealer {
    key: TrafficKey,
    shared: Arc<Shared>,
    /// The most records under one key, with its KeyUpdate.
    pub(super) max_record_count: u64,
}

impl Sealer {
    /// Moves the first `length` bytes of `data` into one record at the end of `output`, after a
    /// KeyUpdate if one is due.
    pub(super) fn seal_data(
        &mut self,
        data: &mut &mut [IoSlice],
        length: usize,
        output: &mut Vec<u8>,
    ) -> Result<(), RecordError> {
        let is_requested = (self.shared.is_update_requested).swap(false, Ordering::Relaxed);
        if is_requested || self.key.sequence + 1 >= self.max_record_count {
            self.seal_control(ContentType::Handshake, &KEY_UPDATE, output)?;
            let secrets = match &mut *self.shared.key_schedule.lock() {
                KeySchedule::Client(connection) => connection.update_tx_secret(),
                KeySchedule::Server(connection) => connection.update_tx_secret(),
            };
            self.key = TrafficKey::new(secrets.or(Err(RecordError::Cipher))?)?;
        }
        self.seal_record(ContentType::ApplicationData, data, length, output)
    }

    /// Returns the record of the fatal alert, if the peer has sent an invalid record.
    pub(super) fn seal_alert(&mut self) -> Option<Vec<u8>> {
        let &RecordError::Invalid(alert) = self.shared.open_error.get()? else {
            return None;
        };
        let (content, mut output) = ([FATAL_LEVEL, alert.into()], Vec::new());
        (self.seal_control(ContentType::Alert, &content, &mut output)).ok()?;
        Some(output)
    }

    pub(super) fn seal_control(
        &mut self,
        content_type: ContentType,
        content: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), RecordError> {
        let mut data = [IoSlice::new(content)];
        self.seal_record(content_type, &mut &mut data[..], content.len(), output)
    }

    fn seal_record(
        &mut self,
        content_type: ContentType,
        data: &mut &mut [IoSlice],
        length: usize,
        output: &mut Vec<u8>,
    ) -> Result<(), RecordError> {
        assert!(length <= MAX_CONTENT_LENGTH);
        let [high, low] = ((length + RECORD_OVERHEAD - HEADER_LENGTH) as u16).to_be_bytes();
        let header = [ContentType::ApplicationData.into(), 3, 3, high, low];
        let (nonce, mut missing_length) = (self.key.take_nonce()?, length);
        let parts = data.iter().map_while(|slice| {
            let part = (missing_length > 0).then(|| &slice[..slice.len().min(missing_length)])?;
            missing_length -= part.len();
            Some(part)
        });
        output.extend_from_slice(&header);
        (self.key.key).seal_parts(nonce, &header, parts, &[content_type.into()], output)?;
        IoSlice::advance_slices(data, length);
        Ok(())
    }
}

/// The result of opening the record at the start of a buffer.
pub(super) struct OpenedRecord {
    pub(super) length: usize,
    /// The position of its application data in the buffer. It can be empty.
    pub(super) data: Range<usize>,
}

/// The receiving direction.
pub(super) struct Opener {
    key: TrafficKey,
    shared: Arc<Shared>,
    is_client: bool,
    /// The start of a handshake message that continues in the next record.
    partial_message: Vec<u8>,
    /// The records since the last one with application data.
    control_record_count: u8,
}

impl Opener {
    /// Opens the record that starts `bytes` in place, or returns `None` if it is incomplete.
    /// After an error, it always returns that error.
    pub(super) fn open_record(
        &mut self,
        bytes: &mut [u8],
    ) -> Result<Option<OpenedRecord>, RecordError> {
        if let Some(&error) = self.shared.open_error.get() {
            return Err(error);
        }
        let result = find_record(bytes).and_then(|length| {
            (length.map(|length| self.handle_record(&mut bytes[..length]))).transpose()
        });
        result.map_err(|error| *self.shared.open_error.get_or_init(|| error))
    }

    fn handle_record(&mut self, record: &mut [u8]) -> Result<OpenedRecord, RecordError> {
        let length = record.len();
        let (header, body) = record.split_at_mut(HEADER_LENGTH);
        if header[0] != u8::from(ContentType::ApplicationData) {
            return reject_record(AlertDescription::UnexpectedMessage);
        }
        let nonce = self.key.take_nonce()?;
        let Ok(plaintext) = self.key.key.open_in_place(nonce, header, body) else {
            return reject_record(AlertDescription::BadRecordMac);
        };
        // The content is followed by its type, and then by zeros as padding.
        let Some(type_index) = plaintext.iter().rposition(|&byte| byte != 0) else {
            return reject_record(AlertDescription::UnexpectedMessage);
        };
        let (content, mut data_length) = (&plaintext[..type_index], 0);
        match (
            plaintext[type_index].into(),
            self.partial_message.is_empty(),
        ) {
            (ContentType::ApplicationData, true) => data_length = content.len(),
            (ContentType::Alert, true) => handle_alert(content)?,
            (ContentType::Handshake, _) if !content.is_empty() => self.handle_messages(content)?,
            _ => return reject_record(AlertDescription::UnexpectedMessage),
        }
        self.control_record_count = match data_length {
            0 => self.control_record_count + 1,
            _ => 0,
        };
        if self.control_record_count > MAX_CONTROL_RECORD_COUNT {
            return reject_record(AlertDescription::UnexpectedMessage);
        }
        let data = HEADER_LENGTH..HEADER_LENGTH + data_length;
        Ok(OpenedRecord { length, data })
    }

    /// Handles the handshake messages that `content` completes.
    fn handle_messages(&mut self, content: &[u8]) -> Result<(), RecordError> {
        let messages = [&self.partial_message, content].concat();
        let mut remaining = &messages[..];
        while let &[message_type, high, middle, low, ref rest @ ..] = remaining {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            if length > MAX_MESSAGE_LENGTH {
                return reject_record(AlertDescription::DecodeError);
            }
            let Some((body, rest)) = rest.split_at_checked(length) else {
                break;
            };
            match message_type.into() {
                // Sessions are never resumed.
                HandshakeType::NewSessionTicket if self.is_client => {}
                // Nothing may follow it under the old key.
                HandshakeType::KeyUpdate if rest.is_empty() => self.update_key(body)?,
                _ => return reject_record(AlertDescription::UnexpectedMessage),
            }
            remaining = rest;
        }
        self.partial_message = remaining.to_vec();
        Ok(())
    }

    fn update_key(&mut self, request: &[u8]) -> Result<(), RecordError> {
        match request {
            [0] => {}
            [1] => (self.shared.is_update_requested).store(true, Ordering::Relaxed),
            [_] => return reject_record(AlertDescription::IllegalParameter),
            _ => return reject_record(AlertDescription::DecodeError),
        }
        let secrets = match &mut *self.shared.key_schedule.lock() {
            KeySchedule::Client(connection) => connection.update_rx_secret(),
            KeySchedule::Server(connection) => connection.update_rx_secret(),
        };
        self.key = TrafficKey::new(secrets.or(Err(RecordError::Cipher))?)?;
        Ok(())
    }
}

/// Every alert ends the connection, whatever its level, except the announcement of a `close_notify`.
fn handle_alert(content: &[u8]) -> Result<(), RecordError> {
    let &[_level, description] = content else {
        return reject_record(AlertDescription::DecodeError);
    };
    match description.into() {
        AlertDescription::UserCanceled => Ok(()),
        alert => Err(RecordError::Alert(alert)),
    }
}
