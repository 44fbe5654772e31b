//! The form in which a consortium's banks store borrower IDs.

mod ambiguity;

use std::{borrow::Cow, collections::BTreeSet, iter::successors, ops::Range, sync::OnceLock};

use regex::Regex;
use regex_syntax::hir::{Class, Hir, HirKind};
use serde::{Deserialize, Serialize};

use super::{
    BorrowerIdError, CheckDigit, ConversionError, IdSchemes, MAX_BORROWER_ID_LENGTH,
    canonical::{
        canonicalize_spelling, clean_text, find_leading_zeros, is_digits, is_grouped_by_thousands,
        remove_grouping, remove_zero_fraction, split_at_number,
    },
    conversion::convert_pattern,
};

const DIGIT_GROUP_SEPARATORS: [char; 7] = ['-', '.', ',', '\'', '/', '(', ')'];
/// Bounds the search through all subsets of an ID's separators.
const MAX_SEPARATOR_SET_SIZE: usize = 10;

/// The `borrower_id_format` of the cluster's settings.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BorrowerIdFormat {
    /// Matches the whole ID, after `case` and `width` are applied.
    pub pattern: IdPattern,
    /// The case to which letters are converted. Without it, `pattern` must allow only one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub case: Option<LetterCase>,
    /// The number of characters of every ID. A shorter number in a book is padded with leading zeros.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub width: Option<std::num::NonZeroU8>,
    /// The scheme that detects a mistyped ID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check_digit: Option<CheckDigit>,
    #[serde(skip)]
    schemes: OnceLock<Result<IdSchemes, ConversionError>>,
}

impl BorrowerIdFormat {
    /// Returns the equivalent schemes.
    pub fn get_schemes(&self) -> Result<&IdSchemes, &ConversionError> {
        let width = self.width.map(|width| width.get().into());
        let convert = || convert_pattern(&self.pattern.source, width, self.check_digit);
        self.schemes.get_or_init(convert).as_ref()
    }
}

impl PartialEq for BorrowerIdFormat {
    fn eq(&self, other: &Self) -> bool {
        (&self.pattern, self.case, self.width, self.check_digit)
            == (&other.pattern, other.case, other.width, other.check_digit)
    }
}

impl Eq for BorrowerIdFormat {}

/// The case of an ID's letters.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LetterCase {
    /// Uppercase.
    Upper,
    /// Lowercase.
    Lower,
}

/// A regular expression that must match a whole text.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct IdPattern {
    source: String,
    regex: Regex,
    /// Matches the whole text of each optional part, such as `-?` or `(-[0-9])?`.
    optional_part: Regex,
    /// The separators that the pattern has as literals, or in classes without a digit.
    separators: BTreeSet<char>,
    /// The punctuation of the classes that also have a letter or a digit.
    field_punctuation: BTreeSet<char>,
    /// One letter of each class that also has a digit.
    field_letters: BTreeSet<char>,
    /// A lower bound on the bytes of a match.
    min_length: usize,
}

fn is_separator(character: char) -> bool {
    character.is_ascii_punctuation() || character == ' '
}

/// Returns whether `pattern` is a class that has `character`.
fn is_in_class(pattern: &Hir, character: char) -> bool {
    matches!(pattern.kind(), HirKind::Class(Class::Unicode(class))
        if class.iter().any(|range| (range.start()..=range.end()).contains(&character)))
}

/// Returns the separators of those literals and classes of `pattern` for which `is_included` holds.
fn list_separators(pattern: &Hir, is_included: fn(&Hir) -> bool) -> BTreeSet<char> {
    let has_character = |character: char| match pattern.kind() {
        HirKind::Literal(literal) => literal.0.contains(&(character as u8)),
        _ => is_in_class(pattern, character),
    };
    (' '..='~')
        .filter(|&c| is_separator(c) && has_character(c) && is_included(pattern))
        .chain((pattern.kind().subs().iter()).flat_map(|part| list_separators(part, is_included)))
        .collect()
}

fn list_field_letters(pattern: &Hir) -> BTreeSet<char> {
    let letter = (('a'..='z').chain('A'..='Z'))
        .find(|&letter| is_in_class(pattern, '0') && is_in_class(pattern, letter));
    (pattern.kind().subs().iter())
        .flat_map(list_field_letters)
        .chain(letter)
        .collect()
}

