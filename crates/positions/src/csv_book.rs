//! Parses a CSV file of positions, in parallel and without holding the file in memory.

mod chunks;
mod header;
mod id_cell;
mod index;
mod profile;
mod records;
mod row_count;
mod rows;
mod summary;
mod undeclared_cell;

use std::{
    collections::{BTreeMap, BTreeSet, TryReserveError},
    fmt,
    fs::File,
    io::{self, Read, Seek},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering},
    thread,
};

use bulwark_node::log_limit::LogLimit;
use bulwark_sealing::VALUE_COUNT;
use bulwark_types::borrower_id::{BorrowerId, BorrowerIdFormat, IdKey};
use encoding_rs_io::DecodeReaderBytesBuilder;
use parking_lot::Mutex;

use self::{
    chunks::{CHUNK_BYTES, Chunk, ChunkReader, RowError},
    header::Header,
    id_cell::{is_rounded_number, list_rounded_numbers},
    index::{Index, IndexBuilder},
    profile::{Contents, MIN_DESCRIBED_ROW_COUNT},
    rows::RowParser,
    summary::Summary,
};
pub use self::{
    profile::{BookProfile, MIN_COMPARED_ROW_COUNT},
    summary::Control,
};
use super::{AMBIGUOUS_ID_CAUSE, Position};
use crate::config::{CsvConfig, CsvEncoding};

const MAX_THREAD_COUNT: usize = 8;
const MAX_LISTED_CONFLICT_COUNT: usize = 1000;
/// The length of `1,0,0,0` and a line break.
const MIN_ROW_BYTES: usize = 8;

/// A positions file is missing, malformed or not current.
#[derive(Debug, Clone, thiserror::Error)]
#[error("positions file {}: {cause}", path.display())]
pub struct CsvError {
    path: PathBuf,
    cause: String,
    /// Whether reading the unchanged file again can succeed.
    pub(super) is_transient: bool,
}

impl CsvError {
    pub(super) fn new(path: &Path, cause: impl fmt::Display) -> Self {
        Self {
            path: path.to_owned(),
            cause: cause.to_string(),
            is_transient: true,
        }
    }
}

