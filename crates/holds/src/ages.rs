//! How old claims are by the agents' monotonic clocks.
//!
//! Invariant: no age exceeds the true one. An observation covers only the claims that were created before it, since a
//! process's clock can pause, and no ledger time enters it.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_types::ids::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::timing::SYNC_INTERVAL;

/// Bounds the size of a frame of the file. Dropping an observation only lowers ages.
const MAX_OBSERVATION_COUNT: usize = 64;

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

/// A reading of the monotonic clock of one process of an agent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ProcessTime {
    process_id: [u8; 8],
    uptime_ms: i64,
}

impl ProcessTime {
    /// Returns the time 0 of the clock of `shard`, from which the claims of format version 1 are measured.
    pub fn from_shard(shard: ShardId) -> Self {
        Self {
            process_id: u64::from(shard.0).to_le_bytes(),
            uptime_ms: 0,
        }
    }
}

/// The age in milliseconds of each observed time, as a file or a sibling gets it.
pub(crate) type AgeReport = Vec<(ProcessTime, u64)>;

/// The ages at one instant.
#[derive(Clone, Default)]
pub(crate) struct Ages {
    /// For each observed time, the latest own uptime at which that process can have started. It rises within a process.
    start_times: Arc<BTreeMap<ProcessTime, i64>>,
    uptime_ms: i64,
}

impl Ages {
    /// Returns a lower bound on the time since `time`, unless no observation covers it.
    pub fn get_age_ms(&self, time: ProcessTime) -> Option<u64> {
        let (observed, start_ms) = self.start_times.range(time..).next()?;
        (observed.process_id == time.process_id)
            .then(|| (self.uptime_ms - start_ms - time.uptime_ms).max(0) as u64)
    }

    pub fn build_report(&self) -> AgeReport {
        (self.start_times.keys())
            .filter_map(|&time| Some((time, self.get_age_ms(time)?)))
            .collect()
    }

    fn record_age(&mut self, time: ProcessTime, age_ms: u64) {
        if self.get_age_ms(time) >= Some(age_ms) {
            return;
        }
        let start_ms = self.uptime_ms - age_ms as i64 - time.uptime_ms;
        let start_times = Arc::make_mut(&mut self.start_times);
        start_times.retain(|other, &mut other_start_ms| {
            other.process_id != time.process_id || *other > time || other_start_ms < start_ms
        });
        start_times.insert(time, start_ms);
        if start_times.len() > MAX_OBSERVATION_COUNT {
            let pairs = start_times.iter().zip(start_times.iter().skip(1));
            let redundant = (pairs.filter(|(first, next)| first.0.process_id == next.0.process_id))
                .map(|(first, next)| (next.1 - first.1, *first.0))
                .filter(|&(loss_ms, _)| loss_ms < SYNC_INTERVAL.as_millis() as i64);
            let by_age =
                (start_times.iter()).map(|(&time, start_ms)| (start_ms + time.uptime_ms, time));
            if let Some((_, time)) = redundant.min().or(by_age.min()) {
                start_times.remove(&time);
            }
        }
    }
}

/// This process's clock, and what it has observed of the others.
pub(crate) struct AgeClock {
    process_id: Option<[u8; 8]>,
    started_at: Instant,
    ages: Ages,
}

impl AgeClock {
    /// Continues from `report`, which was built at least `elapsed_ms` ago.
    pub fn new(report: AgeReport, elapsed_ms: u64) -> Self {
        let mut clock = Self {
            process_id: None,
            started_at: Instant::now(),
            ages: Ages::default(),
        };
        clock.merge_report((report.into_iter()).map(|(time, age_ms)| (time, age_ms + elapsed_ms)));
        clock
    }

    fn advance_ages(&mut self) -> &mut Ages {
        self.ages.uptime_ms = self.started_at.elapsed().as_millis() as i64;
        &mut self.ages
    }

    pub fn read_ages(&mut self) -> Ages {
        self.advance_ages().clone()
    }

    /// `draw_process_id` must return random bytes.
    pub fn read_time(&mut self, draw_process_id: impl FnOnce() -> [u8; 8]) -> ProcessTime {
        ProcessTime {
            process_id: *self.process_id.get_or_insert_with(draw_process_id),
            uptime_ms: self.advance_ages().uptime_ms,
        }
    }

    /// Records that each time of `report` is at least its age ago.
    pub fn merge_report(&mut self, report: impl IntoIterator<Item = (ProcessTime, u64)>) {
        let ages = self.advance_ages();
        (report.into_iter()).for_each(|(time, age_ms)| ages.record_age(time, age_ms));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Returns the times of 2,000 claims, each with the observer's uptime at its creation.
    fn observe_claims(
        ages: &mut Ages,
        process_count: usize,
        max_pause_ms: i64,
        rng: &mut StdRng,
    ) -> Vec<(ProcessTime, i64)> {
        let mut paused_ms = vec![0; process_count];
        let mut observe_claim = |_| {
            let (index, pause_ms) = (
                rng.random_range(0..process_count),
                rng.random_range(0..=max_pause_ms),
            );
            paused_ms[index] += pause_ms;
            let created_at = ages.uptime_ms + pause_ms + rng.random_range(1..1000);
            let time = ProcessTime {
                process_id: (index as u64).to_le_bytes(),
                uptime_ms: created_at - paused_ms[index],
            };
            ages.uptime_ms = created_at + rng.random_range(0..20);
            ages.record_age(time, 0);
            (time, created_at)
        };
        (0..2000).map(&mut observe_claim).collect()
    }

    #[test]
    fn no_age_exceeds_the_true_one_although_clocks_pause() {
        for seed in 0..20 {
            let (mut ages, mut rng) = (Ages::default(), StdRng::seed_from_u64(seed));
            let claims = observe_claims(&mut ages, 1 + 5 * seed as usize, 5000, &mut rng);
            assert_eq!(ages.start_times.len(), MAX_OBSERVATION_COUNT);
            assert_eq!(ages.get_age_ms(claims.last().unwrap().0), Some(0));
            for (time, created_at) in claims {
                assert!(ages.get_age_ms(time) <= Some((ages.uptime_ms - created_at) as u64));
            }
        }
    }

    #[test]
    fn an_age_lacks_only_the_latency_unless_a_clock_pauses() {
        for seed in 0..20 {
            let (mut ages, mut rng) = (Ages::default(), StdRng::seed_from_u64(seed));
            for (time, created_at) in observe_claims(&mut ages, 1 + 3 * seed as usize, 0, &mut rng)
            {
                let missing_ms =
                    ages.uptime_ms - created_at - ages.get_age_ms(time).unwrap() as i64;
                assert!((0..20).contains(&missing_ms), "{missing_ms}");
            }
        }
    }
}
