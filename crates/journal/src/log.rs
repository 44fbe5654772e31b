//! The log: consecutively numbered segments, and a head file that says how far they have been synced.
//!
//! Only one frame is ever unsynced, so a crash can tear only the last one. Invalid bytes are a torn
//! tail if they are beyond the head, and no intact frame or copy of one follows. Anything else that is missing is a gap.
//! An answer waits for the head's sync only if its frame is too large for a copy.
//! The head is outside the directory, so it also shows a deleted or restored one. A file with another name has
//! the newest segment's number, which tells the deletion of both from a first start.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind, Seek},
    num::NonZeroUsize,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
};

use bulwark_storage::{
    FileFormat, ReadError, create_directory, create_missing_directories, is_unreadable_data,
    replace_shared_file, sync_directory,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    audit_files::list_dated_audit_files,
    clock::format_date,
    error::{JournalError, Result, WithPath},
    position::Position,
    record::Frame,
    segment::{CLOSED_EXTENSION, Item, OPEN_EXTENSION, Segment, WrittenFrame, list_segments},
};

pub const JOURNAL_DIRECTORY: &str = "journal";
const HEAD_FILE: &str = "journal.head";
const HEAD_FORMAT: FileFormat = FileFormat {
    magic: *b"BWJRNLHD",
    version: 1,
};
const SEGMENT_NUMBER_FILE: &str = "last-audit-segment";
const SEGMENT_NUMBER_FORMAT: FileFormat = FileFormat {
    magic: *b"BWJRNLNR",
    version: 1,
};
/// A segment of this length is closed. It has about 400,000 requests.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;

/// A lower bound on what has been synced. Its file has a fixed size within one sector, so an overwrite is atomic.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Head {
    #[serde(with = "postcard::fixint::le")]
    segment: u64,
    #[serde(with = "postcard::fixint::le")]
    offset: u64,
    /// Retention has removed the segments before this one.
    #[serde(with = "postcard::fixint::le")]
    pub first_retained_segment: u64,
}

impl Head {
    /// Returns `None` if the file is missing or damaged.
    pub fn read(data_directory: &Path) -> Result<Option<Self>> {
        let path = data_directory.join(HEAD_FILE);
        // The lock of a first start creates an empty file, which deserves no warning.
        match path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            true => Ok(None),
            false => read_intact_file(&HEAD_FORMAT, &path),
        }
    }
}

/// Returns `None` if the file is missing or damaged.
pub fn read_intact_file<T: DeserializeOwned>(
    format: &FileFormat,
    path: &Path,
) -> Result<Option<T>> {
    match format.read(path) {
        Ok(value) => Ok(value),
        Err(ReadError::Io { path, error }) if !is_unreadable_data(&error) => {
            Err(JournalError::Io { path, error })
        }
        Err(ReadError::UnknownVersion { path, .. }) => Err(JournalError::UnknownFormat(path)),
        Err(error @ (ReadError::Damaged { .. } | ReadError::Io { .. })) => {
            tracing::warn!(%error, "ignoring a damaged file of the journal");
            Ok(None)
        }
    }
}

/// Returns whether `path` still names `file`.
fn is_file_at_path(file: &File, path: &Path) -> io::Result<bool> {
    let get_inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        metadata => Ok(get_inode(metadata?) == get_inode(file.metadata()?)),
    }
}

fn lock_head_file(data_directory: &Path) -> Result<File> {
    let (path, mut options) = (data_directory.join(HEAD_FILE), File::options());
    create_missing_directories(data_directory, 0o700).with_path(data_directory)?;
    let file = (options.create(true).truncate(false).write(true).open(&path)).with_path(&path)?;
    file.try_lock().map_err(io::Error::other).with_path(&path)?;
    sync_directory(data_directory).with_path(data_directory)?;
    Ok(file)
}

pub enum Event {
    Frame(Frame),
    /// Describes records that were synced and cannot be read.
    Gap(String),
    /// The numbers of segments that were created and cannot be opened.
    MissingSegments(Range<u64>),
}

