//! Tests whether an unseated member could keep up with generation, without making a batch wait for it.
//!
//! For each message to the guest in its seat, the member gets padding and echoes it. So the test has
//! the size, the burstiness and the links of the real traffic, and an idle group sends nothing.

use std::{collections::BTreeMap, time::Duration};

use bulwark_protocol::GROUP_SIZE;

use crate::{MemberSet, Message, context::Context, message::Probe};

/// The padding exceeds the real traffic by this factor, so a member that barely keeps up stays out.
const PADDING_PERCENT: usize = 115;

#[derive(Default)]
pub(crate) struct Probes {
    members: MemberSet,
    /// For each member, the send time of each probe that it has not echoed, by sequence number.
    send_times: [BTreeMap<u64, Duration>; GROUP_SIZE],
    /// A member stays here, and gets no more padding, until its test ends.
    lagging_members: MemberSet,
    sequence: u64,
}

impl Probes {
    /// Sets the members under test, and returns those that have lagged by more than `max_lag`.
    pub(crate) fn update_members(
        &mut self,
        now: Duration,
        members: MemberSet,
        max_lag: Duration,
    ) -> MemberSet {
        for member in (self.members - members).iter() {
            self.send_times[usize::from(member)].clear();
        }
        self.members = members;
        self.lagging_members = members.filter(|member| {
            let oldest_time = self.send_times[usize::from(member)].values().next();
            self.lagging_members.contains(member)
                || oldest_time.is_some_and(|&time| now > time + max_lag)
        });
        self.lagging_members
    }

    /// Follows a message of `byte_count` bytes to the guest in the seat of `member`.
    pub(crate) fn mirror_message(&mut self, context: &mut Context, member: u8, byte_count: usize) {
        if (self.members - self.lagging_members).contains(member) {
            self.sequence += 1;
            self.send_times[usize::from(member)].insert(self.sequence, context.get_now());
            let probe = Probe {
                sequence: self.sequence,
                is_echo: false,
                padding: vec![0; byte_count * PADDING_PERCENT / 100].into(),
            };
            context.send_to_member(member, Message::Probe(probe));
        }
    }

    pub(crate) fn handle_probe(&mut self, context: &mut Context, member: u8, probe: Probe) {
        if probe.is_echo {
            self.send_times[usize::from(member)].remove(&probe.sequence);
        } else {
            let echo = Probe {
                is_echo: true,
                ..probe
            };
            context.send_to_member(member, Message::Probe(echo));
        }
    }
}
