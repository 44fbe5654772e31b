//! Decides which version of each policy is in force. `docs/policies.md` has the rules.

use std::{cmp::Reverse, collections::BTreeMap, convert::Infallible, time::Duration};

use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse, MAX_BATCH_COUNT, PolicyStatus};
use bulwark_types::{
    MAX_COLLUDING_COUNT, TIMEOUT_RANGE_MS,
    ids::{AgentId, BankId, Digest},
    job::JobHeader,
    outage::compute_collection_time_ms,
    policy::Policy,
    time::Timestamp,
};
use tokio::time::{Instant, sleep};

use super::{
    ClusterView, Ledger, RequestError,
    validation::{check_count, require},
};
use crate::{command::Command, state::PolicyInForce};

/// How long a report counts. An agent repeats it while a version awaits approval.
const REPORT_LIFETIME_MS: u64 = 5000;
/// How long an approval must stand. Every process that got the file with the agent has loaded it by then.
const SETTLING_TIME_MS: u64 = 1500;
/// How long the replaced version is still admitted: an agent reads the directory every 2 s, and
/// collects named contributors' inputs for up to 10 s.
const GRACE_PERIOD_MS: u64 = 15_000;
const ADOPTION_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the earliest start of a consortium-wide collection that ends at `now`.
fn compute_earliest_start(now: Timestamp) -> Timestamp {
    now.subtract_ms(compute_collection_time_ms((*TIMEOUT_RANGE_MS.end()).into()))
}

/// The newest reports of each agent. Only the leader has them, in memory.
#[derive(Default)]
pub(super) struct Approvals {
    reports: BTreeMap<AgentId, Report>,
    /// The versions that each agent has seen in force, by policy name.
    seen_versions: BTreeMap<AgentId, BTreeMap<String, u32>>,
}

struct Report {
    received_at: Timestamp,
    /// The time of each policy's first report.
    approved_at: BTreeMap<Digest, Timestamp>,
    /// The policies' names.
    names: Vec<String>,
}

impl Approvals {
    fn get_report(&self, agent: AgentId, now: Timestamp) -> Option<&Report> {
        (self.reports.get(&agent))
            .filter(|report| now.get_ms_since(report.received_at) <= REPORT_LIFETIME_MS)
    }

    fn record_report(&mut self, agent: AgentId, policies: Vec<(Digest, String)>, now: Timestamp) {
        let (digests, names): (Vec<_>, _) = policies.into_iter().unzip();
        let previous = self.get_report(agent, now);
        let get_time =
            |digest| previous.and_then(|report| report.approved_at.get(&digest).copied());
        let approved_at = (digests.into_iter())
            .map(|digest| (digest, get_time(digest).unwrap_or(now)))
            .collect();
        self.reports.insert(
            agent,
            Report {
                received_at: now,
                approved_at,
                names,
            },
        );
    }
}

impl Ledger {
    /// A bank that reports no version of the policy takes no part in its checks, and is not awaited.
    /// An agent that is down is not awaited while another agent of its bank reports.
    fn list_awaited_banks(
        &self,
        view: &ClusterView,
        policy: &Policy,
        now: Timestamp,
    ) -> Vec<BankId> {
        let is_awaited = |report: &Report| match report.approved_at.get(&policy.digest) {
            Some(&approved_at) => now.get_ms_since(approved_at) < SETTLING_TIME_MS,
            None => report.names.contains(&policy.name),
        };
        let mut banks = Vec::from_iter(self.get_settings().banks);
        let approvals = self.approvals.lock();
        banks.retain(|&bank| {
            let mut reports = (view.topology.list_bank_agents(bank))
                .map(|agent| (agent, approvals.get_report(agent, now)))
                .filter(|&(agent, report)| {
                    report.is_some() || !self.lock_probes().is_down(agent, Instant::now())
                })
                .peekable();
            reports.peek().is_none() || reports.any(|(_, report)| report.is_none_or(is_awaited))
        });
        banks
    }

    /// Returns the time of the last restore or forced recovery, if `in_force` was logged before it.
    fn find_later_recovery(&self, in_force: &PolicyInForce) -> Option<Timestamp> {
        let recovered_at = Timestamp(self.replica.get_recovery_mark()?.time_ms);
        (in_force.grace_end.subtract_ms(GRACE_PERIOD_MS) < recovered_at).then_some(recovered_at)
    }

    /// Returns whether, since `recovered_at`, most banks have reported `version` of `name` and no later
    /// one. A later version needs every bank's approval, so the recovery has then lost no rollout.
    fn is_version_confirmed(
        &self,
        view: &ClusterView,
        name: &str,
        version: u32,
        recovered_at: Timestamp,
    ) -> bool {
        let is_confirmation = |report: &Report| {
            let known_versions = Vec::from_iter(
                (view.policies.iter())
                    .filter(|policy| policy.name == name)
                    .filter(|policy| report.approved_at.contains_key(&policy.digest))
                    .map(|policy| policy.version),
            );
            let reported_count = (report.names.iter()).filter(|other| *other == name).count();
            report.received_at >= recovered_at
                && known_versions.len() == reported_count
                && known_versions.iter().max() == Some(&version)
        };
        let (banks, approvals) = (self.get_settings().banks, self.approvals.lock());
        let confirming_banks = banks.iter().filter(|&&bank| {
            (view.topology.list_bank_agents(bank))
                .any(|agent| approvals.reports.get(&agent).is_some_and(is_confirmation))
        });
        2 * confirming_banks.count() > banks.len()
    }

