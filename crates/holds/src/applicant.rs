//! What a claim stores of a borrower's ID, so that later ID schemes can still find it.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::borrower_id::{BorrowerId, IdSchemes, canonicalize_id, reduce_field_text};
use serde::{Deserialize, Serialize};

/// An applicant of a claim. The order of the fields is the stored format.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub submitted: String,
    /// The key text at the submission, unless it equals `submitted`.
    key_text: Option<String>,
    /// The reduced field text, which no change of templates alters. Other borrowers can have it too. Format version 1
    /// lacks it.
    field_text: Option<String>,
}

impl Applicant {
    pub fn from_id(id: &BorrowerId) -> Self {
        let key_text = id.as_key_text();
        Self {
            submitted: id.as_submitted().to_owned(),
            key_text: (key_text != id.as_submitted()).then(|| key_text.to_owned()),
            field_text: Some(reduce_field_text(id.as_field_text()).to_string()),
        }
    }

    /// Returns an applicant of format version 1, which has stored only the `submitted` text.
    pub fn from_text(submitted: String) -> Self {
        Self {
            submitted,
            key_text: None,
            field_text: None,
        }
    }

    pub fn list_spellings(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.submitted).chain(&self.key_text)
    }

    /// Lists the texts under which the applicant is indexed if `schemes` refuse all its spellings.
    pub fn list_reduced_texts(&self, schemes: &IdSchemes) -> BTreeSet<String> {
        let free_form = IdSchemes::default()
            .parse_cell_with(&self.submitted, |_, text| reduce_field_text(text));
        let free_form =
            free_form.unwrap_or_else(|_| reduce_field_text(&self.submitted.to_lowercase()));
        let mut texts = match &self.field_text {
            Some(text) => BTreeSet::from([text.clone()]),
            None => list_possible_fields(&self.submitted, schemes),
        };
        texts.insert(free_form.to_string());
        texts
    }
}

/// Lists the reduced field texts that `submitted` can have had under an unknown template. Its letters can be literals at
/// either end, and between its digits. Digits at its ends count as literals only as far as `schemes` need that for an ID.
fn list_possible_fields(submitted: &str, schemes: &IdSchemes) -> BTreeSet<String> {
    let canonical = canonicalize_id(submitted).unwrap_or(submitted.into());
    let characters = Vec::from_iter(
        canonical
            .chars()
            .filter(|character| character.is_alphanumeric()),
    );
    let count_digits =
        |characters: &[char]| characters.iter().filter(|c| c.is_ascii_digit()).count();
    let without_inner_letters = Vec::from_iter((0..characters.len()).filter_map(|index| {
        let (before, after) = characters.split_at(index);
        (after[0].is_ascii_digit() || count_digits(before) == 0 || count_digits(after) == 0)
            .then_some(after[0])
    }));
    let mut texts_by_dropped_digits = BTreeMap::<usize, BTreeSet<String>>::new();
    for characters in BTreeSet::from([&characters, &without_inner_letters]) {
        for end in 1..=characters.len() {
            for part in (0..end).map(|start| &characters[start..end]) {
                let dropped_count = count_digits(characters) - count_digits(part);
                (texts_by_dropped_digits.entry(dropped_count).or_default())
                    .insert(part.iter().collect());
            }
        }
    }
    let has_id = |texts: &&BTreeSet<String>| {
        texts
            .iter()
            .any(|text| !schemes.list_key_texts(text).is_empty())
    };
    let texts = [
        texts_by_dropped_digits.get(&0),
        texts_by_dropped_digits.values().find(has_id),
    ];
    (texts.into_iter().flatten().flatten())
        .map(|text| reduce_field_text(text).to_string())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn applicant_of_format_version_1_is_found_without_the_literals_of_its_template() {
        for (submitted, template, id, other_id) in [
            ("ES12345678Z", "9{8}A", "12345678Z", "12345678X"),
            (
                "ES-X1234567L",
                "nie/A9{7}A",
                "nie/X1234567L",
                "nie/Y1234567L",
            ),
            ("cust-AB0012", "id/A{2}9{6}", "id/AB000012", "id/CD000012"),
            ("12x345K", "9{5}A", "12345K", "12345L"),
            ("+46-701234567", "9{9}", "701234567", "701234568"),
            ("cust-12345678", "#{7,8}", "12345678", "2345678"),
        ] {
            let schemes = IdSchemes::from_templates(&[template]).unwrap();
            let texts = Applicant::from_text(submitted.into()).list_reduced_texts(&schemes);
            let is_found = |id| {
                texts.contains(&*reduce_field_text(
                    schemes.parse_request(id).unwrap().as_field_text(),
                ))
            };
            assert!(
                is_found(id) && !is_found(other_id),
                "{submitted}: {texts:?}"
            );
        }
    }
}
