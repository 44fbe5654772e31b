//! Each row has its own answer, and changes no other row's.

use bulwark_contributor::{JournalUnavailable, Refusal};
use bulwark_messages::{agent_api::ContributionFailureReason::*, batch_api::RowFailure};
use bulwark_types::{
    batch::{BatchRow, WrappedKey},
    ids::{BankId, GroupId, ShardId},
};
use tokio::time::{Instant, sleep};

use crate::support::{Answer::*, *};

#[tokio::test(start_paused = true)]
async fn input_leaves_before_the_sync_and_the_vote_after_it_whatever_the_book_has() {
    let agent = TestAgent::start();
    for borrowers in [[0; 4], [1, 2, 3, 4], [99, 5, 0, 6]] {
        let checks = [0, 1, 2, 3].map(|index| agent.build_check(borrowers[index], index as u8));
        let request = agent.build_request(&checks, |index, row, _| {
            row.submitter = BankId(index as u16 + 1)
        });
        let (start, lookup_count) = (Instant::now(), agent.lookup_count.get());
        assert_eq!(
            agent.request_answers(&checks, &request).await,
            [Contributed; 4]
        );
        assert_eq!(
            (start.elapsed(), agent.lookup_count.get()),
            (SYNC_TIME, lookup_count + 1)
        );
        let times = agent.sent_inputs.take().into_iter().map(|(time, ..)| time);
        assert_eq!(Vec::from_iter(times), [start; 3]);
    }
    assert_eq!(agent.list_audit_outcomes(), ["contributed"; 12]);
}

