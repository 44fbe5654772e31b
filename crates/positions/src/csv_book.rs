//! Parses a CSV file of positions, in parallel and without holding the file in memory.

mod as_of;
mod chunks;
mod header;
mod id_cell;
mod pass;
mod plain_columns;
mod profile;
pub(crate) mod records;
mod row_count;
mod rows;
mod safe_text;
mod summary;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fmt,
    fs::File,
    io::{self, Read, Seek},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use bulwark_types::{
    book::{BookVersion, is_postdated},
    borrower_id::BorrowerId,
    time::Timestamp,
    topology::ClusterSettings,
};
use parking_lot::Mutex;

use self::{
    as_of::AS_OF_COLUMN,
    chunks::RowError,
    header::{Preamble, normalize_name},
    pass::CsvInput,
    profile::{Contents, MIN_DESCRIBED_ROW_COUNT},
    rows::{RecordVisitor, RowSink},
    safe_text::{SafeText, format_safe},
    summary::Summary,
};
pub use self::{
    profile::{BookProfile, MIN_COMPARED_ROW_COUNT, SketchKey},
    summary::Control,
};
use crate::{
    Book, BookBuilder, BookError, BookRules, BookStatistics, LoanKey, Lookup, LookupRequest,
    Position, config::CsvConfig,
};

const MAX_LISTED_CONFLICT_COUNT: usize = 1000;
const MAX_LISTED_COLUMN_COUNT: usize = 200;
const MAX_LISTED_ROW_COUNT: usize = 10;
const MISSING_SCHEMES_CAUSE: &str = "the consortium declares no ID scheme, so a mistyped ID would find no debt; add [settings.borrower_id_schemes] to the plan, run `bulwark authority configure` and install the topology, or set require_id_format = false in [agent.positions]";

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
    #[error("{0}")]
    Invalid(SafeText),
}

impl From<BookError> for ReadError {
    fn from(error: BookError) -> Self {
        Self::Invalid(error.into())
    }
}

impl ReadError {
    fn with_path(self, path: &Path) -> CsvError {
        CsvError {
            is_transient: matches!(self, Self::Io(_)),
            ..CsvError::new(path, self)
        }
    }
}

/// What a file consists of. It has no amount and no borrower ID.
#[derive(Debug, Clone, serde::Serialize)]
pub struct CsvStatistics {
    /// The counts of its rows.
    #[serde(flatten)]
    pub counts: BookStatistics,
    /// The time that the file states.
    pub as_of: Option<Timestamp>,
    /// Whether the file has control totals, which then match.
    pub has_totals: bool,
    /// Whether the file states its row count, which then matches.
    pub has_row_count: bool,
    /// The row, the column and the fault of the first unusable amount.
    pub first_bad_amount: Option<String>,
}

/// Returns the rules of the book with `config` in a cluster with `settings`.
pub fn build_rules(config: &CsvConfig, settings: &ClusterSettings) -> Result<BookRules, BookError> {
    Ok(BookRules {
        allow_credit_balances: config.allows_credit_balances(),
        has_exact_ids: config.has_exact_ids,
        max_row_count: config.get_max_row_count(),
        require_unique_loans: config.requires_totals(),
        ..BookRules::new(settings)?
    })
}

/// The loans in one file.
pub struct CsvBook {
    book: Book,
    statistics: CsvStatistics,
    version: BookVersion,
    /// The `as_of` of an earlier plain file of which this one is an unconfirmed copy.
    pub(super) original_as_of: parking_lot::RwLock<Option<Timestamp>>,
    /// What the file lacks of the contract, as instructions. Only a plain book can lack anything.
    contract_gaps: Vec<SafeText>,
    pub(super) profile: BookProfile,
    /// The controls that follow the rows.
    pub(super) trailers: Vec<Control>,
    /// Whether the file states an `as_of` before its last row.
    pub(super) has_leading_as_of: bool,
}

