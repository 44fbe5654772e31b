//! One row of a lease, from the check of its inputs to its outcome.
//!
//! Invariant: a row's receipt names exactly the banks whose positions were added. Each of those inputs is
//! authentic, is bound to this row and does not refuse it, and the validity covers its flag and its proof.

use std::{ops::Range, sync::Arc};

use bulwark_mpc::{Evaluator, SecretBuffer, circuit::Circuit, field::Fp, preprocessing};
use bulwark_programs::loan::{APPLICATION_PROOF_COUNT, RowInputs};
use bulwark_types::{
    MAX_CONTRIBUTOR_COUNT,
    batch::{ApplicationFacts, BatchLease, InputKind},
    ids::Digest,
    job::{BlockRange, FailureReason, JobHeader, Outcome},
    verdict::INCOMPLETE_OFFSET,
};

use super::{input::Input, message::Outbox, rounds::Rounds};
use crate::{batch_input::UnsealedInput, unsealer::UnsealError};

/// Why a member cannot evaluate a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RowError {
    /// Nothing may be signed for the row.
    #[error("the lease lacks the row, or its inputs or blocks do not fit the row")]
    Malformed,
    /// The member has not approved the policy, or the lease's block count does not fit it.
    #[error("the row's policy is not approved by this worker")]
    UnsupportedPolicy,
    /// An input that refuses the row, or contradicts the lease's facts of it, is invalid for that row.
    #[error(transparent)]
    Input(#[from] UnsealError),
}

/// How far a member is with a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RowState {
    /// An input has not arrived, and none that has is in error.
    MissingInput,
    /// The member cannot evaluate the row.
    Blocked(RowError),
    /// The member has its shares, and no outcome yet.
    Ready,
    /// The member has given the row up.
    Abandoned,
    /// The member has opened the outcome.
    Finished(Outcome),
}

enum Stage {
    /// Any state but [`RowState::Ready`].
    Idle(RowState),
    /// The row waits for a plan and for its blocks.
    Unsealed(Arc<Circuit>, SecretBuffer<RowInputs<Fp>>),
    Running(Box<Evaluator>),
}

pub(super) struct Row {
    index: usize,
    pub(super) header: JobHeader,
    facts: ApplicationFacts,
    /// Counted from the lease's first block.
    blocks: Range<usize>,
    /// The indexes in the lease of its application and its positions.
    input_indexes: Vec<usize>,
    mask_commitment: Digest,
    stage: Stage,
    is_abandoned: bool,
    pub(super) rounds: Rounds,
}

impl Row {
    /// Returns `None` if the row is [`RowError::Malformed`].
    pub(super) fn new(lease: &BatchLease, index: usize, blocks: BlockRange) -> Option<Self> {
        let header = lease.build_job_header(index)?;
        let input_indexes = Vec::from_iter(
            (0..lease.inputs.len()).filter(|&input| lease.inputs[input].used_rows.contains(index)),
        );
        let mut references = input_indexes.iter().map(|&input| &lease.inputs[input]);
        let applicants = (references.clone())
            .filter(|reference| reference.kind == InputKind::Applications)
            .map(|reference| reference.agent.bank);
        let is_well_formed = applicants.eq([header.submitter])
            && references.all(|reference| reference.sealed_rows.contains(index))
            && (1..=MAX_CONTRIBUTOR_COUNT).contains(&header.contributors.len())
            && (header.contributors).is_sorted_by(|left, right| left < right);
        let get_offset = |block: u64| usize::try_from(block - lease.blocks.start).ok();
        is_well_formed.then_some(Self {
            index,
            header,
            facts: *lease.applications.get(lease.rows.count_rows_below(index))?,
            blocks: get_offset(blocks.start)?..get_offset(blocks.end)?,
            input_indexes,
            mask_commitment: Digest::default(),
            stage: Stage::Idle(RowState::MissingInput),
            is_abandoned: false,
            rounds: Rounds::default(),
        })
    }

    pub(super) fn get_state(&self) -> RowState {
        match self.stage {
            Stage::Idle(state) => state,
            Stage::Unsealed(..) | Stage::Running(_) => RowState::Ready,
        }
    }

    /// Takes the row's shares from `inputs`, unless it has them.
    pub(super) fn collect_shares(
        &mut self,
        lease: &BatchLease,
        inputs: &[Input],
        get_circuit: impl FnOnce(&JobHeader) -> Option<Arc<Circuit>>,
    ) {
        if !matches!(
            self.get_state(),
            RowState::MissingInput | RowState::Blocked(_)
        ) {
            return;
        }
        let circuit = get_circuit(&self.header)
            .filter(|circuit| circuit.get_block_count() == self.blocks.len() as u64);
        self.stage = (circuit.ok_or(RowError::UnsupportedPolicy))
            .and_then(|circuit| self.add_inputs(circuit, lease, inputs))
            .unwrap_or_else(|error| Stage::Idle(RowState::Blocked(error)));
    }

