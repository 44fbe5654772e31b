//! Finds the IDs that have different search keys, but can be spellings of one borrower.
//!
//! One key for them could merge two borrowers, so a lookup fails instead if the other ID has debt.

use std::{collections::BTreeSet, iter::successors, mem::replace, ops::Range};

use zeroize::Zeroizing;

use super::{
    BorrowerIdError, BorrowerIdFormat, MAX_BORROWER_ID_LENGTH, canonicalize_spelling, is_digits,
    is_separator,
};

/// Each ambiguous ID costs one more lookup.
const MAX_AMBIGUOUS_ID_COUNT: usize = 128;
/// Bounds the paddings of one ID, including those that share a search key or fail the check digit.
const MAX_PADDING_COUNT: usize = 4096;
/// Separators that are optional at fixed offsets have exponentially many combinations. Beyond this many
/// texts, the search follows only the first of a text's edits that keep its search key.
const MAX_EXHAUSTIVE_TEXT_COUNT: usize = 8;
/// Replaces the hyphen of a Swedish or Finnish ID to name a person of another century.
const CENTURY_SIGN: char = '+';

/// The results of editing the separators of one ID, which is the first of each list.
struct Variants {
    /// Each valid text, with the index of its reduced form.
    texts: Vec<(String, usize)>,
    reduced_ids: Vec<Zeroizing<String>>,
}

impl BorrowerIdFormat {
    /// Returns the IDs that differ from `text` only in the choice of separators, in omitting optional
    /// ones that can move, or in the optional zeros of a field. Fails if there are too many,
    /// or if `text` abbreviates several IDs.
    pub fn list_ambiguous_ids(
        &self,
        text: &str,
    ) -> Result<Vec<Zeroizing<String>>, BorrowerIdError> {
        if self.pattern.separators.is_empty() && is_digits(text) {
            return Ok(Vec::new());
        }
        let id = self.format_id(text, &canonicalize_spelling(text)?)?;
        let reduced = self.reduce_text(&id)?;
        let mut ids = self.list_separator_variants(&id, reduced)?;
        let mut unpadded_ids = ids.clone();
        // Its reduced form can lack the separators that delimit the fields of `id`.
        if ids.iter().all(|other| **other != id) {
            unpadded_ids.push(id.into());
        }
        for id in unpadded_ids {
            for text in self.list_field_paddings(&id)? {
                let Ok(reduced) = self.reduce_text(&text) else {
                    continue;
                };
                let prefixed = (self.loses_zero_of_prefix(&text, &reduced)).then(|| text.into());
                for padded_id in [reduced].into_iter().chain(prefixed) {
                    if !ids.contains(&padded_id) {
                        ids.push(padded_id);
                    }
                }
                if ids.len() > 1 + MAX_AMBIGUOUS_ID_COUNT {
                    return Err(BorrowerIdError::TooManySpellings(MAX_AMBIGUOUS_ID_COUNT));
                }
            }
        }
        Ok(ids.split_off(1))
    }

    /// Returns `reduced`, the reduced form of `id`, and then those of `id` with other separators.
    fn list_separator_variants(
        &self,
        id: &str,
        reduced: Zeroizing<String>,
    ) -> Result<Vec<Zeroizing<String>>, BorrowerIdError> {
        // An ID that needs no separator has one search key with any separators.
        if self.pattern.separators.is_empty() || reduced.chars().all(char::is_alphanumeric) {
            return Ok(vec![reduced]);
        }
        let mut variants = Variants {
            texts: vec![(id.to_owned(), 0)],
            reduced_ids: vec![reduced],
        };
        // No insertion follows a removal, which would lead from `b-1-23` to `b-12-3`.
        let complete_ids = self.extend_variants(&mut variants, Self::list_insertions)?;
        let field_lists = BTreeSet::from_iter(complete_ids.iter().map(|id| list_fields(id)));
        if variants.reduced_ids.len() > 1
            && field_lists.len() > 1
            && !field_lists.contains(&list_fields(id))
        {
            return Err(BorrowerIdError::OmittedSeparator);
        }
        self.extend_variants(&mut variants, Self::list_replacements)?;
        self.extend_variants(&mut variants, Self::list_removals)?;
        Ok(variants.reduced_ids)
    }

