//! No hold ends early. An expired one neither counts again nor can be funded, whatever gap a shard reports later.

use std::rc::Rc;

use bulwark_holds::{HoldError, JobOutcome::Approved};
use bulwark_types::{ids::ShardId, time::Timestamp};

use crate::support::*;

const TTL_MS: u64 = 20_000;

/// Places a hold in shard 0, and returns an earlier ledger time.
async fn place_hold(world: &Rc<World>) -> Timestamp {
    let start = world.get_time();
    let request = Request {
        ttl_ms: TTL_MS,
        ..build_request("h-1", 700)
    };
    world.get_process(0).run_check(request, Approved).await;
    start
}

/// Lets the hold expire at agent 0, which then crashes.
async fn expire_hold(world: &Rc<World>) {
    sleep_ms(TTL_MS + 2000).await;
    assert_eq!(world.get_process(0).count_cents(0).await, Some(0));
    world.crash_agent(0);
}

/// Makes `shard` report the time since `start` as a gap, as it does after a restore of a backup from then.
fn report_gap(world: &World, shard: usize, start: Timestamp) {
    world.shards.borrow_mut()[shard].clock_gap = Some((start, world.get_time()));
}

fn stop_shard(world: &World) {
    world.shards.borrow_mut()[0].stopped_at = Some(world.get_time());
    world.set_shard_down(0, true);
}

/// Starts shard 0 at the ledger time of its stop, so that it reports no gap.
fn resume_shard(world: &World) {
    let stopped_at = world.shards.borrow_mut()[0].stopped_at.take();
    world.resume_time(stopped_at.unwrap());
    world.set_shard_down(0, false);
}

async fn assert_expired(process: &Process, shard: u16) {
    assert_eq!(process.count_cents(shard).await, Some(0));
    assert_eq!(
        process.fund_hold(None, None).await,
        Err(HoldError::NotFound)
    );
}

#[test]
fn expired_hold_stays_expired_after_a_restart_of_its_agent_and_its_shard() {
    run_world(0, 1, 1, async |world| {
        let start = place_hold(world).await;
        expire_hold(world).await;
        report_gap(world, 0, start);
        for _ in 0..2 {
            world.restart_agent(0);
            assert_expired(&world.get_process(0), 0).await;
        }
    })
}

#[test]
fn agent_that_was_down_gets_the_counted_time_from_its_sibling() {
    run_world(0, 2, 1, async |world| {
        let start = place_hold(world).await;
        world.crash_agent(1);
        expire_hold(world).await;
        report_gap(world, 0, start);
        for index in [0, 1] {
            world.restart_agent(index);
            assert_expired(&world.get_process(index), 0).await;
        }
    })
}

#[test]
fn hold_ends_in_time_at_an_agent_that_starts_during_a_stop_of_its_shard() {
    run_world(0, 1, 2, async |world| {
        place_hold(world).await;
        world.set_shard_down(0, true);
        world.unknown_clock.set(Some((0, ShardId(0))));
        let stopped_at = world.get_time();
        world.restart_agent(0);
        let process = world.get_process(0);
        sleep_ms(TTL_MS - 1000).await;
        assert_eq!(process.count_cents(1).await, Some(700));
        sleep_ms(2000).await;
        assert_expired(&process, 1).await;
        report_gap(world, 0, stopped_at);
        world.set_shard_down(0, false);
        world.unknown_clock.set(None);
        assert_expired(&process, 1).await;
    })
}

#[test]
fn stop_of_every_process_extends_a_hold_only_if_the_agents_host_reboots() {
    for (keeps_boot, expected_cents) in [(true, 0), (false, 700)] {
        run_world(0, 1, 1, async |world| {
            place_hold(world).await;
            world.agents.borrow_mut()[0].keeps_boot = keeps_boot;
            world.crash_agent(0);
            let stopped_at = world.get_time();
            sleep_ms(TTL_MS).await;
            report_gap(world, 0, stopped_at);
            world.restart_agent(0);
            assert_eq!(
                world.get_process(0).count_cents(0).await,
                Some(expected_cents)
            );
        })
    }
}

#[test]
fn step_of_the_clocks_during_an_agents_long_stop_ends_no_hold_early() {
    run_world(0, 1, 1, async |world| {
        place_hold(world).await;
        world.agents.borrow_mut()[0].keeps_boot = true;
        world.crash_agent(0);
        sleep_ms(2000).await;
        world.step_clocks(5000);
        sleep_ms(TTL_MS - 4000).await;
        world.restart_agent(0);
        let process = world.get_process(0);
        assert_eq!(process.count_cents(0).await, Some(700));
        sleep_ms(2000).await;
        assert_expired(&process, 0).await;
    })
}