impl CsvBook {
    /// Reads the file at `path`, in UTF-8 or, with a byte order mark, in UTF-16.
    pub fn read(
        path: &Path,
        config: &CsvConfig,
        settings: &ClusterSettings,
    ) -> Result<Self, CsvError> {
        let read_file = || {
            let file = File::open(path)?;
            let metadata = file.metadata()?;
            let (byte_count, modified_at) = (metadata.len() as usize, metadata.modified()?.into());
            let mut book = Self::parse(file, byte_count, modified_at, config, settings)?;
            // A copy can keep the modification time of an exporter whose clock is ahead, but not the change time.
            let changed_at = Timestamp((metadata.ctime() as u64).saturating_mul(1000))
                .add_ms(metadata.ctime_nsec() as u64 / 1_000_000);
            book.version.is_postdated = (book.statistics.as_of)
                .is_some_and(|as_of| is_postdated(as_of, changed_at.min(modified_at)));
            Ok(book)
        };
        read_file().map_err(|error: ReadError| error.with_path(path))
    }

    fn parse(
        input: impl Read + Seek + Send,
        byte_count: usize,
        modified_at: Timestamp,
        config: &CsvConfig,
        settings: &ClusterSettings,
    ) -> Result<Self, ReadError> {
        let mut rules = build_rules(config, settings)?;
        let mut input = CsvInput {
            input,
            byte_count,
            config,
        };
        let preamble = input.read_preamble()?;
        let (header, is_plain) = (&preamble.header, !config.requires_totals());
        let describe_column = |row, (index, cause): (usize, &'static str)| {
            RowError::for_column(row, index + 1, cause)
        };
        if is_plain {
            plain_columns::check_names(&preamble)
                .map_err(|fault| describe_column(preamble.row, fault))?;
        }
        // A file without that column is refused below, together with all else that it lacks.
        rules.require_unique_loans &= header.loan_index.is_some();
        let builder = BookBuilder::new(rules.clone());
        builder.reserve_rows(byte_count / preamble.line_bytes)?;
        let summary = input.parse_rows(&preamble, &rules, || {
            RowSink::Writer(builder.create_writer())
        })?;
        summary.check_text(config, &rules.id_schemes)?;
        let book = (builder.finish_with_assumptions(summary.get_valid_assumptions())).map_err(
            |error| summary.add_bad_amount(name_loan(&mut input, &preamble, &rules, error)),
        )?;
        // A file with `as_of` was written for the contract, so its `loan_id` identifies loans.
        if let Some(error) = summary.as_of.and(book.repeated_loan.clone()) {
            return Err(summary.add_bad_amount(name_loan(&mut input, &preamble, &rules, error)));
        }
        if is_plain && !header.undeclared_indexes.is_empty() {
            input.visit_rows(&preamble, &rules, &|record| {
                plain_columns::check_cells(&book, header, record.fields, record.row.holders[0])
                    .map_err(|fault| describe_column((record.get_row)(), fault))
            })?;
        }
        summary.check_controls(config, &book)?;
        let contract_gaps = list_contract_gaps(&preamble, &summary, &book);
        let mut causes = Vec::from_iter(format_contract_gaps(&contract_gaps).filter(|_| !is_plain));
        if config.requires_id_format() && !rules.id_schemes.is_declared() {
            causes.push(MISSING_SCHEMES_CAUSE.into());
        }
        if !causes.is_empty() {
            return Err(ReadError::Invalid(SafeText::join(causes, ". Also, ")));
        }

        let (counts, as_of) = (
            book.get_statistics().clone(),
            summary.as_of.map(|(_, as_of)| as_of),
        );
        Ok(Self {
            profile: BookProfile {
                row_count: counts.row_count,
                has_control: summary.has_totals() || summary.has_row_count(),
                contents: (counts.row_count >= MIN_DESCRIBED_ROW_COUNT).then(|| Contents {
                    borrower_count: counts.borrower_count,
                    unusable_count: counts.unusable_borrower_count,
                    sums: book.usable_sums,
                    id_sketch: summary.id_sketch.to_bytes(),
                    sketch_key_id: None,
                }),
                digest: summary.compute_digest(header),
            },
            statistics: CsvStatistics {
                counts,
                as_of,
                has_totals: summary.has_totals(),
                has_row_count: summary.has_row_count(),
                first_bad_amount: summary.find_bad_amount().map(RowError::to_string),
            },
            original_as_of: None.into(),
            version: BookVersion {
                as_of: as_of.unwrap_or(modified_at),
                digest: book.get_digest(),
                is_postdated: false,
            },
            contract_gaps,
            trailers: summary.list_trailers(),
            has_leading_as_of: (summary.as_of)
                .is_some_and(|(row, _)| Some(row) <= summary.last_data_row),
            book,
        })
    }

