//! Named, versioned policies, and the set that an operator has approved.

mod directory;
mod grid;

use std::{collections::BTreeMap, fmt, io, path::PathBuf, sync::Arc};

use bulwark_programs::loan::{self, LoanPolicy};
use serde::{Deserialize, Serialize};

pub use self::grid::{DEFAULT_GRID_MULTIPLIER, PositionGrid};
pub use crate::subject::PolicyId;
use crate::{
    ids::Digest,
    ids::compute_sha256,
    job::JobHeader,
    record::{ActivePolicy, ClusterRecord},
};

/// Version of the policy file format.
pub const POLICY_FORMAT_VERSION: u32 = 1;
/// The policy of a request that names none.
pub const DEFAULT_POLICY_NAME: &str = "default";

const MAX_NAME_LENGTH: usize = 64;

/// The content of a policy file. The digest is the SHA-256 of its compact JSON, in this field order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolicyFile {
    /// Always [`POLICY_FORMAT_VERSION`].
    pub format_version: u32,
    /// The name that requests use: lowercase letters, digits, `-` and `_`.
    pub name: String,
    /// A request gets the version that is in force.
    pub version: u32,
    /// The limits and scenarios.
    pub rules: LoanPolicy,
    /// Makes each contributor round its position up, and charge its larger query budget.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position_grid: Option<PositionGrid>,
}

impl Default for PolicyFile {
    fn default() -> Self {
        Self {
            format_version: POLICY_FORMAT_VERSION,
            name: DEFAULT_POLICY_NAME.to_owned(),
            version: 2,
            rules: loan::build_default_policy(),
            position_grid: None,
        }
    }
}

/// A policy or a policy directory is unusable.
#[derive(Debug, thiserror::Error)]
pub enum PolicyError {
    /// The format version is not supported.
    #[error("format_version is {0}, expected {POLICY_FORMAT_VERSION}")]
    UnsupportedFormat(u32),
    /// The name is malformed.
    #[error("name must be 1 to {MAX_NAME_LENGTH} lowercase letters, digits, '-' or '_'")]
    InvalidName,
    /// A limit is out of bounds.
    #[error(transparent)]
    InvalidRules(#[from] loan::PolicyError),
    /// A step of the grid is too small.
    #[error(
        "position_grid must have balance_cents of at least {} and monthly_payment_cents of at least {}",
        grid::MIN_GRID.balance_cents,
        grid::MIN_GRID.monthly_payment_cents
    )]
    GridTooFine,
    /// Totals on two grids would together disclose more than either.
    #[error(
        "policies {0} and {1} have different values of position_grid, and a consortium can have only one"
    )]
    SecondGrid(PolicyId, PolicyId),
    /// Two different policies have one name and version.
    #[error("two different policies are {0:?} version {1}")]
    Duplicate(String, u32),
    /// A policy is in a file that would be ignored.
    #[error(
        "the file looks like a policy, but only *.json files are read; rename it to .json, or to .disabled"
    )]
    WrongExtension,
    /// The file is not the JSON of a [`PolicyFile`].
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// A file or directory cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Names the path of another error.
    #[error("{0}: {1}")]
    InPath(PathBuf, Box<PolicyError>),
}

impl fmt::Display for PolicyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} version {}", self.name, self.version)
    }
}

/// A validated policy.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Policy {
    /// The name that requests use.
    pub name: String,
    /// The version.
    pub version: u32,
    /// The limits and scenarios.
    pub rules: LoanPolicy,
    /// `None` for exact positions.
    pub position_grid: Option<PositionGrid>,
    /// Identifies the policy in jobs and receipts.
    pub digest: Digest,
}

impl Policy {
    /// Validates `file` and computes its digest.
    pub fn new(file: PolicyFile) -> Result<Self, PolicyError> {
        if file.format_version != POLICY_FORMAT_VERSION {
            return Err(PolicyError::UnsupportedFormat(file.format_version));
        }
        let is_name_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        if !(1..=MAX_NAME_LENGTH).contains(&file.name.len()) || !file.name.bytes().all(is_name_byte)
        {
            return Err(PolicyError::InvalidName);
        }
        file.rules.validate()?;
        if file.position_grid.is_some_and(|grid| !grid.is_valid()) {
            return Err(PolicyError::GridTooFine);
        }
        let digest = compute_sha256(&serde_json::to_vec(&file)?);
        Ok(Self {
            name: file.name,
            version: file.version,
            rules: file.rules,
            position_grid: file.position_grid,
            digest,
        })
    }

