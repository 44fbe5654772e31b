//! What a replica observes and exports for operators. No decision depends on it.

use std::{collections::BTreeMap, convert::Infallible, sync::atomic::Ordering, time::Duration};

use bulwark_admission::Refusal;
use bulwark_consensus::Role;
use bulwark_messages::heartbeat::{AgentReport, Heartbeat, SubmissionCounts};
use bulwark_types::{
    ids::{AgentId, WorkerId},
    topology::Topology,
};
use futures::future::join_all;
use metrics::{counter, gauge};
use tokio::time::{Instant, sleep};

use super::{Ledger, compute_wait_deadline};
use crate::peer::{PeerRequest, PeerResponse, call_peer};

const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which a running worker or agent connects, or repeats its `WatchLeader` poll.
pub(super) const POLL_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// What the agents have reported in one term.
#[derive(Clone, Default)]
pub(super) struct TermReports {
    pub submissions: SubmissionCounts,
    pub agents: BTreeMap<AgentId, AgentReport>,
    last_report_ids: BTreeMap<AgentId, u64>,
}

pub(super) struct Observations {
    started_at: Instant,
    /// When each worker's newest `WatchLeader` poll ends. Workers poll every replica, so these
    /// survive a change of leader.
    poll_deadlines: BTreeMap<WorkerId, Instant>,
    /// The term of `reports`.
    term: u64,
    reports: TermReports,
}

impl Observations {
    pub fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            poll_deadlines: BTreeMap::new(),
            term: 0,
            reports: TermReports::default(),
        }
    }

    pub fn record_poll(&mut self, worker: WorkerId, wait_ms: u32) {
        (self.poll_deadlines).insert(worker, compute_wait_deadline(wait_ms));
    }

    pub fn record_heartbeat(&mut self, term: u64, agent: AgentId, heartbeat: &Heartbeat) {
        let reports = self.get_reports(term);
        let report = reports.agents.entry(agent).or_default();
        report.has_fault = heartbeat.has_fault;
        // The response to a report can be lost, or arrive after the agent's timeout.
        if reports.last_report_ids.insert(agent, heartbeat.report_id) != Some(heartbeat.report_id) {
            reports.submissions += heartbeat.submissions;
            report.heartbeat_count += 1;
        }
    }

    pub fn get_reports(&mut self, term: u64) -> &mut TermReports {
        if std::mem::replace(&mut self.term, term) != term {
            self.reports = TermReports::default();
        }
        &mut self.reports
    }

    fn is_silent(&self, worker: WorkerId, now: Instant) -> bool {
        now > *self.poll_deadlines.get(&worker).unwrap_or(&self.started_at) + POLL_GRACE_PERIOD
    }
}

/// Makes each counter exist before its first event, which a rate would otherwise miss.
fn register_counters() {
    for name in [
        "bulwark_ledger_expired_leases_total",
        "bulwark_ledger_input_fetches_total",
        "bulwark_ledger_invalid_signatures_total",
        "bulwark_ledger_rejected_requests_total",
        "bulwark_ledger_unconfirmed_absences_total",
        "bulwark_ledger_forwarded_inputs_total",
    ] {
        counter!(name).increment(0);
    }
    for start in ["early", "late"] {
        counter!("bulwark_ledger_batch_leases_total", "start" => start).increment(0);
    }
    for refusal in Refusal::ALL {
        counter!("bulwark_ledger_refused_jobs_total", "reason" => refusal.get_label()).increment(0);
    }
}

impl Ledger {
    /// Returns the shard's members and spares that have stopped polling this replica.
    pub(super) fn list_silent_workers(&self, topology: &Topology) -> Vec<WorkerId> {
        let members = (topology.list_shard_groups(self.shard)).flat_map(|(group, entry)| {
            (0..entry.members.len() as u8).map(move |member| WorkerId { group, member })
        });
        let spares = (topology.list_spares().map(|(id, _)| id))
            .filter(|id| id.get_spare_shard() == Some(self.shard));
        let (observations, now) = (self.observations.lock(), Instant::now());
        (members.chain(spares))
            .filter(|&worker| observations.is_silent(worker, now))
            .collect()
    }

