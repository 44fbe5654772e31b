//! No vote counts a claim after its desk has seen its end.

use std::rc::Rc;

use bulwark_holds::{
    HoldError,
    JobOutcome::{self, Approved, Declined},
};
use bulwark_types::ids::ShardId;

use crate::support::*;

fn cut_agents(world: &World) {
    (world.cut_links.borrow_mut()).insert((Node::Agent(0), Node::Agent(1)));
}

async fn show_outcome(process: &Process, submission: &Submission, outcome: JobOutcome) {
    process.world.end_job(submission, outcome);
    let outcomes = [(submission.job_id, outcome)];
    process.keeper.settle_jobs(process, outcomes).await;
}

/// Approves a job with its second claim. Agent 1 never hears that the first was refused.
async fn approve_second_claim(world: &Rc<World>) {
    let (first, request) = (world.get_process(0), build_request("h-1", 700));
    let refused = first.place_claim(request).await.unwrap();
    cut_agents(world);
    (first.keeper.release_refused_claim(&first, refused.claim_id))
        .await
        .unwrap();
    let admitted = (first.place_job_claim(request, refused.job_id, refused.deadline)).await;
    let admitted = admitted.unwrap();
    assert!(world.admit_job(&admitted));
    world.end_job(&admitted, Approved);
    show_outcome(&world.get_process(1), &admitted, Approved).await;
    world.cut_links.borrow_mut().clear();
    sleep_ms(10_000).await;
    assert_eq!(world.get_process(1).count_cents(0).await, Some(700));
}

#[test]
fn deletion_ends_a_refused_claim_that_a_sibling_took_for_the_approved_one() {
    run_world(0, 2, 1, async |world| {
        approve_second_claim(world).await;
        let first = world.get_process(0);
        first
            .keeper
            .delete_hold(&first, "h-1", false, None)
            .await
            .unwrap();
        for _ in 0..2 {
            let second = world.get_process(1);
            assert_eq!(second.count_cents(0).await, Some(0));
            assert!(second.keeper.get_hold(&second, "h-1").await == Err(HoldError::NotFound));
            sleep_ms(2000).await;
            world.restart_agent(1);
        }
    })
}

#[test]
fn booking_ends_a_refused_claim_that_a_sibling_took_for_the_approved_one() {
    run_world(0, 2, 1, async |world| {
        approve_second_claim(world).await;
        let [first, second] = [0, 1].map(|index| world.get_process(index));
        first
            .keeper
            .fund_hold(&first, "h-1", None, None)
            .await
            .unwrap();
        assert_eq!(second.count_cents(0).await, Some(700));
        world.book_loan("h-1");
        assert_eq!(second.count_cents(0).await, Some(0));
    })
}

/// Returns what a sole agent counts after the retirement of the shard of two submissions without an answer.
/// The one of 20 cents is admitted, and retention has removed its job.
fn count_after_retirement(prepare_shard: impl FnOnce(&mut TestShard)) -> Option<u64> {
    run_world(0, 1, 2, async |world| {
        let (process, mut submissions) = (world.get_process(0), Vec::new());
        for (hold_id, cents) in [("lost", 700), ("admitted", 20)] {
            let request = Request {
                shard: 1,
                ..build_request(hold_id, cents)
            };
            submissions.push(process.place_claim(request).await.unwrap());
        }
        world.crash_agent(0);
        assert!(world.admit_job(&submissions[1]));
        world.shards.borrow_mut()[1].jobs.clear();
        prepare_shard(&mut world.shards.borrow_mut()[1]);
        world.retire_shard(1, 0);
        sleep_ms(10_000).await;
        world.restart_agent(0);
        world.get_process(0).keeper.add_shards([ShardId(0)]);
        sleep_ms(5000).await;
        world.get_process(0).count_cents(0).await
    })
}

#[test]
fn heir_proves_that_a_retired_shard_has_not_admitted_a_claim() {
    assert_eq!(count_after_retirement(|_| {}), Some(20));
}

#[test]
fn heir_of_a_recovered_shard_proves_nothing() {
    let lose_table = |shard: &mut TestShard| {
        *shard = TestShard {
            recovery_id: 7,
            ..TestShard::default()
        }
    };
    assert_eq!(count_after_retirement(lose_table), Some(720));
}

