//! No altered, misplaced or dishonest input, and no inconsistent lease, gives a verdict.

use bulwark_mpc::field::Fp;
use bulwark_sealing::{
    SealError,
    testing::{SectionChange, build_request},
};
use bulwark_types::{
    batch::{BatchHeader, BatchInput},
    ids::{Digest, ShardId},
    testing::build_application,
};

use super::*;

const MALFORMED: RowState = RowState::Blocked(RowError::Malformed);
const MAC_LENGTH: usize = 12;

fn build_invalid_state(bank: BankId) -> RowState {
    RowState::Blocked(UnsealError::Invalid(bank).into())
}

fn change_bytes(input: &HashedInput, change: impl FnOnce(&mut Vec<u8>)) -> HashedInput {
    let mut bytes = input.get_input().0.to_vec();
    change(&mut bytes);
    HashedInput::new(BatchInput(bytes.into()))
}

impl Fixture {
    /// Returns two rows, of which only the first asks [`CONTRIBUTOR`].
    fn with_named_row(has_table: bool) -> Self {
        Self::with_checks(2, has_table, |checks| {
            checks[1].positions.truncate(2);
            checks[1].is_consortium_wide = false;
        })
    }
}

#[test]
fn refused_row_never_counts_as_zero() {
    let mut fixture = Fixture::new(3, true);
    let mut positions = Vec::from_iter(
        fixture
            .checks
            .iter()
            .map(|check| Some(check.positions[3].1)),
    );
    positions[1] = None;
    let (index, input) = (
        fixture.find_input(CONTRIBUTOR, InputKind::Positions),
        fixture.seal_positions(&positions),
    );
    fixture.replace_input(index, input);
    let run = fixture.evaluate_lease(FIRST_PLAN);
    assert_eq!(
        run.list_states(1),
        [build_invalid_state(CONTRIBUTOR); GROUP_SIZE]
    );
    assert_eq!(run.find_sent_kind(1), None);
    [0, 2]
        .into_iter()
        .for_each(|row| fixture.assert_verdict(&run, 0, row));

    // The lease may leave the bank out, and the verdict then says so.
    fixture.lease.inputs[index].used_rows = RowSet(0b101);
    fixture.checks[1].positions.remove(3);
    let run = fixture.evaluate_lease(FIRST_PLAN);
    fixture.assert_verdict(&run, 0, 1);
    let header = run.evaluations[0].get_job_header(1).unwrap();
    assert_eq!(header.get_missing_contributors(), [CONTRIBUTOR]);
}

#[test]
fn refused_application_has_no_facts_and_blocks_only_its_row() {
    let mut fixture = Fixture::new(3, true);
    let (bank, header) = (BankId(0), fixture.lease.header.select_rows(RowSet(0b101)));
    let applications = [None, Some(build_request(&fixture.checks[2].application))];
    let (secret, Fixture { cluster, rng, .. }) = (fixture.get_secret(bank).clone(), &mut fixture);
    let sealer = cluster.sealers.get_mut(&bank).unwrap();
    let (input, facts) = sealer
        .seal_applications(
            &cluster.topology,
            &header,
            None,
            &applications,
            &secret,
            rng,
        )
        .unwrap();
    [fixture.lease.applications[2]] = facts.try_into().unwrap();
    fixture.replace_input(fixture.find_input(bank, InputKind::Applications), input);
    let run = fixture.evaluate_lease(FIRST_PLAN);
    assert_eq!(run.list_states(0), [build_invalid_state(bank); GROUP_SIZE]);
    [1, 2]
        .into_iter()
        .for_each(|row| fixture.assert_verdict(&run, 0, row));
}

#[test]
fn no_member_reads_an_input_with_a_flipped_bit_or_another_length() {
    for (bank, kind, has_table) in [
        (CONTRIBUTOR, InputKind::Positions, true),
        (CONTRIBUTOR, InputKind::Positions, false),
        (BankId(0), InputKind::Applications, true),
    ] {
        let mut fixture = Fixture::new(1, has_table);
        let index = fixture.find_input(bank, kind);
        let input = fixture.inputs[index].clone();
        let length = input.get_input().0.len();
        for offset in 0..length {
            let mac_offset = offset.checked_sub(length - GROUP_SIZE * MAC_LENGTH);
            let member = mac_offset.map_or(offset % GROUP_SIZE, |offset| offset / MAC_LENGTH);
            for changed_input in [
                change_bytes(&input, |bytes| bytes[offset] ^= 1 << (offset % 8)),
                change_bytes(&input, |bytes| {
                    bytes.resize(offset + offset % 2 * length, 0)
                }),
            ] {
                fixture.replace_input(index, changed_input);
                let state = fixture.start_member(member).get_row_state(0);
                let unreadable = RowState::Blocked(UnsealError::Unreadable(bank).into());
                assert!(
                    [build_invalid_state(bank), unreadable].contains(&state),
                    "{kind:?} at {offset}: {state:?}"
                );
            }
        }
    }
}

