//! The pages of a sealed shard, in a log that repeats and reorders them.

use std::sync::Arc;

use bulwark_ledger::{
    command::Command,
    state::{Event, LoggedRecord, Parameters, TerminalEntry},
    testing::{TestLog, build_terminal_entry},
};
use bulwark_messages::ledger_api::{ExportPosition, FeeSums};
use bulwark_types::{
    ids::ShardId,
    testing::{build_first_record, end_epoch, generate_topology},
    time::Timestamp,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    holds::write_large_entries,
    support::{BANK, GROUPS, Scenario},
};

const SOURCE: ShardId = ShardId(1);
const HEIR: ShardId = ShardId(0);

/// A sealed shard whose first 5 of 20 entries are pruned.
struct Source(TestLog, Vec<Arc<TerminalEntry>>);

impl Source {
    fn create() -> Self {
        Self::create_after(&[])
    }

    /// Applies `commands` before the shard is pruned and sealed.
    fn create_after(commands: &[Command]) -> Self {
        let mut log = TestLog::default();
        let mut entries = Vec::from_iter((0..20).map(|number| {
            Arc::new(log.append_decided_job(1, build_terminal_entry(60 * number).record))
        }));
        let build_prune = |sequence| Command::Prune {
            first_sequence: 0,
            first_bank_sequences: vec![(BANK, sequence)],
            limit: Timestamp(1),
        };
        log.append_entry(1, commands);
        entries.extend(log.events.drain(..).filter_map(|event| match event {
            Event::Terminal(entry) => Some(entry),
            _ => None,
        }));
        log.append_entry(1, &[build_prune(6), Command::Seal, build_prune(21)]);
        Self(log, entries)
    }

    /// Answers the cursor of `heir`, as the leader does.
    fn build_page(&self, heir: &TestLog) -> Option<Command> {
        let (state, cursor) = (&self.0.state, heir.state.get_import_cursor(SOURCE)?);
        let (position, entries) = match cursor.position {
            _ if cursor.recovery_id != state.get_recovery_id() => (ExportPosition::Start, &[][..]),
            position @ ExportPosition::Entries(start) => (position, &self.1[start as usize..]),
            position => (position, &[][..]),
        };
        let entries = entries.iter().take(4).cloned().collect();
        let epoch = u32::from(state.get_recovery_id() != 0);
        let page = state.build_export_page((SOURCE, HEIR), epoch, position, entries);
        Some(Command::Import(page))
    }
}

#[test]
fn import_survives_repeated_pages_and_a_recovery_of_its_source() {
    for recovery_step in 0..8 {
        let (mut source, mut heir) = (Source::create(), TestLog::default());
        let (mut step, mut earlier_pages, mut entries) = (0, Vec::new(), Vec::new());
        while let Some(page) = source.build_page(&heir) {
            earlier_pages.push(page.clone());
            heir.append_entry(1, &[&[page], &earlier_pages[..]].concat());
            entries.extend(heir.events.drain(..).filter_map(|event| match event {
                Event::Terminal(entry) => Some(entry),
                _ => None,
            }));
            if step == recovery_step {
                (source.0).append_entry(
                    1,
                    &[Command::StartEpoch {
                        recovery_id: 9,
                        keeps_live_jobs: false,
                        needs_witnesses: false,
                    }],
                );
                source.0.append_entry(1, &[]);
                earlier_pages.clear();
            }
            step += 1;
        }
        let (base, recovery_id) = heir.state.find_import(SOURCE).unwrap();
        assert_eq!(recovery_id, 9);
        entries.retain(|entry| heir.state.is_listed(entry));
        let sequences = heir.state.get_history_sequences(BANK, base);
        assert_eq!(sequences, base + 6..base + 21);
        assert!(
            entries
                .iter()
                .map(|entry| entry.bank_sequence)
                .eq(sequences.clone())
        );
        let expected_records = source.1[5..].iter().map(|entry| &entry.record);
        assert!(
            entries
                .iter()
                .map(|entry| &entry.record)
                .eq(expected_records)
        );
        assert_eq!(heir.state.get_history_account(BANK, base).charged_count, 20);
        assert_eq!(heir.state.get_account(BANK).charged_count, 0);
        // The first block has a pruned entry.
        let unsummed =
            (heir.state).sum_fee_blocks(BANK, sequences.clone(), &mut FeeSums::default());
        assert_eq!(unsummed, sequences);
    }
}

