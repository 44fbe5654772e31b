//! The agent's side of sealing.

use std::collections::BTreeMap;

use aws_lc_rs::signature::{Ed25519KeyPair, Signature};
use bulwark_mpc::seeded_sharing::Seed;
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::{
    VALUE_COUNT,
    envelope::{InputKind, Preamble, get_application_length},
    position::{self, PositionView},
    share_keys::{KeyContext, ShareKeys, build_key_message},
};
use crate::{
    GROUP_SIZE, MAX_ATTEMPT_COUNT,
    document::Application,
    ids::{BankId, GroupId, PublicKey, WorkerId},
    job::{JobHeader, SealedInput},
    keys::{AgreementKey, RootSecret, compute_sha256},
    salted_shares::SaltedShares,
    topology::Topology,
    verdict::Mask,
};

/// Envelopes under one temporary key. Keeps the chance of a repeated random nonce below 2^-64.
pub(super) const MAX_ENVELOPES_PER_KEY: u32 = 1 << 16;

/// A job's candidates are not groups to which a bank may seal its shares.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The header does not name one or two distinct candidates.
    #[error("a job must have one or two distinct candidate groups")]
    InvalidCandidates,
    /// The bank's topology does not have the group in the job's shard.
    #[error("candidate group {0} is not in the job's shard in this bank's topology")]
    UnknownGroup(GroupId),
    /// The topology holds a sealing key of small order.
    #[error("the sealing_key of worker:{}:{} is invalid", .0.group, .0.member)]
    InvalidSealingKey(WorkerId),
}

/// Shares, encrypts and authenticates one bank's inputs.
pub struct Sealer {
    bank: BankId,
    signing_key: Ed25519KeyPair,
    sender: Sender,
}

/// A temporary key, and what has been derived from it.
struct Sender {
    key: AgreementKey,
    key_signature: Signature,
    envelope_count: u32,
    groups: BTreeMap<GroupId, GroupKeys>,
}

/// The keys of one group, by member index.
struct GroupKeys {
    sealing_keys: [PublicKey; GROUP_SIZE],
    share_keys: Vec<ShareKeys>,
}

impl Sender {
    fn generate(signing_key: &Ed25519KeyPair, rng: &mut impl CryptoRng) -> Self {
        let key = AgreementKey::from_seed(&Zeroizing::new(rng.random()));
        Self {
            key_signature: signing_key.sign(&build_key_message(&key.public_key)),
            key,
            envelope_count: 0,
            groups: BTreeMap::new(),
        }
    }

    fn draw_preamble(&self, rng: &mut impl CryptoRng) -> Preamble<'_> {
        Preamble {
            sender_key: self.key.public_key,
            key_signature: self.key_signature.as_ref(),
            nonce: rng.random(),
        }
    }

    /// Agrees on keys with the members of `group`, unless those for `sealing_keys` are cached.
    fn update_group_keys(
        &mut self,
        bank: BankId,
        group: GroupId,
        sealing_keys: [PublicKey; GROUP_SIZE],
    ) -> Result<(), SealError> {
        if (self.groups.get(&group)).is_some_and(|keys| keys.sealing_keys == sealing_keys) {
            return Ok(());
        }
        let agree_on_keys = |(member, sealing_key)| {
            let worker = WorkerId { group, member };
            let context = KeyContext {
                bank,
                sender_key: self.key.public_key,
                worker,
                sealing_key,
            };
            (context.agree_on_keys(&self.key, &sealing_key))
                .ok_or(SealError::InvalidSealingKey(worker))
        };
        let keys = GroupKeys {
            sealing_keys,
            share_keys: ((0..).zip(sealing_keys).map(agree_on_keys)).collect::<Result<_, _>>()?,
        };
        self.groups.insert(group, keys);
        Ok(())
    }
}

impl Sealer {
    /// Creates the sealer of `bank`.
    pub fn new(bank: BankId, secret: &RootSecret, rng: &mut impl CryptoRng) -> Self {
        let signing_key = secret.derive_signing_key();
        Self {
            bank,
            sender: Sender::generate(&signing_key, rng),
            signing_key,
        }
    }

