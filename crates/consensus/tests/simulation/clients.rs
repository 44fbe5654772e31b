//! Writes and reads, each checked against the history.

use std::sync::Arc;

use bulwark_consensus::{ProposeError, ReplicaIndex, Role};
use futures::FutureExt;
use tokio::sync::oneshot;

use bulwark_simulation_runtime::sleep_ms;

use crate::checker::check_time;
use crate::world::{ALL, World};

impl World {
    /// Returns whether replica `index` acknowledged a new command.
    pub async fn write_to(self: &Arc<Self>, index: ReplicaIndex) -> bool {
        let Some(replica) = self.get_replica(index) else {
            return false;
        };
        let id = self.checker.lock().record_proposal(self.get_time_ms());
        let mut command = id.to_le_bytes().to_vec();
        command.resize(self.random.draw_in(8..=200) as usize, 0);
        let (delivery, mut is_delivered) = oneshot::channel();
        let propose = async move {
            delivery.send(()).ok();
            replica.propose(command.into()).await
        };
        let result = self.scheduler.run_on(index, propose).await;
        let is_history_unchecked = self.conditions.lock().is_history_unchecked();
        let mut checker = self.checker.lock();
        match result {
            _ if is_history_unchecked => {}
            Some(Ok(position)) => checker.check_acknowledgement(id, position, self.get_time_ms()),
            // The replica crashed before it saw the command.
            None if is_delivered.try_recv().is_err() => checker.check_refusal(id),
            None | Some(Err(ProposeError::OutcomeUnknown)) => checker.unknown_count += 1,
            Some(Err(_)) => checker.check_refusal(id),
        }
        matches!(result, Some(Ok(_)))
    }

    pub async fn read_from(self: &Arc<Self>, index: ReplicaIndex) {
        let Some(replica) = self.get_replica(index) else {
            return;
        };
        let (world, expected_minimum) = (self.clone(), self.checker.lock().observed_position);
        let epoch = self.checker.lock().epoch;
        let read = async move {
            if world.conditions.lock().is_history_unchecked() {
                return replica.wait_for_linearizable_read().await.unwrap_or(());
            }
            if let Some(time_ms) = replica.get_ledger_time() {
                check_time(time_ms, world.get_time_ms(), world.get_time_ms());
            }
            // `expected_minimum` does not hold for a later epoch.
            if replica.wait_for_linearizable_read().await.is_ok()
                && world.lock_node(index).state.epoch <= epoch
            {
                let position = world.lock_node(index).state.command_count;
                world.checker.lock().check_read(expected_minimum, position);
            }
        };
        self.scheduler.run_on(index, read).await;
    }

    pub async fn write_until_acknowledged(self: &Arc<Self>) {
        for _ in 0..1000 {
            self.wait_until("a leader exists", || self.find_leader().is_some())
                .await;
            if self.write_to(self.find_leader().expect("a leader")).await {
                return;
            }
            sleep_ms(10).await;
        }
        panic!("no write was acknowledged");
    }

    /// Sends open-loop writes and reads to every replica that claims to lead, deposed ones included.
    pub fn start_load(self: &Arc<Self>, max_gap_ms: u64) {
        let world = self.clone();
        self.scheduler.spawn_task(None, async move {
            loop {
                sleep_ms(world.random.draw_in(0..=max_gap_ms)).await;
                let extra_index = world
                    .random
                    .draw_bool(0.1)
                    .then(|| world.random.pick_from(&ALL));
                for index in ALL
                    .into_iter()
                    .filter(|index| world.has_role(*index, Role::Leader))
                    .chain(extra_index)
                {
                    let client = world.clone();
                    world.scheduler.spawn_task(None, async move {
                        if client.random.draw_bool(0.7) {
                            client.write_to(index).map(drop).await
                        } else {
                            client.read_from(index).await
                        }
                    });
                }
            }
        });
    }
}