/// Returns the command that logs a record in which `SOURCE` has epoch 1.
fn build_recovery_command() -> Command {
    let first = build_first_record(&generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).0);
    Command::SetRecord(Arc::new(LoggedRecord {
        record: end_epoch(&first, SOURCE),
        approved_revision: 0,
        asked_banks: Default::default(),
    }))
}

#[test]
fn record_of_a_recovery_discards_the_former_epochs_pages_and_callbacks() {
    // The import has fewer than 12 pages.
    for page_count in 0..12 {
        let redelivery = Command::Redeliver(build_terminal_entry(600).record);
        let (mut source, mut heir) = (Source::create_after(&[redelivery]), TestLog::default());
        let mut pages = Vec::new();
        for _ in 0..page_count {
            pages.extend(source.build_page(&heir));
            heir.append_entry(1, &pages);
        }
        assert!(page_count < 11 || heir.state.count_callbacks() == 1);
        heir.append_entry(1, &[build_recovery_command()]);
        heir.append_entry(1, &pages);
        assert_eq!(heir.state.list_import_statuses().count(), 0);
        assert_eq!(heir.state.count_callbacks(), 0);

        (source.0).append_entry(
            1,
            &[Command::StartEpoch {
                recovery_id: 9,
                keeps_live_jobs: false,
                needs_witnesses: false,
            }],
        );
        source.0.append_entry(1, &[]);
        while let Some(page) = source.build_page(&heir) {
            heir.append_entry(1, &[page, build_recovery_command()]);
        }
        assert_eq!(heir.state.find_import(SOURCE).unwrap().1, 9);
        assert_eq!(
            heir.state.count_callbacks(),
            source.0.state.count_callbacks()
        );
    }
}

#[test]
fn time_of_a_source_that_leads_bounds_only_the_imported_history() {
    let (mut source, mut heir) = (Source::create(), TestLog::default());
    let start_epoch = Command::StartEpoch {
        recovery_id: 9,
        keeps_live_jobs: false,
        needs_witnesses: false,
    };
    let parameters = Parameters {
        version: 7,
        ..Parameters::INITIAL
    };
    heir.append_entry(1, &[Command::SetParameters(parameters)]);
    for (log, delay_ms) in [(&mut source.0, 3_600_000), (&mut heir, 1)] {
        log.append_entry(1, std::slice::from_ref(&start_epoch));
        log.append_entry(delay_ms, &[]);
    }
    let expected_times = [heir.now, source.0.now];
    while let Some(page) = source.build_page(&heir) {
        heir.append_entry(1, &[page]);
    }
    let times = [false, true].map(|is_imported| heir.state.get_complete_since(is_imported));
    assert_eq!(times, expected_times);
}

#[test]
fn withdrawn_entry_does_not_take_its_key_back_from_a_retry() {
    let source = Source::create_after(&[
        Command::DiscardCallbacks {
            bank: BANK,
            end_sequence: 21,
        },
        Command::ExpireEntries {
            bank: BANK,
            sequences: vec![8],
        },
    ]);
    let (mut heir, mut indexed_sequences) = (TestLog::default(), Vec::new());
    while let Some(page) = source.build_page(&heir) {
        heir.append_entry(1, &[page]);
        indexed_sequences.extend(heir.events.drain(..).filter_map(|event| match event {
            Event::Terminal(entry) if !entry.is_redelivery => Some(entry.bank_sequence),
            _ => None,
        }));
    }
    let (base, _) = heir.state.find_import(SOURCE).unwrap();
    let expected = (6..21)
        .filter(|&number| number != 8)
        .map(|number| base + number);
    assert_eq!(indexed_sequences, Vec::from_iter(expected));
}

