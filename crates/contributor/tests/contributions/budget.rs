//! One unit buys one verdict.

use bulwark_messages::{
    agent_api::ContributionFailureReason::LedgerUnavailable, ledger_api::ContributionUse::*,
};
use bulwark_types::ids::{BankId, ShardId};
use tokio::time::{Instant, sleep};

use crate::support::{Answer::*, *};

#[tokio::test(start_paused = true)]
async fn budget_belongs_to_a_submitter_and_a_borrower_in_any_spelling() {
    let (agent, start) = (TestAgent::start(), Instant::now());
    let checks = Vec::from_iter((0..12).map(|job| agent.build_check(1, job)));
    let request = agent.build_request(&checks, |index, row, ids| {
        row.submitter = BankId(index as u16 / 4);
        ids.fill(["b-1", "B-1"][index % 2].into());
    });
    let limited = [Contributed, Contributed, Contributed, EXHAUSTED];
    assert_eq!(
        agent.request_answers(&checks, &request).await,
        [[Contributed; 4], limited, limited].concat()
    );
    assert_eq!(start.elapsed(), SYNC_TIME);
    assert_eq!(
        agent.list_audit_outcomes()[6..9],
        ["contributed", "budget_exhausted", "contributed"]
    );
}

#[tokio::test(start_paused = true)]
async fn retries_cost_neither_a_unit_nor_a_call_until_the_ledger_may_have_forgotten_the_job() {
    let mut agent = TestAgent::start();
    for (has_forgotten, expected_count) in [(false, 10), (true, 2)] {
        let (start, mut answers) = (Instant::now(), Vec::new());
        for _ in 0..10 {
            if has_forgotten {
                agent.complete_since = agent.get_time();
            }
            answers.extend(agent.collect_rows(&[agent.build_check(1, 1)]).await);
        }
        let mut expected = [EXHAUSTED; 10];
        expected[..expected_count].fill(Contributed);
        assert_eq!(
            (answers, start.elapsed()),
            (expected.into(), 10 * SYNC_TIME)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn each_attempt_costs_one_unit_however_often_it_is_collected() {
    let agent = TestAgent::start();
    let check = agent.build_check(1, 1);
    for attempt in [0, 0, 1, 1, 0] {
        assert_eq!(
            agent.collect_rows(&[check.with_attempt(attempt)]).await,
            [Contributed]
        );
    }
    let checks = [2, 3].map(|job| agent.build_check(1, job));
    assert_eq!(agent.collect_rows(&checks).await, [Contributed, EXHAUSTED]);
}

#[tokio::test(start_paused = true)]
async fn same_row_costs_another_unit_after_each_recovery() {
    let mut agent = TestAgent::start();
    let check = agent.build_check(1, 1);
    for expected in [Contributed, Contributed, Contributed, EXHAUSTED] {
        agent.recovery_id += 1;
        assert_eq!(agent.collect_rows(&[check]).await, [expected]);
    }
    // Each of the three charges permits one second attempt.
    for expected in [Contributed, Contributed, Contributed, EXHAUSTED] {
        agent.recovery_id += 1;
        assert_eq!(
            agent.collect_rows(&[check.with_attempt(1)]).await,
            [expected]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn job_that_a_recovery_keeps_exceeds_the_limit_once_for_each_attempt() {
    let mut agent = TestAgent::start();
    let [.., last] = agent.exhaust_budget(1, 1).await;
    let first_id = agent.recovery_id;
    for (recovery_count, attempt, expected) in [
        (1, 0, EXHAUSTED),
        (1, 1, Contributed),
        (0, 1, EXHAUSTED),
        (2, 1, EXHAUSTED),
        (2, 2, Contributed),
        (1, 2, EXHAUSTED),
    ] {
        agent.recovery_id = first_id + recovery_count;
        let answers = agent.collect_rows(&[last.with_attempt(attempt)]).await;
        assert_eq!(
            answers,
            [expected],
            "attempt {attempt} after {recovery_count} recoveries"
        );
    }
}

/// The recovery has interrupted the collection, so the log does not show the vote for attempt 1.
/// See `journal/bugs/kept-job-is-charged-as-new-query.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "kept-job-is-charged-as-new-query: the repeated attempt is refused")]
async fn job_that_a_recovery_keeps_can_repeat_an_attempt_that_was_never_leased() {
    let mut agent = TestAgent::start();
    let [.., last] = agent.exhaust_budget(1, 1).await;
    let checks = [last.with_attempt(1)];
    assert_eq!(agent.collect_rows(&checks).await, [Contributed]);
    agent.recovery_id += 1;
    let answers = agent.collect_rows(&checks).await;
    assert!(
        answers != [EXHAUSTED],
        "kept-job-is-charged-as-new-query: the repeated attempt is refused"
    );
    assert_eq!(answers, [Contributed]);
}

#[tokio::test(start_paused = true)]
async fn only_a_charged_job_exceeds_the_limit_and_the_excess_delays_later_units() {
    let mut agent = TestAgent::start();
    let [first, ..] = agent.exhaust_budget(1, 1).await;
    let uncharged_checks = [agent.build_check(1, 4), agent.build_check(1, 1)];
    assert_eq!(
        agent
            .collect_rows(&uncharged_checks.map(|check| check.with_attempt(1)))
            .await,
        [EXHAUSTED; 2]
    );
    assert_eq!(
        agent
            .collect_rows(&[1, 2].map(|attempt| first.with_attempt(attempt)))
            .await,
        [Contributed; 2]
    );
    agent.uses = [(1, 0), (1, 1), (1, 2), (2, 0), (3, 0)]
        .map(|key| (key, PossiblyUsed))
        .into();
    for expected in [EXHAUSTED, EXHAUSTED, Contributed] {
        sleep(UNIT_TIME).await;
        assert_eq!(
            agent
                .collect_deferred_rows(&[agent.build_check(1, 5)])
                .await,
            [expected]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_proof_that_an_attempt_was_never_leased_returns_its_unit() {
    let mut agent = TestAgent::start();
    let checks = [(1, 0), (1, 1), (2, 0)]
        .map(|(job, attempt)| agent.build_check(1, job).with_attempt(attempt));
    assert_eq!(agent.collect_rows(&checks).await, [Contributed; 3]);
    sleep(TIMEOUT).await;
    // The ledger is asked only about jobs past their deadlines, and only until it has decided.
    for (job, uses, expected) in [
        (
            5,
            vec![((1, 0), PossiblyUsed), ((1, 1), Pending), ((2, 0), Pending)],
            EXHAUSTED,
        ),
        (5, vec![((1, 1), Unused), ((2, 0), Pending)], Contributed),
        (6, vec![((2, 0), PossiblyUsed)], EXHAUSTED),
        (6, vec![], EXHAUSTED),
    ] {
        agent.uses = uses.into_iter().collect();
        assert_eq!(
            agent
                .collect_deferred_rows(&[agent.build_check(1, job)])
                .await,
            [expected]
        );
        let spans = agent.asked_spans.take();
        assert_eq!(spans.len(), agent.uses.len());
        assert!(
            spans
                .iter()
                .all(|span| span.last_deadline == checks[0].deadline)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn unit_returns_before_its_deadline_if_any_other_shard_can_have_taken_its_key() {
    let mut agent = TestAgent::start();
    let topology = &mut agent.cluster.topology;
    (topology.shards).insert(ShardId(1), topology.shards[&SHARD].clone());
    // No job of this test has the last slot.
    topology.shard_table.resize(256, SHARD);
    topology.shard_table[255] = ShardId(1);
    agent.exhaust_budget(1, 1).await;
    agent.uses = [((1, 0), Pending), ((2, 0), Pending), ((3, 0), Unused)].into();
    let checks = [agent.build_check(1, 4)];
    assert_eq!(agent.collect_deferred_rows(&checks).await, [Contributed]);
}

#[tokio::test(start_paused = true)]
async fn no_unit_returns_once_the_ledger_may_have_forgotten_its_job() {
    let mut agent = TestAgent::start();
    agent.exhaust_budget(1, 1).await;
    sleep(TIMEOUT).await;
    agent.uses = [1, 2, 3].map(|job| ((job, 0), Unused)).into();
    agent.complete_since = agent.get_time();
    assert_eq!(
        agent
            .collect_deferred_rows(&[agent.build_check(1, 4)])
            .await,
        [EXHAUSTED]
    );
}

#[tokio::test(start_paused = true)]
async fn refund_delays_neither_a_new_row_nor_another_refund_nor_the_heartbeats() {
    let mut agent = TestAgent::start();
    for borrower in [1, 2, 3] {
        agent.exhaust_budget(borrower.into(), 10 * borrower).await;
    }
    sleep(TIMEOUT).await;
    agent.uses = (20..33).map(|job| ((job, 0), Unused)).collect();
    let checks = [1, 2, 3, 4].map(|number| agent.build_check(number.into(), number));
    let start = Instant::now();
    assert_eq!(
        agent.collect_rows(&checks).await,
        [Deferred, Deferred, Deferred, Contributed]
    );
    assert_eq!(start.elapsed(), SYNC_TIME);
    assert_eq!(
        agent.collect_deferred_rows(&checks[..3]).await,
        [Deferred, Contributed, Contributed]
    );
    assert!(start.elapsed() < 3 * LEDGER_ROUND_TRIP);
    let measure_delay = async {
        sleep(LEDGER_TIMEOUT / 2).await;
        agent.contributor.delay_meter.get_delay_ms(Instant::now())
    };
    assert_eq!(
        tokio::join!(agent.collect_deferred_rows(&checks[..1]), measure_delay),
        (vec![Refused(LedgerUnavailable)], 0)
    );
    assert_eq!(
        agent.list_audit_outcomes()[9..],
        [
            &["deferred", "deferred", "deferred", "contributed"][..],
            &["contributed", "contributed", "deferred"],
            &["ledger_unavailable"]
        ]
        .concat()
    );
}

#[tokio::test(start_paused = true)]
async fn deferred_row_has_its_audit_line_without_a_second_request() {
    let agent = TestAgent::start();
    agent.exhaust_budget(1, 1).await;
    sleep(TIMEOUT).await;
    let check = agent.build_check(1, 4).with_co_borrower(2);
    assert_eq!(agent.collect_rows(&[check]).await, [Deferred]);
    assert_eq!(agent.list_audit_outcomes()[3..], ["deferred"; 2]);
}

#[tokio::test(start_paused = true)]
async fn repeated_refusals_read_no_position_and_a_restored_unit_does() {
    let agent = TestAgent::start();
    agent.exhaust_budget(1, 1).await;
    assert_eq!(
        agent.collect_rows(&[agent.build_check(1, 4)]).await,
        [EXHAUSTED]
    );
    agent.read_borrowers.take();
    for job in 5..8 {
        let checks = [
            agent.build_check(1, job),
            agent.build_check(job.into(), 10 + job).with_co_borrower(1),
            agent.build_check(2, 20 + job),
        ];
        assert_eq!(
            agent.collect_rows(&checks).await,
            [EXHAUSTED, EXHAUSTED, Contributed]
        );
    }
    assert_eq!(agent.read_borrowers.take(), [2; 3]);
    sleep(UNIT_TIME).await;
    let checks = [1, 2].map(|number| agent.build_check(number.into(), 30 + number));
    assert_eq!(agent.collect_rows(&checks).await, [Contributed; 2]);
}

#[tokio::test(start_paused = true)]
async fn borrower_has_one_budget_through_every_change_of_templates() {
    // Each revision has its templates, and the ID under which it is asked. Without any, IDs are free-form.
    type Revision = (&'static [&'static str], &'static str);
    let cases: &[[Revision; 2]] = &[
        [
            (&["b-9{9}"], "b-100000011"),
            (&["b-9{9}", "9{9}"], "b-100000011"),
        ],
        [
            (&["b-9{3}", "cust-9{3}"], "b-123"),
            (&["cust-9{3}"], "cust-123"),
        ],
        [
            (&["9{4}-9{6}"], "0012-000036"),
            (&["#{1,4}-#{1,6}"], "12-36"),
        ],
        [(&["9{10}"], "0012000036"), (&["#{1,4}-#{1,6}"], "12-36")],
        [(&["b-9{3}"], "b-123"), (&["[BC]-9{3}"], "b-123")],
        [(&[], "b-102"), (&["b-9{3}", "9{3}"], "102")],
    ];
    // Siblings with different revisions alternate, as a series of changes does.
    let orders = [[0, 0, 0, 1], [1, 1, 1, 0], [0, 1, 0, 1], [1, 0, 0, 1]];
    for (revisions, order) in itertools::iproduct!(cases, orders) {
        let (mut agent, mut answers) = (TestAgent::start(), Vec::new());
        for (job, index) in (0..).zip(order) {
            let (templates, id) = revisions[index];
            agent.declare_templates(templates);
            let checks = [agent.build_check(0, job)];
            let request = agent.build_request(&checks, |_, _, ids| ids.fill(id.into()));
            let vote = (agent.contributor)
                .seal_positions(&agent, &request.0, &request.1)
                .await;
            answers.push(find_failure(&vote, 0).is_none());
        }
        assert_eq!(
            answers,
            [true, true, true, false],
            "{revisions:?} in the order {order:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn job_that_reaches_agents_with_different_templates_costs_one_unit() {
    let (mut agent, mut answers) = (TestAgent::start(), Vec::new());
    for job in 0..4 {
        let checks = [agent.build_check(1, job)];
        for templates in [&["b-9", "9"][..], &["b-9"]] {
            agent.declare_templates(templates);
            answers.extend(agent.collect_rows(&checks).await);
        }
    }
    assert_eq!(answers[6..], [EXHAUSTED; 2], "the budget is exceeded");
    assert_eq!(
        answers,
        [[Contributed; 6].as_slice(), &[EXHAUSTED; 2]].concat(),
        "BUDGET2: a job has cost two units"
    );
}

/// See `journal/bugs/refund-request-links-jobs.md`.
#[tokio::test(start_paused = true)]
#[should_panic(
    expected = "refund-request-links-jobs: the ledger is asked about one borrower's jobs"
)]
async fn refund_request_does_not_single_out_the_jobs_of_one_borrower() {
    let agent = TestAgent::start();
    agent.exhaust_budget(1, 10).await;
    agent.exhaust_budget(2, 20).await;
    sleep(2 * TIMEOUT).await;
    agent
        .collect_deferred_rows(&[agent.build_check(1, 1)])
        .await;
    assert!(
        agent.asked_spans.borrow().len() != 3,
        "refund-request-links-jobs: the ledger is asked about one borrower's jobs"
    );
}
