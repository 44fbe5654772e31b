//! Turns the shards' counters into the increases of each interval, which outlive a page.

use std::collections::{BTreeMap, VecDeque};

use bulwark_messages::{
    document::ClusterStatus,
    heartbeat::AgentReport,
    ledger_api::{Directory, LeaderHint},
};
use bulwark_types::ids::{GroupId, NodeId, ShardId};
use serde::Serialize;

use super::reports::ReportProgress;

/// How long an interval is kept after its end.
const WINDOW_MS: u64 = 60_000;

/// A count for each outcome of a check.
type Counts = BTreeMap<&'static str, u64>;

/// What one shard counted between two of its answers. Times are since the dashboard's start.
#[derive(Serialize)]
struct Interval {
    start_ms: u64,
    end_ms: u64,
    /// The earliest time of the answers that agents reported, or `None` if it has no bound.
    reports_start_ms: Option<u64>,
    counts: Counts,
    latency_histogram: Vec<u64>,
}

/// A shard's newest answer.
#[derive(Serialize)]
struct ShardSample {
    time_ms: u64,
    directory: Directory,
}

/// All that the page shows.
#[derive(Default, Serialize)]
pub struct History {
    /// The newest status, and when it arrived.
    status: Option<ClusterStatus>,
    status_time_ms: u64,
    /// Why the newest poll has no status.
    error: Option<String>,
    /// Kept while a shard has no leader.
    samples: BTreeMap<ShardId, ShardSample>,
    /// When each shard last had no leader. A leader can resume in the same term.
    outage_times_ms: BTreeMap<ShardId, u64>,
    report_progress: BTreeMap<ShardId, ReportProgress>,
    /// When each group was last available, or first listed.
    group_times_ms: BTreeMap<GroupId, u64>,
    intervals: VecDeque<Interval>,
    /// The sum of all intervals, also of those that are no longer kept.
    totals: Counts,
}

