//! What outlasts the removal of a closed claim, or of a claim's job.

use std::rc::Rc;

use bulwark_holds::JobOutcome::{Approved, Declined};
use bulwark_types::time::Timestamp;

use crate::support::*;

/// Funds and books a hold, and waits for its removal. Returns an earlier `as_of`, and a backup with the funding.
async fn remove_booked_hold(world: &Rc<World>) -> (Timestamp, TestShard) {
    let (process, exported_at) = (world.get_process(0), world.get_time());
    process.run_check(build_request("h-1", 700), Approved).await;
    process.fund_hold(None, None).await.unwrap();
    let backup = world.shards.borrow()[0].clone();
    world.book_loan("h-1");
    sleep_ms(5000).await;
    world.skip_time(9 * 24 * HOUR_MS);
    sleep_ms(5000).await;
    assert_eq!(world.shards.borrow()[0].table.entries.size(), 0);
    (exported_at, backup)
}

#[test]
fn book_from_before_the_booking_of_a_removed_hold_gives_no_vote() {
    run_world(0, 1, 1, async |world| {
        let (exported_at, _) = remove_booked_hold(world).await;
        // The second start reads a file that has been replaced.
        for _ in 0..3 {
            let process = world.get_process(0);
            world.book_as_of.set(Some(exported_at.add_ms(10_000)));
            assert_eq!(process.count_cents(0).await, Some(0));
            world.book_as_of.set(Some(exported_at));
            assert_eq!(process.count_cents(0).await, None);
            sleep_ms(2000).await;
            world.restart_agent(0);
        }
    })
}

#[test]
fn book_from_before_the_booking_of_a_removed_hold_gives_no_vote_after_the_loss_of_the_file() {
    run_world(0, 1, 1, async |world| {
        let (exported_at, _) = remove_booked_hold(world).await;
        world.replace_file(0, Vec::new());
        world.book_as_of.set(Some(exported_at));
        let cents = world.get_process(0).count_cents(0).await;
        assert_ne!(
            cents,
            Some(0),
            "CLAIM6: a vote has neither the hold nor its loan"
        );
    })
}

#[test]
fn backup_of_any_age_revives_no_removed_hold() {
    run_world(0, 2, 1, async |world| {
        let (_, backup) = remove_booked_hold(world).await;
        // The loan is repaid.
        world.booked_loans.borrow_mut().clear();
        world.replace_file(1, Vec::new());
        for _ in 0..2 {
            world.restart_agent(0);
            sleep_ms(2000).await;
        }
        world.recover_shard(0, &backup);
        sleep_ms(5000).await;
        for index in [0, 1] {
            assert_eq!(world.get_process(index).count_cents(0).await, Some(0));
        }
    })
}

#[test]
fn backup_of_any_age_revives_no_removed_hold_after_the_loss_of_the_file() {
    run_world(0, 1, 1, async |world| {
        let (_, backup) = remove_booked_hold(world).await;
        world.booked_loans.borrow_mut().clear();
        world.replace_file(0, Vec::new());
        sleep_ms(2000).await;
        world.recover_shard(0, &backup);
        sleep_ms(5000).await;
        let cents = world.get_process(0).count_cents(0).await.unwrap();
        assert_ne!(cents, 700, "CLAIM15: a repaid loan's hold counts again");
        assert_eq!(cents, 0);
    })
}

#[test]
fn backup_of_any_age_returns_a_funding_that_a_stopped_agent_has_missed() {
    run_world(0, 2, 1, async |world| {
        world.crash_agent(1);
        let process = world.get_process(0);
        process.run_check(build_request("h-1", 700), Approved).await;
        process.fund_hold(None, None).await.unwrap();
        let backup = world.shards.borrow()[0].clone();
        world.skip_time(9 * 24 * HOUR_MS);
        world.recover_shard(0, &backup);
        world.restart_agent(1);
        sleep_ms(5000).await;
        for index in [0, 1] {
            assert_eq!(world.get_process(index).count_cents(0).await, Some(700));
        }
    })
}

#[test]
#[should_panic(expected = "CLAIM15: a repaid loan's hold counts again")]
fn backup_of_any_age_revives_no_removed_hold_if_the_file_is_lost_with_the_shard() {
    run_world(0, 1, 1, async |world| {
        let (_, backup) = remove_booked_hold(world).await;
        world.booked_loans.borrow_mut().clear();
        world.recover_shard(0, &backup);
        world.replace_file(0, Vec::new());
        sleep_ms(2000).await;
        let process = world.get_process(0);
        process.keeper.accept_loss().await.unwrap();
        let cents = process.count_cents(0).await.unwrap();
        assert_ne!(cents, 700, "CLAIM15: a repaid loan's hold counts again");
        assert_eq!(cents, 0);
    })
}

/// Returns what a vote counts once retention has removed the job, and the file is lost.
async fn count_after_losses(world: &Rc<World>) -> u64 {
    world.shards.borrow_mut()[0].jobs.clear();
    world.replace_file(0, Vec::new());
    world.get_process(0).count_cents(0).await.unwrap()
}

#[test]
fn outcome_outlasts_its_job_and_every_file_and_no_shard_sees_it() {
    let tables = [(Approved, 700), (Declined, 0)].map(|(outcome, expected_cents)| {
        run_world(0, 1, 1, async |world| {
            let request = build_request("h-1", 700);
            world.get_process(0).run_check(request, outcome).await;
            world.set_shard_down(0, true);
            sleep_ms(5000).await;
            world.set_shard_down(0, false);
            sleep_ms(10_000).await;
            let table = mask_outcomes(&world.shards.borrow()[0].table);
            assert_eq!(count_after_losses(world).await, expected_cents);
            table
        })
    });
    assert_eq!(tables[0], tables[1]);
}

