//! The agent's side of sealing.

mod batch;

use std::{array, collections::BTreeMap};

use bulwark_mpc::seeded_sharing::{OWN_SEED_COUNT, SEED_COUNT, Seed};
use bulwark_programs::loan;
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::{
    VALUE_COUNT,
    application::{CandidateShares, encode_application},
    envelope::Binding,
    position::{append_section, get_section_length},
    seed_prefix::SeedSource,
    seed_table::{MasterSeed, compute_table_digest, shorten_digest},
    share_keys::{KeyContext, ShareKeys},
};
use bulwark_types::{
    GROUP_SIZE,
    application::Application,
    batch::MAX_ROW_COUNT,
    book::BookClaim,
    ids::{BankId, GroupId, PublicKey, SeedTableId, ShardId, WorkerId},
    job::{JobHeader, SealedInput},
    keys::{AgreementKey, RootSecret},
    topology::Topology,
};

/// A job's candidates are not groups to which a bank may seal its shares.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The header does not name one or two distinct candidates.
    #[error("a job must have one or two distinct candidate groups")]
    InvalidCandidates,
    /// The bank's topology does not have the group in the job's shard.
    #[error("candidate group {0} is not in the job's shard in this bank's topology")]
    UnknownGroup(GroupId),
    /// A batch has no row or too many, or the caller's values are not one for each row.
    #[error("a batch must have 1 to {MAX_ROW_COUNT} rows, and one value for each")]
    InvalidRowCount,
    /// The topology holds a sealing key of small order.
    #[error("the sealing_key of worker:{}:{} is invalid", .0.group, .0.member)]
    InvalidSealingKey(WorkerId),
}

/// Shares, encrypts and authenticates one bank's inputs. It has only caches, so a bank can have several.
pub struct Sealer {
    bank: BankId,
    bank_key: AgreementKey,
    verifying_key: PublicKey,
    groups: BTreeMap<GroupId, GroupKeys>,
}

/// The keys of one group, by member index, and the bank's row of its seed table.
struct GroupKeys {
    sealing_keys: [PublicKey; GROUP_SIZE],
    share_keys: Vec<ShareKeys>,
    table: Option<(SeedTableId, Zeroizing<[MasterSeed; SEED_COUNT]>)>,
}

impl GroupKeys {
    /// Returns the table `reported_id` if this bank has derived it, and otherwise records.
    fn select_source<'a>(
        &'a self,
        reported_id: Option<SeedTableId>,
        deal_seed: &'a dyn Fn(usize, Seed) -> Seed,
    ) -> SeedSource<'a> {
        match &self.table {
            Some((id, seeds)) if reported_id == Some(*id) => SeedSource::Table(*id, seeds),
            _ => SeedSource::Records(deal_seed),
        }
    }

    /// Derives the table of `topology` if that is `reported_id`. A table stays valid for as long as the
    /// group reports it and has these `sealing_keys`, whichever other keys change.
    fn update_table(&mut self, topology: &Topology, group: GroupId, reported_id: SeedTableId) {
        if self
            .table
            .as_ref()
            .is_some_and(|(id, _)| *id == reported_id)
        {
            return;
        }
        let table_digest = compute_table_digest(topology, group);
        let derive_master_seed = |index| {
            let keys: &ShareKeys = &self.share_keys[index / OWN_SEED_COUNT];
            keys.derive_master_seed(&table_digest, index % OWN_SEED_COUNT)
        };
        if shorten_digest(&table_digest) == reported_id {
            self.table = Some((
                reported_id,
                Zeroizing::new(array::from_fn(derive_master_seed)),
            ));
        }
    }
}

impl Sealer {
    /// Creates the sealer of `bank`.
    pub fn new(bank: BankId, secret: &RootSecret) -> Self {
        Self {
            bank,
            bank_key: secret.derive_bank_agreement_key(),
            verifying_key: secret.derive_verifying_key(),
            groups: BTreeMap::new(),
        }
    }

    /// Returns the key with which workers authenticate this sealer's inputs.
    pub fn get_verifying_key(&self) -> PublicKey {
        self.verifying_key
    }

