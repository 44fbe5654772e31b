//! One budget for a bank's agents, in scenarios whose messages arrive at once or never.

use std::fs;

use bulwark_journal::{Denial, Query, Release, request_loss_acceptance};
use bulwark_types::{
    ids::ShardId,
    sibling_register::{KeyFilter, SiblingRegister},
};

use crate::support::*;

pub struct TestBank {
    pub agents: Vec<TestAgent>,
    pub registers: Vec<SiblingRegister>,
    /// Agents that reach no sibling.
    pub isolated_agents: Vec<usize>,
    /// The shards from this index on are down.
    pub running_shard_count: usize,
    job_count: u32,
}

impl TestBank {
    pub fn start(agent_count: u8, shard_count: usize, max_query_count: u32) -> Self {
        let create_agent = |index| {
            let mut agent = TestAgent::create();
            let limits = &mut agent.settings.limits;
            (
                limits.agent_index,
                limits.agent_count,
                limits.max_query_count,
            ) = (index, agent_count, max_query_count);
            agent
        };
        let mut bank = Self {
            agents: (0..agent_count).map(create_agent).collect(),
            registers: vec![SiblingRegister::default(); shard_count],
            isolated_agents: Vec::new(),
            running_shard_count: shard_count,
            job_count: 1 << 20,
        };
        (0..agent_count.into()).for_each(|index| bank.restart_agent(index));
        // The agents' budget clocks differ.
        bank.agents[0].advance_time(7 * UNIT_MS);
        bank.settle();
        bank
    }

    pub fn install_topology(&mut self, index: usize) {
        let shards = (0..self.registers.len() as u16).map(ShardId);
        self.agents[index].get_journal().add_shards(shards);
    }

    /// Adds a stopped agent to the topology.
    pub fn add_agent(&mut self) {
        let (mut agent, index) = (TestAgent::create(), self.agents.len() as u8);
        agent.settings = self.agents[0].settings;
        (
            agent.settings.limits.agent_index,
            agent.settings.is_added_agent,
        ) = (index, true);
        self.agents.push(agent);
        (self.agents.iter_mut()).for_each(|agent| agent.settings.limits.agent_count = index + 1);
    }

    pub fn restart_agent(&mut self, index: usize) {
        self.agents[index].restart();
        self.install_topology(index);
    }

    /// Crashes the agent with `index`, and deletes the records that its index lacks.
    pub fn damage_journal(&mut self, index: usize) {
        self.agents[index].journal = None;
        (self.agents[index].list_files("open").iter())
            .for_each(|path| fs::remove_file(path).unwrap());
    }

    /// Returns the number of calls.
    pub fn exchange_journals(&mut self, from: usize, to: usize) -> usize {
        let mut call_count = 1;
        loop {
            let (request, pending) = self.agents[from]
                .get_journal()
                .start_exchange(to as u8)
                .unwrap();
            if pending.must_await_sync {
                self.agents[from].get_journal().sync_rows().unwrap();
            }
            let response = self.agents[to]
                .get_journal()
                .answer_exchange(from as u8, request)
                .unwrap();
            self.agents[to].get_journal().sync_rows().unwrap();
            assert!(postcard::to_stdvec(&response).unwrap().len() < 1 << 20);
            if self.agents[from]
                .get_journal()
                .finish_exchange(pending, response)
                .unwrap()
            {
                return call_count;
            }
            call_count += 1;
        }
    }

    /// Does what the tasks of one agent do.
    fn run_tasks(&mut self, index: usize) {
        for sibling in (0..self.agents.len()).filter(|&sibling| sibling != index) {
            let is_reachable = self.agents[sibling].journal.is_some()
                && [index, sibling]
                    .iter()
                    .all(|index| !self.isolated_agents.contains(index));
            if is_reachable {
                self.exchange_journals(index, sibling);
            }
            self.agents[index]
                .get_journal()
                .set_responsive(sibling as u8, is_reachable);
        }
        let journal = self.agents[index].get_journal();
        for shard in self.running_shard_count..self.registers.len() {
            journal.record_shard_failure(ShardId(shard as u16));
        }
        for _ in 0..3 {
            for (shard, register) in (0..)
                .map(ShardId)
                .zip(&mut self.registers[..self.running_shard_count])
            {
                journal.sync_rows().unwrap();
                if let Some(write) = journal.plan_register_write(shard, true) {
                    register.apply_write(index as u8, write);
                }
                journal.record_register(shard, register.clone());
            }
        }
    }

    pub fn settle(&mut self) {
        for index in (0..self.agents.len()).cycle().take(3 * self.agents.len()) {
            if self.agents[index].journal.is_some() {
                self.run_tasks(index);
            }
        }
    }

    /// Returns whether the agent with `index` contributes.
    fn request_contribution(&mut self, index: usize, query: Query) -> bool {
        let ticket = match self.agents[index].charge_query(query.clone()) {
            Ok(Some(ticket)) => ticket,
            result => return result.is_ok(),
        };
        for _ in 0..4 {
            if self.agents[index]
                .get_journal()
                .decide_release(&ticket)
                .unwrap()
                == Release::Granted
            {
                return true;
            }
            self.run_tasks(index);
        }
        self.agents[index]
            .get_journal()
            .withdraw_charge(&ticket)
            .unwrap();
        false
    }

    /// Returns how many new jobs about `borrower` the agent with `index` contributes to.
    pub fn exhaust_budget(&mut self, index: usize, borrower: u32) -> usize {
        let request_contribution = |_: &usize| {
            self.job_count += 1;
            self.request_contribution(index, build_query(borrower, self.job_count))
        };
        (0..).take_while(request_contribution).count()
    }
}

