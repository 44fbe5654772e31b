//! Which faults leave a bank able to contribute and to take holds.

use std::sync::Arc;

use bulwark_holds::{HoldError, JobOutcome::Approved};
use bulwark_types::{ids::ShardId, keys::RootSecret};

use crate::support::*;

fn build_shard_request(hold_id: &str, cents: u64, shard: u16) -> Request<'_> {
    Request {
        shard,
        ..build_request(hold_id, cents)
    }
}

#[test]
fn agents_that_restart_during_a_shard_outage_count_its_holds_and_take_more() {
    for agent_count in [1, 2] {
        run_world(0, agent_count, 2, async |world| {
            let request = build_shard_request("h-1", 700, 1);
            world.get_process(0).run_check(request, Approved).await;
            world.set_shard_down(1, true);
            (0..agent_count).for_each(|index| world.restart_agent(index));
            let last = world.get_process(agent_count - 1);
            assert_eq!(last.count_cents(0).await, Some(700));
            last.run_check(build_request("h-2", 20), Approved).await;
            last.keeper
                .delete_hold(&last, "h-1", false, None)
                .await
                .unwrap();
            assert_eq!(world.get_process(0).count_cents(0).await, Some(20));
        })
    }
}

#[test]
fn empty_or_damaged_file_gives_no_vote_until_every_shard_has_answered() {
    for fault in ["empty", "damaged"] {
        run_world(0, 1, 2, async |world| {
            let process = world.get_process(0);
            process
                .run_check(build_shard_request("h-1", 700, 1), Approved)
                .await;
            let mut file = world.read_file(0);
            match fault {
                "empty" => file.clear(),
                _ => *file.last_mut().unwrap() ^= 1,
            }
            world.set_shard_down(1, true);
            world.replace_file(0, file);
            // A second restart must not forget the finding.
            for _ in 0..2 {
                assert_eq!(world.get_process(0).count_cents(0).await, None, "{fault}");
                sleep_ms(2000).await;
                world.restart_agent(0);
            }
            world.set_shard_down(1, false);
            assert_eq!(
                world.get_process(0).count_cents(0).await,
                Some(700),
                "{fault}"
            );
        })
    }
}

#[test]
fn holds_are_taken_without_a_sibling_and_refused_without_a_shard_too() {
    run_world(0, 2, 2, async |world| {
        let first = world.get_process(0);
        world.crash_agent(1);
        world.set_shard_down(1, true);
        let error = first.place_claim(build_request("h-1", 1)).await.err();
        assert_eq!(error, Some(HoldError::NotReplicated(1)));
        assert_eq!(first.count_cents(0).await, Some(0));
        // No partial fence has stopped the sibling.
        world.restart_agent(1);
        assert_eq!(world.get_process(1).count_cents(0).await, Some(0));

        world.crash_agent(1);
        world.set_shard_down(1, false);
        sleep_ms(4000).await;
        first.run_check(build_request("h-2", 20), Approved).await;
        // The fenced agent needs neither its sibling nor that one's disk.
        world.crash_agent(0);
        world.restart_agent(1);
        let second = world.get_process(1);
        assert_eq!(second.count_cents(1).await, Some(20));
        second.run_check(build_request("h-3", 300), Approved).await;
    })
}

#[test]
fn one_of_two_partitioned_agents_stays_fenced_until_they_reach_each_other() {
    run_world(0, 2, 2, async |world| {
        let processes = [0, 1].map(|index| world.get_process(index));
        (world.cut_links.borrow_mut()).insert((Node::Agent(0), Node::Agent(1)));
        let race = (processes.iter()).map(|process| process.place_claim(build_request("race", 0)));
        futures::future::join_all(race).await;
        sleep_ms(3000).await;
        let winner = usize::from(processes[0].count_cents(0).await.is_none());
        for index in 1..=20 {
            let hold_id = &index.to_string();
            processes[winner]
                .run_check(build_request(hold_id, 1), Approved)
                .await;
            assert_eq!(processes[1 - winner].count_cents(0).await, None);
            assert_eq!(processes[winner].count_cents(1).await, Some(index));
        }
        world.cut_links.borrow_mut().clear();
        sleep_ms(1000).await;
        assert_eq!(processes[1 - winner].count_cents(0).await, Some(20));
    })
}

#[test]
fn agent_with_a_full_disk_takes_no_hold_and_stops_no_sibling() {
    run_world(0, 2, 1, async |world| {
        let [first, second] = [0, 1].map(|index| world.get_process(index));
        world.agents.borrow_mut()[0].is_disk_full = true;
        let error = first.place_claim(build_request("h-1", 1)).await.err();
        assert_eq!(error, Some(HoldError::NotWritten));
        assert!(first.keeper.watch_fault(None).await.is_some());
        second.run_check(build_request("h-2", 20), Approved).await;
        assert_eq!(first.count_cents(0).await, None);
        world.agents.borrow_mut()[0].is_disk_full = false;
        sleep_ms(3000).await;
        assert_eq!(first.count_cents(0).await, Some(20));
    })
}

