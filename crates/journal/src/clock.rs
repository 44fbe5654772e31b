//! The time by which budgets are restored. No wall clock has a part in it, so no step of one does.

use std::{
    fs,
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

use bulwark_types::time::Timestamp;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// A reading of the host's monotonic clock. Readings of one boot are comparable across processes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    /// Identifies the boot, and the offsets of the time namespace.
    pub boot_id: u128,
    /// The time since the boot.
    pub elapsed_ms: u64,
}

impl Uptime {
    /// Without `/proc`, the process counts as a boot of its own.
    pub fn now() -> Self {
        static START: LazyLock<(Uptime, Instant)> = LazyLock::new(|| {
            let uptime = Uptime::read_from_kernel().unwrap_or_else(|| Uptime {
                boot_id: rand::random(),
                elapsed_ms: 0,
            });
            (uptime, Instant::now())
        });
        let (uptime, read_at) = *START;
        uptime.add_ms(read_at.elapsed().as_millis() as u64)
    }

    /// `/proc/uptime` is not used, since a container's can have an offset that nothing shows.
    fn read_from_kernel() -> Option<Self> {
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        // A kernel without time namespaces has no such file.
        let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
        let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
        Some(Self {
            boot_id: xxh3_128(&[boot_id, offsets].concat()),
            elapsed_ms: uptime.as_millis() as u64,
        })
    }

    /// Returns the reading `duration_ms` later.
    pub const fn add_ms(self, duration_ms: u64) -> Self {
        Self {
            elapsed_ms: self.elapsed_ms + duration_ms,
            ..self
        }
    }
}

/// A reading of both of the host's clocks.
#[derive(Debug, Clone, Copy)]
pub struct HostTime {
    /// Dates audit lines and segments.
    pub wall_time: Timestamp,
    /// Restores budgets.
    pub uptime: Uptime,
}

impl HostTime {
    /// Reads the clocks.
    pub fn now() -> Self {
        Self {
            wall_time: SystemTime::now().into(),
            uptime: Uptime::now(),
        }
    }
}

/// Returns the UTC date of `time`, such as `2027-01-31`.
pub fn format_date(time: Timestamp) -> String {
    (time.to_string().chars().take_while(|&c| c != 'T')).collect()
}

/// The budget time of a new journal. A sibling's charges can be up to 34 years older.
pub const START_TIME: Timestamp = Timestamp(1 << 40);

/// The *budget time* of one journal. It runs with the host's uptime, and stands still across a reboot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BudgetClock {
    pub time: Timestamp,
    /// When `time` was current.
    pub uptime: Uptime,
}

impl BudgetClock {
    /// Continues a saved clock at `now`. If that uptime is lower, the clock runs from there.
    pub fn resume_at(&mut self, now: Uptime) {
        self.advance_to(now);
        self.uptime = now;
    }

    /// Moves the clock forward to `now`, and returns the budget time. Concurrent requests pass their
    /// readings out of order, so an earlier one has no effect.
    pub fn advance_to(&mut self, now: Uptime) -> Timestamp {
        if now.boot_id != self.uptime.boot_id {
            self.uptime = now;
        } else if let Some(elapsed_ms) = now.elapsed_ms.checked_sub(self.uptime.elapsed_ms) {
            (self.time, self.uptime) = (self.time.add_ms(elapsed_ms), now);
        }
        self.time
    }
}
