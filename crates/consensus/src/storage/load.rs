//! Reads and checks a replica's files at boot.

use std::collections::VecDeque;
use std::io;

use openraft::LogIdOptionExt;

use super::frame::decode_frame;
use super::incarnation_file::load_incarnations;
use super::segment::{Record, Segment};
use super::snapshot::decode_snapshot;
use super::{FORMAT_SUFFIX, INTACT_MARKER, SNAPSHOT_FILE};
use crate::types::{Ballot, Entry, LogId, Snapshot};
use crate::{Disk, StartError};

/// Starts the name of each file of the last damaged log and snapshot.
pub const SET_ASIDE_PREFIX: &str = "corrupt-";

/// The contents of the disk at boot.
#[derive(Default)]
pub(crate) struct Loaded {
    pub is_intact: bool,
    pub incarnations: Vec<u64>,
    pub ballot: Option<Ballot>,
    pub snapshot: Option<Snapshot>,
    /// The consecutive entries after `snapshot`.
    pub entries: VecDeque<Entry>,
    pub segments: VecDeque<Segment>,
}

pub(crate) enum LoadError {
    /// The files are damaged, and the replica can recover without them.
    Corrupt(String),
    Fatal(StartError),
}

impl From<io::Error> for LoadError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Corrupt(error.to_string()),
            _ => Self::Fatal(error.into()),
        }
    }
}

impl From<LoadError> for io::Error {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Corrupt(reason) => Self::new(io::ErrorKind::InvalidData, reason),
            LoadError::Fatal(error) => Self::other(error),
        }
    }
}

pub(crate) async fn load_storage(disk: &dyn Disk) -> Result<Loaded, LoadError> {
    let names = disk.list_files().await?;
    if let Some(name) = names.iter().find(|name| has_other_version(name)) {
        return Err(LoadError::Fatal(StartError::UnsupportedFormat(
            name.clone(),
        )));
    }
    let mut loaded = Loaded {
        is_intact: names.iter().any(|name| name == INTACT_MARKER),
        incarnations: load_incarnations(disk).await,
        ..Loaded::default()
    };
    if names.iter().any(|name| name == SNAPSHOT_FILE) {
        let snapshot = decode_snapshot(&disk.read_file(SNAPSHOT_FILE).await?)
            .ok_or_else(|| LoadError::Corrupt(format!("{SNAPSHOT_FILE} fails its checksum")))?;
        loaded.snapshot = Some(snapshot);
    }
    let segments = list_segments(&names);
    for segment in &segments {
        loaded
            .replay_segment(disk, *segment, segments.last() == Some(segment))
            .await?;
    }
    loaded.drop_covered_entries()?;
    Ok(loaded)
}

/// Returns whether file `name` is a part of the log. Any prefix of the last such file is what a crash could leave.
pub fn is_log_segment(name: &str) -> bool {
    Segment::parse_name(name).is_some()
}

pub(super) fn is_data_file(name: &str) -> bool {
    name == SNAPSHOT_FILE || is_log_segment(name)
}

/// Renames the files so that the replica starts empty. Those renamed earlier stay, and the files of
/// the rebuild are removed instead, unless that rebuild has succeeded.
pub(crate) async fn set_aside_storage(disk: &dyn Disk) -> io::Result<()> {
    let mut names = disk.list_files().await?;
    // The snapshot is renamed last, so it marks a whole set.
    names.sort_by_key(|name| name == SNAPSHOT_FILE);
    let keeps_former_files = names.contains(&format!("{SET_ASIDE_PREFIX}{SNAPSHOT_FILE}"));
    let is_intact = names.iter().any(|name| name == INTACT_MARKER);
    for name in names
        .iter()
        .filter(|name| is_intact && name.starts_with(SET_ASIDE_PREFIX))
    {
        disk.remove_file(name).await?;
    }
    disk.remove_file(INTACT_MARKER).await?;
    for name in names.iter().filter(|name| is_data_file(name)) {
        if keeps_former_files && !is_intact {
            disk.remove_file(name).await?;
        } else {
            disk.rename_file(name, &format!("{SET_ASIDE_PREFIX}{name}"))
                .await?;
        }
    }
    Ok(())
}