#[test]
fn bank_that_alters_its_own_input_fails_only_the_rows_that_ask_it() {
    let mut fixture = Fixture::with_named_row(true);
    let index = fixture.find_input(CONTRIBUTOR, InputKind::Positions);
    let (input, header) = (
        fixture.inputs[index].clone(),
        fixture.lease.header.select_rows(RowSet(1)),
    );
    let mut failed_proof_count = 0;
    for offset in (0..input.get_input().0.len() - GROUP_SIZE * MAC_LENGTH).step_by(3) {
        let changed_input = change_bytes(&input, |bytes| bytes[offset] ^= 1 << (offset % 8));
        let Fixture { cluster, rng, .. } = &mut fixture;
        let sealer = cluster.sealers.get_mut(&CONTRIBUTOR).unwrap();
        let result = sealer.replace_macs(
            &cluster.topology,
            &header,
            InputKind::Positions,
            &changed_input,
            rng,
        );
        fixture.replace_input(index, result.unwrap());
        let run = fixture.evaluate_lease(FIRST_PLAN);
        match run.list_states(0)[0] {
            OUT_OF_RANGE => failed_proof_count += 1,
            state => assert!(
                matches!(state, RowState::Blocked(RowError::Input(_))),
                "{offset}: {state:?}"
            ),
        }
        fixture.assert_verdict(&run, 0, 1);
    }
    assert!(failed_proof_count > 150, "{failed_proof_count}");
}

#[test]
fn input_is_invalid_under_any_other_header() {
    let changes: [fn(&mut BatchHeader); 14] = [
        |header| header.id.shard = ShardId(1),
        |header| header.id.recovery_id += 1,
        |header| header.id.term += 1,
        |header| header.id.sequence += 1,
        |header| header.lenders.push(BankId(9)),
        |header| header.policies.push(header.policies[0].clone()),
        |header| header.rows.swap(0, 2),
        |header| header.rows[2].job_id.0[0] ^= 1,
        |header| header.rows[1].submitter = BankId(2),
        |header| header.rows[2].request_digest.0[0] ^= 1,
        |header| header.rows[2].deadline.0 += 1,
        |header| header.rows[2].borrower_commitment.0[0] ^= 1,
        |header| header.rows[2].named_contributors = Some(header.lenders.clone()),
        |header| header.rows[2].attempt += 1,
    ];
    let mut fixture = Fixture::new(3, true);
    let header = fixture.lease.header.clone();
    for (index, change) in changes.into_iter().enumerate() {
        fixture.lease.header = header.clone();
        change(&mut fixture.lease.header);
        assert_eq!(
            fixture.start_run().list_states(0),
            [build_invalid_state(BankId(0)); GROUP_SIZE],
            "change {index}"
        );
    }
}

#[test]
fn input_is_invalid_for_another_bank_kind_or_row() {
    let mut fixture = Fixture::new(2, true);
    let (lease, inputs) = (fixture.lease.clone(), fixture.inputs.clone());
    let [positions, other_positions] =
        [0, 1].map(|bank| fixture.find_input(BankId(bank), InputKind::Positions));
    let [application, other_application] =
        [0, 1].map(|bank| fixture.find_input(BankId(bank), InputKind::Applications));
    for (index, other_index) in [
        (positions, other_positions),
        (positions, application),
        (application, positions),
        (application, other_application),
    ] {
        (fixture.lease, fixture.inputs) = (lease.clone(), inputs.clone());
        fixture.replace_input(index, inputs[other_index].clone());
        assert_eq!(
            fixture.start_run().list_states(0),
            [build_invalid_state(BankId(0)); GROUP_SIZE]
        );
    }

    let mut fixture = Fixture::with_checks(2, true, |checks| _ = checks[1].positions.remove(3));
    let index = fixture.find_input(CONTRIBUTOR, InputKind::Positions);
    let reference = &mut fixture.lease.inputs[index];
    (reference.sealed_rows, reference.used_rows) = (RowSet(0b10), RowSet(0b10));
    assert_eq!(
        fixture.start_run().list_states(1),
        [build_invalid_state(CONTRIBUTOR); GROUP_SIZE]
    );
}

