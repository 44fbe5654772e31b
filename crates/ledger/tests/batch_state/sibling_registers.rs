//! What a recovery assumes about the writes that it has lost.

use bulwark_ledger::command::Command;
use bulwark_types::sibling_register::{SiblingMode::*, SiblingRow, SiblingWrite};

use crate::support::{BANK, Scenario};

#[test]
fn new_epoch_fences_each_sibling_for_every_key() {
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
        keeps_live_jobs: false,
    });
    let rows = scenario.log.state.get_sibling_register(BANK).rows;
    assert_eq!(rows[&0].modes[..3], [Attached, Fenced, Attached]);
    assert_eq!(rows[&1].modes[..3], [Fenced, Attached, Attached]);
    assert!(rows.values().all(|row| row.fenced_keys.is_saturated()));
}
