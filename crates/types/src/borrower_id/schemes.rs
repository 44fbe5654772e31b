//! The one function from a spelling to a borrower, for books, requests, budgets and audit searches.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{
    BorrowerId, BorrowerIdError, BorrowerKey,
    canonical::{canonicalize_id, canonicalize_spelling, is_digits, is_invisible},
    free_form::{build_free_form_key, canonicalize_free_form},
    matcher::{IdText, Matcher, SchemeDeclaration, SchemeError},
    numeric_loss::list_rounded_numbers,
    repair::read_id,
    template::CharacterSet,
};

type Declarations = BTreeMap<String, SchemeDeclaration>;

/// The `borrower_id_schemes` of the cluster's settings. Without any scheme, IDs are free-form.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(try_from = "Declarations", into = "Declarations")]
pub struct IdSchemes(Option<Arc<(Declarations, Matcher)>>);

impl TryFrom<Declarations> for IdSchemes {
    type Error = SchemeError;

    fn try_from(declarations: Declarations) -> Result<Self, SchemeError> {
        if declarations.is_empty() {
            return Ok(Self(None));
        }
        let matcher = Matcher::compile(&declarations)?;
        Ok(Self(Some(Arc::new((declarations, matcher)))))
    }
}

impl From<IdSchemes> for Declarations {
    fn from(schemes: IdSchemes) -> Self {
        schemes.get_declarations().cloned().unwrap_or_default()
    }
}

impl PartialEq for IdSchemes {
    fn eq(&self, other: &Self) -> bool {
        self.get_declarations() == other.get_declarations()
    }
}

impl Eq for IdSchemes {}

impl std::fmt::Debug for IdSchemes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_declarations().fmt(formatter)
    }
}

impl IdSchemes {
    /// Declares one scheme, without a check digit.
    pub fn from_templates(templates: &[&str]) -> Result<Self, SchemeError> {
        let declaration = SchemeDeclaration {
            templates: templates.iter().map(|&text| text.to_owned()).collect(),
            check_digit: None,
        };
        Declarations::from([("id".to_owned(), declaration)]).try_into()
    }

    /// Returns false for free-form IDs.
    pub fn is_declared(&self) -> bool {
        self.0.is_some()
    }

    /// Returns whether no scheme is declared.
    pub fn is_free_form(&self) -> bool {
        self.0.is_none()
    }

    /// Returns whether schemes are declared, and each has a check digit.
    pub fn has_check_digits(&self) -> bool {
        (self.get_declarations())
            .is_some_and(|schemes| schemes.values().all(|scheme| scheme.check_digit.is_some()))
    }

    /// Returns whether an ID without its leading zeros can be that of another borrower.
    pub fn needs_leading_zeros(&self) -> bool {
        (self.get_matcher()).is_some_and(|matcher| !matcher.zero_dependent_lengths.is_empty())
    }

    /// Lists the other borrowers whose IDs a numeric type can make of `id`, by dropping leading zeros, by
    /// padding or by rounding.
    pub fn list_numeric_aliases(&self, id: &str) -> Vec<BorrowerKey> {
        let list_aliases = |digits: &str, distinct_text: &str| {
            if !is_digits(digits) {
                return Vec::new();
            }
            let key = BorrowerKey::new(digits, distinct_text);
            let significant = digits.trim_start_matches('0');
            let zeros = &digits[..digits.len() - significant.len()];
            let mut numbers = Zeroizing::new(list_rounded_numbers(significant));
            let mut min_zero_count = zeros.len();
            if self.needs_leading_zeros() {
                numbers.push(significant.to_owned());
                min_zero_count = 0;
            }
            // An export can pad a number again, also to the length of another scheme.
            let longer_lengths = (self.get_matcher().into_iter())
                .flat_map(|matcher| &matcher.zero_dependent_lengths);
            let zero_counts = (min_zero_count..=zeros.len()).chain(
                (longer_lengths.filter(|&&length| length > digits.len()))
                    .map(|length| length - significant.len()),
            );
            itertools::iproduct!(numbers.iter(), Vec::from_iter(zero_counts))
                .map(|(number, zero_count)| {
                    Zeroizing::new(["0".repeat(zero_count).as_str(), number].concat())
                })
                .filter_map(|cell| self.parse_cell(&cell).ok().filter(|&alias| alias != key))
                .collect()
        };
        self.read_texts(id, list_aliases).unwrap_or_default()
    }

    fn get_declarations(&self) -> Option<&Declarations> {
        self.0.as_deref().map(|(declarations, _)| declarations)
    }

    fn get_matcher(&self) -> Option<&Matcher> {
        self.0.as_deref().map(|(_, matcher)| matcher)
    }

    /// Returns the borrower that a book's `cell` names.
    pub fn parse_cell(&self, cell: &str) -> Result<BorrowerKey, BorrowerIdError> {
        self.parse_cell_with(cell, |key, _| key)
    }

    /// Returns the borrower of a request. Whatever it accepts, [`Self::parse_cell`] gives the same key.
    pub fn parse_request(&self, submitted: &str) -> Result<BorrowerId, BorrowerIdError> {
        if submitted.trim() != submitted || submitted.contains(char::is_control) {
            return Err(BorrowerIdError::ControlCharacter);
        }
        if submitted.contains(is_invisible) {
            return Err(BorrowerIdError::InvisibleCharacter);
        }
        // The audit digest of `1002.` is not that of `1002`.
        if is_digits(&canonicalize_spelling(submitted)?)
            && canonicalize_id(submitted)?.ends_with('.')
        {
            return Err(BorrowerIdError::DecimalPoint);
        }
        self.parse_cell_with(submitted, |key, key_text| BorrowerId {
            submitted: submitted.to_owned(),
            key,
            key_text: key_text.to_owned(),
            field_text: match self.get_matcher() {
                Some(matcher) => matcher.extract_fields(key_text),
                None => key_text.to_owned(),
            },
            is_exact: (self.is_declared() && submitted == key_text)
                || self.matches_exactly(submitted),
        })
    }

