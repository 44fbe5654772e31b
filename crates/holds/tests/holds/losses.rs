//! A file or a shard returns to an earlier state, or a secret is lost. A vote then has every claim, or is refused.

use std::{rc::Rc, sync::Arc};

use bulwark_holds::{
    HoldError,
    JobOutcome::{Approved, Declined},
};
use bulwark_types::{ids::ShardId, keys::RootSecret};

use crate::support::*;

/// Asserts that the agent with `index` gives no vote in shard 0 with another sum than `expected_cents`, from now
/// on for 5 s. Returns whether it then votes.
async fn is_voting(world: &Rc<World>, index: u8, expected_cents: u64) -> bool {
    let (end_time, mut cents) = (world.get_time().add_ms(5000), None);
    while world.get_time() < end_time {
        cents = world.get_process(index).count_cents(0).await;
        assert_eq!(cents.unwrap_or(expected_cents), expected_cents);
        sleep_ms(20).await;
    }
    cents.is_some()
}

fn set_link_cut(world: &World, index: u8, node: Node, is_cut: bool) {
    let mut links = world.cut_links.borrow_mut();
    match is_cut {
        true => links.insert((Node::Agent(index), node)),
        false => links.remove(&(Node::Agent(index), node)),
    };
}

#[test]
fn file_from_the_last_second_is_completed_during_an_outage() {
    for (seed, shard_count) in (0..8).zip([2, 3].into_iter().cycle()) {
        run_world(seed, 1, shard_count, async |world| {
            let process = world.get_process(0);
            let build = |hold_id, cents| Request {
                shard: 1,
                ..build_request(hold_id, cents)
            };
            process.run_check(build("h-1", 1), Approved).await;
            sleep_ms(100).await;
            let file = world.read_file(0);
            process.run_check(build("h-2", 20), Approved).await;
            world.set_shard_down(1, true);
            world.replace_file(0, file);
            assert!(is_voting(world, 0, 21).await);
        })
    }
}

#[test]
fn funding_outlasts_an_older_file_and_the_outage_of_any_shard() {
    for seed in 0..8 {
        run_world(seed, 1, 3, async |world| {
            let process = world.get_process(0);
            let request = Request {
                ttl_ms: 0,
                ..build_request("h-1", 700)
            };
            process.run_check(request, Approved).await;
            let file = world.read_file(0);
            (0..2).for_each(|shard| set_link_cut(world, 0, Node::Shard(shard), true));
            let result = process.keeper.fund_hold(&process, "h-1", None, None).await;
            assert_eq!(result.err(), Some(HoldError::NoShard));
            set_link_cut(world, 0, Node::Shard(1), false);
            process
                .keeper
                .fund_hold(&process, "h-1", None, None)
                .await
                .unwrap();
            world.crash_agent(0);
            world.cut_links.borrow_mut().clear();
            sleep_ms(2 * TIMEOUT_MS).await;
            world.set_shard_down(1 + seed as usize % 2, true);
            world.replace_file(0, file);
            assert!(is_voting(world, 0, 700).await);
        })
    }
}

#[test]
fn claim_in_flight_is_refused_after_a_start_from_an_older_file() {
    run_world(0, 2, 1, async |world| {
        let file = world.read_file(1);
        let submission = (world.get_process(0).place_claim(build_request("h-1", 700))).await;
        world.replace_file(1, file);
        assert_eq!(world.get_process(1).count_cents(0).await, Some(0));
        assert!(!world.admit_job(&submission.unwrap()));
    })
}

#[test]
fn claim_from_the_outage_of_the_other_shard_comes_from_the_sibling() {
    run_world(0, 2, 2, async |world| {
        let file = world.read_file(1);
        set_link_cut(world, 0, Node::Shard(0), true);
        set_link_cut(world, 1, Node::Shard(0), true);
        let request = Request {
            shard: 1,
            ..build_request("h-1", 700)
        };
        world.get_process(0).run_check(request, Approved).await;
        world.set_shard_down(1, true);
        world.crash_agent(0);
        world.replace_file(1, file);
        set_link_cut(world, 1, Node::Shard(0), false);
        assert!(!is_voting(world, 1, 700).await);
        world.restart_agent(0);
        assert!(is_voting(world, 1, 700).await);
    })
}