    pub(super) async fn publish_status(&self) -> Infallible {
        register_counters();
        bulwark_sequencer::register_metrics((self.get_view)().topology.banks.keys().copied());
        // A voter's log has every entry that the replica applied before its restart.
        let mut replay_end_index = u64::MAX;
        loop {
            let is_voter = self.is_voter();
            let statistics = self.replica.get_statistics();
            if is_voter {
                replay_end_index = replay_end_index.min(statistics.last_log_index);
            }
            if statistics.applied_index >= replay_end_index {
                self.shared.has_replayed_log.store(true, Ordering::Relaxed);
            }
            self.export_metrics();
            let voter_mask = match self.require_leadership() {
                Ok(_) => self.probe_voters().await | 1 << self.config.replica_index,
                Err(_) => 0,
            };
            self.voter_mask.store(voter_mask, Ordering::Relaxed);
            let absent_count = match voter_mask {
                0 => 0,
                _ => self.config.replica_count - voter_mask.count_ones() as u8,
            };
            gauge!("bulwark_ledger_absent_replicas").set(absent_count);
            sleep(STATUS_INTERVAL).await;
        }
    }

    async fn probe_voters(&self) -> u8 {
        let probes = self.list_peers().map(|index| async move {
            let request = PeerRequest::GetVoterStatus;
            let response = call_peer(&*self.network, index, request, STATUS_INTERVAL).await;
            u8::from(matches!(response, PeerResponse::VoterStatus(true))) << index
        });
        join_all(probes).await.into_iter().sum()
    }

    fn export_metrics(&self) {
        // Replication takes its own locks before the status lock, so no borrow may span a call to it.
        let status = self.status.borrow().clone();
        let statistics = self.replica.get_statistics();
        gauge!("bulwark_ledger_is_leader").set(u8::from(status.role == Role::Leader));
        gauge!("bulwark_ledger_is_voter").set(u8::from(self.is_voter()));
        gauge!("bulwark_ledger_term").set(status.term as f64);
        gauge!("bulwark_ledger_has_excluded_replica")
            .set(u8::from(statistics.excluded_index.is_some()));
        gauge!("bulwark_ledger_applied_index").set(statistics.applied_index as f64);
        gauge!("bulwark_ledger_snapshot_index").set(statistics.snapshot_index as f64);
        gauge!("bulwark_ledger_log_bytes").set(statistics.log_bytes as f64);
        let core = self.shared.core.lock();
        let state = &core.state;
        let (totals, retained) = (state.get_totals(), state.get_retained_sequences());
        gauge!("bulwark_ledger_version").set(state.get_parameters().version);
        gauge!("bulwark_ledger_live_jobs").set(state.count_live_jobs() as f64);
        gauge!("bulwark_ledger_hold_bytes").set(state.count_hold_bytes() as f64);
        gauge!("bulwark_ledger_retained_jobs").set((retained.end - retained.start) as f64);
        gauge!("bulwark_ledger_pending_callbacks").set(state.count_callbacks() as f64);
        // A lower value than before the restart would look like a reset, and be counted again.
        if !self.shared.has_replayed_log.load(Ordering::Relaxed) {
            return;
        }
        counter!("bulwark_ledger_admitted_jobs_total").absolute(totals.admitted_count);
        counter!("bulwark_ledger_leases_total").absolute(totals.lease_count);
        counter!("bulwark_ledger_leased_blocks_total").absolute(totals.leased_block_count);
        for (name, count) in [
            ("succeeded", totals.succeeded_count),
            ("failed", totals.failed_count),
            ("expired", totals.expired_count),
        ] {
            counter!("bulwark_ledger_terminal_jobs_total", "state" => name).absolute(count);
        }
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::ids::BankId;

    use super::*;

    #[test]
    fn repeated_report_counts_once() {
        let mut observations = Observations::new(Instant::now());
        let mut heartbeat = Heartbeat::default();
        heartbeat.submissions.unknown_count = 4;
        for (bank, report_id, expected_count) in [(0, 7, 4), (1, 7, 8), (0, 7, 8), (0, 9, 12)] {
            heartbeat.report_id = report_id;
            observations.record_heartbeat(1, BankId(bank).into(), &heartbeat);
            let counts = observations.get_reports(1).submissions;
            assert_eq!(counts.unknown_count, expected_count);
        }
    }
}
