//! A joint check has one position, and costs a unit of each applicant's budget or of none.

use bulwark_messages::{agent_api::ContributionFailureReason::*, ledger_api::ContributionUse};
use tokio::time::sleep;

use crate::support::{Answer::*, *};

#[tokio::test(start_paused = true)]
async fn each_applicant_is_charged_and_recorded_and_a_retry_is_free() {
    let agent = TestAgent::start();
    // A target with three different co-borrowers, of which the first check is collected twice.
    let checks = [(2, 1), (2, 1), (3, 2), (4, 3)]
        .map(|(other, job)| agent.build_check(other, job).with_co_borrower(1));
    assert_eq!(agent.collect_rows(&checks).await, [Contributed; 4]);
    assert_eq!(agent.list_audit_outcomes(), ["contributed"; 8]);
    let checks =
        [(1, 4), (2, 5), (2, 6), (2, 7)].map(|(borrower, job)| agent.build_check(borrower, job));
    assert_eq!(
        agent.collect_rows(&checks).await,
        [EXHAUSTED, Contributed, Contributed, EXHAUSTED]
    );
}

#[tokio::test(start_paused = true)]
async fn one_exhausted_budget_charges_no_applicant() {
    let agent = TestAgent::start();
    agent.exhaust_budget(1, 10).await;
    let checks = [
        agent.build_check(2, 1).with_co_borrower(1),
        agent.build_check(1, 2).with_co_borrower(2),
    ];
    assert_eq!(agent.collect_rows(&checks).await, [EXHAUSTED; 2]);
    assert_eq!(agent.list_audit_outcomes()[3..], ["budget_exhausted"; 4]);
    agent.exhaust_budget(2, 20).await;
}

#[tokio::test(start_paused = true)]
async fn unused_joint_check_is_refunded_to_each_applicant() {
    let mut agent = TestAgent::start();
    let checks = [1, 2, 3].map(|job| agent.build_check(1, job).with_co_borrower(2));
    assert_eq!(agent.collect_rows(&checks).await, [Contributed; 3]);
    sleep(2 * TIMEOUT).await;
    agent.uses.extend(
        [
            (1, ContributionUse::PossiblyUsed),
            (2, ContributionUse::Unused),
            (3, ContributionUse::PossiblyUsed),
        ]
        .map(|(job, usage)| ((job, 0), usage)),
    );
    let checks = [agent.build_check(2, 4).with_co_borrower(1)];
    assert_eq!(agent.collect_rows(&checks).await, [Deferred]);
    assert_eq!(agent.collect_deferred_rows(&checks).await, [Contributed]);
    let checks = [agent.build_check(1, 5), agent.build_check(2, 6)];
    assert_eq!(agent.collect_rows(&checks).await, [EXHAUSTED; 2]);
}

#[tokio::test(start_paused = true)]
async fn repeated_invalid_or_fifth_applicant_is_refused_and_costs_nothing() {
    let agent = TestAgent::start();
    for ids in ["b-1+B-1", "b-1+b1", "b-1+b-2\n", "b-1+b-2+b-3+b-4+b-5"] {
        let checks = [agent.build_check(1, 1)];
        let request = agent.build_request(&checks, |_, _, row_ids| row_ids.fill(ids.into()));
        assert_eq!(
            agent.request_answers(&checks, &request).await,
            [Refused(InvalidRequest)],
            "{ids}"
        );
    }
    assert_eq!(agent.list_audit_outcomes(), ["invalid_request"; 10]);
    agent.exhaust_budget(1, 10).await;
}
