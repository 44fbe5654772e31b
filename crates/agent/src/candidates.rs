//! Chooses a job's candidate groups, and checks another bank's choice.
//!
//! A submitter that operates a member of the leasing group sees the masked verdict there, even if the
//! job then expires. It could ask a second candidate a second question for the same unit of budget.

use bulwark_types::{
    MAX_CANDIDATE_COUNT,
    ids::{BankId, Digest, GroupId, ShardId},
    job::JobHeader,
    topology::{GroupEntry, Topology},
};
use rand::Rng;

use crate::readers::Readers;

/// A group with stock for this many more jobs is as good as any fuller one.
const AMPLE_STOCK_JOB_COUNT: f64 = 16.0;

/// What the choice depends on.
pub struct CandidateQuery<'a> {
    pub readers: &'a Readers<'a>,
    pub shard: ShardId,
    pub policy_digest: Digest,
    pub submitter: BankId,
    pub block_count: u64,
    /// The groups that a contributor has refused, since they cannot read its input.
    pub refused_groups: &'a [GroupId],
}

struct Choice {
    group: GroupId,
    /// In the shard's revision.
    is_draining: bool,
    /// In the submitter's revision, which no contributor knows.
    is_draining_locally: bool,
    /// Whether three members have the policy and can read the submitter's inputs, and no contributor has refused it.
    can_evaluate: bool,
    has_all_banks: bool,
    /// Whether the ledger has the group's key.
    is_started: bool,
    is_available: bool,
    is_operated: bool,
    /// Jobs for which the group has stock, less its queue.
    spare_job_count: f64,
    leased_count: u32,
}

impl Choice {
    /// The weights' ratio is bounded: every agent sees a similar, stale directory, and all would
    /// otherwise pick the same group.
    fn get_weight(&self) -> f64 {
        let stock = 1.0 + self.spare_job_count.clamp(0.0, AMPLE_STOCK_JOB_COUNT) / 4.0;
        stock / (1.0 + f64::from(self.leased_count.min(16)) / 8.0)
    }
}

/// Returns up to two groups of the shard, the preferred one first.
///
/// Unavailable and draining groups come last, but are not excluded: only the ledger refuses a job,
/// since only it knows whether the request repeats a saved one. A group that has not started is never
/// the second candidate, since a contributor that has not installed its revision would refuse. A group
/// in which the submitter operates a member is chosen only if no other is available, and then alone.
pub fn choose_candidates(query: &CandidateQuery, rng: &mut impl Rng) -> Vec<GroupId> {
    let choices = list_choices(query);
    let mut ranked: Vec<_> = (choices.iter())
        .map(|choice| {
            let tier = (
                choice.is_draining,
                !choice.is_started,
                !choice.is_available,
                choice.is_operated,
                !choice.can_evaluate,
                choice.is_draining_locally,
                !choice.has_all_banks,
            );
            // The smallest exponential variates are a weighted sample without replacement.
            let variate = -(1.0 - rng.random::<f64>()).ln() / choice.get_weight();
            (tier, variate.abs().to_bits(), choice)
        })
        .collect();
    ranked.sort_unstable_by_key(|&(tier, variate_bits, _)| (tier, variate_bits));
    let mut ranked = ranked.into_iter().map(|(_, _, choice)| choice);
    let Some(first) = ranked.next() else {
        return Vec::new();
    };
    let can_follow = |choice: &&Choice| {
        !first.is_operated
            && !choice.is_operated
            && choice.is_started
            && !choice.is_draining
            && !choice.is_draining_locally
            && choice.can_evaluate
            && (choice.has_all_banks || !first.has_all_banks)
    };
    (std::iter::once(first).chain(ranked.filter(can_follow)))
        .take(MAX_CANDIDATE_COUNT)
        .map(|choice| choice.group)
        .collect()
}

pub fn is_operated_by(entry: &GroupEntry, bank: BankId) -> bool {
    (entry.members.iter()).any(|member| member.operator == bank)
}

