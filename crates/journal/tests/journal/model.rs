//! A seeded model of real journals under crashes, lost disks, added shards, arbitrary timeouts, and
//! messages that are lost, late or repeated. `SIMULATION_SEEDS=START..END` selects the seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use bulwark_journal::{ExchangeMessage, PendingExchange, PendingSync, Release, Ticket};
use bulwark_types::{
    ids::ShardId,
    sibling_register::{SiblingRegister, SiblingWrite},
};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{siblings::TestBank, support::*};

const STEP_COUNT: u32 = 3000;
const DAMAGE_STEP: u32 = 600;
/// Each borrower is asked about for twice this many steps.
const STEPS_PER_BORROWER: u32 = 60;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Peer {
    Agent(usize),
    Shard(usize),
}

#[derive(Clone)]
enum Payload {
    Request(ExchangeMessage, PendingExchange),
    Response(ExchangeMessage, PendingExchange),
    Write(Option<SiblingWrite>),
    Register(SiblingRegister),
}

/// The caller's index, its peer, and the number of the call.
type Call = (usize, Peer, u32);

/// What leaves an agent once all that it has staged is durable.
enum Output {
    Message(Call, Box<Payload>),
    /// With the borrower and the job.
    Contribution(u32, u32),
}

#[derive(Default)]
struct Disk {
    staged_outputs: Vec<Output>,
    sync: Option<(Option<PendingSync>, Vec<Output>)>,
}

struct Model {
    bank: TestBank,
    rng: ChaCha8Rng,
    messages: Vec<(Call, Payload)>,
    /// The numbers of the calls whose responses each caller awaits.
    open_calls: BTreeMap<(usize, Peer), BTreeSet<u32>>,
    /// Whether syncs are steps of their own, and exchanges overlap. Otherwise each operation is synced at once.
    is_pipelined: bool,
    /// By the agent's index.
    disks: Vec<Disk>,
    cut_links: BTreeSet<(usize, Peer)>,
    /// The shards in each agent's topology.
    shard_counts: Vec<usize>,
    /// With the agent's index, the borrower and the job.
    tickets: Vec<(usize, Ticket, u32, u32)>,
    released_jobs: BTreeMap<u32, BTreeSet<u32>>,
    /// By the shard's index.
    backups: BTreeMap<usize, SiblingRegister>,
    /// Whether shard 1 refuses every request.
    is_sealed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum ExtraFault {
    None,
    /// One agent loses its newest records, whether or not a sibling has them, and no agent crashes afterwards.
    Damage,
    ShardRestores,
    Retirements,
}

impl Model {
    fn choose_link(&mut self) -> (usize, Peer) {
        let index = self.rng.random_range(0..self.bank.agents.len());
        let siblings = (0..self.bank.agents.len()).filter(|&sibling| sibling != index);
        let peers = siblings
            .map(Peer::Agent)
            .chain((0..self.shard_counts[index]).map(Peer::Shard));
        (index, peers.choose(&mut self.rng).unwrap())
    }

    /// Finishes the sync of the agent with `index`, or starts one.
    fn advance_sync(&mut self, index: usize) {
        let (journal, disk) = (
            self.bank.agents[index].get_journal(),
            &mut self.disks[index],
        );
        let Some((sync, outputs)) = disk.sync.take() else {
            disk.sync = Some((
                journal.start_sync().unwrap(),
                take(&mut disk.staged_outputs),
            ));
            return;
        };
        if let Some(sync) = sync {
            journal.finish_sync(sync.wait_for_disk()).unwrap();
        }
        for output in outputs {
            match output {
                Output::Message(call, payload) => self.messages.push((call, *payload)),
                Output::Contribution(borrower, job) => {
                    self.released_jobs.entry(borrower).or_default().insert(job);
                }
            }
        }
    }