#[test]
fn claim_from_the_outage_of_the_other_shard_is_copied_there_later() {
    run_world(0, 1, 2, async |world| {
        let file = world.read_file(0);
        world.set_shard_down(0, true);
        let request = Request {
            shard: 1,
            ..build_request("h-1", 700)
        };
        world.get_process(0).run_check(request, Approved).await;
        world.set_shard_down(0, false);
        sleep_ms(TIMEOUT_MS + 500).await;
        world.set_shard_down(1, true);
        world.replace_file(0, file);
        assert!(is_voting(world, 0, 700).await);
    })
}

#[test]
fn start_without_two_shards_or_after_a_retirement_waits_for_all() {
    for is_retired in [false, true] {
        run_world(0, 1, 3, async |world| {
            let file = world.read_file(0);
            let request = Request {
                shard: 1,
                ..build_request("h-1", 700)
            };
            world.get_process(0).run_check(request, Approved).await;
            match is_retired {
                true => world.retire_shard(2, 1),
                false => world.set_shard_down(2, true),
            }
            sleep_ms(if is_retired { 2000 } else { 0 }).await;
            world.set_shard_down(1, true);
            world.replace_file(0, file);
            assert!(!is_voting(world, 0, 700).await);
            world.set_shard_down(1, false);
            assert!(is_voting(world, 0, 700).await);
        })
    }
}

#[test]
fn copy_of_a_withdrawn_claim_does_not_stay_for_its_time_to_live() {
    run_world(0, 1, 2, async |world| {
        let process = world.get_process(0);
        process
            .place_claim(build_request("h-1", 700))
            .await
            .unwrap();
        assert_eq!(world.shards.borrow()[1].table.entries.size(), 1);
        sleep_ms(70_000).await;
        assert_eq!(world.shards.borrow()[1].table.entries.size(), 0);
    })
}

#[test]
fn sibling_that_was_fenced_or_emptied_has_the_holds_that_a_recovery_has_lost() {
    for (fault, shard_count) in [("fenced", 1), ("emptied", 1), ("fenced", 2), ("emptied", 2)] {
        run_world(0, 2, shard_count, async |world| {
            let backups = world.shards.borrow().clone();
            if fault == "fenced" {
                world.crash_agent(1);
            }
            let request = build_request("h-1", 700);
            world.get_process(0).run_check(request, Approved).await;
            world.crash_agent(0);
            (backups.iter().enumerate()).for_each(|(id, backup)| world.recover_shard(id, backup));
            match fault {
                "fenced" => world.restart_agent(1),
                _ => world.replace_file(1, Vec::new()),
            }
            assert!(!is_voting(world, 1, 700).await, "{fault}");
            let message = world.get_process(1).keeper.watch_fault(None).await.unwrap();
            assert!(message.contains("agent with index 0"), "{message}");
            world.restart_agent(0);
            assert!(is_voting(world, 1, 700).await, "{fault}");
            // The shard is complete from now on.
            world.crash_agent(0);
            world.replace_file(1, Vec::new());
            assert!(is_voting(world, 1, 700).await, "{fault}");
        })
    }
}

#[test]
fn running_agent_that_has_not_heard_of_its_fence_has_the_holds_that_a_recovery_has_lost() {
    run_world(0, 2, 1, async |world| {
        let backup = world.shards.borrow()[0].clone();
        set_link_cut(world, 0, Node::Agent(1), true);
        set_link_cut(world, 1, Node::Shard(0), true);
        let request = build_request("h-1", 700);
        world.get_process(0).run_check(request, Approved).await;
        set_link_cut(world, 0, Node::Shard(0), true);
        world.recover_shard(0, &backup);
        set_link_cut(world, 1, Node::Shard(0), false);
        assert!(!is_voting(world, 1, 700).await);
        set_link_cut(world, 0, Node::Agent(1), false);
        is_voting(world, 1, 700).await;
        assert!(is_voting(world, 1, 700).await);
    })
}

