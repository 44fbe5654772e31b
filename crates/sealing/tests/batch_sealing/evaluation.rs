//! Rows succeed, fail and wait independently, under any plans.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{MAX_AMOUNT_CENTS, testing::build_application};
use rand::seq::IndexedRandom;

use super::*;
use bulwark_sealing::{Circuits, RoundShares, SeedExchange};

#[test]
fn every_row_gets_its_verdict_and_commitment_in_one_message_for_each_round_and_peer() {
    let mut verdicts = BTreeSet::new();
    for (row_count, has_table) in [
        (1, true),
        (3, false),
        (MAX_ROW_COUNT, true),
        (MAX_ROW_COUNT, false),
    ] {
        let mut fixture = Fixture::with_checks(row_count, has_table, |checks| {
            for (index, check) in checks.iter_mut().enumerate() {
                match index % 5 {
                    1 => _ = check.positions.remove(index % 6),
                    2 => {
                        check.positions.remove(index % 6);
                        check.is_consortium_wide = false;
                    }
                    _ if index == 3 => check.positions[0].1 = [MAX_AMOUNT_CENTS; 3],
                    _ if index == 4 => check.application[0] = MAX_AMOUNT_CENTS,
                    _ => {}
                }
            }
        });
        let run = fixture.evaluate_lease(0b11010);
        let round_count = loan::build_row_circuit(&POLICY.rules).get_round_count();
        assert_eq!(run.messages.len(), 6 * round_count);
        for (index, check) in fixture.checks.iter().enumerate() {
            [1, 3, 4]
                .into_iter()
                .for_each(|member| fixture.assert_verdict(&run, member, index));
            let header = run.evaluations[1].get_job_header(index).unwrap();
            let request_key = fixture
                .get_secret(check.submitter)
                .derive_request_key(header);
            assert_eq!(
                header.subject.as_ref().unwrap().application_commitment,
                request_key.commit_to_application(&build_application(&check.application), &[GROUP])
            );
            verdicts.insert(format!("{:?}", compute_verdict(check)));
        }
        assert_eq!(run.evaluations[1].get_finished_rows(), fixture.lease.rows);
    }
    assert!(verdicts.len() >= 8, "{verdicts:?}");
}

#[test]
fn two_leases_of_one_batch_use_the_same_inputs_for_different_rows() {
    let mut fixture = Fixture::new(5, true);
    let whole_lease = fixture.lease.clone();
    for rows in [RowSet(0b10010), RowSet(0b01101)] {
        fixture.lease = whole_lease.clone();
        let lease = &mut fixture.lease;
        lease.rows = rows;
        lease.blocks.end = lease.blocks.start + rows.len() as u64 * POLICY.count_blocks();
        lease.applications = rows
            .iter()
            .map(|row| whole_lease.applications[row])
            .collect();
        (lease.inputs.iter_mut()).for_each(|input| input.used_rows = input.used_rows & rows);
        let run = fixture.evaluate_lease(FIRST_PLAN);
        rows.iter()
            .for_each(|index| fixture.assert_verdict(&run, 0, index));
        assert_eq!(run.evaluations[0].get_finished_rows(), rows);
    }
}

#[test]
fn unusable_position_or_application_fails_only_its_row() {
    let mut fixture = Fixture::with_checks(9, true, |checks| {
        checks[0].positions[3].1 = [u64::MAX; 3];
        checks[1].positions[3].1 = [0, 0, MAX_AMOUNT_CENTS + 1];
        (checks[2].positions.iter_mut()).for_each(|position| position.1[1] = 1 << 63);
        checks[3].application[0] = MAX_AMOUNT_CENTS + 1;
        // The variable-rate amount exceeds the requested one.
        checks[4].application[3] = checks[4].application[1] + 1;
        // The shares of this amount are those of zero.
        checks[5].application[2] = bulwark_mpc::field::Fp::MODULUS;
    });
    let run = fixture.evaluate_lease(FIRST_PLAN);
    for index in 0..6 {
        assert_eq!(
            run.list_states(index)[..3],
            [OUT_OF_RANGE; 3],
            "row {index}"
        );
        assert_eq!(run.find_sent_kind(index as u8), Some(OpeningKind::Validity));
    }
    (6..9).for_each(|index| fixture.assert_verdict(&run, 0, index));
}

