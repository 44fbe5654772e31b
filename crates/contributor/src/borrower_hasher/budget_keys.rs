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

type Text = Zeroizing<String>;

impl BorrowerHasher {
    /// Derives the keys of the queries of `submitter` about `borrower_id`, which the hasher's schemes have parsed.
    pub fn derive_budget_keys(
        &self,
        submitter: BankId,
        borrower_id: &BorrowerId,
        former_format: Option<&FormerFormat>,
        first_format: Option<&FormerFormat>,
    ) -> BudgetKeys {
        let schemes = &self.schemes;
        let build_key = |text: &str| build_bucket_key(submitter, self.derive_digest(text));
        let build_keys = |texts: &[Text]| texts.iter().map(|text| build_key(text)).collect();
        let (key_text, submitted) = (borrower_id.as_key_text(), borrower_id.as_submitted());
        let spellings = schemes.list_spellings(borrower_id);
        let reduced_fields = reduce_field_text(borrower_id.as_field_text());
        let audited = canonicalize_id(submitted).expect("the ID has been parsed");
        let mut inherited_texts = list_inherited_texts(key_text, &spellings, schemes);
        // Of the key text of another borrower, only the queries that an earlier release has counted matter.
        let foreign_texts =
            Vec::from_iter(inherited_texts.extract_if(.., |text| schemes.is_key_text(text)));
        // Release a3fc69a counted each submitted text on its own.
        let uppercase_text = Zeroizing::new(key_text.to_uppercase());
        let spelled_texts = ([submitted, &audited, &uppercase_text].into_iter())
            .chain(foreign_texts.iter().map(|text| text.as_str()))
            .filter(|&text| {
                text != key_text && inherited_texts.iter().all(|other| **other != text)
            });
        let former_texts = former_format.map_or(Vec::new(), |former| {
            former.list_former_keys(borrower_id, &reduce_key_text(key_text), schemes)
        });
        // Up to release 28eb9ef9, a reduced text had the literals of the schemes of its time.
        let mut declared_spellings = (first_format
            .and_then(|first| first.get_changed_schemes(schemes)))
        .map_or(Vec::new(), |first| {
            first.list_padded_key_texts(borrower_id.as_field_text())
        });
        let replaced_keys = (declared_spellings.iter())
            .filter(|text| !schemes.is_key_text(text))
            .map(|text| build_key(text))
            .collect();
        if schemes.is_declared() {
            declared_spellings.extend(spellings);
        }
        BudgetKeys {
            key: build_key(key_text),
            inherited_keys: build_keys(&inherited_texts),
            spelled_keys: collect_distinct(spelled_texts.map(build_key)),
            former_keys: build_keys(&former_texts),
            replaced_keys,
            reduced_key: build_key(&reduced_fields),
            former_reduced_keys: build_keys(&list_former_reduced_texts(
                borrower_id.as_field_text(),
                &reduced_fields,
                &declared_spellings,
            )),
            format_hash: self.format_hash,
            grid_multiplier: None,
        }
    }
}

/// Keeps the first of equal `items`. They are too few for a hash set.
fn collect_distinct<T: PartialEq>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut distinct_items = Vec::new();
    items.for_each(|item| {
        if !distinct_items.contains(&item) {
            distinct_items.push(item);
        }
    });
    distinct_items
}

/// Lists the other key texts that the borrower with `key_text` and `spellings` had under fewer templates, and as a
/// free-form ID.
fn list_inherited_texts(key_text: &str, spellings: &[Text], schemes: &IdSchemes) -> Vec<Text> {
    let mut texts = Vec::<Text>::new();
    let mut add_text = |text: &str| {
        if text != key_text && texts.iter().all(|other| **other != text) {
            texts.push(text.to_owned().into());
        }
    };
    if schemes.is_declared() {
        spellings.iter().for_each(|spelling| add_text(spelling));
    }
    for spelling in spellings {
        (IdSchemes::default().read_key_text(spelling, &mut add_text)).ok();
        // Release 1cbca2c kept thousands separators.
        if let Ok(text) = canonicalize_id(spelling).and_then(|text| build_free_form_key_text(&text))
        {
            add_text(&Zeroizing::new(text));
        }
    }
    texts
}