/// Returns an heir that has imported `source`, and the base of that history.
fn import_source(source: &Source) -> (TestLog, u64) {
    let mut heir = TestLog::default();
    let parameters = Parameters {
        version: 7,
        ..Parameters::INITIAL
    };
    heir.append_entry(1, &[Command::SetParameters(parameters)]);
    while let Some(page) = source.build_page(&heir) {
        heir.append_entry(1, &[page]);
    }
    let (base, _) = heir.state.find_import(SOURCE).unwrap();
    (heir, base)
}

#[test]
fn heir_of_two_full_tables_of_holds_still_stores_fundings() {
    let (mut heir, _) = import_source(&Source::create());
    write_large_entries(&mut heir, 0..128_000);
    write_large_entries(&mut heir, 128_000..128_001);
    assert_eq!(heir.state.get_hold_table(BANK).entries.size(), 128_001);
}

/// Applies both commands of retention to all entries of the history with `base`, and returns the first that stays.
fn apply_retention(heir: &mut TestLog, base: u64) -> u64 {
    let sequences = heir.state.get_history_sequences(BANK, base);
    let expiration = Command::ExpireEntries {
        bank: BANK,
        sequences: sequences.clone().collect(),
    };
    let prune = Command::Prune {
        first_sequence: 0,
        first_bank_sequences: vec![(BANK, sequences.end)],
        limit: heir.now,
    };
    heir.append_entry(1, &[expiration, prune]);
    heir.state.get_history_sequences(BANK, base).start - base
}

fn acknowledge_callbacks(heir: &mut TestLog) {
    let (bank, sequences) = (BANK, heir.state.list_callbacks(BANK, 0..u64::MAX).collect());
    heir.append_entry(1, &[Command::AcknowledgeCallbacks { bank, sequences }]);
}

#[test]
fn imported_job_is_retained_until_its_imported_callback_is_delivered() {
    let redelivery = Command::RedeliverEntry {
        record: build_terminal_entry(600).record,
        original_sequence: 11,
    };
    let (mut heir, base) = import_source(&Source::create_after(&[redelivery]));
    assert_eq!(
        heir.state.get_first_awaited_sequence(BANK, base),
        Some(base + 6)
    );
    assert_eq!(apply_retention(&mut heir, base), 6);
    let job = TerminalEntry {
        bank_sequence: base + 11,
        ..build_terminal_entry(600)
    };
    assert!(heir.state.is_listed(&job));
    acknowledge_callbacks(&mut heir);
    assert_eq!(apply_retention(&mut heir, base), 22);
}

#[test]
fn imported_job_is_retained_by_one_pending_redelivery() {
    let (mut heir, base) = import_source(&Source::create());
    let redelivery = Command::RedeliverEntry {
        record: build_terminal_entry(600).record,
        original_sequence: base + 11,
    };
    heir.append_entry(1, &vec![redelivery; 3]);
    assert!(heir.state.list_callbacks(BANK, 0..u64::MAX).eq([3]));
    assert_eq!(apply_retention(&mut heir, base), 11);
    acknowledge_callbacks(&mut heir);
    assert_eq!(apply_retention(&mut heir, base), 21);
}

#[test]
fn shard_is_sealed_only_after_its_last_decision_is_certified() {
    let mut scenario = Scenario::new();
    let lease = scenario.lease_rows(GROUPS[0], &scenario.build_rows(0..1, 3000));
    scenario.complete_row(&lease, 0);
    // That entry decides the job, and the next one certifies the decision.
    for expected in [false, true] {
        scenario.apply_command(Command::Seal);
        assert_eq!(scenario.log.state.is_sealed(), expected);
    }
}