fn list_replicated_counts(directory: &Directory) -> [(&'static str, u64); 3] {
    let totals = &directory.totals;
    [
        ("succeeded", totals.succeeded_count),
        ("failed", totals.failed_count),
        ("expired", totals.expired_count),
    ]
}

fn list_reported_counts(directory: &Directory) -> [(&'static str, u64); 5] {
    let counts = &directory.submissions;
    [
        ("incomplete", counts.incomplete_count),
        ("policy_unavailable", counts.policy_unavailable_count),
        ("contributor_failed", counts.contributor_failed_count),
        ("overloaded", counts.overloaded_count),
        ("unknown", counts.unknown_count),
    ]
}

fn compute_increases(previous: &Directory, current: &Directory) -> Counts {
    let mut previous_counts = Counts::from(list_replicated_counts(previous));
    // The agents' reports are counted from zero in each term.
    if previous.leader == current.leader {
        previous_counts.extend(list_reported_counts(previous));
    }
    (list_replicated_counts(current).into_iter())
        .chain(list_reported_counts(current))
        .map(|(name, count)| {
            let previous_count = previous_counts.get(name).copied().unwrap_or(0);
            (name, count.saturating_sub(previous_count))
        })
        .collect()
}

impl History {
    pub fn record_error(&mut self, error: String) {
        self.error = Some(error);
    }

    pub fn record_status(&mut self, mut status: ClusterStatus, time_ms: u64) {
        for (&shard, directory) in &mut status.shards {
            // A deposed leader can still answer. A lower term that persists is a rolled-back shard's.
            directory.take_if(|directory| {
                self.samples.get(&shard).is_some_and(|sample| {
                    let get_order = |leader: LeaderHint| (leader.epoch, leader.term);
                    get_order(directory.leader) < get_order(sample.directory.leader)
                        && time_ms - sample.time_ms < WINDOW_MS
                })
            });
            if let Some(directory) = directory {
                let reports = status.agent_view.agent_reports.get(&shard);
                self.record_directory(shard, directory, reports, time_ms);
            } else {
                self.outage_times_ms.insert(shard, time_ms);
            }
        }
        (self.intervals).retain(|interval| interval.end_ms + WINDOW_MS > time_ms);
        (self.status, self.status_time_ms, self.error) = (Some(status), time_ms, None);
    }

    fn record_directory(
        &mut self,
        shard: ShardId,
        directory: &Directory,
        reports: Option<&BTreeMap<NodeId, AgentReport>>,
        time_ms: u64,
    ) {
        for status in &directory.groups {
            if status.is_available || !self.group_times_ms.contains_key(&status.group) {
                self.group_times_ms.insert(status.group, time_ms);
            }
        }
        let sample = ShardSample {
            time_ms,
            directory: directory.clone(),
        };
        let previous = self.samples.insert(shard, sample);
        let progress = self.report_progress.entry(shard).or_default();
        if (previous.as_ref()).is_some_and(|sample| sample.directory.leader != directory.leader) {
            progress.start_term();
        }
        let start_ms = previous.as_ref().map_or(time_ms, |sample| sample.time_ms);
        let reports_start_ms = reports.map_or(Some(start_ms), |reports| {
            progress.record_reports(reports, start_ms)
        });
        let Some(previous) = previous else {
            return;
        };
        let counts = compute_increases(&previous.directory, directory);
        for (name, &count) in &counts {
            let total = self.totals.entry(name).or_default();
            *total = total.saturating_add(count);
        }
        let latency_histogram = (directory.totals.latency_histogram.iter())
            .zip(previous.directory.totals.latency_histogram)
            .map(|(count, previous_count)| count.saturating_sub(previous_count));
        self.intervals.push_back(Interval {
            start_ms,
            end_ms: time_ms,
            reports_start_ms,
            counts,
            latency_histogram: latency_histogram.collect(),
        });
    }
}

#[cfg(test)]
mod tests {
    use bulwark_messages::{heartbeat::SubmissionCounts, ledger_api::ShardTotals};
    use bulwark_types::time::Timestamp;

    use super::*;

    /// `counters` has the leader's term, the successes and the 429s, or is `None` without a leader.
    fn build_status(counters: Option<[u64; 3]>) -> ClusterStatus {
        let directory = counters.map(|[term, succeeded_count, overloaded_count]| Directory {
            ledger_time: Timestamp(0),
            expiry_clock: Default::default(),
            leader: LeaderHint {
                epoch: 0,
                term,
                replica: 0,
            },
            voter_mask: 0,
            submissions: SubmissionCounts {
                overloaded_count,
                ..Default::default()
            },
            silent_workers: Vec::new(),
            totals: ShardTotals {
                succeeded_count,
                ..Default::default()
            },
            groups: Vec::new(),
            policies: BTreeMap::new(),
            min_slot_revision: 0,
            imports: Default::default(),
        });
        ClusterStatus {
            block_triple_count: 1,
            shards: [(ShardId(0), directory)].into(),
            agent_view: Default::default(),
        }
    }

    #[test]
    fn each_event_is_counted_once_across_an_outage_and_a_deposed_leader() {
        let mut history = History::default();
        let polls = [
            Some([1, 100, 50]),
            Some([1, 110, 57]),
            None,
            Some([2, 115, 3]),
            Some([1, 110, 57]),
            Some([2, 116, 4]),
        ];
        for (second, counters) in (0..).zip(polls) {
            history.record_status(build_status(counters), 1000 * second);
        }
        assert_eq!(history.totals["succeeded"], 16);
        assert_eq!(history.totals["overloaded"], 11);
        let spans = (history.intervals.iter()).map(|interval| (interval.start_ms, interval.end_ms));
        assert_eq!(
            Vec::from_iter(spans),
            [(0, 1000), (1000, 3000), (3000, 5000)]
        );

        // The shard is restored from older disks.
        history.record_status(build_status(Some([1, 10, 0])), 5000 + WINDOW_MS);
        history.record_status(build_status(Some([1, 12, 0])), 6000 + WINDOW_MS);
        assert_eq!(history.totals["succeeded"], 18);
        assert_eq!(history.intervals.len(), 2);
    }
}