#[test]
fn input_with_another_digest_than_the_lease_names_is_not_read() {
    let mut fixture = Fixture::new(1, true);
    let index = fixture.find_input(CONTRIBUTOR, InputKind::Positions);
    fixture.inputs[index] = fixture.seal_positions(&[Some([0; 3])]);
    let TestMember {
        worker,
        topology,
        unsealer,
        circuits,
        exchange,
    } = &mut fixture.members[0];
    let context = bulwark_sealing::MemberContext {
        unsealer,
        circuits,
        topology,
        tables: exchange.get_tables(),
    };
    let (mut evaluation, mut inputs) = (
        LeaseEvaluation::new(*worker, fixture.lease.into()),
        fixture.inputs.iter(),
    );
    evaluation.read_inputs(context, |_| inputs.next());
    assert_eq!(evaluation.get_row_state(0), RowState::MissingInput);
    assert_eq!(evaluation.list_missing_inputs(RowSet(1)).count(), 1);
}

#[test]
fn row_whose_inputs_do_not_fit_its_receipt_is_malformed() {
    // Inputs 0 to 5 are positions, and 6 is the application of row 0.
    let changes: [fn(&mut BatchLease); 12] = [
        |lease| lease.inputs.push(lease.inputs[3]),
        |lease| lease.inputs.push(lease.inputs[6]),
        |lease| _ = lease.inputs.remove(6),
        |lease| lease.inputs[6].agent = BankId(2).into(),
        |lease| lease.inputs[3].agent = BankId(9).into(),
        |lease| lease.inputs[3].sealed_rows = RowSet(0b10),
        |lease| _ = lease.inputs.drain(3..5),
        |lease| {
            lease.header.lenders.insert(3, CONTRIBUTOR);
            lease.inputs.push(lease.inputs[3]);
        },
        |lease| lease.applications.clear(),
        |lease| lease.blocks.end -= 1,
        |lease| lease.header.rows[0].policy_index = 1,
        |lease| lease.header.group = GroupId(1),
    ];
    let mut fixture = Fixture::with_named_row(true);
    let lease = fixture.lease.clone();
    for (index, change) in changes.into_iter().enumerate() {
        fixture.lease = lease.clone();
        change(&mut fixture.lease);
        let run = fixture.evaluate_lease(FIRST_PLAN);
        assert_eq!(
            run.list_states(0),
            [MALFORMED; GROUP_SIZE],
            "change {index}"
        );
        assert_eq!(run.evaluations[0].get_job_header(0), None);
        if index < 7 {
            fixture.assert_verdict(&run, 0, 1);
        }
    }

    // A named check has no missing bank.
    fixture.lease = lease.clone();
    fixture.lease.inputs[1].used_rows = RowSet(0b01);
    assert_eq!(fixture.start_member(0).get_row_state(1), MALFORMED);

    let changes: [fn(&mut BatchLease); 3] = [
        |lease| lease.header.policies[0].digest = Digest::default(),
        |lease| lease.header.policies[0].id.version += 1,
        |lease| {
            (lease.header.policies[0].block_count, lease.blocks.end) = (1, lease.blocks.start + 2)
        },
    ];
    for change in changes {
        fixture.lease = lease.clone();
        change(&mut fixture.lease);
        assert_eq!(
            fixture.start_member(0).get_row_state(0),
            RowState::Blocked(RowError::UnsupportedPolicy)
        );
    }
}

#[test]
fn application_with_other_facts_than_the_lease_blocks_only_its_row() {
    let changes: [fn(&mut BatchLease); 2] = [
        |lease| lease.applications[0].commitment.0[0] ^= 1,
        |lease| lease.applications[0].verdict_nonce.0[0] ^= 1,
    ];
    for change in changes {
        let mut fixture = Fixture::new(3, true);
        change(&mut fixture.lease);
        let run = fixture.evaluate_lease(FIRST_PLAN);
        assert_eq!(
            run.list_states(0),
            [build_invalid_state(BankId(0)); GROUP_SIZE]
        );
        fixture.assert_verdict(&run, 0, 2);
    }
}

/// Evaluates three rows at members 0 to 2, after `change` to row 0, and returns that row's states. Row 2 is
/// in the same input, and must get its verdict.
fn evaluate_changed_application(
    fixture: &mut Fixture,
    change: SectionChange,
) -> [RowState; GROUP_SIZE] {
    let (bank, header) = (BankId(0), fixture.lease.header.select_rows(RowSet(0b101)));
    let application = build_application(&fixture.checks[2].application);
    let (secret, Fixture { cluster, rng, .. }) = (fixture.get_secret(bank).clone(), &mut *fixture);
    let sealer = cluster.sealers.get_mut(&bank).unwrap();
    let (input, facts) = sealer
        .seal_changed_applications(
            &cluster.topology,
            &header,
            &application,
            &secret,
            change,
            rng,
        )
        .unwrap();
    [fixture.lease.applications[0], fixture.lease.applications[2]] = facts.try_into().unwrap();
    fixture.replace_input(fixture.find_input(bank, InputKind::Applications), input);
    let run = fixture.evaluate_lease(FIRST_PLAN);
    fixture.assert_verdict(&run, 0, 2);
    run.list_states(0)
}