    /// Returns the versions of `name` above `version` that banks have seen in force: each bank's
    /// highest, in descending order.
    fn list_seen_versions(&self, view: &ClusterView, name: &str, version: u32) -> Vec<u32> {
        let approvals = self.approvals.lock();
        let mut versions = Vec::from_iter(view.topology.banks.keys().filter_map(|&bank| {
            (view.topology.list_bank_agents(bank))
                .filter_map(|agent| approvals.seen_versions.get(&agent)?.get(name).copied())
                .filter(|&seen_version| seen_version > version)
                .max()
        }));
        versions.sort_unstable_by_key(|&version| Reverse(version));
        versions
    }

    /// Returns whether the running banks are a majority and all approve `policy`, and no other bank's
    /// last report lacks it.
    fn is_approved_by_running_banks(
        &self,
        view: &ClusterView,
        policy: &Policy,
        now: Timestamp,
    ) -> bool {
        let awaited_banks = self.list_awaited_banks(view, policy, now);
        let is_minority = 2 * awaited_banks.len() < self.get_settings().banks.len();
        let approvals = self.approvals.lock();
        is_minority
            && (awaited_banks.iter())
                .flat_map(|&bank| view.topology.list_bank_agents(bank))
                .all(|agent| {
                    approvals.get_report(agent, now).is_none()
                        && (approvals.reports.get(&agent))
                            .is_none_or(|report| report.approved_at.contains_key(&policy.digest))
                        && self.lock_probes().is_down(agent, Instant::now())
                })
    }

    /// Returns the highest version of `name` that a restore or a forced recovery has taken out of force.
    /// Fewer witnesses than a majority, and than three banks, may be dishonest. Their version also needs
    /// the approval of the running banks, and `in_force` must precede the recovery.
    fn find_lost_version(
        &self,
        view: &ClusterView,
        name: &str,
        in_force: &PolicyInForce,
        now: Timestamp,
    ) -> Option<u32> {
        let seen_versions = self.list_seen_versions(view, name, in_force.version);
        let max_dishonest_count = MAX_COLLUDING_COUNT.min(view.topology.banks.len() / 2);
        let precedes_recovery = self.find_later_recovery(in_force).is_some();
        (view.policies.iter())
            .filter(|policy| policy.name == name && seen_versions.contains(&policy.version))
            .filter(|policy| {
                precedes_recovery && self.is_approved_by_running_banks(view, policy, now)
            })
            .map(|policy| policy.version)
            .chain(seen_versions.get(max_dishonest_count).copied())
            .max()
    }