#[test]
fn decline_from_before_the_start_of_retention_outlasts_its_job_and_every_file() {
    run_world(0, 1, 1, async |world| {
        let request = build_request("h-1", 700);
        world.get_process(0).run_check(request, Declined).await;
        sleep_ms(10_000).await;
        let cents = count_after_losses(world).await;
        assert_ne!(cents, 700, "CLAIM19: a declined claim counts");
        assert_eq!(cents, 0);
    })
}

#[test]
fn booking_outlasts_the_file_of_an_agent_that_is_down_at_its_removal() {
    run_world(0, 1, 2, async |world| {
        let (process, exported_at) = (world.get_process(0), world.get_time());
        process.run_check(build_request("h-1", 700), Approved).await;
        process.fund_hold(None, None).await.unwrap();
        world.book_loan("h-1");
        sleep_ms(5000).await;
        world.crash_agent(0);
        world.skip_time(9 * 24 * HOUR_MS);
        world.replace_file(0, Vec::new());
        let process = world.get_process(0);
        world.book_as_of.set(Some(exported_at.add_ms(10_000)));
        assert_eq!(process.count_cents(1).await, Some(0));
        world.book_as_of.set(Some(exported_at));
        assert_eq!(process.count_cents(1).await, None);
    })
}

/// Returns the key and the version of each entry of shard 0 that a funding has not written.
fn list_claim_entries(world: &World) -> Vec<([u8; 16], u64)> {
    let table = &world.shards.borrow()[0].table;
    (table.entries.values())
        .filter(|(_, entry)| entry.expires_at.0 < u64::MAX)
        .map(|(_, entry)| (entry.key, entry.version))
        .collect()
}

#[test]
fn outcome_that_a_crash_has_kept_from_its_shard_is_stored_after_the_restart() {
    let cases = [
        (Declined, false, 0),
        (Approved, false, 700),
        (Approved, true, 700),
    ];
    let entries = cases.map(|(outcome, is_funded, expected_cents)| {
        run_world(0, 1, 1, async |world| {
            let process = world.get_process(0);
            let submission = process
                .place_claim(build_request("h-1", 700))
                .await
                .unwrap();
            assert!(world.admit_job(&submission));
            sleep_ms(3000).await;
            world.end_job(&submission, outcome);
            process
                .keeper
                .follow_job(&process, submission.job_id, 0)
                .await;
            if is_funded {
                process.fund_hold(None, None).await.unwrap();
            }
            world.crash_agent(0);
            assert_eq!(list_claim_entries(world)[0].1, 0);
            world.shards.borrow_mut()[0].jobs.clear();
            world.restart_agent(0);
            sleep_ms(3000).await;
            assert_eq!(count_after_losses(world).await, expected_cents);
            list_claim_entries(world)
        })
    });
    assert_eq!(entries[0][0].1, 1);
    assert!(entries.iter().all(|other| *other == entries[0]));
}

#[test]
#[should_panic(expected = "CLAIM19: a declined claim counts")]
fn decline_that_no_agent_reads_before_the_removal_of_its_job_ends_its_claim() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        let submission = process
            .place_claim(build_request("h-1", 700))
            .await
            .unwrap();
        assert!(world.admit_job(&submission));
        world.crash_agent(0);
        world.end_job(&submission, Declined);
        sleep_ms(10_000).await;
        let cents = count_after_losses(world).await;
        assert_ne!(cents, 700, "CLAIM19: a declined claim counts");
        assert_eq!(cents, 0);
    })
}

#[test]
fn outcome_that_a_retired_shard_lacks_is_stored_at_its_heir() {
    run_world(0, 1, 2, async |world| {
        let request = Request {
            shard: 1,
            ..build_request("h-1", 700)
        };
        world.get_process(0).run_check(request, Declined).await;
        world.retire_shard(1, 0);
        sleep_ms(10_000).await;
        assert_eq!(count_after_losses(world).await, 0);
    })
}

#[test]
fn claim_that_a_retry_has_ended_after_a_loss_of_its_shard_stays_ended_without_the_file() {
    for (is_abandoned, is_deleted) in [(false, false), (false, true), (true, false), (true, true)] {
        run_world(0, 1, 2, async |world| {
            let (process, backup) = (world.get_process(0), world.shards.borrow()[1].clone());
            let request = Request {
                shard: 1,
                request_id: Some(1),
                ..build_request("h-1", 700)
            };
            process.place_claim(request).await.unwrap();
            match is_abandoned {
                true => world.abandon_shard(1, 0),
                false => world.recover_shard(1, &backup),
            }
            sleep_ms(10_000).await;
            let retry = Request {
                shard: u16::from(!is_abandoned),
                ..request
            };
            process
                .run_check(retry, if is_deleted { Approved } else { Declined })
                .await;
            if is_deleted {
                (process
                    .keeper
                    .delete_hold(&process, "h-1", false, None)
                    .await)
                    .unwrap();
            }
            sleep_ms(3000).await;
            assert_eq!(
                count_after_losses(world).await,
                0,
                "{is_abandoned} {is_deleted}"
            );
        })
    }
}
