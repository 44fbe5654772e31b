//! The one definition of when two texts name the same borrower.

mod borrower_key;
mod canonical;
mod check_digit;
mod conversion;
mod format;
mod free_form;
mod key;
mod matcher;
mod placeholder;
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
    format::{BorrowerIdFormat, IdPattern, LetterCase},
    free_form::build_free_form_key_text,
    key::IdKey,
    matcher::{SchemeDeclaration, SchemeError},
    schemes::IdSchemes,
    template::TemplateError,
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
    #[error(
        "the ID matches no template of the consortium's borrower_id_schemes or borrower_id_format"
    )]
    NoTemplate,
    #[error(
        "the ID can name two borrowers, as 12.000 can be 12 or 12000; write it as a template of the consortium does"
    )]
    TwoReadings,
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
    #[error(
        "the ID is ambiguous, since it omits a separator that borrower_id_format.pattern allows at several offsets; add the separator, or remove it from the pattern"
    )]
    OmittedSeparator,
    #[error(
        "the ID is ambiguous, since borrower_id_format.pattern allows it with over {0} other combinations of separators and leading zeros; have the pattern require one separator at each offset, and fix the length of each field"
    )]
    TooManySpellings(usize),
}

/// A text under which a table can store a borrower's ID.
#[derive(Clone)]
pub struct Spelling {
    /// The value for a database query.
    pub text: Zeroizing<String>,
    /// Whether `text` can also be the ID of another borrower.
    pub is_ambiguous: bool,
}

/// The borrower of a request. `Debug` does not reveal it, and it is zeroized on drop.
#[derive(Clone, ZeroizeOnDrop)]
pub struct BorrowerId {
    submitted: String,
    formatted: String,
    reduced: String,
    ambiguous_ids: Vec<Zeroizing<String>>,
    key: IdKey<'static>,
    borrower_key: BorrowerKey,
    key_text: String,
}

impl BorrowerId {
    fn new(submitted: &str, borrower_key: BorrowerKey, key_text: &str) -> Self {
        Self {
            submitted: submitted.to_owned(),
            formatted: submitted.to_owned(),
            reduced: submitted.to_owned(),
            ambiguous_ids: Vec::new(),
            key: IdKey::from_key_text(key_text),
            borrower_key,
            key_text: key_text.to_owned(),
        }
    }

    /// Returns what an index of positions compares.
    pub fn get_borrower_key(&self) -> BorrowerKey {
        self.borrower_key
    }

    /// Returns the borrower's shortest spelling in lowercase, of which budgets and audit logs store a hash.
    pub fn as_key_text(&self) -> &str {
        &self.key_text
    }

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
        let ambiguous_ids = format.map(|format| format.list_ambiguous_ids(submitted));
        let schemes = format.and_then(|format| format.get_schemes().ok().cloned());
        let (borrower_key, key_text) = (schemes.unwrap_or_default())
            .parse_cell_with(submitted, |key, text| (key, text.to_owned()))?;
        Ok(Self {
            borrower_key,
            key_text,
            submitted: submitted.to_owned(),
            formatted,
            reduced,
            ambiguous_ids: ambiguous_ids.transpose()?.unwrap_or_default(),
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
    /// that with any number of the zeros that `format` makes optional, [`Self::as_formatted`], and
    /// the [ambiguous IDs](BorrowerIdFormat::list_ambiguous_ids) with their optional zeros.
    pub fn list_spellings(&self, format: &BorrowerIdFormat) -> Vec<Spelling> {
        let mut texts = list_paddings(&self.reduced, format);
        if texts.iter().all(|text| **text != self.formatted) {
            texts.push(self.formatted.clone().into());
        }
        let own_count = texts.len();
        texts.extend((self.ambiguous_ids.iter()).flat_map(|id| list_paddings(id, format)));
        Vec::from_iter(texts.into_iter().enumerate().map(|(index, text)| Spelling {
            is_ambiguous: index >= own_count
                || (self.key.prefixed.is_some() && *text != self.formatted),
            text,
        }))
    }

    /// Returns the distinct search keys of the ambiguous IDs, other than this ID's own.
    pub fn list_ambiguous_keys(
        &self,
        format: Option<&BorrowerIdFormat>,
    ) -> Vec<Zeroizing<Vec<u8>>> {
        let (mut keys, mut buffer) = (Vec::new(), Zeroizing::new(Vec::new()));
        for key in (self.ambiguous_ids.iter()).filter_map(|id| parse_search_key(id, format)) {
            if *key != self.key.build_search_key(&mut buffer) && !keys.contains(&key) {
                keys.push(key);
            }
        }
        keys
    }

    /// Returns what all spellings of the ID share.
    pub fn get_key(&self) -> &IdKey<'static> {
        &self.key
    }
}

/// Returns the search key of `text`, or `None` if no book can contain `text`.
pub fn parse_search_key(
    text: &str,
    format: Option<&BorrowerIdFormat>,
) -> Option<Zeroizing<Vec<u8>>> {
    let (key, mut buffer) = (IdKey::parse(text, format).ok()?, Zeroizing::new(Vec::new()));
    Some(key.build_search_key(&mut buffer).to_vec().into())
}

/// Returns the reduced ID `id`, and that with each number of the zeros that `format` makes optional.
fn list_paddings(id: &str, format: &BorrowerIdFormat) -> Vec<Zeroizing<String>> {
    let build_search_key = |text: &str| parse_search_key(text, Some(format));
    let mut spellings = vec![Zeroizing::new(id.to_owned())];
    let (prefix, number) = canonical::split_at_number(id);
    let max_zero_count = MAX_BORROWER_ID_LENGTH.saturating_sub(id.chars().count());
    let mut is_spelling = false;
    for zero_count in 1..=max_zero_count {
        let padded = Zeroizing::new([prefix, &"0".repeat(zero_count), number].concat());
        if canonical::find_leading_zeros(&padded).is_empty() {
            break;
        }
        // A valid ID with one zero more than a spelling has the same key.
        is_spelling = format.is_valid_id(&padded)
            && (is_spelling || build_search_key(&padded) == build_search_key(id));
        spellings.extend(is_spelling.then_some(padded));
    }
    spellings
}

impl fmt::Debug for BorrowerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BorrowerId(..)")
    }
}

#[cfg(test)]
mod scheme_tests;
#[cfg(test)]
mod tests;
