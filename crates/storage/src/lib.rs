//! The primitives of every file that must survive a power loss: atomic replacement, checksummed frames,
//! and a file with one versioned value. None of them returns damaged data as intact.

mod frame;
mod read_failure;
mod replacement;
mod versioned_file;

pub use frame::{
    FRAME_HEADER_BYTES, FrameError, decode_frame, encode_frame, read_frame_length, split_frame,
    write_frame_header,
};
pub use read_failure::is_unreadable_data;
pub use replacement::{
    create_directory, create_missing_directories, replace_file, replace_private_file,
    replace_shared_file, sync_directory,
};
pub use versioned_file::{FileFormat, ReadError};
