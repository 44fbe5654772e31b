//! The keyed hashes under which the audit log and the query budgets record a borrower ID.

mod budget_keys;

use bulwark_journal::{AuditRow, Outcome};
use bulwark_types::{
    borrower_id::{IdSchemes, canonicalize_id, reduce_key_text},
    ids::{BankId, Digest, JobId},
    keys::{PrfKey, RootSecret},
    topology::ClusterSettings,
};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

/// Hashes IDs under one root secret and one declaration of schemes.
pub struct BorrowerHasher {
    key: PrfKey,
    schemes: IdSchemes,
    /// `None` for free-form IDs.
    format_hash: Option<u32>,
}

impl BorrowerHasher {
    /// Under a pattern without a conversion, every request is refused, and recorded like a free-form ID.
    pub fn new(secret: &RootSecret, settings: &ClusterSettings) -> Self {
        let schemes = settings.get_id_schemes().cloned().unwrap_or_default();
        let encode_schemes = || serde_json::to_vec(&schemes).expect("schemes are serializable");
        Self {
            key: secret.derive_prf_key("bulwark v1 borrower digest"),
            format_hash: (schemes.is_declared()).then(|| xxh3_64(&encode_schemes()) as u32),
            schemes,
        }
    }

    fn derive_digest(&self, text: &str) -> Digest {
        Digest(*self.key.derive_bytes(text.as_bytes()))
    }

    /// Returns the audit line of a contribution. An ID without a canonical form is hashed as it is.
    pub fn build_audit_row(&self, submitter: BankId, job_id: JobId, borrower_id: &str) -> AuditRow {
        let canonical_id = canonicalize_id(borrower_id).unwrap_or(borrower_id.into());
        let derive_key_digests = |key_text: &str| {
            let reduced_text = reduce_key_text(key_text);
            (
                (key_text != canonical_id).then(|| self.derive_digest(key_text)),
                (*reduced_text != key_text).then(|| self.derive_digest(&reduced_text)),
            )
        };
        let (search_digest, reduced_digest) =
            (self.schemes.read_key_text(borrower_id, derive_key_digests)).unwrap_or_default();
        AuditRow {
            submitter,
            job_id,
            borrower_digest: self.derive_digest(&canonical_id),
            spelling_digest: (canonical_id != borrower_id).then(|| self.derive_digest(borrower_id)),
            search_digest,
            reduced_digest,
            format_hash: self.format_hash,
            outcome: Outcome::Contributed,
        }
    }

    /// Lists the distinct digests that the records of `borrower_id` can have, from the canonical one.
    /// They also find those of its other templates, from before the schemes were declared or changed.
    pub fn list_digests(&self, borrower_id: &str) -> Vec<Digest> {
        let schemes = &self.schemes;
        let spellings = (schemes.parse_request(borrower_id))
            .map_or(Vec::new(), |id| schemes.list_spellings(&id));
        let derive_digest = |text: &str| self.derive_digest(text);
        let list_digests = |text: &str| {
            [
                canonicalize_id(text).map(|text| derive_digest(&text)),
                Ok(derive_digest(text)),
                schemes.read_key_text(text, derive_digest),
                IdSchemes::default().read_key_text(text, derive_digest),
            ]
        };
        std::iter::once(borrower_id)
            .chain(spellings.iter().map(|text| text.as_str()))
            .flat_map(list_digests)
            .flatten()
            .unique()
            .collect()
    }
}