/// Passes the rest of `segment` to `handle_event`. Returns whether it has the end mark.
pub fn read_segment(
    segment: &mut Segment,
    handle_event: &mut impl FnMut(Event) -> Result<()>,
) -> Result<bool> {
    loop {
        let start = segment.position.offset;
        handle_event(match segment.read_item()? {
            Item::Frame(frame) => Event::Frame(frame),
            Item::Damage => {
                let (path, end) = (segment.path.display(), segment.position.offset);
                Event::Gap(format!("{path} is damaged from byte {start} to {end}"))
            }
            Item::End => return Ok(true),
            Item::Tail => return Ok(false),
        })?;
    }
}

pub fn describe_missing_end(segment: &Segment) -> String {
    let (path, offset) = (segment.path.display(), segment.position.offset);
    format!("{path} is truncated or damaged from byte {offset}")
}

pub fn describe_missing_segments(numbers: Range<u64>) -> String {
    let (first, last) = (numbers.start, numbers.end - 1);
    match first == last {
        true => format!("segment {first} is missing or has no valid header"),
        false => format!("segments {first} to {last} are missing or have no valid header"),
    }
}

/// Where the log ends.
pub struct LogEnd {
    pub next_segment: u64,
    /// The last segment, if it has every synced frame but no end mark.
    pub unsealed: Option<Segment>,
}

/// Passes everything after `start` to `handle_event`. `head` must have been read before.
pub fn read_log(
    data_directory: &Path,
    head: Option<Head>,
    start: Position,
    mut handle_event: impl FnMut(Event) -> Result<()>,
) -> Result<LogEnd> {
    let number_path = data_directory.join(SEGMENT_NUMBER_FILE);
    let created_number = read_intact_file(&SEGMENT_NUMBER_FORMAT, &number_path)?;
    let names = list_segments(&data_directory.join(JOURNAL_DIRECTORY))?;
    let last_number = (names.keys().last().copied())
        .max(created_number)
        .max(head.map(|head| head.segment))
        .max((start.offset > 0).then_some(start.segment));
    let next_segment = last_number
        .map_or(0, |number| number + 1)
        .max(start.segment);
    let (mut expected_number, mut unsealed) = (start.segment, None);
    for (&number, name) in names.range(start.segment..) {
        let offset = if number == start.segment {
            start.offset
        } else {
            0
        };
        let segment = Segment::open(&name.path, offset)?;
        let Some(mut segment) = segment.filter(|segment| segment.position.segment == number) else {
            continue;
        };
        if expected_number < number {
            handle_event(Event::MissingSegments(expected_number..number))?;
        }
        expected_number = number + 1;
        let has_start = segment.position.offset <= segment.get_length()?;
        if read_segment(&mut segment, &mut handle_event)? {
            continue;
        }
        let has_synced_frames = match head {
            Some(head) => (head.segment, head.offset) <= (number, segment.position.offset),
            None => segment.is_remainder_zeroed()?,
        };
        match expected_number == next_segment && has_start && has_synced_frames {
            true => unsealed = Some(segment),
            false => handle_event(Event::Gap(describe_missing_end(&segment)))?,
        }
    }
    if expected_number < next_segment {
        handle_event(Event::MissingSegments(expected_number..next_segment))?;
    }
    Ok(LogEnd {
        next_segment,
        unsealed,
    })
}

/// The only writer of a log.
pub struct LogWriter {
    data_directory: PathBuf,
    pub directory: PathBuf,
    /// Locked.
    head_file: File,
    head: Head,
    /// Whether the head has changed since the start of its last sync.
    is_head_dirty: bool,
    head_sync: Option<JoinHandle<io::Result<()>>>,
    /// With its date. It is created by the next append.
    segment: Option<(Segment, String)>,
    next_segment: u64,
}

