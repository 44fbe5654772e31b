//! The one definition of when two texts name the same borrower.
//!
//! Invariant: [`IdSchemes`] maps each text to one key or to an error, and books, requests, budgets and
//! audit searches compare nothing else.

mod borrower_key;
mod canonical;
mod check_digit;
mod conversion;
mod format;
mod free_form;
mod matcher;
mod numeric_loss;
mod placeholder;
mod reading;
mod repair;
mod schemes;
mod template;

use std::fmt;

use zeroize::{ZeroizeOnDrop, Zeroizing};

pub use self::{
    borrower_key::BorrowerKey,
    canonical::{canonicalize_id, canonicalize_spelling, is_invisible},
    check_digit::CheckDigit,
    conversion::ConversionError,
    format::BorrowerIdFormat,
    free_form::build_free_form_key_text,
    matcher::{SchemeDeclaration, SchemeError},
    numeric_loss::{is_rounded_number, is_short_mantissa},
    reading::IdReading,
    schemes::IdSchemes,
    template::TemplateError,
};
use crate::ids::JobId;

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
    #[error(
        "the ID has only zeros after its first three digits, as after scientific notation in a spreadsheet; if IDs are text from booking to export, set has_exact_ids = true in [agent.positions]"
    )]
    ShortMantissa,
    #[error("the ID is a number that ends in a decimal point; omit the point")]
    DecimalPoint,
    #[error(
        "the ID matches no template of the consortium's borrower_id_schemes or borrower_id_format; write it in full, with any leading zeros"
    )]
    NoTemplate,
    #[error(
        "the ID can name two borrowers, as 12.000 can be 12 or 12000; write it as a template of the consortium does"
    )]
    TwoReadings,
    #[error("the ID fails the check_digit of its scheme")]
    CheckDigit,
    #[error("the consortium must replace its borrower_id_format with borrower_id_schemes")]
    UnconvertedPattern,
}

/// The borrower of a request. `Debug` does not reveal it, and it is zeroized on drop.
#[derive(Clone, ZeroizeOnDrop)]
pub struct BorrowerId {
    submitted: String,
    key: BorrowerKey,
    key_text: String,
    field_text: String,
    /// Whether `submitted` needed no repair.
    is_exact: bool,
}

impl BorrowerId {
    /// Returns the text of the request, which request digests cover.
    pub fn as_submitted(&self) -> &str {
        &self.submitted
    }

    /// Returns what an index of positions compares.
    pub fn get_borrower_key(&self) -> BorrowerKey {
        self.key
    }

    /// Returns the borrower's shortest spelling in lowercase, of which budgets and audit logs store a hash.
    pub fn as_key_text(&self) -> &str {
        &self.key_text
    }

    /// Returns the key text without the literals of its template. Other borrowers can have it too.
    pub fn as_field_text(&self) -> &str {
        &self.field_text
    }
}

/// Whose position one row of a batch needs.
#[derive(Clone, Copy)]
pub struct PositionQuery<'a> {
    /// A loan or a hold counts once, however many of them it names.
    pub applicants: &'a [BorrowerId],
    /// Set for a check of the contributor's own bank, which excludes its own hold.
    pub own_job_id: Option<JobId>,
}

impl fmt::Debug for BorrowerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BorrowerId(..)")
    }
}

/// Removes what one declaration can require and another ignore: punctuation, and each zero that precedes a
/// digit. No change of templates or padding changes the result. The query budget stores a hash of it.
pub fn reduce_field_text(field_text: &str) -> Zeroizing<String> {
    let mut reduced = Zeroizing::new(String::with_capacity(field_text.len()));
    for character in field_text.chars().filter(|c| !c.is_ascii_punctuation()) {
        if character.is_ascii_digit() && reduced.ends_with('0') {
            reduced.pop();
        }
        reduced.push(character);
    }
    reduced
}

/// Removes punctuation, and the leading zeros of the first number. Audit lines have a hash of the result, as
/// do the query budgets of release 28eb9ef9 and earlier.
pub fn reduce_key_text(key_text: &str) -> Zeroizing<String> {
    let (mut reduced, mut has_digit) = (Zeroizing::new(key_text.to_owned()), false);
    reduced.retain(|character| {
        has_digit |= matches!(character, '1'..='9');
        !character.is_ascii_punctuation() && (has_digit || character != '0')
    });
    reduced
}

#[cfg(test)]
mod scheme_tests;
#[cfg(test)]
mod tests;
