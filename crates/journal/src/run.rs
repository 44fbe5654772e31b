//! One immutable file of the index. Its memory is bounded, whatever its size.
//!
//! Entries are ordered by the hash of their keys, which is uniform, so a key's slot follows from its hash.
//! The file starts with a directory of 64 bytes for each slot: the offset and length of the slot's frame,
//! a Bloom filter of its keys, and a checksum. A lookup of an absent key reads only those 64 bytes. It does so
//! in every run, so all but the few largest keep their directory in memory.

use std::{
    fs::File,
    hash::{Hash, Hasher},
    io::{self, BufWriter, ErrorKind, Seek, SeekFrom, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use bulwark_storage::{FRAME_HEADER_BYTES, is_unreadable_data, split_frame, write_frame_header};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    budget::BucketKey,
    error::{JournalError, Result, WithPath},
};

const ENTRIES_PER_SLOT: u64 = 32;
const SLOT_BYTES: usize = 64;
/// The directory of four million entries. Runs grow geometrically, so all cached ones take about four times this.
const MAX_CACHED_SLOT_COUNT: u64 = (8 << 20) / SLOT_BYTES as u64;
const FILTER_BYTES: usize = 48;
const FILTER_HASH_COUNT: u32 = 5;
/// The slots that a scan reads at once.
const SCAN_SLOT_COUNT: u64 = 32;
const WRITE_BUFFER_BYTES: usize = 1 << 20;
/// A sync of the log waits for the file system's other dirty data, so a run is synced in parts.
const MAX_UNSYNCED_BYTES: u64 = 16 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(u8, BucketKey)", into = "(u8, BucketKey)")]
pub struct Key {
    hash: u64,
    pub kind: u8,
    pub bucket_key: BucketKey,
}

impl From<(u8, BucketKey)> for Key {
    fn from((kind, bucket_key): (u8, BucketKey)) -> Self {
        Self {
            hash: xxh3_64_with_seed(&bucket_key, kind.into()),
            kind,
            bucket_key,
        }
    }
}

impl From<Key> for (u8, BucketKey) {
    fn from(key: Key) -> Self {
        (key.kind, key.bucket_key)
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.hash);
    }
}

impl Key {
    fn compute_slot_index(self, slot_count: u64) -> u64 {
        ((u128::from(self.hash) * u128::from(slot_count)) >> 64) as u64
    }

    /// Lists the byte index and the mask of each of the key's bits in a filter.
    fn list_filter_bits(self) -> impl Iterator<Item = (usize, u8)> {
        // The keys of a slot share their high bits, so the multiplication spreads the low ones.
        let hash = self.hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..FILTER_HASH_COUNT).map(move |index| {
            let bit_index = (((hash >> (12 * index)) & 0xfff) as usize * 8 * FILTER_BYTES) >> 12;
            (bit_index / 8, 1 << (bit_index % 8))
        })
    }
}

pub type EncodedEntry = (Key, Vec<u8>);

/// What the manifest stores about a run.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RunInfo {
    /// Random. It names the file, and salts its checksums.
    pub id: u64,
    slot_count: u64,
    pub entry_count: u64,
}

impl RunInfo {
    pub fn build_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{:016x}.run", self.id))
    }

    fn compute_salt(self, slot_index: u64) -> u32 {
        self.id.wrapping_add(slot_index) as u32
    }
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Slot {
    offset: u64,
    length: u32,
    filter: [u8; FILTER_BYTES],
}