    /// Seals `application` and the job's verdict masks, both shared with keys that derive from the
    /// bank's `secret`. Workers accept only the application to which `header` commits.
    pub fn seal_application(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        application: &Application,
        secret: &RootSecret,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedInput, SealError> {
        let request_key = secret.derive_request_key(header);
        let verdict_key = secret.derive_verdict_key(header);
        self.prepare_keys(topology, header, rng)?;
        let sender = &self.sender;
        let binding = InputKind::Application.compute_binding(header);
        let preamble = sender.draw_preamble(rng);
        // The capacity is exact, so no reallocation leaves a copy of a plaintext behind.
        let mut envelope = Vec::with_capacity(get_application_length(header.candidates.len()));
        preamble.append_to(&mut envelope);
        for &group in &header.candidates {
            let amounts = request_key.share_application(application, group);
            let masks: [Mask; MAX_ATTEMPT_COUNT] =
                std::array::from_fn(|attempt| verdict_key.derive_mask(group, attempt as u8));
            let mask_shares = masks.iter().flat_map(|mask| mask.sharing.iter());
            let digests = (amounts.iter().map(SaltedShares::compute_digest))
                .chain(mask_shares.map(SaltedShares::compute_digest));
            envelope.extend(digests.flat_map(|digest| digest.0));
            for (member, keys) in sender.groups[&group].share_keys.iter().enumerate() {
                let start = envelope.len();
                amounts[member].append_to(&mut envelope);
                for mask in &masks {
                    mask.sharing[member].append_to(&mut envelope);
                }
                keys.encrypt_suffix(preamble.nonce, &binding, &mut envelope, start);
            }
        }
        let body_digest = compute_sha256(&envelope);
        for keys in (header.candidates.iter()).flat_map(|group| &sender.groups[group].share_keys) {
            envelope.extend_from_slice(&keys.compute_mac(&binding, &body_digest, &[]));
        }
        Ok(SealedInput(envelope.into()))
    }

    /// Seals `[balance, variable_rate_balance, monthly_payment]` with a range proof. Neither the
    /// length nor the time depends on `values`, even if they are out of range.
    pub fn seal_position(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        values: [u64; VALUE_COUNT],
        rng: &mut impl CryptoRng,
    ) -> Result<SealedInput, SealError> {
        self.seal_position_with_seeds(topology, header, values, rng, |_, seed| seed)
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
        self.prepare_keys(topology, header, rng)?;
        let sender = &self.sender;
        let binding = InputKind::Position.compute_binding(header);
        let preamble = sender.draw_preamble(rng);
        let mut envelope = Vec::with_capacity(position::get_length(header.candidates.len()));
        preamble.append_to(&mut envelope);
        for group in &header.candidates {
            let keys = &sender.groups[group].share_keys;
            position::append_section(
                &mut envelope,
                keys,
                preamble.nonce,
                &binding,
                values,
                &deal_seed,
            );
        }
        let body_length = envelope.len();
        envelope.resize(position::get_length(header.candidates.len()), 0);
        let mut macs = Vec::with_capacity(envelope.len() - body_length);
        for (index, group) in header.candidates.iter().enumerate() {
            let view = PositionView::parse(&envelope, header.candidates.len(), index)
                .expect("the envelope has the length of the whole form");
            let body_digest = view.compute_body_digest();
            for (member, keys) in sender.groups[group].share_keys.iter().enumerate() {
                macs.extend(keys.compute_mac(&binding, &body_digest, view.get_record(member)));
            }
        }
        envelope[body_length..].copy_from_slice(&macs);
        Ok(SealedInput(envelope.into()))
    }

    /// Validates the header's candidates, and makes `self.sender` ready for one envelope to them.
    fn prepare_keys(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SealError> {
        // A repeated candidate would use one key and nonce twice.
        match header.candidates[..] {
            [_] => {}
            [first, second] if first != second => {}
            _ => return Err(SealError::InvalidCandidates),
        }
        if self.sender.envelope_count == MAX_ENVELOPES_PER_KEY {
            self.sender = Sender::generate(&self.signing_key, rng);
        }
        self.sender.envelope_count += 1;
        for &group in &header.candidates {
            let entry = (topology.groups.get(&group))
                .filter(|entry| entry.shard == topology.get_job_shard(header.job_id))
                .ok_or(SealError::UnknownGroup(group))?;
            let sealing_keys = entry.members.each_ref().map(|worker| worker.sealing_key);
            (self.sender).update_group_keys(self.bank, group, sealing_keys)?;
        }
        Ok(())
    }
}
