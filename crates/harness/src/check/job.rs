//! The rules that concern one job.

use bulwark_messages::document::{DocumentState, FeeState, JobDocument};
use bulwark_types::{
    ids::{BankId, JobId},
    policy::Policy,
    time::Timestamp,
    topology::ClusterSettings,
    verdict::Verdict,
};

use super::{CallbackIndex, Reference, Rule, Violations, has_valid_signature};
use crate::{
    history::{Callback, Exchange, History, JobHistory, Operation, Response},
    outcome::{JobOutcome, JobSummary},
    plaintext::{compute_verdict, is_invalid_refinance},
};

/// A job counts as decided near its cut-off if it succeeds at most this long before.
const NEAR_CUTOFF_MS: u64 = 50;

/// What the rules about accounts need of one job.
pub(super) struct CheckedJob {
    pub summary: JobSummary,
    pub job_id: Option<JobId>,
    /// When a client first saw the job.
    pub acknowledged_us: Option<u64>,
    /// When a client first saw the terminal state, with the fee's state and amount.
    pub settlement: Option<(u64, FeeState, u64)>,
    pub verdict: Option<Verdict>,
}

/// A job document that a client received.
struct Observation {
    /// The start of the request, or `None` for a callback.
    sent_us: Option<u64>,
    received_us: u64,
    document: JobDocument,
}

struct JobChecker<'a> {
    job: &'a JobHistory,
    job_index: usize,
    start_time: Timestamp,
    settlement_start_us: Option<u64>,
    reference: &'a Reference,
    /// Whether another job has a hold for one of its applicants, so that its verdict depends on their order.
    may_meet_hold: bool,
    job_id: Option<JobId>,
    violations: Violations,
}

/// Checks the job `job_index` of `history`.
pub(super) fn check_job(
    history: &History,
    job_index: usize,
    callbacks: &CallbackIndex,
    reference: &Reference,
    may_meet_hold: bool,
) -> (CheckedJob, Violations) {
    let mut checker = JobChecker {
        job: &history.jobs[job_index],
        job_index,
        start_time: history.start_time,
        settlement_start_us: history.settlement_start_us,
        reference,
        may_meet_hold,
        job_id: None,
        violations: Violations::default(),
    };
    let mut observations = checker.parse_responses();
    observations.sort_by_key(|observation| observation.received_us);
    let acknowledged_us = observations.first().map(|first| first.received_us);
    checker.job_id = observations.first().map(|first| first.document.job_id);

    let callbacks = (checker.job_id)
        .and_then(|job_id| callbacks.get(job_id.to_string().as_str()))
        .map_or(&[][..], Vec::as_slice);
    observations.extend(checker.parse_callbacks(callbacks));
    observations.sort_by_key(|observation| observation.received_us);
    let terminal = observations
        .iter()
        .find(|observation| observation.document.state.is_terminal());
    let delivery = callbacks.iter().find(|callback| callback.is_accepted);

    if let Some(first) = observations.first() {
        checker.check_agreement(first, terminal, &observations);
        if is_requeued(&observations) {
            checker.report(
                Rule::LinearizableRead,
                "was leased, but a later request returned queued",
            );
        }
        checker.check_visibility(first.received_us);
        checker.check_deadline(first, terminal, &observations);
        if delivery.is_none() {
            checker.report(
                Rule::DurableJob,
                "was acknowledged, but no callback was delivered",
            );
        }
    }
    if let Some(terminal) = terminal {
        checker.check_result(&terminal.document);
    }
    let delivered_us = delivery.map(|callback| callback.received_us);
    let job = CheckedJob {
        summary: checker.build_summary(acknowledged_us, delivered_us, terminal),
        job_id: checker.job_id,
        acknowledged_us,
        verdict: terminal.and_then(|terminal| terminal.document.verdict),
        settlement: terminal.map(|terminal| {
            (
                terminal.received_us,
                terminal.document.fee,
                terminal.document.fee_cents,
            )
        }),
    };
    (job, checker.violations)
}

fn get_skew_bound_ms() -> u64 {
    ClusterSettings::default().clock_skew_bound_ms
}

