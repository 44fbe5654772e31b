//! Bounds the times of the answers that agents report, which can reach a leader long after them.

use std::collections::BTreeMap;

use bulwark_messages::heartbeat::AgentReport;
use bulwark_types::ids::NodeId;
use serde::Serialize;

#[derive(Default, Serialize)]
struct AgentProgress {
    /// In the current term.
    heartbeat_count: u64,
    /// Lower bounds on the times of the leaders' last two responses. An agent builds a heartbeat when
    /// it has a response, so its answers before the first of the two are counted.
    response_times_ms: [Option<u64>; 2],
}

/// Up to when one shard has counted each agent's answers.
#[derive(Default, Serialize)]
pub struct ReportProgress(BTreeMap<NodeId, AgentProgress>);

impl ReportProgress {
    pub fn start_term(&mut self) {
        for progress in self.0.values_mut() {
            progress.heartbeat_count = 0;
        }
    }

    /// Records the heartbeats since the sample at `previous_time_ms`. Returns the earliest time of the
    /// answers in them, or `None` if they can precede the first sample.
    pub fn record_reports(
        &mut self,
        reports: &BTreeMap<NodeId, AgentReport>,
        previous_time_ms: u64,
    ) -> Option<u64> {
        let mut earliest_ms = Some(previous_time_ms);
        for (&agent, report) in reports {
            let progress = self.0.entry(agent).or_default();
            for _ in (progress.heartbeat_count..report.heartbeat_count).take(2) {
                let [counted_until_ms, last_response_ms] = progress.response_times_ms;
                earliest_ms = earliest_ms.min(counted_until_ms);
                progress.response_times_ms = [last_response_ms, Some(previous_time_ms)];
            }
            progress.heartbeat_count = report.heartbeat_count;
        }
        earliest_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_two_heartbeats_after_an_outage_can_have_its_answers() {
        let record_count = |progress: &mut ReportProgress, heartbeat_count, previous_time_ms| {
            let report = AgentReport {
                heartbeat_count,
                ..AgentReport::default()
            };
            let reports = [("bank:bank-00".parse().unwrap(), report)].into();
            progress.record_reports(&reports, previous_time_ms)
        };
        let progress = &mut ReportProgress::default();
        assert_eq!(record_count(progress, 40, 0), None);
        assert_eq!(record_count(progress, 44, 1000), Some(0));
        progress.start_term();
        assert_eq!(record_count(progress, 0, 2000), Some(2000));
        assert_eq!(record_count(progress, 1, 90_000), Some(1000));
        assert_eq!(record_count(progress, 5, 91_000), Some(1000));
        assert_eq!(record_count(progress, 9, 92_000), Some(91_000));
    }
}
