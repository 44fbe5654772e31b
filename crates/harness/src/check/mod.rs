//! Checks a client-side history against the service's promises.

mod account;
mod holds;
mod job;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use aws_lc_rs::hmac;
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use bulwark_messages::document::JobDocument;
use bulwark_types::{ids::BankId, receipt::Jwks};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use self::{
    holds::HoldIndex,
    job::{CheckedJob, check_job},
};
use crate::{
    history::{Callback, History},
    outcome::JobSummary,
    plaintext::PolicyLimits,
};

/// The most violations of one rule that are kept with their description.
const MAX_EXAMPLE_COUNT: usize = 10;

/// A rule that every run must satisfy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Rule {
    /// A valid request gets a status and a body that the API documents.
    ValidResponse,
    /// Every verdict equals the plaintext evaluation, and valid inputs never fail.
    CorrectVerdict,
    /// An approved check lacks no bank, and a consortium-wide one names each bank as contributing or
    /// missing. At most a tenth are missing.
    NoUnreadDebt,
    /// The approved applications with holds have an order in which each passes with all earlier ones.
    NoStacking,
    /// Every receipt verifies under the key set, and describes the submitted job.
    ValidReceipt,
    /// Every callback is signed with its bank's secret, and has the job ID as `webhook-id`.
    ValidWebhook,
    /// An acknowledged job is never lost, and its callback arrives.
    DurableJob,
    /// A job has one deadline, one terminal document and one callback body.
    SingleResult,
    /// One idempotency key has one job, and one job has one key.
    IdempotentSubmission,
    /// No success is decided after the deadline, or follows a document that was live after it.
    NoLateSuccess,
    /// A deadline is no later than `timeout_ms` after the acknowledgement.
    BoundedDeadline,
    /// A read reflects every state that a client saw before the read started.
    LinearizableRead,
    /// A refused submission creates no job.
    RefusalSavesNothing,
    /// Each job is charged or refunded once, as its state says.
    CorrectFee,
    /// The ledger's totals agree with what the clients saw.
    ConsistentTotals,
    /// No process exits unless a fault ends it.
    NoCrash,
}

/// The violations of one rule.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RuleViolations {
    pub count: u64,
    pub examples: Vec<String>,
}

/// Violations by rule.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Violations(pub BTreeMap<Rule, RuleViolations>);

impl Violations {
    /// Records one violation of `rule`.
    pub fn add(&mut self, rule: Rule, description: String) {
        let examples = vec![description];
        self.add_all(rule, RuleViolations { count: 1, examples });
    }

    /// Records every violation in `other`.
    pub fn merge(&mut self, other: Self) {
        for (rule, violations) in other.0 {
            self.add_all(rule, violations);
        }
    }

    fn add_all(&mut self, rule: Rule, added: RuleViolations) {
        let violations = self.0.entry(rule).or_default();
        violations.count += added.count;
        violations.examples.extend(added.examples);
        violations.examples.truncate(MAX_EXAMPLE_COUNT);
    }

    /// Returns the number of violations of all rules.
    pub fn get_count(&self) -> u64 {
        self.0.values().map(|violations| violations.count).sum()
    }
}

/// What the checker knows beside the history.
pub(crate) struct Reference {
    pub policy: PolicyLimits,
    /// Every bank that has an agent.
    pub member_banks: BTreeSet<BankId>,
    pub jwks: Jwks,
    pub webhook_keys: BTreeMap<BankId, hmac::Key>,
    /// False if a fault schedule shifts the clocks of a majority of one shard's replicas, so that
    /// ledger time cannot be compared with the load generator's clock.
    pub is_ledger_time_bounded: bool,
}

/// Decodes a Standard Webhooks secret, `whsec_` and base64.
pub(crate) fn decode_webhook_secret(secret: &str) -> Option<hmac::Key> {
    let bytes = BASE64.decode(secret.strip_prefix("whsec_")?).ok()?;
    Some(hmac::Key::new(hmac::HMAC_SHA256, &bytes))
}

fn compute_webhook_signature(key: &hmac::Key, callback: &Callback) -> String {
    let prefix = format!("{}.{}.", callback.webhook_id, callback.webhook_timestamp);
    let tag = hmac::sign(key, &[prefix.as_bytes(), &callback.body].concat());
    format!("v1,{}", BASE64.encode(tag))
}

fn has_valid_signature(callback: &Callback, reference: &Reference) -> bool {
    reference
        .webhook_keys
        .get(&callback.bank)
        .is_some_and(|key| {
            let expected = compute_webhook_signature(key, callback);
            callback
                .webhook_signature
                .split(' ')
                .any(|signature| signature == expected)
        })
}

/// Callbacks by `webhook-id`, in the order of arrival.
type CallbackIndex<'a> = HashMap<&'a str, Vec<&'a Callback>>;

/// Checks `history`, and returns each job's summary and the violations.
pub(crate) fn check_history(
    history: &History,
    reference: &Reference,
) -> (Vec<JobSummary>, Violations) {
    let mut callbacks = CallbackIndex::new();
    for callback in &history.callbacks {
        callbacks
            .entry(&callback.webhook_id)
            .or_default()
            .push(callback);
    }
    let holds = HoldIndex::new(history);
    let (jobs, job_violations): (Vec<CheckedJob>, Vec<Violations>) = (0..history.jobs.len())
        .into_par_iter()
        .map(|job_index| {
            let may_meet_hold = holds.has_rival(job_index);
            check_job(history, job_index, &callbacks, reference, may_meet_hold)
        })
        .unzip();
    let mut violations = Violations::default();
    job_violations
        .into_iter()
        .for_each(|added| violations.merge(added));
    check_unclaimed_callbacks(history, &jobs, &callbacks, &mut violations);
    let facts = Vec::from_iter((history.jobs.iter().zip(&jobs)).map(holds::JobFacts::new));
    holds.check_verdicts(&facts, &reference.policy, &mut violations);
    account::check_accounts(history, &jobs, &mut violations);
    (
        jobs.into_iter().map(|job| job.summary).collect(),
        violations,
    )
}

/// Every callback belongs to an acknowledged job, or to one that ended before the run.
fn check_unclaimed_callbacks(
    history: &History,
    jobs: &[CheckedJob],
    callbacks: &CallbackIndex,
    violations: &mut Violations,
) {
    let job_ids = jobs.iter().filter_map(|job| job.job_id);
    let job_ids: HashSet<String> = job_ids.map(|job_id| job_id.to_string()).collect();
    for (&webhook_id, deliveries) in callbacks {
        let is_from_earlier_run = || {
            serde_json::from_slice::<JobDocument>(&deliveries[0].body).is_ok_and(|document| {
                document
                    .decided_at
                    .is_some_and(|time| time < history.start_time)
            })
        };
        if !job_ids.contains(webhook_id) && !is_from_earlier_run() {
            let bank = deliveries[0].bank;
            violations.add(
                Rule::RefusalSavesNothing,
                format!("{bank} got a callback for job {webhook_id:?}, which no submission was acknowledged with"),
            );
        }
    }
}