#[test]
fn crash_of_either_agent_leaves_the_other_the_whole_unused_budget() {
    for (crashed, survivor) in [(0, 1), (1, 0)] {
        let mut bank = TestBank::start(2, 2, 3);
        assert!(bank.request_contribution(crashed, build_query(1, 1)));
        bank.agents[crashed].journal = None;
        assert_eq!(
            [1, 2].map(|borrower| bank.exhaust_budget(survivor, borrower)),
            [2, 3]
        );
        bank.restart_agent(crashed);
        bank.settle();
        bank.agents[survivor].journal = None;
        assert_eq!(
            [1, 2, 3].map(|borrower| bank.exhaust_budget(crashed, borrower)),
            [0, 0, 3]
        );
        bank.agents[crashed].advance_time(UNIT_MS);
        assert_eq!(bank.exhaust_budget(crashed, 2), 1);
    }
}

#[test]
fn restore_of_a_shard_keeps_the_fence_that_its_backup_lacks() {
    for shard_count in [1, 2] {
        let mut bank = TestBank::start(2, shard_count, 3);
        let backup = bank.registers[0].clone();
        let journal = bank.agents[1].journal.take();
        assert_eq!(bank.exhaust_budget(0, 1), 3);
        (bank.agents[0].journal, bank.agents[1].journal) = (None, journal);
        bank.registers[0] = backup;
        bank.registers[0].assume_lost_fences(7);
        bank.settle();
        // Another shard knows which budgets are fenced.
        assert_eq!(
            [1, 2].map(|borrower| bank.exhaust_budget(1, borrower)),
            [0, shard_count - 1]
        );
        bank.restart_agent(0);
        bank.settle();
        bank.agents[0].journal = None;
        assert_eq!(
            [1, 3].map(|borrower| bank.exhaust_budget(1, borrower)),
            [0, 3]
        );
    }
}

#[test]
fn fence_of_a_restored_shard_is_an_outage_if_the_added_shard_has_no_row_of_the_sibling() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[1].journal = None;
    bank.registers.push(SiblingRegister::default());
    bank.running_shard_count = 2;
    bank.install_topology(0);
    bank.settle();
    bank.registers[0].assume_lost_fences(7);
    bank.settle();
    // An outage lets consortium-wide checks go ahead, and a charge that awaits a detachment would fail them.
    let denial = bank.agents[0].charge_query(build_query(1, 1)).err();
    assert_eq!(denial, Some(Denial::CatchingUp));
    assert!(bank.agents[0].get_journal().describe_fault().is_some());
    bank.restart_agent(1);
    bank.settle();
    assert_eq!(bank.agents[0].get_journal().describe_fault(), None);
    assert_eq!(bank.exhaust_budget(0, 1), 3);
}

#[test]
fn fixed_shares_apply_while_a_shard_is_down_too_or_both_agents_answer() {
    for running_shard_count in [1, 2] {
        let mut bank = TestBank::start(2, 2, 3);
        (bank.running_shard_count, bank.isolated_agents) = (running_shard_count, vec![0]);
        if running_shard_count == 2 {
            assert!((0..2).all(|index| bank.request_contribution(index, build_query(9, 1))));
        }
        assert_eq!(
            [(0, 1), (1, 1), (1, 2)].map(|(index, borrower)| bank.exhaust_budget(index, borrower)),
            [2, 1, 1]
        );
        // Each share is restored at its own rate.
        let mut count_restored_queries = || {
            bank.agents
                .iter_mut()
                .for_each(|agent| agent.advance_time(UNIT_MS / 2));
            bank.exhaust_budget(0, 1) + bank.exhaust_budget(1, 1)
        };
        assert_eq!((0..12).map(|_| count_restored_queries()).sum::<usize>(), 6);
        assert_eq!(bank.exhaust_budget(1, 3), 1);
        bank.isolated_agents.clear();
        bank.settle();
        assert_eq!(bank.exhaust_budget(1, 3), 2);
    }
}

#[test]
fn large_budget_stays_exact_after_both_agents_have_used_their_shares() {
    let mut bank = TestBank::start(2, 1, 200);
    bank.isolated_agents = vec![0];
    bank.settle();
    for job in 0..150 {
        assert!(bank.request_contribution(job as usize % 2, build_query(1, job)));
    }
    bank.isolated_agents.clear();
    bank.settle();
    assert_eq!(bank.exhaust_budget(0, 1), 50);
}

#[test]
fn agent_that_reaches_neither_a_sibling_nor_a_shard_contributes_nothing() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.running_shard_count = 0;
    assert_eq!(bank.exhaust_budget(0, 1), 3);
    bank.isolated_agents = vec![0];
    assert_eq!(bank.exhaust_budget(0, 2), 0);
}

#[test]
fn fenced_emptied_outdated_or_damaged_agent_catches_up_before_it_contributes() {
    for fault in ["fenced", "emptied", "outdated", "damaged"] {
        let mut bank = TestBank::start(2, 2, 3);
        let backup = bank.agents[0].create_backup();
        if fault == "fenced" {
            bank.agents[0].journal = None;
        }
        assert_eq!(bank.exhaust_budget(usize::from(fault == "fenced"), 1), 3);
        bank.settle();
        let agent = &mut bank.agents[0];
        agent.journal = None;
        match fault {
            "emptied" => agent.restore_backup(&Vec::new()),
            "outdated" => agent.restore_backup(&backup),
            "damaged" => agent
                .list_files("open")
                .iter()
                .for_each(|path| fs::remove_file(path).unwrap()),
            _ => {}
        }
        bank.isolated_agents = vec![0];
        for _ in 0..2 {
            bank.restart_agent(0);
            bank.settle();
            assert_eq!(
                bank.agents[0].charge_query(build_query(1, 1)),
                Err(match fault {
                    "fenced" => Denial::Exhausted(Vec::new()),
                    _ => Denial::CatchingUp,
                }),
                "{fault}"
            );
        }
        bank.isolated_agents.clear();
        bank.settle();
        bank.agents[1].journal = None;
        assert_eq!(
            [1, 2].map(|borrower| bank.exhaust_budget(0, borrower)),
            [0, 3],
            "{fault}"
        );
    }
}

