//! Random claims, votes, fundings and deletions under crashes, lost and older disks, partitions, and added and retired shards.
//! Each claim has its own hold, and its index as its amount, so a vote shows exactly which ones it counts.

mod life_cycle;

use std::{cell::RefCell, ops::Range, rc::Rc};

use bulwark_holds::JobOutcome;
use bulwark_types::{ids::ShardId, time::Timestamp};
use futures::FutureExt;
use tokio::task::spawn_local;

use crate::support::*;

const STEP_COUNT: usize = 1200;
const BORROWER_IDS: [&str; 4] = ["b-1", "b-2", "b-3", "b-4"];

/// Events are ordered by their ticks.
#[derive(Clone, Default)]
struct ClaimHistory {
    borrower_index: usize,
    /// The claim does not expire before this time.
    min_expiry: Timestamp,
    submitted_at: Option<u64>,
    is_admitted: bool,
    declined_at: Option<u64>,
    is_approved: bool,
    deletion_started_at: Option<u64>,
    deleted_at: Option<u64>,
    has_funding_started: bool,
    funded_at: Option<u64>,
}

struct VoteHistory {
    borrower_index: usize,
    started_at: u64,
    ended_at: u64,
    end_time: Timestamp,
    counted_indexes: Vec<u64>,
}

#[derive(Default)]
struct History {
    tick: u64,
    claims: Vec<ClaimHistory>,
    votes: Vec<VoteHistory>,
}

#[derive(Clone)]
struct Model {
    world: Rc<World>,
    history: Rc<RefCell<History>>,
    /// By the agent's index, an earlier content of its file.
    old_files: Rc<RefCell<[Vec<u8>; 3]>>,
    /// If shards are recovered, their backups. No file is lost then.
    backups: Option<Rc<RefCell<Vec<TestShard>>>>,
}

impl Model {
    fn new(world: &Rc<World>, has_recoveries: bool) -> Self {
        Self {
            world: world.clone(),
            history: Rc::default(),
            old_files: Rc::default(),
            backups: has_recoveries.then(Rc::default),
        }
    }

    fn take_tick(&self) -> u64 {
        let mut history = self.history.borrow_mut();
        history.tick += 1;
        history.tick
    }

    fn update_claim(&self, index: usize, update: impl FnOnce(&mut ClaimHistory, Option<u64>)) {
        let tick = self.take_tick();
        update(&mut self.history.borrow_mut().claims[index], Some(tick));
    }

    fn draw_shard(&self) -> u16 {
        let shards = self.world.shards.borrow();
        let ids = Vec::from_iter((0..shards.len()).filter(|&id| shards[id].heir.is_none()));
        ids[self.world.draw_below(ids.len())] as u16
    }

    fn count_live_shards(&self) -> usize {
        let shards = self.world.shards.borrow();
        shards.iter().filter(|shard| shard.heir.is_none()).count()
    }

    fn draw_agent(&self) -> u8 {
        self.world.draw_below(self.world.agents.borrow().len()) as u8
    }

    async fn run_check(self, process: Process) {
        let (world, index) = (&self.world, self.history.borrow().claims.len());
        let (borrower_index, ttl_ms) = (world.draw_below(4), [5000, HOUR_MS][world.draw_below(2)]);
        let shard = self.draw_shard();
        self.history.borrow_mut().claims.push(ClaimHistory {
            borrower_index,
            min_expiry: world.get_time().add_ms(ttl_ms),
            ..ClaimHistory::default()
        });
        let request = Request {
            hold_id: &index.to_string(),
            borrower_ids: &[BORROWER_IDS[borrower_index]],
            cents: index as u64,
            shard,
            ttl_ms,
            request_id: None,
        };
        let Ok(submission) = process.place_claim(request).await else {
            return;
        };
        self.update_claim(index, |claim, tick| claim.submitted_at = tick);
        let (model, claim_id, job_id) = (self.clone(), submission.claim_id, submission.job_id);
        let write = submission.write.clone();
        // The job goes on if its agent crashes.
        let job = spawn_local(async move {
            sleep_ms(model.world.draw_below(600) as u64).await;
            if !model.world.admit_job(&submission) {
                return false;
            }
            model.update_claim(index, |claim, _| claim.is_admitted = true);
            model.world.delay_message().await;
            if model.world.draw_below(2) == 0 {
                model.update_claim(index, |claim, tick| claim.declined_at = tick);
                model.world.end_job(&submission, JobOutcome::Declined);
            } else {
                model.update_claim(index, |claim, _| claim.is_approved = true);
                model.world.end_job(&submission, JobOutcome::Approved);
            }
            true
        });
        let (keeper, shard) = (&process.keeper, ShardId(request.shard));
        if job.await.unwrap() {
            keeper.follow_job(&process, job_id, 0).await;
        } else if world.draw_below(2) == 0 {
            keeper.release_refused_claim(&process, claim_id).await.ok();
            keeper.is_claim_outdated(shard, &write).await;
        }
    }