#[test]
fn row_opens_only_masked_values_until_it_is_admitted() {
    let mut fixture =
        Fixture::with_checks(3, true, |checks| checks[2].positions[0].1[0] = u64::MAX);
    let mut run = fixture.start_run();
    run.admit_rows(RowSet(0b001));
    run.start_plan(FIRST_PLAN, fixture.lease.rows);
    run.deliver_all();
    fixture.assert_verdict(&run, 0, 0);
    for index in [1, 2] {
        assert_eq!(run.list_states(index), [RowState::Ready; GROUP_SIZE]);
        assert_eq!(run.find_sent_kind(index as u8), Some(OpeningKind::Masked));
    }

    // A member without the admission does not open its peers' shares either.
    (run.evaluations[1..].iter_mut()).for_each(|evaluation| evaluation.admit_rows(RowSet(0b110)));
    run.deliver_all();
    assert_eq!(run.list_states(2), [RowState::Ready; GROUP_SIZE]);

    run.admit_rows(RowSet(0b110));
    run.deliver_all();
    fixture.assert_verdict(&run, 0, 1);
    assert_eq!(run.list_states(2)[0], OUT_OF_RANGE);
}

#[test]
fn row_without_an_input_waits_alone_and_joins_when_it_arrives() {
    let mut fixture = Fixture::new(4, true);
    let input_index = fixture.find_input(BankId(1), InputKind::Applications);
    let late_input = fixture.inputs.remove(input_index);
    let mut run = fixture.evaluate_lease(FIRST_PLAN);
    assert_eq!(run.evaluations[0].get_finished_rows(), RowSet(0b0101));
    assert_eq!(run.list_states(1), [RowState::MissingInput; GROUP_SIZE]);
    let list_missing = |rows| Vec::from_iter(run.evaluations[0].list_missing_inputs(RowSet(rows)));
    assert_eq!(list_missing(0b0011), [&fixture.lease.inputs[input_index]]);
    assert!(list_missing(0b0101).is_empty());

    for (member, evaluation) in fixture.members.iter_mut().zip(&mut run.evaluations) {
        member.read_inputs(evaluation, std::slice::from_ref(&late_input));
    }
    run.deliver_all();
    (0..4).for_each(|index| fixture.assert_verdict(&run, 2, index));
}

#[test]
fn member_reads_a_row_once_it_has_the_policy_and_the_seed_table() {
    let mut fixture = Fixture::new(1, true);
    let TestMember {
        worker,
        topology,
        circuits,
        exchange,
        ..
    } = &mut fixture.members[0];
    let secret = &fixture.cluster.secrets[&NodeId::Worker(*worker)];
    let exchange = std::mem::replace(exchange, SeedExchange::new(*worker, secret, topology, None));
    let circuits = std::mem::replace(circuits, Circuits::new(Arc::default()));
    let mut run = fixture.evaluate_lease(FIRST_PLAN);
    assert_eq!(
        run.list_states(0)[0],
        RowState::Blocked(RowError::UnsupportedPolicy)
    );

    fixture.members[0].circuits = circuits;
    fixture.members[0].read_inputs(&mut run.evaluations[0], &fixture.inputs);
    let error = UnsealError::MissingTable(BankId(0));
    assert_eq!(run.list_states(0)[0], RowState::Blocked(error.into()));

    fixture.members[0].exchange = exchange;
    fixture.members[0].read_inputs(&mut run.evaluations[0], &fixture.inputs);
    run.deliver_all();
    fixture.assert_verdict(&run, 0, 0);
}