#[test]
fn sibling_that_misses_an_outcome_is_fenced_alike_for_both_verdicts() {
    let observations = [(Approved, 700), (Declined, 0)].map(|(outcome, expected_cents)| {
        run_world(0, 2, 2, async |world| {
            let [first, second] = [0, 1].map(|index| world.get_process(index));
            let submission = first.place_claim(build_request("h-1", 700)).await.unwrap();
            assert!(world.admit_job(&submission));
            cut_agents(world);
            show_outcome(&first, &submission, outcome).await;
            let shown_at = world.get_time();
            assert_eq!(second.count_cents(1).await, None);
            assert_eq!(first.count_cents(1).await, Some(expected_cents));
            let tables =
                Vec::from_iter((world.shards.borrow().iter()).map(|s| mask_outcomes(&s.table)));
            world.cut_links.borrow_mut().clear();
            sleep_ms(5000).await;
            assert_eq!(second.count_cents(1).await, Some(expected_cents));
            (shown_at, tables)
        })
    });
    assert_eq!(observations[0], observations[1]);
}

#[test]
fn sibling_that_cannot_be_fenced_reads_a_decline_before_it_is_shown() {
    for delay_ms in (0..1000).step_by(100) {
        run_world(0, 2, 2, async |world| {
            let [first, second] = [0, 1].map(|index| world.get_process(index));
            sleep_ms(delay_ms).await;
            let submission = first.place_claim(build_request("h-1", 700)).await.unwrap();
            assert!(world.admit_job(&submission));
            cut_agents(world);
            world.set_shard_down(1, true);
            show_outcome(&first, &submission, Declined).await;
            assert_eq!(second.count_cents(0).await, Some(0), "{delay_ms}");
        })
    }
}

#[test]
fn sibling_that_has_joined_unnoticed_gets_a_decline_before_it_is_shown() {
    for delay_ms in (0..1000).step_by(100) {
        run_world(0, 2, 1, async |world| {
            let first = world.get_process(0);
            world.crash_agent(1);
            let submission = first.place_claim(build_request("h-1", 700)).await.unwrap();
            assert!(world.admit_job(&submission));
            sleep_ms(delay_ms).await;
            world.restart_agent(1);
            let second = world.get_process(1);
            assert_eq!(second.count_cents(0).await, Some(700));
            show_outcome(&first, &submission, Declined).await;
            assert_eq!(second.count_cents(0).await, Some(0), "{delay_ms}");
        })
    }
}

#[test]
fn sibling_that_misses_a_refusal_does_not_count_its_claim() {
    run_world(0, 2, 1, async |world| {
        let [first, second] = [0, 1].map(|index| world.get_process(index));
        let submission = first.place_claim(build_request("h-1", 700)).await.unwrap();
        cut_agents(world);
        (first
            .keeper
            .release_refused_claim(&first, submission.claim_id))
        .await
        .unwrap();
        assert_eq!(second.count_cents(0).await, None);
        world.restart_agent(0);
        assert_eq!(world.get_process(0).count_cents(0).await, Some(0));
        world.cut_links.borrow_mut().clear();
        world.restart_agent(1);
        assert_eq!(world.get_process(1).count_cents(0).await, Some(0));
        assert!(world.get_time() < submission.deadline);
    })
}

#[test]
fn refusal_ends_a_claim_that_a_recovery_has_overtaken() {
    for refusal_delay_ms in [1500, 10_000] {
        run_world(0, 2, 1, async |world| {
            let (first, backup) = (world.get_process(0), world.shards.borrow()[0].clone());
            let refused = first.place_claim(build_request("h-1", 700)).await.unwrap();
            world.recover_shard(0, &backup);
            sleep_ms(refusal_delay_ms).await;
            assert_eq!(first.count_cents(0).await, Some(700));
            (first.keeper.release_refused_claim(&first, refused.claim_id))
                .await
                .unwrap();
            for _ in 0..2 {
                for index in 0..2 {
                    assert_eq!(world.get_process(index).count_cents(0).await, Some(0));
                }
                sleep_ms(600_000).await;
                (0..2).for_each(|index| world.restart_agent(index));
                sleep_ms(5000).await;
            }
        })
    }
}

/// Checks that no agent counts a claim after the removal of the withdrawn ones, whatever it reads again.
async fn check_release_is_stored(world: &Rc<World>) {
    sleep_ms(120_000).await;
    world.agents.borrow_mut().push(TestAgent::default());
    world.restart_agent(2);
    sleep_ms(10_000).await;
    for index in 0..3 {
        assert_eq!(world.get_process(index).count_cents(0).await, Some(0));
    }
}

#[test]
fn refusal_replaces_each_copy_that_a_recovery_or_a_retirement_has_made() {
    for change in ["recover own shard", "retire copy shard"] {
        run_world(0, 2, 3, async |world| {
            let request = Request {
                shard: 1,
                ..build_request("h-1", 700)
            };
            let first = world.get_process(0);
            let refused = first.place_claim(request).await.unwrap();
            let recover_shard = || {
                let log = world.shards.borrow()[1].clone();
                world.recover_shard(1, &log);
            };
            // Only agent 1 sees the change before the refusal.
            (world.blocked_calls.borrow_mut()).extend([1, 2].map(|id| (0, Node::Shard(id))));
            match change {
                "recover own shard" => recover_shard(),
                _ => world.retire_shard(2, 0),
            }
            sleep_ms(1500).await;
            (first.keeper.release_refused_claim(&first, refused.claim_id))
                .await
                .unwrap();
            world.blocked_calls.borrow_mut().clear();
            sleep_ms(120_000).await;
            recover_shard();
            check_release_is_stored(world).await;
        })
    }
}

