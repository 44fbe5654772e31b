//! Notices a rename over the book at once. An agent that no check asks would otherwise leave its siblings on
//! the former book until its next health check.

use std::{os::fd::OwnedFd, path::Path};

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

use super::{timing::POLL_INTERVAL, version::FileVersion};

/// Calls `report_change` with whether `path` leads to another file than before, after each event of `inotify` and
/// each [`POLL_INTERVAL`] without one, until it returns false. The events stay queued for the loader.
pub fn watch_replacements(
    inotify: OwnedFd,
    path: &Path,
    mut last_file: Option<FileVersion>,
    report_change: impl Fn(bool) -> bool,
) -> rustix::io::Result<()> {
    let poller = epoll::create(CreateFlags::CLOEXEC)?;
    epoll::add(
        &poller,
        &inotify,
        EventData::new_u64(0),
        EventFlags::IN | EventFlags::ET,
    )?;
    let (timeout, mut events) = (POLL_INTERVAL.try_into().ok(), Vec::with_capacity(1));
    loop {
        let file = FileVersion::find(path);
        let is_replaced =
            file.is_some_and(|file| last_file.is_none_or(|last| !last.is_same_file(file)));
        last_file = file;
        if !report_change(is_replaced) {
            return Ok(());
        }
        events.clear();
        rustix::io::retry_on_intr(|| {
            epoll::wait(
                &poller,
                rustix::buffer::spare_capacity(&mut events),
                timeout.as_ref(),
            )
        })?;
    }
}
