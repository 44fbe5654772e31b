//! The state that all parts of a worker share.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bulwark_messages::ledger_api::GroupRequest;
use bulwark_types::{ids::WorkerId, time::Timestamp, topology::Topology};
use rand_chacha::ChaCha20Rng;

use crate::{
    Counters, LedgerCall, Message, Output, WorkerConfig,
    clock::RunningClock,
    message::{BatchMessage, LeaseId},
};

pub(crate) struct Context {
    pub(crate) id: WorkerId,
    pub(crate) incarnation: u64,
    /// The ledger's recovery ID in the newest term that this worker has coordinated.
    pub(crate) recovery_id: u64,
    pub(crate) config: WorkerConfig,
    pub(crate) topology: Arc<Topology>,
    pub(crate) clock: RunningClock,
    pub(crate) wall_time: Timestamp,
    pub(crate) rng: ChaCha20Rng,
    pub(crate) counters: Counters,
    pub(crate) outputs: VecDeque<Output>,
    /// Messages to this worker itself. They wait until the messages to others have left.
    pub(crate) loopback: VecDeque<Message>,
    pub(crate) call_count: u64,
}

impl Context {
    pub(crate) fn get_now(&self) -> Duration {
        self.clock.get_now()
    }

    pub(crate) fn send(&mut self, recipient: WorkerId, message: Message) {
        if recipient == self.id {
            self.loopback.push_back(message);
        } else {
            self.outputs.push_back(Output::Send(recipient, message));
        }
    }

    pub(crate) fn send_to_member(&mut self, member: u8, message: Message) {
        self.send(WorkerId { member, ..self.id }, message);
    }

    pub(crate) fn send_about_lease(&mut self, member: u8, id: LeaseId, message: BatchMessage) {
        self.send_to_member(member, Message::Batch(id, message));
    }

    /// Returns whether a message that a heartbeat can share a write with is queued for `member`.
    pub(crate) fn has_message_for(&self, member: u8) -> bool {
        let worker = WorkerId { member, ..self.id };
        self.outputs.iter().any(|output| {
            matches!(output, Output::Send(recipient, message) if *recipient == worker && !message.is_bulk() && !message.is_evaluation())
        })
    }

    /// Returns what the next [`Self::call_ledger`] will return.
    pub(crate) fn get_next_call(&self) -> LedgerCall {
        LedgerCall(self.call_count)
    }

    pub(crate) fn call_ledger(&mut self, request: GroupRequest) -> LedgerCall {
        let call = self.get_next_call();
        self.call_count += 1;
        self.outputs.push_back(Output::CallLedger(call, request));
        call
    }
}
