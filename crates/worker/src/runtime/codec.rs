//! The frames of worker messages. A generator's payload follows its header raw, so that neither
//! the sender nor the recipient copies it.

use std::sync::Arc;

use bulwark_protocol::wire::{self, DecodeError};
use bulwark_transport::Channel;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Message,
    message::{EpochPlan, Generation, Probe},
};

/// A bulk message without its payload.
#[derive(Serialize, Deserialize)]
enum BulkHeader {
    Generation(Arc<EpochPlan>, u64),
    Probe(u64, bool),
}

/// Returns the frame in two parts.
pub(super) fn encode_message(message: &Message) -> (Channel, [Bytes; 2]) {
    let (header, payload) = match message {
        Message::Generation(message) => (
            BulkHeader::Generation(message.plan.clone(), message.batch_count),
            &message.payload,
        ),
        Message::Probe(probe) => (
            BulkHeader::Probe(probe.sequence, probe.is_echo),
            &probe.padding,
        ),
        _ => return (Channel::Worker, [Bytes::new(), wire::encode(message)]),
    };
    (
        Channel::WorkerBulk,
        [wire::encode(&header), payload.clone()],
    )
}

pub(super) fn decode_message(channel: Channel, frame: &Bytes) -> Result<Message, DecodeError> {
    if channel != Channel::WorkerBulk {
        return wire::decode(frame);
    }
    let (header, payload) = postcard::take_from_bytes(frame)?;
    let payload = frame.slice_ref(payload);
    Ok(match header {
        BulkHeader::Generation(plan, batch_count) => Message::Generation(Generation {
            plan,
            batch_count,
            payload,
        }),
        BulkHeader::Probe(sequence, is_echo) => Message::Probe(Probe {
            sequence,
            is_echo,
            padding: payload,
        }),
    })
}
