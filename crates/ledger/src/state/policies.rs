//! The version of each policy that is in force.

use std::collections::BTreeMap;

use bulwark_types::time::Timestamp;

use super::LedgerState;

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
    pub fn get_min_version(&self, now: Timestamp) -> u32 {
        if now < self.grace_end {
            self.grace_version
        } else {
            self.version
        }
    }
}

impl LedgerState {
    /// Returns the policies in force, by name.
    pub fn get_policies(&self) -> &BTreeMap<String, PolicyInForce> {
        &self.policies
    }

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
