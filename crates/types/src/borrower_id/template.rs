//! The syntax of one template, such as `999-99-9999` or `b-#{1,9}`.
//!
//! A template has finitely many masks: one for each combination of the lengths of its numbers. A mask
//! allows one set of characters at each index, so whether two masks match one text is decidable.

use std::{fmt, iter::repeat_n, str::FromStr};

use itertools::Itertools;

use super::MAX_BORROWER_ID_LENGTH;

/// Why a text is not a template.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum TemplateError {
    #[error(
        "{0:?} is not 9, A, X, # or N; write a fixed letter in lowercase, and a fixed digit in brackets"
    )]
    UnknownSymbol(char),
    #[error("expected {{MIN,MAX}} with 1 <= MIN <= MAX after # and N, and {{COUNT}} after a field")]
    Count,
    #[error("expected a nonempty set of characters such as [0-9K]")]
    Set,
    #[error("expected a character after the last backslash")]
    Escape,
    #[error("expected at least one field, and at most {MAX_BORROWER_ID_LENGTH} characters")]
    Length,
}

/// Returns the lowercase form of `character`. IDs that differ only in case are one.
pub(super) fn fold_case(character: char) -> char {
    match character.is_ascii() {
        true => character.to_ascii_lowercase(),
        false => character.to_lowercase().next().unwrap_or(character),
    }
}

/// A set of lowercase characters.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CharacterSet {
    ascii_bits: u128,
    /// In ascending order.
    others: Vec<char>,
}

impl CharacterSet {
    pub const DIGITS: Self = Self::from_bits(0x3ff << b'0');
    pub const LETTERS: Self = Self::from_bits(0x3ff_ffff << b'a');
    pub const ALPHANUMERIC: Self = Self::from_bits(0x3ff << b'0' | 0x3ff_ffff << b'a');

    const fn from_bits(ascii_bits: u128) -> Self {
        Self {
            ascii_bits,
            others: Vec::new(),
        }
    }

