use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::*;

const SHARD_COUNT: u16 = 4;
const FIRST_OWNERS: [ShardId; 2] = [ShardId(2), ShardId(0)];

/// Moves slots to whichever shard is below its weight.
fn apply_weights(
    table: &mut SlotTable,
    weights: &[usize],
    revision: u64,
) -> Result<(), SlotTableError> {
    let weights = BTreeMap::from_iter((0..).map(ShardId).zip(weights.iter().copied()));
    table.rebalance_slots(&weights, &weights.keys().copied().collect(), revision)
}

/// Returns rules as 1ae7cd0 can have logged them for the added shards 1 and 3: any subset, in any order.
fn draw_rules(rng: &mut ChaCha8Rng) -> BTreeMap<ShardId, Vec<ForwardingRule>> {
    let targets = [(0, vec![1, 3]), (2, vec![1, 3]), (1, vec![3])];
    BTreeMap::from(targets.map(|(source, mut targets)| {
        targets.shuffle(rng);
        targets.retain(|_| rng.random_bool(0.7));
        let rules = targets.into_iter().map(|target| ForwardingRule {
            target: ShardId(target),
            share_ppm: rng.random_range(100_000..600_000),
        });
        (ShardId(source), rules.collect())
    }))
}

/// Shards that each have logged some revision, and submissions whose requests arrive in any order.
struct Model {
    /// The table of each record revision, from 1.
    tables: Vec<SlotTable>,
    logged_revisions: [u64; SHARD_COUNT as usize],
    /// The submission IDs of each key's jobs.
    jobs: BTreeMap<JobId, BTreeSet<JobId>>,
    /// Each with its key, and the lookups that are still to be answered.
    submissions: Vec<(JobId, Route)>,
}

impl Model {
    /// Delivers the next request of one submission.
    fn deliver_request(&mut self, rng: &mut ChaCha8Rng) {
        let index = rng.random_range(0..self.submissions.len());
        let (key_id, mut route) = self.submissions.swap_remove(index);
        route.previous_ids.shuffle(rng);
        let lookup_id = route.previous_ids.pop();
        let job_id = lookup_id.unwrap_or(route.submission_id);
        let revision = &mut self.logged_revisions[usize::from(job_id.get_shard(&FIRST_OWNERS).0)];
        *revision = route.revision.max(*revision);
        let table = &self.tables[*revision as usize - 1];
        let jobs = self.jobs.entry(key_id).or_default();
        if lookup_id.is_none() && table.check_admission(job_id, route.revision).is_ok() {
            jobs.insert(job_id);
        } else if lookup_id.is_some()
            && table.check_revision(job_id, route.revision).is_ok()
            && !jobs.contains(&job_id)
        {
            self.submissions.push((key_id, route));
        }
    }
}

#[test]
fn a_key_has_at_most_one_job_under_stale_tables_and_delayed_requests() {
    let mut moved_job_count = 0;
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let key_ids: [JobId; 40] = std::array::from_fn(|_| JobId(rng.random()));
        let mut first_table = SlotTable::new(FIRST_OWNERS.into());
        first_table.adopt_rules(&draw_rules(rng), 1);
        let mut model = Model {
            tables: vec![first_table],
            logged_revisions: [1; _],
            jobs: BTreeMap::new(),
            submissions: Vec::new(),
        };
        for _ in 0..600 {
            let newest_revision = model.tables.len() as u64;
            match rng.random_range(0..100) {
                0..4 => {
                    let mut table = model.tables.last().unwrap().clone();
                    table.moves.push(SlotMove {
                        revision: newest_revision + 1,
                        source: ShardId(rng.random_range(0..SHARD_COUNT)),
                        target: ShardId(rng.random_range(0..SHARD_COUNT)),
                        keys: KeySet::Slots(rng.random_range(0..40_000)..=u16::MAX),
                    });
                    model.tables.push(table);
                }
                4..7 => {
                    let revision = &mut model.logged_revisions[rng.random_range(0..4)];
                    *revision = rng.random_range(*revision..=newest_revision);
                }
                7..40 => {
                    let table = &model.tables[rng.random_range(0..model.tables.len())];
                    let key_id = key_ids[rng.random_range(0..key_ids.len())];
                    (model.submissions).push((key_id, table.route_key(key_id, |_| 0)));
                }
                _ if model.submissions.is_empty() => {}
                _ => model.deliver_request(rng),
            }
        }
        for (&key_id, job_ids) in &model.jobs {
            assert!(job_ids.len() <= 1, "seed {seed}: {key_id} has {job_ids:?}");
            let route = model.tables.last().unwrap().route_key(key_id, |_| 0);
            for job_id in job_ids.iter().filter(|&&id| id != route.submission_id) {
                let is_found = route.previous_ids.contains(job_id);
                assert!(is_found, "seed {seed}: {route:?} omits {job_id}");
                moved_job_count += 1;
            }
        }
    }
    assert!(moved_job_count > 1000, "{moved_job_count}");
}

