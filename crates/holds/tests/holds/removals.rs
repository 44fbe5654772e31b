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
#[should_panic(expected = "CLAIM6: a vote has neither the hold nor its loan")]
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
#[should_panic(expected = "CLAIM15: a repaid loan's hold counts again")]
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
            world.retention_ms.set(Some(60_000));
            let request = build_request("h-1", 700);
            world.get_process(0).run_check(request, outcome).await;
            world.set_shard_down(0, true);
            sleep_ms(5000).await;
            world.set_shard_down(0, false);
            sleep_ms(10_000).await;
            let mut table = world.shards.borrow()[0].table.clone();
            for (number, (time, mut entry)) in
                table.entries.clone().iter().map(|(n, e)| (*n, e.clone()))
            {
                entry.ciphertext = vec![0; entry.ciphertext.len()].into();
                table.entries.insert_mut(number, (time, entry));
            }
            assert_eq!(count_after_losses(world).await, expected_cents);
            table
        })
    });
    assert_eq!(tables[0], tables[1]);
}

#[test]
#[should_panic(expected = "CLAIM19: a declined claim counts")]
fn decline_from_before_the_start_of_retention_outlasts_its_job_and_every_file() {
    run_world(0, 1, 1, async |world| {
        let request = build_request("h-1", 700);
        world.get_process(0).run_check(request, Declined).await;
        world.retention_ms.set(Some(60_000));
        sleep_ms(10_000).await;
        let cents = count_after_losses(world).await;
        assert_ne!(cents, 700, "CLAIM19: a declined claim counts");
        assert_eq!(cents, 0);
    })
}