    fn sync_journal(&mut self, index: usize) {
        let step_count = 2 + usize::from(self.disks[index].sync.is_some());
        (0..step_count).for_each(|_| self.advance_sync(index));
    }

    fn send_after_sync(&mut self, index: usize, output: Output) {
        self.disks[index].staged_outputs.push(output);
        if !self.is_pipelined {
            self.sync_journal(index);
        }
    }

    fn start_call(&mut self, step: u32) {
        let (index, peer) = self.choose_link();
        let is_waiting =
            (self.open_calls.get(&(index, peer))).is_some_and(|calls| !calls.is_empty());
        if is_waiting && self.rng.random_bool(0.7) {
            return;
        }
        let overlaps =
            self.is_pipelined && matches!(peer, Peer::Agent(_)) && self.rng.random_bool(0.5);
        let journal = self.bank.agents[index].get_journal();
        let payload = match peer {
            Peer::Agent(sibling) => {
                if is_waiting && !overlaps {
                    journal.set_responsive(sibling as u8, false);
                }
                let (request, pending) = journal.start_exchange(sibling as u8).unwrap();
                Payload::Request(request, pending)
            }
            Peer::Shard(shard) => {
                if is_waiting {
                    journal.record_shard_failure(ShardId(shard as u16));
                }
                Payload::Write(
                    journal.plan_register_write(ShardId(shard as u16), self.rng.random_bool(0.1)),
                )
            }
        };
        let calls = self.open_calls.entry((index, peer)).or_default();
        calls.retain(|_| overlaps);
        calls.insert(step);
        let must_await_sync = match payload {
            Payload::Request(_, pending) => pending.must_await_sync || !self.is_pipelined,
            Payload::Write(Some(_)) => self.is_pipelined && journal.has_unsynced_state(),
            _ => false,
        };
        match must_await_sync {
            true => {
                self.send_after_sync(index, Output::Message((index, peer, step), payload.into()))
            }
            false => self.messages.push(((index, peer, step), payload)),
        }
    }

    fn deliver_message(&mut self) {
        let Some(message_index) = (0..self.messages.len()).choose(&mut self.rng) else {
            return;
        };
        let (call @ (index, peer, number), payload) = self.messages[message_index].clone();
        let is_cut = self.cut_links.contains(&(index, peer));
        if self.rng.random_bool(if is_cut { 0.3 } else { 0.9 }) {
            self.messages.swap_remove(message_index);
        }
        if is_cut {
            return;
        }
        let (Peer::Agent(target) | Peer::Shard(target)) = peer;
        match payload {
            Payload::Request(request, pending) => {
                let response = self.bank.agents[target]
                    .get_journal()
                    .answer_exchange(index as u8, request);
                let response = Payload::Response(response.unwrap(), pending);
                self.send_after_sync(target, Output::Message(call, response.into()));
            }
            Payload::Write(_) if self.is_sealed && target == 1 => {}
            Payload::Write(write) => {
                let register = &mut self.bank.registers[target];
                if let Some(write) = write {
                    register.apply_write(index as u8, write);
                }
                (self.messages).push((call, Payload::Register(register.clone())));
            }
            _ if !(self.open_calls.entry((index, peer)).or_default()).remove(&number) => {}
            Payload::Response(response, pending) => {
                let journal = self.bank.agents[index].get_journal();
                if journal.finish_exchange(pending, response).unwrap() {
                    journal.set_responsive(target as u8, self.rng.random_bool(0.9));
                }
            }
            Payload::Register(register) => self.bank.agents[index]
                .get_journal()
                .record_register(ShardId(target as u16), register),
        }
    }

    fn request_contribution(&mut self, step: u32) {
        let index = self.choose_link().0;
        let borrower = step / STEPS_PER_BORROWER + self.rng.random_range(0..2);
        let job = self.rng.random_range(0..12);
        let query = build_retry(borrower, job, self.rng.random_range(0..2));
        let journal = self.bank.agents[index].get_journal();
        for ticket in (journal.stage_check(&[build_row(query)]).unwrap()).unwrap_or_default() {
            self.tickets.push((index, ticket, borrower, job));
        }
        if !self.is_pipelined {
            self.sync_journal(index);
        }
    }

