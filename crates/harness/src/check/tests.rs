//! Each rule fires on a history that breaks it, and on no correct one.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bulwark_messages::{
    document::{DocumentState, FeeState},
    ledger_api::{Account, JobRecord, JobState},
};
use bulwark_sealing::testing::{TestCluster, build_success};
use bulwark_types::{
    ids::{GroupId, JobId, NodeId, PublicKey},
    job::{FailureReason, Outcome, SignedResult},
    policy::{Policy, PolicyFile},
    receipt::build_signing_input,
    time::Timestamp,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    history::{AccountRead, Exchange, JobHistory, Operation, Response},
    outcome::JobOutcome,
    testing::{build_entry, build_policy},
};

const BANK: BankId = BankId(0);
const GROUP: GroupId = GroupId(0);
const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
const FEE_CENTS: u64 = 25;
const APPROVED_BITS: u64 = 7;

/// One job that is acknowledged at 10 ms and succeeds at 50 ms, and the means to vary it.
struct Fixture {
    history: History,
    reference: Reference,
    cluster: TestCluster,
    record: JobRecord,
    signing_key: Ed25519KeyPair,
}

impl Fixture {
    fn new() -> Self {
        let cluster = TestCluster::new(5, 1, &mut ChaCha8Rng::seed_from_u64(1));
        let policy = Policy::new(PolicyFile::default()).unwrap();
        let mut header = cluster.build_header(JobId([1; 16]), &policy, START_TIME.add_ms(3000), 1);
        let entry = build_entry();
        let request_key = cluster.secrets[&NodeId::Agent(BANK.into())].derive_request_key(&header);
        header.subject = Some(request_key.build_subject(
            policy.get_id(),
            &entry.borrower_id,
            &entry.application,
            &header.candidates,
        ));
        let signing_key = Ed25519KeyPair::from_seed_unchecked(&[2; 32]).unwrap();
        let public_key = PublicKey(signing_key.public_key().as_ref().try_into().unwrap());
        let charged = Account {
            charged_count: 1,
            charged_cents: FEE_CENTS,
            ..Account::default()
        };
        let mut fixture = Self {
            history: History {
                start_time: START_TIME,
                jobs: vec![JobHistory {
                    entry,
                    issued_key: None,
                    exchanges: Vec::new(),
                }],
                initial_accounts: [(BANK, Account::default())].into(),
                final_accounts: [(BANK, charged)].into(),
                ..History::default()
            },
            reference: Reference {
                policy: build_policy(),
                member_banks: [BANK].into(),
                jwks: Jwks::new([(GROUP, public_key)]),
                webhook_keys: [(BANK, decode_webhook_secret("whsec_c2VjcmV0").unwrap())].into(),
                is_ledger_time_bounded: true,
            },
            cluster,
            record: JobRecord {
                header,
                fee_cents: FEE_CENTS,
                state: JobState::Queued,
            },
            signing_key,
        };
        fixture.add_document(
            Operation::Submit,
            0,
            &fixture.build_document(JobState::Queued),
        );
        let success = fixture.build_success(APPROVED_BITS, 50);
        fixture.add_callback(60, &success);
        fixture
    }

    fn build_document(&self, state: JobState) -> JobDocument {
        JobDocument::build(
            &JobRecord {
                state,
                ..self.record.clone()
            },
            &self.cluster.secrets[&NodeId::Agent(BANK.into())],
        )
        .unwrap()
    }

    fn sign_outcome(&self, outcome: Outcome, decided_ms: u64) -> JobDocument {
        let signing_input = build_signing_input(&self.record.header, GROUP, 0, &outcome);
        let signature = self
            .signing_key
            .sign(signing_input.as_bytes())
            .as_ref()
            .to_vec()
            .into();
        self.build_document(JobState::Completed {
            decided_at: START_TIME.add_ms(decided_ms),
            result: SignedResult {
                verdict_nonce: None,
                group: GROUP,
                attempt: 0,
                outcome,
                signature,
            },
        })
    }

