//! The keyed hashes under which the audit log records a borrower ID.

use bulwark_protocol::{
    borrower_id::{BorrowerIdFormat, IdKey, canonicalize_id},
    ids::Digest,
};
use zeroize::Zeroizing;

use crate::agent::Agent;

pub struct BorrowerDigests {
    pub canonical: Digest,
    /// Of the ID as submitted, unless that is canonical.
    pub spelling: Option<Digest>,
    /// Of the search key, which selects the query budget.
    pub search: Digest,
}

impl BorrowerDigests {
    /// An ID without a canonical form is hashed as it is.
    pub fn derive(agent: &Agent, borrower_id: &str) -> Self {
        let canonical_id = canonicalize_id(borrower_id).unwrap_or(borrower_id.into());
        let canonical = agent.derive_borrower_digest(&canonical_id);
        let topology = agent.get_topology();
        let format = topology.settings.borrower_id_format.as_ref();
        Self {
            canonical,
            spelling: (canonical_id != borrower_id)
                .then(|| agent.derive_borrower_digest(borrower_id)),
            search: derive_search_digest(agent, borrower_id, format).unwrap_or(canonical),
        }
    }

    /// Lists the distinct digests that the records of `borrower_id` can have, from the canonical one.
    /// The last finds those from before a format was declared.
    pub fn list_distinct(agent: &Agent, borrower_id: &str) -> Vec<Digest> {
        let Self {
            canonical,
            spelling,
            search,
        } = Self::derive(agent, borrower_id);
        let undeclared = derive_search_digest(agent, borrower_id, None);
        let mut digests = vec![canonical];
        for digest in [spelling, Some(search), undeclared].into_iter().flatten() {
            if !digests.contains(&digest) {
                digests.push(digest);
            }
        }
        digests
    }
}

/// Returns `None` if `borrower_id` is invalid under `format`.
fn derive_search_digest(
    agent: &Agent,
    borrower_id: &str,
    format: Option<&BorrowerIdFormat>,
) -> Option<Digest> {
    let key = IdKey::parse(borrower_id, format).ok()?;
    Some(derive_key_digest(
        agent,
        key.build_search_key(&mut Zeroizing::new(Vec::new())),
    ))
}

pub fn derive_key_digest(agent: &Agent, search_key: &[u8]) -> Digest {
    let text = str::from_utf8(search_key).expect("only ASCII bytes are removed or replaced");
    agent.derive_borrower_digest(text)
}
