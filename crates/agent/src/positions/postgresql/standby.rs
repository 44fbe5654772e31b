//! Decides whether a standby's data is current.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::transaction::Transaction;

/// Needs no privilege: every role sees whether `pg_stat_wal_receiver` has a row.
const REPLAY_QUERY: &str = "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver), \
    pg_last_wal_replay_lsn() >= pg_last_wal_receive_lsn(), pg_is_wal_replay_paused(), \
    extract(epoch FROM clock_timestamp() - pg_last_xact_replay_timestamp())";

pub struct LagMonitor {
    max_lag: Duration,
    /// When the standby was last seen connected to its primary, with all received WAL replayed.
    caught_up_time: Mutex<Option<Instant>>,
}

impl LagMonitor {
    pub fn new(max_lag: Duration) -> Self {
        Self {
            max_lag,
            caught_up_time: Mutex::new(None),
        }
    }

    /// The age of the last replayed commit is not enough, since it also grows while the primary is idle.
    pub async fn check_lag(&self, transaction: &Transaction) -> Result<()> {
        let row = (transaction.query_row(REPLAY_QUERY).await)
            .context("cannot read the standby's replay state")?;
        let [is_streaming, has_replayed_all, is_paused] =
            [0, 1, 2].map(|index| row.get(index) == Some("t"));
        let mut caught_up_time = self.caught_up_time.lock();
        if is_streaming && has_replayed_all {
            *caught_up_time = Some(Instant::now());
            return Ok(());
        }
        ensure!(!is_paused, "the standby's replay is paused");
        let commit_age = (row.get(3).and_then(|text| text.parse::<f64>().ok()))
            .and_then(|seconds| Duration::try_from_secs_f64(seconds.max(0.0)).ok());
        let lag_bounds = [commit_age, caught_up_time.map(|time| time.elapsed())];
        if lag_bounds.iter().flatten().any(|&lag| lag <= self.max_lag) {
            return Ok(());
        }
        bail!(
            "the standby {}, and may lag by more than max_standby_lag_seconds ({})",
            match is_streaming {
                true => "has not replayed all WAL that it received",
                false => "is not connected to its primary",
            },
            self.max_lag.as_secs()
        )
    }
}