#[test]
fn an_adopted_table_gives_each_key_the_path_of_the_forwarding_rules() {
    for seed in 0..100 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let rules = draw_rules(rng);
        // The first adoption reads outdated copies of the logs.
        let (mut table, mut outdated_rules) = (SlotTable::new(FIRST_OWNERS.into()), rules.clone());
        (outdated_rules.values_mut()).for_each(|rules| rules.truncate(rng.random_range(0..=2)));
        for (revision, adopted_rules) in [(1, &outdated_rules), (2, &rules)] {
            table.adopt_rules(adopted_rules, revision);
            for (&source, logged_rules) in &rules {
                assert_eq!(
                    table.has_forwarding_rules(source, logged_rules),
                    adopted_rules[&source] == *logged_rules
                );
            }
        }
        for _ in 0..100 {
            let key_id = JobId(rng.random());
            let follow_rule = |job_id: &JobId| {
                let mut rules = rules.get(&job_id.get_shard(&FIRST_OWNERS))?.iter();
                Some(job_id.with_shard(rules.find(|rule| rule.matches(*job_id))?.target))
            };
            let mut path = Vec::from_iter(std::iter::successors(Some(key_id), follow_rule));
            let route = table.route_key(key_id, |_| 0);
            assert_eq!(Some(route.submission_id), path.pop());
            assert_eq!(
                BTreeSet::from_iter(route.previous_ids),
                BTreeSet::from_iter(path)
            );
        }
    }
}

#[test]
fn rebalancing_adds_and_removes_shards_in_proportion_to_their_weights() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut table = SlotTable::new(FIRST_OWNERS.into());
    table.adopt_rules(&draw_rules(rng), 1);
    for (revision, weights) in (2..).zip([[1, 2, 1, 0], [0, 1, 2, 1], [3, 0, 0, 1]]) {
        let previous = table.clone();
        apply_weights(&mut table, &weights, revision).unwrap();
        table.check_successor(&previous).unwrap();
        let mut counts = [0_usize; 4];
        for _ in 0..8000 {
            counts[usize::from(table.find_owner(JobId(rng.random())).0.0)] += 1;
        }
        for (count, weight) in counts.into_iter().zip(weights) {
            let tolerance = 150 * weight.min(1);
            assert!(count.abs_diff(2000 * weight) <= tolerance, "{counts:?}");
        }
    }
    let balanced = table.clone();
    apply_weights(&mut table, &[3, 0, 0, 1], 9).unwrap();
    assert_eq!(table, balanced);
}

#[test]
fn a_route_omits_an_owner_that_has_no_job_from_before_its_move() {
    let mut table = SlotTable::new(vec![ShardId(0)]);
    apply_weights(&mut table, &[0, 1], 2).unwrap();
    apply_weights(&mut table, &[0, 0, 1], 5).unwrap();
    let key_id = JobId([1; 16]);
    let list_previous_ids = |revision| table.route_key(key_id, |_| revision).previous_ids;
    let second_id = key_id.with_shard(ShardId(1));
    assert_eq!(list_previous_ids(1), [key_id, second_id]);
    assert_eq!(list_previous_ids(2), [second_id]);
    assert_eq!(list_previous_ids(5), []);
    assert_eq!(table.check_admission(key_id, 2), Err(RouteError::Moved(5)));
    assert_eq!(
        table.check_admission(key_id, 5),
        Err(RouteError::WrongShard(ShardId(2)))
    );
}

#[test]
fn malformed_tables_and_rewritten_histories_are_refused() {
    use SlotTableError::*;
    let first = SlotTable::new(vec![ShardId(0)]);
    let mut table = first.clone();
    assert_eq!(SlotTable::new(Vec::new()).validate(1), Err(NoShard));
    assert_eq!(apply_weights(&mut table, &[0], 2), Err(NoShard));
    let result = apply_weights(&mut table, &[1; 257], 2);
    assert_eq!((result, &table), (Err(TargetTooHigh(ShardId(256))), &first));
    apply_weights(&mut table, &[1, 1], 3).unwrap();
    assert_eq!(table.validate(2), Err(InvalidRevision(3)));
    assert_eq!(first.check_successor(&table), Err(RewrittenHistory));
    let previous = table.clone();
    apply_weights(&mut table, &[0, 1], 3).unwrap();
    assert_eq!(table.check_successor(&previous), Err(RewrittenHistory));
}

/// Stored jobs and logged rules depend on both.
#[test]
fn moved_id_and_rule_matching_never_change() {
    let job_id: JobId = "000102030405060708090a0b0c0d0e0f".parse().unwrap();
    let target = ShardId(7);
    assert_eq!(
        job_id.with_shard(target).to_string(),
        "0001020304050607085d3a91c7e40b07"
    );
    let is_covered = |share_ppm| ForwardingRule { target, share_ppm }.matches(job_id);
    assert_eq!([856_966, 856_967].map(is_covered), [false, true]);
}