fn list_optional_parts(pattern: &Hir) -> Vec<Hir> {
    let mut parts = Vec::from_iter(pattern.kind().subs().iter().flat_map(list_optional_parts));
    if let HirKind::Repetition(repetition) = pattern.kind()
        && repetition.min == 0
    {
        parts.push((*repetition.sub).clone());
    }
    parts
}

impl TryFrom<String> for IdPattern {
    type Error = regex::Error;

    fn try_from(source: String) -> Result<Self, regex::Error> {
        // Unbalanced parentheses would otherwise pair with those of the anchoring group.
        Regex::new(&source)?;
        let regex = Regex::new(&format!("^(?:{source})$"))?;
        let syntax_tree = regex_syntax::parse(&source)
            .map_err(|error| regex::Error::Syntax(error.to_string()))?;
        let optional_parts = Hir::alternation(list_optional_parts(&syntax_tree));
        let optional_part = Regex::new(&format!("^(?:{optional_parts})$"))?;
        Ok(Self {
            source,
            regex,
            optional_part,
            separators: list_separators(&syntax_tree, |part| !is_in_class(part, '0')),
            field_punctuation: list_separators(&syntax_tree, |part| {
                "0aA".chars().any(|character| is_in_class(part, character))
            }),
            field_letters: list_field_letters(&syntax_tree),
            min_length: syntax_tree.properties().minimum_len().unwrap_or(0),
        })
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
    /// Returns `text` in this format and in lowercase. Zeros and punctuation that `pattern` does not
    /// require are removed, so that they neither hide debt nor give a new budget.
    /// Also returns the ID with them, if it [has a prefix](Self::loses_zero_of_prefix) that needs a zero.
    pub(super) fn build_search_key<'a>(
        &self,
        text: &'a str,
        canonical: &str,
    ) -> Result<(Cow<'a, str>, Option<String>), BorrowerIdError> {
        // A class such as `\d` or `.` also matches characters that must be converted or removed first.
        let mut id = clean_text(text);
        if !(id.is_ascii() && self.is_valid_id(&id)) {
            id = self.format_id(text, canonical)?.into();
        }
        let reduced = self.reduce_id(id.clone(), canonical);
        let prefixed = (self.loses_zero_of_prefix(&id, &reduced)).then(|| id.to_lowercase());
        Ok(match reduced.contains(char::is_uppercase) {
            true => (reduced.to_lowercase().into(), prefixed),
            false => (reduced, prefixed),
        })
    }

    /// Returns the ID of a request in this format, with and without the punctuation that `pattern`
    /// does not require.
    pub(super) fn format_request(
        &self,
        text: &str,
        canonical: &str,
    ) -> Result<(String, String), BorrowerIdError> {
        // Zeros pass the Luhn formula.
        if canonical == "0" {
            return Err(BorrowerIdError::Placeholder);
        }
        let id = self.format_id(text, canonical)?;
        let digits = restore_leading_zeros(&clean_text(text), canonical);
        // A short ID has more likely lost any digit than a zero.
        if is_digits(&id) && digits.len() < id.len() {
            return Err(BorrowerIdError::Width(id.len()));
        }
        let reduced = self.reduce_id(id.as_str().into(), canonical);
        if self.width.is_none() {
            // A database may store the ID with or without an optional zero.
            let has_optional_zero =
                loses_leading_zero(&id, &reduced) && !self.loses_zero_of_prefix(&id, &reduced);
            let is_between_lengths = is_digits(&id)
                && digits.len() > id.len()
                && (digits.len()..=MAX_BORROWER_ID_LENGTH)
                    .any(|length| self.is_valid_id(&format!("{digits:0>length$}")));
            if has_optional_zero || is_between_lengths {
                return Err(BorrowerIdError::AmbiguousFormat);
            }
        }
        let reduced = self.format_reduced_id(&id, reduced);
        Ok((id, reduced))
    }

    /// Returns `reduced` in this format's case, or `id` if `reduced` is not valid.
    fn format_reduced_id(&self, id: &str, reduced: Cow<str>) -> String {
        match self.case {
            _ if !self.is_valid_id(&reduced) => id.to_owned(),
            Some(LetterCase::Upper) => reduced.to_uppercase(),
            _ => reduced.into_owned(),
        }
    }