impl LogWriter {
    /// Locks the log. [`Self::recover_log`] must precede the first append.
    pub fn lock(data_directory: &Path) -> Result<Self> {
        let head_file = lock_head_file(data_directory)?;
        let directory = data_directory.join(JOURNAL_DIRECTORY);
        create_directory(&directory).with_path(&directory)?;
        Ok(Self {
            data_directory: data_directory.into(),
            directory,
            head_file,
            head: Head::default(),
            is_head_dirty: false,
            head_sync: None,
            segment: None,
            next_segment: 0,
        })
    }

    /// Continues after `end`, which [`read_log`] has returned for `head`.
    pub fn recover_log(&mut self, head: Option<Head>, end: LogEnd) -> Result<()> {
        (self.head, self.next_segment) = (head.unwrap_or_default(), end.next_segment);
        if head.is_none() {
            self.head_file
                .set_len(0)
                .with_path(&self.data_directory.join(HEAD_FILE))?;
        }
        let Some(mut segment) = end.unsealed else {
            return Ok(());
        };
        match segment.seal_tail() {
            // A write to a part of an unreadable block fails too. Without its end mark, the segment reads as damaged.
            Err(JournalError::Io { path, error })
                if is_unreadable_data(&error) && segment.read_error_count.get() > 0 =>
            {
                tracing::error!(path = %path.display(), %error, "cannot close a damaged segment");
                Ok(())
            }
            result => result,
        }
    }

    /// Returns the position after the last synced frame.
    pub fn get_end(&self) -> Position {
        match &self.segment {
            Some((segment, _)) => segment.position,
            None => Position {
                segment: self.next_segment,
                ..Position::default()
            },
        }
    }

    /// Opens the segment with `number` for reading from `offset`.
    pub fn open_segment(&self, number: u64, offset: u64) -> Result<Option<Segment>> {
        match &self.segment {
            Some((segment, _)) if segment.position.segment == number => {
                Segment::open(&segment.path, offset)
            }
            _ => (list_segments(&self.directory)?.get(&number))
                .map_or(Ok(None), |name| Segment::open(&name.path, offset)),
        }
    }

    /// Returns whether `frame` would be the first of a segment.
    pub fn starts_segment(&self, frame: &Frame) -> bool {
        self.segment.as_ref().is_none_or(|(segment, date)| {
            segment.position.offset >= MAX_SEGMENT_BYTES || *date != format_date(frame.wall_time)
        })
    }

    /// Writes `frame`. Until [`Self::finish_append`], the log may only be read.
    pub fn start_append(&mut self, frame: &Frame) -> Result<WrittenFrame> {
        if self.starts_segment(frame) {
            self.seal_segment()?;
            let date = format_date(frame.wall_time);
            self.segment = Some((
                Segment::create(&self.directory, self.next_segment, &date)?,
                date,
            ));
            self.write_head(true)?;
            let path = self.data_directory.join(SEGMENT_NUMBER_FILE);
            (SEGMENT_NUMBER_FORMAT.write(&path, &self.next_segment)).with_path(&path)?;
            self.next_segment += 1;
        }
        let (segment, _) = self.segment.as_mut().expect("a segment has been created");
        segment.write_frame(frame)
    }

    /// Records the `result` of the sync of `frame`.
    pub fn finish_append(&mut self, frame: WrittenFrame, result: io::Result<()>) -> Result<()> {
        let (segment, _) = self.segment.as_mut().expect("start_append has created it");
        result.with_path(&segment.path)?;
        segment.position.offset = frame.end_offset;
        self.write_head(!frame.has_copy)
    }

    /// Writes the head to its path again if it has been moved, replaced or removed.
    pub fn restore_head(&mut self) -> Result<()> {
        let path = self.data_directory.join(HEAD_FILE);
        if is_file_at_path(&self.head_file, &path).with_path(&path)? {
            return Ok(());
        }
        tracing::warn!(path = %path.display(), "restoring the journal's head");
        self.head_file = lock_head_file(&self.data_directory)?;
        self.write_head(true)
    }

