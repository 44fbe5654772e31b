//! A row's borrower passes through the leader, and exactly the asked banks may read it.
//!
//! The salt, the submitter's [`IdReading`] and the IDs are encrypted once, under a random key of the row. That key
//! is wrapped for each bank with a pad: the keyed hash, under the two banks' static keys, of the row's fields and the ciphertext.
//!
//! Invariant: a bank accepts a borrower only from the row's submitter, and only for that row. Any other
//! sender, row or ciphertext gives another pad, and so a plaintext that fails `borrower_commitment`. That check
//! also replaces an authentication tag, and unlike a tag it makes all banks read the same IDs.

use std::{array, collections::BTreeMap};

use bulwark_mpc::SecretBuffer;
use bulwark_types::{
    batch::{BatchHeader, BatchRow, EncryptedBorrower, WrappedKey},
    borrower_id::IdReading,
    ids::{BankId, Digest, PublicKey, compute_joined_sha256, compute_sha256},
    job::JobHeader,
    keys::{AgreementKey, RootSecret, convert_verifying_key},
    subject::BorrowerSalt,
    topology::Topology,
    wire,
};
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::{
    row_plaintext::{DecryptError, RowFields, build_plaintext, split_ids, strip_padding},
    share_keys::apply_xor,
};

/// The IDs are padded to a multiple of this many bytes, so that usual IDs have one length.
const PADDING_STEP: usize = 64;

type RowKey = [u8; 16];

/// What a contributor reads of a row's borrower.
pub struct BorrowerPlaintext {
    /// Opens the row's `borrower_commitment`.
    pub salt: BorrowerSalt,
    /// How the submitter's schemes read `ids`.
    pub reading: IdReading,
    /// As they were submitted.
    pub ids: Zeroizing<Vec<String>>,
}

/// This bank's part in a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Submitter,
    Contributor,
}

/// The key of one submitter and one contributor, in that direction.
struct PairKey {
    id: [u8; 4],
    key: Zeroizing<[u8; 32]>,
}

impl PairKey {
    /// Wraps or unwraps `row_key`.
    fn apply_pad(&self, envelope_digest: &Digest, row_key: &RowKey) -> RowKey {
        let pad = blake3::keyed_hash(&self.key, &envelope_digest.0);
        array::from_fn(|index| row_key[index] ^ pad.as_bytes()[index])
    }
}

/// Encrypts one bank's borrowers, and decrypts those of others. It has only caches, so a bank can have several.
pub struct BorrowerCipher {
    bank: BankId,
    secret: RootSecret,
    /// Of every version of `secret`, the one in use first.
    own_keys: Vec<(PublicKey, AgreementKey)>,
    /// By the other bank, this bank's role, the index in `own_keys` and the other bank's key. `None` if
    /// that key is invalid.
    pair_keys: BTreeMap<(BankId, Role, usize, PublicKey), Option<PairKey>>,
}

fn hash_envelope(fields: &RowFields, ciphertext: &[u8]) -> Digest {
    let mut bytes = fields.encode();
    bytes.extend_from_slice(ciphertext);
    compute_sha256(&bytes)
}

fn derive_keystream(row_key: &RowKey, length: usize) -> SecretBuffer<u8> {
    let mut keystream = SecretBuffer::new(length);
    let mut hasher = blake3::Hasher::new_keyed(b"bulwark v6 borrower ID keystream");
    hasher.update(row_key).finalize_xof().fill(&mut keystream);
    keystream
}

impl BorrowerCipher {
    /// Creates the cipher of `bank`.
    pub fn new(bank: BankId, secret: &RootSecret) -> Self {
        Self {
            bank,
            secret: secret.clone(),
            own_keys: secret.list_bank_agreement_keys().collect(),
            pair_keys: BTreeMap::new(),
        }
    }

    /// Encrypts the `borrower_ids` of the bank's job `header`, and wraps the key for each asked bank, in
    /// ascending order. `hold_id` only selects the salt. A bank that `topology` lacks gets [`WrappedKey::ABSENT`].
    ///
    /// # Panics
    /// If `header` has no subject, or the joined IDs are too long for [`EncryptedBorrower::MAX_LENGTH`].
    pub fn encrypt_borrowers(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        borrower_ids: &[String],
        hold_id: Option<&str>,
        rng: &mut impl CryptoRng,
    ) -> (EncryptedBorrower, Vec<WrappedKey>) {
        let salt = self.secret.derive_request_key(header).derive_salt(hold_id);
        let reading = (topology.settings.parse_applicants(borrower_ids))
            .map_or(IdReading::default(), |ids| IdReading::new(&ids));
        let mut buffer = build_plaintext(
            &Zeroizing::new([&salt.0[..], &reading.0].concat()),
            borrower_ids.iter().map(String::as_str),
            PADDING_STEP,
        );
        let row_key = Zeroizing::new(rng.random());
        let keystream = derive_keystream(&row_key, buffer.len());
        apply_xor(&mut buffer, &keystream);
        let fields = RowFields::from_job(header).expect("a new job has a subject");
        let envelope_digest = hash_envelope(&fields, &buffer);
        let mut asked_banks = [&header.contributors, header.get_missing_contributors()].concat();
        asked_banks.sort_unstable();
        let mut wrap_key = |bank| {
            let peer_key = topology.list_verifying_keys(bank).next()?;
            let pair_key = self.get_pair_key(Role::Submitter, 0, bank, peer_key)?;
            Some(WrappedKey {
                key_id: pair_key.id,
                ciphertext: pair_key.apply_pad(&envelope_digest, &row_key),
            })
        };
        let wrapped_keys =
            (asked_banks.into_iter()).map(|bank| wrap_key(bank).unwrap_or(WrappedKey::ABSENT));
        (EncryptedBorrower(buffer.into()), wrapped_keys.collect())
    }

