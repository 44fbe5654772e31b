//! The one definition of when two texts name the same borrower.

mod canonical;
mod check_digit;
mod format;
mod key;
mod placeholder;

use std::fmt;

use zeroize::{ZeroizeOnDrop, Zeroizing};

pub use self::{
    canonical::{canonicalize_id, is_invisible},
    check_digit::CheckDigit,
    format::{BorrowerIdFormat, IdPattern, LetterCase},
    key::IdKey,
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
    #[error("the ID is not valid UTF-8, or was damaged by a change of encoding")]
    Encoding,
    #[error("the ID is a placeholder for a missing value, or is masked")]
    Placeholder,
    #[error("the ID is a number in scientific notation, which loses digits; store it as text")]
    ScientificNotation,
    #[error("the ID is a number that ends in a decimal point; omit the point")]
    DecimalPoint,
    #[error("the ID does not match borrower_id_format.pattern")]
    Pattern,
    #[error("the ID does not have the {0} characters of borrower_id_format.width")]
    Width(usize),
    #[error("the ID fails borrower_id_format.check_digit")]
    CheckDigit,
    #[error(
        "several spellings of the ID match borrower_id_format.pattern; omit its leading zeros, or have the format fix the case and the number of digits"
    )]
    AmbiguousFormat,
}

/// The borrower of a request. `Debug` does not reveal it, and it is zeroized on drop.
#[derive(Clone, ZeroizeOnDrop)]
pub struct BorrowerId {
    submitted: String,
    formatted: String,
    reduced: String,
    key: IdKey<'static>,
}

impl BorrowerId {
    /// Validates the ID of a request. It must be one that a book may contain.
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
        let key = IdKey::parse(submitted, format)?.into_owned();
        let canonical = canonical::canonicalize_spelling(submitted)?;
        // The audit digest of `1002.` is not that of `1002`.
        if canonical::is_digits(&canonical) && canonicalize_id(submitted)?.ends_with('.') {
            return Err(BorrowerIdError::DecimalPoint);
        }
        let (formatted, reduced) = match format {
            Some(format) => format.format_request(submitted, &canonical)?,
            None => (submitted.to_owned(), submitted.to_owned()),
        };
        Ok(Self {
            submitted: submitted.to_owned(),
            formatted,
            reduced,
            key,
        })
    }

    /// Returns the text of the request, which request digests cover.
    pub fn as_submitted(&self) -> &str {
        &self.submitted
    }

    /// Returns the form for a database query: the declared format, or else the submitted text.
    pub fn as_formatted(&self) -> &str {
        &self.formatted
    }

    /// Returns [`Self::as_formatted`] without the punctuation that the format does not require.
    pub fn as_reduced(&self) -> &str {
        &self.reduced
    }

    /// Returns the distinct spellings under which a table can store the ID: [`Self::as_reduced`] first,
    /// that with any number of the zeros that `format` makes optional, and [`Self::as_formatted`].
    pub fn list_spellings(&self, format: &BorrowerIdFormat) -> Vec<Zeroizing<String>> {
        let has_same_key = |text: &str| {
            IdKey::parse(text, Some(format)).is_ok_and(|key| {
                key.build_search_key(&mut Vec::new()) == self.key.build_search_key(&mut Vec::new())
            })
        };
        let mut spellings = vec![Zeroizing::new(self.reduced.clone())];
        let (prefix, number) = canonical::split_at_number(&self.reduced);
        let max_zero_count = MAX_BORROWER_ID_LENGTH.saturating_sub(self.reduced.chars().count());
        let mut is_spelling = false;
        for zero_count in 1..=max_zero_count {
            let padded = Zeroizing::new([prefix, &"0".repeat(zero_count), number].concat());
            if canonical::find_leading_zeros(&padded).is_empty() {
                break;
            }
            // A valid ID with one zero more than a spelling has the same key.
            is_spelling = format.is_valid_id(&padded) && (is_spelling || has_same_key(&padded));
            spellings.extend(is_spelling.then_some(padded));
        }
        if spellings
            .iter()
            .all(|spelling| **spelling != self.formatted)
        {
            spellings.push(self.formatted.clone().into());
        }
        spellings
    }

    /// Returns what all spellings of the ID share.
    pub fn get_key(&self) -> &IdKey<'static> {
        &self.key
    }
}

impl fmt::Debug for BorrowerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BorrowerId(..)")
    }
}

#[cfg(test)]
mod tests;