fn has_other_version(name: &str) -> bool {
    let has_version = name
        .rsplit_once(".v")
        .is_some_and(|(_, version)| version.parse::<u32>().is_ok());
    has_version && !name.ends_with(FORMAT_SUFFIX) && !name.starts_with(SET_ASIDE_PREFIX)
}

fn list_segments(names: &[String]) -> Vec<Segment> {
    let mut segments: Vec<_> = names
        .iter()
        .filter_map(|name| Segment::parse_name(name))
        .collect();
    segments.sort();
    segments
}

impl Loaded {
    pub fn get_last_log_id(&self) -> Option<LogId> {
        let covered = self
            .snapshot
            .as_ref()
            .and_then(|snapshot| snapshot.applied.last_log_id);
        self.entries.back().map(|entry| entry.log_id).or(covered)
    }

    /// Also syncs frames that the previous process wrote and did not sync.
    pub async fn truncate_torn_frame(&self, disk: &dyn Disk) -> io::Result<()> {
        match self.segments.back() {
            Some(last) => {
                disk.truncate_file(&last.format_name(), last.used_bytes)
                    .await
            }
            None => Ok(()),
        }
    }

    /// Only the last frame of the last segment can be torn, because a frame is written after the
    /// previous one is durable. Any other invalid frame is corruption.
    async fn replay_segment(
        &mut self,
        disk: &dyn Disk,
        mut segment: Segment,
        is_last: bool,
    ) -> Result<(), LoadError> {
        let name = segment.format_name();
        let data = disk.read_file(&name).await?;
        let salt = segment.salt;
        let decode_at = |offset: usize| decode_frame::<Vec<Record>>(salt, &data[offset..]);
        let mut offset = 0;
        while let Some((records, frame_bytes)) = decode_at(offset) {
            records
                .into_iter()
                .for_each(|record| self.replay_record(record, &mut segment));
            offset += frame_bytes;
        }
        let is_padding = data[offset..].iter().all(|byte| *byte == 0);
        if !is_padding && (!is_last || (offset..data.len()).any(|later| decode_at(later).is_some()))
        {
            return Err(LoadError::Corrupt(format!(
                "{name} fails its checksum at byte {offset}"
            )));
        }
        (segment.used_bytes, segment.file_bytes) = (offset as u64, offset as u64);
        self.segments.push_back(segment);
        Ok(())
    }

    fn replay_record(&mut self, record: Record, segment: &mut Segment) {
        match record {
            Record::Ballot(ballot) => self.ballot = Some(ballot),
            Record::TruncateFrom(index) => self.entries.retain(|entry| entry.log_id.index < index),
            Record::Entry(entry) => {
                let index = entry.log_id.index;
                // A gap is valid if a snapshot covers it, which `drop_covered_entries` checks.
                if self
                    .entries
                    .back()
                    .is_some_and(|last| last.log_id.index + 1 != index)
                {
                    self.entries.clear();
                }
                segment.end_index = segment.end_index.max(index + 1);
                self.entries.push_back(entry);
            }
        }
    }

    fn drop_covered_entries(&mut self) -> Result<(), LoadError> {
        let covered = self
            .snapshot
            .as_ref()
            .and_then(|snapshot| snapshot.applied.last_log_id);
        let expected_index = covered.next_index();
        self.entries
            .retain(|entry| entry.log_id.index >= expected_index);
        if let Some(first) = self.entries.front()
            && first.log_id.index != expected_index
        {
            return Err(LoadError::Corrupt(format!(
                "the log starts at index {}, and index {expected_index} is missing",
                first.log_id.index
            )));
        }
        if covered.is_some() && self.ballot.is_none() {
            return Err(LoadError::Corrupt("the snapshot has no log segment".into()));
        }
        Ok(())
    }
}