#[test]
fn recovered_shard_gets_its_lost_holds_again_while_another_shard_is_down() {
    run_world(0, 1, 2, async |world| {
        let (process, backup) = (world.get_process(0), world.shards.borrow()[0].clone());
        for (hold_id, cents) in [("kept", 1), ("funded", 20), ("deleted", 300)] {
            process
                .run_check(build_request(hold_id, cents), Approved)
                .await;
        }
        let unknown = process
            .place_claim(build_request("unknown", 4000))
            .await
            .unwrap();
        process
            .keeper
            .fund_hold(&process, "funded", Some("L"), None)
            .await
            .unwrap();
        process
            .keeper
            .delete_hold(&process, "deleted", false, None)
            .await
            .unwrap();
        world.set_shard_down(1, true);
        world.shards.borrow_mut()[0] = TestShard {
            recovery_id: 7,
            ..backup
        };
        assert!(!world.admit_job(&unknown));
        sleep_ms(10_000).await;
        assert_eq!(process.count_cents(0).await, Some(4021));
        world.set_shard_down(1, false);
        world.replace_file(0, Vec::new());
        assert_eq!(world.get_process(0).count_cents(1).await, Some(4021));
    })
}

#[test]
fn holds_outlast_a_rotation_and_an_unreadable_one_stops_the_agent_until_the_loss_is_accepted() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        process.run_check(build_request("h-1", 1), Approved).await;
        let former = world.secret.borrow().clone();
        let mut rotated: RootSecret = former.to_hex().parse().unwrap();
        let key = rotated.prepare_next_version(&mut *world.rng.borrow_mut());
        rotated.activate_version(key);
        *world.secret.borrow_mut() = Arc::new(rotated);
        process.run_check(build_request("h-2", 20), Approved).await;
        world.replace_file(0, Vec::new());
        assert_eq!(world.get_process(0).count_cents(0).await, Some(21));

        *world.secret.borrow_mut() = former;
        world.restart_agent(0);
        assert_eq!(world.get_process(0).count_cents(0).await, None);
        world.has_lost_secret.set(true);
        sleep_ms(1000).await;
        assert_eq!(world.get_process(0).count_cents(0).await, None);
        world.get_process(0).keeper.accept_loss().await.unwrap();
        assert_eq!(world.get_process(0).count_cents(0).await, Some(1));
    })
}

#[test]
fn agent_reads_a_table_of_many_pages_and_its_file_stays_bounded() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        for index in 0..9000 {
            let request = Request {
                ttl_ms: if index < 3000 { HOUR_MS } else { 0 },
                ..build_request("", 1)
            };
            let hold_id = &index.to_string();
            process
                .run_check(Request { hold_id, ..request }, Approved)
                .await;
        }
        // Each check has appended two frames of at least 160 bytes.
        assert!(world.agents.borrow()[0].file.len() < 9000 * 2 * 160 * 2 / 3);
        sleep_ms(TIMEOUT_MS).await;
        world.replace_file(0, Vec::new());
        sleep_ms(3000).await;
        assert_eq!(world.get_process(0).count_cents(0).await, Some(3000));
    })
}

#[test]
fn holds_move_with_the_only_shard_to_one_that_no_agent_has_used() {
    run_world(0, 2, 1, async |world| {
        let first = world.get_process(0);
        first.run_check(build_request("h-1", 700), Approved).await;
        world.shards.borrow_mut().push(TestShard::default());
        world.retire_shard(0, 1);
        world.replace_file(1, Vec::new());
        for process in [first, world.get_process(1)] {
            process.keeper.add_shards([ShardId(1)]);
            sleep_ms(1000).await;
            assert_eq!(process.count_cents(1).await, Some(700));
        }
    })
}

#[test]
fn agent_that_has_not_heard_of_its_fence_gets_no_vote_in_an_added_shard() {
    run_world(0, 2, 1, async |world| {
        let [first, second] = [0, 1].map(|index| world.get_process(index));
        let links = [
            (Node::Agent(0), Node::Agent(1)),
            (Node::Agent(1), Node::Shard(0)),
        ];
        world.cut_links.borrow_mut().extend(links);
        first.run_check(build_request("h-1", 700), Approved).await;
        world.shards.borrow_mut().push(TestShard::default());
        assert_eq!(second.count_cents(1).await, None);
        world.cut_links.borrow_mut().clear();
        sleep_ms(5000).await;
        assert_eq!(second.count_cents(1).await, Some(700));
    })
}

