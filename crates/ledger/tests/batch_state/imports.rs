//! The pages of a sealed shard, in a log that repeats and reorders them.

use std::sync::Arc;

use bulwark_ledger::{
    command::Command,
    state::{Event, TerminalEntry},
    testing::{TestLog, build_terminal_entry},
};
use bulwark_messages::ledger_api::{ExportPosition, FeeSums};
use bulwark_types::{ids::ShardId, time::Timestamp};

use crate::support::{BANK, GROUPS, Scenario};

const SOURCE: ShardId = ShardId(1);
const HEIR: ShardId = ShardId(0);

/// A sealed shard whose first 5 of 20 entries are pruned.
struct Source(TestLog, Vec<Arc<TerminalEntry>>);

impl Source {
    fn create() -> Self {
        let mut log = TestLog::default();
        let entries = Vec::from_iter((0..20).map(|number| {
            Arc::new(log.append_decided_job(1, build_terminal_entry(60 * number).record))
        }));
        let build_prune = |sequence| Command::Prune {
            first_sequence: 0,
            first_bank_sequences: vec![(BANK, sequence)],
            limit: Timestamp(1),
        };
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
        let page = state.build_export_page((SOURCE, HEIR), position, entries);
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
                (source.0).append_entry(1, &[Command::StartEpoch { recovery_id: 9 }]);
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
