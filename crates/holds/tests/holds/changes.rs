//! Each funding, deletion and booking applies only to the state that it was meant for.

use std::{collections::BTreeSet, time::Duration};

use bulwark_holds::{
    HoldError,
    JobOutcome::{Approved, Declined},
};
use futures::future::join;
use tokio::time::timeout;

use crate::support::*;

const DAY_MS: u64 = 24 * HOUR_MS;

impl Process {
    pub async fn fund_hold(
        &self,
        loan_id: Option<&str>,
        revision: Option<&str>,
    ) -> Result<u64, HoldError> {
        Ok(self
            .keeper
            .fund_hold(self, "h-1", loan_id, revision)
            .await?
            .amounts[0])
    }

    pub async fn delete_hold(
        &self,
        is_forced: bool,
        revision: Option<&str>,
    ) -> Result<(), HoldError> {
        self.keeper
            .delete_hold(self, "h-1", is_forced, revision)
            .await
    }

    async fn get_revision(&self) -> String {
        self.keeper.get_hold(self, "h-1").await.unwrap().revision
    }
}

#[test]
fn funding_and_deletion_at_two_agents_never_both_succeed() {
    for seed in 0..40 {
        run_world(seed, 2, 2, async |world| {
            let [first, second] =
                [seed % 2, 1 - seed % 2].map(|index| world.get_process(index as u8));
            first.run_check(build_request("h-1", 700), Approved).await;
            let results = join(first.fund_hold(None, None), second.delete_hold(false, None)).await;
            let expected_cents = match results {
                (Ok(700), Err(HoldError::Funded)) => 700,
                (Err(HoldError::NotFound), Ok(())) => 0,
                results => panic!("seed {seed}: {results:?}"),
            };
            for process in [first, second] {
                assert_eq!(process.count_cents(0).await, Some(expected_cents));
            }
        })
    }
}

#[test]
fn unconfirmed_funding_of_a_fenced_agent_does_not_replace_a_later_deletion() {
    for cut_delay_ms in (0..100).step_by(4) {
        run_world(0, 2, 1, async |world| {
            let [first, second] = [0, 1].map(|index| world.get_process(index));
            first.run_check(build_request("h-1", 700), Approved).await;
            let delete_hold = async {
                sleep_ms(cut_delay_ms).await;
                let links = [Node::Agent(1), Node::Shard(0)].map(|node| (Node::Agent(0), node));
                world.cut_links.borrow_mut().extend(links);
                second.delete_hold(false, None).await
            };
            let (funding, deletion) = join(first.fund_hold(None, None), delete_hold).await;
            assert!(funding.is_err() || deletion.is_err());
            world.cut_links.borrow_mut().clear();
            sleep_ms(10_000).await;
            for process in [first, second] {
                let expected_cents = if deletion.is_ok() { 0 } else { 700 };
                assert_eq!(
                    process.count_cents(0).await,
                    Some(expected_cents),
                    "{cut_delay_ms}"
                );
            }
        })
    }
}

#[test]
fn agent_that_has_missed_a_funding_refuses_a_check_under_that_hold() {
    run_world(0, 2, 1, async |world| {
        let [first, second] = [0, 1].map(|index| world.get_process(index));
        let links = [(0, Node::Agent(1)), (1, Node::Shard(0))];
        world.blocked_calls.borrow_mut().extend(links);
        first.run_check(build_request("h-1", 700), Approved).await;
        first.fund_hold(None, None).await.unwrap();
        assert!(second.place_claim(build_request("h-1", 20)).await.is_err());
    })
}

#[test]
fn delayed_copy_of_a_finished_request_changes_nothing() {
    run_world(0, 2, 1, async |world| {
        let [first, second] = [0, 1].map(|index| world.get_process(index));
        first.run_check(build_request("h-1", 700), Approved).await;
        let deleted = first.get_revision().await;
        for process in [&second, &first] {
            assert_eq!(process.delete_hold(false, Some(&deleted)).await, Ok(()));
        }
        first.run_check(build_request("h-1", 20), Approved).await;
        assert_eq!(
            first.delete_hold(true, Some(&deleted)).await,
            Err(HoldError::Changed)
        );
        assert_eq!(
            first.fund_hold(None, Some(&deleted)).await,
            Err(HoldError::Changed)
        );

        let approved = first.get_revision().await;
        for process in [&second, &first] {
            assert_eq!(
                process.fund_hold(Some("mistyped"), Some(&approved)).await,
                Ok(20)
            );
        }
        first
            .fund_hold(Some("L-1"), Some(&second.get_revision().await))
            .await
            .unwrap();
        assert_eq!(
            second.fund_hold(Some("mistyped"), Some(&approved)).await,
            Err(HoldError::Changed)
        );
    })
}

