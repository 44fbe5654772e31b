//! Tests of batches, from the banks' plaintexts to the members' outcomes.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod ciphers;
mod evaluation;
mod payoffs;
mod privacy;
mod soundness;

use std::{
    array,
    sync::{Arc, LazyLock},
};

use bulwark_mpc::{circuit::OpeningKind, preprocessing::BlockBatch, testing::generate_batches};
use bulwark_programs::loan::{self, LoanPolicy, Scenario};
use bulwark_types::{
    GROUP_SIZE,
    batch::{BatchLease, HashedInput, InputKind, MAX_ROW_COUNT, RowSet},
    ids::{BankId, EpochId, GroupId, JobId, NodeId},
    job::{FailureReason, Outcome},
    keys::RootSecret,
    policy::{Policy, PolicyFile, PolicySet},
    time::Timestamp,
    verdict::Verdict,
    wire,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use bulwark_sealing::{
    LeaseEvaluation, RoundMessage, RowError, RowState, UnsealError,
    testing::{TestCheck, TestCluster, TestMember},
};

const GROUP: GroupId = GroupId(0);
const BANK_COUNT: u16 = 6;
const CONTRIBUTOR: BankId = BankId(3);
const FIRST_PLAN: u8 = 0b00111;
const OUT_OF_RANGE: RowState = RowState::Finished(Outcome::Failed(FailureReason::InputOutOfRange));

static POLICY: LazyLock<Policy> = LazyLock::new(|| {
    let scenarios = [(100, 3800), (300, 4400), (900, 5000)];
    let rules = LoanPolicy {
        max_dti_bps: 4300,
        max_exposure_months: 60,
        min_passed_scenarios: 2,
        scenarios: Vec::from(scenarios.map(|(rate_shock_bps, max_dti_bps)| Scenario {
            rate_shock_bps,
            max_dti_bps,
        })),
    };
    Policy::new(PolicyFile {
        rules,
        ..PolicyFile::default()
    })
    .unwrap()
});

static BLOCKS: LazyLock<[Arc<BlockBatch>; GROUP_SIZE]> =
    LazyLock::new(|| generate_batches(1, MAX_ROW_COUNT * POLICY.count_blocks() as usize));

fn get_opening_kind(round: u8) -> OpeningKind {
    loan::build_row_circuit(&POLICY.rules).get_opening_kind(round.into())
}

/// Computes the verdict of `check` from its plaintext.
fn compute_verdict(check: &TestCheck) -> Verdict {
    let [income, mut balance, mut payment, mut variable_rate_balance] = check.application;
    for (_, position) in &check.positions {
        balance += position[0];
        variable_rate_balance += position[1];
        payment += position[2];
    }
    let passed_scenarios = POLICY.rules.scenarios.iter().filter(|scenario| {
        120_000 * payment + u64::from(scenario.rate_shock_bps) * variable_rate_balance
            <= 12 * u64::from(scenario.max_dti_bps) * income
    });
    let complete = !check.is_consortium_wide || check.positions.len() == usize::from(BANK_COUNT);
    let (dti_ok, exposure_ok) = (10_000 * payment <= 4300 * income, balance <= 60 * income);
    let stress_ok = passed_scenarios.count() >= 2;
    Verdict {
        approved: complete && dti_ok && exposure_ok && stress_ok,
        complete: Some(complete),
        dti_ok,
        exposure_ok,
        stress_ok,
    }
}

/// Returns checks of all banks, from banks 0 and 1 in turn, whose amounts are near the policy's limits.
fn draw_checks(row_count: usize, rng: &mut ChaCha8Rng) -> Vec<TestCheck> {
    let draw_check = |index: usize| TestCheck {
        job_id: JobId(rng.random()),
        submitter: BankId(index as u16 % 2),
        deadline: Timestamp(5000),
        application: [
            rng.random_range(450_000..750_000),
            2_500_000,
            48_000,
            1_000_000,
        ],
        positions: Vec::from_iter((0..BANK_COUNT).map(|bank| {
            (
                BankId(bank),
                [11_000_000, 2_000_000, 70_000].map(|end| rng.random_range(0..end)),
            )
        })),
        is_consortium_wide: true,
    };
    (0..row_count).map(draw_check).collect()
}

/// A sealed batch, and the members that evaluate it.
struct Fixture {
    rng: ChaCha8Rng,
    cluster: TestCluster,
    members: [TestMember; GROUP_SIZE],
    checks: Vec<TestCheck>,
    lease: BatchLease,
    inputs: Vec<HashedInput>,
}

impl Fixture {
    fn new(row_count: usize, has_table: bool) -> Self {
        Self::with_checks(row_count, has_table, |_| {})
    }

    fn with_checks(
        row_count: usize,
        has_table: bool,
        change: impl FnOnce(&mut [TestCheck]),
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut cluster = TestCluster::new(BANK_COUNT, 2, &mut rng);
        let mut policies = PolicySet::default();
        policies.insert(POLICY.clone()).unwrap();
        let members = cluster.build_members(GROUP, &policies.into(), &mut rng);
        cluster.table_ids.retain(|_, _| has_table);
        let mut checks = draw_checks(row_count, &mut rng);
        change(&mut checks);
        let (lease, inputs) =
            cluster.seal_batch(GROUP, &POLICY, &checks, EpochId::default(), 1000, &mut rng);
        Self {
            rng,
            cluster,
            members,
            checks,
            lease,
            inputs,
        }
    }

    fn get_secret(&self, bank: BankId) -> &RootSecret {
        &self.cluster.secrets[&NodeId::Agent(bank.into())]
    }

    fn find_input(&self, bank: BankId, kind: InputKind) -> usize {
        (self.lease.inputs.iter())
            .position(|input| input.agent.bank == bank && input.kind == kind)
            .unwrap()
    }

    fn replace_input(&mut self, index: usize, input: HashedInput) {
        self.lease.inputs[index].digest = input.get_digest();
        self.inputs[index] = input;
    }

    /// Seals `positions` of [`CONTRIBUTOR`] for all rows.
    fn seal_positions(&mut self, positions: &[Option<[u64; 3]>]) -> HashedInput {
        let Self {
            cluster,
            lease,
            rng,
            ..
        } = self;
        let table_id = cluster.table_ids.get(&GROUP).copied();
        let sealer = cluster.sealers.get_mut(&CONTRIBUTOR).unwrap();
        (sealer.seal_positions(&cluster.topology, &lease.header, table_id, positions, rng)).unwrap()
    }

    /// Returns the evaluation of `member`, which has read all inputs.
    fn start_member(&mut self, member: usize) -> LeaseEvaluation {
        let (lease, blocks) = (self.lease.clone().into(), vec![BLOCKS[member].clone()]);
        let mut evaluation = self.members[member].start_evaluation(&lease, blocks);
        self.members[member].read_inputs(&mut evaluation, &self.inputs);
        evaluation
    }

    fn start_run(&mut self) -> Run {
        Run {
            evaluations: array::from_fn(|member| self.start_member(member)),
            messages: Vec::new(),
        }
    }

    /// Runs all rows, as admitted, at the members of `member_mask`.
    fn evaluate_lease(&mut self, member_mask: u8) -> Run {
        let mut run = self.start_run();
        run.admit_rows(self.lease.rows);
        run.start_plan(member_mask, self.lease.rows);
        run.deliver_all();
        run
    }

    /// Asserts that `member` has an outcome of `row_index` that the submitter unmasks to the right verdict.
    #[track_caller]
    fn assert_verdict(&self, run: &Run, member: usize, row_index: usize) {
        let state = run.evaluations[member].get_row_state(row_index);
        let RowState::Finished(Outcome::Succeeded {
            masked_verdict,
            mask_commitment,
        }) = state
        else {
            panic!("row {row_index} is {state:?} at member {member}");
        };
        let header = run.evaluations[member].get_job_header(row_index).unwrap();
        let facts = self.lease.applications[self.lease.rows.count_rows_below(row_index)];
        let key = self
            .get_secret(header.submitter)
            .derive_batch_verdict_key(header, facts.verdict_nonce);
        let attempt = self.lease.header.rows[row_index].attempt;
        let is_complete = Some(header.get_missing_contributors().is_empty());
        assert_eq!(
            key.unmask_verdict(GROUP, attempt, masked_verdict, mask_commitment, is_complete),
            Ok(compute_verdict(&self.checks[row_index])),
            "row {row_index}"
        );
    }
}

/// The five evaluations of one lease.
struct Run {
    evaluations: [LeaseEvaluation; GROUP_SIZE],
    /// All that were sent, with sender and recipient.
    messages: Vec<(u8, u8, RoundMessage)>,
}

impl Run {
    fn admit_rows(&mut self, rows: RowSet) {
        (self.evaluations.iter_mut()).for_each(|evaluation| evaluation.admit_rows(rows));
    }

    fn start_plan(&mut self, member_mask: u8, rows: RowSet) {
        (self.evaluations.iter_mut())
            .for_each(|evaluation| evaluation.start_plan(member_mask, rows));
    }

    /// Polls all members, and delivers the messages for which `is_delivered(sender, recipient)` holds.
    /// Returns whether there was any message.
    fn deliver_hop(&mut self, mut is_delivered: impl FnMut(u8, u8) -> bool) -> bool {
        let start = self.messages.len();
        for (sender, evaluation) in (0..).zip(&mut self.evaluations) {
            let messages = evaluation.poll_messages().into_iter();
            (self.messages)
                .extend(messages.map(|(recipient, message)| (sender, recipient, message)));
        }
        for (sender, recipient, message) in &self.messages[start..] {
            if is_delivered(*sender, *recipient) {
                let message = wire::decode(&wire::encode(message)).unwrap();
                self.evaluations[usize::from(*recipient)].handle_message(*sender, message);
            }
        }
        self.messages.len() > start
    }

    fn deliver_all(&mut self) {
        while self.deliver_hop(|_, _| true) {}
    }

    fn list_states(&self, row_index: usize) -> [RowState; GROUP_SIZE] {
        (self.evaluations.each_ref()).map(|evaluation| evaluation.get_row_state(row_index))
    }

    /// Returns the most revealing kind of which any member has sent shares for `row_index`.
    fn find_sent_kind(&self, row_index: u8) -> Option<OpeningKind> {
        (self
            .messages
            .iter()
            .flat_map(|(_, _, message)| &message.rounds))
        .filter(|shares| shares.row_index == row_index)
        .map(|shares| get_opening_kind(shares.round))
        .max()
    }
}
