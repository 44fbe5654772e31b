//! Reads the fjall store of 1ae7cd0 and earlier releases. It fails if the store can lack a charge.

use std::{
    error::Error,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use bulwark_node::check_database_files;
use bulwark_storage::replace_file;
use bulwark_types::{
    ids::{JobId, compute_sha256},
    time::Timestamp,
};
use fjall::{Database, Keyspace};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use super::{STORE_DIRECTORY, WATERMARK_FILE};
use crate::{
    budget::{BucketKey, BudgetRecord, Charge, ChargeState, Level, Peak},
    clock::{BudgetClock, HostTime, START_TIME},
    error::JournalError,
    journal::Journal,
    segment::list_paths,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const CHECKPOINT_FILE: &str = "checkpoint";
const CHECKPOINT_CONTENT_BYTES: usize = 224;
/// Commit `n` wrote `n` to the links `n - 1` and `n` of a ring with this many links.
const LINK_COUNT: u64 = 1 << 18;
const LINK_PREFIX: [u8; 8] = [0xff; 8];
const FIRST_DEADLINES_SUFFIX: u8 = 0;
const PEAK_SUFFIX: u8 = 1;
/// Ends every commit in fjall's journal.
const COMMIT_TRAILER: &[u8] = b"FJL\x03";
/// The longest timeout under a3fc69a.
const MAX_TIMEOUT_MS: u64 = 60_000;

#[derive(Deserialize, Default)]
struct Checkpoint {
    variant: u8,
    commit_count: u64,
    clock: BudgetClock,
    floor: Level,
    /// Unless the store was closed, any bucket can have reached this level without a sync.
    reserved_query_count: u32,
}

#[derive(Deserialize)]
struct BucketV1 {
    query_count: f64,
    wall_time: Timestamp,
    /// The newest first, each with the deadline of its first request.
    recent_jobs: Vec<(JobId, Timestamp)>,
}

#[derive(Deserialize)]
enum StoredBucket {
    V2 { base: Level, charges: Vec<ChargeV2> },
}

#[derive(Deserialize)]
struct ChargeV2 {
    job_id: JobId,
    since: Timestamp,
    span_ms: u64,
    floor: Level,
    state: ChargeStateV2,
}

#[derive(Deserialize)]
enum ChargeStateV2 {
    Refundable,
    Final,
    InBase,
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result?)),
    }
}

fn read_checkpoint(data_directory: &Path) -> Result<Option<Checkpoint>> {
    let Some(bytes) =
        read_optional_file(&data_directory.join(STORE_DIRECTORY).join(CHECKPOINT_FILE))?
    else {
        return Ok(None);
    };
    let (content, _) = (bytes.split_at_checked(CHECKPOINT_CONTENT_BYTES))
        .filter(|(content, checksum)| compute_sha256(content).0 == **checksum)
        .ok_or("the checkpoint fails its checksum")?;
    let checkpoint: Checkpoint = postcard::from_bytes(&content[1..])?;
    let watermark = read_optional_file(&data_directory.join(WATERMARK_FILE))?.unwrap_or_default();
    let fields = [checkpoint.commit_count, checkpoint.clock.time.0].map(u64::to_be_bytes);
    if checkpoint.variant != 0
        || watermark
            .chunks(8)
            .zip(fields)
            .any(|(recorded, field)| *recorded > field[..])
    {
        return Err("it is an outdated copy".into());
    }
    Ok(Some(checkpoint))
}

/// Lists fjall's journals that end with a whole commit, and their lengths without the preallocated zeros.
/// Opening the database truncates such a journal only if it is damaged.
fn list_journal_lengths(directory: &Path) -> Result<Vec<(PathBuf, u64)>> {
    let mut lengths = Vec::new();
    for path in list_paths(directory)? {
        if path.extension() == Some("jnl".as_ref()) {
            let bytes = fs::read(&path)?;
            let length = (bytes.iter().rposition(|&byte| byte != 0)).map_or(0, |last| last + 1);
            if bytes[..length].ends_with(COMMIT_TRAILER) {
                lengths.push((path, length as u64));
            }
        }
    }
    Ok(lengths)
}

