//! IDs of a cluster that declares no scheme. Two are one borrower if they have one canonical form.

use std::borrow::Cow;

use super::{
    BorrowerIdError,
    canonical::canonicalize_spelling,
    matcher::IdText,
    placeholder::{check_placeholder, is_masked},
};

/// Returns the canonical form of `text`, unless it names no borrower.
pub(super) fn canonicalize_free_form(text: &str) -> Result<Cow<'_, str>, BorrowerIdError> {
    let canonical = canonicalize_spelling(text)?;
    check_placeholder(text)?;
    match is_masked(text) {
        true => Err(BorrowerIdError::Placeholder),
        false => Ok(canonical),
    }
}

/// Appends `canonical` to `key_text` without its punctuation, except for a hyphen between digits.
/// `ab123` is probably a spelling of `ab-123`, so the two share a query budget.
pub(super) fn build_free_form_key(
    canonical: &str,
    key_text: &mut IdText,
) -> Result<(), BorrowerIdError> {
    let is_digit_at = |index| {
        canonical
            .as_bytes()
            .get(index)
            .is_some_and(u8::is_ascii_digit)
    };
    for (index, character) in canonical.char_indices() {
        let character = match character.is_ascii_punctuation() {
            true if is_digit_at(index.wrapping_sub(1)) && is_digit_at(index + 1) => '-',
            true => continue,
            false => character,
        };
        (key_text.try_push(character)).map_err(|_| BorrowerIdError::Length)?;
    }
    Ok(())
}

/// Returns the key text of the free-form ID whose canonical form is `canonical`.
pub fn build_free_form_key_text(canonical: &str) -> Result<String, BorrowerIdError> {
    let mut key_text = IdText::new();
    build_free_form_key(canonical, &mut key_text).map(|()| key_text.to_string())
}