    /// Returns `id` with other numbers of optional zeros in its numeric fields. A field without a
    /// maximum length gets no further zeros.
    fn list_field_paddings(&self, id: &str) -> Result<Vec<String>, BorrowerIdError> {
        let is_match = |text: &str| self.pattern.regex.is_match(text);
        let (mut texts, mut offset) = (vec![id.to_owned()], id.len());
        while let Some(last_index) = id[..offset].rfind(|c: char| c.is_ascii_digit()) {
            offset = (id[..last_index].trim_end_matches(|c: char| c.is_ascii_digit())).len();
            if self.follows_grouping_separator(id, offset) {
                continue;
            }
            let add_zeros = |text: &str, zero_count: usize| {
                [&text[..offset], &"0".repeat(zero_count), &text[offset..]].concat()
            };
            let add_zero = |text: &String| {
                let longer = add_zeros(text, 1);
                (is_match(&longer) && self.is_padding(&longer, text, offset)).then_some(longer)
            };
            let remove_zero = |text: &String| {
                let rest = text[offset..].strip_prefix('0')?;
                let shorter = [&text[..offset], rest].concat();
                (rest.starts_with(|c: char| c.is_ascii_digit())
                    && is_match(&shorter)
                    && self.is_padding(text, &shorter, offset))
                .then_some(shorter)
            };
            for text in texts.clone() {
                texts.extend(successors(remove_zero(&text), remove_zero));
                if !is_match(&add_zeros(&text, MAX_BORROWER_ID_LENGTH)) {
                    texts.extend(successors(add_zero(&text), add_zero));
                }
                if texts.len() > MAX_PADDING_COUNT {
                    return Err(BorrowerIdError::TooManySpellings(MAX_AMBIGUOUS_ID_COUNT));
                }
            }
        }
        Ok(Vec::from_iter(
            texts
                .into_iter()
                .skip(1)
                .filter(|text| self.is_valid_id(text)),
        ))
    }

    /// Returns whether the digit at `index` follows a separator that only groups the characters of one
    /// field: it is optional, and is either one of them or can be repeated after that digit and between
    /// all digits of its run.
    fn follows_grouping_separator(&self, id: &str, index: usize) -> bool {
        let (start, end) = id.split_at(index + 1);
        let is_match = |text: String| self.pattern.regex.is_match(&text);
        let fits_between_digits = |separator: &str| {
            let rest = end.trim_start_matches(|c: char| c.is_ascii_digit());
            let digits = end[..end.len() - rest.len()].chars();
            let separated = String::from_iter(digits.map(|digit| format!("{separator}{digit}")));
            is_match([start, separator, end].concat())
                && is_match([start, &separated, rest].concat())
        };
        id[..index].ends_with(is_separator)
            && is_match(replace_separator(id, index - 1, ""))
            && (self.is_field_text(id, index - 1) || fits_between_digits(&id[index - 1..index]))
    }

    /// Returns whether the zero at `index`, which `shorter` lacks, pads a numeric field of `id`.
    fn is_padding(&self, id: &str, shorter: &str, index: usize) -> bool {
        let digit_count = id[index..].bytes().take_while(u8::is_ascii_digit).count();
        !self.is_in_alphanumeric_field(id, index..index + digit_count)
            && !self.is_in_fixed_field(id, shorter, index)
    }

    /// Returns whether `digits` are only some characters of a field that allows letters in their
    /// positions, as in the hexadecimal `a01b23`. A field's only number, at its end, is numeric.
    fn is_in_alphanumeric_field(&self, id: &str, mut digits: Range<usize>) -> bool {
        let start = id[..digits.start].trim_end_matches(char::is_alphabetic);
        let is_delimited = id.contains(|c| self.pattern.separators.contains(&c))
            && !start.ends_with(char::is_alphanumeric)
            && !id[digits.end..].starts_with(char::is_alphanumeric);
        !is_delimited
            && digits.all(|index| {
                (self.pattern.field_letters.iter()).any(|letter| {
                    let text = format!("{}{letter}{}", &id[..index], &id[index + 1..]);
                    self.pattern.regex.is_match(&text)
                })
            })
    }

    /// Reduces `id`, which has this format, unless the result would have another search key.
    fn reduce_text(&self, id: &str) -> Result<Zeroizing<String>, BorrowerIdError> {
        let reduce_once = |id: &str| {
            let reduced = self.reduce_id(id.into(), &canonicalize_spelling(id)?);
            Ok(Zeroizing::new(self.format_reduced_id(id, reduced)))
        };
        let reduced = reduce_once(id)?;
        Ok(match *reduced == id || reduce_once(&reduced)? == reduced {
            true => reduced,
            false => id.to_owned().into(),
        })
    }

