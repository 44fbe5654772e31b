//! A network with delay, reordering, loss, duplication and a filter for each message.

use std::sync::Arc;
use std::time::Duration;

use bulwark_consensus::{Membership, Network, NetworkError, ReplicaIndex, SegmentCounts};
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use bulwark_simulation_runtime::{corrupt_bytes, sleep_ms};

use crate::links::Links;
use crate::world::{ALL, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Probe,
    Replication,
    PreVote,
    Vote,
    Response,
    Transfer,
}

impl Kind {
    /// Reads the variant after the two header bytes, and a vote's `is_pre_vote` flag.
    fn classify_request(request: &[u8]) -> Self {
        type Vote = (u64, u8, bool);
        type VoteRequest = (Vote, Option<(u64, u8, u64)>, Option<Vote>);
        match request {
            [_, _, 0 | 5 | 6, ..] => Self::Probe,
            [_, _, 2, fields @ ..] => {
                match postcard::from_bytes::<(VoteRequest, bool)>(fields).expect("a vote request") {
                    (_, true) => Self::PreVote,
                    (_, false) => Self::Vote,
                }
            }
            [_, _, 4, ..] => Self::Transfer,
            _ => Self::Replication,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Deliver,
    Drop,
    /// Keeps the message until the filter returns another action.
    Hold,
}

pub type Filter = Box<dyn Fn(ReplicaIndex, ReplicaIndex, Kind) -> Action + Send>;

#[derive(Default)]
pub struct Conditions {
    pub min_delay_ms: u64,
    pub max_delay_ms: u64,
    /// The chance, each, that a message is lost, duplicated or delayed by up to a second.
    pub fault_probability: f64,
    /// Lets a vote request stay in flight for any time.
    pub is_vote_timeout_disabled: bool,
    /// The chance that a message is replaced by a corrupted copy. Above 0, no history is checked.
    pub corruption_probability: f64,
    pub corrupted_count: u64,
    /// Set for faults beyond the assumptions. No history is checked after that.
    pub is_data_loss_accepted: bool,
    /// If set, it replaces the delays above.
    pub links: Option<Links>,
    pub peak_sent_byte_counts: [u64; 5],
    pub filter: Option<Filter>,
    pub message_count: u64,
}

impl Conditions {
    pub fn is_fuzzing(&self) -> bool {
        self.corruption_probability > 0.0
    }

    pub fn is_history_unchecked(&self) -> bool {
        self.is_fuzzing() || self.is_data_loss_accepted
    }
}

pub struct SimulatedNetwork(pub Arc<World>, pub ReplicaIndex);

/// Returns whether the message arrived.
async fn transmit_message(
    world: &World,
    from: ReplicaIndex,
    to: ReplicaIndex,
    kind: Kind,
    byte_count: usize,
) -> bool {
    let (delay_ms, fault_probability, transmission) = {
        let mut conditions = world.conditions.lock();
        conditions.message_count += 1;
        let is_response = kind == Kind::Response;
        (
            conditions.min_delay_ms..=conditions.max_delay_ms,
            conditions.fault_probability,
            (conditions.links.as_mut()).map(|links| {
                links.send_message(&world.random, (from, to, is_response), byte_count)
            }),
        )
    };
    // The next message of the connection arrives when this is dropped.
    let _turn = match transmission {
        Some(transmission) => Some(transmission.await),
        None => {
            let is_late = world.random.draw_bool(fault_probability);
            sleep_ms((world.random).draw_in(if is_late { 0..=1000 } else { delay_ms })).await;
            None
        }
    };
    loop {
        let action = world
            .conditions
            .lock()
            .filter
            .as_ref()
            .map(|filter| filter(from, to, kind));
        match action.unwrap_or(Action::Deliver) {
            Action::Deliver => return !world.random.draw_bool(fault_probability),
            Action::Drop => return false,
            Action::Hold => sleep_ms(5).await,
        }
    }
}

fn corrupt_message(world: &World, message: Bytes) -> Bytes {
    let mut conditions = world.conditions.lock();
    if !conditions.is_fuzzing() || !world.random.draw_bool(conditions.corruption_probability) {
        return message;
    }
    conditions.corrupted_count += 1;
    corrupt_bytes(&world.random, &message).into()
}

/// The request reaches whichever boot of the target runs when it arrives.
async fn exchange_messages(
    world: &World,
    from: ReplicaIndex,
    to: ReplicaIndex,
    request: Bytes,
) -> Option<Bytes> {
    transmit_message(
        world,
        from,
        to,
        Kind::classify_request(&request),
        request.len(),
    )
    .await
    .then_some(())?;
    let (replica, request) = (world.get_replica(to)?, corrupt_message(world, request));
    let response = world
        .scheduler
        .run_on(to, async move {
            replica.handle_peer_request(from, request).await
        })
        .await?;
    transmit_message(world, to, from, Kind::Response, response.len())
        .await
        .then(|| corrupt_message(world, response))
}

impl SimulatedNetwork {
    fn send_request(&self, to: ReplicaIndex, request: Bytes) -> oneshot::Receiver<Bytes> {
        let (world, from, (sender, receiver)) = (self.0.clone(), self.1, oneshot::channel());
        self.0.scheduler.spawn_task(None, async move {
            if let Some(response) = exchange_messages(&world, from, to, request).await {
                sender.send(response).ok();
            }
        });
        receiver
    }
}

impl Network for SimulatedNetwork {
    fn get_membership(&self) -> Membership {
        let replaced_index = self.0.lock_node(self.1).replaced_index;
        let build_keys = |index| [[u8::from(Some(index) == replaced_index); 4]; 2];
        Membership {
            revision: 1 + u64::from(replaced_index.is_some()),
            keys: ALL.map(build_keys).into(),
        }
    }

    fn count_sent_bytes(&self) -> u64 {
        let (conditions, index) = (&mut *self.0.conditions.lock(), usize::from(self.1));
        // Removing the links resets their counters, and a process's count never decreases.
        let count = (conditions.links.as_ref()).map_or(0, |links| links.sent_byte_counts[index]);
        let peak = &mut conditions.peak_sent_byte_counts[index];
        *peak = count.max(*peak);
        *peak
    }

    fn count_segments(&self, to: ReplicaIndex) -> SegmentCounts {
        let conditions = self.0.conditions.lock();
        (conditions.links.as_ref())
            .and_then(|links| links.segments.get(&(self.1, to)).copied())
            .unwrap_or_default()
    }

    fn call(
        &self,
        to: ReplicaIndex,
        request: Bytes,
        mut timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let conditions = self.0.conditions.lock();
        if conditions.is_vote_timeout_disabled && Kind::classify_request(&request) == Kind::Vote {
            timeout = Duration::from_secs(3600);
        }
        if self.0.random.draw_bool(conditions.fault_probability) {
            self.send_request(to, request.clone());
        }
        // A lost message is either a closed connection or silence.
        let is_loss_reported = self.0.random.draw_bool(0.5);
        let receiver = self.send_request(to, request);
        Box::pin(async move {
            let response = async {
                match receiver.await {
                    Err(_) if !is_loss_reported => std::future::pending().await,
                    result => result.ok(),
                }
            };
            let response = tokio::time::timeout(timeout, response).await;
            response
                .ok()
                .flatten()
                .ok_or_else(|| NetworkError("no response".into()))
        })
    }
}