    /// Returns whether `reduced` lacks a zero that the optional first field of `id` requires. Under
    /// `([0-9]{3}-)?[0-9]{4,8}`, `012-34567` has the search key of `1234567`, who can be another borrower.
    fn loses_zero_of_prefix(&self, id: &str, reduced: &str) -> bool {
        if id.len() == reduced.len() || self.width.is_some() {
            return false;
        }
        let (start, number) = split_at_number(id);
        let after_field = number.trim_start_matches(|c: char| c.is_ascii_digit());
        let end = after_field.trim_start_matches(is_separator);
        let is_match = |parts: [&str; 2]| self.pattern.regex.is_match(&parts.concat());
        number.starts_with('0')
            && end.len() < after_field.len()
            && is_match([start.trim_end_matches('('), end])
            && !is_match([start, &number[1..]])
            && !(end.contains(is_separator) && remove_grouping(number).is_some())
            && loses_leading_zero(id, reduced)
    }

    /// Removes the zeros and the punctuation that `pattern` does not require from `id`, which has
    /// this format. Query budgets store a hash of the result.
    fn reduce_id<'a>(&self, mut id: Cow<'a, str>, canonical: &str) -> Cow<'a, str> {
        let is_match = |id: &str| self.pattern.regex.is_match(id);
        if !id.eq_ignore_ascii_case(canonical) && is_match(canonical) {
            // Under `[0-9]{11}|[0-9]{14}`, the zeros of the longer ID are digits like any other.
            let digits = restore_leading_zeros(&id, canonical);
            let has_significant_zeros = self.width.is_none()
                && is_match(&digits)
                && is_match(&digits.replacen('0', "1", 1));
            id = match has_significant_zeros {
                true => digits.into(),
                false => canonical.to_owned().into(),
            };
        }
        if !id.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
            let bare = id.replace(|c: char| !c.is_alphanumeric(), "");
            if is_match(&bare) {
                id = bare.into();
            } else {
                if bare.len() + 1 < id.len() {
                    id = self.remove_optional_separators(id);
                }
                if let Some(punctuated) = self.replace_spaces(&id) {
                    id = self.remove_optional_separators(punctuated.into());
                }
            }
        }
        for index in find_leading_zeros(&id).rev() {
            let shorter = [&id[..index], &id[index + 1..]].concat();
            if !self.is_valid_id(&shorter) || self.is_in_fixed_field(&id, &shorter, index) {
                break;
            }
            id = shorter.into();
        }
        id
    }

    /// Returns whether the zero at `index`, which `shorter` lacks, is in a field of a fixed length that
    /// an omitted separator ends. `shorter` then has other fields: under `[0-9]{6}/?[0-9]{3,4}`,
    /// `0551011230` is `055101/1230`, and `551011230` is `551011/230`.
    fn is_in_fixed_field(&self, id: &str, shorter: &str, index: usize) -> bool {
        let digit_count = id[index..].bytes().take_while(u8::is_ascii_digit).count();
        let prefix = id[..index].trim_end_matches(|c: char| c.is_ascii_digit());
        // An ID without the separator of an optional field lacks that field.
        let has_optional_field = |offset| {
            [
                [prefix, &id[offset..]],
                [&id[..offset], &id[index + digit_count..]],
            ]
            .iter()
            .any(|parts| self.pattern.regex.is_match(&parts.concat()))
        };
        self.pattern.separators.iter().any(|&separator| {
            (index + 1..index + digit_count).any(|offset| {
                self.can_insert(id, offset, separator)
                    && self.can_insert(shorter, offset, separator)
                    && !self.can_insert(shorter, offset - 1, separator)
                    && !self.can_insert(id, offset + 1, separator)
                    && !has_optional_field(offset)
            })
        })
    }

    fn can_insert(&self, id: &str, offset: usize, separator: char) -> bool {
        id.split_at_checked(offset).is_some_and(|(start, end)| {
            (self.pattern.regex)
                .is_match(&[start, separator.encode_utf8(&mut [0; 4]), end].concat())
        })
    }

    /// Returns `id` with punctuation instead of its spaces, if `pattern` allows both, as in `[- ]`.
    fn replace_spaces(&self, id: &str) -> Option<String> {
        (DIGIT_GROUP_SEPARATORS.iter())
            .filter(|separator| id.contains(' ') && self.pattern.separators.contains(separator))
            .map(|separator| id.replace(' ', separator.encode_utf8(&mut [0; 4])))
            .find(|punctuated| self.is_valid_id(punctuated))
    }

    /// Removes thousands separators, and each set of separators that `pattern` also matches without,
    /// unless they [delimit fields](Self::delimits_field).
    fn remove_optional_separators<'a>(&self, mut id: Cow<'a, str>) -> Cow<'a, str> {
        if id.len() <= self.pattern.min_length {
            return id;
        }
        if let Some(ungrouped) = remove_grouping(&id).filter(|id| self.is_valid_id(id)) {
            id = ungrouped.into();
        }
        loop {
            for index in (0..id.len()).rev() {
                if !is_separator(id.as_bytes()[index].into()) {
                    continue;
                }
                let shorter = [&id[..index], &id[index + 1..]].concat();
                if self.is_valid_id(&shorter) && !self.delimits_field(&id, index) {
                    id = shorter.into();
                }
            }
            match self.remove_separator_set(&id) {
                Some(shorter) => id = shorter.into(),
                None => return id,
            }
        }
    }

    /// Removes separators that are optional only together, as the parentheses of `(\([0-9]\)|[0-9])` are.
    fn remove_separator_set(&self, id: &str) -> Option<String> {
        let set_sizes = 2..=id.len().saturating_sub(self.pattern.min_length);
        if set_sizes.is_empty() || id.matches(is_separator).count() < 2 {
            return None;
        }
        let indexes = Vec::from_iter(
            (id.rmatch_indices(is_separator).map(|(index, _)| index))
                .filter(|&index| !self.delimits_field(id, index))
                .take(MAX_SEPARATOR_SET_SIZE),
        );
        let mut masks = (0..1_usize << indexes.len()).rev();
        masks.find_map(|mask| {
            if !set_sizes.contains(&(mask.count_ones() as usize)) {
                return None;
            }
            let mut shorter = id.to_owned();
            for bit in (0..indexes.len()).filter(|bit| mask >> bit & 1 == 1) {
                shorter.remove(indexes[bit]);
            }
            let span = indexes[mask.ilog2() as usize]..indexes[mask.trailing_zeros() as usize] + 1;
            (self.is_valid_id(&shorter) && !self.delimits_optional_field(id, span))
                .then_some(shorter)
        })
    }

    /// Returns whether the separator at `index` can move, as in `b-1-23` and `b-12-3`, or is that of an
    /// optional field.
    fn delimits_field(&self, id: &str, index: usize) -> bool {
        let shorter = [&id[..index], &id[index + 1..]].concat();
        let can_move_to = |offset| self.can_insert(&shorter, offset, id.as_bytes()[index].into());
        (id[..index].ends_with(char::is_alphanumeric) && can_move_to(index - 1))
            || (id[index + 1..].starts_with(char::is_alphanumeric) && can_move_to(index + 1))
            || self.belongs_to_optional_field(id, index)
    }

    fn belongs_to_optional_field(&self, id: &str, index: usize) -> bool {
        !self.pattern.optional_part.is_match(&id[index..=index])
            && self.delimits_optional_field(id, index..index + 1)
    }

    /// Returns whether `span`, which starts and ends with a separator, is optional only with the field beside it.
    /// Such a field is an optional group, or can be omitted however short the field on the other side
    /// is. Otherwise the ID without it matches only by chance, as a shorter ID without the separator.
    fn delimits_optional_field(&self, id: &str, span: Range<usize>) -> bool {
        let (start, separator, end) = (&id[..span.start], &id[span.clone()], &id[span.end..]);
        let is_match = |parts: &[&str]| self.pattern.regex.is_match(&parts.concat());
        let (prefix, suffix) = (
            start.trim_end_matches(char::is_alphanumeric),
            end.trim_start_matches(char::is_alphanumeric),
        );
        let mut starts = successors(Some(start), |text| text.strip_suffix(char::is_alphanumeric))
            .filter(|start| is_match(&[start, separator, end]));
        let mut ends = successors(Some(end), |text| text.strip_prefix(char::is_alphanumeric))
            .filter(|end| is_match(&[start, separator, end]));
        let is_optional = |part: &str| self.pattern.optional_part.is_match(part);
        (is_optional(&id[span.start..id.len() - suffix.len()]) && is_match(&[start, suffix]))
            || (is_optional(&id[prefix.len()..span.end]) && is_match(&[prefix, end]))
            || starts.all(|start| is_match(&[start, suffix]))
            || ends.all(|end| is_match(&[prefix, end]))
    }

    /// Returns the one spelling of `text` that has this format.
    fn format_id(&self, text: &str, canonical: &str) -> Result<String, BorrowerIdError> {
        let text = clean_text(text);
        let ungrouped = remove_grouping(&text);
        let digits = restore_leading_zeros(&text, canonical);
        let joined = (self.can_join_parts(&text, &digits)).then_some([&*digits, canonical]);
        let bases = [Some(&*text), ungrouped.as_deref()].into_iter().flatten();
        for base in bases.chain(joined.into_iter().flatten()) {
            let mut spellings = match (is_digits(base), self.width, self.case) {
                (true, Some(width), _) => vec![format!("{canonical:0>0$}", width.get().into())],
                (true, None, _) => vec![base.to_owned()],
                (false, _, Some(LetterCase::Upper)) => vec![base.to_uppercase()],
                (false, _, Some(LetterCase::Lower)) => vec![base.to_lowercase()],
                (false, _, None) => vec![base.to_owned(), base.to_uppercase(), base.to_lowercase()],
            };
            spellings.retain(|spelling| {
                self.pattern.regex.is_match(spelling)
                    && canonicalize_spelling(spelling).is_ok_and(|other| other == canonical)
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

    /// Returns whether the separators that `joined` lacks only group the characters of `text`. They do
    /// not in a list (`1001/1002`), a masked ID (`4000****7899`) or one with a suffix (`1234567-1`).
    fn can_join_parts(&self, text: &str, joined: &str) -> bool {
        let is_id = |part: &str| {
            [part, &part.to_uppercase(), &part.to_lowercase()]
                .iter()
                .any(|part| self.is_valid_id(part))
        };
        if !is_digits(joined) {
            return !text.contains(' ') || !text.split(' ').any(is_id);
        }
        let number = text.strip_prefix('+').unwrap_or(text).replace(' ', "'");
        let decimal = number.strip_suffix('.').unwrap_or(&number);
        let number = remove_zero_fraction(decimal);
        // The last zeros of `529.982.247.00` are digits, which `joined` has lost as a fraction.
        if decimal[number.len()..].starts_with(|separator| number.contains(separator)) {
            return false;
        }
        let is_group = |part: &str| part.is_empty() || (is_digits(part) && !is_id(part));
        // Only a number loses its leading zeros, so no other text is padded.
        let is_short = (self.width).is_some_and(|width| joined.len() < width.get().into());
        let is_list = || text.contains([',', ' ']) && text.split([',', ' ']).all(is_id);
        is_digits(number)
            || (is_grouped_by_thousands(number) && !is_list())
            || (!is_short && number.split(DIGIT_GROUP_SEPARATORS).all(is_group))
    }

    pub(super) fn is_valid_id(&self, id: &str) -> bool {
        self.pattern.regex.is_match(id) && self.check_width_and_digit(id).is_ok()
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

/// Returns whether `reduced` lacks a leading zero of `id`.
fn loses_leading_zero(id: &str, reduced: &str) -> bool {
    let comparable = id.replace(|c: char| !c.is_alphanumeric() && !reduced.contains(c), "");
    reduced.matches('0').count() < id.matches('0').count()
        && find_leading_zeros(reduced).len() < find_leading_zeros(&comparable).len()
}

/// Returns `canonical`, with the leading zeros of `text` if it is a number.
fn restore_leading_zeros(text: &str, canonical: &str) -> String {
    let digits = text.bytes().filter(u8::is_ascii_digit);
    let zero_count = match is_digits(canonical) && canonical != "0" {
        true => digits.take_while(|&digit| digit == b'0').count(),
        false => 0,
    };
    "0".repeat(zero_count) + canonical
}
