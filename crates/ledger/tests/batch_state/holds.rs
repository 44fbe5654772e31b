//! A claim is stored exactly if its job is admitted, and a fenced agent's vote counts in no row.

use bulwark_ledger::{
    command::{Command, RowRefusal},
    state::{ClaimRefusal, LeaseRequest, LedgerState},
    testing::TestLog,
};
use bulwark_types::{
    batch::RowSet,
    hold_table::{
        ClaimWrite, HoldAgent, HoldCursor, HoldEntry, HoldRegister, HoldSync, MAX_HOLD_ENTRY_BYTES,
    },
    ids::BankId,
    keys::RootSecret,
    record::{MemberRole, NoBookStatement},
    time::Timestamp,
};

use crate::support::{BANK, GROUPS, Scenario};

fn write_agent(scenario: &mut Scenario, agent: HoldAgent) {
    let mut register = Box::<HoldRegister>::default();
    register.agents[0] = agent;
    scenario.apply_command(Command::WriteHolds {
        bank: BANK,
        register,
        entries: Vec::new(),
    });
}

fn build_entry(scenario: &Scenario, number: u128, byte_count: usize) -> HoldEntry {
    HoldEntry {
        key: number.to_be_bytes(),
        version: 0,
        expires_at: scenario.log.now.add_ms(100_000),
        ciphertext: vec![0; byte_count].into(),
    }
}

pub fn write_large_entries(log: &mut TestLog, numbers: std::ops::Range<u128>) {
    for numbers in Vec::from_iter(numbers).chunks(1000) {
        let entries = numbers.iter().map(|number| HoldEntry {
            key: number.to_be_bytes(),
            version: 0,
            expires_at: log.now.add_ms(100_000),
            ciphertext: vec![0; MAX_HOLD_ENTRY_BYTES].into(),
        });
        let (register, entries) = (Box::default(), entries.collect());
        log.append_entry(
            1,
            &[Command::WriteHolds {
                bank: BANK,
                register,
                entries,
            }],
        );
    }
}

fn build_claim(scenario: &Scenario, number: u128, epoch: u64) -> ClaimWrite {
    ClaimWrite {
        recovery_id: 0,
        covered_epochs: [epoch; 8],
        entry: build_entry(scenario, number, 160),
    }
}

fn add_claim(request: &mut LeaseRequest, row_index: usize, claim: ClaimWrite) {
    request.rows[row_index].new_job.as_mut().unwrap().claim = Some(claim.into());
}

#[test]
fn claim_is_stored_with_its_job_unless_an_agent_has_joined_since() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..3, 3000);
    let mut request = scenario.build_request(GROUPS[0], &rows);
    add_claim(&mut request, 0, build_claim(&scenario, 0, 1));
    add_claim(&mut request, 1, build_claim(&scenario, 1, 2));
    let (command, epoch) = (scenario.assign_lease(request), 2);
    write_agent(
        &mut scenario,
        HoldAgent {
            epoch,
            ..HoldAgent::default()
        },
    );
    let refusal = Err(RowRefusal::Claim(ClaimRefusal::Uncovered));
    assert_eq!(scenario.commit_lease(&command), [refusal, Ok(()), Ok(())]);

    let state = &scenario.log.state;
    let keys = Vec::from_iter(state.get_hold_table(BANK).numbers.keys().copied());
    assert_eq!(keys, [1_u128.to_be_bytes()]);
    assert!(LedgerState::decode(&state.encode()).unwrap() == *state);
    scenario.append_tick(100_001);
    scenario.apply_command(scenario.log.build_elapsed_time(Timestamp(0)));
    scenario.append_tick(1);
    assert_eq!(scenario.log.state.count_hold_bytes(), 0);
}

#[test]
fn no_row_is_leased_with_the_vote_of_an_agent_that_the_log_has_fenced() {
    let mut scenario = Scenario::new();
    let rows = scenario.build_rows(0..2, 3000);
    let mut request = scenario.build_request(GROUPS[0], &rows);
    let mut later_input = request.inputs[0];
    (
        request.inputs[0].0.used_rows,
        request.inputs[0].0.hold_epoch,
    ) = (RowSet(0b01), 4);
    (later_input.0.used_rows, later_input.0.hold_epoch) = (RowSet(0b10), 5);
    request.inputs.push(later_input);
    let (command, min_epoch) = (scenario.assign_lease(request), 5);
    write_agent(
        &mut scenario,
        HoldAgent {
            min_epoch,
            ..HoldAgent::default()
        },
    );
    let refusal = Err(RowRefusal::OutdatedBooks(vec![BANK]));
    assert_eq!(scenario.commit_lease(&command), [refusal, Ok(())]);
}

