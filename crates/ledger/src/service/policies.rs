//! Enforces the policy versions of the logged record, and shows who lacks the file of a later one.
//!
//! Invariant: only the record changes a version in force. The agents' reports inform the authority alone.

use std::{collections::BTreeMap, time::Duration};

use bulwark_messages::ledger_api::{MAX_BATCH_COUNT, PolicyStatus};
use bulwark_types::{
    ids::{AgentId, BankId, Digest},
    job::JobHeader,
    policy::Policy,
    record::MemberRole,
    time::Timestamp,
};
use tokio::time::Instant;

use super::{
    ClusterView, Ledger, RequestError,
    validation::{check_count, require},
};

/// How long a report counts. An agent repeats it with each directory that awaits banks.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);

/// The digests and names in each agent's newest report, with its arrival time. Only the leader has them.
pub(super) type PolicyReports = BTreeMap<AgentId, (Vec<(Digest, String)>, Instant)>;

impl Ledger {
    pub(super) fn record_policy_report(
        &self,
        agent: AgentId,
        policies: Vec<(Digest, String)>,
    ) -> Result<(), RequestError> {
        check_count("ReportPolicies", policies.len(), MAX_BATCH_COUNT)?;
        (self.policy_reports.lock()).insert(agent, (policies, Instant::now()));
        Ok(())
    }

    /// A bank that reports no version of the policy takes no part in its checks, and is not awaited.
    /// An agent that is down is not awaited while another agent of its bank reports.
    fn list_awaited_banks(&self, view: &ClusterView, policy: &Policy) -> Vec<BankId> {
        let (record, reports) = (self.get_record(), self.policy_reports.lock());
        let is_agent_awaited = |agent| match reports.get(&agent) {
            Some((files, time)) if time.elapsed() <= REPORT_LIFETIME => Some(
                files.iter().any(|(_, name)| *name == policy.name)
                    && files.iter().all(|&(digest, _)| digest != policy.digest),
            ),
            _ => (!self.lock_probes().is_down(agent, Instant::now())).then_some(true),
        };
        let is_awaited = |&bank: &BankId| {
            let answers = (view.topology.list_bank_agents(bank)).filter_map(is_agent_awaited);
            *record.get_role(bank) != MemberRole::Inactive && answers.max().unwrap_or(true)
        };
        record.members.keys().copied().filter(is_awaited).collect()
    }

    pub(super) fn list_policy_statuses(
        &self,
        view: &ClusterView,
    ) -> BTreeMap<String, PolicyStatus> {
        let record = self.get_record();
        let file_names = view.policies.iter().map(|policy| &policy.name);
        let build_status = |name: &String| {
            let status = PolicyStatus {
                version: view.policies.select_version(&record, name)?,
                ..PolicyStatus::default()
            };
            Some((name.clone(), status))
        };
        let mut statuses = BTreeMap::from_iter(
            (record.policies.keys().chain(file_names)).filter_map(build_status),
        );
        for policy in view.policies.iter() {
            let version = policy.version;
            if let Some(status) = statuses.get_mut(&policy.name)
                && version >= status.version
            {
                status.digests.insert(version, policy.digest);
                if version > status.version || !record.policies.contains_key(&policy.name) {
                    (status.awaited_banks).insert(version, self.list_awaited_banks(view, policy));
                }
                (status.awaited_workers)
                    .insert(version, self.list_workers_without_policy(policy.digest));
            }
        }
        statuses
    }

    /// Rejects a job under a replaced version, or under one that is not in force yet. A correct agent takes
    /// the version from its record, which the shard has logged before it handles the job.
    pub(super) fn check_policy_version(
        &self,
        header: &JobHeader,
        now: Timestamp,
    ) -> Result<(), RequestError> {
        let subject = header.get_valid_subject()?;
        let policy = &subject.policy;
        let Some(in_force) = self.shared.core.lock().state.get_policy(&policy.name) else {
            return Ok(());
        };
        let version = in_force.version;
        let min_version = in_force.get_min_version(now, subject.consortium_wide);
        require!(
            policy.version >= min_version,
            "policy {policy} has been replaced by version {version}"
        );
        require!(
            policy.version <= version,
            "policy {policy} is not in force yet, expected version {version}"
        );
        Ok(())
    }
}
