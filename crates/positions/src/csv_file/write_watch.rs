//! Tells a file that its writer has finished from one that may still be written.
//!
//! A writer has finished if it renamed the file or set its times after its last write. The file's
//! times show that, except after `touch`, within one timer tick, or against a `chmod`, for which
//! inotify does.

use std::{
    ffi::OsString,
    mem::MaybeUninit,
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::version::{FileVersion, get_directory, wait_for_rename};
use crate::CsvError;

/// Returns whether `path` is a symbolic link whose target was written after the link's last change.
fn is_written_after_link(path: &Path) -> bool {
    let (Ok(link), Ok(target)) = (path.symlink_metadata(), path.metadata()) else {
        return false;
    };
    link.is_symlink() && (link.ctime(), link.ctime_nsec()) < (target.mtime(), target.mtime_nsec())
}

pub struct WriteWatch {
    path: PathBuf,
    inotify: Option<OwnedFd>,
    /// The watch descriptor of the directory and the file name, for `path` and for its target.
    watches: Vec<(i32, OsString)>,
    /// Whether the file was written and has not been closed since.
    is_open: bool,
    last_version: Option<FileVersion>,
    /// The last version that a write left.
    unfinished_version: Option<FileVersion>,
    pub finished_version: Option<FileVersion>,
}

impl WriteWatch {
    pub fn new(path: &Path) -> Self {
        let mut watch = Self {
            path: path.to_owned(),
            inotify: inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).ok(),
            watches: Vec::new(),
            is_open: false,
            last_version: None,
            unfinished_version: None,
            finished_version: None,
        };
        watch.renew_watches();
        if watch.watches.is_empty() {
            tracing::warn!(
                "cannot watch the directory of the positions file; check its permissions and the limits in fs.inotify"
            );
        }
        watch
    }

    /// Returns a descriptor that becomes readable at each event. Only this watch may read it.
    pub fn clone_inotify(&self) -> Option<OwnedFd> {
        self.inotify.as_ref()?.try_clone().ok()
    }

    /// Follows a symbolic link or a directory that was replaced.
    fn renew_watches(&mut self) {
        let Some(inotify) = &self.inotify else { return };
        // Without `MASK_ADD`, the kernel clears an existing watch's mask first, and drops the events of that instant.
        let events = WatchFlags::MASK_ADD
            | WatchFlags::CREATE
            | WatchFlags::MODIFY
            | WatchFlags::CLOSE_WRITE
            | WatchFlags::MOVED_TO
            | WatchFlags::ATTRIB
            | WatchFlags::EXCL_UNLINK;
        let paths = [Some(self.path.clone()), self.path.canonicalize().ok()];
        let watches = Vec::from_iter(paths.iter().flatten().filter_map(|path| {
            let descriptor = inotify::add_watch(inotify, get_directory(path), events).ok()?;
            Some((descriptor, path.file_name()?.to_owned()))
        }));
        for (descriptor, _) in std::mem::replace(&mut self.watches, watches) {
            if self.watches.iter().all(|watch| watch.0 != descriptor) {
                inotify::remove_watch(inotify, descriptor).ok();
            }
        }
    }

    /// Returns the file's version, and whether its writer has finished.
    pub fn read_version(&mut self) -> Result<(FileVersion, bool), CsvError> {
        let mut last_event = ReadFlags::empty();
        let version = loop {
            self.renew_watches();
            let version = FileVersion::read(&self.path)?;
            if self.finished_version != Some(version) {
                // A rename queues its event before it ends.
                wait_for_rename(&self.path);
            }
            let Some(event) = self.read_last_event() else {
                break version;
            };
            last_event = event;
            if !event.intersects(ReadFlags::MOVED_TO | ReadFlags::ATTRIB) {
                break version;
            }
        };
        let is_finished = self.is_finished(version, last_event);
        if is_finished {
            (self.finished_version, self.unfinished_version) = (Some(version), None);
        } else if !version.is_changed_after_write() {
            self.unfinished_version = Some(version);
        }
        self.last_version = Some(version);
        Ok((version, is_finished))
    }

    fn is_finished(&self, version: FileVersion, last_event: ReadFlags) -> bool {
        if self.finished_version == Some(version) || last_event.contains(ReadFlags::MOVED_TO) {
            return true;
        }
        if !version.is_changed_after_write() {
            return last_event.contains(ReadFlags::ATTRIB);
        }
        // `chmod`, `chown` and `link` set the change time too, but keep the modification time.
        let has_content_of =
            |other: Option<FileVersion>| other.is_some_and(|other| other.has_same_content(version));
        let is_backdated = (self.last_version).is_some_and(|last| version.is_older_than(last));
        has_content_of(self.finished_version)
            || is_backdated
            || !(self.is_open || has_content_of(self.unfinished_version))
    }

    /// Returns the last new event of the file, other than its closing.
    fn read_last_event(&mut self) -> Option<ReadFlags> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(self.inotify.as_ref()?, &mut buffer);
        let mut last_event = None;
        while let Ok(event) = reader.next() {
            let (mut flags, name) = (
                event.events(),
                event.file_name().map(|name| name.to_bytes()),
            );
            let is_own_watch =
                |watch: &(i32, OsString)| watch.0 == event.wd() && name == Some(watch.1.as_bytes());
            if !(self.watches.iter().any(is_own_watch) || flags.contains(ReadFlags::QUEUE_OVERFLOW))
            {
                continue;
            }
            // The target was not watched before its link appeared.
            let is_target = self.watches.last().is_some_and(is_own_watch);
            if !is_target && is_written_after_link(&self.path) {
                flags = ReadFlags::CREATE;
            }
            if !flags.contains(ReadFlags::ATTRIB) {
                self.is_open = flags.contains(ReadFlags::MODIFY);
            }
            if !flags.contains(ReadFlags::CLOSE_WRITE) {
                last_event = Some(flags);
            }
        }
        last_event
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, thread};

    use super::*;

    #[test]
    fn renewing_a_watch_loses_no_event() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["first", "second"].map(|name| directory.path().join(name));
        fs::write(&paths[0], "").unwrap();
        let mut watch = WriteWatch::new(&paths[0]);
        let inotify = watch.clone_inotify().unwrap();
        let is_event_lost = |index: &usize| {
            fs::rename(&paths[index % 2], &paths[1 - index % 2]).unwrap();
            rustix::io::read(&inotify, &mut [0u8; 256]).is_err()
        };
        let lost_count = thread::scope(|scope| {
            let writer = scope.spawn(|| (0..200_000).filter(is_event_lost).count());
            while !writer.is_finished() {
                watch.renew_watches();
            }
            writer.join().unwrap()
        });
        assert_eq!(lost_count, 0);
    }
}