#[test]
#[should_panic(expected = "CLAIM3: a delayed deletion has released the next hold")]
fn delayed_deletion_without_a_revision_leaves_the_next_hold() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        process.run_check(build_request("h-1", 700), Approved).await;
        process.delete_hold(false, None).await.unwrap();
        process.run_check(build_request("h-1", 20), Approved).await;
        // It is also a new request, which must release that hold.
        process.delete_hold(false, None).await.ok();
        let cents = process.count_cents(0).await.unwrap();
        assert_ne!(
            cents, 0,
            "CLAIM3: a delayed deletion has released the next hold"
        );
        assert_eq!(cents, 20);
    })
}

#[test]
fn funding_near_the_expiry_fails_unless_the_hold_has_never_stopped_counting() {
    for lead_ms in [60, 200, 1000, 2000] {
        run_world(0, 2, 1, async |world| {
            let [first, second] = [0, 1].map(|index| world.get_process(index));
            let expires_at = world.get_time().add_ms(5000);
            let request = Request {
                ttl_ms: 5000,
                ..build_request("h-1", 700)
            };
            first.run_check(request, Approved).await;
            sleep_ms(expires_at.get_ms_since(world.get_time()) - lead_ms).await;
            (world.cut_links.borrow_mut()).insert((Node::Agent(0), Node::Agent(1)));
            let vote = async {
                sleep_ms(lead_ms + 20).await;
                first.count_cents(0).await
            };
            let (funding, cents) = join(second.fund_hold(None, None), vote).await;
            assert!(
                funding == Err(HoldError::NotFound) || cents != Some(0),
                "{lead_ms}"
            );
            assert!(funding.is_ok() || lead_ms < 2000);
        })
    }
}

#[test]
fn funding_that_is_interrupted_until_the_expiry_succeeds_only_if_the_hold_has_never_stopped_counting()
 {
    let mut results = BTreeSet::new();
    for cut_delay_ms in 0..240 {
        run_world(0, 2, 1, async |world| {
            let [first, second] = [0, 1].map(|index| world.get_process(index));
            let request = Request {
                ttl_ms: 5000,
                ..build_request("h-1", 700)
            };
            first.run_check(request, Approved).await;
            let cut_funder = async {
                sleep_ms(cut_delay_ms).await;
                let links = [
                    (Node::Agent(0), Node::Agent(1)),
                    (Node::Agent(1), Node::Shard(0)),
                ];
                world.cut_links.borrow_mut().extend(links);
            };
            let (funding, ()) = join(second.fund_hold(None, None), cut_funder).await;
            sleep_ms(10_000).await;
            let cents = first.count_cents(0).await.unwrap();
            assert!(funding.is_err() || cents == 700, "{cut_delay_ms}");
            world.cut_links.borrow_mut().clear();
            sleep_ms(10_000).await;
            for process in [&second, &first] {
                assert_eq!(process.count_cents(0).await, Some(cents), "{cut_delay_ms}");
                let expected = (cents == 700).then_some(700).ok_or(HoldError::NotFound);
                assert_eq!(
                    process.fund_hold(None, None).await,
                    expected,
                    "{cut_delay_ms}"
                );
            }
            results.insert((funding.is_ok(), cents));
        })
    }
    assert_eq!(results, [(false, 0), (false, 700), (true, 700)].into());
}

#[test]
fn funding_waits_only_for_a_check_that_would_enlarge_the_hold() {
    for (outcome, expected_cents) in [(Declined, 100), (Approved, 900)] {
        run_world(0, 1, 1, async |world| {
            let process = world.get_process(0);
            process.run_check(build_request("h-1", 100), Approved).await;
            process
                .place_claim(build_request("h-1", 100))
                .await
                .unwrap();
            let increase = process
                .place_claim(build_request("h-1", 900))
                .await
                .unwrap();
            assert!(world.admit_job(&increase));
            let end_job = async {
                sleep_ms(300).await;
                world.end_job(&increase, outcome);
            };
            assert_eq!(
                join(process.fund_hold(None, None), end_job).await.0,
                Ok(expected_cents)
            );
            assert!(world.get_time() < increase.deadline);
            sleep_ms(10_000).await;
            assert_eq!(process.count_cents(0).await, Some(expected_cents));
        })
    }
}

