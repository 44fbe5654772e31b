//! The declaration of IDs under which an earlier release counted this agent's queries.
//!
//! The buckets of b509b2b have no record under a reduced key. After a change of the declaration, they are found
//! by listing the texts that the former one allows for an ID.

use bulwark_types::{
    borrower_id::{BorrowerId, BorrowerIdFormat, IdSchemes},
    topology::ClusterSettings,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// The declaration at the upgrade.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum FormerFormat {
    /// The `borrower_id_format`.
    Pattern(BorrowerIdFormat),
    /// The schemes that replaced the pattern at the upgrade.
    Schemes(IdSchemes),
}

impl FormerFormat {
    /// Returns `None` for free-form IDs.
    pub fn from_settings(settings: &ClusterSettings) -> Option<Self> {
        match &settings.borrower_id_schemes {
            schemes if schemes.is_declared() => Some(Self::Schemes(schemes.clone())),
            _ => settings.borrower_id_format.clone().map(Self::Pattern),
        }
    }

    /// Returns the former schemes, unless they equal `schemes` or are a pattern without a conversion.
    pub fn get_changed_schemes(&self, schemes: &IdSchemes) -> Option<&IdSchemes> {
        let former_schemes = match self {
            Self::Pattern(format) => format.get_schemes().ok(),
            Self::Schemes(schemes) => Some(schemes),
        };
        former_schemes.filter(|&former| former != schemes)
    }

    /// Lists the key texts under which b509b2b may have counted `borrower_id`. Under unchanged
    /// `schemes`, these are its other spellings, such as the padded ones.
    pub fn list_former_keys(
        &self,
        borrower_id: &BorrowerId,
        reduced_text: &str,
        schemes: &IdSchemes,
    ) -> Vec<Zeroizing<String>> {
        let mut texts = schemes.list_expansions(reduced_text);
        texts.retain(|text| schemes.parse_cell(text) == Ok(borrower_id.get_borrower_key()));
        let changed_schemes = self.get_changed_schemes(schemes);
        for text in (changed_schemes.iter()).flat_map(|former| former.list_expansions(reduced_text))
        {
            if !texts.contains(&text) {
                texts.push(text);
            }
        }
        texts.retain(|text| **text != borrower_id.as_key_text());
        texts
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn build_format(pattern: &str) -> BorrowerIdFormat {
        serde_json::from_value(json!({"pattern": pattern})).unwrap()
    }

    #[test]
    fn former_keys_are_the_other_spellings_and_the_texts_of_a_changed_format() {
        for (former_pattern, pattern, id, reduced_text, expected_texts) in [
            (
                None,
                r"[0-9]{1,2}\.?[0-9]{6}-[0-9K]",
                "7.654321-K",
                "7654321k",
                &["07.654321-k", "07654321-k", "7.654321-k"][..],
            ),
            (None, "[0-9]{2}|[0-9]{4}", "12", "12", &[]),
            (None, "[0-9]{9}", "012345678", "12345678", &[]),
            (
                Some("[0-9]{3}-[0-9]{2}-[0-9]{4}"),
                "[0-9]{9}",
                "012345678",
                "12345678",
                &["012-34-5678"],
            ),
            (
                Some("[0-9]{2}|[0-9]{4}"),
                "[0-9]{3}",
                "012",
                "12",
                &["0012", "12"],
            ),
            (Some(".+"), "b-[0-9]{1,3}", "b-7", "b7", &["b-007", "b-07"]),
        ] {
            let former = FormerFormat::Pattern(build_format(former_pattern.unwrap_or(pattern)));
            let schemes = build_format(pattern).get_schemes().unwrap().clone();
            let id = schemes.parse_request(id).unwrap();
            let texts = former.list_former_keys(&id, reduced_text, &schemes);
            let mut texts = Vec::from_iter(texts.iter().map(|text| text.as_str()));
            texts.sort_unstable();
            assert_eq!(texts, expected_texts, "{pattern}");
        }
    }
}
