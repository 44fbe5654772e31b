//! The one definition of when two texts name the same borrower.

mod canonical;
mod check_digit;
mod format;
mod search_key;

use std::fmt;

use zeroize::ZeroizeOnDrop;

pub use self::{
    canonical::canonicalize_id,
    check_digit::CheckDigit,
    format::{BorrowerIdFormat, IdPattern, LetterCase},
    search_key::build_search_key,
};

/// Most characters of an ID.
pub const MAX_BORROWER_ID_LENGTH: usize = 128;

/// A text is not a borrower ID. The message never repeats the text, since it is logged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum BorrowerIdError {
    #[error("the ID must have 1 to {MAX_BORROWER_ID_LENGTH} characters")]
    Length,
    #[error("the ID must have no control character and no leading or trailing whitespace")]
    ControlCharacter,
    #[error("the ID has an invisible character, such as a zero-width space or a direction mark")]
    InvisibleCharacter,
    #[error("the ID is not valid UTF-8, or has the replacement character U+FFFD")]
    Encoding,
    #[error("the ID is a number in scientific notation, which loses digits; store it as text")]
    ScientificNotation,
    #[error("the ID does not match borrower_id_format.pattern")]
    Pattern,
    #[error("the ID does not have the {0} characters of borrower_id_format.width")]
    Width(usize),
    #[error("the ID fails borrower_id_format.check_digit")]
    CheckDigit,
    #[error(
        "several spellings of the ID match borrower_id_format.pattern; the format must declare case or width"
    )]
    AmbiguousFormat,
}

/// The borrower of a request. `Debug` does not reveal it, and it is zeroized on drop.
#[derive(Clone, ZeroizeOnDrop)]
pub struct BorrowerId {
    submitted: String,
    canonical: String,
    formatted: Option<String>,
}

impl BorrowerId {
    /// Validates the ID of a request, also against the consortium's `format` if it declares one.
    pub fn parse(
        submitted: &str,
        format: Option<&BorrowerIdFormat>,
    ) -> Result<Self, BorrowerIdError> {
        // Without a format, a database compares the submitted text, and would find no row for these.
        if submitted.trim() != submitted || submitted.contains(char::is_control) {
            return Err(BorrowerIdError::ControlCharacter);
        }
        if submitted.contains(canonical::is_invisible) {
            return Err(BorrowerIdError::InvisibleCharacter);
        }
        let mut id = Self {
            submitted: submitted.to_owned(),
            canonical: canonicalize_id(submitted)?.into_owned(),
            formatted: None,
        };
        if let Some(format) = format {
            id.formatted = Some(format.format_id(submitted, &id.canonical)?);
        }
        Ok(id)
    }

    /// Returns the text of the request, which request digests cover.
    pub fn as_submitted(&self) -> &str {
        &self.submitted
    }

    /// Returns the form that all spellings of the ID share. It does not depend on the format.
    pub fn as_canonical(&self) -> &str {
        &self.canonical
    }

    /// Returns the form for a database query: the declared format, or else the submitted text.
    pub fn as_formatted(&self) -> &str {
        self.formatted.as_deref().unwrap_or(&self.submitted)
    }
}

impl fmt::Debug for BorrowerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BorrowerId(..)")
    }
}

#[cfg(test)]
mod tests;