#[test]
fn export_names_the_lines_that_an_emptied_or_outdated_directory_lacks() {
    for (agent_count, is_emptied) in [(1, true), (1, false), (2, true), (2, false)] {
        let mut bank = TestBank::start(agent_count, 1, 3);
        let mut backup = bank.agents[0].create_backup();
        backup.retain(|_| !is_emptied);
        assert_eq!(bank.exhaust_budget(0, 1), 3);
        for expected_gap_count in [0, 1] {
            bank.settle();
            if expected_gap_count > 0 {
                bank.agents[0].restore_backup(&backup);
            }
            bank.restart_agent(0);
            bank.settle();
            assert_eq!(bank.agents[0].export_lines().1.len(), expected_gap_count);
        }
    }
}

#[test]
fn loss_of_charges_that_no_sibling_had_exhausts_the_budgets_of_all_agents() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[1].journal = None;
    assert_eq!(bank.exhaust_budget(0, 1), 3);
    bank.agents[0].journal = None;
    bank.agents[0]
        .list_files("open")
        .iter()
        .for_each(|path| fs::remove_file(path).unwrap());
    (0..2).for_each(|index| bank.restart_agent(index));
    bank.settle();
    assert_eq!([0, 1].map(|index| bank.exhaust_budget(index, 1)), [0, 0]);
}

#[test]
fn restarted_agent_with_a_current_journal_needs_no_sibling() {
    let mut bank = TestBank::start(2, 1, 3);
    assert!(bank.request_contribution(1, build_query(1, 1)));
    bank.agents[1].journal = None;
    bank.restart_agent(0);
    bank.settle();
    assert_eq!(bank.exhaust_budget(0, 1), 2);
}

#[test]
fn returning_agent_is_ready_only_once_it_could_take_over_the_whole_budget() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[1].journal = None;
    assert!(bank.request_contribution(0, build_query(1, 1)));
    bank.restart_agent(1);
    bank.run_tasks(1);
    assert!(bank.agents[1].get_journal().describe_fault().is_some());
    bank.settle();
    assert_eq!(bank.agents[1].get_journal().describe_fault(), None);
}

#[test]
fn added_agent_gets_every_budget_in_pages() {
    const BORROWER_COUNT: u32 = 4000;
    let mut bank = TestBank::start(1, 1, 3);
    let charge_borrowers = |bank: &mut TestBank, job| {
        let rows = Vec::from_iter(
            (0..BORROWER_COUNT).map(|borrower| build_row(build_query(borrower, job))),
        );
        bank.agents[0].get_journal().append_rows(&rows).unwrap();
    };
    charge_borrowers(&mut bank, 1);
    bank.restart_agent(0);
    let mut agent = TestAgent::create();
    (
        agent.settings.limits.agent_index,
        agent.settings.limits.agent_count,
    ) = (1, 2);
    agent.settings.is_added_agent = true;
    bank.agents.push(agent);
    bank.restart_agent(1);
    bank.isolated_agents = vec![1];
    bank.run_tasks(1);
    assert_eq!(
        bank.agents[1].charge_query(build_query(1, 1)),
        Err(Denial::CatchingUp)
    );
    bank.isolated_agents.clear();
    bank.install_topology(0);
    assert!(bank.exchange_journals(1, 0) > 2);
    charge_borrowers(&mut bank, 2);
    assert!(bank.exchange_journals(1, 0) > 1);
    bank.settle();
    bank.agents[0].journal = None;
    assert!((0..BORROWER_COUNT).all(|borrower| bank.exhaust_budget(1, borrower) == 1));
}

#[test]
fn added_agent_takes_no_share_and_needs_no_shard_before_its_first_start() {
    for (agent_count, running_shard_count) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        let mut bank = TestBank::start(agent_count, 2, 3);
        bank.add_agent();
        bank.running_shard_count = running_shard_count;
        bank.restart_agent(0);
        bank.settle();
        assert_eq!(bank.exhaust_budget(0, 1), 3);
        let added = usize::from(agent_count);
        bank.running_shard_count = 2;
        bank.restart_agent(added);
        bank.settle();
        assert_eq!(
            [1, 2].map(|borrower| bank.exhaust_budget(added, borrower)),
            [0, 3]
        );
        assert_eq!(bank.exhaust_budget(0, 2), 0);
    }
}

#[test]
fn restore_from_before_an_added_agent_restores_none_of_its_queries() {
    for is_journal_restored in [false, true] {
        let mut bank = TestBank::start(1, 1, 3);
        let backup = bank.agents[0].create_backup();
        bank.add_agent();
        bank.restart_agent(1);
        bank.settle();
        bank.agents[0].journal = None;
        assert_eq!(bank.exhaust_budget(1, 1), 3);
        bank.agents[1].journal = None;
        match is_journal_restored {
            true => bank.agents[0].restore_backup(&backup),
            false => bank.registers[0] = SiblingRegister::default(),
        }
        bank.restart_agent(0);
        bank.settle();
        assert_eq!(bank.exhaust_budget(0, 1), 0);
        bank.restart_agent(1);
        bank.settle();
        assert_eq!(
            [1, 2].map(|borrower| bank.exhaust_budget(0, borrower)),
            [0, 3]
        );
    }
}

/// Returns a bank in which only the added agent 1 runs. Agent 0 has fenced it and exhausted the budget of borrower 1,
/// and shard 0 has then been restored from before that addition.
fn restore_shard_from_before_fenced_agent(shard_count: usize) -> TestBank {
    let mut bank = TestBank::start(1, shard_count, 5);
    let backup = bank.registers[0].clone();
    assert!(backup.rows.contains_key(&0));
    bank.add_agent();
    (0..2).for_each(|index| bank.restart_agent(index));
    bank.settle();
    bank.agents[1].journal = None;
    assert_eq!(bank.exhaust_budget(0, 1), 5);
    bank.registers[0] = backup;
    bank.registers[0].assume_lost_fences(7);
    bank.settle();
    bank.agents[0].journal = None;
    bank.restart_agent(1);
    bank.settle();
    bank
}

