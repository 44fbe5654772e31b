//! A queueing model of one shard and 60 banks around the production allocator and accounts.
//!
//! A job is collected and saved in the first third of its unloaded delay, and evaluated in the rest.
//! The bottleneck is one first-come queue, which a job visits before the ledger, after it, or both.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::{Duration, Instant},
};

use bulwark_admission::{
    Allocator, BACKLOG_RETRY_DELAY, CreditAccount, CreditDecision, EndedJob, ShardLoad, Supply,
    Ticket, compute_job_cost, compute_max_wait, list_backlog_waits,
};
use bulwark_messages::heartbeat::HEARTBEAT_INTERVAL_MS;
use bulwark_types::{
    ids::{AgentId, BankId},
    outage::compute_collection_time_ms,
    time::Timestamp,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const BANK_COUNT: usize = 60;
const BLOCK_COUNT: u64 = 307;
const STOCK_JOBS_PER_GROUP: f64 = 64.0;
const SKEW_BOUND_MS: u64 = 100;
/// The time until the agents hear that a bank is silent, and until they stop waiting for it.
const LATE_BANK_NOTICE_MS: u64 = 600;
const DEAD_BANK_NOTICE_MS: u64 = 2400;
/// A heartbeat passes the inputs that wait in their senders, but not those in the link's buffer.
const MAX_LINK_QUEUE_MS: u64 = 150;
/// Heartbeats run for this long before the first job.
const START_MS: u64 = 1000;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Bottleneck {
    /// The production of triples, behind a full stock.
    Triples,
    /// Carries the inputs to the ledger, and a fifth as much to the workers.
    LedgerLink,
    /// One agent, which contributes to every job.
    AgentCpu,
    /// Runs the agents and the workers.
    SharedHost,
    /// The link of the first bank, which only its own jobs use.
    SubmitterLink,
}

/// Poisson arrivals. Times count from the first arrival of the run.
#[derive(Debug, Clone)]
pub struct Load {
    pub jobs_per_second: f64,
    pub timeout_ms: u64,
    /// `None` draws from all banks by Zipf's law, which gives the first 21% and the last 0.4%.
    pub bank: Option<usize>,
    pub period_ms: Range<u64>,
}

#[derive(Debug, Clone)]
pub struct Scenario {
    pub seed: u64,
    pub group_count: u32,
    pub agents_per_bank: usize,
    pub bottleneck: Bottleneck,
    /// In jobs per second.
    pub capacity: f64,
    pub loads: Vec<Load>,
    /// The mean unloaded delay, from each time on.
    pub delays_ms: Vec<(u64, u64)>,
    /// The shard has no leader, and the next one has no demands.
    pub failover_ms: Range<u64>,
    /// A twentieth of the jobs that are evaluated in this period wait for its end.
    pub pause_ms: Range<u64>,
    /// From this time on, one more bank takes this long to contribute.
    pub late_bank_ms: Option<(u64, u64)>,
    /// From this time on, the capacity is divided by this factor.
    pub slowdown: Option<(u64, f64)>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Outcome {
    Pending,
    /// Refused before anything was collected.
    Refused,
    /// Refused after its collection had started.
    Discarded,
    OnTime,
    Expired,
}

#[derive(Debug, Clone)]
pub struct Job {
    pub bank: usize,
    pub arrival_ms: u64,
    pub timeout_ms: u64,
    pub outcome: Outcome,
    pub latency_ms: u64,
    agent_index: usize,
    /// The job's delay over the mean.
    delay_factor: f64,
    credited_at_ms: u64,
    saved_at_ms: u64,
    is_collected: bool,
    /// The leader's remaining waits for the backlog, while it holds the submission.
    backlog_waits: Option<VecDeque<Duration>>,
}

#[derive(Clone, Copy)]
enum Event {
    Arrival(usize),
    TicketExpiry(usize, Ticket),
    OthersAnswered(usize),
    LateBankNoticed(usize),
    CreditRequest(usize),
    CollectionTimeout(usize),
    Submission(usize),
    Evaluated(usize),
    Cutoff(usize),
    HeartbeatResponse(usize),
    Failover,
}

struct Model<'a> {
    scenario: &'a Scenario,
    start: Instant,
    now_ms: u64,
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    jobs: Vec<Job>,
    accounts: Vec<CreditAccount<usize>>,
    live_counts: [u64; BANK_COUNT],
    /// The deadline and the index of each live job.
    live_jobs: BTreeSet<(u64, usize)>,
    /// When the bottleneck has served all that it has been given.
    busy_until_ms: f64,
    ended_jobs: Vec<(EndedJob, Timestamp)>,
}

fn get_job_cost() -> u32 {
    compute_job_cost(BLOCK_COUNT, BANK_COUNT)
}

impl ShardLoad for Model<'_> {
    fn measure_supply(&self, _: Timestamp) -> Supply {
        let mut stock = STOCK_JOBS_PER_GROUP * f64::from(self.scenario.group_count);
        if self.scenario.bottleneck == Bottleneck::Triples {
            stock -= (self.busy_until_ms - self.now_ms as f64).max(0.0) * self.scenario.capacity
                / 1000.0;
        }
        let (live_count, queued_count) = (self.live_counts.iter().sum::<u64>(), -stock as u64);
        Supply {
            group_count: self.scenario.group_count,
            leased_count: live_count.saturating_sub(queued_count),
            stock_block_count: stock as u64 * BLOCK_COUNT,
        }
    }

    fn list_job_sizes(&self, bank: BankId) -> impl Iterator<Item = (u64, usize)> {
        (0..self.live_counts[usize::from(bank.0)]).map(|_| (BLOCK_COUNT, BANK_COUNT))
    }

    fn list_cutoffs(&self) -> impl ExactSizeIterator<Item = Timestamp> {
        (self.live_jobs.iter()).map(|(deadline_ms, _)| Timestamp(deadline_ms - SKEW_BOUND_MS))
    }
}