    async fn cast_vote(self, process: Process) {
        let (borrower_index, started_at) = (self.world.draw_below(4), self.take_tick());
        let ids = [BORROWER_IDS[borrower_index]];
        if let Some(counted_indexes) = process.cast_vote(self.draw_shard(), &ids, None).await {
            let vote = VoteHistory {
                borrower_index,
                started_at,
                ended_at: self.take_tick(),
                end_time: self.world.get_time(),
                counted_indexes,
            };
            self.history.borrow_mut().votes.push(vote);
        }
    }

    async fn change_hold(self, process: Process) {
        let count = self.history.borrow().claims.len();
        let index = count.saturating_sub(1 + self.world.draw_below(40));
        if !(self.history.borrow().claims.get(index)).is_some_and(|claim| claim.is_approved) {
            return;
        }
        let (keeper, id) = (&process.keeper, &index.to_string());
        if self.world.draw_below(2) == 0 {
            self.update_claim(index, |claim, _| claim.has_funding_started = true);
            if keeper.fund_hold(&process, id, None, None).await.is_ok() {
                self.update_claim(index, |claim, tick| {
                    claim.funded_at = claim.funded_at.or(tick)
                });
            }
        } else {
            self.update_claim(index, |claim, tick| {
                claim.deletion_started_at = claim.deletion_started_at.or(tick)
            });
            if keeper.delete_hold(&process, id, false, None).await.is_ok() {
                self.update_claim(index, |claim, tick| {
                    claim.deleted_at = claim.deleted_at.or(tick)
                });
            }
        }
    }

    fn heal_faults(&self) {
        let world = &self.world;
        world.cut_links.borrow_mut().clear();
        (world.shards.borrow_mut().iter_mut())
            .for_each(|shard| shard.is_down = shard.heir.is_some());
        let agent_count = world.agents.borrow().len() as u8;
        for index in 0..agent_count {
            world.agents.borrow_mut()[usize::from(index)].is_disk_full = false;
            if world.find_process(index).is_none() {
                world.restart_agent(index);
            }
        }
    }

    fn can_retire_shard(&self, id: u16) -> bool {
        let shard = &self.world.shards.borrow()[usize::from(id)];
        shard.heir.is_none() && !shard.jobs.values().any(|&job| job == JobOutcome::Live)
    }

    fn back_up_or_recover_shard(&self, id: usize) {
        let mut backups = self.backups.as_ref().unwrap().borrow_mut();
        match backups.get(id).filter(|_| self.world.draw_below(3) > 0) {
            Some(backup) => self.world.recover_shard(id, backup),
            None => *backups = self.world.shards.borrow().clone(),
        }
    }

    fn inject_fault(&self) {
        let (world, index, shard) = (&self.world, self.draw_agent(), self.draw_shard());
        let cut_link = |other: Node| {
            let link = (Node::Agent(index).min(other), Node::Agent(index).max(other));
            world.cut_links.borrow_mut().insert(link);
        };
        match world.draw_below(16) {
            2 if shard > 0 && self.backups.is_some() => world.abandon_shard(shard, 0),
            2 | 4..6 if self.backups.is_some() => self.back_up_or_recover_shard(shard.into()),
            0..2 => world.crash_agent(index),
            // Every other restart is from an older copy, unless some claim can be in one of two shards alone.
            2 if self.count_live_shards() != 2 => {
                let file = world.read_file(index);
                let old_file =
                    std::mem::replace(&mut self.old_files.borrow_mut()[usize::from(index)], file);
                world.replace_file(index, old_file)
            }
            2..4 => world.restart_agent(index),
            4..6 => world.replace_file(index, Vec::new()),
            6 => world.set_shard_down(shard.into(), true),
            7 => cut_link(Node::Shard(shard)),
            8..10 => cut_link(Node::Agent(self.draw_agent())),
            10 if world.shards.borrow().len() < 5 => {
                world.shards.borrow_mut().push(TestShard::default())
            }
            11 => world.agents.borrow_mut()[usize::from(index)].is_disk_full = true,
            12 if shard > 0 && self.can_retire_shard(shard) => world.retire_shard(shard, 0),
            _ => self.heal_faults(),
        }
    }
}

/// Returns whether `vote` must count `claim`, or `None` if either is right.
fn find_expected_count(claim: &ClaimHistory, vote: &VoteHistory) -> Option<bool> {
    let precedes_start = |tick: Option<u64>| tick.is_some_and(|tick| tick < vote.started_at);
    let precedes_end = |tick: Option<u64>| tick.is_some_and(|tick| tick < vote.ended_at);
    let is_held = claim.is_admitted
        && precedes_start(claim.submitted_at)
        && !precedes_end(claim.declined_at)
        && !precedes_end(claim.deletion_started_at)
        && vote.end_time <= claim.min_expiry;
    if claim.borrower_index != vote.borrower_index {
        Some(false)
    } else if is_held || precedes_start(claim.funded_at) {
        Some(true)
    } else {
        (precedes_start(claim.deleted_at) && !claim.has_funding_started).then_some(false)
    }
}

