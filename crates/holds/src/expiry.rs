//! When claims expire.
//!
//! Invariant: a claim counts until its time to live has elapsed, whatever steps the replicas' clocks make. Time that a
//! replica or an agent has measured counts, and stays counted whatever gap a shard reports later.

use std::collections::BTreeMap;

use bulwark_types::{expiry_clock::ExpiryClock, ids::ShardId, time::Timestamp};
use serde::{Deserialize, Serialize};

use crate::{claim::Claim, timing::MAX_EXTRAPOLATION_MS};

/// A reading of the host's monotonic clock. Readings of one boot are comparable across processes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct BootTime {
    /// Identifies the boot.
    pub boot_id: u128,
    /// The time since the boot.
    pub elapsed_ms: u64,
}

impl BootTime {
    /// Returns the time that the clock has measured since `earlier`, which is 0 across a reboot.
    pub(crate) fn get_ms_since(self, earlier: Self) -> u64 {
        u64::from(self.boot_id == earlier.boot_id)
            * self.elapsed_ms.saturating_sub(earlier.elapsed_ms)
    }
}

/// A shard's expiry clock, as an agent has advanced it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClockReading {
    /// As the shard has last reported it.
    pub clock: ExpiryClock,
    /// The agent's monotonic clock has measured the interval from `clock.time` to this.
    pub extrapolated_time: Timestamp,
}

impl ClockReading {
    /// Both readings must be extrapolated to the same instant, or `previous` to an earlier one.
    fn close_gaps(mut self, previous: &Self) -> Self {
        let age_ms = self.extrapolated_time.get_ms_since(self.clock.time);
        let (start, end) = (
            previous.clock.time,
            previous.extrapolated_time.subtract_ms(age_ms),
        );
        // If the gaps are longer than the agent has measured, they can contain a step anywhere. A sibling may then close
        // other parts of them for the same time, so only what the agent can have counted is closed.
        let end = match self.clock.time.get_ms_since(end) > MAX_EXTRAPOLATION_MS {
            true => end.min(start.add_ms(MAX_EXTRAPOLATION_MS)),
            false => end,
        };
        self.clock.merge_previous(&previous.clock, end);
        self
    }

    fn build_clock(&self) -> ExpiryClock {
        ExpiryClock {
            time: (self.extrapolated_time).min(self.clock.time.add_ms(MAX_EXTRAPOLATION_MS)),
            ..self.clock.clone()
        }
    }
}

/// The time of each shard that this agent or a sibling has counted. The file has it too.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CountedClocks(BTreeMap<ShardId, ClockReading>);

impl CountedClocks {
    /// Takes the time of `reading` even if that is earlier, since a recovery can undo a step of the clocks.
    fn record_reading(&mut self, shard: ShardId, mut reading: ClockReading) {
        if let Some(previous) = self.0.get(&shard) {
            reading = reading.close_gaps(previous);
        }
        self.0.insert(shard, reading);
    }

    /// Like [`Self::record_reading`], and closes the gaps in `elapsed_intervals` too. Returns the further parts of the
    /// gaps that this agent has measured.
    pub fn record_report(
        &mut self,
        shard: ShardId,
        mut reading: ClockReading,
        elapsed_intervals: impl Iterator<Item = (Timestamp, Timestamp)>,
    ) -> Vec<(Timestamp, Timestamp)> {
        elapsed_intervals.for_each(|interval| reading.clock.close_interval(interval));
        let mut reported = reading.clock.clone();
        self.record_reading(shard, reading);
        (self.0[&shard].clock.gaps.iter()).for_each(|&gap| reported.close_interval(gap));
        reported.gaps
    }

    /// Advances the clock of `shard` by a measured `duration_ms`.
    pub fn advance_clock(&mut self, shard: ShardId, duration_ms: u64) {
        if let Some(reading) = self.0.get_mut(&shard) {
            reading.extrapolated_time = reading.extrapolated_time.add_ms(duration_ms);
        }
    }

    /// Adds the time that a sibling has counted.
    pub fn merge_clocks(&mut self, other: Self) {
        for (shard, mut reading) in other.0 {
            if let Some(known) = self.0.get_mut(&shard)
                && known.extrapolated_time > reading.extrapolated_time
            {
                std::mem::swap(known, &mut reading);
            }
            self.record_reading(shard, reading);
        }
    }

    /// Returns the clocks at their last readings. `is_current` accepts the shards that are not retired.
    pub fn build_clocks(&self, is_current: impl Fn(ShardId) -> bool) -> ExpiryClocks {
        let (current, retired) = (self.0.iter())
            .map(|(&shard, reading)| (shard, reading.build_clock()))
            .partition(|&(shard, _)| is_current(shard));
        ExpiryClocks { current, retired }
    }
}

/// The clock of each shard that has ever answered, at one instant.
pub(crate) struct ExpiryClocks {
    current: BTreeMap<ShardId, ExpiryClock>,
    retired: BTreeMap<ShardId, ExpiryClock>,
}

impl ExpiryClocks {
    /// Returns clocks that show `time` for every claim.
    pub fn from_time(time: Timestamp) -> Self {
        Self {
            current: [(ShardId(0), ExpiryClock::new(time))].into(),
            retired: BTreeMap::new(),
        }
    }

    /// Returns the time to compare with the `expires_at` of `claim`, which is in the time of its own shard.
    pub fn get_time(&self, claim: &Claim) -> Timestamp {
        let start = (claim.deadline).subtract_ms(claim.timeout_ms.into());
        if let Some(clock) = self.current.get(&claim.shard) {
            return clock.get_time_since(start);
        }
        let last_time = (self.retired.get(&claim.shard)).map(|clock| clock.get_time_since(start));
        (self.find_earliest(|clock| clock.get_foreign_time_since(start)))
            .max(last_time.unwrap_or_default())
    }

    /// Returns the latest time that any agent can have compared with the `expires_at` of `claim`. That agent may have
    /// counted a gap, or the silence of a shard, so this is the time of the replicas' clocks.
    pub fn get_latest_time(
        &self,
        claim: &Claim,
        get_ledger_time: impl Fn(ShardId) -> Option<Timestamp>,
    ) -> Timestamp {
        let read_wall_clock =
            |&shard| Some(get_ledger_time(shard)?.subtract_ms(self.current.get(&shard)?.lead_ms));
        (read_wall_clock(&claim.shard))
            .or_else(|| self.current.keys().filter_map(read_wall_clock).min())
            .unwrap_or_default()
            .max(self.get_time(claim))
    }

    pub fn has_gap(&self) -> bool {
        self.current.values().any(|clock| !clock.gaps.is_empty())
    }

    /// Returns the time to compare with any claim's removal time.
    pub fn get_deletion_time(&self) -> Timestamp {
        self.find_earliest(ExpiryClock::get_deletion_time)
    }

    fn find_earliest(&self, read_time: impl Fn(&ExpiryClock) -> Timestamp) -> Timestamp {
        (self.current.values().map(read_time).min()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extrapolation_ends_while_the_shard_is_silent() {
        let build_time = |time_ms| Timestamp::default().add_ms(time_ms);
        for (extrapolated_ms, expected_ms) in [(3000, 3000), (60_000, 5000)] {
            let reading = ClockReading {
                clock: ExpiryClock {
                    time: build_time(1000),
                    ..ExpiryClock::default()
                },
                extrapolated_time: build_time(extrapolated_ms),
            };
            assert_eq!(reading.build_clock().time, build_time(expected_ms));
        }
    }
}
