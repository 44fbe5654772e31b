//! What a claim stores of a borrower's ID, so that later ID schemes can still find it.

use bulwark_types::borrower_id::{BorrowerId, IdSchemes, reduce_field_text};
use serde::{Deserialize, Serialize};

/// An applicant of a claim. The order of the fields is the stored format.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub submitted: String,
    /// The key text at the submission, unless it equals `submitted`.
    key_text: Option<String>,
    /// The reduced field text, which no change of templates alters. Other borrowers can have it too.
    field_text: String,
}

impl Applicant {
    pub fn from_id(id: &BorrowerId) -> Self {
        let key_text = id.as_key_text();
        Self {
            submitted: id.as_submitted().to_owned(),
            key_text: (key_text != id.as_submitted()).then(|| key_text.to_owned()),
            field_text: reduce_field_text(id.as_field_text()).to_string(),
        }
    }

    /// Takes the digits for the fields, since format version 1 has stored only the `submitted` text.
    pub fn from_text(submitted: String) -> Self {
        let digits = String::from_iter(submitted.chars().filter(char::is_ascii_digit));
        Self {
            submitted,
            key_text: None,
            field_text: reduce_field_text(&digits).to_string(),
        }
    }

    pub fn list_spellings(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.submitted).chain(&self.key_text)
    }

    /// Lists the texts under which the applicant is indexed if the schemes refuse all its spellings.
    pub fn list_reduced_texts(&self) -> impl Iterator<Item = String> {
        let free_form = IdSchemes::default()
            .parse_cell_with(&self.submitted, |_, text| reduce_field_text(text));
        let free_form =
            free_form.unwrap_or_else(|_| reduce_field_text(&self.submitted.to_lowercase()));
        [free_form.to_string(), self.field_text.clone()].into_iter()
    }
}