    fn add_inputs(
        &mut self,
        circuit: Arc<Circuit>,
        lease: &BatchLease,
        inputs: &[Input],
    ) -> Result<Stage, RowError> {
        let mut shares = SecretBuffer::<RowInputs<Fp>>::new(1);
        let mut has_all_inputs = true;
        for &input_index in &self.input_indexes {
            let reference = &lease.inputs[input_index];
            let Some(input) = &inputs[input_index].shares else {
                has_all_inputs = false;
                continue;
            };
            let input = input.as_ref().map_err(|error| *error)?;
            let sealed_index = reference.sealed_rows.count_rows_below(self.index);
            let invalid = UnsealError::Invalid(reference.agent.bank);
            if input.refused_rows.contains(sealed_index) {
                return Err(invalid.into());
            }
            match reference.kind {
                InputKind::Positions => add_position(&mut shares[0], input, sealed_index),
                InputKind::Applications => {
                    self.mask_commitment =
                        (self.add_application(&mut shares[0], input, sealed_index))
                            .ok_or(invalid)?;
                }
            }
        }
        Ok(match has_all_inputs {
            true => Stage::Unsealed(circuit, shares),
            false => Stage::Idle(RowState::MissingInput),
        })
    }

    /// Returns the commitment to the mask, or `None` unless the application is the one in the lease.
    fn add_application(
        &self,
        shares: &mut RowInputs<Fp>,
        input: &UnsealedInput,
        sealed_index: usize,
    ) -> Option<Digest> {
        let application = (input.applications[sealed_index].as_ref())
            .filter(|application| application.facts == self.facts)?;
        shares.application = *application.amounts;
        // Adding a constant to every share adds it to the masked verdict.
        let is_incomplete = !self.header.get_missing_contributors().is_empty();
        shares.mask = *application.mask + Fp::new(u64::from(is_incomplete) * INCOMPLETE_OFFSET);
        let entry_indexes = APPLICATION_PROOF_COUNT * sealed_index..;
        for (entry_index, proven_values) in entry_indexes.zip(&mut shares.proven_values) {
            let (values, flag) = input.entries.get_entry(entry_index);
            *proven_values = values;
            shares.flag_sum += flag;
        }
        Some(application.mask_commitment)
    }

    /// Starts the row on its part of `lease_blocks`, once it has its shares and a plan.
    pub(super) fn start_evaluator(
        &mut self,
        lease_blocks: &preprocessing::BlockRange,
        challenge: &Digest,
        lease_digest: &Digest,
    ) {
        if let Stage::Unsealed(circuit, shares) = &self.stage
            && self.rounds.has_plan()
        {
            let evaluator = (lease_blocks.select_blocks(self.blocks.clone())).and_then(|blocks| {
                let (circuit, shares) = (circuit.clone(), shares[0].to_vec());
                Evaluator::new(circuit, shares, blocks, challenge.0, lease_digest.0).ok()
            });
            self.stage = match evaluator {
                Some(evaluator) => Stage::Running(evaluator.into()),
                None => Stage::Idle(RowState::Blocked(RowError::Malformed)),
            };
        }
    }

    /// Opens every round that it can, and sends the peers the shares that they lack.
    pub(super) fn take_steps(
        &mut self,
        member: u8,
        inputs: &[Input],
        is_admitted: bool,
        outbox: &mut Outbox,
    ) {
        if self.is_abandoned {
            return;
        }
        if let Stage::Running(evaluator) = &mut self.stage {
            let errors = (self.input_indexes.iter()).map(|&index| inputs[index].get_error_share());
            if evaluator.needs_external_error()
                && let Some(share) = errors.sum()
            {
                evaluator.set_external_error(share);
            }
            while self
                .rounds
                .open_round(member, evaluator, is_admitted)
                .is_some()
            {}
            if let Some(outcome) = evaluator.get_outcome() {
                self.stage = Stage::Idle(RowState::Finished(match outcome {
                    bulwark_mpc::Outcome::Invalid => {
                        Outcome::Failed(FailureReason::InputOutOfRange)
                    }
                    bulwark_mpc::Outcome::Valid(outputs) => Outcome::Succeeded {
                        masked_verdict: outputs[0].value(),
                        mask_commitment: self.mask_commitment,
                    },
                }));
            }
        }
        self.rounds.send_shares(self.index as u8, outbox);
    }

    /// Stops the row, and returns whether this member has produced shares of masked values only.
    pub(super) fn abandon(&mut self) -> bool {
        self.is_abandoned = true;
        if !matches!(self.get_state(), RowState::Finished(_)) {
            self.stage = Stage::Idle(RowState::Abandoned);
        }
        !self.rounds.has_revealing_share
    }
}

fn add_position(shares: &mut RowInputs<Fp>, input: &UnsealedInput, sealed_index: usize) {
    let (values, flag) = input.entries.get_entry(sealed_index);
    for (sum, value) in shares.position_sum.iter_mut().zip(values) {
        *sum += value;
    }
    shares.flag_sum += flag;
}
