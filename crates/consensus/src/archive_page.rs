//! What a leader gives an archive: the committed entries after the archive's last one, or else its snapshot.
//!
//! Invariant: a page continues the archive's log. A leader that lacks the archive's last entry gives none.

use bytes::Bytes;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::Identity;
use crate::shared::Shared;
use crate::types::{Entry, LogId, measure_entry};

/// The size of a part of a snapshot, and that at which a page takes no further entry.
const MAX_PAGE_BYTES: usize = 1 << 20;

/// Asks for the next [`ArchivePage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveRequest {
    pub(crate) identity: Identity,
    pub(crate) last_log_id: Option<LogId>,
    /// The snapshot of which the archive has the first bytes, and their number.
    pub(crate) partial_snapshot: Option<(LogId, u64)>,
}

/// The answer to an [`ArchiveRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivePage(pub(crate) PageContent);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PageContent {
    Entries {
        entries: Vec<Entry>,
        /// Whether the leader has applied no later one.
        is_last: bool,
    },
    /// A part of the snapshot's file.
    Snapshot {
        log_id: LogId,
        offset: u64,
        data: Bytes,
        is_last: bool,
    },
}

/// Why a leader has no page for an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ArchiveRefusal {
    /// One of the two has yet to enter a declared epoch.
    #[error("the leader has the log of {0}")]
    OtherIdentity(Identity),
    /// Three disks were rolled back.
    #[error(
        "the shard lacks a committed entry that this archive has, so it has lost jobs; its operators must declare a recovery"
    )]
    LostEntry,
}

/// The caller leads, and has completed a linearizable read since it received `request`.
pub(crate) async fn read_page(
    shared: &Shared,
    request: &ArchiveRequest,
) -> Result<ArchivePage, ArchiveRefusal> {
    Ok(ArchivePage(match read_entries(shared, request)? {
        Some(content) => content,
        None => read_snapshot(shared, request).await,
    }))
}

/// Returns `None` if the log no longer has the archive's next entry.
fn read_entries(
    shared: &Shared,
    request: &ArchiveRequest,
) -> Result<Option<PageContent>, ArchiveRefusal> {
    if request.identity != shared.config.identity {
        return Err(ArchiveRefusal::OtherIdentity(shared.config.identity));
    }
    let log = shared.log.lock();
    let end = log.applied.last_log_id.min(log.locally_committed);
    let (start, end) = (request.last_log_id.next_index(), end.next_index());
    if start > end || (request.last_log_id).is_some_and(|id| log.lineage.contradicts_entry(id)) {
        return Err(ArchiveRefusal::LostEntry);
    }
    if start >= log.last_purged.next_index() {
        let mut byte_count = 0;
        let has_room = |entry: &&Entry| {
            let previous_count = byte_count;
            byte_count += measure_entry(entry) as usize;
            previous_count < MAX_PAGE_BYTES
        };
        let entries = Vec::from_iter(log.select_range(start..end).take_while(has_room).cloned());
        let is_last = (entries.last()).is_none_or(|entry| entry.log_id.index + 1 == end);
        return Ok(Some(PageContent::Entries { entries, is_last }));
    }
    Ok(None)
}

async fn read_snapshot(shared: &Shared, request: &ArchiveRequest) -> PageContent {
    let Some((log_id, file)) = shared.snapshots.open_snapshot_file(&shared.tasks).await else {
        let (entries, is_last) = (Vec::new(), false);
        return PageContent::Entries { entries, is_last };
    };
    let start = (request.partial_snapshot)
        .filter(|&(id, offset)| id == log_id && offset < file.len() as u64)
        .map_or(0, |(_, offset)| offset as usize);
    let end = file.len().min(start + MAX_PAGE_BYTES);
    (shared.snapshots.open_file.lock()).take_if(|_| end == file.len());
    PageContent::Snapshot {
        log_id,
        offset: start as u64,
        data: file.slice(start..end),
        is_last: end == file.len(),
    }
}