    /// Reads the book's file at `path` again.
    fn visit_file(
        &self,
        path: &Path,
        config: &CsvConfig,
        visitor: RecordVisitor,
    ) -> Result<(), CsvError> {
        let visit_rows = || {
            let input = File::open(path)?;
            let byte_count = input.metadata()?.len() as usize;
            let mut input = CsvInput {
                input,
                byte_count,
                config,
            };
            let preamble = input.read_preamble()?;
            input.visit_rows(&preamble, self.book.get_rules(), visitor)
        };
        visit_rows().map_err(|error| error.with_path(path))
    }

    /// Reads the book's file again, and counts the borrowers whose checks fail since another borrower's row
    /// can be theirs. That takes several lookups for each row, so a load does not count them.
    pub fn count_ambiguous_borrowers(
        &self,
        path: &Path,
        config: &CsvConfig,
    ) -> Result<usize, CsvError> {
        let borrowers = Mutex::new(HashSet::new());
        self.visit_file(path, config, &|record| {
            for cell in record
                .row
                .holders
                .iter()
                .filter(|cell| self.book.has_ambiguous_row(cell))
            {
                borrowers
                    .lock()
                    .extend(self.get_rules().id_schemes.parse_cell(cell));
            }
            Ok(())
        })?;
        Ok(borrowers.into_inner().len())
    }

    /// Reads the book's file again, and returns the spellings of up to 1,000 conflicting borrowers.
    pub fn list_conflicts(
        &self,
        path: &Path,
        config: &CsvConfig,
    ) -> Result<BTreeSet<BTreeSet<String>>, CsvError> {
        let (rules, conflicts) = (
            self.book.get_rules(),
            Mutex::new(BTreeMap::<u64, BTreeSet<String>>::new()),
        );
        self.visit_file(path, config, &|record| {
            for &spelling in record.row.holders {
                let key = rules.id_schemes.parse_cell(spelling).ok();
                if let Some(key) = key.filter(|key| self.book.has_conflict(key)) {
                    let (mut conflicts, hash) = (conflicts.lock(), key.get_hash());
                    if conflicts.len() < MAX_LISTED_CONFLICT_COUNT || conflicts.contains_key(&hash)
                    {
                        conflicts.entry(hash).or_default().insert(spelling.into());
                    }
                }
            }
            Ok(())
        })?;
        Ok(conflicts.into_inner().into_values().collect())
    }

    /// Returns the position of `borrower_id`, which is zero if the file has no row for it.
    pub fn get_position(&self, borrower_id: &BorrowerId) -> Position {
        self.book.get_position(borrower_id)
    }

    /// Answers `request` from this file's loans.
    pub fn answer_request(&self, request: LookupRequest<'_>) -> Lookup {
        request.read_book(&self.book, Some(self.get_version()), None)
    }

    pub(super) fn get_rules(&self) -> &BookRules {
        self.book.get_rules()
    }

    /// Returns the time from which the book's age counts. The modification time stands in for the
    /// `as_of` that a plain book lacks.
    pub fn get_as_of(&self) -> Timestamp {
        self.version.as_of
    }

    /// Returns what orders the book among the bank's. A copy of a plain book is no newer than its original.
    pub fn get_version(&self) -> BookVersion {
        let as_of = self.original_as_of.read().unwrap_or(self.version.as_of);
        BookVersion {
            as_of,
            ..self.version
        }
    }

    /// Returns what a plain book must add to satisfy the contract, if anything.
    pub fn describe_contract_gaps(&self) -> Option<String> {
        format_contract_gaps(&self.contract_gaps).map(|text| text.to_string())
    }

