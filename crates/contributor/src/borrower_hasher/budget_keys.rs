//! The keys under which a borrower's queries are counted, or were by an earlier release or under
//! other ID schemes.
//!
//! Invariant: the budget of a borrower does not depend on the submitted spelling, so no spelling
//! selects an empty bucket. Its reduced key does not depend on the templates, so no revision does either.

use bulwark_journal::{BudgetKeys, build_bucket_key};
use bulwark_types::{
    borrower_id::{
        BorrowerId, IdSchemes, build_free_form_key_text, canonicalize_id, reduce_field_text,
        reduce_key_text,
    },
    ids::BankId,
};
use itertools::Itertools;
use zeroize::Zeroizing;

use super::BorrowerHasher;
use crate::former_format::FormerFormat;

impl BorrowerHasher {
    /// Derives the keys of the queries of `submitter` about `borrower_id`, which the hasher's schemes have parsed.
    pub fn derive_budget_keys(
        &self,
        submitter: BankId,
        borrower_id: &BorrowerId,
        former_format: Option<&FormerFormat>,
    ) -> BudgetKeys {
        let schemes = &self.schemes;
        let build_key = |text: &str| build_bucket_key(submitter, self.derive_digest(text));
        let (key_text, submitted) = (borrower_id.as_key_text(), borrower_id.as_submitted());
        let reduced_text = reduce_key_text(key_text);
        let reduced_fields = reduce_field_text(borrower_id.as_field_text());
        let audited = canonicalize_id(submitted).expect("the ID has been parsed");
        // Of the key text of another borrower, only the queries that an earlier release has counted matter.
        let (foreign_texts, inherited_texts): (Vec<_>, Vec<_>) =
            (list_inherited_texts(borrower_id, schemes).into_iter())
                .filter(|text| **text != key_text)
                .partition(|text| {
                    schemes.is_declared()
                        && schemes.parse_cell_with(text, |_, other| other == **text) == Ok(true)
                });
        // Release a3fc69a counted each submitted text on its own.
        let uppercase_text = Zeroizing::new(key_text.to_uppercase());
        let spelled_texts = ([submitted, &audited, &uppercase_text].into_iter())
            .chain(foreign_texts.iter().map(|text| text.as_str()))
            .filter(|&text| {
                text != key_text && inherited_texts.iter().all(|other| **other != text)
            });
        BudgetKeys {
            key: build_key(key_text),
            inherited_keys: (inherited_texts.iter().map(|text| text.as_str()).unique())
                .map(build_key)
                .collect(),
            spelled_keys: spelled_texts.unique().map(build_key).collect(),
            former_keys: (former_format.iter())
                .flat_map(|former| former.list_former_keys(borrower_id, &reduced_text, schemes))
                .map(|text| build_key(&text))
                .collect(),
            reduced_key: build_key(&reduced_fields),
            former_reduced_keys: (list_former_reduced_texts(borrower_id, schemes).iter())
                .map(|text| text.as_str())
                .filter(|&text| text != *reduced_fields)
                .unique()
                .map(build_key)
                .collect(),
            format_hash: self.format_hash,
            grid_multiplier: None,
        }
    }
}

/// Lists the key texts that the borrower had under fewer templates, and as a free-form ID.
fn list_inherited_texts(borrower_id: &BorrowerId, schemes: &IdSchemes) -> Vec<Zeroizing<String>> {
    let spellings = schemes.list_spellings(borrower_id);
    let free_form_texts = spellings.iter().flat_map(|spelling| {
        [
            IdSchemes::default().parse_cell_with(spelling, |_, text| text.to_owned()),
            // Release 1cbca2c kept thousands separators.
            canonicalize_id(spelling).and_then(|text| build_free_form_key_text(&text)),
        ]
    });
    (spellings.iter().filter(|_| schemes.is_declared()).cloned())
        .chain(free_form_texts.flatten().map(Zeroizing::new))
        .collect()
}

/// Lists the reduced texts that the borrower had in an earlier release, and while a literal was a field or
/// its prefix of letters was a literal. In a free-form ID, every character is a field.
fn list_former_reduced_texts(
    borrower_id: &BorrowerId,
    schemes: &IdSchemes,
) -> Vec<Zeroizing<String>> {
    let fields = borrower_id.as_field_text();
    let spellings = match schemes.is_declared() {
        true => schemes.list_spellings(borrower_id),
        false => Vec::new(),
    };
    let number = fields.trim_start_matches(char::is_alphabetic);
    (spellings.iter().map(|text| text.as_str()))
        .chain([fields, number])
        .filter(|text| !text.is_empty())
        .flat_map(|text| [reduce_key_text(text), reduce_field_text(text)])
        .collect()
}

#[cfg(test)]
mod tests {
    use bulwark_types::keys::RootSecret;
    use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

    use super::*;

    /// A fence names a key, so neither an upgrade nor an added scheme may change it.
    #[test]
    fn budget_key_is_that_of_the_key_text() {
        let hasher = BorrowerHasher {
            key: RootSecret::generate(&mut ChaCha20Rng::seed_from_u64(0)).derive_prf_key("test"),
            schemes: IdSchemes::from_templates(&["b-#{1,18}"]).unwrap(),
            format_hash: None,
        };
        let (submitter, borrower_id) = (BankId(0), hasher.schemes.parse_request("B-7").unwrap());
        assert_eq!(
            hasher.derive_budget_keys(submitter, &borrower_id, None).key,
            build_bucket_key(submitter, hasher.derive_digest("b-7"))
        );
    }

    #[test]
    fn key_text_under_a_former_declaration_is_inherited() {
        for (templates, submitted, former_text) in [
            (&["9{9}"][..], "012345678", "12345678"),
            (&["9{9}", "999-99-9999"], "012345678", "012-34-5678"),
            (&["9{6}", "b-9{6}"], "000012", "b-000012"),
            (&["b-9{6}"], "B-000012", "b000012"),
            (&["999-#{1,5}"], "112-34", "112-00034"),
            (&[], "15.480.014-K", "15-480-014k"),
        ] {
            let schemes = IdSchemes::from_templates(templates).unwrap_or_default();
            let texts = list_inherited_texts(&schemes.parse_request(submitted).unwrap(), &schemes);
            assert!(
                texts.iter().any(|text| **text == former_text),
                "{former_text}"
            );
        }
    }
}