#[test]
fn hold_from_after_a_gap_ends_in_time() {
    run_world(0, 1, 1, async |world| {
        world.step_clocks(HOUR_MS);
        place_hold(world).await;
        let process = world.get_process(0);
        sleep_ms(TTL_MS - 1000).await;
        assert_eq!(process.count_cents(0).await, Some(700));
        sleep_ms(1000).await;
        assert_expired(&process, 0).await;
    })
}

#[test]
fn expired_hold_of_a_retired_shard_does_not_return_by_the_gaps_of_its_heir() {
    run_world(0, 1, 2, async |world| {
        let start = place_hold(world).await;
        world.crash_agent(0);
        sleep_ms(TTL_MS).await;
        report_gap(world, 1, start);
        world.restart_agent(0);
        let process = world.get_process(0);
        assert_expired(&process, 0).await;
        world.retire_shard(0, 1);
        sleep_ms(5000).await;
        assert_expired(&process, 1).await;
    })
}

/// Returns an agent that lacks the time in which the hold has expired.
async fn lose_counted_time(world: &Rc<World>) -> Process {
    let start = place_hold(world).await;
    expire_hold(world).await;
    report_gap(world, 0, start);
    world.replace_file(0, Vec::new());
    world.get_process(0)
}

#[test]
fn hold_that_can_have_expired_at_any_agent_is_funded_only_after_another_check() {
    run_world(0, 1, 1, async |world| {
        let process = lose_counted_time(world).await;
        assert_eq!(process.fund_hold(None, None).await, Err(HoldError::Overdue));
        process.run_check(build_request("h-1", 700), Approved).await;
        assert_eq!(process.fund_hold(None, None).await, Ok(700));
    })
}

#[test]
#[should_panic(expected = "HOLD7: an expired hold counts again")]
fn expired_hold_stays_expired_after_a_gap_and_the_loss_of_its_file() {
    run_world(0, 1, 1, async |world| {
        let process = lose_counted_time(world).await;
        let cents = process.count_cents(0).await.unwrap();
        assert_ne!(cents, 700, "HOLD7: an expired hold counts again");
        assert_eq!(cents, 0);
    })
}

#[test]
fn hold_from_before_a_step_of_the_clocks_can_be_funded_once_those_are_corrected() {
    run_world(0, 1, 1, async |world| {
        place_hold(world).await;
        let process = world.get_process(0);
        world.step_clocks(HOUR_MS);
        assert_eq!(process.fund_hold(None, None).await, Err(HoldError::Overdue));
        world.clock_lead_ms.set(HOUR_MS);
        assert_eq!(process.fund_hold(None, None).await, Ok(700));
    })
}

#[test]
fn smaller_renewal_is_funded_while_a_gap_extends_the_first_claim() {
    run_world(0, 1, 1, async |world| {
        place_hold(world).await;
        let process = world.get_process(0);
        process.run_check(build_request("h-1", 500), Approved).await;
        world.step_clocks(2 * TTL_MS);
        let hold = process.keeper.get_hold(&process, "h-1").await.unwrap();
        for _ in 0..2 {
            assert_eq!(process.fund_hold(None, Some(&hold.revision)).await, Ok(500));
        }
        assert_eq!(process.count_cents(0).await, Some(700));
        sleep_ms(TTL_MS).await;
        assert_eq!(process.count_cents(0).await, Some(500));
    })
}

#[test]
fn hold_ends_in_time_while_its_shard_is_stopped() {
    run_world(0, 1, 2, async |world| {
        place_hold(world).await;
        stop_shard(world);
        sleep_ms(TTL_MS + 1).await;
        assert_expired(&world.get_process(0), 1).await;
    })
}

#[test]
fn siblings_count_a_stop_once_if_its_gap_also_contains_a_step() {
    run_world(0, 2, 1, async |world| {
        place_hold(world).await;
        sleep_ms(2000).await;
        world.agents.borrow_mut()[1].keeps_boot = true;
        world.crash_agent(1);
        let stepped_at = world.get_time();
        world.skip_time(120_000);
        report_gap(world, 0, stepped_at);
        sleep_ms(9000).await;
        report_gap(world, 0, stepped_at);
        world.restart_agent(1);
        sleep_ms(2000).await;
        for index in [0, 1] {
            assert_eq!(world.get_process(index).count_cents(0).await, Some(700));
        }
    })
}

