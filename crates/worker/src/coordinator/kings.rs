//! Chooses the king of each batch, so that the members with spare capacity do the kings' work.
//!
//! A king has four times the traffic of another seat, and a group generates at the rate of its busiest
//! member. Under load the queue forms at that member, so the other kings await it longest.
//! See `journal/king-balancing.md`.
//!
//! Invariant: every member is king at least once in `MAX_SKIP_COUNT + 1` turns, since only a king sees which
//! seats are late.

use bulwark_types::GROUP_SIZE;

use crate::MemberSet;

const MAX_SKIP_COUNT: u8 = 7;

/// The kings of one epoch. Its members take turns, and one that lags skips its turn.
#[derive(Default)]
pub(super) struct Kings {
    /// Those of the batches that were unfinished at the last start, in order.
    kings: Vec<u8>,
    /// The seat that has the next turn, if it is a member's.
    next_seat: u8,
    /// By member, the turns that it has skipped since it was king.
    skip_counts: [u8; GROUP_SIZE],
}

impl Kings {
    /// Chooses the kings of `new_count` batches among `members`, and returns those of the last `running_count`.
    pub(super) fn add_kings(
        &mut self,
        members: MemberSet,
        lagging_members: MemberSet,
        new_count: u64,
        running_count: u64,
    ) -> Vec<u8> {
        for _ in 0..new_count {
            let king = self.take_turn(members, lagging_members);
            self.kings.push(king);
        }
        (self.kings).drain(..self.kings.len() - running_count as usize);
        self.kings.clone()
    }

    fn take_turn(&mut self, members: MemberSet, lagging_members: MemberSet) -> u8 {
        loop {
            let seat = self.next_seat;
            self.next_seat = (seat + 1) % GROUP_SIZE as u8;
            let skip_count = &mut self.skip_counts[usize::from(seat)];
            if lagging_members.contains(seat) && *skip_count < MAX_SKIP_COUNT {
                *skip_count += 1;
            } else if members.contains(seat) {
                *skip_count = 0;
                return seat;
            }
        }
    }
}