/// Checks that agent 0 counts no further claim when it reads every shard again, after the removal of the withdrawn claims.
async fn check_releases_are_stored(world: &Rc<World>, seed: u64) {
    let former_indexes = world.get_process(0).cast_vote(0, &BORROWER_IDS, None).await;
    world.skip_time(120_000);
    sleep_ms(2000).await;
    world.replace_file(0, Vec::new());
    sleep_ms(5000).await;
    let indexes = world.get_process(0).cast_vote(0, &BORROWER_IDS, None).await;
    let (former_indexes, mut indexes) = (former_indexes.unwrap(), indexes.unwrap());
    indexes.retain(|index| !former_indexes.contains(index));
    assert!(
        indexes.is_empty(),
        "seed {seed}: claims {indexes:?} have returned"
    );
}

/// Returns the number of pairs of a vote and a claim that it had to count.
async fn run_model(world: &Rc<World>, seed: u64, has_recoveries: bool) -> usize {
    let model = Model::new(world, has_recoveries);
    world.has_long_delays.set(true);
    for _ in 0..STEP_COUNT {
        sleep_ms(world.draw_below(50) as u64).await;
        let (index, task_model) = (model.draw_agent(), model.clone());
        match (world.draw_below(100), world.find_process(index)) {
            (0..4, _) => model.inject_fault(),
            (_, None) => {}
            (4..30, Some(process)) => world.spawn_task(index, task_model.run_check(process)),
            (30..45, Some(process)) => world.spawn_task(index, task_model.change_hold(process)),
            (_, Some(process)) => world.spawn_task(index, task_model.cast_vote(process)),
        }
    }
    model.heal_faults();
    world.has_long_delays.set(false);
    sleep_ms(15_000).await;

    // Every agent now votes in every shard, and counts no claim that was not approved.
    let (agent_count, shard_count) = (world.agents.borrow().len(), world.shards.borrow().len());
    for (index, shard) in (0..agent_count * shard_count).map(|n| (n % agent_count, n / agent_count))
    {
        if world.shards.borrow()[shard].heir.is_some() {
            continue;
        }
        for (borrower_index, id) in BORROWER_IDS.into_iter().enumerate() {
            let (process, started_at) = (world.get_process(index as u8), model.take_tick());
            let counted_indexes = (process.cast_vote(shard as u16, &[id], None).await)
                .unwrap_or_else(|| {
                    let fault = process.keeper.watch_fault(None).now_or_never();
                    panic!("seed {seed}: agent {index} has no vote in shard {shard}: {fault:?}")
                });
            let (ended_at, mut history) = (model.take_tick(), model.history.borrow_mut());
            for &index in &counted_indexes {
                let claim = &history.claims[index as usize];
                assert!(
                    claim.is_approved || has_recoveries,
                    "seed {seed}: claim {index} is never released"
                );
            }
            history.votes.push(VoteHistory {
                borrower_index,
                started_at,
                ended_at,
                end_time: world.get_time(),
                counted_indexes,
            });
        }
    }
    check_releases_are_stored(world, seed).await;
    let (history, mut counted_count) = (model.history.borrow(), 0);
    for vote in &history.votes {
        for (index, claim) in (0..).zip(&history.claims) {
            if let Some(expected) = find_expected_count(claim, vote) {
                let is_counted = vote.counted_indexes.contains(&index);
                assert_eq!(
                    is_counted, expected,
                    "seed {seed}: claim {index} in the vote of tick {}",
                    vote.started_at
                );
                counted_count += usize::from(expected);
            }
        }
    }
    counted_count
}

fn read_seeds() -> Range<u64> {
    let range = std::env::var("SIMULATION_SEEDS").unwrap_or("0..120".into());
    let (start, end) = range.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

fn run_seeds(has_recoveries: bool) {
    let seeds = read_seeds();
    let run_seed = |seed: u64| {
        let (agent_count, shard_count) = (1 + seed % 3, 1 + seed / 3 % 2);
        let test = async |world: &Rc<World>| run_model(world, seed, has_recoveries).await;
        run_world(seed, agent_count as u8, shard_count as u16, test)
    };
    let counted_count: usize = seeds.clone().map(run_seed).sum();
    assert!(
        counted_count > 500 * seeds.count(),
        "only {counted_count} claims had to be counted"
    );
}

#[test]
fn every_admitted_vote_counts_every_claim_that_was_submitted_before_it() {
    run_seeds(false);
}

#[test]
fn no_recovery_of_a_shard_makes_a_vote_miss_a_claim() {
    run_seeds(true);
}
