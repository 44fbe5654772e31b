//! Selects the policy version that is in force, and tells the ledger which later ones are approved.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bulwark_node::Readiness;
use bulwark_types::{ids::ShardId, policy::Policy};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use crate::{agent::Agent, submit_error::PolicyUnavailable};

/// The longest wait for the first directory after a start.
pub const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(3);

impl Agent {
    /// Returns whether a shard has compared its record with this agent's, waiting briefly for that after a start.
    pub async fn wait_for_policy_versions(&self) -> bool {
        let deadline = Instant::now() + DIRECTORY_TIMEOUT;
        let views = (self.shards.list_used()).map(|shard| shard.get_view(deadline));
        let first_view = FuturesUnordered::from_iter(views).next().await;
        first_view.flatten().is_some()
    }

    /// Returns the version of the policy `name` that new checks use.
    pub fn get_version_in_force(&self, name: &str) -> Option<u32> {
        self.get_policies().select_version(&self.get_record(), name)
    }

    /// Returns the file of [`Self::get_version_in_force`], and never an older one.
    pub fn select_policy(&self, name: &str) -> Result<Arc<Policy>, PolicyUnavailable> {
        let policies = self.get_policies();
        let version = (policies
            .get_by_name(name)
            .and(self.get_version_in_force(name)))
        .ok_or(PolicyUnavailable::UnknownName)?;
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

/// Reports the approved policies to shard `id` after each of its directories that shows a pending version.
pub async fn report_policies_forever(agent: Arc<Agent>, id: ShardId) {
    let shard = &agent.shards[&id];
    loop {
        if shard.wait_for_next_view().await.has_pending_policy
            && let Err(error) = shard.ledger.report_policies(&agent.get_policies()).await
        {
            tracing::debug!(%error, "cannot report the approved policies");
        }
    }
}