#[test]
fn any_plans_with_lost_messages_send_the_same_shares_and_finish_every_row() {
    let plans = Vec::from_iter((0..32u8).filter(|mask| mask.count_ones() == 3));
    for has_table in [true, false] {
        let mut fixture = Fixture::new(4, has_table);
        let mut sent_shares = BTreeMap::new();
        for _ in 0..40 {
            let (mut run, rng) = (fixture.start_run(), &mut fixture.rng);
            for _ in 0..rng.random_range(0..6) {
                run.start_plan(*plans.choose(rng).unwrap(), RowSet(rng.random()));
                run.admit_rows(RowSet(rng.random()));
                for _ in 0..rng.random_range(0..8) {
                    run.deliver_hop(|_, _| rng.random_bool(0.9));
                }
            }
            run.admit_rows(fixture.lease.rows);
            let last_plans = [(); 4].map(|()| *plans.choose(rng).unwrap());
            for (index, plan) in last_plans.into_iter().enumerate() {
                run.start_plan(plan, RowSet(1 << index));
                while run
                    .deliver_hop(|sender, recipient| plan >> sender & plan >> recipient & 1 == 1)
                {
                }
                for member in RowSet(plan.into()).iter() {
                    fixture.assert_verdict(&run, member, index);
                }
            }
            for (sender, _, message) in run.messages {
                for RoundShares {
                    row_index,
                    round,
                    shares,
                } in message.rounds
                {
                    let entry = sent_shares.entry((sender, row_index, round));
                    assert_eq!(*entry.or_insert(shares.clone()), shares);
                }
            }
        }
    }
}

#[test]
fn row_that_three_members_abandon_before_its_validity_gets_no_share_of_a_verdict() {
    let mut fixture = Fixture::new(2, true);
    let mut run = fixture.start_run();
    run.start_plan(FIRST_PLAN, fixture.lease.rows);
    (run.evaluations[1..].iter_mut()).for_each(|evaluation| evaluation.admit_rows(RowSet(0b11)));
    run.deliver_all();
    // Member 0 now has two shares of both validities, and has sent none.
    for member in [0, 3, 4] {
        assert_eq!(
            run.evaluations[member].abandon_rows(RowSet(0b01)),
            RowSet(0b01)
        );
    }
    run.admit_rows(fixture.lease.rows);
    for plan in [FIRST_PLAN, 0b01110, 0b10110] {
        run.start_plan(plan, fixture.lease.rows);
        for (member, evaluation) in fixture.members.iter_mut().zip(&mut run.evaluations) {
            member.read_inputs(evaluation, &fixture.inputs);
        }
        run.deliver_all();
    }
    assert_eq!(run.find_sent_kind(0), Some(OpeningKind::Validity));
    assert_eq!(run.list_states(0)[0], RowState::Abandoned);
    assert_eq!(run.evaluations[1].abandon_rows(RowSet(0b11)), RowSet(0));
    fixture.assert_verdict(&run, 1, 1);
}

#[test]
fn malformed_shares_of_a_fourth_member_block_nothing() {
    let mut fixture = Fixture::new(1, true);
    let mut run = fixture.start_run();
    for (peer, shares) in [(0, &[0xff; 61][..]), (1, &[1; 3]), (5, &[])] {
        let shares = bytes::Bytes::from_static(shares);
        let build_shares = |row_index, round| RoundShares {
            row_index,
            round,
            shares: shares.clone(),
        };
        let message = RoundMessage {
            rounds: Vec::from_iter(
                (0..=u8::MAX).flat_map(|round| [0, 200].map(|row| build_shares(row, round))),
            ),
            masked_digits: Vec::from_iter((0..20).map(|index| (index, shares.clone()))),
            proof_values: vec![(u16::MAX, Default::default())],
        };
        run.evaluations[2].handle_message(peer, message);
    }
    run.admit_rows(fixture.lease.rows);
    run.start_plan(0b11100, fixture.lease.rows);
    run.deliver_all();
    fixture.assert_verdict(&run, 2, 0);
}

#[test]
fn every_instruction_set_gives_the_same_inputs_and_messages() {
    let transcripts = bulwark_mpc::testing::run_at_each_level(|| {
        let mut fixture = Fixture::new(11, false);
        let run = fixture.evaluate_lease(FIRST_PLAN);
        fixture.assert_verdict(&run, 0, 10);
        (fixture.inputs, run.messages)
    });
    assert!(
        transcripts
            .iter()
            .all(|transcript| *transcript == transcripts[0])
    );
}