#[test]
fn heir_gets_the_holds_of_a_shard_that_is_given_up() {
    run_world(0, 1, 2, async |world| {
        let (process, backup) = (world.get_process(0), world.shards.borrow()[0].clone());
        for (hold_id, cents, outcome) in [("h-1", 700, Approved), ("h-2", 20, Declined)] {
            let request = Request {
                shard: 1,
                ..build_request(hold_id, cents)
            };
            process.run_check(request, outcome).await;
        }
        world.recover_shard(0, &backup);
        assert!(is_voting(world, 0, 700).await);
        let entry_count = world.shards.borrow()[0].table.entries.size();
        world.abandon_shard(1, 0);
        assert!(is_voting(world, 0, 700).await);
        world.replace_file(0, Vec::new());
        assert!(is_voting(world, 0, 700).await);
        assert_eq!(entry_count, 2, "the recovered shard has its copies again");
    })
}

#[test]
fn fenced_sibling_has_the_holds_of_a_shard_that_leaves_without_them() {
    for is_abandoned in [true, false] {
        run_world(0, 2, 3, async |world| {
            let backup = world.shards.borrow()[1].clone();
            world.crash_agent(1);
            let request = Request {
                shard: 1,
                ..build_request("h-1", 700)
            };
            world.get_process(0).run_check(request, Approved).await;
            world.crash_agent(0);
            // Shard 2 has the copy.
            world.retire_shard(2, 1);
            if is_abandoned {
                world.abandon_shard(1, 0);
            } else {
                world.recover_shard(1, &backup);
                world.retire_shard(1, 0);
            }
            world.shards.borrow_mut()[2].heir = Some(ShardId(0));
            world.restart_agent(1);
            assert!(!is_voting(world, 1, 700).await);
            world.restart_agent(0);
            assert!(is_voting(world, 1, 700).await);
            world.crash_agent(0);
            world.replace_file(1, Vec::new());
            assert!(is_voting(world, 1, 700).await);
        })
    }
}

#[test]
fn restoration_by_a_sibling_that_has_forgotten_the_fence_lets_no_fenced_agent_vote() {
    run_world(0, 2, 3, async |world| {
        let backup = world.shards.borrow()[0].clone();
        set_link_cut(world, 0, Node::Agent(1), true);
        (0..3).for_each(|shard| set_link_cut(world, 1, Node::Shard(shard), true));
        let request = Request {
            shard: 1,
            ..build_request("h-1", 700)
        };
        world.get_process(0).run_check(request, Approved).await;
        (1..3).for_each(|shard| world.set_shard_down(shard, true));
        world.recover_shard(0, &backup);
        set_link_cut(world, 0, Node::Agent(1), false);
        world.restart_agent(0);
        sleep_ms(1000).await;
        set_link_cut(world, 1, Node::Shard(0), false);
        assert!(!is_voting(world, 1, 700).await);
        (1..3).for_each(|shard| world.set_shard_down(shard, false));
        world.cut_links.borrow_mut().clear();
        assert!(is_voting(world, 1, 700).await);
    })
}

#[test]
fn recovery_needs_no_sibling_while_another_shard_has_the_fences() {
    run_world(0, 2, 2, async |world| {
        let backup = world.shards.borrow()[0].clone();
        let request = build_request("h-1", 700);
        world.get_process(0).run_check(request, Approved).await;
        world.crash_agent(1);
        world.recover_shard(0, &backup);
        assert!(is_voting(world, 0, 700).await);
        world.crash_agent(0);
        world.replace_file(1, Vec::new());
        assert!(is_voting(world, 1, 700).await);
    })
}

#[test]
fn bank_that_may_have_lost_holds_contributes_only_once_it_has_accepted_that() {
    for loss in ["secret", "file and shard", "sibling and shard"] {
        run_world(0, 2, 1, async |world| {
            let process = world.get_process(0);
            // Without a loss, this accepts no later one.
            process.keeper.accept_loss().await.unwrap();
            for _ in 0..2 {
                let backup = world.shards.borrow()[0].clone();
                world.crash_agent(0);
                world.restart_agent(1);
                sleep_ms(2000).await;
                let request = build_request("h-1", 700);
                world.get_process(1).run_check(request, Approved).await;
                world.crash_agent(1);
                world.agents.borrow_mut()[1].file.clear();
                if loss == "secret" {
                    let secret = RootSecret::generate(&mut *world.rng.borrow_mut());
                    *world.secret.borrow_mut() = Arc::new(secret);
                    world.has_lost_secret.set(true);
                } else {
                    world.recover_shard(0, &backup);
                }
                world.replace_file(0, Vec::new());
                if loss == "file and shard" {
                    world.restart_agent(1);
                }
                assert!(!is_voting(world, 0, 700).await, "{loss}");
                let keeper = world.get_process(0).keeper;
                let message = keeper.wait_for_start().await.unwrap();
                assert!(message.contains("DELETE /v1/lost-holds"), "{message}");
                keeper.accept_loss().await.unwrap();
                assert!(is_voting(world, 0, 0).await, "{loss}");
                world.replace_file(1, Vec::new());
                assert!(is_voting(world, 1, 0).await, "{loss}");
            }
        })
    }
}

