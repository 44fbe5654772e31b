//! The worker's side of sealing.

use std::collections::{HashMap, hash_map::Entry};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use bulwark_mpc::{
    field::Fp,
    loan::{self, APPLICATION_AMOUNT_COUNT},
};
use zeroize::Zeroizing;

use super::{
    VALUE_COUNT,
    envelope::{InputKind, MAX_CIPHERTEXT_LENGTH, MemberView, Preamble, locate_mask_share},
    share_keys::{KeyContext, ShareKeys, build_key_message},
};
use crate::{
    ids::{BankId, Digest, PublicKey, WorkerId},
    job::{Job, SealedInput},
    keys::{AgreementKey, RootSecret, compute_sha256, is_valid_signature},
    salted_shares::{SaltedShares, combine_digests, read_elements},
    topology::Topology,
    verdict::INCOMPLETE_OFFSET,
};

/// The cache of share keys is emptied at this size.
const MAX_CACHED_KEY_COUNT: usize = 1024;

/// Why a worker has no shares of a job's inputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnsealError {
    /// The input is malformed, its key certificate or MAC is wrong, or a share of the application
    /// or of a mask contradicts its commitment.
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

/// Authenticates and decrypts the inputs that are sealed to one worker.
pub struct Unsealer {
    worker: WorkerId,
    sealing_key: AgreementKey,
    /// By bank, verifying key and sender key. A topology change can replace a bank's verifying key.
    share_keys: HashMap<(BankId, PublicKey, PublicKey), ShareKeys>,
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
    pub fn unseal_job<'a>(
        &mut self,
        topology: &Topology,
        job: &'a Job,
        attempt: u8,
    ) -> Result<InputShares, UnsealError> {
        let header = &job.header;
        let invalid = UnsealError::Invalid(header.submitter);
        if job.contributions.len() != header.contributors.len() {
            return Err(invalid);
        }
        let member = usize::from(self.worker.member);
        let candidate_index = (header.candidates.iter())
            .position(|&group| group == self.worker.group)
            .ok_or(invalid)?;
        let parse_input = |input: &'a SealedInput, kind, bank| {
            let candidate_count = header.candidates.len();
            MemberView::parse(&input.0, kind, candidate_count, candidate_index, member)
                .ok_or(UnsealError::Invalid(bank))
        };
        let mut buffer = Zeroizing::new([0; MAX_CIPHERTEXT_LENGTH]);

        let view = parse_input(&job.application, InputKind::Application, header.submitter)?;
        let binding = InputKind::Application.compute_binding(header);
        let plaintext =
            self.open_input(topology, header.submitter, &binding, &view, &mut buffer)?;
        let subject = header.get_valid_subject().map_err(|_| invalid)?;
        if view.compute_application_commitment() != subject.application_commitment {
            return Err(invalid);
        }
        let amount_digest = view.get_amount_digests()[member];
        let amounts = SaltedShares::<APPLICATION_AMOUNT_COUNT>::decode(plaintext, amount_digest)
            .ok_or(invalid)?;
        let mask_digests = view.get_mask_digests(attempt.into()).ok_or(invalid)?;
        let mask_bytes = &plaintext[locate_mask_share(attempt.into())..];
        let mask = SaltedShares::<1>::decode(mask_bytes, mask_digests[member]).ok_or(invalid)?;
        let mut shares = Zeroizing::new(Vec::with_capacity(loan::count_inputs(
            header.contributors.len(),
        )));
        shares.extend(amounts.shares);
        // Adding a constant to every share adds it to the masked verdict.
        let offset = Fp::new(u64::from(!subject.is_complete()) * INCOMPLETE_OFFSET);
        shares.extend(mask.shares.map(|share| share + offset));

        let binding = InputKind::Position.compute_binding(header);
        for (&bank, input) in header.contributors.iter().zip(&job.contributions) {
            let view = parse_input(input, InputKind::Position, bank)?;
            let plaintext = self.open_input(topology, bank, &binding, &view, &mut buffer)?;
            shares.extend(read_elements::<VALUE_COUNT>(plaintext));
        }
        Ok(InputShares {
            shares,
            mask_commitment: combine_digests(mask_digests),
        })
    }

    /// Authenticates the whole input of `bank`, and decrypts this worker's ciphertext into `buffer`.
    fn open_input<'a>(
        &mut self,
        topology: &Topology,
        bank: BankId,
        binding: &Digest,
        view: &MemberView,
        buffer: &'a mut [u8; MAX_CIPHERTEXT_LENGTH],
    ) -> Result<&'a [u8], UnsealError> {
        let keys = self.get_share_keys(topology, bank, &view.preamble)?;
        let ciphertext = &mut buffer[..view.ciphertext.len()];
        ciphertext.copy_from_slice(view.ciphertext);
        // Decryption comes first: once it proves the keys right, a wrong MAC proves an alteration.
        let plaintext = keys
            .decrypt_in_place(view.preamble.nonce, binding, ciphertext)
            .ok_or(UnsealError::Unreadable(bank))?;
        let expected_mac = keys.compute_mac(binding, &compute_sha256(view.body));
        verify_slices_are_equal(&expected_mac, view.mac).map_err(|_| UnsealError::Invalid(bank))?;
        Ok(plaintext)
    }

    /// Fails unless `preamble` holds a usable sender key that `bank` has certified.
    pub(super) fn get_share_keys(
        &mut self,
        topology: &Topology,
        bank: BankId,
        preamble: &Preamble,
    ) -> Result<&ShareKeys, UnsealError> {
        let entry = (topology.banks.get(&bank)).ok_or(UnsealError::Unreadable(bank))?;
        let (verifying_key, sender_key) = (entry.verifying_key, preamble.sender_key);
        if self.share_keys.len() >= MAX_CACHED_KEY_COUNT {
            self.share_keys.clear();
        }
        let entry = match self.share_keys.entry((bank, verifying_key, sender_key)) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let message = build_key_message(&sender_key);
        if !is_valid_signature(&verifying_key, &message, preamble.key_signature) {
            return Err(UnsealError::Invalid(bank));
        }
        let context = KeyContext {
            bank,
            sender_key,
            worker: self.worker,
            sealing_key: self.sealing_key.public_key,
        };
        let keys = context.agree_on_keys(&self.sealing_key, &sender_key);
        Ok(entry.insert(keys.ok_or(UnsealError::Invalid(bank))?))
    }
}