#[test]
fn restore_from_before_an_added_agent_keeps_the_fence_that_another_shard_has_against_it() {
    let mut bank = restore_shard_from_before_fenced_agent(2);
    assert_eq!(
        [1, 2].map(|borrower| bank.exhaust_budget(1, borrower)),
        [0, 2]
    );
    bank.restart_agent(0);
    bank.settle();
    bank.agents[0].journal = None;
    assert_eq!(
        [1, 3].map(|borrower| bank.exhaust_budget(1, borrower)),
        [0, 5]
    );
}

#[test]
fn restore_from_before_a_third_agent_keeps_the_fence_that_another_shard_has_against_it() {
    let mut bank = TestBank::start(2, 2, 6);
    let backup = bank.registers[0].clone();
    bank.add_agent();
    (0..3).for_each(|index| bank.restart_agent(index));
    bank.settle();
    (bank.agents[1].journal, bank.agents[2].journal) = (None, None);
    assert_eq!(bank.exhaust_budget(0, 1), 6);
    bank.registers[0] = backup;
    bank.registers[0].assume_lost_fences(7);
    // Agent 0 can copy the saturated filter of the restored shard to the other one.
    (bank.registers[1].rows.get_mut(&0).unwrap()).fenced_keys = KeyFilter::create_saturated();
    bank.agents[0].journal = None;
    bank.restart_agent(2);
    bank.settle();
    let denial = bank.agents[2].charge_query(build_query(1, 1)).err();
    assert_eq!(denial, Some(Denial::CatchingUp));
    (0..2).for_each(|index| bank.restart_agent(index));
    bank.settle();
    assert_eq!(
        [1, 2].map(|borrower| bank.exhaust_budget(2, borrower)),
        [0, 6]
    );
}

#[test]
#[should_panic(expected = "the added agent grants its share of an exhausted budget")]
fn restore_of_the_sole_shard_from_before_an_added_agent_keeps_the_fence_against_it() {
    let query_count = restore_shard_from_before_fenced_agent(1).exhaust_budget(1, 1);
    assert_ne!(
        query_count, 2,
        "the added agent grants its share of an exhausted budget"
    );
    assert_eq!(query_count, 0);
}

#[test]
fn job_costs_one_unit_whichever_agents_it_reaches_and_either_refunds_it() {
    let mut bank = TestBank::start(2, 1, 3);
    let tickets = [0, 1].map(|index| {
        bank.agents[index]
            .charge_query(build_query(1, 1))
            .unwrap()
            .unwrap()
    });
    bank.settle();
    for (agent, ticket) in bank.agents.iter_mut().zip(tickets) {
        assert_eq!(
            agent.get_journal().decide_release(&ticket).unwrap(),
            Release::Granted
        );
    }
    assert!(bank.request_contribution(0, build_query(1, 2)));
    assert_eq!(bank.exhaust_budget(0, 1), 1);
    bank.agents[0].journal = None;
    assert!(bank.request_contribution(1, build_retry(1, 2, 5)));
    let mut charges = bank.agents[1].list_refundable_charges(1);
    charges.retain(|charge| charge.job_id == build_job_id(2));
    let refund_and_count = |charge| {
        bank.agents[1].refund_charge(1, charge);
        bank.exhaust_budget(1, 1)
    };
    assert_eq!(Vec::from_iter(charges.iter().map(refund_and_count)), [0, 1]);
}

#[test]
fn late_retry_at_either_agent_takes_its_unit_from_both() {
    for index in [0, 1] {
        let mut bank = TestBank::start(2, 1, 3);
        assert!((0..3).all(|job| bank.request_contribution(0, build_query(1, job))));
        (bank.agents.iter_mut()).for_each(|agent| agent.advance_time(2 * UNIT_MS));
        assert!((0..3).all(|job| bank.request_contribution(index, build_retry(1, job, 5))));
        assert_eq!([0, 1].map(|index| bank.exhaust_budget(index, 1)), [0, 0]);
    }
}

#[test]
fn race_for_the_last_units_grants_exactly_those() {
    let mut bank = TestBank::start(3, 1, 3);
    let tickets = Vec::from_iter((0..9).map(|job| {
        let index = job as usize % 3;
        (
            index,
            bank.agents[index]
                .charge_query(build_query(1, job))
                .unwrap()
                .unwrap(),
        )
    }));
    bank.settle();
    let releases = (tickets.into_iter()).map(|(index, ticket)| {
        bank.agents[index]
            .get_journal()
            .decide_release(&ticket)
            .unwrap()
    });
    assert_eq!(
        releases
            .filter(|&release| release == Release::Granted)
            .count(),
        3
    );
}

#[test]
fn fenced_agent_keeps_its_share_of_other_budgets_while_its_sibling_is_down() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[0].journal = None;
    assert_eq!(bank.exhaust_budget(1, 1), 3);
    bank.agents[1].stop();
    bank.restart_agent(0);
    bank.settle();
    assert_eq!(bank.exhaust_budget(0, 1), 0);
    let delay = (bank.agents[0].get_journal()).compute_retry_delay(&[build_query(1, 0).keys]);
    assert_eq!(delay.unwrap(), Some((UNIT_MS / 1000) as u32));
    assert!(
        bank.exhaust_budget(0, 2) > 0,
        "the fenced agent refuses a borrower with an unused budget"
    );
}

#[test]
fn loss_of_charges_within_one_share_leaves_the_share_of_the_sibling() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[1].journal = None;
    assert!(bank.request_contribution(0, build_query(1, 1)));
    bank.agents[0].journal = None;
    (bank.agents[0].list_files("open").iter()).for_each(|path| fs::remove_file(path).unwrap());
    (0..2).for_each(|index| bank.restart_agent(index));
    bank.settle();
    assert!(
        bank.exhaust_budget(1, 2) > 0,
        "the intact agent has lost its share"
    );
}