fn open_keyspace(directory: &Path, has_checkpoint: bool) -> Result<(Database, Keyspace)> {
    check_database_files(directory)?;
    let lengths = if has_checkpoint {
        Vec::new()
    } else {
        list_journal_lengths(directory)?
    };
    let database = Database::builder(directory).worker_threads(2).open();
    if (lengths.iter()).any(|(path, length)| path.metadata().is_ok_and(|file| file.len() < *length))
    {
        // An invalid checkpoint keeps the store refused once its damage is no longer visible.
        replace_file(&directory.join(CHECKPOINT_FILE), &[])?;
        return Err("a journal has an invalid record".into());
    }
    let (database, name) = (
        database?,
        if has_checkpoint {
            "buckets-v2"
        } else {
            "buckets-v1"
        },
    );
    if !database.keyspace_exists(name) {
        return Err("the checkpoint or the keyspace is missing".into());
    }
    let keyspace = database.keyspace(name, Default::default)?;
    Ok((database, keyspace))
}

/// Fails unless the keyspace has every commit up to `min_commit_count`, in order.
fn check_chain(keyspace: &Keyspace, min_commit_count: u64) -> Result<()> {
    let read_link =
        |entry: fjall::Guard| Ok((*entry.value()?).try_into().map_or(0, u64::from_le_bytes));
    let links: Vec<_> = (keyspace.prefix(LINK_PREFIX).map(read_link)).collect::<Result<_>>()?;
    let commit_count = links.iter().copied().max().unwrap_or(0);
    let is_linked = |number: u64| {
        links.get((number % LINK_COUNT) as usize) == Some(&commit_count.min(number + 1))
    };
    let is_unbroken = links.is_empty()
        || (commit_count.saturating_sub(LINK_COUNT - 1)..=commit_count).all(is_linked);
    match is_unbroken && commit_count >= min_commit_count {
        true => Ok(()),
        false => Err("a commit is missing or out of order".into()),
    }
}

/// Returns the level and the content of a record beside a bucket.
fn decode_annotation<'a, T: Deserialize<'a>>(value: &'a [u8]) -> Result<(Level, T)> {
    let (_, level, content): (u8, Level, &[u8]) = postcard::from_bytes(value)?;
    Ok((level, postcard::from_bytes(content)?))
}

/// Returns the time from each charge's `since` to its first deadline, if that is recorded for `encoded_bucket`.
fn read_first_offsets(
    keyspace: &Keyspace,
    key: &BucketKey,
    encoded_bucket: &[u8],
) -> Result<Vec<u64>> {
    let Some(value) = keyspace.get([&key[..], &[FIRST_DEADLINES_SUFFIX]].concat())? else {
        return Ok(Vec::new());
    };
    let (_, (checksum, offsets_ms)): (_, (u64, _)) = decode_annotation(&value)?;
    Ok(if checksum == xxh3_64(encoded_bucket) {
        offsets_ms
    } else {
        Vec::new()
    })
}

impl Journal {
    pub(super) fn import_store(
        &mut self,
        data_directory: &Path,
        now: HostTime,
    ) -> crate::error::Result<()> {
        let path = data_directory.join(STORE_DIRECTORY);
        let mut import_keyspace = || {
            let checkpoint = read_checkpoint(data_directory)?;
            let (_database, keyspace) = open_keyspace(&path, checkpoint.is_some())?;
            match checkpoint {
                Some(checkpoint) => {
                    check_chain(&keyspace, checkpoint.commit_count)?;
                    self.import_version_2(&keyspace).map(|()| checkpoint)
                }
                None => self.import_version_1(&keyspace, now),
            }
        };
        let checkpoint = import_keyspace().map_err(|error| JournalError::Import {
            path: path.clone(),
            cause: error.to_string(),
        })?;
        (self.clock, self.state.floor) = (checkpoint.clock, checkpoint.floor);
        self.clock.time = self.clock.time.add_ms(START_TIME.0);
        self.state.floor.shift_time(START_TIME.0 as i64);
        self.clock.resume_at(now.uptime);
        let reservation = Level {
            query_count: checkpoint.reserved_query_count.into(),
            time: self.clock.time,
        };
        self.state.floor = (self.state.floor).raise_to(reservation, self.limits.get_capacity());
        Ok(())
    }