    pub fn contains(&self, character: char) -> bool {
        match character.is_ascii() {
            true => self.ascii_bits >> character as u8 & 1 == 1,
            false => self.others.binary_search(&character).is_ok(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = char> {
        (('\0'..='\x7f').filter(|&character| self.contains(character)))
            .chain(self.others.iter().copied())
    }

    /// Returns the greatest ASCII character of both sets, or else any other that both have.
    pub fn find_common(&self, other: &Self) -> Option<char> {
        match (self.ascii_bits & other.ascii_bits).checked_ilog2() {
            Some(code) => char::from_u32(code),
            None => (self.others.iter().copied()).find(|&character| other.contains(character)),
        }
    }
}

impl FromIterator<char> for CharacterSet {
    fn from_iter<T: IntoIterator<Item = char>>(characters: T) -> Self {
        let mut set = Self::default();
        for character in characters.into_iter().map(fold_case) {
            match character.is_ascii() {
                true => set.ascii_bits |= 1 << character as u8,
                false => set.others.push(character),
            }
        }
        set.others.sort_unstable();
        set.others.dedup();
        set
    }
}

/// Writes the set in the syntax of a template.
impl fmt::Display for CharacterSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let symbols = [
            (Self::DIGITS, "9"),
            (Self::LETTERS, "A"),
            (Self::ALPHANUMERIC, "X"),
        ];
        if let Some((_, symbol)) = symbols.iter().find(|(set, _)| set == self) {
            return formatter.write_str(symbol);
        }
        let escape = |character: char| match character {
            '\\' | ']' | '-' | '^' => format!("\\{character}"),
            _ => character.to_ascii_uppercase().to_string(),
        };
        let ranges =
            (self.iter().zip(0..)).chunk_by(|&(character, index)| character as u32 - index);
        let mut parts = ranges.into_iter().map(|(_, range)| {
            match &*Vec::from_iter(range.map(|(character, _)| escape(character))) {
                [first, _, .., last] => format!("{first}-{last}"),
                characters => characters.concat(),
            }
        });
        write!(formatter, "[{}]", parts.join(""))
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Element {
    /// A character that does not tell borrowers apart.
    Literal(char),
    /// One character that does.
    Field(CharacterSet),
    /// The up to `max_count` digits by which a number exceeds its minimum length. Their leading zeros
    /// do not count. The number's other digits follow as fields.
    OptionalDigits {
        max_count: usize,
        /// Whether leading zeros may make up the minimum length.
        allows_padding: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Template(pub Vec<Element>);

impl Template {
    pub fn list_fields(&self) -> impl Iterator<Item = &Element> {
        (self.0.iter()).filter(|element| !matches!(element, Element::Literal(_)))
    }

    /// Returns whether an [`Element::OptionalDigits`] follows an element that can be a digit.
    pub fn has_inner_padding(&self) -> bool {
        let can_be_digit = |element: &&Element| match element {
            Element::Literal(character) => character.is_ascii_digit(),
            Element::Field(set) => set.find_common(&CharacterSet::DIGITS).is_some(),
            Element::OptionalDigits { .. } => true,
        };
        (self.0.iter().filter(can_be_digit).skip(1))
            .any(|element| matches!(element, Element::OptionalDigits { .. }))
    }

    /// Lists the masks, each as the length of every [`Element::OptionalDigits`], from the shortest.
    pub fn list_masks(&self) -> impl Iterator<Item = Vec<usize>> {
        let lengths = self.0.iter().filter_map(|element| match element {
            Element::OptionalDigits { max_count, .. } => Some(0..=*max_count),
            _ => None,
        });
        lengths.multi_cartesian_product()
    }

    /// Lists the characters that the mask with `digit_counts` allows at each index.
    pub fn list_sets(&self, digit_counts: &[usize]) -> Vec<CharacterSet> {
        let mut digit_counts = digit_counts.iter().copied();
        Vec::from_iter(self.0.iter().flat_map(|element| match element {
            Element::Literal(character) => repeat_n(CharacterSet::from_iter([*character]), 1),
            Element::Field(set) => repeat_n(set.clone(), 1),
            Element::OptionalDigits { .. } => {
                repeat_n(CharacterSet::DIGITS, digit_counts.next().unwrap_or(0))
            }
        }))
    }
}

impl FromStr for Template {
    type Err = TemplateError;

    fn from_str(text: &str) -> Result<Self, TemplateError> {
        let (mut characters, mut elements) = (text.chars(), Vec::new());
        while let Some(symbol) = characters.next() {
            let element = match symbol {
                '9' | '#' | 'N' => Element::Field(CharacterSet::DIGITS),
                'A' => Element::Field(CharacterSet::LETTERS),
                'X' => Element::Field(CharacterSet::ALPHANUMERIC),
                '[' => Element::Field(parse_set(&mut characters).ok_or(TemplateError::Set)?),
                '\\' => {
                    Element::Literal(fold_case(characters.next().ok_or(TemplateError::Escape)?))
                }
                '{' | '}' => return Err(TemplateError::Count),
                // The last four would be operators in a regular expression.
                'A'..='Z' | '0'..='9' | ']' | '?' | '*' | '|' | '$' => {
                    return Err(TemplateError::UnknownSymbol(symbol));
                }
                _ => Element::Literal(fold_case(symbol)),
            };
            let counts = parse_counts(&mut characters).ok_or(TemplateError::Count)?;
            let count = match (symbol, &*counts) {
                ('#' | 'N', &[min, max]) if min <= max => {
                    let (max_count, allows_padding) = (max - min, symbol == '#');
                    if max_count > 0 || !allows_padding {
                        elements.push(Element::OptionalDigits {
                            max_count,
                            allows_padding,
                        });
                    }
                    min
                }
                ('#' | 'N', _) | (_, [_, _, ..]) => return Err(TemplateError::Count),
                (_, []) => 1,
                (_, &[count]) => count,
            };
            elements.extend(repeat_n(element, count));
        }
        let max_length: usize = (elements.iter())
            .map(|element| match element {
                Element::OptionalDigits { max_count, .. } => *max_count,
                _ => 1,
            })
            .sum();
        let template = Self(elements);
        match max_length <= MAX_BORROWER_ID_LENGTH && template.list_fields().next().is_some() {
            true => Ok(template),
            false => Err(TemplateError::Length),
        }
    }
}

/// Consumes `{COUNT}` or `{MIN,MAX}`, if `characters` start with a brace.
fn parse_counts(characters: &mut std::str::Chars) -> Option<Vec<usize>> {
    let Some(text) = characters.as_str().strip_prefix('{') else {
        return Some(Vec::new());
    };
    let (counts, rest) = text.split_once('}')?;
    *characters = rest.chars();
    (counts.split(','))
        .map(|count| {
            Some(
                count
                    .trim()
                    .parse::<std::num::NonZeroU8>()
                    .ok()?
                    .get()
                    .into(),
            )
        })
        .collect()
}

/// Consumes the members and the closing bracket of a set.
fn parse_set(characters: &mut std::str::Chars) -> Option<CharacterSet> {
    let mut members = Vec::new();
    loop {
        let is_range = !members.is_empty()
            && (characters.as_str().strip_prefix('-')).is_some_and(|rest| !rest.starts_with(']'));
        let character = match characters.nth(usize::from(is_range))? {
            // A set cannot be negated.
            ']' | '^' if members.is_empty() => return None,
            ']' => return Some(CharacterSet::from_iter(members)),
            '\\' => characters.next()?,
            character => character,
        };
        let first = match is_range {
            true => members.pop().filter(|&first| first <= character)?,
            false => character,
        };
        members.extend(first..=character);
    }
}