#[test]
fn agent_that_is_fenced_for_one_budget_and_its_sibling_keep_to_their_shares_of_the_others() {
    let mut bank = TestBank::start(2, 2, 3);
    bank.isolated_agents = vec![0];
    let requests = [
        (1, 1),
        (1, 2),
        (0, 1),
        (0, 2),
        (0, 3),
        (1, 3),
        (1, 4),
        (0, 4),
    ];
    assert_eq!(
        requests.map(|(index, borrower)| bank.exhaust_budget(index, borrower)),
        [3, 3, 0, 0, 2, 1, 1, 2]
    );
    assert_eq!(bank.agents[0].get_journal().describe_fault(), None);
}

/// Returns a bank whose second agent has fenced the first for 700 budgets, and the first one's denial of another borrower.
fn fence_many_budgets() -> (TestBank, Option<Denial>) {
    let mut bank = TestBank::start(2, 1, 3);
    bank.isolated_agents = vec![0];
    assert!((0..700).all(|borrower| bank.exhaust_budget(1, borrower) == 3));
    bank.settle();
    let denial = bank.agents[0].charge_query(build_query(2000, 1)).err();
    (bank, denial)
}

#[test]
#[should_panic(expected = "SIBLING1: the fence stops a borrower that it does not cover")]
fn fence_of_very_many_budgets_stops_no_other_borrower() {
    let (_, denial) = fence_many_budgets();
    assert!(
        denial != Some(Denial::CatchingUp),
        "SIBLING1: the fence stops a borrower that it does not cover"
    );
    assert_eq!(denial, None);
}

#[test]
fn fence_of_very_many_budgets_refuses_no_check_and_ends_with_the_catch_up() {
    let (mut bank, denial) = fence_many_budgets();
    // An outage lets consortium-wide checks go ahead, and a refusal would fail them.
    let has_fault = bank.agents[0].get_journal().describe_fault().is_some();
    assert_eq!(denial, has_fault.then_some(Denial::CatchingUp));
    bank.isolated_agents.clear();
    bank.settle();
    bank.isolated_agents = vec![0];
    assert_eq!(
        [(1, 1000), (0, 1001), (0, 5)]
            .map(|(index, borrower)| bank.exhaust_budget(index, borrower)),
        [3, 2, 0]
    );
}

/// Lets the agent with `index` contribute about borrower 0 without its sibling, and lose that record.
fn lose_share(bank: &mut TestBank, index: usize) {
    bank.isolated_agents = vec![index];
    assert!(bank.request_contribution(index, build_query(0, index as u32)));
    bank.damage_journal(index);
    bank.isolated_agents.clear();
    (0..2).for_each(|index| bank.restart_agent(index));
    bank.settle();
}

#[test]
fn lost_share_adds_to_the_known_queries_until_it_is_restored_or_accepted() {
    let mut bank = TestBank::start(2, 1, 3);
    assert!(bank.request_contribution(1, build_query(1, 1)));
    lose_share(&mut bank, 0);
    let requests = [(0, 1), (1, 1), (0, 2), (1, 2), (1, 3), (0, 3)];
    assert_eq!(
        requests.map(|(index, borrower)| bank.exhaust_budget(index, borrower)),
        [0, 0, 1, 0, 1, 0]
    );
    (0..2).for_each(|index| bank.restart_agent(index));
    (bank.agents.iter_mut()).for_each(|agent| agent.advance_time(UNIT_MS));
    bank.settle();
    assert_eq!(
        [1, 2, 4].map(|borrower| bank.exhaust_budget(1, borrower)),
        [1, 1, 2]
    );
    request_loss_acceptance(bank.agents[0].directory.path()).unwrap();
    bank.agents[0].get_journal().maintain_files().unwrap();
    bank.settle();
    assert_eq!(
        [(0, 5), (1, 6)].map(|(index, borrower)| bank.exhaust_budget(index, borrower)),
        [3, 3]
    );
}

#[test]
fn lost_share_counts_once_in_a_large_budget() {
    let mut bank = TestBank::start(2, 1, 200);
    lose_share(&mut bank, 0);
    let granted_jobs =
        (0..120).filter(|&job| bank.request_contribution(job as usize % 2, build_query(1, job)));
    assert_eq!(granted_jobs.count(), 100);
}

#[test]
fn loss_of_every_share_is_an_outage() {
    let mut bank = TestBank::start(2, 1, 3);
    (0..2).for_each(|index| lose_share(&mut bank, index));
    for agent in &mut bank.agents {
        assert_eq!(agent.charge_query(build_query(1, 1)), Err(Denial::NoUnits));
        assert!(agent.get_journal().describe_fault().is_some());
    }
}

#[test]
fn added_agent_that_waits_for_a_stopped_sibling_fences_no_restarted_agent() {
    for is_crash in [false, true] {
        let mut bank = TestBank::start(2, 1, 3);
        bank.agents[1].journal = None;
        bank.add_agent();
        bank.restart_agent(2);
        bank.settle();
        let query_count = bank.exhaust_budget(0, 1);
        assert!(query_count > 0);
        if !is_crash {
            bank.agents[0].stop();
        }
        bank.restart_agent(0);
        bank.settle();
        assert_eq!(
            [1, 2].map(|borrower| bank.exhaust_budget(0, borrower)),
            [0, query_count]
        );
    }
}

