//! The text of a file's faults, which reaches the log, `/readyz` and the data directory.
//!
//! In a damaged file, any cell can have a borrower's ID or an amount. Invariant: a message consists only of
//! [`Loggable`] values, and no borrowed or owned string is one. So it names a cell by its row and column.

use std::fmt;

use super::{as_of::AsOfError, records::QuoteError};
use crate::{BookError, amount::AmountError, config::CsvConfig};

/// A value that has no text from a cell, other than a validated name of a column.
pub trait Loggable: fmt::Display {}

impl Loggable for &'static str {}
impl Loggable for usize {}
impl Loggable for AmountError {}
impl Loggable for AsOfError {}
impl Loggable for QuoteError {}
impl Loggable for SafeText {}

/// Like `format!`, for [`Loggable`] arguments.
macro_rules! format_safe {
    ($format:literal $(, $argument:expr)* $(,)?) => {
        $crate::csv_book::safe_text::SafeText::from_parts(
            $format,
            &[$(&$argument as &dyn $crate::csv_book::safe_text::Loggable),*],
        )
    };
}
pub(super) use format_safe;

/// Text that consists of [`Loggable`] values.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct SafeText(String);

impl SafeText {
    /// Replaces each `{}` of `format` with the next of `arguments`.
    pub fn from_parts(format: &'static str, arguments: &[&dyn Loggable]) -> Self {
        debug_assert_eq!(format.matches("{}").count(), arguments.len());
        let mut arguments = arguments.iter().map(ToString::to_string);
        let parts = (format.split("{}"))
            .map(|part| part.to_owned() + &arguments.next().unwrap_or_default());
        Self(parts.collect())
    }

    pub fn join(items: impl IntoIterator<Item = impl Loggable>, separator: &'static str) -> Self {
        Self(Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(separator))
    }

    /// Returns the name with `index` in `co_borrower_columns`, which is a setting.
    pub fn from_co_borrower_column(config: &CsvConfig, index: usize) -> Self {
        Self(config.co_borrower_columns[index].clone())
    }

    /// Quotes the `name` of a column, unless its `bytes` can be a row's cell. A header has those if it has lost
    /// its line break.
    pub fn from_column_name(name: &str, bytes: &[u8]) -> Option<Self> {
        const MAX_BYTE_COUNT: usize = 64;
        const MAX_DIGIT_COUNT: usize = 2;
        let digit_count = bytes.iter().filter(|byte| byte.is_ascii_digit()).count();
        let is_name = bytes.len() <= MAX_BYTE_COUNT
            && digit_count <= MAX_DIGIT_COUNT
            && !crate::amount::is_amount(bytes);
        is_name.then(|| Self(format!("{name:?}")))
    }
}

/// Omits the `loan_id`: the fault may be that the row's cells are not in their columns.
impl From<BookError> for SafeText {
    fn from(error: BookError) -> Self {
        Self(match error {
            BookError::Loan { fault, .. } => fault.to_string(),
            error => error.to_string(),
        })
    }
}

impl From<&'static str> for SafeText {
    fn from(text: &'static str) -> Self {
        Self(text.into())
    }
}

impl fmt::Display for SafeText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
