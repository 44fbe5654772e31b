//! The worker's side of sealing.

use std::collections::{BTreeMap, HashMap};

use bulwark_mpc::seeded_sharing::{MEMBER_SEED_COUNT, Seed};
use zeroize::Zeroizing;

use super::{
    envelope::Binding,
    seed_prefix::SeedPrefix,
    seed_table::SeedTables,
    share_keys::{KeyContext, ShareKeys},
};
use bulwark_types::{
    ids::{BankId, Digest, PublicKey, WorkerId},
    keys::{AgreementKey, RootSecret},
    record::ClusterRecord,
    topology::Topology,
};

/// Why a worker has no shares of an input.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnsealError {
    /// The input is malformed, its MAC is wrong, or a share of the application
    /// or of a mask contradicts its commitment or proof.
    #[error("the input of {0} is invalid")]
    Invalid(BankId),
    /// This worker cannot read the input, though other members may: it was sealed to the key of a
    /// replaced worker, or under a key that is not the bank's in this worker's topology.
    #[error("the input of {0} is not readable by this worker")]
    Unreadable(BankId),
    /// The topology lacks the bank, or has retired the key that authenticates the input. That says
    /// nothing against the input.
    #[error("the input of {0} needs a key that is not in this worker's topology")]
    MissingKey(BankId),
    /// The input is authentic, and sealed for a seed table that this worker has lost.
    #[error("the input of {0} needs a seed table that this worker lacks")]
    MissingTable(BankId),
}

/// The parts of an input from which a member gets its seeds.
pub(crate) struct SeedRequest<'a> {
    pub(crate) bank: BankId,
    pub(crate) binding: &'a Binding,
    pub(crate) prefix: SeedPrefix<'a>,
    /// A hash of `binding` and of the whole input without its MACs.
    pub(crate) body_digest: Digest,
    pub(crate) mac: &'a [u8],
}

/// What a member has of an authentic input.
pub(crate) struct MemberSeeds<'a> {
    pub(crate) seeds: Zeroizing<[Seed; MEMBER_SEED_COUNT]>,
    pub(crate) context: Digest,
    pub(crate) keys: &'a ShareKeys,
}

/// Authenticates and decrypts the inputs that are sealed to one worker.
pub struct Unsealer {
    worker: WorkerId,
    sealing_key: AgreementKey,
    /// By bank and verifying key. `None` if that key is invalid.
    share_keys: HashMap<(BankId, PublicKey), Option<ShareKeys>>,
    key_retirements: BTreeMap<PublicKey, u64>,
}

impl Unsealer {
    /// Creates the unsealer of `worker`.
    pub fn new(worker: WorkerId, secret: &RootSecret) -> Self {
        Self {
            worker,
            sealing_key: secret.derive_agreement_key(),
            share_keys: HashMap::new(),
            key_retirements: BTreeMap::new(),
        }
    }

    /// Takes the revisions at which `record` retires banks' keys.
    pub fn set_record(&mut self, record: &ClusterRecord) {
        self.key_retirements.clone_from(&record.key_retirements);
    }

    /// Authenticates an input, and returns this member's seeds.
    pub(crate) fn read_seeds(
        &mut self,
        topology: &Topology,
        tables: &SeedTables,
        admission_revision: u64,
        request: SeedRequest,
    ) -> Result<MemberSeeds<'_>, UnsealError> {
        let SeedRequest {
            bank,
            binding,
            prefix,
            body_digest,
            mac,
        } = request;
        let member = usize::from(self.worker.member);
        let keys = self.select_share_keys(topology, bank, &body_digest, mac, admission_revision)?;
        let context = binding.compute_digest(prefix.bytes);
        let seeds = match prefix.table_id {
            Some(id) => tables.derive_seeds(id, bank, &context),
            None => prefix.decrypt_seeds(member, keys, binding),
        };
        match (seeds, keys.is_valid_mac(&body_digest, mac)) {
            (Some(seeds), true) => Ok(MemberSeeds {
                seeds,
                context,
                keys,
            }),
            (Some(_), false) => Err(UnsealError::Invalid(bank)),
            (None, true) if prefix.table_id.is_some() => Err(UnsealError::MissingTable(bank)),
            (None, _) => Err(UnsealError::Unreadable(bank)),
        }
    }

    /// Returns the keys of the bank's entry, unless `mac` is from its other key in a rotation or a retired one.
    fn select_share_keys(
        &mut self,
        topology: &Topology,
        bank: BankId,
        body_digest: &Digest,
        mac: &[u8],
        admission_revision: u64,
    ) -> Result<&ShareKeys, UnsealError> {
        let mut current_keys = topology.list_unsealing_keys(bank);
        let entry_key = current_keys.next();
        let retired_keys = topology.retired_keys.get(&bank).into_iter().flatten();
        let other_key = current_keys.chain(retired_keys.copied()).find(|&key| {
            self.get_share_keys(bank, key)
                .is_ok_and(|keys| keys.is_valid_mac(body_digest, mac))
        });
        // The record is reloaded apart from the topology, which has retired the key at the latest.
        let is_accepted = |key: &PublicKey| {
            topology
                .list_unsealing_keys(bank)
                .any(|other| other == *key)
                || admission_revision < *self.key_retirements.get(key).unwrap_or(&topology.revision)
        };
        let key = other_key.or(entry_key).filter(is_accepted);
        self.get_share_keys(bank, key.ok_or(UnsealError::MissingKey(bank))?)
    }

    pub(crate) fn get_share_keys(
        &mut self,
        bank: BankId,
        verifying_key: PublicKey,
    ) -> Result<&ShareKeys, UnsealError> {
        let context = KeyContext {
            bank,
            verifying_key,
            worker: self.worker,
            sealing_key: self.sealing_key.public_key,
        };
        let keys = self
            .share_keys
            .entry((bank, verifying_key))
            .or_insert_with(|| context.agree_as_worker(&self.sealing_key));
        keys.as_ref().ok_or(UnsealError::Invalid(bank))
    }
}
