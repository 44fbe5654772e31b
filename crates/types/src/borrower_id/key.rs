//! What books and query budgets compare.

use std::{borrow::Cow, hint::select_unpredictable};

use zeroize::Zeroize;

use super::{
    BorrowerIdError, BorrowerIdFormat,
    canonical::{canonicalize_spelling, find_leading_zeros, split_at_number},
    placeholder::{check_placeholder, is_masked},
};

/// Two IDs with different search keys are two borrowers. With the same search key and the same
/// [distinct form](Self::get_distinct_form) they are one, and with only the same search key they may be either.
#[derive(Clone)]
pub struct IdKey<'a> {
    /// The form that all spellings of the ID share. A format only removes optional zeros from it.
    pub canonical: Cow<'a, str>,
    /// The search key under a declared format.
    declared: Option<Cow<'a, str>>,
    /// The ID in that format, if the search key lacks a zero that the ID's optional prefix requires.
    pub(super) prefixed: Option<String>,
}

impl<'a> IdKey<'a> {
    /// Validates the ID of a book or a request, also against `format` if the consortium declares one.
    pub fn parse(
        text: &'a str,
        format: Option<&BorrowerIdFormat>,
    ) -> Result<Self, BorrowerIdError> {
        let mut canonical = canonicalize_spelling(text)?;
        check_placeholder(text)?;
        if format.is_none() && is_masked(text) {
            return Err(BorrowerIdError::Placeholder);
        }
        let declared = format.map(|format| format.build_search_key(text, &canonical));
        let (declared, prefixed) = declared.transpose()?.unzip();
        if let Some(key) = &declared
            && let zeros = find_leading_zeros(&canonical)
            && !zeros.is_empty()
        {
            let digits = split_at_number(key).1.bytes().take(zeros.len());
            let required_count = digits.take_while(|&digit| digit == b'0').count();
            (canonical.to_mut()).replace_range(zeros.start + required_count..zeros.end, "");
        }
        Ok(Self {
            canonical,
            declared,
            prefixed: prefixed.flatten(),
        })
    }

    pub(super) fn from_key_text(text: &str) -> Self {
        Self {
            canonical: text.to_owned().into(),
            declared: Some(text.to_owned().into()),
            prefixed: None,
        }
    }

    pub(super) fn into_owned(self) -> IdKey<'static> {
        IdKey {
            canonical: self.canonical.into_owned().into(),
            declared: self.declared.map(|key| key.into_owned().into()),
            prefixed: self.prefixed,
        }
    }

    /// Returns the form that tells apart two IDs with one search key, if they can be two borrowers.
    pub fn get_distinct_form(&self) -> &str {
        self.prefixed.as_deref().unwrap_or(&self.canonical)
    }

    /// Returns the search key, of which query budgets store a hash.
    pub fn build_search_key<'b>(&'b self, buffer: &'b mut Vec<u8>) -> &'b [u8] {
        match &self.declared {
            Some(key) => key.as_bytes(),
            None => Self::guess_search_key(&self.canonical, buffer),
        }
    }

    /// Returns the search key without a format: `canonical` without its punctuation, except for a
    /// hyphen between digits. `ab123` is probably a spelling of `ab-123`.
    pub fn guess_search_key<'b>(canonical: &str, buffer: &'b mut Vec<u8>) -> &'b [u8] {
        static IS_PUNCTUATION: [bool; 256] = {
            let (mut table, mut byte) = ([false; 256], 0);
            while byte < table.len() {
                table[byte] = (byte as u8).is_ascii_punctuation();
                byte += 1;
            }
            table
        };
        let bytes = canonical.as_bytes();
        buffer.resize(bytes.len(), 0);
        let (mut length, mut is_after_digit) = (0, false);
        // Without branches on the bytes, which the digits and letters of a UUID would mispredict.
        for (index, &byte) in bytes.iter().enumerate() {
            let is_before_digit = bytes.get(index + 1).is_some_and(u8::is_ascii_digit);
            let is_punctuation = IS_PUNCTUATION[usize::from(byte)];
            buffer[length] = select_unpredictable(is_punctuation, b'-', byte);
            length += usize::from(!is_punctuation | (is_after_digit & is_before_digit));
            is_after_digit = byte.is_ascii_digit();
        }
        &buffer[..length]
    }
}

impl Zeroize for IdKey<'static> {
    fn zeroize(&mut self) {
        self.prefixed.zeroize();
        for text in self.declared.iter_mut().chain([&mut self.canonical]) {
            text.to_mut().zeroize();
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// A budget continues from the bucket of the canonical form when a format is declared.
    #[test]
    fn format_keeps_required_zeros_in_the_canonical_form() {
        for (pattern, text) in [
            (r"[0-9]{2}\.[0-9]{3}\.[0-9]{3}-[0-9K]", "05.990.049-K"),
            ("[A-Z]{2}( [0-9]{2}){3} [A-Z]", "AD 00 87 80 A"),
        ] {
            let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
            let [declared, undeclared] =
                [Some(&format), None].map(|format| IdKey::parse(text, format).unwrap().canonical);
            assert_eq!(declared, undeclared);
        }
    }
}
