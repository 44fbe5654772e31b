//! What every source must supply: rows of loans, and a control record that shows them to be whole.
//!
//! A borrower without a row has no debt. So each row must name its loan and its holders, and anything
//! that could hide a row refuses the book.

use std::{sync::LazyLock, time::Duration};

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{
    borrower_id::{BorrowerIdError, BorrowerKey, IdSchemes, is_short_mantissa},
    time::Timestamp,
    topology::ClusterSettings,
};
use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// The column that identifies a loan within its bank.
pub const LOAN_COLUMN: &str = "loan_id";
/// The column of a row's first holder.
pub const BORROWER_COLUMN: &str = "borrower_id";
const MAX_QUOTED_CHARACTER_COUNT: usize = 64;

/// The settings under which rows are validated. A book must be built again when they change.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BookRules {
    /// Maps each holder's cell to a borrower.
    pub id_schemes: IdSchemes,
    /// The most debt that loans with an unreadable holder may have. With 0, any such loan refuses the book.
    pub max_unattributed_balance_cents: u64,
    /// Whether a negative balance is no debt. Otherwise it fails the checks of its holders.
    pub allow_credit_balances: bool,
    /// Whether no ID has passed through a numeric type. Otherwise a check fails if the book has a row under
    /// another ID that such a type makes of the borrower's.
    pub has_exact_ids: bool,
    /// The most pairs of a loan and a holder.
    pub max_row_count: usize,
    /// With `false`, as for a plain book, a `loan_id` can be empty or repeated, and every row counts.
    pub require_unique_loans: bool,
}

impl BookRules {
    /// Returns the rules of a deployed book in a cluster with `settings`.
    pub fn new(settings: &ClusterSettings) -> Result<Self, BookError> {
        let id_schemes = settings.get_id_schemes();
        Ok(Self {
            id_schemes: (id_schemes.map_err(|error| BookError::Settings(error.to_string()))?)
                .clone(),
            max_unattributed_balance_cents: settings.max_unattributed_balance_cents,
            allow_credit_balances: false,
            has_exact_ids: false,
            max_row_count: crate::config::DEFAULT_MAX_ROW_COUNT,
            require_unique_loans: true,
        })
    }

    /// Returns the borrower that a holder's `cell` names. An ID that can be `1.23E+11` written out is as
    /// unreadable as that text: it can stand for a billion others.
    pub(crate) fn parse_holder(&self, cell: &str) -> Result<BorrowerKey, BorrowerIdError> {
        self.id_schemes.parse_cell_with(cell, |key, key_text| {
            match !self.has_exact_ids && is_short_mantissa(key_text) {
                true => Err(BorrowerIdError::ShortMantissa),
                false => Ok(key),
            }
        })?
    }
}

/// One row of a book. A joint loan is one row with several holders, or several rows with equal amounts.
#[derive(Clone, Copy)]
pub struct LoanRow<'a> {
    /// Compared byte by byte.
    pub loan_id: &'a str,
    /// The cells of the holders, each of whom owes the amounts in full. A missing ID is an empty text.
    pub holders: &'a [&'a str],
    /// In cents. `None` is a missing or malformed amount, which fails the checks of the holders.
    pub amounts: [Option<i64>; VALUE_COUNT],
}

/// What the bank's records say that a book contains.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ControlRecord {
    /// The time up to which the book has every booking.
    pub as_of: Timestamp,
    /// The number of rows.
    pub row_count: u64,
    /// The signed sum of each amount, over the loans or over the rows.
    pub totals: [i128; VALUE_COUNT],
}

/// 80 bits of a hash of a `loan_id`. The seed is random, so keys are comparable only within one process.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(C, packed)]
pub struct LoanKey {
    high: u64,
    low: u16,
}

impl LoanKey {
    /// Returns the key of `loan_id`. IDs that differ only in their outer spaces are separate rows of a
    /// database, so they have separate keys, with one [`Self::get_hash`].
    pub fn new(loan_id: &str) -> Self {
        let (suffix, trimmed) = (loan_id.trim_start_matches(' '), loan_id.trim_matches(' '));
        let padding = ((loan_id.len() - suffix.len()) << 8) ^ (suffix.len() - trimmed.len());
        let Self { high, low } = Self::from_bytes(trimmed.as_bytes());
        Self {
            high,
            low: low ^ padding as u16,
        }
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        static SEED: LazyLock<u64> = LazyLock::new(rand::random);
        let hash = xxh3_128_with_seed(bytes, *SEED);
        Self {
            high: (hash >> 64) as u64,
            low: hash as u16,
        }
    }