    fn write_head(&mut self, must_sync: bool) -> Result<()> {
        if let Some((Segment { position, .. }, _)) = &self.segment {
            (self.head.segment, self.head.offset) = (position.segment, position.offset);
        }
        self.is_head_dirty = !must_sync;
        (self
            .head_file
            .write_all_at(&HEAD_FORMAT.encode(&self.head), 0))
        .and_then(|()| match must_sync {
            true => self.head_file.sync_data(),
            false => Ok(()),
        })
        .with_path(&self.data_directory.join(HEAD_FILE))
    }

    /// Syncs the head on another thread, so that no answer waits for it. Returns the previous sync's error.
    pub fn start_head_sync(&mut self) -> Result<()> {
        let path = self.data_directory.join(HEAD_FILE);
        if let Some(sync) = self.head_sync.take_if(|sync| sync.is_finished()) {
            (sync.join().expect("sync_data does not panic")).with_path(&path)?;
        }
        if self.head_sync.is_none() && std::mem::take(&mut self.is_head_dirty) {
            // A duplicate of `head_file` would keep its lock.
            let file = File::open(&path).with_path(&path)?;
            let builder = thread::Builder::new().name("journal-head".into());
            self.head_sync = Some(builder.spawn(move || file.sync_data()).with_path(&path)?);
        }
        Ok(())
    }

    /// Writes the end mark. The next append starts a new segment.
    pub fn seal_segment(&mut self) -> Result<()> {
        self.restore_segment()?;
        (self.segment.take()).map_or(Ok(()), |(mut segment, _)| segment.append_end_mark())
    }

    /// Copies the open segment back to its path if it has been moved, replaced or removed.
    pub fn restore_segment(&mut self) -> Result<()> {
        let Some((Segment { path, file, .. }, _)) = &mut self.segment else {
            return Ok(());
        };
        let mut restore_file = || {
            if is_file_at_path(file, path)? {
                return Ok(());
            }
            tracing::warn!(path = %path.display(), "restoring the journal's open segment");
            create_directory(&self.directory)?;
            file.rewind()?;
            replace_shared_file(path, |copy| io::copy(file, copy).map(drop))?;
            *file = File::options().read(true).write(true).open(&path)?.into();
            Ok(())
        };
        restore_file().with_path(path)
    }

    /// Returns whether another process has truncated the open segment.
    pub fn is_segment_truncated(&self) -> Result<bool> {
        (self.segment.as_ref()).map_or(Ok(false), |(segment, _)| {
            Ok(segment.get_length()? < segment.position.offset)
        })
    }

    /// Marks the segments before `first_needed_segment` as closed. With `retention_days`, removes those of
    /// them, and the audit files of earlier releases, that are older than the newest date and that many
    /// others. Dates with records are counted, so a step of the clock costs one date.
    pub fn close_segments(
        &mut self,
        first_needed_segment: u64,
        retention_days: Option<NonZeroUsize>,
    ) -> Result<()> {
        let mut dates = BTreeSet::new();
        let mut is_expired = |date| {
            dates.insert(date);
            retention_days.is_some_and(|days| dates.len() - 1 > days.get())
        };
        for (number, name) in list_segments(&self.directory)?.into_iter().rev() {
            let (path, is_expired) = (&name.path, is_expired(name.date));
            if number >= first_needed_segment {
                continue;
            }
            if is_expired {
                self.head.first_retained_segment = self.head.first_retained_segment.max(number + 1);
                self.write_head(true)?;
                ignore_absence(fs::remove_file(path)).with_path(path)?;
            } else if path.extension() == Some(OPEN_EXTENSION.as_ref()) {
                ignore_absence(fs::rename(path, path.with_extension(CLOSED_EXTENSION)))
                    .with_path(path)?;
            }
        }
        if retention_days.is_some() {
            for (date, path) in list_dated_audit_files(&self.data_directory)?
                .into_iter()
                .rev()
            {
                if is_expired(date) {
                    ignore_absence(fs::remove_file(&path)).with_path(&path)?;
                }
            }
        }
        Ok(())
    }
}

pub fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