    /// Signs `verdict_bits` under the job's verdict mask.
    fn build_success(&mut self, verdict_bits: u64, decided_ms: u64) -> JobDocument {
        let secret = &self.cluster.secrets[&NodeId::Agent(BANK.into())];
        let outcome = build_success(
            &secret.derive_verdict_key(&self.record.header),
            GROUP,
            0,
            verdict_bits,
        );
        self.sign_outcome(outcome, decided_ms)
    }

    fn add_response(&mut self, operation: Operation, sent_ms: u64, status: u16, body: Vec<u8>) {
        self.history.jobs[0].exchanges.push(Exchange {
            operation,
            sent_us: sent_ms * 1000,
            received_us: (sent_ms + 10) * 1000,
            response: Response::Http {
                status,
                has_retry_after: true,
                body: body.into(),
            },
        });
    }

    fn add_document(&mut self, operation: Operation, sent_ms: u64, document: &JobDocument) {
        let status = if operation == Operation::Submit {
            202
        } else {
            200
        };
        self.add_response(
            operation,
            sent_ms,
            status,
            serde_json::to_vec(document).unwrap(),
        );
    }

    fn add_read(&mut self, sent_ms: u64, state: JobState) {
        self.add_document(Operation::Read, sent_ms, &self.build_document(state));
    }

    fn add_callback(&mut self, received_ms: u64, document: &JobDocument) {
        let mut callback = Callback {
            bank: BANK,
            received_us: received_ms * 1000,
            is_accepted: true,
            webhook_id: document.job_id.to_string(),
            webhook_timestamp: "1800000000".into(),
            webhook_signature: String::new(),
            body: serde_json::to_vec(document).unwrap().into(),
        };
        callback.webhook_signature =
            compute_webhook_signature(&self.reference.webhook_keys[&BANK], &callback);
        self.history.callbacks.push(callback);
    }

    fn replace_callback(&mut self, received_ms: u64, document: &JobDocument) {
        self.history.callbacks.clear();
        self.add_callback(received_ms, document);
    }

    fn expect_refund(&mut self) {
        let refunded = Account {
            refunded_count: 1,
            refunded_cents: FEE_CENTS,
            ..Account::default()
        };
        self.history.final_accounts.insert(BANK, refunded);
    }

    fn get_outcome(&self) -> JobOutcome {
        check_history(&self.history, &self.reference).0[0].outcome
    }

    #[track_caller]
    fn assert_broken_rules(&self, expected: &[Rule]) {
        let (_, violations) = check_history(&self.history, &self.reference);
        assert_eq!(
            Vec::from_iter(violations.0.keys().copied()),
            expected,
            "{violations}"
        );
    }
}

const EXPIRED: JobState = JobState::Expired {
    decided_at: Timestamp(START_TIME.0 + 2900),
};

#[test]
fn concurrent_reads_and_identical_repeats_are_correct() {
    let mut fixture = Fixture::new();
    let success = fixture.build_success(APPROVED_BITS, 50);
    fixture.add_read(20, JobState::Leased);
    fixture.add_read(25, JobState::Queued);
    fixture.add_read(55, JobState::Leased);
    fixture.add_response(Operation::Submit, 5, 429, Vec::new());
    fixture.add_document(Operation::Submit, 70, &success);
    fixture.add_callback(900, &success);
    fixture.assert_broken_rules(&[]);
    assert_eq!(fixture.get_outcome(), JobOutcome::OnTime);
}

#[test]
fn late_callback_and_expiry_are_misses_but_no_violations() {
    let mut fixture = Fixture::new();
    fixture.history.callbacks[0].received_us = 3_000_001;
    fixture.assert_broken_rules(&[]);
    assert_eq!(fixture.get_outcome(), JobOutcome::Late);
    fixture.replace_callback(2950, &fixture.build_document(EXPIRED));
    fixture.expect_refund();
    fixture.assert_broken_rules(&[]);
    assert_eq!(fixture.get_outcome(), JobOutcome::Expired);
}