#[derive(Debug, thiserror::Error)]
enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Row(#[from] RowError),
    #[error("the book does not fit in memory: {0}")]
    Memory(#[from] TryReserveError),
    #[error("{0}")]
    Invalid(String),
}

/// What a book consists of. It has no amount and no borrower ID.
#[derive(Debug, Clone, serde::Serialize)]
pub struct BookStatistics {
    /// Rows of borrowers.
    pub row_count: usize,
    /// Whether the file has control totals, which then match.
    pub has_totals: bool,
    /// Whether the file states its row count, which then matches.
    pub has_row_count: bool,
    /// Borrowers whose checks fail.
    pub unusable_borrower_count: usize,
    /// Those of them whose ID has several spellings in the file.
    pub conflicting_borrower_count: usize,
    /// The row, the column and the fault of the first unusable amount.
    pub first_bad_amount: Option<String>,
}

/// The positions of all borrowers in one file.
pub struct Book {
    index: Index,
    statistics: BookStatistics,
    pub(super) profile: BookProfile,
    /// The controls that follow the rows.
    pub(super) trailers: Vec<Control>,
    id_format: Option<BorrowerIdFormat>,
    /// Whether the IDs look as if a spreadsheet had rounded them.
    has_rounded_ids: bool,
    ambiguity_log: LogLimit,
}

impl Book {
    /// Reads the file at `path`, in UTF-8 or, with a byte order mark, in UTF-16.
    pub fn read(
        path: &Path,
        config: &CsvConfig,
        format: Option<&BorrowerIdFormat>,
    ) -> Result<Self, CsvError> {
        Self::visit_file(path, config, format, &|_, _| {})
    }

    /// Reads the book's file again, and returns the spellings of up to 1,000 conflicting borrowers.
    pub fn list_conflicts(
        &self,
        path: &Path,
        config: &CsvConfig,
        format: Option<&BorrowerIdFormat>,
    ) -> Result<BTreeSet<BTreeSet<String>>, CsvError> {
        let conflicts = Mutex::new(BTreeMap::<u64, BTreeSet<String>>::new());
        Self::visit_file(path, config, format, &|spelling, id| {
            if let Some(key) = self.index.find_conflict(id) {
                let mut conflicts = conflicts.lock();
                if conflicts.len() < MAX_LISTED_CONFLICT_COUNT || conflicts.contains_key(&key) {
                    conflicts.entry(key).or_default().insert(spelling.into());
                }
            }
        })?;
        Ok(conflicts.into_inner().into_values().collect())
    }

    fn visit_file(
        path: &Path,
        config: &CsvConfig,
        format: Option<&BorrowerIdFormat>,
        visit_id: &(dyn Fn(&str, &IdKey) + Sync),
    ) -> Result<Self, CsvError> {
        let read_file = || {
            let file = File::open(path)?;
            let byte_count = file.metadata()?.len() as usize;
            Self::parse(file, byte_count, config, format, visit_id)
        };
        read_file().map_err(|error| CsvError {
            is_transient: matches!(error, ReadError::Io(_)),
            ..CsvError::new(path, error)
        })
    }

    /// Returns the position of `borrower_id`, which is zero if the file has no row for it.
    pub fn get_position(&self, borrower_id: &BorrowerId) -> Position {
        // The format may have changed since the request was parsed, and with it the ID's key.
        let format = self.id_format.as_ref();
        let Ok(id) = IdKey::parse(borrower_id.as_submitted(), format) else {
            return Position::UNUSABLE;
        };
        if format.is_some_and(|format| self.has_ambiguous_debt(borrower_id, format)) {
            if self.ambiguity_log.try_acquire() {
                tracing::warn!(
                    cause = AMBIGUOUS_ID_CAUSE,
                    "a borrower's position in the CSV book is unusable"
                );
            }
            return Position::UNUSABLE;
        }
        let is_in_book = |number: String| {
            IdKey::parse(&number, format).is_ok_and(|id| self.index.find_position(&id).is_some())
        };
        match self.index.find_position(&id) {
            // Rounding moves no row of such an ID to another one.
            Some(position) if is_rounded_number(&id.canonical) == Some(true) => position,
            _ if self.has_rounded_ids && list_rounded_numbers(&id.canonical).any(is_in_book) => {
                Position::UNUSABLE
            }
            position => position.unwrap_or_default(),
        }
    }

    /// Returns whether an ID with debt can be either a spelling of `borrower_id` or another borrower.
    fn has_ambiguous_debt(&self, borrower_id: &BorrowerId, format: &BorrowerIdFormat) -> bool {
        let Ok(ids) = format.list_ambiguous_ids(borrower_id.as_submitted()) else {
            return true;
        };
        (ids.iter())
            .filter_map(|id| {
                self.index
                    .find_position(&IdKey::parse(id, Some(format)).ok()?)
            })
            .any(|position| position.get_amounts() != [0; VALUE_COUNT])
    }

    /// Checks that the book, which was read from `path`, has the controls that `config` requires.
    pub fn check_controls(&self, path: &Path, config: &CsvConfig) -> Result<(), CsvError> {
        const TOTALS: &str =
            "control totals (a row with the ID Total and the sum of each amount column)";
        const ROW_COUNT: &str =
            "a row count (a line TRL,N, where N is the number of borrowers' rows)";
        let missing = match (self.statistics.has_totals, self.statistics.has_row_count) {
            _ if !config.requires_totals() => return Ok(()),
            (true, true) => return Ok(()),
            (true, false) => ROW_COUNT.into(),
            (false, true) => TOTALS.into(),
            (false, false) => format!("{TOTALS} and {ROW_COUNT}"),
        };
        let cause = format!(
            "the file may be truncated, since it lacks {missing}; add that to the export, or set require_totals = false in [agent.positions] to accept that lost rows count as no debt"
        );
        Err(CsvError {
            is_transient: false,
            ..CsvError::new(path, cause)
        })
    }

    /// Checks that the book, which was read from `path`, has the controls and the ID format that
    /// `config` requires.
    pub(super) fn check_requirements(
        &self,
        path: &Path,
        config: &CsvConfig,
    ) -> Result<(), CsvError> {
        self.check_controls(path, config)?;
        let cause = "the consortium declares no ID format, so a mistyped ID would find no debt; add [settings.borrower_id_format] to the plan, run `bulwark authority configure` and install the topology, or set require_id_format = false in [agent.positions]";
        match self.id_format.is_some() || !config.requires_id_format() {
            true => Ok(()),
            false => Err(CsvError {
                is_transient: false,
                ..CsvError::new(path, cause)
            }),
        }
    }

    /// Returns the line of `PATH.confirm` that confirms this book.
    pub fn format_fingerprint(&self) -> String {
        self.profile.format_fingerprint()
    }

    /// Returns the counts of rows and borrowers.
    pub fn get_statistics(&self) -> &BookStatistics {
        &self.statistics
    }

    /// Reads every record of `input`. With `known_ids`, the returned builder is empty.
    fn parse_records(
        input: &mut (impl Read + Seek + Send),
        byte_count: usize,
        config: &CsvConfig,
        format: Option<&BorrowerIdFormat>,
        visit_id: &(dyn Fn(&str, &IdKey) + Sync),
        known_ids: Option<&Index>,
    ) -> Result<(Header, Summary, IndexBuilder), ReadError> {
        let mut byte_order_mark = Vec::new();
        input.rewind()?;
        input.by_ref().take(2).read_to_end(&mut byte_order_mark)?;
        input.rewind()?;
        let is_utf16 = encoding_rs::Encoding::for_bom(&byte_order_mark).is_some();
        let encoding = config.encoding.map(|encoding| match encoding {
            CsvEncoding::ShiftJis => encoding_rs::SHIFT_JIS,
            CsvEncoding::Gbk => encoding_rs::GBK,
            CsvEncoding::Big5 => encoding_rs::BIG5,
        });
        let decoder = DecodeReaderBytesBuilder::new()
            .encoding(encoding)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(input);
        let mut reader = ChunkReader::new(decoder);
        let first_chunk = reader.peek_text()?;
        let (header, header_end) = Header::find(first_chunk, config)?;
        let sample_length = first_chunk.text.len();
        let row_bytes = (sample_length / first_chunk.get_row(sample_length)).max(MIN_ROW_BYTES);
        let (max_row_count, entry_count) = (config.get_max_row_count(), AtomicUsize::new(0));
        let builder = IndexBuilder::new(match known_ids {
            Some(_) => 0,
            None => max_row_count.min(byte_count / row_bytes),
        });
        reader.take_text(header_end, &mut Chunk::default());

        let (reader, has_failed) = (Mutex::new(reader), AtomicBool::new(false));
        let parse_chunks = || -> Result<Summary, ReadError> {
            let mut parser = RowParser {
                header: &header,
                config,
                format,
                visit_id,
                known_ids,
                is_utf16,
                batch: builder.create_batch(),
                summary: Summary::default(),
            };
            let mut chunk = Chunk::default();
            while !has_failed.load(Ordering::Relaxed) {
                reader.lock().read_chunk(header.delimiter, &mut chunk)?;
                if chunk.text.is_empty() {
                    break;
                }
                parser.parse_chunk(&chunk)?;
                let count = builder.append_batch(&mut parser.batch)?;
                if entry_count.fetch_add(count, Ordering::Relaxed) + count > max_row_count {
                    let cause = format!(
                        "the file has more rows than max_row_count, which is {max_row_count}"
                    );
                    return Err(ReadError::Invalid(cause));
                }
            }
            Ok(parser.summary)
        };
        let mut results = run_threads(select_thread_count(byte_count), || {
            parse_chunks().inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
        });
        // Chunks after the first fault can start inside a field, so only the first error is reliable.
        results.sort_by_key(|result| match result {
            Err(ReadError::Row(error)) => error.row,
            _ => 0,
        });
        let summary = (results.into_iter()).try_fold(Summary::default(), |sum, result| {
            result.map(|part| sum.merge(part))
        })?;
        Ok((header, summary, builder))
    }

    fn parse(
        mut input: impl Read + Seek + Send,
        byte_count: usize,
        config: &CsvConfig,
        format: Option<&BorrowerIdFormat>,
        visit_id: &(dyn Fn(&str, &IdKey) + Sync),
    ) -> Result<Self, ReadError> {
        let mut parse_records = |known_ids: Option<&Index>| {
            Self::parse_records(&mut input, byte_count, config, format, visit_id, known_ids)
        };
        let (header, summary, builder) = parse_records(None)?;
        summary.check_book(config, format)?;

        let index = builder.finish(
            summary.get_valid_assumptions(),
            select_thread_count(byte_count),
        );
        // Without a format, only the book's own IDs show that another column has IDs too.
        if format.is_none() && !header.undeclared_indexes.is_empty() {
            parse_records(Some(&index))?;
        }
        let statistics = BookStatistics {
            row_count: summary.row_count,
            has_totals: summary.has_totals(),
            has_row_count: summary.has_row_count(),
            unusable_borrower_count: index.contents.unusable_count,
            conflicting_borrower_count: index.conflict_count,
            first_bad_amount: summary.find_bad_amount().map(RowError::to_string),
        };
        let profile = BookProfile {
            row_count: summary.row_count,
            has_control: statistics.has_totals || statistics.has_row_count,
            contents: (summary.row_count >= MIN_DESCRIBED_ROW_COUNT).then(|| Contents {
                id_sketch: summary.id_sketch.to_bytes(),
                ..index.contents.clone()
            }),
            digest: summary.compute_digest(&header),
        };
        Ok(Self {
            index,
            statistics,
            profile,
            trailers: summary.list_trailers(),
            ambiguity_log: LogLimit::default(),
            id_format: format.cloned(),
            has_rounded_ids: summary.has_rounded_ids(),
        })
    }
}

fn select_thread_count(byte_count: usize) -> usize {
    (thread::available_parallelism().map_or(1, NonZeroUsize::get))
        .min(MAX_THREAD_COUNT)
        .min(1 + byte_count / CHUNK_BYTES)
}

/// Runs `work` on `thread_count` threads, of which the caller is one, and returns the results.
fn run_threads<T: Send>(thread_count: usize, work: impl Fn() -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let threads = Vec::from_iter((1..thread_count).map(|_| scope.spawn(&work)));
        let results = threads
            .into_iter()
            .map(|thread| (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        std::iter::once(work()).chain(results).collect()
    })
}

#[cfg(test)]
mod property_tests;
#[cfg(test)]
mod tests;
