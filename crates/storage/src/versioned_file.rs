//! A file with one value, whose reader distinguishes a missing file, a damaged one and an unknown version.
//!
//! Layout: eight magic bytes, and one frame of the version and the value.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

use crate::{encode_frame, replace_file, split_frame};

/// Why a versioned file cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReadError {
    #[error("cannot read {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{} is damaged", path.display())]
    Damaged { path: PathBuf },
    #[error("{} has format version {version}, which this release cannot read", path.display())]
    UnknownVersion { path: PathBuf, version: u32 },
}

/// The kind of a file, and the version of its value's postcard encoding.
#[derive(Debug, Clone, Copy)]
pub struct FileFormat {
    /// The first bytes of each file of this kind.
    pub magic: [u8; 8],
    /// The only version that this value reads and writes.
    pub version: u32,
}

impl FileFormat {
    fn compute_salt(&self) -> u32 {
        crc32fast::hash(&self.magic)
    }

    /// Returns the content of a file with `value`.
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let frame = encode_frame(self.compute_salt(), &(self.version, value));
        [&self.magic[..], &frame].concat()
    }

    /// Returns the value in `content`. Errors name `path`.
    pub fn decode<T: DeserializeOwned>(&self, path: &Path, content: &[u8]) -> Result<T, ReadError> {
        let create_damage_error = || ReadError::Damaged { path: path.into() };
        let (version, encoding) = (content.strip_prefix(&self.magic))
            .and_then(|frame| split_frame(self.compute_salt(), frame).ok())
            .filter(|(_, rest)| rest.is_empty())
            .and_then(|(payload, _)| postcard::take_from_bytes::<u32>(payload).ok())
            .ok_or_else(create_damage_error)?;
        if version != self.version {
            let path = path.into();
            return Err(ReadError::UnknownVersion { path, version });
        }
        postcard::from_bytes(encoding).map_err(|_| create_damage_error())
    }

    /// Replaces `path` atomically and durably with `value`.
    pub fn write(&self, path: &Path, value: &impl Serialize) -> io::Result<()> {
        replace_file(path, &self.encode(value))
    }

    /// Returns the value at `path`, or `None` if no such file exists.
    pub fn read<T: DeserializeOwned>(&self, path: &Path) -> Result<Option<T>, ReadError> {
        match fs::read(path) {
            Ok(content) => self.decode(path, &content).map(Some),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(ReadError::Io {
                path: path.into(),
                error,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMAT: FileFormat = FileFormat {
        magic: *b"BWEXAMPL",
        version: 1,
    };

    #[test]
    fn missing_file_and_unknown_version_are_not_damage() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        assert_eq!(FORMAT.read::<u64>(&path).unwrap(), None);
        FORMAT.write(&path, &9u64).unwrap();
        assert_eq!(FORMAT.read(&path).unwrap(), Some(9u64));
        let next_format = FileFormat {
            version: 2,
            ..FORMAT
        };
        next_format.write(&path, &"text").unwrap();
        assert!(matches!(
            FORMAT.read::<u64>(&path),
            Err(ReadError::UnknownVersion { version: 2, .. })
        ));
    }

    #[test]
    fn any_truncation_extension_or_changed_byte_is_damage() {
        let content = FORMAT.encode(&"value");
        let mut variants = vec![[&content[..], &[0]].concat()];
        for index in 0..content.len() {
            let mut changed = content.clone();
            changed[index] ^= 2;
            variants.extend([changed, content[..index].to_vec()]);
        }
        for variant in variants {
            let result = FORMAT.decode::<String>(Path::new("file"), &variant);
            assert!(matches!(result, Err(ReadError::Damaged { .. })));
        }
    }
}