#[test]
fn consortium_wide_check_accounts_for_every_member() {
    const LENDER: BankId = BankId(1);
    let run_check = |missing_banks: &[BankId], value| {
        let mut fixture = Fixture::new();
        let subject = fixture.record.header.subject.as_mut().unwrap();
        (subject.consortium_wide, subject.missing_contributors) = (true, missing_banks.to_vec());
        fixture.reference.member_banks.insert(LENDER);
        let job = &mut fixture.history.jobs[0];
        job.entry.is_consortium_wide = true;
        job.entry.positions.entry(LENDER).or_default().balance_cents = 1 << 30;
        let success = fixture.build_success(value, 50);
        fixture.replace_callback(60, &success);
        (fixture, success)
    };
    let (mut fixture, mut document) = run_check(&[LENDER], APPROVED_BITS + 8);
    fixture.assert_broken_rules(&[]);
    document.verdict.as_mut().unwrap().approved = true;
    fixture.replace_callback(60, &document);
    fixture.assert_broken_rules(&[Rule::CorrectVerdict, Rule::NoUnreadDebt, Rule::ValidReceipt]);
    let (fixture, _) = run_check(&[], APPROVED_BITS);
    fixture.assert_broken_rules(&[Rule::CorrectVerdict, Rule::NoUnreadDebt]);
}

#[test]
fn signed_wrong_verdict_is_a_violation_and_not_on_time() {
    let mut fixture = Fixture::new();
    let wrong = fixture.build_success(0b011, 50);
    fixture.replace_callback(60, &wrong);
    fixture.assert_broken_rules(&[Rule::CorrectVerdict]);
    assert_ne!(fixture.get_outcome(), JobOutcome::OnTime);
}

#[test]
fn signed_failure_of_valid_inputs_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.replace_callback(
        60,
        &fixture.sign_outcome(Outcome::Failed(FailureReason::InputInvalid), 50),
    );
    fixture.expect_refund();
    fixture.assert_broken_rules(&[Rule::CorrectVerdict]);
}

#[test]
fn receipt_under_another_key_or_of_other_contributors_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.reference.jwks = Jwks::new([(GROUP, PublicKey([9; 32]))]);
    fixture.assert_broken_rules(&[Rule::ValidReceipt]);
    let mut fixture = Fixture::new();
    fixture.history.jobs[0]
        .entry
        .positions
        .insert(BankId(1), Default::default());
    fixture.assert_broken_rules(&[Rule::ValidReceipt]);
}

#[test]
fn wrong_webhook_signature_or_bank_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.history.callbacks[0].webhook_timestamp = "1800000001".into();
    fixture.assert_broken_rules(&[Rule::ValidWebhook]);
    let mut fixture = Fixture::new();
    fixture.history.callbacks[0].bank = BankId(1);
    fixture.assert_broken_rules(&[Rule::ValidWebhook]);
}

#[test]
fn undelivered_callback_or_missing_job_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.history.callbacks[0].is_accepted = false;
    fixture.assert_broken_rules(&[Rule::DurableJob]);
    let mut fixture = Fixture::new();
    fixture.add_response(Operation::Read, 20, 404, Vec::new());
    fixture.assert_broken_rules(&[Rule::DurableJob]);
}

#[test]
fn second_result_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.add_read(4000, EXPIRED);
    fixture.assert_broken_rules(&[Rule::SingleResult]);
    let mut fixture = Fixture::new();
    let other = fixture.build_success(APPROVED_BITS, 51);
    fixture.add_callback(70, &other);
    fixture.assert_broken_rules(&[Rule::SingleResult]);
}