    fn decide_releases(&mut self) {
        self.tickets.retain(|&(index, ref ticket, borrower, job)| {
            let journal = self.bank.agents[index].get_journal();
            match self
                .rng
                .random_bool(0.5)
                .then(|| journal.decide_release(ticket).unwrap())
            {
                Some(Release::Granted) if self.is_pipelined => {
                    (self.disks[index].staged_outputs).push(Output::Contribution(borrower, job))
                }
                Some(Release::Granted) => {
                    self.released_jobs.entry(borrower).or_default().insert(job);
                }
                release if release != Some(Release::Exhausted) && self.rng.random_bool(0.97) => {
                    return true;
                }
                _ => journal.withdraw_charge(ticket).unwrap(),
            }
            false
        });
    }

    fn crash_agent(&mut self) {
        let (index, peer) = self.choose_link();
        // A disk is lost only while a sibling has its journal.
        if let Peer::Agent(sibling) = peer {
            [sibling, index]
                .into_iter()
                .for_each(|index| self.sync_journal(index));
            self.bank.exchange_journals(sibling, index);
            self.bank.agents[sibling].get_journal().sync_rows().unwrap();
            self.bank.agents[index].restore_backup(&Vec::new());
        }
        self.restart_agent(index);
    }

    fn restart_agent(&mut self, index: usize) {
        self.bank.restart_agent(index);
        self.disks[index] = Disk::default();
        self.shard_counts[index] = self.bank.registers.len();
        self.open_calls.retain(|link, _| link.0 != index);
        self.tickets.retain(|ticket| ticket.0 != index);
    }

    fn change_partition(&mut self) {
        let (index, agent_count) = (self.choose_link().0, self.bank.agents.len());
        self.cut_links = (0..self.rng.random_range(0..3))
            .map(|_| self.choose_link())
            .collect();
        if self.rng.random_bool(0.6) {
            let links = (0..agent_count)
                .flat_map(|other| [(index, Peer::Agent(other)), (other, Peer::Agent(index))]);
            self.cut_links.extend(links);
            self.cut_links
                .extend((0..self.rng.random_range(0..6)).map(|shard| (index, Peer::Shard(shard))));
        }
    }

    /// Backs up a shard, or restores its backup.
    fn restore_shard(&mut self) {
        let shard = self.rng.random_range(0..self.bank.registers.len());
        let register = &mut self.bank.registers[shard];
        match self.backups.get(&shard) {
            Some(backup) if self.rng.random_bool(0.7) => {
                *register = backup.clone();
                register.assume_lost_fences(self.rng.random());
            }
            _ => drop(self.backups.insert(shard, register.clone())),
        }
    }

    /// Seals shard 1, or gives its register to shard 0.
    fn advance_retirement(&mut self) {
        if let [heir, source, ..] = &mut self.bank.registers[..]
            && std::mem::replace(&mut self.is_sealed, true)
            && heir.retired_shards.is_empty()
        {
            heir.absorb_register(source, ShardId(1));
        }
    }

