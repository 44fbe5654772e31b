//! The keyed hashes under which the audit log records a borrower ID.

use bulwark_types::{
    borrower_id::{BorrowerId, BorrowerIdFormat, IdKey, canonicalize_id},
    ids::Digest,
};
use xxhash_rust::xxh3::xxh3_64;
use zeroize::Zeroizing;

use crate::agent::Agent;

pub struct BorrowerDigests {
    pub canonical: Digest,
    /// Of the ID as submitted, unless that is canonical.
    pub spelling: Option<Digest>,
    /// Of the search key, which selects the query budget.
    pub search: Digest,
    /// Of the reduced search key, unless that is the search key.
    pub reduced: Option<Digest>,
    pub format_hash: Option<u32>,
}

impl BorrowerDigests {
    /// An ID without a canonical form is hashed as it is.
    pub fn derive(agent: &Agent, borrower_id: &str) -> Self {
        let canonical_id = canonicalize_id(borrower_id).unwrap_or(borrower_id.into());
        let canonical = agent.derive_borrower_digest(&canonical_id);
        let topology = agent.get_topology();
        let format = topology.settings.borrower_id_format.as_ref();
        let (search, reduced) =
            derive_key_digests(agent, borrower_id, format).unwrap_or((canonical, None));
        Self {
            canonical,
            spelling: (canonical_id != borrower_id)
                .then(|| agent.derive_borrower_digest(borrower_id)),
            search,
            reduced,
            format_hash: format.map(hash_format),
        }
    }

    /// Lists the distinct digests that the records of `borrower_id` can have, from the canonical one.
    /// They also find those from before a format was declared, and those of its ambiguous IDs.
    pub fn list_distinct(agent: &Agent, borrower_id: &str) -> Vec<Digest> {
        let Self {
            canonical,
            spelling,
            search,
            ..
        } = Self::derive(agent, borrower_id);
        let undeclared = derive_key_digests(agent, borrower_id, None).map(|(search, _)| search);
        let mut digests = vec![canonical];
        let topology = agent.get_topology();
        let format = topology.settings.borrower_id_format.as_ref();
        let ambiguous = (BorrowerId::parse(borrower_id, format).into_iter())
            .flat_map(|id| id.list_ambiguous_keys(format))
            .map(|key| derive_key_digest(agent, &key));
        for digest in [spelling, Some(search), undeclared]
            .into_iter()
            .flatten()
            .chain(ambiguous)
        {
            if !digests.contains(&digest) {
                digests.push(digest);
            }
        }
        digests
    }
}

/// Returns the digests `search` and `reduced`, or `None` if `borrower_id` is invalid under `format`.
fn derive_key_digests(
    agent: &Agent,
    borrower_id: &str,
    format: Option<&BorrowerIdFormat>,
) -> Option<(Digest, Option<Digest>)> {
    let (key, mut buffer) = (
        IdKey::parse(borrower_id, format).ok()?,
        Zeroizing::new(Vec::new()),
    );
    let search_key = key.build_search_key(&mut buffer);
    let reduced_key = reduce_search_key(search_key);
    let reduced = (*reduced_key != search_key).then(|| derive_key_digest(agent, &reduced_key));
    Some((derive_key_digest(agent, search_key), reduced))
}

/// Removes what one format can require and another ignore: punctuation, and the leading zeros of the
/// first number. The query budget stores a hash of the result.
pub fn reduce_search_key(search_key: &[u8]) -> Zeroizing<Vec<u8>> {
    let (mut reduced, mut has_digit) = (Zeroizing::new(search_key.to_vec()), false);
    reduced.retain(|&byte| {
        has_digit |= matches!(byte, b'1'..=b'9');
        !byte.is_ascii_punctuation() && (has_digit || byte != b'0')
    });
    reduced
}

pub fn hash_format(format: &BorrowerIdFormat) -> u32 {
    xxh3_64(&serde_json::to_vec(format).expect("a format is serializable")) as u32
}

pub fn derive_key_digest(agent: &Agent, search_key: &[u8]) -> Digest {
    let text = str::from_utf8(search_key).expect("only ASCII bytes are removed or replaced");
    agent.derive_borrower_digest(text)
}
