//! The simulated application. It reports to the checker, and can be slow or fail to restore.

use std::sync::Arc;

use bulwark_consensus::{
    AppliedEntry, ReplicaIndex, RestoreSource, SnapshotFuture, StateMachine, StateMachineError,
};

use bulwark_simulation_runtime::sleep_ms;

use crate::checker::{State, find_new_epoch};
use crate::world::World;

#[derive(Clone, Copy, Default)]
pub struct MachineConditions {
    pub apply_ms: u64,
    pub max_snapshot_ms: u64,
    pub restore_ms: u64,
    pub restore_failure_probability: f64,
    /// Makes a snapshot span several chunks.
    pub snapshot_padding_bytes: usize,
}

pub struct Machine(pub Arc<World>, pub ReplicaIndex);

impl Machine {
    fn get_conditions(&self) -> MachineConditions {
        self.0.lock_node(self.1).machine
    }
}

impl StateMachine for Machine {
    type Response = u64;

    async fn apply(&mut self, entry: AppliedEntry) -> Result<Vec<u64>, StateMachineError> {
        if self.0.conditions.lock().is_history_unchecked() {
            return Ok(vec![0; entry.commands.len()]);
        }
        let previous = self.0.lock_node(self.1).state;
        let is_new = entry.index > self.0.checker.lock().get_last_state().index;
        // A restore puts entries on a disk without a write that the disk records.
        let is_restored = previous.epoch < self.0.config.lock().identity.epoch
            || find_new_epoch(&entry).is_some();
        assert!(
            !is_new || is_restored || self.0.is_on_majority(&entry.seed),
            "VIOLATION: index {} was applied before a majority had it on disk",
            entry.index
        );
        let state = self
            .0
            .checker
            .lock()
            .check_application(previous, &entry, self.0.get_time_ms());
        sleep_ms(self.get_conditions().apply_ms).await;
        self.0.lock_node(self.1).state = state;
        Ok((previous.command_count + 1..=state.command_count).collect())
    }

    fn build_snapshot(&mut self) -> SnapshotFuture {
        let conditions = self.get_conditions();
        let mut snapshot =
            postcard::to_stdvec(&self.0.lock_node(self.1).state).expect("a serializable state");
        snapshot.resize(snapshot.len() + conditions.snapshot_padding_bytes, 0);
        let delay_ms = self.0.random.draw_in(0..=conditions.max_snapshot_ms);
        Box::pin(async move {
            sleep_ms(delay_ms).await;
            Ok(snapshot.into())
        })
    }

    async fn restore(&mut self, source: RestoreSource) -> Result<(), StateMachineError> {
        if self.0.conditions.lock().is_history_unchecked() {
            return Ok(());
        }
        let conditions = self.get_conditions();
        let is_from_peer = matches!(source, RestoreSource::Peer { .. });
        if is_from_peer {
            sleep_ms(conditions.restore_ms).await;
            if self
                .0
                .random
                .draw_bool(conditions.restore_failure_probability)
            {
                return Err(StateMachineError::PeerUnavailable("simulated".into()));
            }
            self.0.checker.lock().peer_restore_count += 1;
        }
        let state = match source {
            RestoreSource::Empty => State::default(),
            RestoreSource::Local { snapshot } | RestoreSource::Peer { snapshot, .. } => {
                postcard::from_bytes(&snapshot).expect("an intact snapshot")
            }
        };
        if is_from_peer {
            // The ledger keeps its terminal jobs, and fetches only later ones.
            let previous = self.0.lock_node(self.1).state;
            self.0.checker.lock().check_state(previous);
            self.0.checker.lock().check_state(state);
        } else {
            self.0.checker.lock().check_local_state(state);
        }
        self.0.lock_node(self.1).state = state;
        Ok(())
    }
}