    fn change_topology(&mut self) {
        if self.bank.registers.len() < 3 && self.rng.random_bool(0.2) {
            self.bank.registers.push(SiblingRegister::default());
        }
        let index = self.choose_link().0;
        self.bank.install_topology(index);
        self.shard_counts[index] = self.bank.registers.len();
    }
}

/// Returns the number of budgets that were used up.
fn run_seed(seed: u64, fault: ExtraFault, is_pipelined: bool) -> usize {
    let has_damage = fault == ExtraFault::Damage;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (agent_count, shard_count) = (rng.random_range(2..=3), rng.random_range(1..=2));
    let max_count = rng.random_range(1..=4);
    let mut model = Model {
        bank: TestBank::start(agent_count, shard_count, max_count as u32),
        rng,
        messages: Vec::new(),
        open_calls: BTreeMap::new(),
        is_pipelined,
        disks: (0..agent_count).map(|_| Disk::default()).collect(),
        cut_links: BTreeSet::new(),
        shard_counts: vec![shard_count; agent_count.into()],
        tickets: Vec::new(),
        released_jobs: BTreeMap::new(),
        backups: BTreeMap::new(),
        is_sealed: false,
    };
    for step in 0..STEP_COUNT {
        if has_damage && step == DAMAGE_STEP {
            let index = model.choose_link().0;
            model.bank.damage_journal(index);
            model.restart_agent(index);
        }
        if is_pipelined && model.rng.random_bool(0.5) {
            let index = model.choose_link().0;
            model.advance_sync(index);
        }
        match model.rng.random_range(0..1000) {
            0..3 if has_damage && step >= DAMAGE_STEP => {}
            0..3 => model.crash_agent(),
            3..5 => model.change_topology(),
            5..15 => model.change_partition(),
            15..25 if fault == ExtraFault::ShardRestores => model.restore_shard(),
            15..17 if fault == ExtraFault::Retirements => model.advance_retirement(),
            15..130 => model.request_contribution(step),
            130..280 => model.decide_releases(),
            280..500 => model.start_call(step),
            _ => model.deliver_message(),
        }
    }
    (0..agent_count.into()).for_each(|index| model.sync_journal(index));
    if model.is_sealed {
        model.advance_retirement();
    }
    let Model {
        mut bank,
        released_jobs,
        ..
    } = model;
    bank.running_shard_count = bank.registers.len();
    (0..agent_count.into()).for_each(|index| bank.install_topology(index));
    bank.settle();
    let survivor = seed as usize % bank.agents.len();
    for (_, agent) in bank
        .agents
        .iter_mut()
        .enumerate()
        .filter(|(index, _)| *index != survivor)
    {
        agent.journal = None;
    }
    assert!(
        has_damage || bank.exhaust_budget(survivor, u32::MAX) == max_count,
        "seed {seed}: an unused budget has shrunk"
    );
    for (&borrower, jobs) in &released_jobs {
        let count = jobs.len() + bank.exhaust_budget(survivor, borrower);
        assert!(
            count <= max_count,
            "seed {seed}: borrower {borrower} got {count} of {max_count} queries"
        );
    }
    (released_jobs.values())
        .filter(|jobs| jobs.len() == max_count)
        .count()
}

fn run_seeds(fault: ExtraFault, min_exhausted_count: usize) {
    let range = std::env::var("SIMULATION_SEEDS").unwrap_or("0..200".into());
    let (start, end) = range.split_once("..").unwrap();
    let seeds = start.parse().unwrap()..end.parse::<u64>().unwrap();
    for is_pipelined in [false, true] {
        let counts = seeds
            .clone()
            .map(|seed| run_seed(seed, fault, is_pipelined));
        let exhausted_count: usize = counts.sum();
        assert!(
            exhausted_count > min_exhausted_count * seeds.clone().count(),
            "only {exhausted_count} budgets were used up, with is_pipelined = {is_pipelined}"
        );
    }
}

#[test]
fn no_crash_partition_or_lost_disk_exceeds_a_budget() {
    run_seeds(ExtraFault::None, 5);
}

#[test]
fn no_damaged_journal_exceeds_a_budget() {
    run_seeds(ExtraFault::Damage, 2);
}

#[test]
fn no_restore_of_a_shard_exceeds_a_budget() {
    run_seeds(ExtraFault::ShardRestores, 2);
}

#[test]
fn no_retirement_of_a_shard_exceeds_or_shrinks_a_budget() {
    run_seeds(ExtraFault::Retirements, 2);
}
