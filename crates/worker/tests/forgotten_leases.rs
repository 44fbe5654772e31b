//! A forced recovery or a restore makes the ledger forget leases, whose blocks are used.

mod support;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use bulwark_ledger::command::Command;
use bulwark_worker::{Message, message::BatchMessage};
use support::{World, get_member, get_rounds, to_duration};

fn set_ledger_outage(world: &mut World, is_down: bool) {
    (0..5).for_each(|member| world.get_node(get_member(member)).is_cut_off_from_ledger = is_down);
}

#[test]
fn blocks_of_a_forgotten_lease_mask_no_other_inputs() {
    for seed in 0..30 {
        let mut world = World::start(seed, 1);
        let (loses_starts, loses_coordinator) = (seed % 3 == 2, seed % 3 > 0);
        let coordinator = world.get_coordinator();
        let used_ranges = Rc::<RefCell<BTreeMap<_, _>>>::default();
        let record = used_ranges.clone();
        world.filter = Box::new(move |_, _, message| {
            if let Message::Batch(id, BatchMessage::Rounds(rounds)) = message {
                record.borrow_mut().insert(*id, rounds.blocks);
            }
            true
        });
        world.ledger.first_members =
            Some(world.get_followers([0, 1 + seed as u8 % 2, 3 + seed as u8 / 15]));
        world.member_filter =
            Box::new(move |_, recipient, _| !loses_starts || recipient == coordinator);
        let saved_log = world.ledger.log.clone();
        world.submit_job();
        while used_ranges.borrow().is_empty() {
            assert!(world.now < to_duration(3000));
            world.run_for(to_duration(1));
        }
        set_ledger_outage(&mut world, true);
        if loses_coordinator {
            world.kill_worker(coordinator);
        }
        world.run_for(to_duration(2000));

        world.member_filter = Box::new(|_, _, _| true);
        world.ledger.first_members = None;
        world.ledger.restore_log(saved_log);
        set_ledger_outage(&mut world, false);
        world.run_for(to_duration(2000));
        world.jobs.clear();
        world.submit_job();
        world.check_verdicts();
        let ranges = Vec::from_iter(used_ranges.take().into_values());
        assert!(!ranges[1..].contains(&ranges[0]), "seed {seed}");
    }
}

/// Only the coordinator and one other member ever hear of the lease, and both are lost with it.
#[test]
fn no_block_from_before_a_recovery_is_used_after_it() {
    for (seed, logging_delay_ms) in [(0, 0), (1, 0), (2, 300), (3, 300)] {
        let mut world = World::start(seed, 3);
        let lost_members = [0, 1].map(|offset| world.get_follower(offset));
        let old_term = world.get_term();
        let saved_log = world.ledger.log.clone();
        world.filter = Box::new(move |sender, recipient, _| {
            lost_members.contains(&sender) == lost_members.contains(&recipient)
        });
        world.ledger.first_members = Some(world.get_followers([0, 1, 2]));
        world.member_filter = Box::new(move |_, recipient, _| lost_members.contains(&recipient));
        world.submit_job();
        world.run_for(to_duration(10));
        set_ledger_outage(&mut world, true);
        lost_members
            .into_iter()
            .for_each(|member| world.kill_worker(member));
        world.run_for(to_duration(2000));

        world.filter = Box::new(move |_, _, message| {
            assert!(
                get_rounds(message).is_none_or(|message| message.rounds.rounds.is_empty()
                    || message.blocks.epoch.term > old_term)
            );
            true
        });
        world.ledger.first_members = None;
        world.member_filter = Box::new(|_, _, _| true);
        world.ledger.restore_log(saved_log);
        set_ledger_outage(&mut world, false);
        world.run_for(to_duration(logging_delay_ms));
        world
            .ledger
            .append_entry(world.now, &[Command::RecordForcedRecoveries(vec![7])]);
        world.jobs.clear();
        world.run_load(to_duration(2000));
        world.check_verdicts();
        let stock_block_count = world.get_status(world.get_coordinator()).stock_block_count;
        assert!(stock_block_count < world.config.pool_block_count * 5 / 4);
    }
}

/// The ledger raises `oldest_epoch` only with an epoch's second entry, and can answer before that.
#[test]
fn a_term_that_is_taken_up_at_the_start_of_an_epoch_is_replaced() {
    for seed in 0..4 {
        let mut world = World::start(seed, 1);
        let worker = world.get_coordinator();
        let record = world.ledger.get_record(worker.group);
        let claim = Command::ClaimCoordinator {
            worker,
            previous_term: record.term,
            incarnation: record.incarnation,
        };
        for command in [
            claim,
            Command::StartEpoch {
                recovery_id: 7,
                keeps_live_jobs: false,
                needs_witnesses: false,
            },
        ] {
            world.ledger.append_entry(world.now, &[command]);
        }
        world.run_for(to_duration(1000));
        world.submit_job();
        world.check_verdicts();
    }
}
