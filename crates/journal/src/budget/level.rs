//! The arithmetic of a leaky bucket.

use std::num::NonZeroU16;

use bulwark_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// Absorbs the rounding of fractional counts.
pub const COUNT_TOLERANCE: f64 = 1e-12;

/// The size of each budget, and the agents that share it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    /// The most checks in a burst, and the number that one window restores.
    pub max_query_count: u32,
    /// The time in which an exhausted budget is fully restored.
    pub window_seconds: u32,
    /// This agent's index in its bank.
    pub agent_index: u8,
    /// The number of the bank's agents.
    pub agent_count: u8,
}

/// What a query takes of its bucket: this many take one unit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost(pub NonZeroU16);

impl Cost {
    pub const UNIT: Self = Self(NonZeroU16::MIN);

    pub fn count_units(self) -> f64 {
        f64::from(self.0.get()).recip()
    }
}

/// The capacity of a bucket, which drains in `window_seconds`.
#[derive(Debug, Clone, Copy)]
pub struct Capacity {
    pub query_count: f64,
    window_seconds: u32,
}

impl Capacity {
    pub fn can_hold(self, query_count: f64) -> bool {
        query_count <= self.query_count + COUNT_TOLERANCE
    }

    /// Returns the seconds after which `query_count` has drained to the capacity, unless that is 0.
    pub fn compute_drain_seconds(self, query_count: f64) -> Option<u32> {
        let window_count = (query_count - self.query_count) / self.query_count;
        let seconds = (window_count * f64::from(self.window_seconds)).ceil();
        seconds.is_finite().then_some(seconds as u32)
    }
}

impl Limits {
    pub(crate) fn get_capacity(self) -> Capacity {
        Capacity {
            query_count: self.max_query_count.into(),
            window_seconds: self.window_seconds,
        }
    }

    /// The shares add up to the capacity, and the lower indexes have the remainder.
    pub(crate) fn compute_share(self, agent_index: u8) -> Capacity {
        let (count, agent_count) = (self.max_query_count, u32::from(self.agent_count));
        let share = count / agent_count + u32::from(u32::from(agent_index) < count % agent_count);
        Capacity {
            query_count: share.into(),
            ..self.get_capacity()
        }
    }

    /// Lists the indexes of the bank's other agents.
    pub fn list_siblings(self) -> impl Iterator<Item = u8> + Clone {
        (0..self.agent_count).filter(move |&index| index != self.agent_index)
    }
}

/// The queries that count at one budget time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredLevel", into = "StoredLevel")]
pub struct Level {
    pub query_count: f64,
    pub time: Timestamp,
}

/// A `query_count` of zero is `None`, which takes one byte.
type StoredLevel = (Option<f64>, Timestamp);

impl From<Level> for StoredLevel {
    fn from(Level { query_count, time }: Level) -> Self {
        ((query_count != 0.0).then_some(query_count), time)
    }
}

impl From<StoredLevel> for Level {
    fn from((query_count, time): StoredLevel) -> Self {
        let query_count = query_count.unwrap_or(0.0);
        Self { query_count, time }
    }
}

impl Level {
    /// Returns the level at `time`. It does not rise if `time` is earlier. A share of 0 drains like one of 1.
    pub fn drain_until(self, time: Timestamp, capacity: Capacity) -> Self {
        let elapsed_seconds = time.get_ms_since(self.time) as f64 / 1000.0;
        let window_count = elapsed_seconds / f64::from(capacity.window_seconds);
        let restored_count = window_count * capacity.query_count.max(1.0);
        Self {
            query_count: (self.query_count - restored_count).max(0.0),
            time: time.max(self.time),
        }
    }

    /// Returns the higher of the two levels, at the later of their times.
    pub fn raise_to(self, other: Self, capacity: Capacity) -> Self {
        let level = self.drain_until(other.time, capacity);
        let other_count = other.drain_until(self.time, capacity).query_count;
        Self {
            query_count: level.query_count.max(other_count),
            ..level
        }
    }

    /// Converts the level to a budget clock that is `offset_ms` ahead.
    pub fn shift_time(&mut self, offset_ms: i64) {
        self.time.0 = self.time.0.saturating_add_signed(offset_ms);
    }
}
