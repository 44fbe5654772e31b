//! Replaces a file so that a reader, or a start after a power loss, finds all of its old or all of its new
//! content. The new content is durable when a function returns.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::Path,
};

use tempfile::{Builder, NamedTempFile};

fn get_directory(path: &Path) -> &Path {
    match path.parent() {
        Some(parent) if !parent.as_os_str().is_empty() => parent,
        _ => Path::new("."),
    }
}

/// Makes the creation, renaming and removal of the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Durably creates `directory` and its missing ancestors, with `mode`. It opens no parent of an existing
/// directory, which may be unreadable.
pub fn create_missing_directories(directory: &Path, mode: u32) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let missing_paths = Vec::from_iter(directory.ancestors().take_while(is_missing));
    (DirBuilder::new().recursive(true).mode(mode)).create(directory)?;
    (missing_paths.into_iter()).try_for_each(|path| sync_directory(get_directory(path)))
}

/// Creates `directory` unless it exists, and makes its entry in its parent durable. A crash may have
/// interrupted an earlier call.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    match directory.is_dir() {
        true => sync_directory(get_directory(directory)),
        false => create_missing_directories(directory, 0o777),
    }
}

fn commit_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_directory(get_directory(path))
}

fn replace_with_mode(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let temporary_path = path.with_added_extension("new");
    match fs::remove_file(&temporary_path) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let mut file = Builder::new()
        .prefix(temporary_path.file_name().ok_or(ErrorKind::InvalidInput)?)
        .rand_bytes(0)
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(get_directory(path))?;
    file.write_all(content)?;
    commit_file(file, path)
}

/// Replaces `path`, which has one writer at a time, with `content`. The temporary file is `PATH.new`,
/// so crashes leave at most one.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_with_mode(path, content, 0o666)
}

/// Like [`replace_file`], but only the owner can read the file.
pub fn replace_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_with_mode(path, content, 0o600)
}

/// Replaces `path`, which several processes may replace at once, with a private file of a random name
/// that `write_content` fills. That function may also set the file's owner and mode.
pub fn replace_shared_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(get_directory(path))?;
    write_content(file.as_file_mut())?;
    commit_file(file, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn private_file_does_not_inherit_the_mode_of_a_stale_temporary_file() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("key.v1");
        replace_file(&path, b"first")?;
        fs::write(directory.path().join("key.v1.new"), b"interrupted write")?;
        replace_private_file(&path, b"second")?;
        assert_eq!(fs::read(&path)?, b"second");
        assert_eq!(path.metadata()?.permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(&directory)?.count(), 1);
        Ok(())
    }

    #[test]
    fn failed_write_keeps_the_old_content() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("file");
        replace_shared_file(&path, |file| file.write_all(b"old"))?;
        let result = replace_shared_file(&path, |file| {
            file.write_all(b"ne")?;
            Err(ErrorKind::StorageFull.into())
        });
        assert_eq!(result.unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!(fs::read(&path)?, b"old");
        assert_eq!(fs::read_dir(&directory)?.count(), 1);
        Ok(())
    }
}
