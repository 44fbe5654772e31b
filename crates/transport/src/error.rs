//! The transport's errors.

use std::{io, path::PathBuf};

use rustls::pki_types::pem;

/// Why a payload certainly did not reach its recipient.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The topology lacks the recipient, or the two roles may not use the channel.
    #[error("the topology does not allow this channel to this peer")]
    NotAllowed,
    /// The payload exceeds the channel's limit.
    #[error("payload length {length} exceeds the channel's limit of {limit} bytes")]
    TooLarge {
        /// The payload's length.
        length: usize,
        /// The channel's limit.
        limit: usize,
    },
    /// The peer does not keep up.
    #[error("the queue to the peer is full")]
    QueueFull,
    /// The connection failed, was refused or was not ready in time.
    #[error("the peer is unreachable")]
    Unreachable,
}

/// Why a call has no response.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The peer did not receive the request.
    #[error("request not sent: {0}")]
    NotSent(#[from] SendError),
    /// The request was sent, and the timeout elapsed.
    #[error("outcome unknown: no response before the timeout")]
    TimedOut,
    /// The request was sent, and the connection closed.
    #[error("outcome unknown: the connection closed")]
    Disconnected,
    /// The peer received the request and dropped its responder.
    #[error("outcome unknown: the peer did not respond")]
    Unanswered,
}

/// A certificate or key is unusable.
#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    /// A file cannot be read.
    #[error("cannot read {0}: {1}; `bulwark init` or `bulwark install` writes the identity files")]
    Read(PathBuf, io::Error),
    /// The text is not the expected PEM object.
    #[error("invalid PEM in the {0}: {1}")]
    Pem(&'static str, PemError),
    /// The certificate or key is malformed, or they do not match.
    #[error("invalid certificate or key: {0}")]
    Tls(#[from] rustls::Error),
    /// The key file lacks the key of the certificate.
    #[error("the TLS key file has no key that matches the certificate")]
    KeyMismatch,
    /// The CA certificate is no trust anchor.
    #[error("invalid CA certificate: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
    /// A key, request or certificate cannot be generated or parsed.
    #[error("certificate operation failed: {0}")]
    Generation(rcgen::Error),
    /// A certificate request does not have exactly the expected name.
    #[error("the certificate request must have exactly one name, {0}")]
    RequestName(String),
}

impl From<rcgen::Error> for IdentityError {
    fn from(error: rcgen::Error) -> Self {
        match error {
            rcgen::Error::PemError(_) => Self::Pem("key or certificate", PemError::Malformed),
            error => Self::Generation(error),
        }
    }
}

/// PEM text is unusable. It replaces the parsers' errors, which quote the text, and so can hold a whole key.
#[derive(Debug, thiserror::Error)]
pub enum PemError {
    /// The file cannot be read.
    #[error(transparent)]
    Io(io::Error),
    /// The text has no object of the expected type.
    #[error("it has no PEM object of the expected type")]
    NoObject,
    /// The text is not PEM.
    #[error("expected a BEGIN line, Base64 lines and an END line, with line breaks between them")]
    Malformed,
}

impl From<pem::Error> for PemError {
    fn from(error: pem::Error) -> Self {
        match error {
            pem::Error::Io(error) => Self::Io(error),
            pem::Error::NoItemsFound => Self::NoObject,
            _ => Self::Malformed,
        }
    }
}
