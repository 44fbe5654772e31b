//! Which segment holds each record, and how much disk space each bank occupies.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::Range,
};

use bulwark_types::{
    ids::{BankId, Digest},
    time::Timestamp,
};

use super::QuotaExceeded;

/// The disk space of one bank. Another bank's job can keep a segment for the longest timeout, so this
/// covers a shard's whole peak of consortium-wide checks for that long.
pub(super) const MAX_BANK_BYTES: u64 = 2 << 30;
/// What a record counts as at least, so that the quota also bounds the index.
const MIN_CHARGED_BYTES: u64 = 8 << 10;

const NAME_PREFIX: &str = "inputs-";
const NAME_SUFFIX: &str = ".v1";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentId(pub u64);

impl SegmentId {
    pub fn get_next(&self) -> Self {
        Self(self.0 + 1)
    }

    pub fn format_name(self) -> String {
        format!("{NAME_PREFIX}{:012}{NAME_SUFFIX}", self.0)
    }

    /// Returns `None` for a file that is no segment, and an error for a segment of another version.
    pub fn parse_name(name: &str) -> io::Result<Option<Self>> {
        let parse = |rest: &str| {
            let number = (rest.strip_suffix(NAME_SUFFIX)).and_then(|text| text.parse().ok());
            number.map(Self).ok_or_else(|| {
                io::Error::other(format!(
                    "the name of input segment {name} is not {NAME_PREFIX}NUMBER{NAME_SUFFIX}"
                ))
            })
        };
        name.strip_prefix(NAME_PREFIX).map(parse).transpose()
    }
}

/// What the index keeps of a record.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub digest: Digest,
    pub submitter: BankId,
    pub deadline: Timestamp,
    pub frame_bytes: u64,
}

impl Entry {
    fn get_charged_bytes(&self) -> u64 {
        self.frame_bytes.max(MIN_CHARGED_BYTES)
    }
}

#[derive(Default)]
struct Segment {
    entries: Vec<Entry>,
    byte_count: u64,
    last_deadline: Timestamp,
    is_being_written: bool,
}

#[derive(Default)]
pub(super) struct Index {
    segments: BTreeMap<SegmentId, Segment>,
    /// Durable records only.
    locations: HashMap<Digest, (SegmentId, Range<u64>)>,
    /// Queued records count too.
    bank_bytes: BTreeMap<BankId, u64>,
    /// The segment of the newest write. Its name is not used again after its removal.
    written_segment: Option<SegmentId>,
}

impl Index {
    pub fn find(&self, digest: Digest) -> Option<(SegmentId, Range<u64>)> {
        self.locations.get(&digest).cloned()
    }

    pub fn remove_location(&mut self, digest: Digest) {
        self.locations.remove(&digest);
    }

    pub fn measure_bytes(&self) -> u64 {
        self.segments.values().map(|entry| entry.byte_count).sum()
    }

    pub fn has_space(&self, bank: BankId, byte_count: u64) -> bool {
        self.bank_bytes.get(&bank).unwrap_or(&0) + byte_count.max(MIN_CHARGED_BYTES)
            <= MAX_BANK_BYTES
    }

    pub fn reserve_space(&mut self, entry: &Entry) -> Result<(), QuotaExceeded> {
        if !self.has_space(entry.submitter, entry.frame_bytes) {
            return Err(QuotaExceeded);
        }
        *self.bank_bytes.entry(entry.submitter).or_default() += entry.get_charged_bytes();
        Ok(())
    }

    /// Returns the segment and the offset of the next write. It continues `current`, unless that has
    /// `max_bytes` or its first record has expired: new records must not keep old ones on disk.
    pub fn start_write(
        &mut self,
        current: SegmentId,
        max_bytes: u64,
        now: Timestamp,
    ) -> (SegmentId, u64) {
        let is_open = match self.segments.get(&current) {
            Some(segment) => segment.byte_count < max_bytes && segment.entries[0].deadline >= now,
            None => self.written_segment != Some(current),
        };
        let id = if is_open { current } else { current.get_next() };
        self.written_segment = Some(id);
        let segment = self.segments.entry(id).or_default();
        segment.is_being_written = true;
        (id, segment.byte_count)
    }

    /// Records that `entries`, for which space is reserved, are durable at the end of segment `id`.
    pub fn finish_write(&mut self, id: SegmentId, entries: impl IntoIterator<Item = Entry>) {
        let segment = self.segments.entry(id).or_default();
        segment.is_being_written = false;
        for entry in entries {
            let start = segment.byte_count;
            segment.byte_count += entry.frame_bytes;
            segment.last_deadline = segment.last_deadline.max(entry.deadline);
            segment.entries.push(entry);
            (self.locations).insert(entry.digest, (id, start..segment.byte_count));
        }
    }

    pub fn insert_old_segment(&mut self, id: SegmentId, entries: Vec<Entry>) {
        for entry in &entries {
            *self.bank_bytes.entry(entry.submitter).or_default() += entry.get_charged_bytes();
        }
        self.finish_write(id, entries);
    }

    /// Removes and returns the segments whose deadlines are all before `now`.
    pub fn remove_expired(&mut self, now: Timestamp) -> Vec<SegmentId> {
        let is_expired =
            |_: &_, segment: &mut Segment| !segment.is_being_written && segment.last_deadline < now;
        let mut ids = Vec::new();
        for (id, segment) in self.segments.extract_if(.., is_expired) {
            for entry in segment.entries {
                self.locations.remove(&entry.digest);
                *self.bank_bytes.entry(entry.submitter).or_default() -= entry.get_charged_bytes();
            }
            ids.push(id);
        }
        ids
    }
}
