//! Which versions of each policy the shard admits: the logged record's, and briefly the one that it replaced.
//!
//! Invariant: a job under a replaced version is admitted only if its collection can have begun before the change.

use bulwark_types::{
    TIMEOUT_RANGE_MS, outage::compute_collection_time_ms, record::ClusterRecord, time::Timestamp,
};

use super::LedgerState;

/// How long a replaced version is still admitted: an agent has the record within 2 s, and collects named
/// contributors' inputs for up to 10 s. It is part of the stored format.
const GRACE_PERIOD_MS: u64 = 15_000;

/// The version of one policy by which new jobs are decided.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PolicyInForce {
    /// The version.
    pub version: u32,
    /// The lowest version that is admitted before `grace_end`, for submissions in progress.
    pub grace_version: u32,
    /// From this time no version below `version` is admitted.
    pub grace_end: Timestamp,
}

impl PolicyInForce {
    /// Returns the lowest version that is admitted at ledger time `now`.
    pub fn get_min_version(&self, now: Timestamp, is_consortium_wide: bool) -> u32 {
        let collection_time_ms = match is_consortium_wide {
            true => compute_collection_time_ms((*TIMEOUT_RANGE_MS.end()).into()),
            false => 0,
        };
        match now < self.grace_end.add_ms(collection_time_ms) {
            true => self.grace_version,
            false => self.version,
        }
    }
}

impl LedgerState {
    /// Returns the admitted versions of the policy `name`, if the logged record names it.
    pub fn get_policy(&self, name: &str) -> Option<PolicyInForce> {
        self.policies.get(name).copied()
    }

    /// Puts the versions of `record` in force. The first record of a shard or an epoch has no grace period.
    pub(super) fn activate_policies(&mut self, record: &ClusterRecord) {
        let is_first_record = self.policies.is_empty();
        for (name, active) in &record.policies {
            let current = self.get_policy(name);
            if current.is_none_or(|current| current.version != active.version) {
                let grace_version = match current {
                    Some(current) => current.get_min_version(self.time, true),
                    None if is_first_record => active.version,
                    // The previous record did not name the policy, so any version may be in use.
                    None => 0,
                };
                let policy = PolicyInForce {
                    version: active.version,
                    grace_version,
                    grace_end: self.time.add_ms(GRACE_PERIOD_MS),
                };
                self.policies.insert(name.clone(), policy);
            }
        }
    }

    /// Replays a command of 1ae7cd0 or earlier.
    pub(super) fn set_policy(
        &mut self,
        name: String,
        previous_version: Option<u32>,
        policy: PolicyInForce,
    ) {
        if self.policies.get(&name).map(|current| current.version) == previous_version {
            self.policies.insert(name, policy);
        }
    }
}
