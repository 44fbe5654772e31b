//! Connections that behave like TCP: messages arrive in order, after a delay, a queue for the
//! bandwidth and any retransmissions.

use std::collections::BTreeMap;
use std::time::Duration;

use bulwark_consensus::{ReplicaIndex, SegmentCounts};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use bulwark_simulation_runtime::Random;

use crate::world::REPLICA_COUNT;

/// The headers of IP, TCP, TLS and the transport.
const OVERHEAD_BYTES: usize = 100;
/// Linux's shortest retransmission timeout, which a loss costs if no later packet reveals it.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// The sender, the receiver, and whether the messages are responses.
type Direction = (ReplicaIndex, ReplicaIndex, bool);

/// The conditions for what one replica sends.
#[derive(Clone, Copy, Default)]
pub struct Interface {
    pub delay_ms: u64,
    pub loss_probability: f64,
    pub bytes_per_second: Option<u64>,
}

#[derive(Default)]
pub struct Links {
    pub interfaces: [Interface; REPLICA_COUNT as usize],
    /// By sender and receiver. Each message is one segment.
    pub segments: BTreeMap<(ReplicaIndex, ReplicaIndex), SegmentCounts>,
    /// By sender.
    pub sent_byte_counts: [u64; REPLICA_COUNT as usize],
    /// When each interface will have sent its queue.
    idle_times: BTreeMap<ReplicaIndex, Instant>,
    /// When the last message was sent, and a receiver that closes once it has arrived.
    last_messages: BTreeMap<Direction, (Instant, oneshot::Receiver<()>)>,
}

impl Links {
    /// Returns when the interface of replica `from` will have sent `byte_count` more bytes.
    pub fn enqueue_bytes(&mut self, from: ReplicaIndex, byte_count: usize) -> Instant {
        self.sent_byte_counts[usize::from(from)] += byte_count as u64;
        let seconds = (self.interfaces[usize::from(from)].bytes_per_second)
            .map_or(0.0, |rate| byte_count as f64 / rate as f64);
        let idle_at = self.idle_times.entry(from).or_insert_with(Instant::now);
        *idle_at = Instant::now().max(*idle_at) + Duration::from_secs_f64(seconds);
        *idle_at
    }

    /// The future ends when the message arrives. Dropping its output releases the next message.
    pub fn send_message(
        &mut self,
        random: &Random,
        direction @ (from, to, _): Direction,
        byte_count: usize,
    ) -> impl Future<Output = oneshot::Sender<()>> + use<> {
        let [sender, receiver] = [from, to].map(|index| self.interfaces[usize::from(index)]);
        let now = Instant::now();
        let mut arrival_time = self.enqueue_bytes(from, byte_count + OVERHEAD_BYTES)
            + Duration::from_millis(sender.delay_ms);

        let (turn, arrival) = oneshot::channel();
        let previous = self.last_messages.insert(direction, (now, arrival));
        // The next message reveals a loss. The gap before it is taken to equal the last gap.
        let gap = (previous.as_ref()).map_or(Duration::MAX, |(sent_at, _)| now - *sent_at);
        let mut detection_delay = gap.min(MIN_RETRANSMISSION_TIMEOUT);
        let segments = self.segments.entry((from, to)).or_default();
        segments.sent_count += 1;
        while random.draw_bool(sender.loss_probability) {
            segments.lost_count += 1;
            arrival_time +=
                detection_delay + Duration::from_millis(sender.delay_ms + receiver.delay_ms);
            detection_delay = MIN_RETRANSMISSION_TIMEOUT;
        }
        async move {
            sleep_until(arrival_time).await;
            if let Some((_, previous_arrival)) = previous {
                previous_arrival.await.ok();
            }
            turn
        }
    }
}