/// Returns every job of `scenario` with its outcome.
pub fn run_scenario(scenario: &Scenario) -> Vec<Job> {
    let rng = &mut ChaCha8Rng::seed_from_u64(scenario.seed);
    let agent_count = BANK_COUNT * scenario.agents_per_bank;
    let mut model = Model {
        scenario,
        start: Instant::now(),
        now_ms: 0,
        events: BTreeMap::new(),
        event_count: 0,
        jobs: draw_jobs(scenario, rng),
        accounts: (0..agent_count).map(|_| CreditAccount::default()).collect(),
        live_counts: [0; BANK_COUNT],
        live_jobs: BTreeSet::new(),
        busy_until_ms: 0.0,
        ended_jobs: Vec::new(),
    };
    for index in 0..model.jobs.len() {
        model.schedule_event(
            START_MS + model.jobs[index].arrival_ms,
            Event::Arrival(index),
        );
    }
    for index in 0..agent_count {
        let time_ms = rng.random_range(0..HEARTBEAT_INTERVAL_MS);
        model.schedule_event(time_ms, Event::HeartbeatResponse(index));
    }
    if !scenario.failover_ms.is_empty() {
        model.schedule_event(START_MS + scenario.failover_ms.start, Event::Failover);
    }
    let deadlines_ms = (0..model.jobs.len()).map(|index| model.get_deadline_ms(index));
    let end_ms = deadlines_ms.max().unwrap_or(0);
    let mut allocator = Allocator::default();
    while let Some(((time_ms, _), event)) =
        model.events.pop_first().filter(|entry| entry.0.0 <= end_ms)
    {
        model.now_ms = time_ms;
        model.handle_event(event, &mut allocator);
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
            let bank = load.bank.unwrap_or_else(|| rng.sample(&zipf));
            let agent_count = scenario.agents_per_bank;
            jobs.push(Job {
                bank,
                arrival_ms: time_ms as u64,
                timeout_ms: load.timeout_ms,
                outcome: Outcome::Pending,
                latency_ms: 0,
                agent_index: bank * agent_count + rng.random_range(0..agent_count),
                delay_factor: rng.random_range(0.6..1.4),
                credited_at_ms: 0,
                saved_at_ms: 0,
                is_collected: false,
                backlog_waits: None,
            });
            time_ms -= (1.0 - rng.random::<f64>()).ln() * 1000.0 / load.jobs_per_second;
        }
    }
    jobs
}

