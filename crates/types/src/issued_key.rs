//! An idempotency key that an agent has drawn, and that proves a lower bound on its own age.
//!
//! A key that a client chooses can be older than every slot move, so its job can be at any previous owner of its slot.
//! An issued key names a revision of the cluster record, under the bank's MAC.
//!
//! Invariant: an agent routes an issued key only under a record that includes the named one. So no owner from before
//! that revision ever admits the key, and none has to be asked. See `journal/shard-outage.md`.

use rand::CryptoRng;

use crate::{
    ids::JobId,
    keys::RootSecret,
    record::{RecordId, SignedRecord},
};

const PREFIX: &str = "bwk1-";
const DIGEST_PREFIX_LENGTH: usize = 8;
const NONCE_LENGTH: usize = 16;
const CONTENT_LENGTH: usize = size_of::<u64>() + DIGEST_PREFIX_LENGTH + NONCE_LENGTH;
const MAC_LENGTH: usize = 12;

/// The record that an issued key names. The default names none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct KeyOrigin {
    /// The record's revision.
    pub revision: u64,
    /// Tells two branches apart.
    digest_prefix: [u8; DIGEST_PREFIX_LENGTH],
}

/// What routing needs of an idempotency key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DerivedKey {
    /// The key's submission ID at the first owner of its slot.
    pub id: JobId,
    /// A record that is older than the key, if an agent has issued that.
    pub origin: Option<KeyOrigin>,
}

fn format_key(secret: &RootSecret, content: &[u8]) -> String {
    let mac = secret.derive_bytes("bulwark v6 issued key", content);
    let (content, mac) = (hex::encode(content), hex::encode(&mac[..MAC_LENGTH]));
    format!("{PREFIX}{content}{mac}")
}

impl KeyOrigin {
    /// Names `revision` of the branch of `record`, if that has it.
    pub fn find(record: &SignedRecord, revision: u64) -> Option<Self> {
        let digest = match record.get_id() {
            _ if revision == 0 => RecordId::default().digest,
            id if id.revision == revision => id.digest,
            _ => *record.ancestors.get(&revision)?,
        };
        Some(Self {
            revision,
            digest_prefix: *digest.0.first_chunk()?,
        })
    }

    /// Returns whether `record` is the named one or a successor.
    pub fn is_included_in(self, record: &SignedRecord) -> bool {
        Self::find(record, self.revision) == Some(self)
    }

    /// Returns a new key with this origin.
    pub fn draw_key(self, secret: &RootSecret, rng: &mut impl CryptoRng) -> String {
        let mut nonce = [0; NONCE_LENGTH];
        rng.fill_bytes(&mut nonce);
        let revision = self.revision.to_be_bytes();
        format_key(
            secret,
            &[&revision[..], &self.digest_prefix, &nonce].concat(),
        )
    }

    /// Returns the origin of `key`, if [`Self::draw_key`] has returned exactly these bytes under `secret`.
    fn verify_key(secret: &RootSecret, key: &[u8]) -> Option<Self> {
        let text = (key.strip_prefix(PREFIX.as_bytes())?).get(..2 * CONTENT_LENGTH)?;
        let content = hex::decode(text).ok()?;
        let expected_key = format_key(secret, &content);
        aws_lc_rs::constant_time::verify_slices_are_equal(expected_key.as_bytes(), key).ok()?;
        let (revision, rest) = content.split_first_chunk()?;
        Some(Self {
            revision: u64::from_be_bytes(*revision),
            digest_prefix: *rest.first_chunk()?,
        })
    }
}

impl DerivedKey {
    /// Derives the ID of the bank's `idempotency_key`. A key without a valid MAC is an ordinary one.
    pub fn new(secret: &RootSecret, idempotency_key: &[u8]) -> Self {
        Self {
            id: secret.derive_job_id(idempotency_key),
            origin: KeyOrigin::verify_key(secret, idempotency_key),
        }
    }

    /// Returns whether an agent of the bank has drawn the key.
    pub fn is_issued(&self) -> bool {
        self.origin.is_some()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::testing::{build_first_record, generate_topology, revise_record};

    #[test]
    fn only_the_unchanged_key_of_the_same_bank_has_an_origin() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let record = build_first_record(&generate_topology(5, 1, rng).0);
        let origin = KeyOrigin::find(&record, record.revision).unwrap();
        let [mut secret, other_secret] = [(); 2].map(|()| RootSecret::generate(rng));
        let key = origin.draw_key(&secret, rng);
        assert_ne!(origin.draw_key(&secret, rng), key);
        let next_key = secret.prepare_next_version(rng);
        secret.activate_version(next_key);
        let get_origin = |secret, key: &str| DerivedKey::new(secret, key.as_bytes()).origin;
        assert_eq!(get_origin(&secret, &key), Some(origin));
        assert_eq!(get_origin(&other_secret, &key), None);
        let replace_character = |index| {
            let character = if &key[index..=index] == "0" { 1 } else { 0 };
            format!("{}{character}{}", &key[..index], &key[index + 1..])
        };
        let uppercase_key = PREFIX.to_owned() + &key[PREFIX.len()..].to_uppercase();
        let changed_keys = (0..key.len()).map(replace_character);
        for key in changed_keys.chain([key.clone() + "0", uppercase_key, PREFIX.into()]) {
            assert_eq!(get_origin(&secret, &key), None, "{key}");
        }
    }

    #[test]
    fn neither_an_older_record_nor_another_branch_includes_an_origin() {
        let first =
            build_first_record(&generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).0);
        let second = revise_record(&first, |_| {});
        let third = revise_record(&second, |_| {});
        let fork = revise_record(&first, |next| next.settings.fee_cents += 1);
        let origin = KeyOrigin::find(&third, second.revision).unwrap();
        let records = [&first, &second, &third, &fork];
        assert_eq!(
            records.map(|record| origin.is_included_in(record)),
            [false, true, true, false]
        );
        assert!(KeyOrigin::default().is_included_in(&first));
    }
}
