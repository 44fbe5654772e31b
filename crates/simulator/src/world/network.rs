//! Delay, reordering, loss, duplication and one-way partitions.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_simulation_runtime::{ProcessIndex, Random, sleep_ms};
use bulwark_types::time::Timestamp;
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::{world::World, world::performance::PerformanceModel};

/// The longest delay of a late message. It exceeds a lease's duration.
const MAX_LATENESS_MS: u64 = 1500;
/// Several times the messages of the busiest correct run.
const MAX_MESSAGE_COUNT: u64 = 400_000;

/// What happens to the messages on one direction of a link, until a time.
#[derive(Debug, Clone, Copy)]
pub enum LinkFault {
    Drop,
    /// Delivered when the fault ends, as TCP does after a short partition.
    Hold,
    /// The probability, each, that a message is lost, duplicated or late.
    Unreliable(f64),
}

/// Cuts a replica from its peers in the middle of its catch-up.
#[derive(Debug, Clone, Copy)]
pub struct CatchUpLimit {
    pub replica: ProcessIndex,
    /// How many more full requests of log entries it gets, or short pages of terminal entries it fetches.
    pub remaining_count: u64,
}

#[derive(Default)]
pub struct Conditions {
    min_delay_ms: u64,
    max_delay_ms: u64,
    /// Replaces the random delay, and makes computation take time.
    pub performance: Option<PerformanceModel>,
    pub link_faults: BTreeMap<(ProcessIndex, ProcessIndex), (LinkFault, Timestamp)>,
    /// Covers the time, ends and content of every message, to compare two runs of one seed.
    pub trace: blake3::Hasher,
    pub message_count: u64,
    /// The messages that do not count for `MAX_MESSAGE_COUNT`.
    earlier_message_count: u64,
    pub corrupted_count: u64,
    pub catch_up_limit: Option<CatchUpLimit>,
    /// Replaces the random interval at a replica's next boots.
    pub snapshot_intervals_ms: BTreeMap<ProcessIndex, u64>,
}

impl Conditions {
    pub fn draw(random: &Random) -> Self {
        let (min_delay_ms, max_delay_ms) = random.pick_from(&[(0, 1), (1, 1), (0, 5), (10, 12)]);
        Self {
            min_delay_ms,
            max_delay_ms,
            ..Self::default()
        }
    }

    /// Applies the limit on messages to the rest of a long run by itself.
    pub fn restart_message_limit(&mut self) {
        self.earlier_message_count = self.message_count;
    }
}

impl World {
    pub fn get_link_fault(
        &self,
        from: ProcessIndex,
        to: ProcessIndex,
    ) -> Option<(LinkFault, Timestamp)> {
        let fault = self.conditions.lock().link_faults.get(&(from, to)).copied();
        fault.filter(|&(_, end)| self.get_true_time() < end)
    }

    /// Returns the delay of each copy of `message` that arrives: none, one or two.
    pub fn draw_delays_ms(
        &self,
        from: ProcessIndex,
        to: ProcessIndex,
        message: &[u8],
        is_bulk: bool,
    ) -> Vec<u64> {
        let (now, random) = (self.get_true_time(), &self.random);
        let fault = self.get_link_fault(from, to);
        let mut conditions = self.conditions.lock();
        conditions.message_count += 1;
        assert!(
            conditions.message_count - conditions.earlier_message_count < MAX_MESSAGE_COUNT,
            "liveness: message storm from process {from} to process {to}"
        );
        conditions
            .trace
            .update(&now.0.to_le_bytes())
            .update(&[from, to])
            .update(&message[..message.len().min(256)]);
        let delay_ms = match &mut conditions.performance {
            Some(model) => {
                let elapsed = self.started_at.elapsed();
                (model.draw_delay(random, elapsed, (from, to), message.len(), is_bulk)).as_millis()
                    as u64
            }
            None => random.draw_in(conditions.min_delay_ms..=conditions.max_delay_ms),
        };
        match fault {
            None => vec![delay_ms],
            Some((LinkFault::Drop, _)) => vec![],
            Some((LinkFault::Hold, end)) => vec![end.get_ms_since(now) + delay_ms],
            Some((LinkFault::Unreliable(probability), _)) => {
                let mut delays_ms = Vec::new();
                if !random.draw_bool(probability) {
                    delays_ms.push(if random.draw_bool(probability) {
                        random.draw_in(0..=MAX_LATENESS_MS)
                    } else {
                        delay_ms
                    });
                }
                if random.draw_bool(probability) {
                    delays_ms.push(random.draw_in(0..=MAX_LATENESS_MS));
                }
                delays_ms
            }
        }
    }

    /// Waits for the first copy of `message`. Returns `None` if it is lost.
    async fn transmit_message(
        &self,
        from: ProcessIndex,
        to: ProcessIndex,
        message: &[u8],
        is_bulk: bool,
    ) -> Option<()> {
        sleep_ms(*self.draw_delays_ms(from, to, message, is_bulk).first()?).await;
        Some(())
    }

    /// Sends `request` now, and runs the task that `handle` returns in process `to`. A loss, or no task, is
    /// either `None`, like a closed connection, or silence.
    pub fn call_process<H>(
        self: &Arc<Self>,
        from: ProcessIndex,
        to: ProcessIndex,
        request: Bytes,
        handle: H,
    ) -> BoxFuture<'static, Option<Bytes>>
    where
        H: FnOnce(&World, Bytes) -> Option<BoxFuture<'static, Bytes>> + Send + 'static,
    {
        let is_bulk = (self.conditions.lock().performance.as_ref())
            .is_some_and(|model| to >= model.first_input_sender);
        let (world, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.scheduler.spawn_task(None, async move {
            let exchange = async {
                world.transmit_message(from, to, &request, is_bulk).await?;
                let task = handle(&world, request)?;
                let response = world.scheduler.run_on(to, task).await?;
                world
                    .transmit_message(to, from, &response, false)
                    .await
                    .map(|()| response)
            };
            if let Some(response) = exchange.await {
                sender.send(response).ok();
            }
        });
        let is_loss_silent = self
            .get_link_fault(from, to)
            .or(self.get_link_fault(to, from))
            .is_some()
            && self.random.draw_bool(0.5);
        Box::pin(async move {
            match receiver.await {
                Err(_) if is_loss_silent => std::future::pending().await,
                result => result.ok(),
            }
        })
    }
}
