//! Two agents of one bank vote within one budget.

use std::time::Duration;

use bulwark_journal::timing::RELEASE_TIMEOUT;
use bulwark_messages::agent_api::ContributionFailureReason::LedgerUnavailable;
use bulwark_types::sibling_register::SiblingRegister;
use tokio::time::{Instant, sleep};

use crate::support::{Answer::*, *};

const ROUND_TRIP: Duration = Duration::from_millis(10);

struct TestBank {
    agents: [TestAgent; 2],
    register: SiblingRegister,
    are_agents_connected: bool,
    is_shard_running: bool,
}

impl TestBank {
    async fn start() -> Self {
        let mut bank = Self {
            agents: [0, 1].map(|index| TestAgent::start_sibling(index, 2)),
            register: SiblingRegister::default(),
            are_agents_connected: true,
            is_shard_running: true,
        };
        bank.run_tasks_during(async |_| sleep(10 * ROUND_TRIP).await)
            .await;
        bank
    }

    /// Lets each agent make one call to its sibling and one to the shard in each `ROUND_TRIP`.
    async fn run_tasks_during<T>(
        &mut self,
        run_requests: impl AsyncFnOnce(&[TestAgent; 2]) -> T,
    ) -> T {
        let tasks = async {
            loop {
                sleep(ROUND_TRIP).await;
                for (index, other_index) in [(0, 1), (1, 0)] {
                    let [agent, other] =
                        [index, other_index].map(|index: u8| &self.agents[usize::from(index)]);
                    let journal = &mut *agent.journal.borrow_mut();
                    if self.are_agents_connected {
                        let (request, pending) = journal.start_exchange(other_index).unwrap();
                        let response = other.journal.borrow_mut().answer_exchange(index, request);
                        journal.finish_exchange(pending, response.unwrap()).unwrap();
                    }
                    journal.set_responsive(other_index, self.are_agents_connected);
                    if self.is_shard_running {
                        if let Some(write) = journal.plan_register_write(SHARD, false) {
                            self.register.apply_write(index, write);
                        }
                        journal.record_register(SHARD, self.register.clone());
                    }
                    agent.contributor.signals.state_changed.send_replace(());
                }
            }
        };
        tokio::select! {
            biased;
            output = run_requests(&self.agents) => output,
            output = tasks => output,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batch_needs_one_exchange_and_a_row_that_loses_a_race_leaves_the_input() {
    let mut bank = TestBank::start().await;
    let start = Instant::now();
    let run_requests = async |[first, second]: &[TestAgent; 2]| {
        let checks = [(1, 1), (1, 2), (1, 3), (1, 4), (2, 5)]
            .map(|(borrower, job)| first.build_check(borrower, job));
        tokio::join!(
            first.collect_rows(&checks[..2]),
            second.collect_rows(&checks[2..])
        )
    };
    assert_eq!(
        bank.run_tasks_during(run_requests).await,
        (
            vec![Contributed; 2],
            vec![Contributed, EXHAUSTED, Contributed]
        )
    );
    assert_eq!(start.elapsed(), ROUND_TRIP + SYNC_TIME);
    assert_eq!(
        bank.agents[1].list_audit_outcomes()[3..],
        ["budget_exhausted"]
    );
}

#[tokio::test(start_paused = true)]
async fn either_agent_collects_a_charged_job_again_beyond_the_limit() {
    let run_requests = async |[first, second]: &[TestAgent; 2]| {
        let checks = first.exhaust_budget(1, 1).await;
        for agent in [second, first] {
            assert_eq!(
                agent.collect_rows(&[checks[0].with_attempt(1)]).await,
                [Contributed]
            );
            assert_eq!(
                agent
                    .collect_rows(&[checks[1], agent.build_check(1, 4)])
                    .await,
                [Contributed, EXHAUSTED]
            );
        }
    };
    TestBank::start().await.run_tasks_during(run_requests).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_row_beyond_the_share_waits_for_the_fence() {
    let mut bank = TestBank::start().await;
    bank.are_agents_connected = false;
    let run_requests = async |[_, agent]: &[TestAgent; 2]| {
        let checks = [1, 2, 3, 4].map(|job| agent.build_check(1, job));
        assert_eq!(
            agent.collect_rows(&checks[..2]).await,
            [Contributed, Deferred]
        );
        assert_eq!(
            agent.collect_deferred_rows(&checks[2..3]).await,
            [Contributed]
        );
        assert_eq!(
            agent.collect_rows(&[checks[3], checks[1]]).await,
            [Contributed, EXHAUSTED]
        );
    };
    bank.run_tasks_during(run_requests).await;
}

#[tokio::test(start_paused = true)]
async fn agent_without_its_sibling_and_the_shard_votes_for_no_charged_row() {
    let mut bank = TestBank::start().await;
    (bank.are_agents_connected, bank.is_shard_running) = (false, false);
    let start = Instant::now();
    let answers = bank
        .run_tasks_during(async |[agent, _]| agent.collect_rows(&[agent.build_check(1, 1)]).await);
    assert_eq!(
        (answers.await, start.elapsed()),
        (
            vec![Refused(LedgerUnavailable)],
            RELEASE_TIMEOUT + 2 * SYNC_TIME
        )
    );
    bank.are_agents_connected = true;
    bank.run_tasks_during(async |_| sleep(5 * ROUND_TRIP).await)
        .await;
    bank.run_tasks_during(async |[_, agent]| agent.exhaust_budget(1, 10).await)
        .await;
}

#[tokio::test(start_paused = true)]
async fn joint_check_that_loses_a_race_for_one_budget_keeps_no_unit_of_the_other() {
    let run_requests = async |[first, second]: &[TestAgent; 2]| {
        let checks = [1, 2, 3].map(|job| first.build_check(1, job));
        let joint_checks = [4, 5].map(|job| first.build_check(2, job).with_co_borrower(1));
        assert_eq!(
            tokio::join!(
                first.collect_rows(&checks),
                second.collect_rows(&joint_checks)
            ),
            (
                vec![Contributed, Contributed, EXHAUSTED],
                vec![Contributed, EXHAUSTED]
            )
        );
        let checks = [6, 7, 8].map(|job| first.build_check(2, job));
        assert_eq!(
            second.collect_rows(&checks).await,
            [Contributed, Contributed, EXHAUSTED]
        );
    };
    TestBank::start().await.run_tasks_during(run_requests).await;
}

#[tokio::test(start_paused = true)]
async fn agents_share_the_budget_on_the_grid_and_a_detached_one_has_its_part() {
    let mut bank = TestBank::start().await;
    let build_checks = |agent: &TestAgent, borrower, jobs: std::ops::Range<u8>| {
        Vec::from_iter(jobs.map(|job| agent.build_check(borrower, job).with_grid()))
    };
    let answers = bank.run_tasks_during(async |[first, second]| {
        let checks = build_checks(first, 1, 0..30);
        let answers = tokio::join!(
            first.collect_rows(&checks[..15]),
            second.collect_rows(&checks[15..])
        );
        [answers.0, answers.1].concat()
    });
    assert_eq!(
        answers
            .await
            .iter()
            .filter(|&&answer| answer == Contributed)
            .count(),
        24
    );
    bank.are_agents_connected = false;
    let answers = bank.run_tasks_during(async |[_, agent]| {
        agent.collect_rows(&build_checks(agent, 2, 0..9)).await
    });
    assert_eq!(answers.await, [&[Contributed; 8][..], &[Deferred]].concat());
}