#[test]
fn full_shard_refuses_the_claims_of_a_large_bank_and_still_stores_its_changes() {
    let mut scenario = Scenario::new();
    write_large_entries(&mut scenario.log, 0..64_000);
    let (claim, state) = (build_claim(&scenario, u128::MAX, 0), &scenario.log.state);
    assert_eq!(state.check_claim(BANK, &claim), Err(ClaimRefusal::Full));
    assert_eq!(state.check_claim(BankId(BANK.0 + 1), &claim), Ok(()));
    write_large_entries(&mut scenario.log, 64_000..64_001);
    assert_eq!(
        scenario.log.state.get_hold_table(BANK).entries.size(),
        64_001
    );
}

#[test]
fn one_log_entry_deletes_a_bounded_number_of_expired_entries() {
    let mut scenario = Scenario::new();
    let entries = Vec::from_iter((0..700).map(|number| build_entry(&scenario, number, 160)));
    let banks = [BANK, BankId(BANK.0 + 1)];
    for bank in banks {
        let (register, entries) = (Box::default(), entries.clone());
        scenario.apply_command(Command::WriteHolds {
            bank,
            register,
            entries,
        });
    }
    scenario.append_tick(200_000);
    let elapsed_time = scenario.log.build_elapsed_time(Timestamp(0));
    scenario.log.append_entry(0, &[elapsed_time]);
    for expected_count in [888, 376, 0] {
        scenario.append_tick(1);
        let counts = banks.map(|bank| scenario.log.state.get_hold_table(bank).entries.size());
        assert_eq!(counts.iter().sum::<usize>(), expected_count);
    }
}

#[test]
fn step_of_the_clocks_deletes_no_entry_and_drops_no_write() {
    let mut scenario = Scenario::new();
    let entries = [0, 1].map(|number| build_entry(&scenario, number, 160));
    for entry in entries {
        scenario.apply_command(Command::WriteHolds {
            bank: BANK,
            register: Box::default(),
            entries: vec![entry],
        });
        scenario.append_tick(86_400_000);
        let log = &mut scenario.log;
        log.append_entry(0, &[log.build_elapsed_time(log.now)]);
        scenario.append_tick(1);
    }
    assert_eq!(scenario.log.state.get_hold_table(BANK).entries.size(), 2);
}

#[test]
fn write_that_a_full_table_refuses_needs_no_log_entry() {
    let mut scenario = Scenario::new();
    let is_effective = |scenario: &Scenario, number, version| {
        let entry = HoldEntry {
            version,
            ..build_entry(scenario, number, 160)
        };
        (scenario.log.state).is_hold_write_effective(BANK, &HoldRegister::default(), &[entry])
    };
    assert!(is_effective(&scenario, u128::MAX, 0));
    write_large_entries(&mut scenario.log, 0..128_000);
    assert!(!is_effective(&scenario, u128::MAX, 0));
    assert!(is_effective(&scenario, 0, 1));
}

#[test]
fn inquiry_only_bank_gets_no_claim_and_may_have_holds_until_its_report() {
    let mut scenario = Scenario::new();
    let secret = RootSecret::generate(&mut rand::rng());
    scenario.log_record(5, |record| {
        let statement = NoBookStatement::sign(record, BANK, &secret);
        record.set_role(BANK, MemberRole::InquiryOnly(statement));
    });
    let (claim, state) = (build_claim(&scenario, 0, 0), &scenario.log.state);
    assert_eq!(
        state.check_claim(BANK, &claim),
        Err(ClaimRefusal::InquiryOnly)
    );
    let record = state.get_record().unwrap().clone();
    for (no_holds_revision, expected) in [(record.revision - 1, true), (record.revision, false)] {
        scenario.apply_command(Command::WriteHolds {
            bank: BANK,
            register: HoldRegister {
                no_holds_revision,
                ..HoldRegister::default()
            }
            .into(),
            entries: Vec::new(),
        });
        assert_eq!(
            scenario.log.state.may_have_former_holds(&record, BANK),
            expected
        );
    }
}

#[test]
fn page_of_a_recovered_table_shows_which_entries_the_backup_has_had() {
    let mut scenario = Scenario::new();
    write_large_entries(&mut scenario.log, 0..3);
    scenario.apply_command(Command::StartEpoch {
        recovery_id: 9,
        keeps_live_jobs: false,
        needs_witnesses: false,
    });
    write_large_entries(&mut scenario.log, 3..5);
    let request = HoldSync {
        cursor: Some(HoldCursor::default()),
        ..HoldSync::default()
    };
    let page = (scenario.log.state.get_hold_table(BANK)).read_page(
        &request,
        9,
        Timestamp(0),
        Timestamp(0),
    );
    let fork = HoldCursor {
        recovery_id: 0,
        entry_number: 3,
    };
    assert_eq!(
        (page.fork, page.inherited_count, page.entries.len()),
        (fork, 3, 5)
    );
}