    /// Applies `list_edits` to all `variants` and to its own results. Returns the texts without an edit.
    fn extend_variants(
        &self,
        variants: &mut Variants,
        list_edits: fn(&Self, &str) -> Vec<String>,
    ) -> Result<Vec<String>, BorrowerIdError> {
        let Variants { texts, reduced_ids } = variants;
        let (mut text_index, mut final_texts) = (0, Vec::new());
        while let Some((text, id_index)) = texts.get(text_index).cloned() {
            let edits = list_edits(self, &text);
            final_texts.extend(edits.is_empty().then_some(text));
            let mut has_equivalent_edit = false;
            for edited in edits {
                // No book or request can have such a text.
                let Ok(reduced) = self.reduce_text(&edited) else {
                    continue;
                };
                let known_index = reduced_ids.iter().position(|id| *id == reduced);
                let edited_index = known_index.unwrap_or(reduced_ids.len());
                if edited_index > MAX_AMBIGUOUS_ID_COUNT {
                    return Err(BorrowerIdError::TooManySpellings(MAX_AMBIGUOUS_ID_COUNT));
                }
                if edited_index == id_index
                    && replace(&mut has_equivalent_edit, true)
                    && texts.len() >= MAX_EXHAUSTIVE_TEXT_COUNT
                {
                    continue;
                }
                reduced_ids.extend(known_index.is_none().then_some(reduced));
                if texts.iter().all(|(text, _)| *text != edited) {
                    texts.push((edited, edited_index));
                }
            }
            text_index += 1;
        }
        Ok(final_texts)
    }

    fn list_insertions(&self, id: &str) -> Vec<String> {
        let mut edits = Vec::new();
        // Beside another separator, a further one delimits no new field.
        let offsets = (0..=id.len()).filter(|&offset| {
            (id.split_at_checked(offset)).is_some_and(|(start, end)| {
                !start.ends_with(is_separator) && !end.starts_with(is_separator)
            })
        });
        for offset in offsets {
            for &separator in &self.pattern.separators {
                if self.can_insert(id, offset, separator) {
                    let longer = format!("{}{separator}{}", &id[..offset], &id[offset..]);
                    edits.extend(self.can_omit(&longer, offset).then_some(longer));
                }
            }
        }
        edits
    }

    fn list_removals(&self, id: &str) -> Vec<String> {
        (id.match_indices(is_separator))
            .filter(|&(index, _)| self.can_omit(id, index))
            .map(|(index, _)| replace_separator(id, index, ""))
            .collect()
    }

    /// Replaces each separator alone, and together with all equal ones.
    fn list_replacements(&self, id: &str) -> Vec<String> {
        let mut edits = Vec::new();
        for (index, separator) in id.match_indices(|c| is_separator(c) && c != CENTURY_SIGN) {
            if self.is_field_text(id, index) {
                continue;
            }
            let replacements = (self.pattern.separators.iter())
                .filter(|&&other| other != CENTURY_SIGN && !separator.starts_with(other));
            for replacement in replacements.map(char::to_string) {
                edits.push(replace_separator(id, index, &replacement));
                edits.push(id.replace(separator, &replacement));
            }
        }
        edits.retain(|edited| self.is_valid_id(edited));
        edits
    }

    /// Returns whether `id` can have the same fields without the separator at `index`.
    fn can_omit(&self, id: &str, index: usize) -> bool {
        self.is_valid_id(&replace_separator(id, index, ""))
            && !self.is_field_text(id, index)
            && !self.belongs_to_optional_field(id, index)
    }

    /// Returns whether the punctuation at `index` is part of a field, as under `[a-z.]+`.
    fn is_field_text(&self, id: &str, index: usize) -> bool {
        (self.pattern.field_punctuation).contains(&id.as_bytes()[index].into())
            && (["0", "a", "A"].iter())
                .any(|text| (self.pattern.regex).is_match(&replace_separator(id, index, text)))
    }
}

fn replace_separator(id: &str, index: usize, replacement: &str) -> String {
    [&id[..index], replacement, &id[index + 1..]].concat()
}

fn list_fields(id: &str) -> Vec<&str> {
    Vec::from_iter(id.split(is_separator).filter(|field| !field.is_empty()))
}
