//! Chooses a job's candidate groups.

use bulwark_protocol::{
    MAX_CANDIDATE_COUNT,
    ids::{BankId, GroupId, ShardId},
    ledger_api::GroupStatus,
    topology::Topology,
};
use rand::Rng;

/// A group with stock for this many more jobs is as good as any fuller one.
const AMPLE_STOCK_JOB_COUNT: f64 = 16.0;

/// What the choice depends on.
pub struct CandidateQuery<'a> {
    pub topology: &'a Topology,
    pub shard: ShardId,
    pub statuses: &'a [GroupStatus],
    pub submitter: BankId,
    pub block_count: u64,
}

struct Choice {
    group: GroupId,
    is_draining: bool,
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
/// the second candidate, since a contributor that has not installed its revision would refuse.
pub fn choose_candidates(query: &CandidateQuery, rng: &mut impl Rng) -> Vec<GroupId> {
    let choices = list_choices(query);
    // The submitter's own groups are used once most others have no spare stock.
    let others = || (choices.iter()).filter(|c| c.is_available && !c.is_draining && !c.is_operated);
    let avoids_operated =
        2 * others().filter(|c| c.spare_job_count >= 1.0).count() > others().count();
    let mut ranked: Vec<_> = (choices.iter())
        .map(|choice| {
            let tier = (
                choice.is_draining,
                !choice.is_started,
                !choice.is_available,
                avoids_operated && choice.is_operated,
            );
            // The smallest exponential variates are a weighted sample without replacement.
            let variate = -(1.0 - rng.random::<f64>()).ln() / choice.get_weight();
            (tier, variate.abs().to_bits(), choice)
        })
        .collect();
    ranked.sort_unstable_by_key(|&(tier, variate_bits, _)| (tier, variate_bits));
    (ranked.iter().take(MAX_CANDIDATE_COUNT).enumerate())
        .filter(|(rank, (_, _, choice))| *rank == 0 || (choice.is_started && !choice.is_draining))
        .map(|(_, (_, _, choice))| choice.group)
        .collect()
}

fn list_choices(query: &CandidateQuery) -> Vec<Choice> {
    (query.topology.list_shard_groups(query.shard))
        .map(|(group, entry)| {
            let status = query.statuses.iter().find(|status| status.group == group);
            Choice {
                group,
                is_draining: entry.is_draining,
                is_started: status.is_some(),
                is_available: status.is_some_and(|status| status.is_available),
                is_operated: (entry.members.iter())
                    .any(|member| member.operator == query.submitter),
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
    use bulwark_protocol::testing::TestCluster;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Counts how often each of four groups is a candidate in 4,000 choices. Bank 0 operates group 0.
    fn count_choices(submitter: u16, edit: impl Fn(&mut Topology, &mut [GroupStatus])) -> [u32; 4] {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut topology = TestCluster::new(21, 4, &mut rng).topology;
        let mut statuses = [0, 1, 2, 3].map(|group| GroupStatus {
            group: GroupId(group),
            is_available: true,
            coordinator: 0,
            stock_block_count: 30_000,
            leased_count: 0,
            queued_count: 0,
            health: Default::default(),
        });
        edit(&mut topology, &mut statuses);
        let query = CandidateQuery {
            topology: &topology,
            shard: ShardId(0),
            statuses: &statuses,
            submitter: BankId(submitter),
            block_count: 300,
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
    fn submitter_avoids_its_own_group_until_the_others_have_no_stock() {
        assert_eq!(count_choices(0, |_, _| {})[0], 0);
        let counts = count_choices(0, |_, statuses| {
            statuses[1..]
                .iter_mut()
                .for_each(|status| status.stock_block_count = 0);
        });
        assert!(counts[0] > 2000, "{counts:?}");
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
        let counts = count_choices(0, |topology, statuses| {
            statuses[1].is_available = false;
            topology.groups.get_mut(&GroupId(2)).unwrap().is_draining = true;
        });
        assert_eq!(counts, [4000, 0, 0, 4000]);
    }
}