fn compute_checksum(salt: u32, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

impl Slot {
    fn encode(&self, salt: u32) -> Vec<u8> {
        let mut bytes = [
            &self.offset.to_le_bytes()[..],
            &self.length.to_le_bytes(),
            &self.filter,
        ]
        .concat();
        bytes.extend(compute_checksum(salt, &bytes));
        bytes
    }

    fn decode(salt: u32, bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        let (offset, rest) = content.split_first_chunk()?;
        let (length, filter) = rest.split_first_chunk()?;
        (*checksum == compute_checksum(salt, content)).then_some(Self {
            offset: u64::from_le_bytes(*offset),
            length: u32::from_le_bytes(*length),
            filter: filter.try_into().ok()?,
        })
    }
}

pub struct Run {
    pub info: RunInfo,
    pub path: PathBuf,
    file: File,
    /// Empty if there are more than `MAX_CACHED_SLOT_COUNT`.
    cached_slots: Vec<Slot>,
}

impl Run {
    pub fn open(directory: &Path, info: RunInfo) -> Result<Self> {
        let path = info.build_path(directory);
        let file = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound || is_unreadable_data(&error) => {
                return Err(JournalError::DamagedIndex(path));
            }
            file => file.with_path(&path)?,
        };
        let mut run = Self {
            info,
            path,
            file,
            cached_slots: Vec::new(),
        };
        if info.slot_count <= MAX_CACHED_SLOT_COUNT {
            let mut bytes = vec![0; info.slot_count as usize * SLOT_BYTES];
            run.read_exact(&mut bytes, 0)?;
            run.cached_slots.reserve_exact(info.slot_count as usize);
            for (slot_index, bytes) in (0..).zip(bytes.chunks(SLOT_BYTES)) {
                run.cached_slots.push(run.decode_slot(slot_index, bytes)?);
            }
        }
        Ok(run)
    }

    /// Writes and syncs the at most `max_entry_count` `entries`, which are in ascending order.
    pub fn create(
        directory: &Path,
        max_entry_count: u64,
        entries: impl Iterator<Item = Result<(Key, impl AsRef<[u8]>)>>,
    ) -> Result<Self> {
        let mut info = RunInfo {
            id: rand::random(),
            slot_count: max_entry_count / ENTRIES_PER_SLOT + 1,
            entry_count: 0,
        };
        let path = info.build_path(directory);
        (entries.process_results(|entries| Self::write_file(&path, &mut info, entries))?)
            .with_path(&path)?;
        Self::open(directory, info)
    }

    fn write_file(
        path: &Path,
        info: &mut RunInfo,
        entries: impl Iterator<Item = (Key, impl AsRef<[u8]>)>,
    ) -> io::Result<()> {
        let open_writer = || {
            let mut options = File::options();
            let file = options
                .create(true)
                .truncate(false)
                .write(true)
                .mode(0o600)
                .open(path)?;
            io::Result::Ok(BufWriter::with_capacity(WRITE_BUFFER_BYTES, file))
        };
        let (mut slot_writer, mut frame_writer) = (open_writer()?, open_writer()?);
        let mut offset = frame_writer.seek(SeekFrom::Start(info.slot_count * SLOT_BYTES as u64))?;
        let (mut entries, mut frame, mut synced_offset) = (entries.peekable(), Vec::new(), offset);
        for slot_index in 0..info.slot_count {
            let mut filter = [0; FILTER_BYTES];
            frame.resize(FRAME_HEADER_BYTES, 0);
            while let Some((key, value)) =
                entries.next_if(|(key, _)| key.compute_slot_index(info.slot_count) == slot_index)
            {
                key.list_filter_bits()
                    .for_each(|(index, mask)| filter[index] |= mask);
                let value = value.as_ref();
                frame.push(key.kind);
                frame.extend(key.bucket_key);
                frame.extend(
                    u16::try_from(value.len())
                        .map_err(io::Error::other)?
                        .to_le_bytes(),
                );
                frame.extend(value);
                info.entry_count += 1;
            }
            let salt = info.compute_salt(slot_index);
            write_frame_header(salt, &mut frame);
            frame_writer.write_all(&frame)?;
            let length = frame.len() as u32;
            slot_writer.write_all(
                &Slot {
                    offset,
                    length,
                    filter,
                }
                .encode(salt),
            )?;
            offset += u64::from(length);
            if offset - synced_offset >= MAX_UNSYNCED_BYTES {
                frame_writer.get_ref().sync_data()?;
                synced_offset = offset;
            }
        }
        slot_writer.flush()?;
        frame_writer.into_inner()?.sync_all()
    }

    pub fn build_damage_error(&self) -> JournalError {
        JournalError::DamagedIndex(self.path.clone())
    }

    fn read_exact(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        match self.file.read_exact_at(buffer, offset) {
            Err(error)
                if error.kind() == ErrorKind::UnexpectedEof || is_unreadable_data(&error) =>
            {
                Err(self.build_damage_error())
            }
            result => result.with_path(&self.path),
        }
    }

    fn decode_slot(&self, slot_index: u64, bytes: &[u8]) -> Result<Slot> {
        Slot::decode(self.info.compute_salt(slot_index), bytes)
            .ok_or_else(|| self.build_damage_error())
    }

    fn read_slot(&self, slot_index: u64) -> Result<Slot> {
        if let Some(&slot) = self.cached_slots.get(slot_index as usize) {
            return Ok(slot);
        }
        let mut bytes = [0; SLOT_BYTES];
        self.read_exact(&mut bytes, slot_index * SLOT_BYTES as u64)?;
        self.decode_slot(slot_index, &bytes)
    }

    /// Calls `handle_entry` for the entries of the slots from `first`, which has `first_index`, to `last`.
    fn read_entries(
        &self,
        first_index: u64,
        [first, last]: [&Slot; 2],
        mut handle_entry: impl FnMut(u8, &BucketKey, &[u8]),
    ) -> Result<()> {
        let mut bytes = vec![0; (last.offset - first.offset) as usize + last.length as usize];
        self.read_exact(&mut bytes, first.offset)?;
        let (mut frames, mut slot_index) = (&bytes[..], first_index);
        let mut parse_frames = || {
            while !frames.is_empty() {
                let mut payload;
                (payload, frames) = split_frame(self.info.compute_salt(slot_index), frames).ok()?;
                while let Some((&kind, rest)) = payload.split_first() {
                    let (bucket_key, rest) = rest.split_first_chunk()?;
                    let (length, rest) = rest.split_first_chunk()?;
                    let value;
                    (value, payload) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
                    handle_entry(kind, bucket_key, value);
                }
                slot_index += 1;
            }
            Some(())
        };
        parse_frames().ok_or_else(|| self.build_damage_error())
    }

    pub fn read_value(&self, key: Key) -> Result<Option<Vec<u8>>> {
        let slot_index = key.compute_slot_index(self.info.slot_count);
        let (slot, mut found) = (self.read_slot(slot_index)?, None);
        if (key.list_filter_bits()).all(|(index, mask)| slot.filter[index] & mask != 0) {
            self.read_entries(slot_index, [&slot, &slot], |kind, bucket_key, value| {
                if (kind, bucket_key) == (key.kind, &key.bucket_key) {
                    found = Some(value.to_vec());
                }
            })?;
        }
        Ok(found)
    }

    /// Lists the entries whose keys follow `after`, in ascending order.
    pub fn scan_entries(&self, after: Option<Key>) -> impl Iterator<Item = Result<EncodedEntry>> {
        let slot_count = self.info.slot_count;
        let read_slots = move |first_index| {
            let last = self.read_slot(slot_count.min(first_index + SCAN_SLOT_COUNT) - 1)?;
            let (first, mut entries) = (self.read_slot(first_index)?, Vec::new());
            self.read_entries(first_index, [&first, &last], |kind, bucket_key, value| {
                entries.push((Key::from((kind, *bucket_key)), value.to_vec()));
            })?;
            entries.retain(|(key, _)| Some(*key) > after);
            Ok(entries)
        };
        (after.map_or(0, |key| key.compute_slot_index(slot_count))..slot_count)
            .step_by(SCAN_SLOT_COUNT as usize)
            .map(read_slots)
            .flatten_ok()
    }
}