impl Model<'_> {
    fn schedule_event(&mut self, time_ms: u64, event: Event) {
        self.event_count += 1;
        (self.events).insert((time_ms.max(self.now_ms), self.event_count), event);
    }

    fn get_instant(&self, time_ms: u64) -> Instant {
        self.start + Duration::from_millis(time_ms)
    }

    fn get_deadline_ms(&self, index: usize) -> u64 {
        START_MS + self.jobs[index].arrival_ms + self.jobs[index].timeout_ms
    }

    /// Returns the end of `period_ms` if it includes the present.
    fn find_period_end(&self, period_ms: &Range<u64>) -> Option<u64> {
        (period_ms.contains(&self.now_ms.checked_sub(START_MS)?))
            .then_some(START_MS + period_ms.end)
    }

    fn get_delay_ms(&self) -> u64 {
        let mut delays_ms = self.scenario.delays_ms.iter();
        (delays_ms.rfind(|change| change.0 <= self.now_ms.saturating_sub(START_MS)))
            .map_or(0, |change| change.1)
    }

    /// Returns when job `index` is through the bottleneck and the delay of one of its two stages.
    fn pass_stage(&mut self, index: usize, is_before_ledger: bool) -> u64 {
        let slowdown = (self.scenario.slowdown).filter(|change| START_MS + change.0 <= self.now_ms);
        let service_ms = slowdown.map_or(1.0, |change| change.1) * 1000.0 / self.scenario.capacity;
        let bottleneck = self.scenario.bottleneck;
        let early_fraction = match bottleneck {
            Bottleneck::Triples => 0.0,
            Bottleneck::LedgerLink => 0.8,
            Bottleneck::AgentCpu => 1.0,
            Bottleneck::SharedHost => 0.4,
            Bottleneck::SubmitterLink => 1.0,
        };
        let (work_fraction, delay_fraction) = match is_before_ledger {
            true => (early_fraction, 1.0 / 3.0),
            false => (1.0 - early_fraction, 2.0 / 3.0),
        };
        let mut served_at_ms = self.now_ms as f64;
        if work_fraction > 0.0
            && (bottleneck != Bottleneck::SubmitterLink || self.jobs[index].bank == 0)
        {
            self.busy_until_ms = self.busy_until_ms.max(served_at_ms) + work_fraction * service_ms;
            let stock_ms = match bottleneck {
                Bottleneck::Triples => {
                    STOCK_JOBS_PER_GROUP * f64::from(self.scenario.group_count) * service_ms
                }
                _ => 0.0,
            };
            served_at_ms = served_at_ms.max(self.busy_until_ms - stock_ms);
        }
        let delay_ms = self.get_delay_ms() as f64 * delay_fraction * self.jobs[index].delay_factor;
        (served_at_ms + delay_ms) as u64
    }

    fn handle_event(&mut self, event: Event, allocator: &mut Allocator) {
        use Event::{Cutoff, Evaluated, HeartbeatResponse, Submission};
        if matches!(
            event,
            Submission(_) | Evaluated(_) | Cutoff(_) | HeartbeatResponse(_)
        ) && let Some(end_ms) = self.find_period_end(&self.scenario.failover_ms)
        {
            return self.schedule_event(end_ms, event);
        }
        match event {
            Event::Arrival(index) => {
                self.accounts[self.jobs[index].agent_index].record_arrival(get_job_cost());
                self.request_credit(index);
            }
            Event::CreditRequest(index) => self.request_credit(index),
            Event::TicketExpiry(index, ticket) => {
                if self.accounts[self.jobs[index].agent_index].cancel_ticket(ticket) {
                    self.refuse_job(index);
                }
            }
            Event::OthersAnswered(index) => self.wait_for_late_bank(index),
            Event::LateBankNoticed(index) => self.release_credit(index, false),
            Event::CollectionTimeout(index) => {
                if !self.jobs[index].is_collected {
                    self.release_credit(index, false);
                    self.end_job(index, Outcome::Discarded);
                }
            }
            Submission(index) => self.submit_job(index, allocator),
            Evaluated(index) => self.record_result(index, Outcome::OnTime, allocator),
            Cutoff(index) => self.record_result(index, Outcome::Expired, allocator),
            HeartbeatResponse(index) => self.exchange_heartbeat(index, allocator),
            Event::Failover => {
                *allocator = Allocator::default();
                (self.ended_jobs.iter()).for_each(|&(job, time)| allocator.record_job(job, time));
            }
        }
    }

    fn request_credit(&mut self, index: usize) {
        let (deadline, now) = (
            self.get_instant(self.get_deadline_ms(index)),
            self.get_instant(self.now_ms),
        );
        let account = &mut self.accounts[self.jobs[index].agent_index];
        match account.request_credit(get_job_cost(), deadline, now, index) {
            CreditDecision::Granted => self.use_credit(index),
            CreditDecision::Queued(ticket) => {
                let time_ms = (ticket.expires_at - self.start).as_millis() as u64;
                self.schedule_event(time_ms, Event::TicketExpiry(index, ticket));
            }
            CreditDecision::Refused => self.refuse_job(index),
        }
    }

    fn refuse_job(&mut self, index: usize) {
        let is_collected = self.jobs[index].is_collected;
        self.end_job(
            index,
            if is_collected {
                Outcome::Discarded
            } else {
                Outcome::Refused
            },
        );
    }

    fn use_credit(&mut self, index: usize) {
        self.jobs[index].credited_at_ms = self.now_ms;
        if self.jobs[index].is_collected {
            return self.schedule_event(self.now_ms, Event::Submission(index));
        }
        let time_ms = self.pass_stage(index, true);
        self.schedule_event(time_ms, Event::OthersAnswered(index));
        if !matches!(
            self.scenario.bottleneck,
            Bottleneck::LedgerLink | Bottleneck::SubmitterLink
        ) {
            self.schedule_event(
                self.get_collection_end_ms(index),
                Event::CollectionTimeout(index),
            );
        }
    }

    fn get_collection_end_ms(&self, index: usize) -> u64 {
        self.jobs[index].credited_at_ms + compute_collection_time_ms(self.jobs[index].timeout_ms)
    }

    /// A job that waits for a bank which is known to be late returns its credit meanwhile.
    fn wait_for_late_bank(&mut self, index: usize) {
        if self.jobs[index].outcome != Outcome::Pending {
            return;
        }
        self.jobs[index].is_collected = true;
        let (started_at_ms, end_ms) = (
            self.jobs[index].credited_at_ms,
            self.get_collection_end_ms(index),
        );
        let Some((onset_ms, delay_ms)) = (self.scenario.late_bank_ms)
            .map(|(onset_ms, delay_ms)| (START_MS + onset_ms, delay_ms))
            .filter(|&(onset_ms, delay_ms)| {
                let is_skipped = started_at_ms + delay_ms > end_ms
                    && started_at_ms >= onset_ms + DEAD_BANK_NOTICE_MS;
                started_at_ms >= onset_ms && !is_skipped
            })
        else {
            return self.schedule_event(self.now_ms, Event::Submission(index));
        };
        self.schedule_event(
            onset_ms + LATE_BANK_NOTICE_MS,
            Event::LateBankNoticed(index),
        );
        self.schedule_event(
            end_ms.min(started_at_ms + delay_ms),
            Event::CreditRequest(index),
        );
    }

    fn release_credit(&mut self, index: usize, is_saved: bool) {
        let (agent_index, hold_ms) = (
            self.jobs[index].agent_index,
            self.now_ms - self.jobs[index].credited_at_ms,
        );
        self.accounts[agent_index].release_credit(
            get_job_cost(),
            Duration::from_millis(hold_ms),
            is_saved,
        );
        self.start_granted_jobs(agent_index);
    }

    fn start_granted_jobs(&mut self, agent_index: usize) {
        while let Some(index) = self.accounts[agent_index].poll_granted() {
            self.use_credit(index);
        }
    }

    fn submit_job(&mut self, index: usize, allocator: &mut Allocator) {
        let cutoff_ms = self.get_deadline_ms(index) - SKEW_BOUND_MS;
        let is_saved = self.now_ms + u64::from(allocator.get_required_ledger_time_ms()) < cutoff_ms;
        let is_backlogged = is_saved
            && !allocator.check_backlog(
                BankId(self.jobs[index].bank as u16),
                Timestamp(cutoff_ms),
                0,
                self,
                Timestamp(self.now_ms),
            );
        if is_backlogged
            && let Some(wait) = (self.jobs[index].backlog_waits)
                .get_or_insert_with(|| {
                    list_backlog_waits(Duration::from_millis(cutoff_ms - self.now_ms)).collect()
                })
                .pop_front()
        {
            let time_ms = self.now_ms + wait.as_millis() as u64;
            return self.schedule_event(time_ms, Event::Submission(index));
        }
        self.jobs[index].backlog_waits = None;
        self.release_credit(index, is_saved);
        if !is_saved {
            return self.end_job(index, Outcome::Discarded);
        }
        if is_backlogged {
            let (job, retry_ms) = (
                &self.jobs[index],
                self.now_ms + BACKLOG_RETRY_DELAY.as_millis() as u64,
            );
            let max_wait = compute_max_wait(Duration::from_millis(job.timeout_ms));
            return match Duration::from_millis(retry_ms - START_MS - job.arrival_ms) <= max_wait {
                true => self.schedule_event(retry_ms, Event::CreditRequest(index)),
                false => self.end_job(index, Outcome::Discarded),
            };
        }
        self.jobs[index].saved_at_ms = self.now_ms;
        self.live_counts[self.jobs[index].bank] += 1;
        self.live_jobs.insert((self.get_deadline_ms(index), index));
        let pause_end_ms =
            (self.find_period_end(&self.scenario.pause_ms)).filter(|_| index.is_multiple_of(20));
        let time_ms =
            self.pass_stage(index, false) + pause_end_ms.map_or(0, |end_ms| end_ms - self.now_ms);
        self.schedule_event(cutoff_ms, Event::Cutoff(index));
        self.schedule_event(time_ms, Event::Evaluated(index));
    }

    fn record_result(&mut self, index: usize, outcome: Outcome, allocator: &mut Allocator) {
        if self.jobs[index].outcome != Outcome::Pending {
            return;
        }
        self.end_job(index, outcome);
        self.live_counts[self.jobs[index].bank] -= 1;
        self.live_jobs.remove(&(self.get_deadline_ms(index), index));
        let job = EndedJob {
            bank: BankId(self.jobs[index].bank as u16),
            block_count: BLOCK_COUNT,
            contributor_count: BANK_COUNT,
            duration_ms: self.now_ms - self.jobs[index].saved_at_ms,
            is_expired: outcome == Outcome::Expired,
            // The model's queue is in the order of arrival.
            is_deferrable: false,
        };
        allocator.record_job(job, Timestamp(self.now_ms));
        self.ended_jobs.push((job, Timestamp(self.now_ms)));
    }

    fn end_job(&mut self, index: usize, outcome: Outcome) {
        let job = &mut self.jobs[index];
        (job.outcome, job.latency_ms) = (outcome, self.now_ms - START_MS - job.arrival_ms);
    }

    fn exchange_heartbeat(&mut self, index: usize, allocator: &mut Allocator) {
        let agent = AgentId {
            bank: BankId((index / self.scenario.agents_per_bank) as u16),
            index: (index % self.scenario.agents_per_bank) as u8,
        };
        let now = Timestamp(self.now_ms);
        let credits = allocator.grant_credits(agent, self, now);
        self.accounts[index].replace_credits(credits);
        self.start_granted_jobs(index);
        let instant = self.get_instant(self.now_ms);
        allocator.record_demand(agent, self.accounts[index].take_demand(instant), now);
        // A job takes about twelve round trips.
        let mut time_ms = self.now_ms + HEARTBEAT_INTERVAL_MS + self.get_delay_ms() / 12;
        if self.scenario.bottleneck == Bottleneck::LedgerLink {
            time_ms += MAX_LINK_QUEUE_MS.min((self.busy_until_ms - self.now_ms as f64) as u64);
        }
        self.schedule_event(time_ms, Event::HeartbeatResponse(index));
    }
}
