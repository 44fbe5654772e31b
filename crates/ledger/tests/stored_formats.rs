//! Golden files of commands, snapshots and terminal entries. See `docs/reference/formats.md`.
#![allow(clippy::unwrap_used)]

use std::{collections::BTreeMap, env, fs};

use bulwark_consensus::{AppliedEntry, Certification};
use bulwark_ledger::{
    FormatError,
    command::Command,
    state::{Event, LeaseAssigner, LedgerState, Parameters, PolicyInForce},
    store::TerminalEntry,
    testing::{
        TestLog, build_completion, build_job, build_report, build_row, build_terminal_entry,
        wrap_report,
    },
};
use bulwark_messages::lease_api::{ReleaseReason, RowRelease};
use bulwark_types::{
    batch::RowSet,
    ids::{BankId, GroupId, ShardId},
    slot_table::ForwardingRule,
    wire,
};
use bytes::Bytes;

const RELEASES: [&str; 5] = ["a3fc69a", "1cbca2c", "b509b2b", "1ae7cd0", "28eb9ef9"];
const GOLDEN_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-v6.golden");

fn read_released_file(release: &str, name: &str) -> Vec<u8> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/released");
    fs::read(format!("{directory}/{release}/ledger-{name}.bin")).unwrap()
}

fn read_released_log(release: &str) -> Vec<AppliedEntry> {
    let rows: Vec<(u64, bool, u64, [u8; 32], u64, Bytes)> =
        wire::decode(&read_released_file(release, "log")).unwrap();
    let entries = rows.into_iter().map(
        |(index, is_first_of_term, time_ms, seed, commit_index, command)| AppliedEntry {
            index,
            term: 1,
            is_first_of_term,
            recovery: None,
            time_ms,
            seed,
            certification: Certification {
                commit_index,
                time_ms,
            },
            commands: vec![command],
        },
    );
    entries.collect()
}

/// Returns each snapshot by the index of its last entry.
fn read_released_snapshots(release: &str) -> BTreeMap<u64, LedgerState> {
    let snapshots: Vec<(u64, Bytes)> =
        wire::decode(&read_released_file(release, "snapshots")).unwrap();
    (snapshots.iter())
        .map(|(index, bytes)| (*index, LedgerState::decode(bytes).unwrap()))
        .collect()
}

fn read_released_terminal_entries(release: &str) -> Vec<TerminalEntry> {
    let entries: Vec<Bytes> =
        wire::decode(&read_released_file(release, "terminal-entries")).unwrap();
    (entries.iter())
        .map(|bytes| TerminalEntry::decode(bytes).unwrap())
        .collect()
}

/// A replica that replays the log must agree with one that starts from a snapshot.
#[test]
fn released_log_gives_the_released_snapshots_and_terminal_entries() {
    RELEASES.into_iter().for_each(check_replay);
}

fn check_replay(release: &str) {
    let (mut state, mut events) = (LedgerState::default(), Vec::new());
    let mut snapshots = read_released_snapshots(release);
    for entry in read_released_log(release) {
        state.apply_entry(&entry, &mut events).unwrap();
        if let Some(snapshot) = snapshots.remove(&entry.index) {
            assert!(
                state == snapshot,
                "snapshot {} of {release} differs",
                entry.index
            );
        }
    }
    assert!(snapshots.is_empty());
    let entries = Vec::from_iter(events.iter().filter_map(|event| match event {
        Event::Terminal(entry) => Some(&**entry),
        _ => None,
    }));
    let released_entries = read_released_terminal_entries(release);
    assert_eq!(entries.len(), released_entries.len());
    for (entry, released_entry) in entries.into_iter().zip(&released_entries) {
        assert_eq!(entry, released_entry);
    }
}

/// Leaves a lease with one completed, one released and one running row, and returns the commands.
fn log_batch_commands(log: &mut TestLog) -> [Command; 3] {
    let (group, mut report) = (GroupId(5), build_report(1, 0, 10_000, 8));
    report.offer.member_masks = vec![0b10101];
    log.append_entry(
        0,
        &[log.build_claim(group), wrap_report(group, report.clone())],
    );
    let rows = [2, 3, 4].map(|number| build_row(number, BankId(1), log.now.add_ms(3000)));
    let (request, settings) = (
        log.build_lease_request(group, &rows),
        log.build_lease_settings(),
    );
    let mut assignment = LeaseAssigner::default().assign_leases(&log.state, request, settings);
    let command = assignment.proposals.remove(0).command;
    let (token, completions) = (
        command.lease.token,
        vec![build_completion(&command.lease, 0)],
    );
    report.batches.renewals.push((token, RowSet(0b100)));
    report.batches.releases.push(RowRelease {
        token,
        rows: RowSet(0b010),
        reason: ReleaseReason::Unsupported,
        has_no_opened_verdict: true,
    });
    let commands = [
        Command::GrantLease(command),
        Command::CompleteRows { group, completions },
        wrap_report(group, report),
    ];
    log.append_entry(1, &commands);
    assert_eq!(log.state.list_collectable_jobs().count(), 1);
    commands
}