#[test]
fn booked_hold_counts_beside_an_earlier_book_only() {
    run_world(0, 1, 1, async |world| {
        let (process, exported_at) = (world.get_process(0), world.get_time());
        process.run_check(build_request("h-1", 700), Approved).await;
        process.fund_hold(None, None).await.unwrap();
        world.book_loan("h-1");
        sleep_ms(5000).await;
        world.replace_file(0, Vec::new());
        world.book_as_of.set(Some(exported_at));
        assert_eq!(world.get_process(0).count_cents(0).await, Some(700));
        // The loan is repaid.
        world.booked_loans.borrow_mut().clear();
        world.book_as_of.set(Some(world.get_time()));
        assert_eq!(world.get_process(0).count_cents(0).await, Some(0));
    })
}

/// Books a hold, and returns what it counts on a later timeline that lacks the loan, and has replayed until
/// `replayed_ms` after the check.
fn count_cents_after_failover(replayed_ms: Option<u64>) -> Option<u64> {
    run_world(0, 1, 1, async |world| {
        let set_origin = |timeline, time| {
            (world.book_origin).set(bulwark_types::book::BookOrigin {
                timeline,
                replayed_until: time,
            })
        };
        let (process, start) = (world.get_process(0), world.get_time());
        set_origin(1, start);
        process.run_check(build_request("h-1", 700), Approved).await;
        process.fund_hold(None, None).await.unwrap();
        // The loan's commit follows the stored `as_of` of its book.
        world.book_as_of.set(Some(world.get_time()));
        world.book_loan("h-1");
        sleep_ms(5000).await;
        world.booked_loans.borrow_mut().clear();
        assert_eq!(process.count_cents(0).await, Some(0));
        sleep_ms(5000).await;
        set_origin(
            2,
            replayed_ms.map_or(Default::default(), |duration_ms| start.add_ms(duration_ms)),
        );
        process.count_cents(0).await
    })
}

#[test]
fn booked_hold_counts_again_only_if_a_failover_can_have_lost_its_loan() {
    assert_eq!(
        [0, 500, 5000].map(Some).map(count_cents_after_failover),
        [Some(700), Some(700), Some(0)]
    );
}

#[test]
#[should_panic(expected = "HOLD6: neither the hold nor its loan counts")]
fn hold_whose_booking_a_failover_has_lost_counts_after_a_crash_of_the_new_primary() {
    // The server then reports the last commit before its crash.
    let cents = count_cents_after_failover(Some(10_000));
    assert_ne!(
        cents,
        Some(0),
        "HOLD6: neither the hold nor its loan counts"
    );
    assert_eq!(cents, Some(700));
}

#[test]
#[should_panic(expected = "HOLD6: the hold of a repaid loan counts")]
fn hold_of_a_repaid_loan_does_not_count_beside_a_server_without_a_replay_time() {
    let cents = count_cents_after_failover(None);
    assert_ne!(cents, Some(700), "HOLD6: the hold of a repaid loan counts");
    assert_eq!(cents, Some(0));
}

#[test]
#[should_panic(expected = "HOLD6: neither the hold nor its increase counts")]
fn hold_counts_after_a_failover_has_lost_the_increase_of_its_loan() {
    run_world(0, 1, 1, async |world| {
        let set_timeline = |timeline| {
            (world.book_origin).set(bulwark_types::book::BookOrigin {
                timeline,
                ..Default::default()
            })
        };
        set_timeline(1);
        // The row with the former balance is in both timelines.
        world.book_loan("h-1");
        let process = world.get_process(0);
        process.run_check(build_request("h-1", 700), Approved).await;
        process.fund_hold(None, None).await.unwrap();
        sleep_ms(5000).await;
        set_timeline(2);
        let cents = process.count_cents(0).await;
        assert_ne!(
            cents,
            Some(0),
            "HOLD6: neither the hold nor its increase counts"
        );
        assert_eq!(cents, Some(700));
    })
}

#[test]
fn two_booked_loans_whose_holds_had_one_id_both_count_beside_an_earlier_book() {
    run_world(0, 1, 1, async |world| {
        let (process, exported_at) = (world.get_process(0), world.get_time());
        for (loan_id, cents) in [("L-1", 700), ("L-2", 500)] {
            process
                .run_check(build_request("h-1", cents), Approved)
                .await;
            process.fund_hold(Some(loan_id), None).await.unwrap();
            world.book_loan(loan_id);
            sleep_ms(5000).await;
        }
        world.book_as_of.set(Some(exported_at));
        assert_eq!(process.count_cents(0).await, Some(1200));
    })
}

