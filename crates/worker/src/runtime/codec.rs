//! The frames of worker messages. A generator's payload follows its header raw, so that neither
//! the sender nor the recipient copies it.

use bulwark_transport::Channel;
use bulwark_types::wire::{self, DecodeError};
use bytes::Bytes;

use crate::{Message, message::Generation};

/// Returns the frame in two parts.
pub(super) fn encode_message(message: &Message) -> (Channel, [Bytes; 2]) {
    match message {
        Message::Generation(message) => {
            let header = wire::encode(&(&message.plan, message.batch_count));
            (Channel::WorkerBulk, [header, message.payload.clone()])
        }
        _ if message.is_evaluation() => {
            (Channel::WorkerRounds, [Bytes::new(), wire::encode(message)])
        }
        _ => (Channel::Worker, [Bytes::new(), wire::encode(message)]),
    }
}

pub(super) fn decode_message(channel: Channel, frame: &Bytes) -> Result<Message, DecodeError> {
    if channel != Channel::WorkerBulk {
        return wire::decode(frame);
    }
    let ((plan, batch_count), payload) = postcard::take_from_bytes(frame)?;
    Ok(Message::Generation(Generation {
        plan,
        batch_count,
        payload: frame.slice_ref(payload),
    }))
}