#[test]
fn heir_shows_a_rollback_only_with_a_sequence_that_this_run_has_not_written() {
    for (added_sequence, expected_gap_count) in [(0, 0), (1, 1)] {
        for is_write_answered in [false, true] {
            let mut bank = TestBank::start(1, 1, 3);
            assert_eq!(bank.exhaust_budget(0, 1), 3);
            let (journal, register) = (bank.agents[0].get_journal(), &mut bank.registers[0]);
            register.apply_write(0, journal.plan_register_write(ShardId(0), true).unwrap());
            if is_write_answered {
                journal.record_register(ShardId(0), register.clone());
            }
            assert_eq!(journal.plan_register_write(ShardId(0), false), None);
            let mut heir = SiblingRegister::default();
            heir.absorb_register(register, ShardId(0));
            heir.rows.get_mut(&0).unwrap().sequence += added_sequence;
            journal.add_shards([ShardId(1)]);
            journal.record_register(ShardId(1), heir);
            journal.sync_rows().unwrap();
            assert_eq!(bank.agents[0].export_lines().1.len(), expected_gap_count);
        }
    }
}

#[test]
fn race_with_two_recovery_ids_grants_a_later_attempt_at_most_once() {
    let mut bank = TestBank::start(2, 1, 1);
    assert!(bank.request_contribution(0, build_query(1, 1)));
    bank.settle();
    let tickets = [0, 1].map(|index| {
        let mut query = build_query(1, 1);
        (query.request.attempt, query.request.recovery_id) = (1, 1 + index as u64);
        (
            index,
            bank.agents[index].charge_query(query).unwrap().unwrap(),
        )
    });
    bank.settle();
    let releases = tickets.map(|(index, ticket)| {
        bank.agents[index]
            .get_journal()
            .decide_release(&ticket)
            .unwrap()
    });
    assert_ne!(releases, [Release::Granted; 2]);
}

/// Stages `query` at agent 0, and gives agent 1 a request unless that must await the sync. Returns whether it has.
fn send_unsynced_charge(bank: &mut TestBank, query: Query) -> bool {
    let [first, second] = &mut bank.agents[..] else {
        panic!("expected two agents");
    };
    let (first, second) = (first.get_journal(), second.get_journal());
    let ticket = first
        .stage_check(&[build_row(query)])
        .unwrap()
        .unwrap()
        .remove(0);
    let (request, pending) = first.start_exchange(1).unwrap();
    if pending.must_await_sync {
        return false;
    }
    let response = second.answer_exchange(0, request).unwrap();
    second.sync_rows().unwrap();
    assert!(first.finish_exchange(pending, response).unwrap());
    assert_eq!(first.decide_release(&ticket).unwrap(), Release::Granted);
    true
}

#[test]
fn sibling_confirms_a_charge_before_its_agent_has_synced_it() {
    let mut bank = TestBank::start(2, 1, 3);
    assert!(bank.request_contribution(0, build_query(2, 1)));
    assert!(send_unsynced_charge(&mut bank, build_query(1, 1)));
    let _sync = bank.agents[0].get_journal().start_sync().unwrap();
    assert!(send_unsynced_charge(&mut bank, build_query(1, 2)));
    bank.agents[0].journal = None;
    assert_eq!(bank.exhaust_budget(1, 1), 1);
}

#[test]
fn charge_that_only_the_sibling_has_after_a_crash_refunds_no_later_one() {
    for is_retry in [false, true] {
        let mut bank = TestBank::start(2, 1, 1);
        assert!(bank.request_contribution(0, build_query(if is_retry { 1 } else { 2 }, 1)));
        send_unsynced_charge(&mut bank, build_retry(1, 1, 1));
        bank.restart_agent(0);
        let register = bank.registers[0].clone();
        (bank.agents[0].get_journal()).record_register(ShardId(0), register);
        // The contribution with this deadline is the one that opens a verdict.
        let query = build_retry(1, 1, 2);
        let used_deadline = query.request.deadline;
        bank.agents[0].charge_query(query).unwrap();
        bank.settle();
        for charge in bank.agents[1].list_refundable_charges(1) {
            if charge.get_last_deadline() < used_deadline {
                bank.agents[1].refund_charge(1, &charge);
            }
        }
        bank.settle();
        assert_eq!([0, 1].map(|index| bank.exhaust_budget(index, 1)), [0, 0]);
    }
}

#[test]
fn charge_that_waits_through_the_loss_of_an_exhausted_budget_is_refused() {
    for has_retry in [false, true] {
        let mut bank = TestBank::start(2, 1, 2);
        let tickets = Vec::from_iter(
            (0..=u8::from(has_retry))
                .flat_map(|_| bank.agents[1].charge_query(build_query(1, 1)).unwrap()),
        );
        let journal = bank.agents[1].journal.take();
        assert_eq!(bank.exhaust_budget(0, 1), 2);
        bank.damage_journal(0);
        bank.restart_agent(0);
        bank.agents[1].journal = journal;
        bank.settle();
        for ticket in tickets {
            let release = bank.agents[1]
                .get_journal()
                .decide_release(&ticket)
                .unwrap();
            assert_eq!(release, Release::Exhausted, "has_retry = {has_retry}");
        }
    }
}

#[test]
fn register_write_awaits_the_end_of_a_catch_up_and_no_charge() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.damage_journal(0);
    bank.restart_agent(0);
    bank.exchange_journals(0, 1);
    let journal = bank.agents[0].get_journal();
    journal.sync_rows().unwrap();
    assert_eq!(journal.plan_register_write(ShardId(0), true), None);
    // The register bounds the loss, which ends the catch-up.
    journal.record_register(ShardId(0), bank.registers[0].clone());
    for expected in [true, false] {
        let row = build_row(build_query(1, 1 + u32::from(expected)));
        journal.stage_check(&[row]).unwrap().unwrap();
        assert_eq!(journal.has_unsynced_state(), expected);
        let sync = journal.start_sync().unwrap().unwrap();
        assert_eq!(journal.has_unsynced_state(), expected);
        journal.finish_sync(sync.wait_for_disk()).unwrap();
        assert!(!journal.has_unsynced_state());
    }
}

/// Returns a query about borrower 1, whose key differs between the values of `format_hash`.
fn build_revised_query(format_hash: u32, job: u32) -> Query {
    let mut query = build_query(1, job);
    (query.keys.key, query.keys.format_hash) = (build_key(100 + format_hash), Some(format_hash));
    query
}