#[test]
fn applicant_of_a_former_hold_with_its_id_and_loan_id_ends_no_funded_hold() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        world.loan_holder.set(Some("b-2"));
        world.book_loan("h-1");
        for borrower_ids in [&["b-2"], &["b-1"]] {
            let request = Request {
                borrower_ids,
                ..build_request("h-1", 700)
            };
            process.run_check(request, Approved).await;
            process.fund_hold(None, None).await.unwrap();
            sleep_ms(5000).await;
        }
        assert_eq!(process.cast_vote(0, &["b-2"], None).await, Some(vec![]));
        assert_eq!(process.count_cents(0).await, Some(700));
        let exported_at = world.get_time();
        sleep_ms(1000).await;
        world.loan_holder.set(Some("b-1"));
        sleep_ms(5000).await;
        assert_eq!(process.count_cents(0).await, Some(0));
        // The agent returns to the book from before the transfer of the loan.
        world.loan_holder.set(Some("b-2"));
        world.book_as_of.set(Some(exported_at));
        assert_eq!(process.count_cents(0).await, Some(700));
    })
}

#[test]
fn loan_of_one_applicant_ends_every_claim_of_its_hold() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        world.loan_holder.set(Some("b-2"));
        for borrower_ids in [&["b-2"], &["b-1"]] {
            let request = Request {
                borrower_ids,
                ..build_request("h-1", 700)
            };
            process.run_check(request, Approved).await;
        }
        process.fund_hold(None, None).await.unwrap();
        assert_eq!(process.count_cents(0).await, Some(700));
        world.book_loan("h-1");
        let exported_at = world.get_time();
        assert_eq!(process.count_cents(0).await, Some(0));
        sleep_ms(5000).await;
        world.book_as_of.set(Some(exported_at));
        assert_eq!(process.count_cents(0).await, Some(0));
    })
}

#[test]
fn closure_is_stored_until_a_week_after_every_agent_and_shard_has_it() {
    for is_agent_down in [true, false] {
        run_world(0, 2, 2, async |world| {
            let first = world.get_process(0);
            first.run_check(build_request("h-1", 700), Approved).await;
            first.fund_hold(None, None).await.unwrap();
            match is_agent_down {
                true => world.crash_agent(1),
                false => world.set_shard_down(1, true),
            }
            first.delete_hold(true, None).await.unwrap();
            for expected_count in [1, 0] {
                sleep_ms(5000).await;
                world.skip_time(9 * DAY_MS);
                sleep_ms(5000).await;
                assert_eq!(
                    world.shards.borrow()[0].table.entries.size(),
                    expected_count
                );
                world.set_shard_down(1, false);
                world.restart_agent(1);
                sleep_ms(5000).await;
                for index in 0..2 {
                    assert_eq!(world.get_process(index).count_cents(0).await, Some(0));
                }
            }
        })
    }
}

#[test]
fn change_that_one_agent_has_shown_is_at_every_agent() {
    for (timeout_ms, is_funding) in (0..100).zip([false, true].into_iter().cycle()) {
        run_world(0, 3, 1, async |world| {
            let first = world.get_process(0);
            first.run_check(build_request("h-1", 700), Approved).await;
            // The desk disconnects.
            let change = async {
                match is_funding {
                    true => first.fund_hold(None, None).await.map(drop),
                    false => first.delete_hold(false, None).await,
                }
            };
            timeout(Duration::from_millis(timeout_ms), change)
                .await
                .ok();
            let mut states = Vec::new();
            for process in [0, 1, 2].map(|index| world.get_process(index)) {
                states.push(
                    process
                        .keeper
                        .get_hold(&process, "h-1")
                        .await
                        .map(|hold| hold.state),
                );
            }
            assert!(
                states.iter().all(|state| *state == states[0]),
                "{timeout_ms}: {states:?}"
            );
        })
    }
}

#[test]
fn deletion_that_a_crash_can_undo_releases_nothing() {
    let mut undone_count = 0;
    for timeout_ms in 0..60 {
        run_world(0, 1, 1, async |world| {
            let process = world.get_process(0);
            process.run_check(build_request("h-1", 700), Approved).await;
            let (file, table) = (world.read_file(0), world.shards.borrow()[0].table.clone());
            let deletion = timeout(
                Duration::from_millis(timeout_ms),
                process.delete_hold(false, None),
            );
            if deletion.await.is_err() {
                let cents = process.count_cents(0).await;
                // The crash loses the writes in flight.
                world.crash_agent(0);
                sleep_ms(100).await;
                world.shards.borrow_mut()[0].table = table;
                world.replace_file(0, file);
                assert_eq!(
                    world.get_process(0).count_cents(0).await,
                    cents,
                    "{timeout_ms}"
                );
                undone_count += 1;
            }
        })
    }
    assert!(undone_count > 20);
}
