//! A record with the authority's signature, and its encoding.
//!
//! Invariant: every [`SignedRecord`] is valid, and is signed with one of its own `authority_keys`. Whether
//! that key is trusted is for its holder to decide.

use std::{ops::Deref, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zeroize::Zeroizing;

use super::{ClusterRecord, RecordError, RecordId};
use crate::{
    ids::{Digest, PublicKey, compute_sha256},
    keys::is_valid_signature,
};

const SIGNATURE_LABEL: &[u8] = b"bulwark v1 cluster record";

/// The authority's key for signing records.
pub struct AuthorityKey(Ed25519KeyPair);

impl AuthorityKey {
    /// Derives the key from the CA's private key, so that both are backed up and replaced together.
    pub fn derive(ca_private_key: &[u8]) -> Self {
        let seed = blake3::derive_key("bulwark v1 record signing key", ca_private_key);
        let pair = Ed25519KeyPair::from_seed_unchecked(&*Zeroizing::new(seed));
        Self(pair.expect("any 32 bytes are an Ed25519 seed"))
    }

    /// Returns the key that verifies the signatures.
    pub fn get_public_key(&self) -> PublicKey {
        let bytes = self.0.public_key().as_ref().try_into();
        PublicKey(bytes.expect("an Ed25519 key has 32 bytes"))
    }

    /// Signs `record`, which must be valid and list this key.
    pub fn sign_record(&self, record: ClusterRecord) -> Result<SignedRecord, RecordError> {
        let signature = self.0.sign(&build_message(compute_digest(&record)));
        SignedRecord::verify_document(Document {
            record,
            key: self.get_public_key(),
            signature: hex::encode(signature),
        })
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    record: ClusterRecord,
    key: PublicKey,
    /// In hexadecimal.
    signature: String,
}

fn compute_digest(record: &ClusterRecord) -> Digest {
    compute_sha256(&serde_json::to_vec(record).expect("a record has a JSON form"))
}

fn build_message(digest: Digest) -> Vec<u8> {
    [SIGNATURE_LABEL, &digest.0].concat()
}

/// A verified record. It is cheap to clone, and serializes as the string of [`Self::to_json`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedRecord {
    digest: Digest,
    document: Arc<Document>,
}

impl Deref for SignedRecord {
    type Target = ClusterRecord;

    fn deref(&self) -> &ClusterRecord {
        &self.document.record
    }
}

impl SignedRecord {
    fn verify_document(document: Document) -> Result<Self, RecordError> {
        document.record.validate()?;
        let digest = compute_digest(&document.record);
        let signature = hex::decode(&document.signature).unwrap_or_default();
        if !document.record.authority_keys.contains(&document.key)
            || !is_valid_signature(&document.key, &build_message(digest), &signature)
        {
            return Err(RecordError::InvalidSignature);
        }
        let document = document.into();
        Ok(Self { digest, document })
    }

    /// Parses and verifies a record. White space and a byte order mark do not matter.
    pub fn from_json(text: &str) -> Result<Self, RecordError> {
        let document = serde_json::from_str(text.trim_start_matches('\u{feff}'));
        Self::verify_document(document.map_err(|error| RecordError::Malformed(error.to_string()))?)
    }

    /// Returns the form that files, messages and logs have.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&*self.document).expect("a record has a JSON form") + "\n"
    }

    /// Returns the record's revision and digest.
    pub fn get_id(&self) -> RecordId {
        let (revision, digest) = (self.revision, self.digest);
        RecordId { revision, digest }
    }

    /// Returns whether `id` names this record, one of its ancestors, or none.
    pub fn includes_record(&self, id: RecordId) -> bool {
        id == self.get_id()
            || id == RecordId::default()
            || self.ancestors.get(&id.revision) == Some(&id.digest)
    }

    /// Returns the unsigned record with the same facts that follows this one as `revision`.
    pub fn build_successor(&self, revision: u64) -> ClusterRecord {
        let mut record = self.document.record.clone();
        record.ancestors.insert(self.revision, self.digest);
        record.revision = revision;
        record
    }

    /// Checks that this record is signed with a key that the `installed` one lists.
    pub fn check_key(&self, installed: &Self) -> Result<(), RecordError> {
        let key = self.document.key;
        (installed.authority_keys.contains(&key).then_some(())).ok_or(RecordError::UnknownKey(key))
    }

    /// Checks that this record belongs to the cluster of `held`.
    pub fn check_cluster(&self, held: &Self) -> Result<(), RecordError> {
        let (found, expected) = (self.cluster_id, held.cluster_id);
        ((found == expected).then_some(())).ok_or(RecordError::OtherCluster { found, expected })
    }

    /// Checks that this record may replace `held`. It does not check the signing key.
    pub fn check_successor(&self, held: &Self) -> Result<(), RecordError> {
        self.check_cluster(held)?;
        let is_descendant =
            self.includes_record(held.get_id()) || self.abandoned_records.contains(&held.digest);
        if !is_descendant || self.revision <= held.revision {
            return Err(RecordError::Fork {
                revision: self.revision,
                held_revision: held.revision,
            });
        }
        self.check_histories(held)
    }

    /// Returns whichever of this record and `other` succeeds the other. It does not check the signing key.
    pub fn select_newer<'a>(&'a self, other: &'a Self) -> Result<&'a Self, RecordError> {
        other.check_cluster(self)?;
        if self.includes_record(other.get_id()) || self.abandoned_records.contains(&other.digest) {
            return Ok(self);
        }
        other.check_successor(self).map(|()| other)
    }
}

impl Serialize for SignedRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_json())
    }
}

impl<'de> Deserialize<'de> for SignedRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_json(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