impl TestBank {
    /// Returns how many of 4 new jobs under `format_hash` the agent with `index` contributes to.
    fn exhaust_revised_budget(&mut self, index: usize, format_hash: u32) -> usize {
        let request_contribution = |_: &usize| {
            self.job_count += 1;
            self.request_contribution(index, build_revised_query(format_hash, self.job_count))
        };
        (0..4).filter(request_contribution).count()
    }
}

#[test]
fn fence_covers_the_borrower_after_a_change_of_its_key() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[0].journal = None;
    assert_eq!(bank.exhaust_revised_budget(1, 1), 3);
    bank.agents[1].journal = None;
    bank.restart_agent(0);
    bank.settle();
    assert_eq!(bank.exhaust_revised_budget(0, 2), 0);
    assert_eq!(bank.exhaust_budget(0, 2), 2);
}

#[test]
fn change_of_a_key_restores_no_share() {
    let mut bank = TestBank::start(2, 2, 3);
    (bank.running_shard_count, bank.isolated_agents) = (1, vec![0]);
    let counts = [(0, 1), (1, 1), (0, 2), (1, 2)]
        .map(|(index, format_hash)| bank.exhaust_revised_budget(index, format_hash));
    assert_eq!(counts, [2, 1, 0, 0]);
}

/// Returns how many of 6 concurrent jobs two agents with different keys grant.
fn race_under_two_formats(mut bank: TestBank) -> usize {
    let tickets = [0, 1, 2, 3, 4, 5].map(|job| {
        let (index, query) = (job as usize % 2, build_revised_query(job % 2, job));
        (
            index,
            bank.agents[index].charge_query(query).unwrap().unwrap(),
        )
    });
    bank.settle();
    let granted_tickets = tickets.iter().filter(|(index, ticket)| {
        let release = bank.agents[*index].get_journal().decide_release(ticket);
        release.unwrap() == Release::Granted
    });
    granted_tickets.count()
}

#[test]
fn concurrent_jobs_at_siblings_with_different_keys_share_one_budget() {
    assert_eq!(race_under_two_formats(TestBank::start(2, 1, 3)), 3);
}

/// See `journal/bugs/changed-budget-key-voids-fence.md`.
#[test]
#[should_panic(expected = "BUDGET2: the siblings have exceeded the budget")]
fn concurrent_jobs_beside_a_similar_id_share_one_budget() {
    let (mut bank, mut query) = (TestBank::start(2, 1, 3), build_revised_query(0, 9));
    query.keys.key = build_key(7);
    assert!(bank.request_contribution(0, query));
    bank.agents
        .iter_mut()
        .for_each(|agent| agent.advance_time(UNIT_MS));
    assert!(
        race_under_two_formats(bank) <= 3,
        "BUDGET2: the siblings have exceeded the budget"
    );
}

/// Returns the grants of a budget of 6 at two agents that charge alone, under different keys, and then together.
fn count_grants_around_a_change_of_the_key(has_similar_id: bool) -> usize {
    let (mut bank, mut query) = (TestBank::start(2, 1, 6), build_revised_query(0, 99));
    if has_similar_id {
        query.keys.key = build_key(7);
        assert!(bank.request_contribution(0, query));
        bank.settle();
    }
    bank.agents[1].journal = None;
    let first_count = (90..93)
        .filter(|&job| bank.request_contribution(0, build_revised_query(0, job)))
        .count();
    bank.agents[0].journal = None;
    bank.restart_agent(1);
    bank.settle();
    let second_count = bank.exhaust_revised_budget(1, 1);
    bank.restart_agent(0);
    bank.settle();
    first_count
        + second_count
        + bank.exhaust_revised_budget(0, 1)
        + bank.exhaust_revised_budget(1, 1)
}

/// See `journal/bugs/changed-budget-key-voids-fence.md`.
#[test]
#[should_panic(expected = "BUDGET2: the shares were not added")]
fn shares_under_two_keys_are_added_beside_a_similar_id() {
    assert_eq!(count_grants_around_a_change_of_the_key(false), 6);
    let count = count_grants_around_a_change_of_the_key(true);
    assert!(count <= 6, "BUDGET2: the shares were not added: {count}");
}

#[test]
fn job_at_siblings_with_different_keys_costs_one_unit() {
    let mut bank = TestBank::start(2, 1, 3);
    for (job, index) in [1, 2].into_iter().flat_map(|job| [(job, 0), (job, 1)]) {
        assert!(bank.request_contribution(index, build_revised_query(index as u32, job)));
    }
    assert_eq!(bank.exhaust_revised_budget(0, 0), 1);
}

#[test]
fn borrowers_with_one_reduced_key_keep_separate_charges_after_a_revision() {
    let mut agent = TestAgent::start();
    let build_query = |borrower, format_hash, job| {
        let mut query = build_revised_query(format_hash, job);
        query.keys.key = build_key(borrower);
        query
    };
    for borrower in [7, 8] {
        agent
            .charge_query(build_query(borrower, 1, borrower))
            .unwrap();
    }
    for borrower in [7, 8] {
        assert_eq!(agent.exhaust_budget_of(build_query(borrower, 2, 0)), 2);
    }
}

/// See `journal/bugs/retirement-reports-false-audit-gap.md`.
#[test]
#[should_panic(expected = "KL7: the export names no gap")]
fn rollback_that_only_an_heir_shows_outlasts_its_import() {
    let mut bank = TestBank::start(1, 2, 3);
    let (backup, retired) = (bank.agents[0].create_backup(), bank.registers[0].clone());
    assert!(bank.request_contribution(0, build_query(1, 1)));
    bank.settle();
    // The agent has not reached shard 0 since the backup, and does not reach shard 1 until its import.
    (bank.registers[0], bank.running_shard_count) = (retired, 1);
    bank.agents[0].restore_backup(&backup);
    bank.restart_agent(0);
    assert_eq!(bank.exhaust_budget(0, 2), 3);
    bank.settle();
    let mut heir = bank.registers[1].clone();
    heir.absorb_register(&bank.registers[0], ShardId(0));
    let journal = bank.agents[0].get_journal();
    journal.record_register(ShardId(1), heir);
    journal.sync_rows().unwrap();
    assert!(
        !bank.agents[0].export_lines().1.is_empty(),
        "KL7: the export names no gap"
    );
}

