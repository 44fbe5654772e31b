//! Checks on the grid get rounded positions and a budget of their own. A refusal says when to retry.

use std::time::Duration;

use bulwark_messages::ledger_api::ContributionUse;
use tokio::time::sleep;

use crate::support::{Answer::*, *};

const GRID_QUERY_COUNT: u8 = 24;

async fn exhaust_grid_budget(agent: &TestAgent, borrower: u64) {
    let checks = Vec::from_iter(
        (0..=GRID_QUERY_COUNT).map(|job| agent.build_check(borrower, 100 + job).with_grid()),
    );
    let mut expected = vec![Contributed; GRID_QUERY_COUNT.into()];
    expected.push(EXHAUSTED);
    assert_eq!(agent.collect_rows(&checks).await, expected);
}

#[tokio::test(start_paused = true)]
async fn neither_budget_takes_from_the_other() {
    let agent = TestAgent::start();
    exhaust_grid_budget(&agent, 1).await;
    agent.exhaust_budget(1, 10).await;
    agent.exhaust_budget(2, 10).await;
    exhaust_grid_budget(&agent, 2).await;
}

#[tokio::test(start_paused = true)]
async fn job_that_paid_on_the_grid_pays_again_for_an_exact_position() {
    let agent = TestAgent::start();
    agent.exhaust_budget(1, 10).await;
    let check = agent.build_check(1, 1);
    let checks = [check.with_grid(), check, check.with_attempt(1)];
    assert_eq!(
        agent.collect_rows(&checks).await,
        [Contributed, EXHAUSTED, EXHAUSTED]
    );
}

#[tokio::test(start_paused = true)]
async fn joint_check_on_the_grid_is_charged_to_the_exact_budgets() {
    let agent = TestAgent::start();
    let checks = [1, 2, 3, 4].map(|job| agent.build_check(1, job).with_co_borrower(2).with_grid());
    assert_eq!(
        agent.collect_rows(&checks).await,
        [Contributed, Contributed, Contributed, EXHAUSTED]
    );
    assert_eq!(
        agent.collect_rows(&[agent.build_check(2, 5)]).await,
        [EXHAUSTED]
    );
    exhaust_grid_budget(&agent, 2).await;
}

#[tokio::test(start_paused = true)]
async fn retry_succeeds_after_its_delay_and_not_earlier() {
    for is_on_grid in [false, true] {
        let mut agent = TestAgent::start();
        agent
            .uses
            .extend((0..=u8::MAX).map(|job| ((job, 0), ContributionUse::PossiblyUsed)));
        agent.exhaust_budget(1, 10).await;
        exhaust_grid_budget(&agent, 1).await;
        let build_check = |job| Check {
            is_on_grid,
            ..agent.build_check(1, job)
        };
        let delay = Duration::from_secs(
            agent
                .fetch_retry_delay(build_check(1))
                .await
                .unwrap()
                .into(),
        );
        assert_eq!(delay, if is_on_grid { UNIT_TIME / 8 } else { UNIT_TIME });
        sleep(delay - Duration::from_secs(2)).await;
        assert_eq!(
            agent.collect_deferred_rows(&[build_check(2)]).await,
            [EXHAUSTED]
        );
        sleep(Duration::from_secs(2)).await;
        assert_eq!(agent.collect_rows(&[build_check(3)]).await, [Contributed]);
    }
}

#[tokio::test(start_paused = true)]
async fn joint_check_waits_for_its_last_budget() {
    let agent = TestAgent::start();
    agent.exhaust_budget(2, 10).await;
    let delay_seconds = agent
        .fetch_retry_delay(agent.build_check(1, 1).with_co_borrower(2))
        .await;
    assert_eq!(delay_seconds, Some(UNIT_TIME.as_secs() as u32));
}

#[tokio::test(start_paused = true)]
async fn exhausted_budget_has_its_retry_delay_during_an_outage() {
    let mut agent = TestAgent::start();
    agent.exhaust_budget(2, 10).await;
    agent.readers_result = Err(bulwark_contributor::Refusal::LedgerUnavailable);
    for check in [
        agent.build_check(2, 1),
        agent.build_check(1, 2).with_co_borrower(2),
    ] {
        let delay_seconds = agent.fetch_retry_delay(check).await;
        assert_eq!(delay_seconds, Some(UNIT_TIME.as_secs() as u32));
    }
}
