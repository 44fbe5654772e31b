//! What a recovery assumes about the writes that it has lost.

use std::collections::BTreeMap;

use bulwark_ledger::command::Command;
use bulwark_types::sibling_register::{SiblingMode::*, SiblingRow, SiblingWrite};

use crate::support::{BANK, Scenario};

/// Returns the rows of two attached agents after a recovery.
fn recover_rows(keeps_live_jobs: bool, needs_witnesses: bool) -> BTreeMap<u8, SiblingRow> {
    let mut scenario = Scenario::new();
    for agent_index in 0..2 {
        let write = SiblingWrite {
            expected_version: agent_index.into(),
            row: SiblingRow {
                sequence: 1,
                modes: [Attached; _],
                fenced_keys: Default::default(),
            },
        };
        scenario.apply_command(Command::SwapSiblingRegister {
            bank: BANK,
            agent_index,
            write,
        });
    }
    scenario.apply_command(Command::StartEpoch {
        recovery_id: 9,
        keeps_live_jobs,
        needs_witnesses,
    });
    scenario.log.state.get_sibling_register(BANK).rows
}

#[test]
fn new_epoch_fences_each_sibling_for_every_key() {
    for rows in [recover_rows(false, false), recover_rows(true, true)] {
        assert_eq!(rows[&0].modes[..3], [Attached, Fenced, Attached]);
        assert_eq!(rows[&1].modes[..3], [Fenced, Attached, Attached]);
        assert!(rows.values().all(|row| row.fenced_keys.is_saturated()));
    }
}

#[test]
fn epoch_whose_copy_has_every_write_fences_no_sibling() {
    let rows = recover_rows(true, false);
    assert_eq!(
        Vec::from_iter(rows.values().map(|row| row.modes)),
        [[Attached; _]; 2]
    );
}