impl JobChecker<'_> {
    fn report(&mut self, rule: Rule, description: impl std::fmt::Display) {
        let job_id = self
            .job_id
            .map_or(String::new(), |job_id| format!(" {job_id}"));
        let (job_index, entry) = (self.job_index, &self.job.entry);
        let (bank, at_ms) = (entry.submitter, entry.at_ms);
        self.violations.add(
            rule,
            format!("job{job_id} (index {job_index}, {bank}, at_ms {at_ms}): {description}"),
        );
    }

    fn parse_document(&mut self, body: &[u8]) -> Option<JobDocument> {
        serde_json::from_slice(body)
            .map_err(|error| {
                self.report(Rule::ValidResponse, format!("malformed document: {error}"))
            })
            .ok()
    }

    fn parse_responses(&mut self) -> Vec<Observation> {
        let mut observations = Vec::new();
        for exchange in &self.job.exchanges {
            let Response::Http {
                status,
                has_retry_after,
                body,
            } = &exchange.response
            else {
                continue;
            };
            let is_submission = exchange.operation == Operation::Submit;
            match (is_submission, status) {
                (false, 200) if exchange.operation == Operation::IssueKey => {
                    if self.job.issued_key.is_none() {
                        self.report(Rule::ValidResponse, "200 without an idempotency_key");
                    }
                }
                (true, 202) | (false, 200) => {
                    observations.extend(self.parse_document(body).map(|document| Observation {
                        sent_us: Some(exchange.sent_us),
                        received_us: exchange.received_us,
                        document,
                    }));
                }
                (_, 429) if !has_retry_after => {
                    self.report(Rule::ValidResponse, "429 without Retry-After")
                }
                // No fault schedule declares a recovery.
                (_, 410) => self.report(Rule::DurableJob, "has lost its outcome in a recovery"),
                (_, 429 | 503) | (true, 424) => {}
                (false, 404) if exchange.operation != Operation::IssueKey => {}
                (true, 422) if is_invalid_refinance(&self.reference.policy, &self.job.entry) => {}
                _ => {
                    let (operation, body) = (exchange.operation, String::from_utf8_lossy(body));
                    self.report(
                        Rule::ValidResponse,
                        format!("{operation:?} got status {status}: {body:.300}"),
                    );
                }
            }
        }
        observations
    }

    fn parse_callbacks(&mut self, callbacks: &[&Callback]) -> Option<Observation> {
        let first = callbacks.first()?;
        for callback in callbacks {
            if callback.bank != self.job.entry.submitter {
                self.report(
                    Rule::ValidWebhook,
                    format!("callback went to {}", callback.bank),
                );
            } else if !has_valid_signature(callback, self.reference) {
                self.report(Rule::ValidWebhook, "webhook-signature does not verify");
            }
            if callback.body != first.body {
                self.report(
                    Rule::SingleResult,
                    "repeated callbacks have different bodies",
                );
            }
        }
        let document = self.parse_document(&first.body)?;
        if !document.state.is_terminal() {
            self.report(
                Rule::SingleResult,
                format!("callback has state {:?}", document.state),
            );
        }
        Some(Observation {
            sent_us: None,
            received_us: first.received_us,
            document,
        })
    }

    /// All documents describe one job, and none that was requested after the terminal state was seen is live.
    fn check_agreement(
        &mut self,
        first: &Observation,
        terminal: Option<&Observation>,
        all: &[Observation],
    ) {
        for observation in all {
            let document = &observation.document;
            if document.job_id != first.document.job_id {
                self.report(
                    Rule::IdempotentSubmission,
                    format!("also has the ID {}", document.job_id),
                );
            } else if document.deadline != first.document.deadline {
                let deadlines = [first.document.deadline, document.deadline];
                self.report(
                    Rule::SingleResult,
                    format!("has the deadlines {} and {}", deadlines[0], deadlines[1]),
                );
            }
            let expected_fee = match document.state {
                DocumentState::Queued | DocumentState::Leased => FeeState::Held,
                DocumentState::Succeeded => FeeState::Charged,
                DocumentState::Failed | DocumentState::Expired => FeeState::Refunded,
            };
            if document.fee != expected_fee {
                self.report(
                    Rule::CorrectFee,
                    format!("is {:?} with fee {:?}", document.state, document.fee),
                );
            }
            let has_receipt = matches!(
                document.state,
                DocumentState::Succeeded | DocumentState::Failed
            );
            if !has_receipt && (document.receipt.is_some() || document.verdict.is_some()) {
                self.report(
                    Rule::SingleResult,
                    format!("is {:?}, but shows a result", document.state),
                );
            }
            if let Some(terminal) = terminal {
                self.compare_with_terminal(observation, terminal);
            }
        }
    }

    fn compare_with_terminal(&mut self, observation: &Observation, terminal: &Observation) {
        let (state, terminal_state) = (observation.document.state, terminal.document.state);
        if state.is_terminal() && observation.document != terminal.document {
            let description =
                format!("has two terminal documents, {terminal_state:?} and {state:?}");
            self.report(Rule::SingleResult, description);
        }
        if !state.is_terminal() && observation.sent_us > Some(terminal.received_us) {
            let description = format!(
                "was {terminal_state:?} at {} us, but a later request returned {state:?} at {} us",
                terminal.received_us, observation.received_us
            );
            self.report(Rule::LinearizableRead, description);
        }
    }

    /// Once seen, the job is found by every read and every repeated submission.
    fn check_visibility(&mut self, first_seen_us: u64) {
        for exchange in self
            .job
            .exchanges
            .iter()
            .filter(|exchange| exchange.sent_us > first_seen_us)
        {
            let rule = match (exchange.operation, exchange.response.get_status()) {
                (Operation::Submit, Some(424 | 429)) => Rule::IdempotentSubmission,
                (Operation::Read | Operation::LongPoll, Some(404)) => Rule::DurableJob,
                _ => continue,
            };
            let Exchange {
                operation,
                sent_us,
                response,
                ..
            } = exchange;
            let status = response.get_status().unwrap_or_default();
            self.report(rule, format!("was saved at {first_seen_us} us, but {operation:?} at {sent_us} us got {status}"));
        }
    }

    fn check_deadline(
        &mut self,
        first: &Observation,
        terminal: Option<&Observation>,
        all: &[Observation],
    ) {
        let deadline = first.document.deadline;
        let success =
            terminal.filter(|terminal| terminal.document.state == DocumentState::Succeeded);
        if let Some(success) = success
            && success
                .document
                .decided_at
                .is_none_or(|time| time >= deadline)
        {
            let decided_at = success.document.decided_at;
            self.report(
                Rule::NoLateSuccess,
                format!("has decided_at {decided_at:?} and deadline {deadline:?}"),
            );
        }
        if !self.reference.is_ledger_time_bounded {
            return;
        }
        let start_time = self.start_time;
        let convert_to_timestamp = |time_us: u64| start_time.add_ms(time_us / 1000);
        let latest_deadline = convert_to_timestamp(first.received_us)
            .add_ms(u64::from(self.job.entry.timeout_ms) + get_skew_bound_ms());
        if deadline > latest_deadline {
            self.report(
                Rule::BoundedDeadline,
                format!("has deadline {deadline}, expected at most {latest_deadline}"),
            );
        }
        let is_live_after_deadline = |observation: &Observation| {
            !observation.document.state.is_terminal()
                && observation.sent_us.map(convert_to_timestamp) > Some(deadline)
        };
        if success.is_some() && all.iter().any(is_live_after_deadline) {
            self.report(
                Rule::NoLateSuccess,
                format!("succeeded after a request past deadline {deadline} saw it live"),
            );
        }
    }

    fn check_result(&mut self, document: &JobDocument) {
        if document.state == DocumentState::Expired {
            return;
        }
        let entry = &self.job.entry;
        let missing_banks = get_missing_banks(document);
        if !missing_banks.is_empty() && document.verdict.is_some_and(|verdict| verdict.approved) {
            self.report(
                Rule::NoUnreadDebt,
                format!("is approved without {missing_banks:?}"),
            );
        }
        let policy_file =
            (self.reference.policy.file.as_ref()).filter(|_| entry.application.has_payoff());
        let policy = policy_file.and_then(|file| Policy::new(file.clone()).ok());
        match document.verify_with_request(
            &self.reference.jwks,
            &entry.build_request(),
            policy.as_ref(),
        ) {
            Ok(payload) if payload.submitter == entry.submitter => {
                self.check_asked_banks(&payload.contributors, missing_banks);
            }
            Ok(_) => self.report(Rule::ValidReceipt, "the receipt names another submitter"),
            Err(error) => self.report(Rule::ValidReceipt, error),
        }
        let expected = compute_verdict(&self.reference.policy, entry, missing_banks);
        if document
            .verdict
            .is_none_or(|verdict| verdict != expected && !self.may_meet_hold)
        {
            let (verdict, error) = (document.verdict, document.error);
            self.report(
                Rule::CorrectVerdict,
                format!("has verdict {verdict:?} and error {error:?}, expected {expected:?}"),
            );
        }
    }

    fn check_asked_banks(&mut self, contributors: &[BankId], missing_banks: &[BankId]) {
        let members = &self.reference.member_banks;
        let mut asked_banks = [contributors, missing_banks].concat();
        asked_banks.sort_unstable();
        if self.job.entry.is_consortium_wide && !asked_banks.iter().eq(members) {
            let description = format!("is consortium-wide, but asked {asked_banks:?}");
            self.report(Rule::NoUnreadDebt, description);
        }
        if missing_banks.len() > members.len().div_ceil(10) || !missing_banks.is_sorted() {
            let description = format!("has the missing_contributors {missing_banks:?}");
            self.report(Rule::NoUnreadDebt, description);
        }
    }

    fn build_summary(
        &self,
        acknowledged_us: Option<u64>,
        delivered_us: Option<u64>,
        terminal: Option<&Observation>,
    ) -> JobSummary {
        let entry = &self.job.entry;
        let refusal = (self.job.exchanges.iter())
            .find(|exchange| matches!(exchange.response.get_status(), Some(400..500)));
        let terminal = terminal.map(|terminal| &terminal.document);
        let is_on_time = self.violations.0.is_empty()
            && delivered_us.is_some_and(|time_us| time_us <= entry.get_due_us());
        let outcome = match (
            terminal.map(|document| document.state),
            acknowledged_us,
            refusal,
        ) {
            (Some(DocumentState::Succeeded), ..) if is_on_time => JobOutcome::OnTime,
            (Some(DocumentState::Succeeded), ..) => JobOutcome::Late,
            (Some(DocumentState::Failed), ..) => JobOutcome::Failed,
            (Some(_), ..) => JobOutcome::Expired,
            (None, Some(_), _) => JobOutcome::Unfinished,
            (None, None, Some(refusal)) if refusal.response.get_status() == Some(429) => {
                JobOutcome::Overloaded
            }
            (None, None, Some(_)) => JobOutcome::Rejected,
            (None, None, None) => JobOutcome::Unanswered,
        };
        let arrival_us = entry.get_arrival_us();
        // An answer to the audit's own submission says nothing about the service's latency.
        let get_delay_us = |time_us: u64| {
            (self
                .settlement_start_us
                .is_none_or(|start_us| time_us < start_us))
            .then(|| time_us.saturating_sub(arrival_us))
        };
        let is_near_cutoff = terminal.is_some_and(|document| {
            let threshold = document
                .deadline
                .subtract_ms(get_skew_bound_ms() + NEAR_CUTOFF_MS);
            document.state == DocumentState::Succeeded && document.decided_at >= Some(threshold)
        });
        JobSummary {
            bank: entry.submitter,
            arrival_us,
            outcome,
            response_delay_us: acknowledged_us
                .or(refusal.map(|refusal| refusal.received_us))
                .and_then(get_delay_us),
            callback_delay_us: delivered_us.and_then(get_delay_us),
            job_id_suffix: self
                .job_id
                .and_then(|job_id| job_id.0.last_chunk().copied()),
            is_approved: terminal
                .and_then(|document| document.verdict)
                .is_some_and(|verdict| verdict.approved),
            missing_banks: terminal.map_or(&[][..], get_missing_banks).to_vec(),
            is_near_cutoff,
        }
    }
}

fn get_missing_banks(document: &JobDocument) -> &[BankId] {
    document.missing_contributors.as_deref().unwrap_or_default()
}

/// Returns whether a request saw the job queued after another had seen it leased.
fn is_requeued(observations: &[Observation]) -> bool {
    let has_state = |observation: &Observation, state| observation.document.state == state;
    let leased = observations
        .iter()
        .find(|observation| has_state(observation, DocumentState::Leased));
    leased.is_some_and(|leased| {
        observations.iter().any(|observation| {
            has_state(observation, DocumentState::Queued)
                && observation.sent_us > Some(leased.received_us)
        })
    })
}