/// Returns one line for each kind of value, with the hash of its encodings. The values are the
/// released ones, and others with what only the newest version can hold.
fn describe_newest_format() -> String {
    let mut log = TestLog::default();
    let job = build_job(1, BankId(2), &[GroupId(3)], log.now.add_ms(3000), 4);
    let mut commands = vec![
        Command::Submit(log.build_submission(job)),
        log.build_elapsed_time(log.now.subtract_ms(1)),
        Command::AddForwardingRule(ForwardingRule {
            target: ShardId(4),
            share_ppm: 250_000,
        }),
        Command::SetPolicy {
            name: "default".into(),
            previous_version: None,
            policy: PolicyInForce {
                version: 3,
                grace_version: 2,
                grace_end: log.now,
            },
        },
        Command::SetParameters(Parameters {
            lease_duration_ms: 1000,
            ..Parameters::INITIAL
        }),
    ];
    log.append_entry(0, &commands);
    commands.extend(log_batch_commands(&mut log));
    for entry in read_released_log(RELEASES[0]) {
        commands.extend(Command::decode_entry(&entry).unwrap());
    }

    let mut encodings = BTreeMap::<String, Vec<u8>>::new();
    let mut record = |name: &str, bytes: Bytes| {
        assert_eq!(bytes[0], 6);
        encodings.entry(name.into()).or_default().extend(bytes);
    };
    for command in commands {
        let (text, bytes) = (format!("{command:?}"), command.encode());
        assert_eq!(format!("{:?}", Command::decode(&bytes).unwrap()), text);
        let variant = text.split([' ', '(']).next().unwrap();
        record(&format!("Command::{variant}"), bytes);
    }
    for state in read_released_snapshots(RELEASES[0])
        .into_values()
        .chain([log.state])
    {
        assert!(LedgerState::decode(&state.encode()).unwrap() == state);
        record("LedgerState", state.encode());
    }
    for entry in
        (read_released_terminal_entries(RELEASES[0]).into_iter()).chain([build_terminal_entry(1)])
    {
        assert_eq!(TerminalEntry::decode(&entry.encode()).unwrap(), entry);
        record("TerminalEntry", entry.encode());
    }
    (encodings.iter())
        .map(|(name, bytes)| format!("{name} {} {}\n", bytes.len(), blake3::hash(bytes)))
        .collect()
}

#[test]
fn newest_format_is_unchanged() {
    let description = describe_newest_format();
    if env::var_os("BULWARK_UPDATE_GOLDEN").is_some() {
        fs::write(GOLDEN_FILE, &description).unwrap();
    }
    assert_eq!(
        description,
        fs::read_to_string(GOLDEN_FILE).unwrap(),
        "format version 6 has changed; if no release has written it, run this test with BULWARK_UPDATE_GOLDEN=1"
    );
}

#[test]
fn unknown_versions_are_not_taken_for_damage() {
    let mut bytes = build_terminal_entry(1).encode().to_vec();
    bytes[0] = 7;
    assert!(matches!(
        TerminalEntry::decode(&bytes),
        Err(FormatError::UnsupportedVersion(7))
    ));
    assert!(matches!(
        TerminalEntry::decode(&[]),
        Err(FormatError::Malformed(_))
    ));
}

#[test]
fn an_entry_that_turns_on_a_later_version_is_refused_and_changes_nothing() {
    let version = wire::WIRE_VERSION + 1;
    let command = Command::SetParameters(Parameters {
        version,
        ..Parameters::INITIAL
    });
    let mut entry = read_released_log(RELEASES[0]).remove(0);
    entry.commands.push(command.encode());
    let mut state = LedgerState::default();
    let error = state.apply_entry(&entry, &mut Vec::new()).unwrap_err();
    assert!(
        error
            .to_string()
            .starts_with(&format!("the shard has turned on version {version},"))
    );
    assert!(state == LedgerState::default());
}
