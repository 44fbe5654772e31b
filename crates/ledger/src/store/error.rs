//! Tells damage, which a rebuild repairs, from other failures of the store.

use std::{error::Error, fmt::Display, io};

use bulwark_consensus::is_unreadable_data;

use crate::format::FormatError;

/// A failure of a [`super::TerminalStore`].
#[derive(Debug, Clone, thiserror::Error)]
pub enum StoreError {
    /// Stored data is damaged or missing.
    #[error("the terminal store is corrupt: {0}")]
    Corrupt(String),
    /// Any other failure, such as a full disk.
    #[error("the terminal store failed: {0}")]
    Failed(String),
}

fn find_io_error(error: &fjall::Error) -> Option<&io::Error> {
    std::iter::successors(Some(error as &dyn Error), |&cause| cause.source())
        .find_map(|cause| cause.downcast_ref())
}

impl StoreError {
    pub(super) fn wrap_failure(error: impl Display) -> Self {
        Self::Failed(error.to_string())
    }

    /// An I/O error of a read is damage. That of a write leaves the stored data intact.
    pub(super) fn wrap_read_error(error: fjall::Error) -> Self {
        match find_io_error(&error) {
            Some(cause) if is_unreadable_data(cause) => Self::Corrupt(cause.to_string()),
            _ => error.into(),
        }
    }

    /// Opening both reads and syncs, so its I/O error is damage only if `read_files` has one too.
    pub(super) fn wrap_open_error(
        error: fjall::Error,
        read_files: impl FnOnce() -> io::Result<()>,
    ) -> Self {
        match find_io_error(&error).is_some_and(is_unreadable_data) {
            true => read_files().map_or_else(
                |error| Self::wrap_read_error(error.into()),
                |()| error.into(),
            ),
            false => error.into(),
        }
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        use io::ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, UnexpectedEof};
        match find_io_error(&error) {
            Some(cause) => match cause.kind() {
                AlreadyExists | InvalidData | InvalidInput | NotFound | UnexpectedEof => {
                    Self::Corrupt(cause.to_string())
                }
                _ => Self::wrap_failure(cause),
            },
            None if matches!(error, fjall::Error::Locked | fjall::Error::Poisoned) => {
                Self::wrap_failure(error)
            }
            None => Self::Corrupt(error.to_string()),
        }
    }
}

impl From<FormatError> for StoreError {
    fn from(error: FormatError) -> Self {
        match error {
            FormatError::Malformed(_) => Self::Corrupt(error.to_string()),
            _ => Self::wrap_failure(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn an_io_error_is_damage_only_in_a_read() {
        let build_error = |code: Errno| fjall::Error::Io(code.into());
        let is_corrupt = |error| matches!(error, StoreError::Corrupt(_));
        assert!(is_corrupt(StoreError::wrap_read_error(build_error(
            Errno::IO
        ))));
        assert!(!is_corrupt(build_error(Errno::IO).into()));
        assert!(!is_corrupt(StoreError::wrap_read_error(build_error(
            Errno::MFILE
        ))));
        let wrap_open_error =
            |read_result| StoreError::wrap_open_error(build_error(Errno::IO), || read_result);
        assert!(!is_corrupt(wrap_open_error(Ok(()))));
        assert!(is_corrupt(wrap_open_error(Err(Errno::IO.into()))));
    }
}