/// See `journal/bugs/lost-charges-refuse-unused-budgets.md`.
#[test]
#[should_panic(expected = "KH5: an unused budget has 0 units")]
fn damaged_journal_of_a_sole_agent_leaves_unused_budgets() {
    let mut bank = TestBank::start(1, 1, 3);
    assert_eq!(bank.exhaust_budget(0, 1), 3);
    bank.damage_journal(0);
    bank.restart_agent(0);
    bank.settle();
    assert_eq!(bank.exhaust_budget(0, 1), 0);
    let count = bank.exhaust_budget(0, 2);
    assert!(count == 3, "KH5: an unused budget has {count} units");
}

/// See `journal/bugs/lost-charges-refuse-unused-budgets.md`.
#[test]
#[should_panic(expected = "KD20: an unused budget has 2 units")]
fn agent_has_the_whole_budget_while_its_sibling_and_a_shard_are_down() {
    let mut bank = TestBank::start(2, 2, 3);
    (bank.running_shard_count, bank.agents[1].journal) = (1, None);
    let count = bank.exhaust_budget(0, 1);
    assert!(count == 3, "KD20: an unused budget has {count} units");
}

#[test]
fn fence_covers_no_other_borrower_with_the_same_reduced_key() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[0].journal = None;
    assert_eq!(bank.exhaust_revised_budget(1, 1), 3);
    bank.agents[1].journal = None;
    bank.restart_agent(0);
    bank.settle();
    // The second key equals the reduced one.
    for borrower in [7, 1] {
        let mut query = build_revised_query(1, borrower);
        query.keys.key = build_key(borrower);
        assert!(bank.request_contribution(0, query), "{borrower}");
    }
    assert_eq!(bank.exhaust_revised_budget(0, 1), 0);
}

#[test]
fn borrower_with_the_reduced_key_of_a_fenced_one_gets_its_own_fence() {
    let mut bank = TestBank::start(2, 1, 3);
    let count_grants = |bank: &mut TestBank, index: usize| {
        let request_contribution = |job: &u32| {
            let mut query = build_revised_query(1, 10 * index as u32 + job);
            query.keys.key = build_key(7);
            bank.request_contribution(index, query)
        };
        (0..4).filter(request_contribution).count()
    };
    bank.agents[0].journal = None;
    assert_eq!(bank.exhaust_revised_budget(1, 1), 3);
    assert_eq!(count_grants(&mut bank, 1), 3);
    bank.agents[1].journal = None;
    bank.restart_agent(0);
    bank.settle();
    assert_eq!(count_grants(&mut bank, 0), 0);
}

/// Returns a bank whose agent 1 is down, and has fenced agent 0 under 28eb9ef9 for the key of format 1.
fn start_bank_with_former_fence() -> TestBank {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[0].journal = None;
    assert_eq!(bank.exhaust_revised_budget(1, 1), 3);
    bank.agents[1].journal = None;
    // That release had only the budget's key, in half as many bytes.
    let former_key = build_revised_query(1, 0).keys.key;
    let mut filter = KeyFilter::default();
    filter.insert(&former_key, 0);
    let bytes = (0..1024).map(|index| filter.0[index] | filter.0[index + 1024]);
    bank.registers[0].rows.get_mut(&1).unwrap().fenced_keys = KeyFilter(bytes.collect());
    bank.restart_agent(0);
    bank.settle();
    bank
}

#[test]
fn fence_of_release_28eb9ef9_covers_the_borrower_after_an_added_template() {
    let mut bank = start_bank_with_former_fence();
    let mut query = build_revised_query(2, 1);
    query.keys.inherited_keys = vec![build_revised_query(1, 0).keys.key];
    assert!(!bank.request_contribution(0, query));
    assert_eq!(bank.exhaust_budget(0, 2), 2);
}

#[test]
fn fence_of_release_28eb9ef9_covers_the_borrower_after_a_replaced_template() {
    let mut bank = start_bank_with_former_fence();
    let mut query = build_revised_query(2, 1);
    query.keys.replaced_keys = vec![build_revised_query(1, 0).keys.key];
    assert!(!bank.request_contribution(0, query));
    assert_eq!(bank.exhaust_budget(0, 2), 2);
}

#[test]
#[should_panic(expected = "the fence of 28eb9ef9 is void")]
fn fence_of_release_28eb9ef9_covers_the_borrower_after_an_unrecorded_template() {
    let mut bank = start_bank_with_former_fence();
    assert_eq!(bank.exhaust_revised_budget(0, 1), 0);
    let grant_count = bank.exhaust_revised_budget(0, 2);
    assert_eq!(grant_count, 0, "the fence of 28eb9ef9 is void");
}

#[test]
fn later_fence_beside_one_of_release_28eb9ef9_covers_no_similar_id() {
    let mut bank = TestBank::start(2, 1, 3);
    bank.agents[0].journal = None;
    assert_eq!(bank.exhaust_revised_budget(1, 1), 3);
    bank.agents[1].journal = None;
    let row = bank.registers[0].rows.get_mut(&1).unwrap();
    row.fenced_keys.add_filter(&KeyFilter(vec![0; 1024]));
    bank.restart_agent(0);
    bank.settle();
    let mut query = build_revised_query(1, 7);
    query.keys.key = build_key(7);
    assert!(bank.request_contribution(0, query));
    assert_eq!(bank.exhaust_revised_budget(0, 1), 0);
}
