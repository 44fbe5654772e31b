//! The keyed hashes under which the audit log records a borrower ID.

use bulwark_types::{
    borrower_id::{IdSchemes, canonicalize_id},
    ids::Digest,
};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;
use zeroize::Zeroizing;

use crate::agent::Agent;

pub struct BorrowerDigests {
    pub canonical: Digest,
    /// Of the ID as submitted, unless that is canonical.
    pub spelling: Option<Digest>,
    /// Of the key text, which selects the query budget.
    pub search: Digest,
    /// Of the reduced key text, unless that is the key text.
    pub reduced: Option<Digest>,
    pub format_hash: Option<u32>,
}

impl BorrowerDigests {
    /// An ID without a canonical form is hashed as it is.
    pub fn derive(agent: &Agent, borrower_id: &str) -> Self {
        let canonical_id = canonicalize_id(borrower_id).unwrap_or(borrower_id.into());
        let canonical = agent.derive_borrower_digest(&canonical_id);
        let schemes = get_schemes(agent);
        let derive_key_digests = |_, key_text: &str| {
            let reduced_text = reduce_key_text(key_text);
            (
                agent.derive_borrower_digest(key_text),
                (*reduced_text != key_text).then(|| agent.derive_borrower_digest(&reduced_text)),
            )
        };
        let (search, reduced) =
            (schemes.parse_cell_with(borrower_id, derive_key_digests)).unwrap_or((canonical, None));
        Self {
            canonical,
            spelling: (canonical_id != borrower_id)
                .then(|| agent.derive_borrower_digest(borrower_id)),
            search,
            reduced,
            format_hash: hash_schemes(&schemes),
        }
    }

    /// Lists the distinct digests that the records of `borrower_id` can have, from the canonical one.
    /// They also find those of its other templates, from before the schemes were declared or changed.
    pub fn list_distinct(agent: &Agent, borrower_id: &str) -> Vec<Digest> {
        let schemes = get_schemes(agent);
        let spellings = (schemes.parse_request(borrower_id))
            .map_or(Vec::new(), |id| schemes.list_spellings(&id));
        let derive_digest = |text: &str| agent.derive_borrower_digest(text);
        let list_digests = |text: &str| {
            [
                canonicalize_id(text).map(|text| derive_digest(&text)),
                Ok(derive_digest(text)),
                schemes.parse_cell_with(text, |_, text| derive_digest(text)),
                IdSchemes::default().parse_cell_with(text, |_, text| derive_digest(text)),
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

/// Under a pattern without a conversion, every request is refused, and recorded like a free-form ID.
fn get_schemes(agent: &Agent) -> IdSchemes {
    (agent.get_topology().settings.get_id_schemes().cloned()).unwrap_or_default()
}

/// Removes what one declaration can require and another ignore: punctuation, and the leading zeros of
/// the first number. The query budget stores a hash of the result.
pub fn reduce_key_text(key_text: &str) -> Zeroizing<String> {
    let (mut reduced, mut has_digit) = (Zeroizing::new(key_text.to_owned()), false);
    reduced.retain(|character| {
        has_digit |= matches!(character, '1'..='9');
        !character.is_ascii_punctuation() && (has_digit || character != '0')
    });
    reduced
}

/// Returns `None` for free-form IDs.
pub fn hash_schemes(schemes: &IdSchemes) -> Option<u32> {
    let encode = || serde_json::to_vec(schemes).expect("schemes are serializable");
    schemes.is_declared().then(|| xxh3_64(&encode()) as u32)
}