    fn import_record(&mut self, mut record: BudgetRecord) -> Result<()> {
        record.shift_time(START_TIME.0 as i64);
        self.get_budgets().apply_record(record)?;
        Ok(self.sync_full_batch()?)
    }

    fn import_bucket(
        &mut self,
        key: BucketKey,
        base: Level,
        charges: Vec<ChargeV2>,
        first_offsets_ms: &[u64],
    ) -> Result<()> {
        let mut build_charge = |floor, query_count| {
            self.sequence += 1;
            Charge::build_carried(self.sequence, self.limits.agent_index, floor, query_count)
        };
        let floor = Level {
            query_count: 0.0,
            ..base
        };
        let mut converted =
            Vec::from_iter((base.query_count > 0.0).then(|| build_charge(floor, base.query_count)));
        converted.extend(
            charges
                .into_iter()
                .enumerate()
                .map(|(index, charge)| Charge {
                    job_id: charge.job_id,
                    since: charge.since,
                    unit_deadline: charge.since.add_ms(charge.span_ms),
                    deadline_ranges: vec![(
                        first_offsets_ms.get(index).copied().unwrap_or(0),
                        charge.span_ms,
                    )],
                    state: match charge.state {
                        ChargeStateV2::Refundable => ChargeState::Refundable(None),
                        ChargeStateV2::Final => ChargeState::Final,
                        ChargeStateV2::InBase => ChargeState::Carried(0.0),
                    },
                    ..build_charge(charge.floor, 0.0)
                }),
        );
        self.import_record(BudgetRecord::Bucket(key, converted.into()))
    }

    fn import_version_2(&mut self, keyspace: &Keyspace) -> Result<()> {
        for entry in keyspace.iter() {
            let (key, value) = entry.into_inner()?;
            match key.split_first_chunk() {
                Some((key, [])) => {
                    let StoredBucket::V2 { base, charges } = postcard::from_bytes(&value)?;
                    self.import_bucket(
                        *key,
                        base,
                        charges,
                        &read_first_offsets(keyspace, key, &value)?,
                    )?;
                }
                Some((key, [PEAK_SUFFIX])) => {
                    let (level, (key_hash, format_hash, former_peak)) = decode_annotation(&value)?;
                    self.import_record(BudgetRecord::Peak(
                        *key,
                        Peak {
                            level,
                            key_hash,
                            format_hash,
                            former_peak,
                        },
                    ))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Budget time continues from the newest write, or from the wall clock if that is earlier. So a
    /// forward step of the wall clock restores nothing. No charge is refundable without its last deadline.
    fn import_version_1(&mut self, keyspace: &Keyspace, now: HostTime) -> Result<Checkpoint> {
        let (mut checkpoint, mut newest_time) = (Checkpoint::default(), Timestamp::default());
        for entry in keyspace.iter() {
            let (key, value) = entry.into_inner()?;
            let BucketV1 {
                query_count,
                wall_time: time,
                recent_jobs,
            } = postcard::from_bytes(&value)?;
            newest_time = newest_time.max(time);
            let charges = recent_jobs
                .into_iter()
                .rev()
                .map(|(job_id, deadline)| ChargeV2 {
                    job_id,
                    since: deadline.subtract_ms(MAX_TIMEOUT_MS),
                    span_ms: MAX_TIMEOUT_MS,
                    floor: Level {
                        query_count: 0.0,
                        time,
                    },
                    state: ChargeStateV2::InBase,
                });
            match &*key {
                b"reservation" => checkpoint.reserved_query_count = query_count as u32,
                b"floor" => checkpoint.floor = Level { query_count, time },
                key => self.import_bucket(
                    key.try_into()?,
                    Level { query_count, time },
                    charges.collect(),
                    &[],
                )?,
            }
        }
        checkpoint.clock = BudgetClock {
            time: newest_time.min(now.wall_time),
            uptime: now.uptime,
        };
        Ok(checkpoint)
    }
}