    /// Returns 64 uniform bits of the key.
    pub(crate) fn get_hash(self) -> u64 {
        self.high
    }
}

/// What a message may say of a `loan_id`: nothing, if its cell can have the text of another.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoanLabel(Option<String>);

impl LoanLabel {
    /// Keeps `text` if it is one word, and so not a row or a part of one.
    pub(crate) fn from_text(text: &str) -> Self {
        let is_word = (1..=MAX_QUOTED_CHARACTER_COUNT).contains(&text.chars().count())
            && text
                .chars()
                .all(|c| c.is_alphanumeric() || "-_./#".contains(c));
        Self(is_word.then(|| text.to_owned()))
    }

    /// Also withholds the `loan_id` of a `row` whose cells may be in other columns than their own.
    pub(crate) fn from_row(row: &LoanRow, schemes: &IdSchemes) -> Self {
        let is_borrower_id = schemes.is_declared() && schemes.parse_cell(row.loan_id).is_ok();
        match is_borrower_id || row.amounts.contains(&None) {
            true => Self(None),
            false => Self::from_text(row.loan_id),
        }
    }

    pub(crate) fn as_text(&self) -> Option<&str> {
        self.0.as_deref()
    }
}

/// What is wrong with one loan.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum LoanFault {
    #[error("loan_id is empty; give each loan an ID that is unique in the bank")]
    EmptyLoanId,
    #[error("{cause}")]
    UnreadableHolder {
        holder_index: usize,
        cause: BorrowerIdError,
    },
    #[error(
        "the loan has two rows of one holder; remove the repeated row, such as one from a join, or make loan_id unique in the bank"
    )]
    RepeatedHolder,
    #[error(
        "the rows of the loan have different amounts; give each holder's row the whole loan's amounts, or make loan_id unique in the bank"
    )]
    UnequalAmounts,
    #[error(
        "a holder's ID is unreadable, and the debt of all such loans is unreadable too or exceeds max_unattributed_balance_cents, which is {limit_cents}; correct the IDs"
    )]
    UnattributedBalance { limit_cents: u64 },
}

/// A book violates the contract. The message has no amount and no borrower ID, since it is logged.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum BookError {
    #[error("{fault}{}", format_loan_suffix(.loan_id))]
    Loan {
        key: LoanKey,
        /// `None` if the fault was found in the index, which has only keys.
        loan_id: Option<LoanLabel>,
        fault: LoanFault,
    },
    #[error("the control record's row count is {expected}, but the book has {actual} rows")]
    RowCount { expected: u64, actual: u64 },
    #[error("the control record's total of {column} is not the sum of the book's loans")]
    Total { column: &'static str },
    #[error(
        "the book is as of {as_of}, and so older than max_age_seconds, which is {max_age_seconds}; supply a current book"
    )]
    TooOld {
        as_of: Timestamp,
        max_age_seconds: u64,
    },
    #[error("the book has more rows than max_row_count, which is {0}")]
    TooManyRows(usize),
    #[error("the book does not fit in memory: {0}")]
    Memory(std::io::ErrorKind),
    #[error("{0}")]
    Settings(String),
}

impl BookError {
    pub(crate) fn for_loan(key: LoanKey, fault: LoanFault) -> Self {
        let loan_id = None;
        Self::Loan {
            key,
            loan_id,
            fault,
        }
    }

    /// Returns the key of the faulty loan if the error lacks its ID, which the source must then look up.
    pub fn get_unnamed_loan(&self) -> Option<LoanKey> {
        match self {
            Self::Loan {
                key, loan_id: None, ..
            } => Some(*key),
            _ => None,
        }
    }

    /// Names the faulty loan, if the error is about one.
    #[must_use]
    pub fn with_loan_id(self, text: &str) -> Self {
        self.with_label(LoanLabel::from_text(text))
    }

    pub(crate) fn with_label(mut self, label: LoanLabel) -> Self {
        if let Self::Loan { loan_id, .. } = &mut self {
            *loan_id = Some(label);
        }
        self
    }
}

fn format_loan_suffix(label: &Option<LoanLabel>) -> String {
    (label.as_ref().and_then(LoanLabel::as_text))
        .map_or_else(String::new, |loan_id| format!(" (loan_id {loan_id:?})"))
}

/// Fails if `as_of` is more than `max_age` before `now`.
pub fn check_age(as_of: Timestamp, now: Timestamp, max_age: Duration) -> Result<(), BookError> {
    match Duration::from_millis(now.get_ms_since(as_of)) <= max_age {
        true => Ok(()),
        false => Err(BookError::TooOld {
            as_of,
            max_age_seconds: max_age.as_secs(),
        }),
    }
}