    /// Returns whether `text` is an ID without any repair.
    fn matches_exactly(&self, text: &str) -> bool {
        match self.get_matcher() {
            Some(matcher) => matcher.match_text(text, &mut IdText::new()).is_ok(),
            None => canonicalize_free_form(text).is_ok_and(|id| id.eq_ignore_ascii_case(text)),
        }
    }

    /// Returns whether schemes are declared, and `text` is the key text of a borrower.
    pub fn is_key_text(&self, text: &str) -> bool {
        let mut key_text = IdText::new();
        (self.get_matcher()).is_some_and(|matcher| {
            matcher.match_text(text, &mut key_text).is_ok() && *key_text == *text
        })
    }

    /// Returns the key of `id`, which other schemes may have parsed, unless these can read it as another
    /// borrower. See [`IdReading`](super::IdReading).
    pub fn find_key(&self, id: &BorrowerId) -> Option<BorrowerKey> {
        let is_exact = || id.is_exact && self.matches_exactly(id.as_submitted());
        (self.parse_cell(id.as_submitted()).ok()).filter(|&key| key == id.key || is_exact())
    }

    /// Calls `build_result` with the key and the key text of the borrower that `text` names.
    pub fn parse_cell_with<T>(
        &self,
        text: &str,
        build_result: impl FnOnce(BorrowerKey, &str) -> T,
    ) -> Result<T, BorrowerIdError> {
        self.read_texts(text, |key_text, distinct_text| {
            build_result(BorrowerKey::new(key_text, distinct_text), key_text)
        })
    }

    /// Like [`Self::parse_cell_with`], without the hash of the key.
    pub fn read_key_text<T>(
        &self,
        text: &str,
        build_result: impl FnOnce(&str) -> T,
    ) -> Result<T, BorrowerIdError> {
        self.read_texts(text, |key_text, _| build_result(key_text))
    }

    /// Calls `build_result` with the arguments of [`BorrowerKey::new`].
    fn read_texts<T>(
        &self,
        text: &str,
        build_result: impl FnOnce(&str, &str) -> T,
    ) -> Result<T, BorrowerIdError> {
        let mut key_text = IdText::new();
        Ok(match self.get_matcher() {
            Some(matcher) => {
                read_id(matcher, text, &mut key_text)?;
                build_result(&key_text, &key_text)
            }
            None => {
                let canonical = canonicalize_free_form(text)?;
                build_free_form_key(&canonical, &mut key_text)?;
                build_result(&key_text, &canonical)
            }
        })
    }

    /// Lists the spellings of `id` in each template of its scheme, from the key text, except those with
    /// optional zeros in the first number. A free-form ID has only the submitted one.
    pub fn list_spellings(&self, id: &BorrowerId) -> Vec<Zeroizing<String>> {
        let spellings = match self.get_matcher() {
            Some(matcher) => matcher.list_spellings(id.as_key_text()),
            None => vec![id.as_submitted().to_owned()],
        };
        spellings.into_iter().map(Zeroizing::new).collect()
    }

    /// Lists the key texts of the declared IDs that are `field_text` without their literals.
    pub fn list_key_texts(&self, field_text: &str) -> Vec<Zeroizing<String>> {
        let texts = self
            .get_matcher()
            .map(|matcher| matcher.list_key_texts(field_text));
        texts.into_iter().flatten().map(Zeroizing::new).collect()
    }

    /// Like [`Self::list_key_texts`], with any count of leading zeros in the first number of `field_text`.
    pub fn list_padded_key_texts(&self, field_text: &str) -> Vec<Zeroizing<String>> {
        let texts = (self.get_matcher()).map(|matcher| matcher.list_padded_key_texts(field_text));
        texts.into_iter().flatten().map(Zeroizing::new).collect()
    }

    /// Lists the matching texts that are the lowercase `reduced_key` with punctuation, and with zeros
    /// before its first digit.
    pub fn list_expansions(&self, reduced_key: &str) -> Vec<Zeroizing<String>> {
        let characters = Zeroizing::new(reduced_key.replace(' ', ""));
        let number_offset = characters.find(|character: char| character.is_ascii_digit());
        let (prefix, number) = characters.split_at(number_offset.unwrap_or(characters.len()));
        let find_separator = |set: &CharacterSet| {
            let has_field = set.find_common(&CharacterSet::ALPHANUMERIC).is_some();
            (!has_field).then(|| set.iter().find(|character| !character.is_alphanumeric()))?
        };
        let expand = |sets: Vec<CharacterSet>| {
            let field_count = sets
                .iter()
                .filter(|set| find_separator(set).is_none())
                .count();
            let zeros =
                std::iter::repeat_n('0', field_count.checked_sub(characters.chars().count())?);
            let mut fields = prefix.chars().chain(zeros).chain(number.chars());
            let text = sets.iter().map(|set| {
                find_separator(set).or_else(|| fields.next().filter(|&field| set.contains(field)))
            });
            text.collect::<Option<String>>().map(Zeroizing::new)
        };
        (self.get_matcher().into_iter())
            .flat_map(Matcher::list_mask_sets)
            .filter_map(expand)
            .collect()
    }
}