#[test]
fn hold_that_expires_in_a_stop_stays_expired_when_its_shard_resumes_at_the_former_time() {
    run_world(0, 2, 2, async |world| {
        place_hold(world).await;
        sleep_ms(TTL_MS - 3000).await;
        stop_shard(world);
        sleep_ms(7000).await;
        resume_shard(world);
        for index in [0, 1] {
            assert_expired(&world.get_process(index), 1).await;
        }
    })
}

#[test]
fn stop_from_before_a_hold_does_not_count_at_a_sibling_that_returns_after_a_step() {
    run_world(0, 2, 1, async |world| {
        world.agents.borrow_mut()[1].keeps_boot = true;
        world.crash_agent(1);
        stop_shard(world);
        sleep_ms(TTL_MS).await;
        resume_shard(world);
        sleep_ms(2000).await;
        place_hold(world).await;
        world.step_clocks(TTL_MS);
        world.restart_agent(1);
        for (duration_ms, expected_cents) in [(TTL_MS - 2000, 700), (2000, 0)] {
            sleep_ms(duration_ms).await;
            for index in [0, 1] {
                let cents = world.get_process(index).count_cents(0).await;
                assert_eq!(cents, Some(expected_cents));
            }
        }
    })
}

/// Lets a hold expire in a stop of its shard, and funds it without the file. `lead_ms` is ledger time's lead before the stop.
async fn fund_hold_after_lost_stop(world: &Rc<World>, lead_ms: u64) -> Result<u64, HoldError> {
    place_hold(world).await;
    world.clock_lead_ms.set(lead_ms);
    stop_shard(world);
    sleep_ms(TTL_MS + 2000).await;
    assert_expired(&world.get_process(0), 1).await;
    world.crash_agent(0);
    resume_shard(world);
    world
        .clock_lead_ms
        .set(lead_ms.saturating_sub(TTL_MS + 2000));
    world.shards.borrow_mut()[0].lost_ms = lead_ms - world.clock_lead_ms.get();
    world.replace_file(0, Vec::new());
    world.get_process(0).fund_hold(None, None).await
}

#[test]
fn expired_hold_is_not_funded_after_a_stop_that_has_only_reduced_the_lead_of_its_shard() {
    let result = run_world(0, 1, 2, async |world| {
        fund_hold_after_lost_stop(world, HOUR_MS).await
    });
    assert_eq!(result, Err(HoldError::Overdue));
}

#[test]
#[should_panic(expected = "HOLD7: an expired hold is funded")]
fn expired_hold_is_not_funded_after_a_stop_that_no_clock_and_no_file_shows() {
    let result = run_world(0, 1, 2, async |world| {
        fund_hold_after_lost_stop(world, 0).await
    });
    assert_ne!(result, Ok(700), "HOLD7: an expired hold is funded");
    assert_eq!(result, Err(HoldError::Overdue));
}

#[test]
fn hold_that_only_its_shard_has_ended_stays_expired_at_an_agent_that_starts_during_a_stop() {
    run_world(0, 1, 2, async |world| {
        place_hold(world).await;
        world.crash_agent(0);
        sleep_ms(TTL_MS / 2).await;
        world.restart_agent(0);
        sleep_ms(TTL_MS / 2 + 2000).await;
        stop_shard(world);
        world.unknown_clock.set(Some((0, ShardId(0))));
        world.restart_agent(0);
        assert_expired(&world.get_process(0), 1).await;
    })
}

#[test]
fn hold_is_funded_after_a_correction_of_clocks_that_were_behind() {
    run_world(0, 1, 1, async |world| {
        world.clock_lead_ms.set(HOUR_MS);
        place_hold(world).await;
        world.clock_lead_ms.set(0);
        assert_eq!(world.get_process(0).fund_hold(None, None).await, Ok(700));
    })
}

#[test]
fn claim_counts_for_as_long_as_its_stopped_shard_can_approve_its_job() {
    run_world(0, 1, 2, async |world| {
        let process = world.get_process(0);
        let request = Request {
            ttl_ms: TTL_MS,
            ..build_request("h-1", 700)
        };
        assert!(world.admit_job(&process.place_claim(request).await.unwrap()));
        stop_shard(world);
        sleep_ms(2 * TTL_MS).await;
        assert_eq!(process.count_cents(1).await, Some(700));
    })
}

#[test]
fn wait_of_a_request_extends_no_hold() {
    run_world(0, 1, 2, async |world| {
        world.lookup_ms.set(Some(1500));
        let start = place_hold(world).await;
        stop_shard(world);
        sleep_ms(start.add_ms(TTL_MS + 50).get_ms_since(world.get_time())).await;
        assert_eq!(world.get_process(0).count_cents(1).await, Some(0));
    })
}