    /// Puts each lost version in force again. The version that it replaces has had its grace period.
    async fn restore_lost_versions(
        &self,
        view: &ClusterView,
        now: Timestamp,
    ) -> Result<(), RequestError> {
        let in_force = self.shared.core.lock().state.get_policies().clone();
        for (name, current) in in_force {
            if let Some(version) = self.find_lost_version(view, &name, &current, now) {
                // `current` follows the recovery, so another shard has completed this rollout first.
                if self.find_later_recovery(&current).is_none()
                    && (view.policies.iter())
                        .any(|policy| policy.name == name && policy.version == version)
                {
                    (self.log_policy_version(&name, version, Some(&current))).await?;
                    continue;
                }
                tracing::info!(
                    name,
                    version,
                    "putting a lost policy version in force again"
                );
                let command = Command::SetPolicy {
                    name,
                    previous_version: Some(current.version),
                    policy: PolicyInForce {
                        version,
                        grace_version: version,
                        grace_end: now.add_ms(GRACE_PERIOD_MS),
                    },
                };
                self.propose_command(command).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn handle_version_report(
        &self,
        agent: AgentId,
        versions: BTreeMap<String, u32>,
    ) -> Result<(), RequestError> {
        check_count("ReportVersionsInForce", versions.len(), MAX_BATCH_COUNT)?;
        self.approvals.lock().seen_versions.insert(agent, versions);
        self.update_policies().await
    }

    pub(super) async fn handle_policy_report(
        &self,
        agent: AgentId,
        policies: Vec<(Digest, String)>,
    ) -> Result<(), RequestError> {
        check_count("ReportPolicies", policies.len(), MAX_BATCH_COUNT)?;
        let now = self.get_leader_time()?;
        self.approvals.lock().record_report(agent, policies, now);
        self.update_policies().await
    }

    /// Puts in force the highest version that every bank has approved. In a shard of the first revision, a
    /// policy starts at this replica's highest version, so that it needs no answer from every bank. After a
    /// recovery it starts at the lowest, since the lost entries may have awaited approval of any other.
    pub(super) async fn update_policies(&self) -> Result<(), RequestError> {
        let (view, now) = ((self.get_view)(), self.get_leader_time()?);
        let is_recovered = self.replica.get_recovery_mark().is_some();
        if is_recovered {
            self.restore_lost_versions(&view, now).await?;
        }
        let in_force = self.shared.core.lock().state.get_policies().clone();
        let is_initial_shard = view.topology.shard_table.contains(&self.shard);
        let mut new_versions = BTreeMap::<&str, u32>::new();
        for (name, current) in &in_force {
            let Some(recovered_at) = self.find_later_recovery(current) else {
                continue;
            };
            // A confirmed version is logged again, once that prolongs no grace period.
            if current.get_min_version(compute_earliest_start(now)) == current.version
                && self.is_version_confirmed(&view, name, current.version, recovered_at)
            {
                new_versions.insert(name, current.version);
            }
        }
        for policy in view.policies.iter() {
            let current = in_force.get(&policy.name);
            if current.map_or(is_initial_shard, |current| {
                policy.version > current.version
                    && self.list_awaited_banks(&view, policy, now).is_empty()
            }) {
                let version = new_versions.entry(&policy.name).or_insert(policy.version);
                *version = match current.is_none() && is_recovered {
                    true => policy.version.min(*version),
                    false => policy.version.max(*version),
                };
            }
        }
        for (name, version) in new_versions {
            self.log_policy_version(name, version, in_force.get(name))
                .await?;
        }
        Ok(())
    }

    async fn log_policy_version(
        &self,
        name: &str,
        version: u32,
        current: Option<&PolicyInForce>,
    ) -> Result<(), RequestError> {
        let now = self.get_leader_time()?;
        tracing::info!(name, version, "putting a policy version in force");
        let has_later_file = ((self.get_view)().policies.get_by_name(name))
            .is_some_and(|highest| highest.version > version);
        // A recovery may have lost this first version's replacement, so it counts as logged before that.
        let grace_end = match current.is_none() && has_later_file {
            true => Timestamp(0),
            false => now.add_ms(GRACE_PERIOD_MS),
        };
        let command = Command::SetPolicy {
            name: name.to_owned(),
            previous_version: current.map(|current| current.version),
            policy: PolicyInForce {
                version,
                grace_version: current.map_or(version, |current| {
                    current.get_min_version(compute_earliest_start(now))
                }),
                grace_end,
            },
        };
        self.propose_command(command).await.map(drop)
    }

    /// Starts each policy of an added shard at the version in force in the first shard. This replica's
    /// highest version may still await approval.
    pub(super) async fn adopt_first_versions(&self) -> Infallible {
        let shard_table = (self.get_view)().topology.shard_table.clone();
        if shard_table.contains(&self.shard) {
            return std::future::pending().await;
        }
        loop {
            self.wait_for_leadership().await;
            let (policies, in_force) = ((self.get_view)().policies, self.list_policy_versions());
            let is_complete = policies
                .iter()
                .all(|policy| in_force.contains_key(&policy.name));
            if !is_complete
                && let Some(LedgerResponse::PolicyVersions(mut versions)) =
                    (self.call_shard)(shard_table[0], LedgerRequest::GetPolicyVersions).await
            {
                versions.retain(|name, _| !in_force.contains_key(name));
                for (name, version) in versions {
                    drop(self.log_policy_version(&name, version, None).await);
                }
            }
            sleep(ADOPTION_INTERVAL).await;
        }
    }

    pub(super) fn list_policy_versions(&self) -> BTreeMap<String, u32> {
        (self.shared.core.lock().state.get_policies().iter())
            .map(|(name, policy)| (name.clone(), policy.version))
            .collect()
    }

    pub(super) fn list_policy_statuses(
        &self,
        view: &ClusterView,
        now: Timestamp,
    ) -> BTreeMap<String, PolicyStatus> {
        let in_force = self.shared.core.lock().state.get_policies().clone();
        let build_status = |(name, PolicyInForce { version, .. }): (String, _)| {
            let awaited_banks = (view.policies.iter())
                .filter(|policy| policy.name == name && policy.version > version)
                .map(|policy| (policy.version, self.list_awaited_banks(view, policy, now)))
                .collect();
            (
                name,
                PolicyStatus {
                    version,
                    awaited_banks,
                },
            )
        };
        in_force.into_iter().map(build_status).collect()
    }

    /// Rejects a job under a replaced version. A higher one is admitted, since another shard may have
    /// put it in force a moment earlier.
    pub(super) fn check_policy_version(
        &self,
        view: &ClusterView,
        header: &JobHeader,
        now: Timestamp,
    ) -> Result<(), RequestError> {
        let subject = header.get_valid_subject()?;
        let policy = &subject.policy;
        let current = self
            .shared
            .core
            .lock()
            .state
            .get_policies()
            .get(&policy.name)
            .copied();
        let min_version = match current {
            Some(current) if subject.consortium_wide => {
                current.get_min_version(compute_earliest_start(now))
            }
            Some(current) => current.get_min_version(now),
            None => (view.policies.get_by_name(&policy.name)).map_or(0, |highest| highest.version),
        };
        require!(
            policy.version >= min_version,
            "policy {policy} has been replaced by version {min_version}"
        );
        Ok(())
    }
}