    /// Seals `application` and the job's verdict masks, both shared with keys that derive from the
    /// bank's `secret`, and the application's range proofs. Workers accept only the application to which
    /// `header` commits. `get_table_id` is as for [`Self::seal_position`].
    pub fn seal_application(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        application: &Application,
        secret: &RootSecret,
        get_table_id: impl Fn(GroupId) -> Option<SeedTableId>,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedInput, SealError> {
        let request_key = secret.derive_request_key(header);
        let verdict_key = secret.derive_verdict_key(header);
        let table_ids = self.prepare_keys(topology, header, get_table_id)?;
        let binding = Binding::for_range_proof(header);
        let [first, second, _] = loan::list_proven_values(application.list_amounts());
        let range_proofs = [first, second].map(|values| {
            self.seal_sections(&table_ids, &binding, values, rng, &|_, seed| seed)
                .0
        });
        let candidates = Vec::from_iter(header.candidates.iter().map(|&group| CandidateShares {
            member_keys: &self.groups[&group].share_keys,
            amounts: request_key.share_amounts(application, group),
            masks: array::from_fn(|attempt| verdict_key.derive_mask(group, attempt as u8)),
        }));
        Ok(encode_application(
            &Binding::for_application(header),
            &candidates,
            &range_proofs.concat(),
            rng,
        ))
    }

    /// Seals `[balance, variable_rate_balance, monthly_payment]` with a range proof. Neither the
    /// length nor the time depends on `values`, even if they are out of range.
    ///
    /// `get_table_id` returns the seed table that a group has reported. Unless this bank has derived the
    /// same one, the position carries the group's seeds. A wrong answer can fail the job, and reveals nothing.
    pub fn seal_position(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        values: [u64; VALUE_COUNT],
        get_table_id: impl Fn(GroupId) -> Option<SeedTableId>,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedInput, SealError> {
        self.seal_position_with_claim(topology, header, values, None, get_table_id, rng)
    }

    /// Like [`Self::seal_position`], and names the book from which `values` are.
    pub fn seal_position_with_claim(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        values: [u64; VALUE_COUNT],
        claim: Option<BookClaim>,
        get_table_id: impl Fn(GroupId) -> Option<SeedTableId>,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedInput, SealError> {
        let table_ids = self.prepare_keys(topology, header, get_table_id)?;
        let binding = Binding::for_position(header).with_claim(claim);
        let sections = self.seal_sections(&table_ids, &binding, values, rng, &|_, seed| seed);
        Ok(match claim {
            Some(claim) => SealedInput([&claim.encode_prefix(), &sections.0[..]].concat().into()),
            None => sections,
        })
    }

    /// Seals a position, and sends each member `deal_seed(member, seed)` for each seed that is not its own.
    pub fn seal_position_with_seeds(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        values: [u64; VALUE_COUNT],
        rng: &mut impl CryptoRng,
        deal_seed: impl Fn(usize, Seed) -> Seed,
    ) -> Result<SealedInput, SealError> {
        let table_ids = self.prepare_keys(topology, header, |_| None)?;
        let binding = Binding::for_position(header);
        Ok(self.seal_sections(&table_ids, &binding, values, rng, &deal_seed))
    }

    /// Seals one section for each candidate in `table_ids`, which [`Self::prepare_keys`] returned.
    fn seal_sections(
        &self,
        table_ids: &[(GroupId, Option<SeedTableId>)],
        binding: &Binding,
        values: [u64; VALUE_COUNT],
        rng: &mut impl CryptoRng,
        deal_seed: &dyn Fn(usize, Seed) -> Seed,
    ) -> SealedInput {
        let mut envelope = Vec::with_capacity(table_ids.len() * get_section_length(true));
        for (group, reported_id) in table_ids {
            let keys = &self.groups[group];
            let source = keys.select_source(*reported_id, deal_seed);
            let nonce = rng.random();
            append_section(
                &mut envelope,
                &keys.share_keys,
                source,
                binding,
                &nonce,
                values,
            );
        }
        SealedInput(envelope.into())
    }

    /// Validates the header's candidates, makes `self.groups` ready for them, and returns each with
    /// its reported table.
    fn prepare_keys(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        get_table_id: impl Fn(GroupId) -> Option<SeedTableId>,
    ) -> Result<Vec<(GroupId, Option<SeedTableId>)>, SealError> {
        // A repeated candidate would use one pad twice.
        match header.candidates[..] {
            [_] => {}
            [first, second] if first != second => {}
            _ => return Err(SealError::InvalidCandidates),
        }
        let table_ids = Vec::from_iter(
            header
                .candidates
                .iter()
                .map(|&group| (group, get_table_id(group))),
        );
        let shard = topology.get_job_shard(header.job_id);
        for &(group, reported_id) in &table_ids {
            self.prepare_group(topology, shard, group, reported_id)?;
        }
        Ok(table_ids)
    }

    /// Returns the keys of `group`, which must be in `shard`, with the table `reported_id` if it can be derived.
    fn prepare_group(
        &mut self,
        topology: &Topology,
        shard: ShardId,
        group: GroupId,
        reported_id: Option<SeedTableId>,
    ) -> Result<&GroupKeys, SealError> {
        let entry = (topology.groups.get(&group))
            .filter(|entry| entry.shard == shard)
            .ok_or(SealError::UnknownGroup(group))?;
        let sealing_keys = entry.members.each_ref().map(|worker| worker.sealing_key);
        if (self.groups.get(&group)).is_none_or(|keys| keys.sealing_keys != sealing_keys) {
            let keys = self.derive_group_keys(group, sealing_keys)?;
            self.groups.insert(group, keys);
        }
        let keys = self.groups.get_mut(&group).expect("the group has keys");
        // A table has the seeds of the key in the bank's entry, not those of its other key in a rotation.
        if let Some(id) = reported_id
            && topology.list_verifying_keys(self.bank).next() == Some(self.verifying_key)
        {
            keys.update_table(topology, group, id);
        }
        Ok(keys)
    }

    fn derive_group_keys(
        &self,
        group: GroupId,
        sealing_keys: [PublicKey; GROUP_SIZE],
    ) -> Result<GroupKeys, SealError> {
        let agree_on_keys = |(member, sealing_key)| {
            let worker = WorkerId { group, member };
            let context = KeyContext {
                bank: self.bank,
                verifying_key: self.verifying_key,
                worker,
                sealing_key,
            };
            (context.agree_as_bank(&self.bank_key)).ok_or(SealError::InvalidSealingKey(worker))
        };
        Ok(GroupKeys {
            sealing_keys,
            share_keys: ((0..).zip(sealing_keys).map(agree_on_keys)).collect::<Result<_, _>>()?,
            table: None,
        })
    }
}
