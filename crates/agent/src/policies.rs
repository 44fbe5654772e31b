//! Selects the policy version that is in force, and tells the ledger which later ones are approved.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bulwark_node::Readiness;
use bulwark_types::policy::Policy;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{agent::Agent, shard::Shard, submit_error::PolicyUnavailable};

/// The longest wait for the first directory after a start.
pub const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(3);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

impl Agent {
    /// Returns whether a shard has named the versions in force, waiting briefly for that after a start.
    pub async fn wait_for_policy_versions(&self) -> bool {
        let deadline = Instant::now() + DIRECTORY_TIMEOUT;
        let views = join_all(
            self.shards
                .list_used()
                .map(|shard| shard.get_view(deadline)),
        );
        views.await.iter().any(Option::is_some)
    }

    /// Returns the highest version of the policy `name` that any used shard has put in force, even if a
    /// recovery has lost that entry.
    pub fn get_version_in_force(&self, name: &str) -> Option<u32> {
        (self.shards.list_used())
            .filter_map(|shard| shard.get_policy_version(name))
            .chain(self.policy_versions.get_version(name))
            .max()
    }

    /// Records the versions in the newest directories of the used shards.
    pub fn record_versions_in_force(&self) {
        for view in self.shards.list_used().filter_map(Shard::get_newest_view) {
            for (name, status) in &view.policies {
                self.policy_versions.record_version(name, status.version);
            }
        }
    }

    /// Returns the version of the policy `name` that new checks use, and never an older one. Until a
    /// shard has one in force, that is the highest approved version, which the ledger then checks.
    pub fn select_policy(&self, name: &str) -> Result<Arc<Policy>, PolicyUnavailable> {
        let policies = self.get_policies();
        let highest = (policies.get_by_name(name)).ok_or(PolicyUnavailable::UnknownName)?;
        let version = self.get_version_in_force(name).unwrap_or(highest.version);
        let is_selected = |policy: &&Arc<Policy>| policy.name == name && policy.version == version;
        (policies.iter().find(is_selected).cloned()).ok_or_else(|| {
            PolicyUnavailable::VersionNotApproved {
                name: name.to_owned(),
                version,
            }
        })
    }
}

/// Makes the agent not ready while it has only other versions of a policy than the one in force.
pub fn update_policy_fault(agent: &Agent, readiness: &Readiness) {
    let policies = agent.get_policies();
    let errors = (policies.iter()).filter_map(|policy| agent.select_policy(&policy.name).err());
    let causes = BTreeSet::from_iter(errors.map(|error| error.to_string()));
    let cause = (causes.into_iter()).reduce(|left, right| left + "; " + &right);
    readiness.set_fault("policies", cause);
}

/// Reports each version that has been in force and exceeds that of `shard`. Returns whether there is one.
async fn report_higher_versions(agent: &Agent, shard: &Shard) -> bool {
    let mut versions = agent.policy_versions.list_versions();
    versions.retain(|name, version| {
        (shard.get_policy_version(name)).is_some_and(|shard_version| shard_version < *version)
    });
    if versions.is_empty() {
        return false;
    }
    if let Err(error) = shard.ledger.report_versions_in_force(versions).await {
        tracing::debug!(%error, "cannot report the policy versions in force");
    }
    true
}

/// Reports the approved policies to each shard in which a version may await approval. Each leader also
/// gets one report, which shows whether a recovery has lost a rollout.
pub async fn report_policies_forever(agent: Arc<Agent>) {
    let reported_terms = Mutex::new(BTreeMap::new());
    loop {
        let policies = agent.get_policies();
        let report_policies = async |shard: &Shard| {
            let Some(term) = shard.get_newest_view().map(|view| view.leader_term) else {
                return;
            };
            let is_pending = |policy: &Arc<Policy>| {
                (shard.get_policy_version(&policy.name))
                    .is_some_and(|version| version < policy.version)
            };
            let is_rollout = report_higher_versions(&agent, shard).await
                || shard.is_awaiting_approval()
                || policies.iter().any(is_pending);
            let is_new_term = reported_terms.lock().get(&shard.id) != Some(&term);
            if is_rollout || is_new_term {
                match shard.ledger.report_policies(&policies).await {
                    Ok(()) => drop(reported_terms.lock().insert(shard.id, term)),
                    Err(error) => tracing::debug!(%error, "cannot report the approved policies"),
                }
            }
            if is_rollout {
                shard.refresh_view(Instant::now() + REPORT_INTERVAL).await;
            }
        };
        join_all(agent.shards.values().map(report_policies)).await;
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}