    /// Returns the line of `PATH.confirm` that confirms this book.
    pub fn format_fingerprint(&self) -> String {
        self.profile.format_fingerprint()
    }

    /// Returns the counts of rows and borrowers.
    pub fn get_statistics(&self) -> &CsvStatistics {
        &self.statistics
    }
}

/// Describes `error` with the first rows of its loan, by reading `input` again.
fn name_loan(
    input: &mut CsvInput<impl Read + Seek + Send>,
    preamble: &Preamble,
    rules: &BookRules,
    error: BookError,
) -> SafeText {
    let BookError::Loan { key, .. } = error else {
        return error.into();
    };
    let rows = Mutex::new(BTreeSet::new());
    let result = input.visit_rows(preamble, rules, &|record| {
        if LoanKey::new(record.row.loan_id) == key && rows.lock().len() < MAX_LISTED_ROW_COUNT {
            rows.lock().insert((record.get_row)());
        }
        Ok(())
    });
    let (rows, cause) = (rows.into_inner(), SafeText::from(error));
    match result.is_ok() && !rows.is_empty() {
        true => format_safe!("rows {}: {}", SafeText::join(rows, ", "), cause),
        false => cause,
    }
}

/// Returns an instruction for each part of the contract that a file lacks.
fn list_contract_gaps(preamble: &Preamble, summary: &Summary, book: &Book) -> Vec<SafeText> {
    // The column `as_of` is undeclared only in a plain book, which does not read it.
    let is_as_of = |name: &String| normalize_name(name) == normalize_name(AS_OF_COLUMN);
    let names = &preamble.undeclared_names;
    let indexes = Vec::from_iter(
        (0..names.len())
            .filter(|&index| {
                !is_as_of(&names[index]) && (!names[index].is_empty() || summary.has_unnamed_values)
            })
            .take(MAX_LISTED_COLUMN_COUNT),
    );
    let columns = match &preamble.quoted_names {
        Some(quoted) => {
            let quoted = BTreeSet::from_iter(indexes.iter().map(|&index| quoted[index].clone()));
            format_safe!("[{}]", SafeText::join(quoted, ", "))
        }
        None => {
            let numbers = indexes
                .iter()
                .map(|&index| preamble.header.undeclared_indexes[index] + 1);
            format_safe!(
                "with the numbers {}, by their names,",
                SafeText::join(numbers, ", ")
            )
        }
    };
    let declaration = format_safe!(
        "declare the columns {} in [agent.positions]: in co_borrower_columns if a column names a further holder of the loan, and otherwise in ignored_columns",
        columns
    );
    let requirements = [
        (
            preamble.header.loan_index.is_some(),
            "add the column loan_id, with an ID for each loan that is unique in the bank".into(),
        ),
        (
            book.repeated_loan.is_none(),
            "give each loan its own loan_id, and each of its holders one row".into(),
        ),
        (indexes.is_empty(), declaration),
        (
            summary.has_totals(),
            "add control totals, a row with the ID Total and the sum of each amount column".into(),
        ),
        (
            summary.has_row_count(),
            "add a row count, a line TRL,N where N is the number of loans' rows".into(),
        ),
        (
            summary.as_of.is_some() || preamble.undeclared_names.iter().any(is_as_of),
            "add a line as_of,TIME with the time up to which the book has every booking, such as 2027-01-09T02:00:00Z".into(),
        ),
    ];
    let gaps = requirements.into_iter().filter(|(is_met, _)| !is_met);
    gaps.map(|(_, instruction)| instruction).collect()
}

fn format_contract_gaps(gaps: &[SafeText]) -> Option<SafeText> {
    let steps = (1_usize..)
        .zip(gaps)
        .map(|(number, gap)| format_safe!("({}) {}", number, *gap));
    (!gaps.is_empty()).then(|| {
        format_safe!(
            "the file could hide debt, since it does not satisfy the book contract: {}. Only a trial should set require_totals = false instead",
            SafeText::join(steps, "; ")
        )
    })
}

#[cfg(test)]
mod contract_tests;
#[cfg(test)]
mod property_tests;
#[cfg(test)]
mod tests;
