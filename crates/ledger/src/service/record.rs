//! Logs the cluster record before the shard acts under it.
//!
//! Invariant: the leader answers a bank only after it has logged both its own newest record and the one
//! that the request names. So neither a restore nor an outdated agent makes it act under an older one.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_consensus::ReplicaIndex;
use bulwark_messages::ledger_api::{BankRequest, LedgerResponse};
use bulwark_types::{
    ids::{AgentId, BankId},
    record::{MemberRole, RecordError, RecordId, SignedRecord},
    shard_settings::ShardSettings,
};

use super::{Ledger, RequestError, validation::require};
use crate::{command::Command, state::LoggedRecord};

/// The revision that each replica's operator has installed, as far as this replica knows.
pub(super) type InstalledRevisions = BTreeMap<ReplicaIndex, u64>;

/// Returns the highest revision that a majority of `replica_count` replicas have reached, or 0.
fn select_approved_revision(revisions: &InstalledRevisions, replica_count: u8) -> u64 {
    let is_approved = |revision: &u64| {
        let count = revisions
            .values()
            .filter(|&other| other >= revision)
            .count();
        2 * count > replica_count.into()
    };
    (revisions.values().copied().filter(is_approved).max()).unwrap_or(0)
}

impl Ledger {
    pub(super) fn get_logged_record(&self) -> Option<Arc<LoggedRecord>> {
        self.shared.core.lock().state.record.clone()
    }

    /// Returns the logged record, or this process's before the first is logged.
    pub(super) fn get_record(&self) -> SignedRecord {
        let logged = self.get_logged_record();
        logged.map_or_else(|| self.records.get_record(), |logged| logged.record.clone())
    }

    /// Returns the settings of [`Self::get_record`].
    pub(super) fn get_settings(&self) -> ShardSettings {
        let logged = (self.get_logged_record())
            .unwrap_or_else(|| self.build_logged_record(self.records.get_record(), 0));
        let topology = (self.get_view)().topology;
        ShardSettings::new(&logged.record, logged.asked_banks.clone(), &topology)
    }

    fn may_have_former_holds(&self, record: &SignedRecord, bank: BankId) -> bool {
        (self.shared.core.lock().state).may_have_former_holds(record, bank)
    }

    fn build_logged_record(
        &self,
        record: SignedRecord,
        approved_revision: u64,
    ) -> Arc<LoggedRecord> {
        let mut asked_banks =
            record.list_asked_banks(approved_revision, &(self.get_view)().topology);
        let banks = record.members.keys().copied();
        asked_banks.extend(banks.filter(|&bank| self.may_have_former_holds(&record, bank)));
        Arc::new(LoggedRecord {
            record,
            approved_revision,
            asked_banks,
        })
    }

    fn compute_approved_revision(&self) -> u64 {
        let own_revision = (self.get_view)().topology.revision;
        let mut revisions = self.installed_revisions.lock();
        revisions.insert(self.config.replica_index, own_revision);
        select_approved_revision(&revisions, self.config.replica_count)
    }

    /// Returns what the log lacks, if anything. Fails if the shard cannot serve under this process's record.
    fn find_unlogged_record(&self) -> Result<Option<Arc<LoggedRecord>>, String> {
        let (own, approved_revision) =
            (self.records.get_record(), self.compute_approved_revision());
        let Some(logged) = self.get_logged_record() else {
            let facts = self.shared.core.lock().state.get_logged_facts();
            (own.check_logged_facts(self.shard, &facts)).map_err(|error| error.to_string())?;
            return Ok(Some(self.build_logged_record(own, approved_revision)));
        };
        let record = match logged.record.select_newer(&own) {
            Err(error @ RecordError::OtherCluster { .. }) => return Err(error.to_string()),
            // A restored record lacks the slot moves since its copy.
            Err(error) if logged.record.get_epoch(self.shard) < self.config.identity.epoch => {
                return Err(error.to_string());
            }
            // Of two branches, the shard stays on the logged one.
            result => result.unwrap_or(&logged.record),
        };
        let approved_revision = approved_revision.max(logged.approved_revision);
        let is_new = record.revision > logged.record.revision
            || approved_revision > logged.approved_revision;
        let build_next = || self.build_logged_record(record.clone(), approved_revision);
        if is_new {
            return Ok(Some(build_next()));
        }
        // An inquiry-only bank can have reported the end of its holds.
        let has_report = record.members.iter().any(|(&bank, member)| {
            matches!(member.role, MemberRole::InquiryOnly(_))
                && logged.asked_banks.contains(&bank)
                && !self.may_have_former_holds(record, bank)
        });
        Ok((has_report.then(build_next)).filter(|next| next.asked_banks != logged.asked_banks))
    }

    /// Returns why this replica could not serve as the leader under its process's record.
    pub fn describe_record_fault(&self) -> Option<String> {
        self.find_unlogged_record().err()
    }

    /// Logs this process's record and the approved revision if either is new, and returns the logged record.
    pub(super) async fn commit_record(&self) -> Result<SignedRecord, RequestError> {
        self.require_leadership()?;
        let find_unlogged_record = || self.find_unlogged_record().map_err(RequestError::Rejected);
        if find_unlogged_record()?.is_some() {
            let _guard = self.record_lock.lock().await;
            // A new or restored log lacks the approval of earlier removals, and would ask those banks.
            self.fetch_majority_installations().await;
            if let Some(next) = find_unlogged_record()? {
                let revision = next.record.revision;
                tracing::info!(
                    revision,
                    next.approved_revision,
                    "logging the cluster record"
                );
                self.propose_command(Command::SetRecord(next)).await?;
                // A book's status lists the record's shards.
                self.book_changes.send_replace(());
            }
        }
        let record = self.get_record();
        self.abandon_missing_imports(&record).await?;
        Ok(record)
    }

    /// Returns whether the shard asks a bank that this replica's operator has removed.
    fn has_unapproved_removal(&self) -> bool {
        let topology = (self.get_view)().topology;
        self.get_logged_record().is_some_and(|logged| {
            let is_removed = |bank| !topology.banks.contains_key(bank);
            logged.approved_revision < topology.revision
                && logged.asked_banks.iter().any(is_removed)
        })
    }

    /// Answers the `request` of `agent`, whose newest record has `record_id`.
    pub(super) async fn serve_bank(
        &self,
        agent: AgentId,
        record_id: RecordId,
        request: BankRequest,
    ) -> Result<LedgerResponse, RequestError> {
        let (bank, topology) = (agent.bank, (self.get_view)().topology);
        require!(
            topology.banks.contains_key(&bank),
            "{bank} is not a member bank"
        );
        // The periodic poll may not yet have seen the installation that completes the approval.
        if matches!(request, BankRequest::SubmitCheck(_)) && self.has_unapproved_removal() {
            self.require_leadership()?;
            self.fetch_majority_installations().await;
        }
        if !self.commit_record().await?.includes_record(record_id) {
            return Ok(LedgerResponse::RecordMismatch);
        }
        (self.handle_bank_request(agent, request).await).map(LedgerResponse::Bank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn approval_needs_three_of_five_operators() {
        for (revisions, expected) in [
            (&[9, 9][..], 0),
            (&[9, 9, 1, 1, 1], 1),
            (&[9, 7, 8], 7),
            (&[9, 1, 8, 1, 9], 8),
        ] {
            let revisions = (0..).zip(revisions.iter().copied()).collect();
            assert_eq!(select_approved_revision(&revisions, 5), expected);
        }
    }
}
