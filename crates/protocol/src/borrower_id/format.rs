//! The form in which a consortium's banks store borrower IDs.

use std::borrow::Cow;

use regex::Regex;
use serde::{Deserialize, Serialize};

use super::{
    BorrowerIdError, CheckDigit,
    canonical::{canonicalize_id, clean_text, is_digits},
};

/// The `borrower_id_format` of the cluster's settings.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BorrowerIdFormat {
    /// Matches the whole ID, after `case` and `width` are applied.
    pub pattern: IdPattern,
    /// The case to which letters are converted. Without it, `pattern` must allow only one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub case: Option<LetterCase>,
    /// The number of characters of every ID. A shorter number is padded with leading zeros.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub width: Option<std::num::NonZeroU8>,
    /// The scheme that detects a mistyped ID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check_digit: Option<CheckDigit>,
}

/// The case of an ID's letters.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LetterCase {
    /// Uppercase.
    Upper,
    /// Lowercase.
    Lower,
}

impl LetterCase {
    fn convert_text(self, text: &str) -> String {
        match self {
            Self::Upper => text.to_uppercase(),
            Self::Lower => text.to_lowercase(),
        }
    }
}

/// A regular expression that must match a whole text.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct IdPattern {
    source: String,
    regex: Regex,
}

impl TryFrom<String> for IdPattern {
    type Error = regex::Error;

    fn try_from(source: String) -> Result<Self, regex::Error> {
        // Unbalanced parentheses would otherwise pair with those of the anchoring group.
        Regex::new(&source)?;
        let regex = Regex::new(&format!("^(?:{source})$"))?;
        Ok(Self { source, regex })
    }
}

impl From<IdPattern> for String {
    fn from(pattern: IdPattern) -> Self {
        pattern.source
    }
}

impl PartialEq for IdPattern {
    fn eq(&self, other: &Self) -> bool {
        self.source == other.source
    }
}

impl Eq for IdPattern {}

impl BorrowerIdFormat {
    /// Checks that the ID of a book's row is a spelling of an ID in this format. `canonical` is the
    /// canonical form of `text`.
    pub fn check_id(&self, text: &str, canonical: &str) -> Result<(), BorrowerIdError> {
        if self.pattern.regex.is_match(text) && self.check_width_and_digit(text).is_ok() {
            return Ok(());
        }
        self.format_id(text, canonical).map(drop)
    }

    /// Returns the one spelling of `text` that has this format.
    pub(super) fn format_id(&self, text: &str, canonical: &str) -> Result<String, BorrowerIdError> {
        // The second attempt removes the punctuation of a number.
        for base in [clean_text(text), Cow::Borrowed(canonical)] {
            let mut spellings = self.list_spellings(&base, canonical);
            // A spelling with another canonical form would have a query budget of its own.
            spellings.retain(|spelling| {
                self.pattern.regex.is_match(spelling)
                    && canonicalize_id(spelling).is_ok_and(|other| other == canonical)
            });
            if let Some(id) = spellings.pop() {
                if spellings.iter().any(|other| *other != id) {
                    return Err(BorrowerIdError::AmbiguousFormat);
                }
                return self.check_width_and_digit(&id).map(|()| id);
            }
        }
        Err(BorrowerIdError::Pattern)
    }

    /// Lists the variants of `base` in case and leading zeros that `case` and `width` allow.
    fn list_spellings(&self, base: &str, canonical: &str) -> Vec<String> {
        match (is_digits(base), self.width, self.case) {
            (true, Some(width), _) => vec![format!("{canonical:0>0$}", usize::from(width.get()))],
            (true, None, _) => vec![base.to_owned(), canonical.to_owned()],
            (false, _, Some(case)) => vec![case.convert_text(base)],
            (false, _, None) => vec![base.to_owned(), base.to_uppercase(), base.to_lowercase()],
        }
    }

    fn check_width_and_digit(&self, id: &str) -> Result<(), BorrowerIdError> {
        let width = self.width.map(|width| usize::from(width.get()));
        match (width, self.check_digit) {
            (Some(width), _) if id.chars().count() != width => Err(BorrowerIdError::Width(width)),
            (_, Some(scheme)) if !scheme.verify_id(id) => Err(BorrowerIdError::CheckDigit),
            _ => Ok(()),
        }
    }
}
