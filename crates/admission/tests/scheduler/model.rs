//! A queueing model of one shard and 60 banks around the production scheduler.
//!
//! A batch is collected, its lease commits during the first rounds, its group evaluates it, and two more
//! commits record and certify the results. One resource has a finite capacity.

use std::{collections::BTreeMap, ops::Range};

use bulwark_admission::{
    Decision, GroupSupply, PathDelays, RowClass, RowDemand, SILENT_BANK_MS, Scheduler, StageRate,
};
use bulwark_types::{
    GROUP_SIZE,
    batch::MAX_ROW_COUNT,
    ids::{BankId, GroupId},
    time::Timestamp,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const BANK_COUNT: usize = 60;
const BLOCK_COUNT: u64 = 307;
const SKEW_BOUND_MS: u64 = 100;
/// The rows whose triples a group generates together.
const GENERATION_ROW_COUNT: f64 = 6.0;
/// The part of the workers' time for a row that its evaluation takes.
const EVALUATION_FRACTION: f64 = 0.4;
/// How much too high a group's reported production is.
const PRODUCTION_REPORT_FACTOR: f64 = 4.0;
/// What a batch costs the shared resource whatever its size: half of its time at one batch in 8 ms.
const BATCH_COST_MS: f64 = 4.0;
/// The capacity is that with this many batches per second, or with full ones.
const EFFICIENT_BATCHES_PER_SECOND: f64 = 10.0;
/// An exchange between a bank's two agents, with their syncs. They run one at a time, and a vote needs one.
const SIBLING_EXCHANGE_MS: u64 = 70;
/// The time until the heartbeats confirm that a bank is down.
const DEAD_BANK_NOTICE_MS: u64 = 2250;
const FSYNC_MS: u64 = 2;
/// The age of the round trips and fsyncs that the followers report to the leader.
const PATH_REPORT_AGE_MS: u64 = 900;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Bottleneck {
    /// Each group's production, behind a full stock.
    Triples,
    /// Each group's CPUs or links. Its leases share them equally, and generation gets the rest.
    Workers,
    /// The same, if generation were free.
    Evaluation,
    /// One agent, which contributes to every batch.
    AgentCpu,
    /// One queue for the collection and all commits.
    LeaderLink,
    /// One queue for the collection and the evaluation.
    SharedHost,
    /// The link of the first bank, which only its own submissions use.
    SubmitterLink,
}

/// Poisson arrivals.
#[derive(Debug, Clone)]
pub struct Load {
    pub jobs_per_second: f64,
    pub timeout_ms: u64,
    /// `None` draws from all banks by Zipf's law, which gives the first 21% and the last 0.4%.
    pub bank: Option<usize>,
    pub period_ms: Range<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fault {
    /// The shard has no leader for this many milliseconds, and the next one has a new scheduler.
    Failover(u64),
    /// Nothing commits for this many milliseconds.
    Stall(u64),
    /// The first group finishes nothing for this many milliseconds.
    PausedGroup(u64),
    /// No group finishes anything for this many milliseconds.
    PausedWorkers(u64),
    /// The round trip becomes this many milliseconds.
    RoundTrip(u64),
    /// The round trip rises linearly to the first number of milliseconds, within the second.
    RisingRoundTrip(u64, u64),
    /// Every bank's votes take this many milliseconds longer, which no replica measures.
    SlowVotes(u64),
    /// Each replica's fsync takes this many milliseconds.
    SlowFsync(u64),
    /// One bank votes after this many milliseconds.
    SlowBank(u64),
    /// One bank answers steadily, but each vote takes between these many milliseconds.
    BusyBank(u64, u64),
    /// One bank's agent runs only once in this many milliseconds.
    StarvedAgent(u64),
    DeadBank,
    /// The first group stops, and its rows are collected again after this many milliseconds.
    LostGroup(u64),
    /// For this many milliseconds, every twentieth row loses its lease and then waits for a bank that counted before.
    StuckRows(u64),
    /// The capacity is divided by this factor.
    Slowdown(f64),
}

#[derive(Debug, Clone)]
pub struct Scenario {
    pub seed: u64,
    pub group_count: usize,
    pub agents_per_bank: usize,
    /// The rows of a group's full stock.
    pub pool_row_count: u64,
    pub bottleneck: Bottleneck,
    /// In jobs per second.
    pub capacity: f64,
    pub round_trip_ms: u64,
    /// The mean of an exponential delay in each collection and evaluation, as on busy hosts. A commit has a fifth of it.
    pub jitter_ms: f64,
    pub loads: Vec<Load>,
    /// With its start time.
    pub fault: Option<(u64, Fault)>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Outcome {
    Pending,
    Refused,
    OnTime,
    Late,
}

#[derive(Debug, Clone)]
pub struct Job {
    pub bank: usize,
    pub arrival_ms: u64,
    pub timeout_ms: u64,
    pub outcome: Outcome,
    /// The time until the callback or the 429.
    pub latency_ms: u64,
    /// The rows of its last batch, or 0 if no bank was asked.
    pub batch_row_count: usize,
    /// When it had its last vote, and the time from then to its lease.
    ready_at_ms: u64,
    pub lease_wait_ms: u64,
    pub is_background: bool,
    is_saved: bool,
}

#[derive(Clone, Copy)]
enum Step {
    Submit,
    RecordMajority,
    Suspend,
    MarkReady,
    CommitLease,
    CommitResults { finished_at_ms: u64 },
    Lapse,
}

#[derive(Clone)]
struct Batch {
    group_index: usize,
    rows: Vec<usize>,
    /// When it was formed or, once leased, proposed.
    started_at_ms: u64,
}

struct Group {
    supply: GroupSupply,
    /// The generated rows that the stock does not have yet.
    generated_row_count: f64,
    /// Each lease with its remaining rows of work, and the end of its last round trip.
    evaluations: Vec<(Batch, f64, u64)>,
}

struct Model<'a> {
    scenario: &'a Scenario,
    rng: ChaCha8Rng,
    now_ms: u64,
    scheduler: Scheduler<usize>,
    steps: BTreeMap<u64, Vec<(Step, Batch)>>,
    jobs: Vec<Job>,
    groups: Vec<Group>,
    /// When the shared resource has served all that it has been given.
    busy_until_ms: f64,
    /// Whether anything has happened since the last poll.
    has_event: bool,
    /// The index of the first background job.
    live_count: usize,
    /// The background jobs that the review submits next: by index if it repeats them, after a failover.
    review_submissions: Vec<Option<usize>>,
}

/// Returns every job of `scenario` with its outcome, in the order of arrival.
pub fn run_scenario(scenario: &Scenario) -> Vec<Job> {
    run_with_review(scenario, 0)
}

/// Like [`run_scenario`], while the first bank keeps `concurrency` background jobs in flight. Those come last.
pub fn run_with_review(scenario: &Scenario, concurrency: usize) -> Vec<Job> {
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    let group_rate = scenario.capacity / scenario.group_count as f64;
    let create_group = |index| Group {
        supply: GroupSupply {
            group: GroupId(index as u16),
            is_available: true,
            stock_block_count: scenario.pool_row_count * BLOCK_COUNT,
            peak_block_count: scenario.pool_row_count * BLOCK_COUNT,
            production_blocks_per_second: (PRODUCTION_REPORT_FACTOR * group_rate) as u64
                * BLOCK_COUNT,
            leased_row_count: 0,
            leased_block_count: 0,
            rate: StageRate::default(),
        },
        generated_row_count: 0.0,
        evaluations: Vec::new(),
    };
    let jobs = draw_jobs(scenario, &mut rng);
    let mut model = Model {
        scenario,
        now_ms: 0,
        scheduler: Scheduler::default(),
        steps: BTreeMap::new(),
        live_count: jobs.len(),
        jobs,
        review_submissions: vec![None; concurrency],
        rng,
        groups: (0..scenario.group_count).map(create_group).collect(),
        busy_until_ms: 0.0,
        has_event: false,
    };
    let (mut submitted_count, mut ended_count) = (0, 0);
    while let Some(job) = model.jobs[..model.live_count].get(ended_count) {
        if job.outcome != Outcome::Pending {
            ended_count += 1;
            continue;
        }
        assert!(
            model.now_ms < job.arrival_ms + 2 * job.timeout_ms + 10_000,
            "{job:?} never ends"
        );
        model.now_ms += 1;
        model.run_groups();
        if matches!(model.get_fault(), Some((start_ms, Fault::Failover(duration_ms))) if model.now_ms < start_ms + duration_ms)
        {
            model.lose_leader();
            submitted_count = ended_count;
        } else {
            model.run_leader(&mut submitted_count);
        }
    }
    model.jobs
}

fn draw_jobs(scenario: &Scenario, rng: &mut ChaCha8Rng) -> Vec<Job> {
    let weights = (1..=BANK_COUNT).map(|rank| 1.0 / rank as f64);
    let zipf =
        rand::distr::weighted::WeightedIndex::new(weights).expect("the weights are positive");
    let mut jobs = Vec::new();
    for load in &scenario.loads {
        let mut time_ms = load.period_ms.start as f64;
        while time_ms < load.period_ms.end as f64 {
            jobs.push(Job {
                bank: load.bank.unwrap_or_else(|| rng.sample(&zipf)),
                arrival_ms: time_ms as u64,
                timeout_ms: load.timeout_ms,
                outcome: Outcome::Pending,
                latency_ms: 0,
                batch_row_count: 0,
                ready_at_ms: 0,
                lease_wait_ms: 0,
                is_background: false,
                is_saved: false,
            });
            time_ms -= (1.0 - rng.random::<f64>()).ln() * 1000.0 / load.jobs_per_second;
        }
    }
    jobs.sort_by_key(|job| job.arrival_ms);
    jobs
}

impl Model<'_> {
    /// Returns the scenario's fault, if it has started.
    fn get_fault(&self) -> Option<(u64, Fault)> {
        (self.scenario.fault).filter(|&(start_ms, _)| start_ms <= self.now_ms)
    }

    fn get_round_trip_ms(&self) -> u64 {
        self.compute_path_delays(self.now_ms).round_trip_ms as u64
    }

    fn compute_path_delays(&self, time_ms: u64) -> PathDelays {
        let first_ms = self.scenario.round_trip_ms;
        let fault = (self.scenario.fault).filter(|&(start_ms, _)| start_ms <= time_ms);
        let (round_trip_ms, fsync_ms) = match fault {
            Some((_, Fault::RoundTrip(last_ms))) => (last_ms, FSYNC_MS),
            Some((start_ms, Fault::RisingRoundTrip(last_ms, duration_ms))) => {
                let rise_ms = (last_ms - first_ms) * (time_ms - start_ms) / duration_ms;
                (last_ms.min(first_ms + rise_ms), FSYNC_MS)
            }
            Some((_, Fault::SlowFsync(fsync_ms))) => (first_ms, fsync_ms),
            _ => (first_ms, FSYNC_MS),
        };
        PathDelays {
            round_trip_ms: round_trip_ms as f64,
            fsync_ms: fsync_ms as f64,
        }
    }

    fn get_slowdown(&self) -> f64 {
        match self.get_fault() {
            Some((_, Fault::Slowdown(factor))) => factor,
            _ => 1.0,
        }
    }

    fn schedule_step(&mut self, time_ms: u64, step: Step, batch: &Batch) {
        let steps = self.steps.entry(time_ms.max(self.now_ms + 1)).or_default();
        steps.push((step, batch.clone()));
    }

    /// Returns when the shared resource has served `batch_count` batches and `row_count` rows more.
    fn use_resource(&mut self, batch_count: f64, row_count: f64) -> u64 {
        let capacity = self.scenario.capacity;
        let batches_per_second = EFFICIENT_BATCHES_PER_SECOND.max(capacity / MAX_ROW_COUNT as f64);
        let row_cost_ms = (1000.0 - BATCH_COST_MS * batches_per_second) / capacity;
        self.busy_until_ms = self.busy_until_ms.max(self.now_ms as f64)
            + self.get_slowdown() * (batch_count * BATCH_COST_MS + row_count * row_cost_ms);
        self.busy_until_ms as u64
    }

    fn draw_network_ms(&mut self, round_trip_count: f64) -> u64 {
        (round_trip_count * self.get_round_trip_ms() as f64 * self.rng.random_range(1.0..1.3))
            as u64
    }

    fn draw_jitter_ms(&mut self, fraction: f64) -> u64 {
        match fraction * self.scenario.jitter_ms {
            0.0 => 0,
            mean_ms => (-mean_ms * (1.0 - self.rng.random::<f64>()).ln()) as u64,
        }
    }

    /// Returns when an entry for `row_count` rows commits. It first waits for the fsync in progress.
    fn draw_commit_time(&mut self, row_count: usize) -> u64 {
        let sent_at_ms = match self.scenario.bottleneck {
            Bottleneck::LeaderLink => self.use_resource(0.0, 0.1 * row_count as f64),
            _ => self.now_ms,
        };
        let (start_ms, fsync_ms) = match self.get_fault() {
            Some((_, Fault::SlowFsync(fsync_ms))) => (sent_at_ms, fsync_ms),
            Some((start_ms, Fault::Stall(duration_ms))) => {
                (sent_at_ms.max(start_ms + duration_ms), FSYNC_MS)
            }
            _ => (sent_at_ms, FSYNC_MS),
        };
        start_ms.next_multiple_of(fsync_ms)
            + fsync_ms
            + self.draw_network_ms(1.0)
            + self.draw_jitter_ms(0.2)
    }

    fn run_groups(&mut self) {
        let scenario = self.scenario;
        let rows_per_ms =
            scenario.capacity / 1000.0 / scenario.group_count as f64 / self.get_slowdown();
        let (production, evaluation_rate) = match scenario.bottleneck {
            Bottleneck::Triples => (rows_per_ms, 1.0),
            Bottleneck::Workers => (
                rows_per_ms / (1.0 - EVALUATION_FRACTION),
                rows_per_ms / EVALUATION_FRACTION,
            ),
            Bottleneck::Evaluation => (1.0, rows_per_ms),
            _ => (1.0, 1.0),
        };
        let (now_ms, fault, mut finished_batches) = (self.now_ms, self.get_fault(), Vec::new());
        if matches!(fault, Some((start_ms, Fault::PausedWorkers(duration_ms))) if now_ms < start_ms + duration_ms)
        {
            return;
        }
        let is_first_stopped = match fault {
            Some((start_ms, Fault::PausedGroup(duration_ms))) => now_ms < start_ms + duration_ms,
            Some((start_ms, Fault::LostGroup(delay_ms))) => {
                self.groups[0].supply.is_available = now_ms < start_ms + delay_ms;
                for (batch, ..) in std::mem::take(&mut self.groups[0].evaluations) {
                    self.schedule_step(now_ms + delay_ms, Step::Lapse, &batch);
                }
                true
            }
            _ => false,
        };
        for group in self.groups.iter_mut().skip(is_first_stopped.into()) {
            let supply = &mut group.supply;
            let is_evaluating = scenario.bottleneck == Bottleneck::Workers
                && group.evaluations.iter().any(|entry| entry.1 > 0.0);
            if supply.stock_block_count < supply.peak_block_count && !is_evaluating {
                group.generated_row_count += production;
            }
            if group.generated_row_count >= GENERATION_ROW_COUNT {
                group.generated_row_count -= GENERATION_ROW_COUNT;
                supply.stock_block_count += GENERATION_ROW_COUNT as u64 * BLOCK_COUNT;
                self.has_event = true;
            }
            let active_count = group
                .evaluations
                .iter()
                .filter(|entry| entry.1 > 0.0)
                .count();
            for (_, remaining_work, end_ms) in
                group.evaluations.iter_mut().filter(|entry| entry.1 > 0.0)
            {
                *remaining_work -= evaluation_rate / active_count as f64;
                *end_ms += 1;
            }
            let finished =
                (group.evaluations).extract_if(.., |entry| entry.1 <= 0.0 && entry.2 <= now_ms);
            finished_batches.extend(finished.map(|entry| entry.0));
        }
        for mut batch in finished_batches {
            for (stuck_batch, _) in self.take_stuck_rows(&mut batch, |_| true) {
                self.schedule_step(now_ms, Step::Lapse, &stuck_batch);
            }
            let time_ms = self.draw_commit_time(batch.rows.len());
            self.schedule_step(
                time_ms,
                Step::CommitResults {
                    finished_at_ms: now_ms,
                },
                &batch,
            );
        }
    }

    fn lose_leader(&mut self) {
        self.scheduler = Scheduler::default();
        self.review_submissions.retain(Option::is_none);
        let unsaved_indexes = (self.live_count..self.jobs.len()).filter(|&index| {
            self.jobs[index].outcome == Outcome::Pending && !self.jobs[index].is_saved
        });
        self.review_submissions.extend(unsaved_indexes.map(Some));
        for steps in self.steps.values_mut() {
            steps.retain_mut(|(step, _)| {
                if let Step::CommitResults { finished_at_ms } = step {
                    *finished_at_ms = self.now_ms;
                }
                matches!(step, Step::CommitResults { .. })
            });
        }
    }

    fn enqueue_job(&mut self, index: usize, class: RowClass) {
        let job = &self.jobs[index];
        let demand = RowDemand {
            bank: BankId(job.bank as u16),
            received_at: Timestamp(job.arrival_ms),
            cutoff: Timestamp(job.arrival_ms + job.timeout_ms - SKEW_BOUND_MS),
            block_count: BLOCK_COUNT,
            contributor_count: BANK_COUNT,
            class,
        };
        self.scheduler
            .enqueue_row(index, demand, Timestamp(self.now_ms));
        self.has_event = true;
    }

    fn submit_job(&mut self, index: usize) {
        let job = &self.jobs[index];
        if self.scenario.bottleneck != Bottleneck::SubmitterLink || job.bank != 0 {
            return self.enqueue_job(index, RowClass::New);
        }
        let deadline_ms = job.arrival_ms + job.timeout_ms;
        // The agent cancels a call that has not left by its deadline.
        if self.busy_until_ms as u64 >= deadline_ms {
            return self.end_job(index, Outcome::Refused, deadline_ms);
        }
        let batch = Batch {
            group_index: 0,
            rows: vec![index],
            started_at_ms: self.now_ms,
        };
        let time_ms = self.use_resource(0.0, 1.0);
        self.schedule_step(time_ms, Step::Submit, &batch);
    }

    /// Removes every twentieth row of `batch` for which `is_stuck` holds, and returns each with the end of its wait.
    fn take_stuck_rows(
        &self,
        batch: &mut Batch,
        is_stuck: impl Fn(&Job) -> bool,
    ) -> Vec<(Batch, u64)> {
        let Some((start_ms, Fault::StuckRows(duration_ms))) = self.get_fault() else {
            return Vec::new();
        };
        let get_end_ms = |job: &Job| (start_ms + duration_ms).min(job.arrival_ms + job.timeout_ms);
        let indexes = Vec::from_iter(batch.rows.extract_if(.., |&mut index| {
            let job = &self.jobs[index];
            index.is_multiple_of(20) && self.now_ms < get_end_ms(job) && is_stuck(job)
        }));
        let build_batch = |index| Batch {
            rows: vec![index],
            ..*batch
        };
        Vec::from_iter(
            indexes
                .into_iter()
                .map(|index| (build_batch(index), get_end_ms(&self.jobs[index]))),
        )
    }

    /// Returns the job's index.
    fn add_background_job(&mut self) -> usize {
        self.jobs.push(Job {
            bank: 0,
            arrival_ms: self.now_ms,
            timeout_ms: 30_000,
            outcome: Outcome::Pending,
            latency_ms: 0,
            batch_row_count: 0,
            ready_at_ms: 0,
            lease_wait_ms: 0,
            is_background: true,
            is_saved: false,
        });
        self.jobs.len() - 1
    }

    fn run_leader(&mut self, submitted_count: &mut usize) {
        let (now, hop_ms) = (Timestamp(self.now_ms), self.get_round_trip_ms() / 2);
        while let Some(job) = (self.jobs[..self.live_count].get(*submitted_count))
            .filter(|job| job.arrival_ms + hop_ms <= now.0)
        {
            if job.outcome == Outcome::Pending && !job.is_saved {
                self.submit_job(*submitted_count);
            }
            *submitted_count += 1;
        }
        for index in std::mem::take(&mut self.review_submissions) {
            let index = index.unwrap_or_else(|| self.add_background_job());
            self.enqueue_job(index, RowClass::Background);
        }
        while let Some(entry) = self
            .steps
            .first_entry()
            .filter(|entry| *entry.key() <= now.0)
        {
            for (step, batch) in entry.remove() {
                self.run_step(step, &batch);
            }
        }
        let is_due = (self.scheduler.get_next_timeout()).is_some_and(|time| time <= now);
        if !std::mem::take(&mut self.has_event) && !is_due {
            return;
        }
        let path = self.compute_path_delays(now.0.saturating_sub(PATH_REPORT_AGE_MS));
        self.scheduler.set_environment(1, path);
        let supplies = Vec::from_iter(self.groups.iter().map(|group| group.supply));
        // Each bank operates members of every twelfth group.
        let is_permitted = |index: usize, group: GroupId| {
            self.jobs[index].bank / GROUP_SIZE != usize::from(group.0) % (BANK_COUNT / GROUP_SIZE)
                || supplies.len() <= 2
        };
        for decision in self.scheduler.poll_decisions(&supplies, is_permitted, now) {
            let build_batch = |group: GroupId, rows| Batch {
                group_index: group.0.into(),
                rows,
                started_at_ms: now.0,
            };
            match decision {
                Decision::Collect { group, rows } => {
                    self.collect_batch(&mut build_batch(group, rows))
                }
                Decision::Lease { group, rows } => self.propose_lease(build_batch(group, rows)),
                // A linearizable read precedes the response.
                Decision::Refuse(index, _) => {
                    self.end_job(index, Outcome::Refused, now.0 + 3 * hop_ms)
                }
            }
        }
        assert!(
            (self.scheduler.get_next_timeout()).is_none_or(|time| time > now),
            "the leader is in a busy loop"
        );
    }

    fn collect_batch(&mut self, batch: &mut Batch) {
        for (stuck_batch, end_ms) in self.take_stuck_rows(batch, |job| job.is_saved) {
            self.schedule_step(self.now_ms + SILENT_BANK_MS, Step::Suspend, &stuck_batch);
            self.schedule_step(end_ms, Step::MarkReady, &stuck_batch);
        }
        let (now_ms, row_count) = (self.now_ms, batch.rows.len());
        (batch.rows.iter()).for_each(|&index| self.jobs[index].batch_row_count = row_count);
        let served_at_ms = match self.scenario.bottleneck {
            Bottleneck::AgentCpu => self.use_resource(1.0, row_count as f64),
            Bottleneck::LeaderLink => self.use_resource(1.0, 0.8 * row_count as f64),
            Bottleneck::SharedHost => self.use_resource(1.0, 0.2 * row_count as f64),
            _ => now_ms,
        };
        let served_at_ms = match self.scenario.agents_per_bank {
            1 => served_at_ms,
            _ => served_at_ms.next_multiple_of(SIBLING_EXCHANGE_MS) + SIBLING_EXCHANGE_MS,
        };
        let mut answer_ms = self.draw_network_ms(1.0) + self.rng.random_range(2..6);
        if let Some((_, Fault::SlowVotes(delay_ms))) = self.get_fault() {
            answer_ms += delay_ms;
        }
        let voted_at_ms = served_at_ms + answer_ms + self.draw_jitter_ms(1.0);
        // Only the slowest bank has the jitter, the faults and a full CPU.
        let majority_at_ms = match self.scenario.bottleneck {
            Bottleneck::AgentCpu => now_ms,
            _ => served_at_ms,
        };
        self.schedule_step(majority_at_ms + answer_ms, Step::RecordMajority, batch);
        let (silent_since_ms, last_vote_ms) = match self.get_fault() {
            Some((start_ms, Fault::SlowBank(delay_ms))) => (start_ms, now_ms + delay_ms),
            Some((_, Fault::BusyBank(min_ms, max_ms))) => {
                let time_ms = now_ms + self.rng.random_range(min_ms..max_ms);
                (time_ms, time_ms)
            }
            Some((start_ms, Fault::DeadBank)) => (start_ms, start_ms + DEAD_BANK_NOTICE_MS),
            Some((_, Fault::StarvedAgent(period_ms))) => {
                let time_ms = voted_at_ms.next_multiple_of(period_ms);
                (time_ms - period_ms, time_ms)
            }
            _ => (now_ms, voted_at_ms),
        };
        let suspended_at_ms = voted_at_ms.max(silent_since_ms + SILENT_BANK_MS);
        if suspended_at_ms < last_vote_ms {
            self.schedule_step(suspended_at_ms, Step::Suspend, batch);
        }
        self.schedule_step(voted_at_ms.max(last_vote_ms), Step::MarkReady, batch);
    }

    fn propose_lease(&mut self, batch: Batch) {
        let (row_count, supply) = (batch.rows.len(), &mut self.groups[batch.group_index].supply);
        if !supply.is_available {
            for index in batch.rows {
                let class = if self.jobs[index].is_saved {
                    RowClass::Saved
                } else {
                    RowClass::Repeated
                };
                self.enqueue_job(index, class);
            }
            return;
        }
        let block_count = row_count as u64 * BLOCK_COUNT;
        supply.stock_block_count =
            (supply.stock_block_count.checked_sub(block_count)).expect("a lease fits in the stock");
        supply.leased_row_count += row_count as u64;
        supply.leased_block_count += block_count;
        for &index in &batch.rows {
            let job = &mut self.jobs[index];
            (job.is_saved, job.lease_wait_ms) = (true, self.now_ms - job.ready_at_ms);
        }
        let committed_at_ms = self.draw_commit_time(row_count);
        self.schedule_step(committed_at_ms, Step::CommitLease, &batch);
        let served_at_ms = match self.scenario.bottleneck {
            Bottleneck::SharedHost => self.use_resource(0.0, 0.8 * row_count as f64),
            _ => self.now_ms,
        };
        let end_ms = (served_at_ms + self.draw_network_ms(4.5) + self.draw_jitter_ms(1.0))
            .max(committed_at_ms + self.draw_network_ms(2.0));
        (self.groups[batch.group_index].evaluations).push((batch, row_count as f64, end_ms));
    }

    fn run_step(&mut self, step: Step, batch: &Batch) {
        let now = Timestamp(self.now_ms);
        self.has_event = true;
        if matches!(step, Step::CommitResults { .. } | Step::Lapse) {
            let supply = &mut self.groups[batch.group_index].supply;
            supply.leased_row_count -= batch.rows.len() as u64;
            supply.leased_block_count -= batch.rows.len() as u64 * BLOCK_COUNT;
        }
        let indexes = batch.rows.iter().copied();
        match step {
            Step::Submit => indexes.for_each(|index| self.enqueue_job(index, RowClass::New)),
            Step::RecordMajority => {
                indexes.for_each(|index| self.scheduler.record_majority(index, now))
            }
            Step::Suspend => indexes.for_each(|index| self.scheduler.suspend_row(index, now)),
            Step::MarkReady => indexes.for_each(|index| {
                self.jobs[index].ready_at_ms = now.0;
                self.scheduler.mark_ready(index, now)
            }),
            Step::CommitLease => (self.scheduler).record_commit(now.0 - batch.started_at_ms, now),
            Step::Lapse => indexes.for_each(|index| self.enqueue_job(index, RowClass::Saved)),
            Step::CommitResults { finished_at_ms } => {
                let callback_ms = self.draw_commit_time(0) + self.get_round_trip_ms() / 2;
                for index in indexes {
                    (self.groups[batch.group_index].supply.rate).record_result(
                        BLOCK_COUNT,
                        finished_at_ms - batch.started_at_ms,
                        Timestamp(finished_at_ms),
                    );
                    let deadline_ms = self.jobs[index].arrival_ms + self.jobs[index].timeout_ms;
                    let outcome = match callback_ms.max(now.0 + SKEW_BOUND_MS) < deadline_ms {
                        true => Outcome::OnTime,
                        false => Outcome::Late,
                    };
                    self.end_job(index, outcome, callback_ms);
                }
            }
        }
    }

    fn end_job(&mut self, index: usize, outcome: Outcome, time_ms: u64) {
        let job = &mut self.jobs[index];
        assert_eq!(job.outcome, Outcome::Pending, "a job ends twice");
        assert_eq!(
            job.is_saved,
            outcome != Outcome::Refused,
            "only unsaved jobs are refused"
        );
        (job.outcome, job.latency_ms) = (outcome, time_ms - job.arrival_ms);
        self.review_submissions
            .extend(job.is_background.then_some(None));
    }
}