    /// Returns the IDs to which `row` of `header` commits, as they were submitted. The caller must parse them.
    pub fn decrypt_borrowers(
        &mut self,
        topology: &Topology,
        header: &BatchHeader,
        row: &BatchRow,
        borrower: &EncryptedBorrower,
        key: &WrappedKey,
    ) -> Result<Zeroizing<Vec<String>>, DecryptError> {
        Ok(self
            .decrypt_with_salt(topology, header, row, borrower, key)?
            .ids)
    }

    /// Like [`Self::decrypt_borrowers`], and also returns the salt and the submitter's reading.
    pub fn decrypt_with_salt(
        &mut self,
        topology: &Topology,
        header: &BatchHeader,
        row: &BatchRow,
        borrower: &EncryptedBorrower,
        key: &WrappedKey,
    ) -> Result<BorrowerPlaintext, DecryptError> {
        const SALT_LENGTH: usize = size_of::<BorrowerSalt>();
        const PREFIX_LENGTH: usize = SALT_LENGTH + size_of::<IdReading>();
        if !(PREFIX_LENGTH..=EncryptedBorrower::MAX_LENGTH).contains(&borrower.0.len()) {
            return Err(DecryptError::Invalid);
        }
        let envelope_digest = hash_envelope(&RowFields::from_row(header, row)?, &borrower.0);
        let row_key = (self.unwrap_key(topology, row.submitter, &envelope_digest, key))
            .ok_or(DecryptError::UnknownKey)?;
        let mut plaintext = derive_keystream(&row_key, borrower.0.len());
        apply_xor(&mut plaintext, &borrower.0);
        let list = strip_padding(&plaintext[PREFIX_LENGTH..]);
        if compute_joined_sha256([&plaintext[..SALT_LENGTH], list]) != row.borrower_commitment {
            return Err(DecryptError::Invalid);
        }
        Ok(BorrowerPlaintext {
            salt: BorrowerSalt(array::from_fn(|index| plaintext[index])),
            reading: IdReading(array::from_fn(|index| plaintext[SALT_LENGTH + index])),
            ids: split_ids(list)?,
        })
    }

    /// During a rotation, either bank can have used another key than the other's topology lists first.
    fn unwrap_key(
        &mut self,
        topology: &Topology,
        submitter: BankId,
        envelope_digest: &Digest,
        key: &WrappedKey,
    ) -> Option<Zeroizing<RowKey>> {
        for own_index in 0..self.own_keys.len() {
            for peer_key in topology.list_unsealing_keys(submitter) {
                let pair_key = self.get_pair_key(Role::Contributor, own_index, submitter, peer_key);
                if let Some(pair_key) = pair_key.filter(|pair_key| pair_key.id == key.key_id) {
                    return Some(pair_key.apply_pad(envelope_digest, &key.ciphertext).into());
                }
            }
        }
        None
    }

    fn get_pair_key(
        &mut self,
        role: Role,
        own_index: usize,
        peer: BankId,
        peer_key: PublicKey,
    ) -> Option<&PairKey> {
        let agree_on_key = || {
            let (own_key, agreement_key) = &self.own_keys[own_index];
            let shared_secret =
                agreement_key.agree_on_secret(&convert_verifying_key(&peer_key)?)?;
            let parties = wire::encode(&match role {
                Role::Submitter => [(self.bank, *own_key), (peer, peer_key)],
                Role::Contributor => [(peer, peer_key), (self.bank, *own_key)],
            });
            let material = Zeroizing::new([&shared_secret[..], &parties].concat());
            let id = blake3::derive_key("bulwark v6 borrower key id", &parties);
            Some(PairKey {
                // It is never that of `WrappedKey::ABSENT`.
                id: [id[0] | 1, id[1], id[2], id[3]],
                key: blake3::derive_key("bulwark v6 borrower pair key", &material).into(),
            })
        };
        let entry = self.pair_keys.entry((peer, role, own_index, peer_key));
        entry.or_insert_with(agree_on_key).as_ref()
    }
}