#[test]
fn deletion_ends_a_refused_attempt_that_a_stopped_sibling_has_kept_across_a_recovery() {
    run_world(0, 2, 2, async |world| {
        let request = Request {
            request_id: Some(1),
            ..build_request("h-1", 700)
        };
        let first = world.get_process(0);
        let refused = first.place_claim(request).await.unwrap();
        world.crash_agent(1);
        (first.keeper.release_refused_claim(&first, refused.claim_id))
            .await
            .unwrap();
        let log = world.shards.borrow()[0].clone();
        world.recover_shard(0, &log);
        sleep_ms(10_000).await;
        first.run_check(request, Approved).await;
        (first.keeper.delete_hold(&first, "h-1", false, None).await).unwrap();
        sleep_ms(120_000).await;
        world.restart_agent(1);
        check_release_is_stored(world).await;
    })
}

#[test]
fn end_of_a_job_releases_the_other_claims_of_its_request() {
    for is_recovered in [false, true] {
        run_world(0, 2, 1, async |world| {
            let (first, backup) = (world.get_process(0), world.shards.borrow()[0].clone());
            let request = Request {
                request_id: Some(1),
                ..build_request("h-1", 700)
            };
            first.place_claim(request).await.unwrap();
            if is_recovered {
                world.recover_shard(0, &backup);
                sleep_ms(10_000).await;
            }
            let other = first.place_claim(build_request("h-1", 20)).await.unwrap();
            assert!(world.admit_job(&other));
            world.get_process(1).run_check(request, Declined).await;
            for index in 0..2 {
                assert_eq!(world.get_process(index).count_cents(0).await, Some(20));
            }
        })
    }
}

#[test]
fn refusal_that_a_sibling_can_lack_is_an_error() {
    run_world(0, 2, 2, async |world| {
        let first = world.get_process(0);
        let submission = first.place_claim(build_request("h-1", 700)).await.unwrap();
        cut_agents(world);
        world.set_shard_down(1, true);
        let result = (first
            .keeper
            .release_refused_claim(&first, submission.claim_id))
        .await;
        assert_eq!(result, Err(HoldError::NotReplicated(1)));
    })
}

#[test]
fn agent_without_its_file_gets_a_removed_jobs_decline_from_its_sibling() {
    for fault in ["none", "crash", "cut"] {
        run_world(0, 2, 1, async |world| {
            world
                .get_process(0)
                .run_check(build_request("h-1", 700), Declined)
                .await;
            sleep_ms(10_000).await;
            world.shards.borrow_mut()[0].jobs.clear();
            world.replace_file(0, Vec::new());
            if fault == "crash" {
                world.crash_agent(1);
                sleep_ms(5000).await;
                world.restart_agent(1);
                sleep_ms(2000).await;
            } else if fault == "cut" {
                cut_agents(world);
                sleep_ms(5000).await;
                world.cut_links.borrow_mut().clear();
                sleep_ms(2000).await;
            }
            assert_eq!(world.get_process(0).count_cents(0).await, Some(0));
        })
    }
}

#[test]
fn outcome_that_was_shown_outlasts_a_restart_and_its_job() {
    run_world(0, 1, 1, async |world| {
        world
            .get_process(0)
            .run_check(build_request("h-1", 700), Declined)
            .await;
        world.shards.borrow_mut()[0].jobs.clear();
        world.restart_agent(0);
        assert_eq!(world.get_process(0).count_cents(0).await, Some(0));
    })
}

#[test]
fn copy_of_a_claim_without_a_job_counts_in_no_vote_after_its_deadline() {
    for seed in 0..20 {
        run_world(seed, 1, 2, async |world| {
            let former_table = world.shards.borrow()[1].table.clone();
            let request = build_request("h-1", 700);
            world.get_process(0).place_claim(request).await.unwrap();
            world.crash_agent(0);
            // The write of the copy is delayed until after the next join.
            let table = std::mem::replace(&mut world.shards.borrow_mut()[1].table, former_table);
            sleep_ms(10_000).await;
            world.replace_file(0, Vec::new());
            sleep_ms(3000).await;
            for (time, entry) in table.entries.values() {
                (world.shards.borrow_mut()[1].table).write_entry(entry, *time, *time);
            }
            for _ in 0..40 {
                assert_eq!(world.get_process(0).count_cents(0).await, Some(0));
                sleep_ms(50).await;
            }
        })
    }
}
