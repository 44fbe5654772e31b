//! Tells lost data from a read that can succeed later.

use std::io;

use rustix::io::Errno;

/// Returns whether the error of a read means a bad sector, or a checksum failure of the file system.
pub fn is_unreadable_data(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)
    )
}
