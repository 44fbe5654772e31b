//! Tells a member that has restarted from one that runs twice.

use std::{collections::VecDeque, time::Duration};

use crate::context::Context;

const MAX_INCARNATION_COUNT: usize = 8;

/// The incarnations in one member's heartbeats.
#[derive(Default)]
pub(crate) struct Incarnations {
    /// Distinct, the most recently heard first.
    recent: VecDeque<u64>,
    /// When an unknown one last appeared.
    boot_time: Duration,
    conflict_end_time: Duration,
}

impl Incarnations {
    /// Records a heartbeat of `member`, and returns whether its incarnations have recently alternated.
    pub(crate) fn check_conflict(
        &mut self,
        context: &Context,
        member: u8,
        incarnation: u64,
    ) -> bool {
        let now = context.get_now();
        match self.recent.iter().position(|&known| known == incarnation) {
            Some(0) => {}
            Some(index) => {
                self.recent.swap(0, index);
                // Just after a restart, heartbeats of the previous boot may still be in flight.
                if now >= self.boot_time + context.config.suspicion_timeout {
                    if now >= self.conflict_end_time {
                        tracing::warn!(
                            member,
                            "member runs twice, and counts as absent until one instance stops"
                        );
                    }
                    self.conflict_end_time = now + context.config.readmission_delay;
                }
            }
            None => {
                self.recent.push_front(incarnation);
                self.recent.truncate(MAX_INCARNATION_COUNT);
                self.boot_time = now;
            }
        }
        now < self.conflict_end_time
    }
}
