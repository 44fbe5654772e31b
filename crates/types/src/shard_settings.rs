//! The part of a topology that a shard logs, so that every leader applies the same revision.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ids::{BankId, Digest, GroupId, NodeId},
    topology::Topology,
};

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

    /// Ends the joining of each bank that runs, and that most other banks have in their topologies.
    /// `bank_revisions` has the revision of each bank that has reported one. `known_banks` has the joining
    /// banks that each one's earlier revision lists too, as when a recovery has lost their addition, with
    /// their values in `joining_banks` at the time of the report.
    pub fn complete_joins(
        &mut self,
        bank_revisions: &BTreeMap<BankId, u64>,
        known_banks: &BTreeMap<BankId, BTreeMap<BankId, u64>>,
    ) {
        self.joining_banks.retain(|joining_bank, revision| {
            let other_banks = self.banks.iter().filter(|&bank| bank != joining_bank);
            let (current_banks, outdated_banks): (Vec<&BankId>, Vec<_>) =
                other_banks.partition(|&bank| {
                    bank_revisions.get(bank) >= Some(revision)
                        || (known_banks.get(bank))
                            .is_some_and(|banks| banks.get(joining_bank) == Some(revision))
                });
            !bank_revisions.contains_key(joining_bank)
                || current_banks.len() <= outdated_banks.len()
        });
    }

    /// Returns the joining banks that `topology` lists, although its revision precedes theirs, each with
    /// its agents' TLS key digests.
    pub fn list_known_banks(&self, topology: &Topology) -> Vec<(BankId, Vec<Digest>)> {
        (self.joining_banks.iter())
            .filter(|&(bank, &revision)| {
                topology.revision < revision && topology.banks.contains_key(bank)
            })
            .map(|(&bank, _)| (bank, topology.list_bank_key_digests(bank).collect()))
            .collect()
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

impl Topology {
    fn list_bank_key_digests(&self, bank: BankId) -> impl Iterator<Item = Digest> {
        (self.list_bank_agents(bank))
            .flat_map(|agent| self.list_tls_key_digests(NodeId::Agent(agent)))
    }

    /// Returns whether the entry of `bank` with `key_digests` in `revision` is from the same membership as this
    /// topology's. A rotation keeps a key, and a replacement is recorded. A bank that returns has only new keys.
    pub fn is_same_membership(&self, bank: BankId, revision: u64, key_digests: &[Digest]) -> bool {
        (self.list_bank_key_digests(bank)).any(|digest| key_digests.contains(&digest))
            || self.find_agent_replacement_revision(bank) > Some(revision)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::testing::generate_topology;

    fn build_topology(bank_count: u16, revision: u64) -> Topology {
        let (topology, _) = generate_topology(bank_count, 1, &mut ChaCha8Rng::seed_from_u64(1));
        Topology {
            revision,
            ..topology
        }
    }

    fn build_settings(bank_count: u16, revision: u64) -> ShardSettings {
        ShardSettings::new(&build_topology(bank_count, revision))
    }

    /// Revision 2 replaces the agent, 3 removes its bank, and 4 adds the bank again.
    #[test]
    #[should_panic(expected = "restore-omits-member-bank: an entry from before the removal counts")]
    fn entry_from_before_a_removal_does_not_count_after_a_replacement() {
        let (mut topology, bank) = (build_topology(5, 4), BankId(4));
        (topology.replacement_revisions).insert(NodeId::Agent(bank.into()), 2);
        assert!(
            !topology.is_same_membership(bank, 1, &[Digest([7; 32])]),
            "restore-omits-member-bank: an entry from before the removal counts"
        );
    }

    /// Half of the other banks have revision 2, and the new bank is from that one or from revision 3.
    #[test]
    fn restore_makes_no_member_of_a_bank_that_was_still_joining() {
        for (bank_count, is_joining) in [(4, true), (5, false)] {
            let mut settings = build_settings(4, 1).apply_revision(build_settings(5, 3));
            let report = settings.list_known_banks(&build_topology(bank_count, 2));
            let report = BTreeMap::from_iter(report.iter().map(|&(bank, _)| (bank, 3)));
            let known_banks = [2, 3].map(|bank| (BankId(bank), report.clone()));
            let revisions = (0..).map(BankId).zip([3, 3, 2, 2, 3]).collect();
            settings.complete_joins(&revisions, &known_banks.into());
            assert_eq!(settings.joining_banks.contains_key(&BankId(4)), is_joining);
        }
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
            let revisions = (0..).map(BankId).zip(revisions.iter().copied()).collect();
            settings.complete_joins(&revisions, &BTreeMap::new());
            assert_eq!(settings.joining_banks.contains_key(&BankId(5)), is_joining);
        }
    }
}
