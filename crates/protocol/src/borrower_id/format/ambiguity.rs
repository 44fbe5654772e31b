//! Finds the IDs that have different search keys, but can be spellings of one borrower.
//!
//! One key for them could merge two borrowers, so a lookup fails instead if the other ID has debt.

use std::{collections::BTreeSet, iter::successors, mem::replace};

use zeroize::Zeroizing;

use super::{
    BorrowerIdError, BorrowerIdFormat, MAX_BORROWER_ID_LENGTH, canonicalize_spelling, is_digits,
    is_separator,
};

/// Each ambiguous ID costs one more lookup.
const MAX_AMBIGUOUS_ID_COUNT: usize = 128;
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
    /// ones that can move, or in the optional zeros of a field. Fails if the separators give too many,
    /// or if `text` abbreviates several IDs.
    pub fn list_ambiguous_ids(
        &self,
        text: &str,
    ) -> Result<Vec<Zeroizing<String>>, BorrowerIdError> {
        if self.pattern.separators.is_empty() {
            return Ok(Vec::new());
        }
        let id = self.format_id(text, &canonicalize_spelling(text)?)?;
        let reduced = self.reduce_text(&id)?;
        // All spellings of an ID that needs no separator have one search key.
        if reduced.chars().all(char::is_alphanumeric) {
            return Ok(Vec::new());
        }
        let mut variants = Variants {
            texts: vec![(id.clone(), 0)],
            reduced_ids: vec![reduced],
        };
        // No insertion follows a removal, which would lead from `b-1-23` to `b-12-3`.
        let complete_ids = self.extend_variants(&mut variants, Self::list_insertions)?;
        let field_lists = BTreeSet::from_iter(complete_ids.iter().map(|id| list_fields(id)));
        if variants.reduced_ids.len() > 1
            && field_lists.len() > 1
            && !field_lists.contains(&list_fields(&id))
        {
            return Err(BorrowerIdError::OmittedSeparator);
        }
        self.extend_variants(&mut variants, Self::list_replacements)?;
        self.extend_variants(&mut variants, Self::list_removals)?;
        let mut ids = variants.reduced_ids;
        for id in ids.clone() {
            for text in self.list_field_paddings(&id) {
                if ids.len() <= MAX_AMBIGUOUS_ID_COUNT
                    && let Ok(reduced) = self.reduce_text(&text)
                    && !ids.contains(&reduced)
                {
                    ids.push(reduced);
                }
            }
        }
        Ok(ids.split_off(1))
    }

    /// Returns `id` with other numbers of optional zeros in its numeric fields. A field without a
    /// maximum length gets no further zeros.
    fn list_field_paddings(&self, id: &str) -> Vec<String> {
        let (mut texts, mut field_end) = (vec![id.to_owned()], id.len());
        for field in id.rsplit(is_separator) {
            let number = field.trim_start_matches(char::is_alphabetic);
            let offset = field_end - number.len();
            field_end = field_end.saturating_sub(field.len() + 1);
            if !is_digits(number) {
                continue;
            }
            let add_zeros = |text: &str, zero_count: usize| {
                let longer = [&text[..offset], &"0".repeat(zero_count), &text[offset..]].concat();
                self.is_valid_id(&longer).then_some(longer)
            };
            let remove_zero = |text: &String| {
                let rest = text[offset..].strip_prefix('0')?;
                let shorter = [&text[..offset], rest].concat();
                (rest.starts_with(|c: char| c.is_ascii_digit()) && self.is_valid_id(&shorter))
                    .then_some(shorter)
            };
            for text in texts.clone() {
                texts.extend(successors(remove_zero(&text), remove_zero));
                if add_zeros(&text, MAX_BORROWER_ID_LENGTH).is_none() {
                    texts.extend((1..).map_while(|zero_count| add_zeros(&text, zero_count)));
                }
            }
            texts.truncate(1 + MAX_AMBIGUOUS_ID_COUNT);
        }
        texts.split_off(1)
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
