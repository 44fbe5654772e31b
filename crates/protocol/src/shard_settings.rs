//! The part of a topology that a shard logs, so that every leader applies the same revision.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ids::{BankId, GroupId},
    topology::Topology,
};

/// The first wire version with [`ShardSettings`] and the messages of [`crate::worker_keys`].
pub const SETTINGS_WIRE_VERSION: u8 = 5;

/// The settings and member banks of the newest revision that a replica of the shard has had.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSettings {
    /// The topology's revision.
    pub revision: u64,
    /// A job's cut-off is its deadline less this bound.
    pub clock_skew_bound_ms: u64,
    /// The fee of one successful check.
    pub fee_cents: u64,
    /// How long terminal jobs are kept. `None` keeps them indefinitely.
    pub retention_seconds: Option<u64>,
    /// Whether a check must not name its contributors.
    pub requires_consortium_wide: bool,
    /// The banks that a consortium-wide check must ask.
    pub banks: BTreeSet<BankId>,
    /// Those of `banks` that most others cannot reach yet, each with a revision that lists it.
    /// Their agents report an outage, so they are missing from all other banks' consortium-wide checks.
    pub joining_banks: BTreeMap<BankId, u64>,
    /// The groups that no submitter has to use.
    pub draining_groups: BTreeSet<GroupId>,
}

impl ShardSettings {
    /// Returns the settings of `topology`, without joining banks.
    pub fn new(topology: &Topology) -> Self {
        let draining_groups = (topology.groups.iter()).filter(|(_, entry)| entry.is_draining);
        Self {
            revision: topology.revision,
            clock_skew_bound_ms: topology.settings.clock_skew_bound_ms,
            fee_cents: topology.settings.fee_cents,
            retention_seconds: topology.settings.retention_seconds,
            requires_consortium_wide: topology.settings.requires_consortium_wide(),
            banks: topology.banks.keys().copied().collect(),
            joining_banks: BTreeMap::new(),
            draining_groups: draining_groups.map(|(&group, _)| group).collect(),
        }
    }

    /// Returns `next` with its new banks as joining ones, or these settings if `next` is older.
    pub fn apply_revision(&self, mut next: Self) -> Self {
        if next.revision < self.revision {
            return self.clone();
        }
        let new_banks = (next.banks.difference(&self.banks)).map(|&bank| (bank, next.revision));
        next.joining_banks = (self.joining_banks.clone().into_iter())
            .filter(|(bank, _)| next.banks.contains(bank))
            .chain(new_banks)
            .collect();
        next
    }

    /// Dates each bank that `logged` lacks to the first revision that can have added it. After a recovery,
    /// it may have joined long before this revision, which most banks may not have yet.
    pub fn backdate_joins(&mut self, logged: &Self) {
        for (bank, revision) in &mut self.joining_banks {
            if !logged.banks.contains(bank) {
                *revision = logged.revision.saturating_add(1).min(*revision);
            }
        }
    }

    /// Ends the joining of each bank that runs, and that most other banks have in their topologies.
    /// `bank_revisions` has the revision of each bank that has reported one.
    pub fn complete_joins(&mut self, bank_revisions: &BTreeMap<BankId, u64>) {
        self.joining_banks.retain(|joining_bank, revision| {
            let other_banks = self.banks.iter().filter(|&bank| bank != joining_bank);
            let (current_banks, outdated_banks): (Vec<&BankId>, Vec<_>) =
                other_banks.partition(|&bank| bank_revisions.get(bank) >= Some(revision));
            !bank_revisions.contains_key(joining_bank)
                || current_banks.len() <= outdated_banks.len()
        });
    }

    /// Removes each joining bank that `logged` lacks while another one joins, since a check may lack only
    /// a tenth of the banks.
    pub fn defer_joins(&mut self, logged: &Self) {
        let (logged_banks, new_banks): (Vec<BankId>, Vec<_>) =
            (self.joining_banks.keys()).partition(|&bank| logged.banks.contains(bank));
        for bank in new_banks.iter().skip(usize::from(logged_banks.is_empty())) {
            self.joining_banks.remove(bank);
            self.banks.remove(bank);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::testing::TestCluster;

    fn build_settings(bank_count: u16, revision: u64) -> ShardSettings {
        let cluster = TestCluster::new(bank_count, 1, &mut ChaCha8Rng::seed_from_u64(1));
        ShardSettings::new(&Topology {
            revision,
            ..cluster.topology
        })
    }

    /// Revision 3 adds the bank. See `journal/bug-restore-omits-member-bank.md`.
    #[test]
    #[should_panic(expected = "restore-omits-member-bank: half of the others lack the new member")]
    fn restore_makes_no_member_of_a_bank_that_was_still_joining() {
        let restored = build_settings(4, 1);
        let mut settings = restored.apply_revision(build_settings(5, 3));
        settings.backdate_joins(&restored);
        settings.complete_joins(&(0..).map(BankId).zip([3, 3, 2, 2, 3]).collect());
        assert!(
            settings.joining_banks.contains_key(&BankId(4)),
            "restore-omits-member-bank: half of the others lack the new member"
        );
    }

    #[test]
    fn a_bank_is_joining_until_it_runs_and_most_others_have_its_revision() {
        let settings = build_settings(5, 1).apply_revision(build_settings(6, 2));
        assert_eq!(settings.apply_revision(build_settings(5, 1)), settings);
        for (revisions, is_joining) in [
            (&[2, 2, 2, 2, 2][..], true),
            (&[3, 2, 1, 1, 1, 2], true),
            (&[3, 2, 2, 1, 1, 2], false),
        ] {
            let mut settings = settings.apply_revision(build_settings(6, 3));
            settings.complete_joins(&(0..).map(BankId).zip(revisions.iter().copied()).collect());
            assert_eq!(settings.joining_banks.contains_key(&BankId(5)), is_joining);
        }
    }
}