#[tokio::test(start_paused = true)]
async fn invalid_row_is_refused_and_recorded_and_delays_no_other() {
    type Edit = fn(&mut BatchRow, &mut [String; 2]);
    let cases: [(Edit, _, &str); 9] = [
        (
            |_, ids| ids[1] = "b-7".into(),
            InvalidRequest,
            "borrower_commitment",
        ),
        (
            |_, ids| ids[1] = "B-2".into(),
            InvalidRequest,
            "borrower_commitment",
        ),
        (
            |_, ids| ids.fill("b-2\n".into()),
            InvalidRequest,
            "control character",
        ),
        (
            |row, _| row.policy_index = 1,
            PolicyNotApproved,
            "not approved",
        ),
        (
            |row, _| row.deadline.0 -= 3001,
            DeadlinePassed,
            "deadline has passed",
        ),
        (
            |row, _| row.deadline.0 += 24 * 3600 * 1000,
            InvalidRequest,
            "longest timeout",
        ),
        (
            |row, _| row.named_contributors = Some(vec![BankId(1)]),
            InvalidRequest,
            "not one of the job's contributors",
        ),
        (
            |row, _| row.named_contributors = Some(vec![BANK; 2]),
            InvalidRequest,
            "repeated",
        ),
        (
            |row, _| row.attempt = 3,
            InvalidRequest,
            "too many attempts",
        ),
    ];
    for (edit_row, reason, detail) in cases {
        let (agent, start) = (TestAgent::start(), Instant::now());
        let checks = [1, 2, 3].map(|number| agent.build_check(number.into(), number));
        let request = agent.build_request(&checks, |index, row, ids| {
            if index == 1 {
                edit_row(row, ids);
            }
        });
        let vote = agent.request_vote(&checks, &request).await;
        let [(rows, RowFailure::Refused(failure))] = &vote.failures[..] else {
            panic!("{detail}: {vote:?}");
        };
        assert_eq!(
            (rows.0, failure.reason, start.elapsed()),
            (0b10, reason, SYNC_TIME)
        );
        assert!(failure.detail.contains(detail), "{failure:?}");
        assert_eq!(
            agent.list_audit_outcomes(),
            ["contributed", reason.as_str(), "contributed"]
        );
        agent.exhaust_budget(2, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn row_with_another_submitter_than_its_ciphertext_gets_no_position() {
    let agent = TestAgent::start();
    let checks = [1, 2, 3, 4, 5].map(|job| agent.build_check(1, job));
    let mut request = agent.build_request(&checks, |_, _, _| {});
    request.0.header.rows[0].submitter = BankId(2);
    request.0.header.rows[1].submitter = BANK;
    request.1[2] = WrappedKey::ABSENT;
    request.0.borrowers[3] = request.0.borrowers[4].clone();
    assert_eq!(
        agent.request_answers(&checks, &request).await,
        [
            UnknownKey,
            UnknownKey,
            UnknownKey,
            Refused(InvalidRequest),
            Contributed
        ]
    );
}

#[tokio::test(start_paused = true)]
async fn invalid_batch_costs_no_budget() {
    let agent = TestAgent::start();
    type Edit = fn(&mut Request);
    let cases: [(Edit, Answer); 4] = [
        (
            |(request, _)| request.header.group = GroupId(9),
            UnusableGroup,
        ),
        (
            |(request, _)| request.header.id.shard = ShardId(1),
            Refused(InvalidRequest),
        ),
        (
            |(request, _)| request.header.policies.clear(),
            Refused(InvalidRequest),
        ),
        (|(_, keys)| keys.clear(), Refused(InvalidRequest)),
    ];
    for (edit_request, expected) in cases {
        let checks = [agent.build_check(1, 1)];
        let mut request = agent.build_request(&checks, |_, _, _| {});
        edit_request(&mut request);
        assert_eq!(agent.request_answers(&checks, &request).await, [expected]);
    }
    agent.exhaust_budget(1, 10).await;
}

#[tokio::test(start_paused = true)]
async fn batch_that_has_waited_out_a_pause_costs_no_budget() {
    let agent = TestAgent::start();
    let checks = [agent.build_check(1, 1)];
    let request = agent.build_request(&checks, |_, _, _| {});
    sleep(2 * TIMEOUT).await;
    assert_eq!(
        agent.request_answers(&checks, &request).await,
        [Refused(DeadlinePassed)]
    );
    agent.exhaust_budget(1, 10).await;
}

#[tokio::test(start_paused = true)]
async fn outage_costs_no_budget_and_hides_no_refusal() {
    type Edit = fn(&mut TestAgent);
    let cases: [(Edit, Answer); 3] = [
        (
            |agent| agent.book_result = Err(Refusal::SourceUnavailable),
            Unavailable(SourceUnavailable),
        ),
        (
            |agent| agent.readers_result = Err(Refusal::KeyMismatch(GroupId(0))),
            UnusableGroup,
        ),
        (
            |agent| agent.is_isolated = true,
            Unavailable(InvalidCandidates),
        ),
    ];
    for (start_outage, expected) in cases {
        let mut agent = TestAgent::start();
        agent.exhaust_budget(1, 10).await;
        start_outage(&mut agent);
        let checks = [0, 2, 1].map(|number| agent.build_check(number.into(), number));
        assert_eq!(
            agent.collect_rows(&checks).await,
            [expected, expected, EXHAUSTED]
        );
        (agent.book_result, agent.readers_result, agent.is_isolated) = (Ok(()), Ok(()), false);
        agent.exhaust_budget(2, 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failed_sync_or_unverified_secret_gives_no_input_and_keeps_the_refusals() {
    type Edit = fn(&mut TestAgent);
    let edits: [Edit; 2] = [
        |agent| agent.sync_result = Err(JournalUnavailable),
        |agent| agent.secret_result = Err(Refusal::UnverifiedSecret),
    ];
    for start_outage in edits {
        let mut agent = TestAgent::start();
        start_outage(&mut agent);
        let checks = [0, 3].map(|attempt| agent.build_check(1, 1).with_attempt(attempt));
        assert_eq!(
            agent.collect_rows(&checks).await,
            [Unavailable(StorageFailed), Refused(InvalidRequest)]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn isolated_bank_answers_only_named_checks_and_its_own() {
    let mut agent = TestAgent::start();
    agent.is_isolated = true;
    let checks = [1, 2, 3].map(|number| agent.build_check(number.into(), number));
    let request = agent.build_request(&checks, |index, row, _| match index {
        1 => row.named_contributors = Some(vec![BANK, BankId(3)]),
        2 => row.submitter = BANK,
        _ => {}
    });
    let isolated = Unavailable(InvalidCandidates);
    assert_eq!(
        agent.request_answers(&checks, &request).await,
        [isolated, Contributed, Contributed]
    );
    agent.cluster.topology.settings.require_consortium_wide = Some(true);
    assert_eq!(
        agent.request_answers(&checks, &request).await,
        [isolated, Refused(InvalidRequest), Contributed]
    );
}

#[tokio::test(start_paused = true)]
async fn id_that_another_revision_can_read_as_another_borrower_is_refused() {
    for (id, templates, expected) in [
        (
            "00051234000177",
            [&["9{14}"][..], &["9{11}"]],
            Refused(InvalidRequest),
        ),
        (
            "00051234000177",
            [&["9{11}"], &["9{14}"]],
            Refused(InvalidRequest),
        ),
        ("b-1", [&["b-9", "9"], &["b-9"]], Contributed),
    ] {
        let mut agent = TestAgent::start();
        agent.declare_templates(templates[0]);
        let checks = [agent.build_check(1, 1)];
        let request = agent.build_request(&checks, |_, _, ids| ids.fill(id.into()));
        agent.declare_templates(templates[1]);
        assert_eq!(
            agent.request_answers(&checks, &request).await,
            [expected],
            "{templates:?}"
        );
    }
}
