//! Whether a replica could complete a majority now, judged by its leader's answers to probes.
//! Heartbeats show nothing: they may have waited in a socket while the replica was paused.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::types::LogId;
use crate::{Lag, ReplicaIndex};

/// Below the 1.5 s of silence after which a leader excludes a replica.
const REPORT_LIFETIME: Duration = Duration::from_millis(1400);

/// What a peer's answer to a probe says about its log.
pub(crate) struct LogReport {
    pub replica_index: ReplicaIndex,
    pub sent_at: Instant,
    pub last_log_id: Option<LogId>,
    /// That log excludes this replica.
    pub is_excluded: bool,
}

/// The recent reports, in arrival order.
#[derive(Default)]
pub(crate) struct LogReports(VecDeque<LogReport>);

impl LogReports {
    pub fn record_report(&mut self, report: LogReport) {
        (self.0).retain(|report| report.sent_at.elapsed() <= REPORT_LIFETIME);
        self.0.push_back(report);
    }

    fn list_reports(&self, max_age: Duration) -> impl DoubleEndedIterator<Item = &LogReport> {
        (self.0.iter()).filter(move |report| report.sent_at.elapsed() <= max_age)
    }

    /// Returns whether every report of `leader` has passed half of its lifetime.
    pub fn is_report_due(&self, leader: ReplicaIndex) -> bool {
        !(self.list_reports(REPORT_LIFETIME / 2)).any(|report| report.replica_index == leader)
    }

    /// Returns the lag of a follower of `leader` whose log ends at `last_log_id`.
    pub fn find_lag(
        &self,
        leader: Option<ReplicaIndex>,
        last_log_id: Option<LogId>,
    ) -> Option<Lag> {
        // An excluded replica gets no heartbeat, and so knows no leader.
        let mut reports = (self.list_reports(REPORT_LIFETIME).rev())
            .filter(|report| leader.is_none_or(|leader| leader == report.replica_index))
            .peekable();
        if reports.peek().is_some_and(|newest| newest.is_excluded) {
            Some(Lag::Excluded)
        } else if leader.is_none() || reports.peek().is_none() {
            Some(Lag::NoLeader)
        } else {
            (reports.all(|report| report.last_log_id > last_log_id)).then_some(Lag::Behind)
        }
    }
}