#[test]
fn heir_whose_clocks_have_stepped_ahead_of_the_retired_shards_ends_no_hold_early() {
    run_world(0, 1, 2, async |world| {
        let start = place_hold(world).await;
        let gap = (start.subtract_ms(2 * TTL_MS), start.add_ms(HOUR_MS));
        world.retire_shard(0, 1);
        sleep_ms(5000).await;
        world.skip_time(HOUR_MS + 2 * TTL_MS);
        world.shards.borrow_mut()[1].clock_gap = Some(gap);
        assert_eq!(world.get_process(0).count_cents(1).await, Some(700));
    })
}

async fn assert_no_revival(process: Process) {
    let cents = process.count_cents(0).await;
    assert_ne!(cents, Some(700), "HOLD7: an expired hold counts again");
    assert_expired(&process, 0).await;
}

#[test]
#[should_panic(expected = "HOLD7: an expired hold counts again")]
fn time_that_an_agent_has_counted_in_a_gap_outlasts_its_file() {
    run_world(0, 1, 1, async |world| {
        let start = place_hold(world).await;
        expire_hold(world).await;
        report_gap(world, 0, start);
        world.restart_agent(0);
        sleep_ms(2000).await;
        world.replace_file(0, Vec::new());
        assert_no_revival(world.get_process(0)).await;
    })
}

#[test]
#[should_panic(expected = "HOLD7: an expired hold counts again")]
fn expired_hold_stays_expired_at_an_agent_that_was_down_since_before_it() {
    run_world(0, 2, 1, async |world| {
        world.agents.borrow_mut()[1].keeps_boot = true;
        world.crash_agent(1);
        let start = place_hold(world).await;
        expire_hold(world).await;
        report_gap(world, 0, start);
        world.restart_agent(1);
        sleep_ms(2000).await;
        assert_no_revival(world.get_process(1)).await;
    })
}

#[test]
fn expired_hold_is_not_funded_while_its_leading_shard_is_stopped() {
    run_world(0, 1, 2, async |world| {
        world.clock_lead_ms.set(HOUR_MS);
        place_hold(world).await;
        stop_shard(world);
        world.crash_agent(0);
        sleep_ms(TTL_MS + 2000).await;
        world.unknown_clock.set(Some((0, ShardId(0))));
        world.restart_agent(0);
        let result = world.get_process(0).fund_hold(None, None).await;
        assert_eq!(result, Err(HoldError::Overdue));
    })
}

/// Places a hold in shard 0, whose clocks alone have stepped back, and retires that shard.
async fn retire_leading_shard(world: &Rc<World>) {
    world.shards.borrow_mut()[0].lead_ms = HOUR_MS;
    place_hold(world).await;
    world.retire_shard(0, 1);
    sleep_ms(5000).await;
}

#[test]
fn live_hold_of_a_retired_shard_is_funded_if_only_that_shards_clocks_have_stepped_back() {
    run_world(0, 1, 2, async |world| {
        retire_leading_shard(world).await;
        assert_eq!(world.get_process(0).fund_hold(None, None).await, Ok(700));
    })
}

#[test]
#[should_panic(expected = "HOLD7: a live hold cannot be funded")]
fn live_hold_of_a_removed_leading_shard_is_funded_after_a_restart_of_its_agent() {
    run_world(0, 1, 2, async |world| {
        retire_leading_shard(world).await;
        world.unknown_clock.set(Some((0, ShardId(0))));
        world.restart_agent(0);
        let result = world.get_process(0).fund_hold(None, None).await;
        assert_ne!(
            result,
            Err(HoldError::Overdue),
            "HOLD7: a live hold cannot be funded"
        );
        assert_eq!(result, Ok(700));
    })
}

#[test]
fn expired_hold_of_a_retired_leading_shard_is_not_funded_after_a_reboot() {
    for unknown_clock in [None, Some((0, ShardId(0)))] {
        run_world(0, 1, 2, async |world| {
            world.clock_lead_ms.set(HOUR_MS);
            place_hold(world).await;
            stop_shard(world);
            world.retire_shard(0, 1);
            sleep_ms(5000).await;
            world.crash_agent(0);
            sleep_ms(TTL_MS).await;
            world.unknown_clock.set(unknown_clock);
            world.restart_agent(0);
            let result = world.get_process(0).fund_hold(None, None).await;
            assert_eq!(result, Err(HoldError::Overdue));
        })
    }
}
