//! The agent's side of sealing.

use std::collections::{HashMap, hash_map::Entry};

use aws_lc_rs::{
    aead::{Aad, LessSafeKey, Nonce},
    signature::Ed25519KeyPair,
};
use bulwark_mpc::{field::Fp, shamir};
use bytes::Bytes;
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::{
    CandidateShares, ENVELOPE_VERSION, Envelope, KeyContext, MemberShares, Source, VALUE_COUNT,
    build_key_message, build_signed_message,
};
use crate::{
    GROUP_SIZE, MAX_ATTEMPT_COUNT,
    ids::{BankId, GroupId, WorkerId},
    job::{JobHeader, SealedInput},
    keys::{AgreementKey, RootSecret},
    topology::Topology,
    verdict::{Mask, VerdictKey},
    wire,
};

/// Envelopes under one temporary key. Keeps the chance of a repeated random nonce below 2^-64.
const MAX_ENVELOPES_PER_KEY: u32 = 1 << 16;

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

/// Shares, encrypts and signs one bank's inputs.
pub struct Sealer {
    bank: BankId,
    signing_key: Ed25519KeyPair,
    sender_key: AgreementKey,
    key_signature: Bytes,
    envelope_count: u32,
    share_keys: HashMap<KeyContext, LessSafeKey>,
}

/// Returns a temporary key and the bank's signature of it.
fn generate_sender_key(
    signing_key: &Ed25519KeyPair,
    rng: &mut impl CryptoRng,
) -> (AgreementKey, Bytes) {
    let key = AgreementKey::from_seed(&Zeroizing::new(rng.random()));
    let signature = signing_key.sign(&build_key_message(&key.public_key));
    (key, Bytes::copy_from_slice(signature.as_ref()))
}

fn share_values(
    values: [u64; VALUE_COUNT],
    rng: &mut impl CryptoRng,
) -> [[Fp; GROUP_SIZE]; VALUE_COUNT] {
    values.map(|value| shamir::share(Fp::new(value), [Fp::random(rng), Fp::random(rng)]))
}

impl Sealer {
    /// Creates the sealer of `bank`.
    pub fn new(bank: BankId, secret: &RootSecret, rng: &mut impl CryptoRng) -> Self {
        let signing_key = secret.derive_signing_key();
        let (sender_key, key_signature) = generate_sender_key(&signing_key, rng);
        Self {
            bank,
            signing_key,
            sender_key,
            key_signature,
            envelope_count: 0,
            share_keys: HashMap::new(),
        }
    }

    /// Seals `[monthly_income, requested_amount, monthly_payment]` and the job's verdict masks.
    pub fn seal_application(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        values: [u64; VALUE_COUNT],
        verdict_key: &VerdictKey,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedInput, SealError> {
        self.seal_shares(topology, header, Some(verdict_key), rng, |rng| {
            share_values(values, rng)
        })
    }

    /// Seals `[balance, variable_rate_balance, monthly_payment]`.
    pub fn seal_position(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        values: [u64; VALUE_COUNT],
        rng: &mut impl CryptoRng,
    ) -> Result<SealedInput, SealError> {
        self.seal_shares(topology, header, None, rng, |rng| share_values(values, rng))
    }

    /// Seals the sharings that `draw_shares` returns, once for each candidate: an application if
    /// there is a `verdict_key`, otherwise a position.
    pub fn seal_shares<R: CryptoRng>(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        verdict_key: Option<&VerdictKey>,
        rng: &mut R,
        mut draw_shares: impl FnMut(&mut R) -> [[Fp; GROUP_SIZE]; VALUE_COUNT],
    ) -> Result<SealedInput, SealError> {
        // A repeated candidate would use one key and nonce twice.
        match header.candidates[..] {
            [_] => {}
            [first, second] if first != second => {}
            _ => return Err(SealError::InvalidCandidates),
        }
        self.count_envelope(rng);
        let source = match verdict_key {
            Some(_) => Source::Application(self.bank),
            None => Source::Position(self.bank),
        };
        let binding = source.compute_binding(header);
        let mut envelope = Envelope {
            version: ENVELOPE_VERSION,
            sender_key: self.sender_key.public_key,
            key_signature: self.key_signature.clone(),
            nonce: rng.random(),
            candidates: Vec::with_capacity(header.candidates.len()),
        };
        for &group in &header.candidates {
            let entry = (topology.groups.get(&group))
                .filter(|entry| entry.shard == topology.get_job_shard(header.job_id))
                .ok_or(SealError::UnknownGroup(group))?;
            let shares = Zeroizing::new(draw_shares(rng));
            let masks: Vec<Mask> = (0..MAX_ATTEMPT_COUNT as u8)
                .filter_map(|attempt| verdict_key.map(|key| key.derive_mask(group, attempt)))
                .collect();
            let mut candidate = CandidateShares {
                mask_digests: masks.iter().map(Mask::compute_share_digests).collect(),
                ciphertexts: Default::default(),
            };
            let associated_data = candidate.compute_associated_data(&binding);
            for (member, worker) in entry.members.iter().enumerate() {
                let key = self.get_share_key(KeyContext {
                    bank: self.bank,
                    sender_key: envelope.sender_key,
                    worker: WorkerId {
                        group,
                        member: member as u8,
                    },
                    sealing_key: worker.sealing_key,
                })?;
                let mut buffer =
                    Vec::from(wire::encode(&select_member_shares(&shares, &masks, member)));
                let nonce = Nonce::assume_unique_for_key(envelope.nonce);
                key.seal_in_place_append_tag(nonce, Aad::from(associated_data), &mut buffer)
                    .expect("the shares are shorter than AES-GCM's limit");
                candidate.ciphertexts[member] = buffer.into();
            }
            envelope.candidates.push(candidate);
        }
        let envelope = wire::encode(&envelope);
        let signature = self
            .signing_key
            .sign(&build_signed_message(&binding, &envelope));
        Ok(SealedInput([&envelope, signature.as_ref()].concat().into()))
    }

    fn count_envelope(&mut self, rng: &mut impl CryptoRng) {
        if self.envelope_count == MAX_ENVELOPES_PER_KEY {
            (self.sender_key, self.key_signature) = generate_sender_key(&self.signing_key, rng);
            self.share_keys.clear();
            self.envelope_count = 0;
        }
        self.envelope_count += 1;
    }

    fn get_share_key(&mut self, context: KeyContext) -> Result<&LessSafeKey, SealError> {
        match self.share_keys.entry(context) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(entry) => context
                .agree_on_key(&self.sender_key, &context.sealing_key)
                .map(|key| &*entry.insert(key))
                .ok_or(SealError::InvalidSealingKey(context.worker)),
        }
    }
}

fn select_member_shares(
    shares: &[[Fp; GROUP_SIZE]; VALUE_COUNT],
    masks: &[Mask],
    member: usize,
) -> MemberShares {
    MemberShares {
        values: shares
            .each_ref()
            .map(|sharing| sharing[member].value().to_le_bytes()),
        masks: (masks.iter().map(|mask| &mask.shares[member]))
            .map(|mask| (mask.salt, mask.share.value().to_le_bytes()))
            .collect(),
    }
}
