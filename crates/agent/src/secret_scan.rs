//! Reads a shard's oldest jobs of the bank, to compare the root secret with them.
//!
//! Invariant: the task of a shard ends only with a finding that no retry or reload can improve.

use std::{sync::Arc, time::Duration};

use bulwark_messages::ledger_api::JobScan;
use bulwark_types::ids::ShardId;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    agent::Agent,
    ledger::LedgerError,
    secret_evidence::{Comparison, Finding},
    shard::Shard,
};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The first job usually decides, so the pages double from one job up to this size.
const MAX_PAGE_SIZE: u32 = 512;

async fn compare_with_jobs(agent: &Agent, shard_id: ShardId) -> Result<Finding, LedgerError> {
    let (secret, topology) = (agent.get_secret(), agent.get_topology());
    let entry = topology.banks.get(&agent.bank);
    let last_lost_deadline = entry.and_then(|entry| entry.get_last_lost_deadline());
    // Any job that such a secret cannot read may be of the lost one.
    let is_recorded_replacement = secret.count_unchecked_versions() == 0
        && last_lost_deadline.is_none()
        && entry.is_some_and(|entry| entry.secret_lost_at.is_some());
    if agent.secret_evidence.was_verified || is_recorded_replacement {
        return Ok(Finding::Consistent);
    }
    let mut comparison = Comparison::new(&secret);
    let mut scan = JobScan {
        after_sequence: 0,
        decided_from: last_lost_deadline.unwrap_or_default(),
        reference_digest: None,
        max_count: 1,
    };
    loop {
        let batch = agent.shards.get_history(shard_id)?.scan_jobs(scan).await?;
        let is_final = (batch.jobs.iter()).any(|(_, record)| {
            comparison.add_job(record, agent.may_have_lost_secret(&record.header))
        });
        if is_final || batch.next_time.is_none() {
            return Ok(comparison.finding);
        }
        scan.after_sequence = batch.scanned_sequence;
        scan.max_count = (2 * scan.max_count).min(MAX_PAGE_SIZE);
    }
}

/// Records the finding of `shard_id`, and keeps `/readyz` failing while no request may use the secret.
pub async fn verify_root_secret(agent: Arc<Agent>, shard_id: ShardId) {
    let evidence = &agent.secret_evidence;
    let is_ready = || agent.shards.get_holder(shard_id).is_ok_and(Shard::is_ready);
    evidence.report_fault(&agent.readiness);
    loop {
        let (files, was_ready) = ((agent.get_secret(), agent.get_topology()), is_ready());
        let finding = match compare_with_jobs(&agent, shard_id).await {
            Ok(finding) => finding,
            Err(error) if was_ready && is_ready() => Finding::ScanFailed(error.to_string()),
            Err(error) => Finding::Unavailable(error.to_string()),
        };
        if evidence.record_finding(shard_id, finding.clone()) {
            let agent = agent.clone();
            let save = spawn_blocking(move || agent.secret_evidence.save_fingerprint());
            if let Ok(Err(error)) = save.await {
                tracing::warn!(%error, "cannot record that root-secret is verified, so the next start repeats that");
            }
        }
        evidence.report_fault(&agent.readiness);
        match finding {
            Finding::Consistent | Finding::FirstLineConfirmed => return,
            Finding::Unavailable(_) | Finding::ScanFailed(_) => sleep(RETRY_DELAY).await,
            // A reload can add the job's line, or record its loss.
            Finding::OtherFirstLine(_) | Finding::MissingLine(_) => {
                while files == (agent.get_secret(), agent.get_topology()) {
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}