    /// Returns the content of the policy's file.
    pub fn build_file(&self) -> PolicyFile {
        PolicyFile {
            format_version: POLICY_FORMAT_VERSION,
            name: self.name.clone(),
            version: self.version,
            rules: self.rules.clone(),
            position_grid: self.position_grid,
        }
    }

    /// Returns the name and the version.
    pub fn get_id(&self) -> PolicyId {
        PolicyId {
            name: self.name.clone(),
            version: self.version,
        }
    }

    /// Returns the `block_count` of a job, which does not depend on its contributors.
    pub fn count_blocks(&self) -> u64 {
        loan::count_blocks(&self.rules)
    }
}

/// The policies that an operator has approved.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PolicySet {
    policies: BTreeMap<Digest, Arc<Policy>>,
}

impl PolicySet {
    /// Returns the version of the policy `name` that new checks use. If `record` names none, that is the
    /// lowest of this set, so that installing a later file changes nothing before its activation.
    pub fn select_version(&self, record: &ClusterRecord, name: &str) -> Option<u32> {
        let files = self.iter().filter(|policy| policy.name == name);
        (record.policies.get(name).map(|active| active.version))
            .or_else(|| files.map(|policy| policy.version).min())
    }

    /// Names a version in force of whose policy this set has only other versions. A policy without
    /// any file is not required, since `record` also lists those that are retired.
    pub fn describe_missing_version(&self, record: &ClusterRecord) -> Option<String> {
        let mut in_force = record.policies.iter();
        let (name, ActivePolicy { version, .. }) =
            in_force.find(|&(name, &ActivePolicy { version, .. })| {
                self.get_by_name(name).is_some()
                    && !(self.iter())
                        .any(|policy| policy.name == *name && policy.version == version)
            })?;
        Some(format!(
            "version {version} of policy {name:?} is in force, and is not in this process's policy_directory"
        ))
    }

    /// Approves `policy`.
    pub fn insert(&mut self, policy: Policy) -> Result<(), PolicyError> {
        let is_conflict = |other: &Arc<Policy>| {
            (&other.name, other.version) == (&policy.name, policy.version)
                && other.digest != policy.digest
        };
        if self.iter().any(is_conflict) {
            return Err(PolicyError::Duplicate(policy.name, policy.version));
        }
        let has_other_grid = |other: &&Arc<Policy>| {
            (other.position_grid.zip(policy.position_grid))
                .is_some_and(|(first, second)| first != second)
        };
        if let Some(other) = self.iter().find(has_other_grid) {
            return Err(PolicyError::SecondGrid(other.get_id(), policy.get_id()));
        }
        self.policies.insert(policy.digest, Arc::new(policy));
        Ok(())
    }

    /// Returns the policy with `digest`.
    pub fn get_by_digest(&self, digest: &Digest) -> Option<&Arc<Policy>> {
        self.policies.get(digest)
    }

    /// Returns the policy with the digest, the name and the version in `header`, if its subject is valid.
    pub fn get_for_job(&self, header: &JobHeader) -> Option<&Arc<Policy>> {
        let id = &header.get_valid_subject().ok()?.policy;
        (self.get_by_digest(&header.policy_digest))
            .filter(|policy| policy.name == id.name && policy.version == id.version)
    }

    /// Returns the highest version of the policy `name`.
    pub fn get_by_name(&self, name: &str) -> Option<&Arc<Policy>> {
        self.iter()
            .filter(|policy| policy.name == name)
            .max_by_key(|policy| policy.version)
    }

    /// Iterates over all versions of all policies.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Policy>> {
        self.policies.values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_policy(name: &str, monthly_payment_cents: u32) -> Result<Policy, PolicyError> {
        Policy::new(PolicyFile {
            name: name.into(),
            position_grid: Some(PositionGrid {
                balance_cents: 100_000,
                monthly_payment_cents,
            }),
            ..PolicyFile::default()
        })
    }

    #[test]
    fn approved_policies_have_one_grid_that_is_not_too_fine() {
        assert!(matches!(
            build_policy("a", 999),
            Err(PolicyError::GridTooFine)
        ));
        let mut policies = PolicySet::default();
        for policy in [
            Policy::new(PolicyFile::default()),
            build_policy("a", 5000),
            build_policy("b", 5000),
        ] {
            policies.insert(policy.unwrap()).unwrap();
        }
        let result = policies.insert(build_policy("c", 5001).unwrap());
        assert!(matches!(result, Err(PolicyError::SecondGrid(..))));
    }
}
