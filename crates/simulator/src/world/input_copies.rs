//! The copies of inputs at three replicas. A vote counts once its input is on their disks.

use std::sync::Arc;

use bulwark_messages::batch_api::{CollectionResponse, Vote};
use bulwark_simulation_runtime::{ProcessIndex, sleep_ms};
use bulwark_types::{
    REPLICA_COUNT,
    batch::{BatchInput, HashedInput},
    ids::Digest,
    wire,
};
use bytes::Bytes;
use futures::FutureExt;

use crate::world::World;

impl World {
    /// Sends `input` of process `from` to three running replicas, which sync it.
    pub fn copy_input(self: &Arc<Self>, from: ProcessIndex, input: BatchInput) {
        let digest = HashedInput::new(input.clone()).get_digest();
        if self.input_copies.lock().contains_key(&digest) {
            return;
        }
        self.input_copies
            .lock()
            .insert(digest, (input.clone(), Vec::new()));
        let replicas = (0..REPLICA_COUNT as u8).map(|index| (digest.0[0] % 5 + index) % 5);
        for replica in replicas
            .filter(|&replica| self.get_ledger(replica).is_some())
            .take(3)
        {
            let world = self.clone();
            drop(
                self.call_replica(from, replica, input.0.clone(), move |_, _| {
                    async move {
                        sleep_ms(world.random.draw_in(0..=2)).await;
                        let leader = world.find_leader().unwrap_or(replica);
                        // The announcement to the leader.
                        if leader != replica {
                            sleep_ms(world.draw_delays_ms(replica, leader, &digest.0, false)[0])
                                .await;
                        }
                        world
                            .input_copies
                            .lock()
                            .entry(digest)
                            .and_modify(|entry| entry.1.push(replica));
                        Bytes::new()
                    }
                    .boxed()
                }),
            );
        }
    }

    /// Waits until the leader knows of three copies, if `response` is a vote with an input.
    pub async fn wait_for_copies(&self, response: &[u8]) {
        if let Ok(CollectionResponse::Vote(Vote {
            input_digest: Some(digest),
            ..
        })) = wire::decode(response)
        {
            while self
                .input_copies
                .lock()
                .get(&digest)
                .is_some_and(|entry| entry.1.len() < 3)
            {
                sleep_ms(1).await;
            }
        }
    }

    /// Reads a copy from a running holder.
    pub async fn fetch_copy(
        self: &Arc<Self>,
        from: ProcessIndex,
        digest: Digest,
    ) -> Option<BatchInput> {
        let (input, holders) = self.input_copies.lock().get(&digest)?.clone();
        let replica = holders
            .into_iter()
            .find(|&replica| self.get_ledger(replica).is_some())?;
        let request = Bytes::copy_from_slice(&digest.0);
        let response = self.call_replica(from, replica, request, move |_, _| {
            async move { input.0 }.boxed()
        });
        response.await.map(BatchInput)
    }
}