#[test]
fn backup_from_before_an_agents_first_join_hides_none_of_its_holds() {
    run_world(0, 1, 1, async |world| {
        let backup = world.shards.borrow()[0].clone();
        world.crash_agent(0);
        world.agents.borrow_mut().push(TestAgent::default());
        world.restart_agent(1);
        world
            .get_process(1)
            .run_check(build_request("h-1", 700), Approved)
            .await;
        world.crash_agent(1);
        world.recover_shard(0, &backup);
        world.restart_agent(0);
        assert!(!is_voting(world, 0, 700).await);
        world.restart_agent(1);
        assert!(is_voting(world, 0, 700).await);
    })
}

#[test]
fn bank_without_a_file_trusts_a_recovered_shard_only_if_it_is_newer_than_the_recovery() {
    for is_bank_new in [false, true] {
        run_world(0, 1, 1, async |world| {
            world.is_bank_new.set(is_bank_new);
            world.recover_shard(0, &TestShard::default());
            world.replace_file(0, Vec::new());
            assert_eq!(is_voting(world, 0, 0).await, is_bank_new);
            world.get_process(0).keeper.accept_loss().await.unwrap();
            assert!(is_voting(world, 0, 0).await);
        })
    }
}

#[test]
#[should_panic(expected = "KW3: a vote lacks an approved hold")]
fn older_file_gives_no_vote_without_a_hold_while_the_outages_of_two_shards_swap() {
    run_world(0, 1, 2, async |world| {
        let file = world.read_file(0);
        world.set_shard_down(0, true);
        let request = Request {
            shard: 1,
            ..build_request("h-1", 700)
        };
        world.get_process(0).run_check(request, Approved).await;
        world.crash_agent(0);
        world.set_shard_down(1, true);
        world.set_shard_down(0, false);
        world.replace_file(0, file);
        sleep_ms(5000).await;
        let cents = world.get_process(0).count_cents(0).await;
        assert_ne!(cents, Some(0), "KW3: a vote lacks an approved hold");
    })
}

#[test]
#[should_panic(expected = "KL5: a vote lacks an approved hold")]
fn older_file_gives_no_vote_without_a_hold_after_the_recovery_of_the_sole_shard() {
    run_world(0, 1, 1, async |world| {
        let (file, backup) = (world.read_file(0), world.shards.borrow()[0].clone());
        let request = build_request("h-1", 700);
        world.get_process(0).run_check(request, Approved).await;
        world.recover_shard(0, &backup);
        world.replace_file(0, file);
        sleep_ms(5000).await;
        let cents = world.get_process(0).count_cents(0).await;
        assert_ne!(cents, Some(0), "KL5: a vote lacks an approved hold");
    })
}

#[test]
#[should_panic(expected = "KH9: the bank is missing")]
fn bank_contributes_after_the_recovery_of_the_sole_shard_while_an_agent_is_down() {
    run_world(0, 2, 1, async |world| {
        let backup = world.shards.borrow()[0].clone();
        let request = build_request("h-1", 700);
        world.get_process(0).run_check(request, Approved).await;
        world.crash_agent(1);
        world.recover_shard(0, &backup);
        assert!(is_voting(world, 0, 700).await, "KH9: the bank is missing");
    })
}

#[test]
#[should_panic(expected = "KH10: the bank is missing")]
fn agent_without_its_file_contributes_while_one_of_three_shards_is_down() {
    run_world(0, 1, 3, async |world| {
        let request = build_request("h-1", 700);
        world.get_process(0).run_check(request, Approved).await;
        world.set_shard_down(2, true);
        world.replace_file(0, Vec::new());
        assert!(is_voting(world, 0, 700).await, "KH10: the bank is missing");
    })
}