/// Lists the other reduced texts than `reduced_fields` that the borrower had in an earlier release, and while a
/// literal was a field or its prefix of letters was a literal. In a free-form ID, every character is a field.
fn list_former_reduced_texts(fields: &str, reduced_fields: &str, spellings: &[Text]) -> Vec<Text> {
    let number = fields.trim_start_matches(char::is_alphabetic);
    let texts = (spellings.iter().map(|text| text.as_str())).chain([fields, number]);
    collect_distinct(
        (texts.dedup().filter(|text| !text.is_empty()))
            .flat_map(|text| [reduce_key_text(text), reduce_field_text(text)])
            .filter(|text| **text != reduced_fields),
    )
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
            hasher
                .derive_budget_keys(submitter, &borrower_id, None, None)
                .key,
            build_bucket_key(submitter, hasher.derive_digest("b-7"))
        );
    }

    #[test]
    fn reduced_key_of_release_28eb9ef9_is_read_after_a_change_of_literals() {
        for (first_template, template, id, former_text) in [
            ("es9{8}A", "9{8}A", "87654321X", "es87654321x"),
            ("b-#{1,9}", "c-#{1,9}", "c-102", "b102"),
            ("9{3}x9{3}", "9{6}", "012034", "12x034"),
        ] {
            let hasher = BorrowerHasher {
                key: RootSecret::generate(&mut ChaCha20Rng::seed_from_u64(0))
                    .derive_prf_key("test"),
                schemes: IdSchemes::from_templates(&[template]).unwrap(),
                format_hash: None,
            };
            let first =
                FormerFormat::Schemes(IdSchemes::from_templates(&[first_template]).unwrap());
            let id = hasher.schemes.parse_request(id).unwrap();
            let keys = hasher.derive_budget_keys(BankId(0), &id, None, Some(&first));
            let expected = build_bucket_key(BankId(0), hasher.derive_digest(former_text));
            assert!(
                keys.former_reduced_keys.contains(&expected),
                "{former_text}"
            );
        }
    }

    #[test]
    fn key_under_a_replaced_template_is_listed_unless_a_borrower_has_it() {
        for (schemes, is_listed) in [
            (r#"{"c": {"templates": ["c-#{1,9}"]}}"#, true),
            (
                r#"{"b": {"templates": ["b-#{1,9}"]}, "c": {"templates": ["c-#{1,9}"]}}"#,
                false,
            ),
        ] {
            let hasher = BorrowerHasher {
                key: RootSecret::generate(&mut ChaCha20Rng::seed_from_u64(0))
                    .derive_prf_key("test"),
                schemes: serde_json::from_str(schemes).unwrap(),
                format_hash: None,
            };
            let first = FormerFormat::Schemes(IdSchemes::from_templates(&["b-#{1,9}"]).unwrap());
            let id = hasher.schemes.parse_request("c-12").unwrap();
            let keys = hasher.derive_budget_keys(BankId(0), &id, None, Some(&first));
            let former_key = build_bucket_key(BankId(0), hasher.derive_digest("b-12"));
            assert_eq!(keys.replaced_keys.contains(&former_key), is_listed);
        }
    }

    /// Returns the keys of `id` under `template` at an agent that first ran with `first_template`, and the key of
    /// `former_text`.
    fn derive_keys_after_change(
        [first_template, template]: [&str; 2],
        id: &str,
        former_text: &str,
    ) -> (BudgetKeys, bulwark_journal::BucketKey) {
        let hasher = BorrowerHasher {
            key: RootSecret::generate(&mut ChaCha20Rng::seed_from_u64(0)).derive_prf_key("test"),
            schemes: IdSchemes::from_templates(&[template]).unwrap(),
            format_hash: None,
        };
        let first = FormerFormat::Schemes(IdSchemes::from_templates(&[first_template]).unwrap());
        let id = hasher.schemes.parse_request(id).unwrap();
        (
            hasher.derive_budget_keys(BankId(0), &id, None, Some(&first)),
            build_bucket_key(BankId(0), hasher.derive_digest(former_text)),
        )
    }

    #[test]
    fn key_under_a_template_with_other_padding_is_listed() {
        for (templates, id, former_text) in [
            (["9{9}", "#{1,9}"], "000000012", "000000012"),
            (["b-9{6}", "b-#{1,9}"], "b-12", "b-000012"),
            (["b-#{1,9}", "b-9{6}"], "b-000012", "b-12"),
        ] {
            let (keys, former_key) = derive_keys_after_change(templates, id, former_text);
            assert!(keys.replaced_keys == [former_key], "{former_text}");
        }
    }

    #[test]
    #[should_panic(expected = "the budget that 28eb9ef9 has counted is not read")]
    fn reduced_key_of_release_28eb9ef9_is_read_if_the_first_start_follows_a_change_of_literals() {
        // Release 28eb9ef9 has counted the borrower under `b-#{1,9}`.
        let (keys, former_key) = derive_keys_after_change(["c-#{1,9}"; 2], "c-12", "b12");
        assert!(
            keys.former_reduced_keys.contains(&former_key),
            "the budget that 28eb9ef9 has counted is not read"
        );
    }

    #[test]
    fn reduced_key_of_release_28eb9ef9_is_read_after_a_change_of_literals_and_padding() {
        let (keys, former_key) = derive_keys_after_change(["b-9{6}", "c-#{1,9}"], "c-12", "b12");
        assert!(keys.former_reduced_keys.contains(&former_key));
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
            let id = schemes.parse_request(submitted).unwrap();
            let texts =
                list_inherited_texts(id.as_key_text(), &schemes.list_spellings(&id), &schemes);
            assert!(
                texts.iter().any(|text| **text == former_text),
                "{former_text}"
            );
        }
    }
}