#[test]
fn second_job_or_refusal_under_a_saved_key_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.record.header.job_id = JobId([3; 16]);
    fixture.add_document(
        Operation::Submit,
        1,
        &fixture.build_document(JobState::Queued),
    );
    fixture.assert_broken_rules(&[Rule::IdempotentSubmission]);
    let mut fixture = Fixture::new();
    fixture.add_response(Operation::Submit, 20, 429, Vec::new());
    fixture.assert_broken_rules(&[Rule::IdempotentSubmission]);
}

#[test]
fn success_after_the_deadline_is_a_violation() {
    let mut fixture = Fixture::new();
    let late = fixture.build_success(APPROVED_BITS, 3000);
    fixture.replace_callback(3010, &late);
    fixture.assert_broken_rules(&[Rule::NoLateSuccess]);
}

#[test]
fn backdated_success_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.add_read(3002, JobState::Leased);
    fixture.history.callbacks[0].received_us = 3_100_000;
    fixture.assert_broken_rules(&[Rule::NoLateSuccess]);
}

#[test]
fn lengthened_deadline_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.history.jobs[0].entry.timeout_ms = 2800;
    fixture.assert_broken_rules(&[Rule::BoundedDeadline]);
}

#[test]
fn stale_reads_are_violations() {
    let mut fixture = Fixture::new();
    fixture.add_read(61, JobState::Leased);
    fixture.assert_broken_rules(&[Rule::LinearizableRead]);
    let mut fixture = Fixture::new();
    fixture.add_read(20, JobState::Leased);
    fixture.add_read(31, JobState::Queued);
    fixture.assert_broken_rules(&[Rule::LinearizableRead]);
    let mut fixture = Fixture::new();
    let account = Account {
        held_count: 1,
        ..Account::default()
    };
    fixture.history.account_reads.push(AccountRead {
        bank: BANK,
        sent_us: 61_000,
        account,
    });
    fixture.assert_broken_rules(&[Rule::LinearizableRead]);
}

#[test]
fn job_of_a_refused_submission_is_a_violation() {
    let mut fixture = Fixture::new();
    fixture.history.jobs[0].exchanges.clear();
    fixture.add_response(Operation::Submit, 0, 429, Vec::new());
    fixture.assert_broken_rules(&[Rule::RefusalSavesNothing, Rule::CorrectFee]);
}

#[test]
fn wrong_fee_totals_are_violations() {
    let mut fixture = Fixture::new();
    fixture
        .history
        .final_accounts
        .get_mut(&BANK)
        .unwrap()
        .refunded_count = 1;
    fixture.assert_broken_rules(&[Rule::CorrectFee]);
    fixture.history.final_accounts.clear();
    fixture.assert_broken_rules(&[Rule::CorrectFee]);
    let mut fixture = Fixture::new();
    let mut document = fixture.build_document(JobState::Queued);
    (document.state, document.fee) = (DocumentState::Leased, FeeState::Charged);
    fixture.add_document(Operation::Read, 20, &document);
    fixture.assert_broken_rules(&[Rule::CorrectFee]);
}

#[test]
fn undocumented_response_is_a_violation() {
    for (status, body) in [(500, "{}"), (400, "{}"), (202, "not JSON")] {
        let mut fixture = Fixture::new();
        fixture.add_response(Operation::Submit, 1, status, body.into());
        fixture.assert_broken_rules(&[Rule::ValidResponse]);
    }
}

#[test]
fn job_that_the_audit_created_is_a_miss_without_a_latency() {
    let mut fixture = Fixture::new();
    fixture.history.settlement_start_us = Some(5_000_000);
    fixture.history.jobs[0].exchanges[0].received_us = 5_010_000;
    fixture.history.callbacks[0].received_us = 5_060_000;
    let summary = check_history(&fixture.history, &fixture.reference)
        .0
        .remove(0);
    assert_eq!(summary.outcome, JobOutcome::Late);
    assert_eq!(
        (summary.response_delay_us, summary.callback_delay_us),
        (None, None)
    );
}