/// Returns a candidate of `header` in which its submitter operates a member.
pub fn find_operated_candidate(topology: &Topology, header: &JobHeader) -> Option<GroupId> {
    header.candidates.iter().copied().find(|group| {
        (topology.groups.get(group)).is_some_and(|entry| is_operated_by(entry, header.submitter))
    })
}

/// Iterates over the groups that the submitter of `header` must use instead of its own, if available.
pub fn list_independent_groups(
    topology: &Topology,
    header: &JobHeader,
) -> impl Iterator<Item = GroupId> {
    (topology.list_shard_groups(topology.get_job_shard(header.job_id)))
        .filter(|(_, entry)| !entry.is_draining && !is_operated_by(entry, header.submitter))
        .map(|(group, _)| group)
}

/// Returns whether the submitter of `header` could have chosen an available group that can evaluate
/// the input of the contributor with `readers`.
pub fn has_usable_group(readers: &Readers, header: &JobHeader) -> bool {
    let independent_groups = Vec::from_iter(list_independent_groups(&readers.topology, header));
    // The submitter may have to prefer a group that only the leader's topology has.
    let is_unknown_and_independent = |group: &GroupId| {
        !readers.topology.groups.contains_key(group)
            && readers
                .configuration
                .operators
                .get(group)
                .is_none_or(|operators| !operators.contains(&header.submitter))
    };
    let (preferred_groups, other_groups): (Vec<_>, Vec<_>) = (readers.statuses.iter())
        .filter(|status| status.is_available && !readers.is_draining(status.group))
        .map(|status| status.group)
        .partition(|group| independent_groups.contains(group) || is_unknown_and_independent(group));
    let groups = match preferred_groups.is_empty() {
        true => other_groups,
        false => preferred_groups,
    };
    groups.into_iter().any(|group| {
        let mask = readers.compute_evaluator_mask(group, header.policy_digest);
        readers.find_contribution_mask(group).is_some() && readers.has_quorum(group, mask)
    })
}

