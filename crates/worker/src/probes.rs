//! Tests whether an unseated member could keep up with generation, without making a batch wait for it.
//!
//! Each seated member sends it padding in proportion to its own generation traffic, and it echoes the
//! padding. So the test has the rate and the links of a seat's work, and an idle group sends nothing.

use std::{collections::BTreeMap, time::Duration};

use bulwark_protocol::GROUP_SIZE;

use crate::{MemberSet, Message, context::Context, message::Probe};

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

    /// Sends `byte_count` bytes of padding to those of `unseated_members` that are under test.
    pub(crate) fn send_padding(
        &mut self,
        context: &mut Context,
        unseated_members: MemberSet,
        byte_count: usize,
    ) {
        for member in ((unseated_members & self.members) - self.lagging_members).iter() {
            self.sequence += 1;
            self.send_times[usize::from(member)].insert(self.sequence, context.get_now());
            let probe = Probe {
                sequence: self.sequence,
                is_echo: false,
                padding: vec![0; byte_count].into(),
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