#[test]
fn file_that_has_lost_its_start_is_completed_from_the_shards() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        process.run_check(build_request("h-1", 700), Approved).await;
        sleep_ms(3000).await;
        world.agents.borrow_mut()[0].file.clear();
        process.run_check(build_request("h-2", 20), Approved).await;
        world.restart_agent(0);
        assert_eq!(world.get_process(0).count_cents(0).await, Some(720));
    })
}

#[test]
fn slow_disks_never_leave_a_bank_without_a_vote() {
    for is_first_slow in [false, true] {
        run_world(0, 2, 1, async |world| {
            let processes = [0, 1].map(|index| world.get_process(index));
            world.agents.borrow_mut()[0].sync_delay_ms = if is_first_slow { 300 } else { 0 };
            world.agents.borrow_mut()[1].sync_delay_ms = 300;
            let race =
                (processes.iter()).map(|process| process.place_claim(build_request("race", 0)));
            futures::future::join_all(race).await;
            sleep_ms(5000).await;
            let votes =
                futures::future::join_all(processes.iter().map(|process| process.count_cents(0)))
                    .await;
            let voter = votes.iter().position(Option::is_some).unwrap() as u8;
            world
                .get_process(voter)
                .run_check(build_request("h-1", 700), Approved)
                .await;
            world.crash_agent(voter);
            sleep_ms(2000).await;
            assert_eq!(world.get_process(1 - voter).count_cents(0).await, Some(700));
        })
    }
}

#[test]
fn write_that_hangs_is_a_fault_until_it_ends() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        world.agents.borrow_mut()[0].sync_delay_ms = 60_000;
        let error = process.place_claim(build_request("h-1", 1)).await.err();
        assert_eq!(error, Some(HoldError::NotWritten));
        sleep_ms(100).await;
        let fault = process.keeper.wait_for_start().await.unwrap();
        assert!(fault.contains("file of the holds"), "{fault}");
        world.agents.borrow_mut()[0].sync_delay_ms = 0;
        assert_eq!(process.keeper.watch_fault(Some(&fault)).await, None);
    })
}

#[test]
fn agent_that_its_sibling_cannot_call_stays_fenced() {
    run_world(0, 2, 1, async |world| {
        let first = world.get_process(0);
        world.blocked_calls.borrow_mut().insert((0, Node::Agent(1)));
        for index in 0..10 {
            let submission = first
                .place_claim(build_request(&index.to_string(), 1))
                .await
                .unwrap();
            sleep_ms(1500).await;
            assert!(world.admit_job(&submission), "{index}");
        }
    })
}

#[test]
fn fence_outlasts_a_restart_during_a_shard_outage() {
    run_world(0, 2, 2, async |world| {
        world.crash_agent(1);
        world
            .get_process(0)
            .run_check(build_request("h-1", 700), Approved)
            .await;
        sleep_ms(2000).await;
        world.set_shard_down(1, true);
        world.restart_agent(0);
        let first = world.get_process(0);
        first.run_check(build_request("h-2", 20), Approved).await;
        assert_eq!(first.count_cents(0).await, Some(720));
    })
}

#[test]
fn full_table_gets_one_write_a_second_and_the_change_once_it_has_space() {
    run_world(0, 1, 3, async |world| {
        let process = world.get_process(0);
        process.run_check(build_request("h-1", 700), Approved).await;
        world.shards.borrow_mut()[2].is_full = true;
        process.fund_hold(None, None).await.unwrap();
        world.shards.borrow_mut()[2].write_count = 0;
        sleep_ms(10_000).await;
        let write_count = world.shards.borrow()[2].write_count;
        assert!(write_count <= 12, "{write_count} writes in 10 s");
        assert_eq!(process.count_cents(2).await, Some(700));
        world.shards.borrow_mut()[2].is_full = false;
        sleep_ms(1100).await;
        assert_eq!(world.shards.borrow()[2].table.entries.size(), 1);
    })
}

#[test]
#[should_panic(expected = "KH16: a declined claim keeps its entry")]
fn declined_claim_takes_no_space_in_a_table_for_its_time_to_live() {
    run_world(0, 1, 1, async |world| {
        let request = build_request("h-1", 700);
        let process = world.get_process(0);
        process
            .run_check(request, bulwark_holds::JobOutcome::Declined)
            .await;
        sleep_ms(5000).await;
        assert_eq!(process.count_cents(0).await, Some(0));
        let table = &world.shards.borrow()[0].table;
        let time = world.get_time().add_ms(HOUR_MS / 2);
        assert!(
            table.entries.is_empty() || table.find_expired_entry(time).is_some(),
            "KH16: a declined claim keeps its entry"
        );
    })
}