fn list_choices(query: &CandidateQuery) -> Vec<Choice> {
    let readers = query.readers;
    (readers.topology.list_shard_groups(query.shard))
        .map(|(group, entry)| {
            let status = readers.statuses.iter().find(|status| status.group == group);
            Choice {
                group,
                is_draining: readers.is_draining(group),
                is_draining_locally: entry.is_draining,
                can_evaluate: !query.refused_groups.contains(&group)
                    && readers.has_quorum(
                        group,
                        readers.compute_evaluator_mask(group, query.policy_digest),
                    ),
                has_all_banks: readers.has_all_banks(group),
                is_started: status.is_some(),
                is_available: status.is_some_and(|status| status.is_available),
                is_operated: is_operated_by(entry, query.submitter),
                spare_job_count: status.map_or(0.0, |status| {
                    (status.stock_block_count / query.block_count) as f64
                        - f64::from(status.queued_count)
                }),
                leased_count: status.map_or(0, |status| status.leased_count),
            }
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use bulwark_messages::{
        ledger_api::GroupStatus,
        worker_keys::{ShardConfiguration, WorkerKeys},
    };
    use bulwark_sealing::testing::TestCluster;
    use bulwark_types::{
        ids::JobId,
        policy::{Policy, PolicyFile},
        shard_settings::ShardSettings,
        testing::build_first_record,
        time::Timestamp,
    };
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn build_status(group: u16) -> GroupStatus {
        GroupStatus {
            public_key: Default::default(),
            group: GroupId(group),
            is_available: true,
            coordinator: 0,
            stock_block_count: 30_000,
            leased_count: 0,
            queued_count: 0,
            health: Default::default(),
        }
    }

    #[test]
    fn submitter_with_a_member_in_every_group_gets_no_statement_through_an_unknown_one() {
        let cluster = TestCluster::new(10, 2, &mut ChaCha8Rng::seed_from_u64(1));
        let policy = Policy::new(PolicyFile::default()).unwrap();
        // Bank 0 submits, and operates a member of group 0. The contributor lacks group 1.
        let header = cluster.build_header(JobId(Default::default()), &policy, Timestamp(0), 3);
        let (mut topology, new_group) = (cluster.topology.clone(), GroupId(1));
        topology.groups.remove(&new_group);
        let settings = ShardSettings::new(
            &build_first_record(&topology),
            topology.banks.keys().copied().collect(),
            &topology,
        );
        let keys = WorkerKeys::new(Default::default(), &topology, &Default::default());
        let members = std::array::from_fn(|_| keys.select_bank(BankId(1), &settings));
        for (operators, is_expected) in [([0, 6, 7, 8, 9], true), ([5, 6, 7, 8, 9], false)] {
            let configuration = ShardConfiguration {
                settings: settings.clone(),
                groups: [(new_group, members.clone())].into(),
                operators: [(new_group, operators.map(BankId))].into(),
            };
            let readers = Readers {
                topology: topology.clone().into(),
                verifying_key: Default::default(),
                configuration: &configuration,
                statuses: &[0, 1].map(build_status),
            };
            assert_eq!(has_usable_group(&readers, &header), is_expected);
        }
    }

    /// Counts how often each of four groups is a candidate in 4,000 choices. Bank 0 operates group 0.
    fn count_choices(submitter: u16, edit: impl Fn(&mut Topology, &mut [GroupStatus])) -> [u32; 4] {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut topology = TestCluster::new(21, 4, &mut rng).topology;
        let mut statuses = [0, 1, 2, 3].map(build_status);
        edit(&mut topology, &mut statuses);
        let configuration = ShardConfiguration {
            settings: ShardSettings::new(
                &build_first_record(&topology),
                Default::default(),
                &topology,
            ),
            groups: Default::default(),
            operators: Default::default(),
        };
        let query = CandidateQuery {
            readers: &Readers {
                topology: topology.into(),
                verifying_key: Default::default(),
                configuration: &configuration,
                statuses: &statuses,
            },
            shard: ShardId(0),
            policy_digest: Digest::default(),
            submitter: BankId(submitter),
            block_count: 300,
            refused_groups: &[],
        };
        let mut counts = [0; 4];
        for group in (0..4000).flat_map(|_| choose_candidates(&query, &mut rng)) {
            counts[usize::from(group.0)] += 1;
        }
        counts
    }

    #[test]
    fn equal_groups_get_equal_load_and_an_empty_group_gets_less() {
        let counts = count_choices(20, |_, _| {});
        assert!(
            counts.iter().all(|count| (1850..2150).contains(count)),
            "{counts:?}"
        );
        let counts = count_choices(20, |_, statuses| statuses[1].stock_block_count = 0);
        assert!(counts[1] * 3 < counts[0], "{counts:?}");
    }

    #[test]
    fn own_group_is_a_candidate_only_alone_and_while_no_other_is_available() {
        let counts = count_choices(0, |_, statuses| {
            (statuses[1..].iter_mut()).for_each(|status| status.stock_block_count = 0);
        });
        assert_eq!(counts[0], 0);
        let counts = count_choices(0, |_, statuses| {
            (statuses[1..].iter_mut()).for_each(|status| status.is_available = false);
        });
        assert_eq!(counts, [4000, 0, 0, 0]);
    }

    #[test]
    fn group_that_has_not_started_is_no_candidate() {
        let counts = count_choices(20, |_, statuses| {
            statuses[0].is_available = false;
            (statuses[1..].iter_mut()).for_each(|status| status.group = GroupId(9));
        });
        assert_eq!(counts, [4000, 0, 0, 0]);
    }

    #[test]
    fn unavailable_and_draining_groups_are_passed_over() {
        let counts = count_choices(20, |topology, statuses| {
            statuses[1].is_available = false;
            topology.groups.get_mut(&GroupId(2)).unwrap().is_draining = true;
        });
        assert_eq!(counts, [4000, 0, 0, 4000]);
    }
}