#[test]
fn share_of_an_amount_or_the_mask_off_its_polynomial_is_invalid_at_its_member() {
    let fixture = &mut Fixture::new(3, true);
    for index in 0..8 {
        let change = SectionChange::Shares(&|amounts, mask| {
            *amounts[3]
                .shares
                .get_mut(index)
                .unwrap_or(&mut mask[3].shares[0]) += Fp::ONE;
        });
        let states = evaluate_changed_application(fixture, change);
        assert_eq!(
            states[3..],
            [build_invalid_state(BankId(0)), RowState::Ready],
            "share {index}"
        );
    }
}

#[test]
fn committed_amount_other_than_the_proven_one_fails_its_row() {
    let fixture = &mut Fixture::new(3, true);
    for index in 0..7 {
        let change = SectionChange::Shares(&|amounts, _| {
            amounts
                .iter_mut()
                .for_each(|member| member.shares[index] -= Fp::ONE);
        });
        assert_eq!(
            evaluate_changed_application(fixture, change)[0],
            OUT_OF_RANGE
        );
    }
}

#[test]
fn altered_section_is_invalid_at_every_member() {
    let fixture = &mut Fixture::new(3, true);
    for offset in (0..974).step_by(15) {
        let states = evaluate_changed_application(
            fixture,
            SectionChange::Bytes(&|section| section[offset] ^= 1),
        );
        assert_eq!(
            states,
            [build_invalid_state(BankId(0)); GROUP_SIZE],
            "offset {offset}"
        );
    }
}

#[test]
fn members_with_other_seeds_send_no_share_and_the_rest_evaluate_the_row() {
    for deceived_members in [&[0][..], &[2, 4], &[0, 1, 3]] {
        let mut fixture = Fixture::with_named_row(false);
        let (header, positions) = (
            fixture.lease.header.select_rows(RowSet(1)),
            [Some(fixture.checks[0].positions[3].1)],
        );
        let deal_seed = |member, seed: [u8; 16]| {
            seed.map(|byte| byte ^ u8::from(deceived_members.contains(&member)))
        };
        let Fixture { cluster, rng, .. } = &mut fixture;
        let sealer = cluster.sealers.get_mut(&CONTRIBUTOR).unwrap();
        let input = sealer.seal_positions_with_seeds(
            &cluster.topology,
            &header,
            &positions,
            rng,
            deal_seed,
        );
        fixture.replace_input(
            fixture.find_input(CONTRIBUTOR, InputKind::Positions),
            input.unwrap(),
        );
        let mut run = fixture.evaluate_lease(FIRST_PLAN);
        (0..32).for_each(|plan| run.start_plan(plan, fixture.lease.rows));
        run.deliver_all();
        for (member, state) in run.list_states(0).into_iter().enumerate() {
            fixture.assert_verdict(&run, member, 1);
            let messages = run
                .messages
                .iter()
                .filter(|message| usize::from(message.0) == member);
            let has_sent_share = messages
                .flat_map(|message| &message.2.rounds)
                .any(|shares| shares.row_index == 0);
            assert_eq!(has_sent_share, !deceived_members.contains(&member));
            match (has_sent_share, deceived_members.len()) {
                (false, _) => assert_eq!(state, build_invalid_state(CONTRIBUTOR)),
                (true, 3) => assert_eq!(state, RowState::Ready),
                (true, _) => fixture.assert_verdict(&run, member, 0),
            }
        }
    }
}

#[test]
fn sealer_refuses_a_header_without_rows_or_for_a_group_of_another_shard() {
    let Fixture {
        cluster,
        lease,
        rng,
        ..
    } = &mut Fixture::new(1, true);
    let sealer = cluster.sealers.get_mut(&CONTRIBUTOR).unwrap();
    let mut find_error = |row_count, position_count, shard| {
        let mut header = lease.header.clone();
        (header.rows, header.id.shard) = (vec![header.rows[0].clone(); row_count], ShardId(shard));
        sealer
            .seal_positions(
                &cluster.topology,
                &header,
                None,
                &vec![None; position_count],
                rng,
            )
            .err()
    };
    assert_eq!(find_error(2, 2, 0), None);
    assert_eq!(find_error(2, 2, 1), Some(SealError::UnknownGroup(GROUP)));
    for (row_count, position_count) in [(0, 0), (2, 1), (1, 2), (65, 65)] {
        assert_eq!(
            find_error(row_count, position_count, 0),
            Some(SealError::InvalidRowCount)
        );
    }
}
