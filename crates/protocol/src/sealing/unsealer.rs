//! The worker's side of sealing.

use std::collections::{HashMap, hash_map::Entry};

use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};
use bulwark_mpc::{field::Fp, loan};
use zeroize::Zeroizing;

use super::{
    ENVELOPE_VERSION, Envelope, KeyContext, MemberShares, SIGNATURE_LENGTH, Source,
    build_key_message, build_signed_message,
};
use crate::{
    GROUP_SIZE,
    ids::{BankId, Digest, PublicKey, WorkerId},
    job::{Job, JobHeader, SealedInput},
    keys::{AgreementKey, RootSecret, is_valid_signature},
    topology::Topology,
    verdict::compute_mask_commitment,
    wire,
};

/// The cache of share keys is emptied at this size.
const MAX_CACHED_KEY_COUNT: usize = 1024;

/// Why a worker has no shares of a job's inputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnsealError {
    /// The input is malformed, its signature is wrong, or a mask share contradicts its commitment.
    #[error("the input of {0} is invalid")]
    Invalid(BankId),
    /// This worker cannot read the input, though other members may: it was sealed to the key of a
    /// replaced worker, or its bank is not in this worker's topology yet.
    #[error("the input of {0} is not readable by this worker")]
    Unreadable(BankId),
}

/// One member's shares of a job's inputs.
pub struct InputShares {
    /// In the input order of the loan circuit.
    pub shares: Zeroizing<Vec<Fp>>,
    /// The receipt's commitment to the lease's verdict mask.
    pub mask_commitment: Digest,
}

/// Checks the signature of every input of `job`. The member that leads an evaluation calls this
/// before it opens a value.
pub fn verify_signatures(topology: &Topology, job: &Job) -> Result<(), UnsealError> {
    let header = &job.header;
    let positions = header
        .contributors
        .iter()
        .map(|&bank| Source::Position(bank))
        .zip(&job.contributions);
    for (source, input) in
        positions.chain([(Source::Application(header.submitter), &job.application)])
    {
        let (verifying_key, envelope, signature) = split_input(topology, source.get_bank(), input)?;
        let message = build_signed_message(&source.compute_binding(header), envelope);
        if !is_valid_signature(verifying_key, &message, signature) {
            return Err(UnsealError::Invalid(source.get_bank()));
        }
    }
    Ok(())
}

/// Returns the bank's verifying key, the encoded envelope and its signature.
fn split_input<'a>(
    topology: &'a Topology,
    bank: BankId,
    input: &'a SealedInput,
) -> Result<(&'a PublicKey, &'a [u8], &'a [u8]), UnsealError> {
    let entry = topology
        .banks
        .get(&bank)
        .ok_or(UnsealError::Unreadable(bank))?;
    let (envelope, signature) = input
        .0
        .split_last_chunk::<SIGNATURE_LENGTH>()
        .ok_or(UnsealError::Invalid(bank))?;
    Ok((&entry.verifying_key, envelope, signature))
}

/// Authenticates and decrypts the inputs that are sealed to one worker.
pub struct Unsealer {
    worker: WorkerId,
    sealing_key: AgreementKey,
    /// By the verifying key that certified the sender key, which a topology change can replace.
    share_keys: HashMap<(PublicKey, KeyContext), LessSafeKey>,
}

impl Unsealer {
    /// Creates the unsealer of `worker`.
    pub fn new(worker: WorkerId, secret: &RootSecret) -> Self {
        Self {
            worker,
            sealing_key: secret.derive_agreement_key(),
            share_keys: HashMap::new(),
        }
    }

    /// Returns this worker's shares of all inputs of `job`, with the verdict mask of `attempt`.
    pub fn unseal_job(
        &mut self,
        topology: &Topology,
        job: &Job,
        attempt: u8,
    ) -> Result<InputShares, UnsealError> {
        let header = &job.header;
        let invalid = UnsealError::Invalid(header.submitter);
        if job.contributions.len() != header.contributors.len() {
            return Err(invalid);
        }
        let (application, mask_digests) = self.unseal_input(
            topology,
            header,
            Source::Application(header.submitter),
            &job.application,
        )?;
        let mask = Zeroizing::new(application.get_mask(attempt).ok_or(invalid)?);
        let mask_digests = mask_digests.get(usize::from(attempt)).ok_or(invalid)?;
        if mask.compute_digest() != mask_digests[usize::from(self.worker.member)] {
            return Err(invalid);
        }

        let mut shares = Zeroizing::new(Vec::with_capacity(loan::count_inputs(
            header.contributors.len(),
        )));
        shares.extend(application.get_values());
        shares.push(mask.share);
        for (&bank, input) in header.contributors.iter().zip(&job.contributions) {
            let (position, _) =
                self.unseal_input(topology, header, Source::Position(bank), input)?;
            shares.extend(position.get_values());
        }
        Ok(InputShares {
            shares,
            mask_commitment: compute_mask_commitment(mask_digests),
        })
    }

    fn unseal_input(
        &mut self,
        topology: &Topology,
        header: &JobHeader,
        source: Source,
        input: &SealedInput,
    ) -> Result<(MemberShares, Vec<[Digest; GROUP_SIZE]>), UnsealError> {
        let bank = source.get_bank();
        let (invalid, unreadable) = (UnsealError::Invalid(bank), UnsealError::Unreadable(bank));
        let (verifying_key, envelope, _) = split_input(topology, bank, input)?;
        let envelope = (wire::decode::<Envelope>(envelope).ok())
            .filter(|envelope| envelope.version == ENVELOPE_VERSION)
            .ok_or(invalid)?;
        let (_, candidate) = (header.candidates.iter().zip(envelope.candidates))
            .find(|(group, _)| **group == self.worker.group)
            .ok_or(invalid)?;

        let context = KeyContext {
            bank,
            sender_key: envelope.sender_key,
            worker: self.worker,
            sealing_key: self.sealing_key.public_key,
        };
        let mut buffer =
            Zeroizing::new(candidate.ciphertexts[usize::from(self.worker.member)].to_vec());
        let plaintext = (self
            .get_share_key(context, verifying_key, &envelope.key_signature)
            .ok_or(invalid)?)
        .open_in_place(
            Nonce::assume_unique_for_key(envelope.nonce),
            Aad::from(candidate.compute_associated_data(&source.compute_binding(header))),
            &mut buffer,
        )
        .map_err(|_| unreadable)?;
        Ok((
            wire::decode(plaintext).map_err(|_| invalid)?,
            candidate.mask_digests,
        ))
    }

    /// Returns `None` unless `key_signature` certifies a usable sender key.
    fn get_share_key(
        &mut self,
        context: KeyContext,
        verifying_key: &PublicKey,
        key_signature: &[u8],
    ) -> Option<&LessSafeKey> {
        if self.share_keys.len() >= MAX_CACHED_KEY_COUNT {
            self.share_keys.clear();
        }
        Some(match self.share_keys.entry((*verifying_key, context)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                if !is_valid_signature(
                    verifying_key,
                    &build_key_message(&context.sender_key),
                    key_signature,
                ) {
                    return None;
                }
                entry.insert(context.agree_on_key(&self.sealing_key, &context.sender_key)?)
            }
        })
    }
}
