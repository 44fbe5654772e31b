//! Decides which revision of the topology a shard applies: the newest that any replica has had.
//!
//! The leader logs that revision's settings before it uses them, so no later leader goes back.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use bulwark_consensus::ReplicaIndex;
use bulwark_types::{
    ids::{BankId, Digest},
    shard_settings::ShardSettings,
};
use futures::future::join_all;
use tokio::time::sleep;

use super::{Ledger, RequestError};
use crate::{
    command::Command,
    peer::{Installation, PeerRequest, PeerResponse, call_peer},
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// A leader hands over after this many polls in a row, which outlast its own reload of the same files.
const HANDOVER_POLL_COUNT: u32 = 8;

/// What other processes have told this replica of their topologies. It is in memory only.
#[derive(Default)]
pub(super) struct RevisionReports {
    /// The newest settings of any peer.
    peer_settings: Option<ShardSettings>,
    /// The newest revision of any agent of each bank.
    bank_revisions: BTreeMap<BankId, u64>,
    /// The joining banks that any agent of each bank has in an earlier revision than theirs. Each has its
    /// joining revision, so that a report does not count for a later return.
    known_banks: BTreeMap<BankId, BTreeMap<BankId, u64>>,
}

/// Returns the mask of the peers that should lead instead of the replica with `own` files. A leader
/// cannot reach processes that its topology lacks, nor admit jobs under a policy that it lacks. A further
/// revision or policy counts only once a majority has it, so that a slow replica never holds leadership by it.
fn select_successors(
    own: &Installation,
    peers: &[(ReplicaIndex, Installation)],
    majority: u32,
) -> u8 {
    let select_peers = |min_revision, min_policy_count| {
        (peers.iter())
            .filter(|(_, peer)| {
                peer.has_policies
                    && peer.settings.revision >= min_revision
                    && peer.policy_count >= min_policy_count
            })
            .fold(0u8, |mask, (index, _)| mask | 1 << index)
    };
    if !own.has_policies {
        return select_peers(0, 0);
    }
    let (revision, policy_count) = (own.settings.revision, own.policy_count);
    let masks = [
        select_peers(revision.saturating_add(1), 0),
        select_peers(0, policy_count + 1),
    ];
    let majority_mask = masks.into_iter().find(|mask| mask.count_ones() >= majority);
    // A successor lacks nothing that this replica has, or it would hand back.
    majority_mask.unwrap_or(0) & select_peers(revision, policy_count)
}

impl Ledger {
    /// Like [`Self::get_newest_settings`], without the banks that wait for another one to join.
    pub(super) fn get_settings(&self) -> ShardSettings {
        let mut settings = self.get_newest_settings();
        if !settings.joining_banks.is_empty() {
            let state = &self.shared.core.lock().state;
            // The lost entries may have made any of these banks a member, which no check may omit.
            if let Some(logged) = &state.settings
                && !state.has_recovered_settings()
            {
                settings.defer_joins(logged);
            }
        }
        settings
    }

    /// Returns the newest settings of the log, of this replica's topology and of its peers'.
    pub(super) fn get_newest_settings(&self) -> ShardSettings {
        let mut settings = ShardSettings::new(&(self.get_view)().topology);
        let reports = self.revision_reports.lock();
        if let Some(peer_settings) = &reports.peer_settings
            && peer_settings.revision > settings.revision
        {
            settings = peer_settings.clone();
        }
        let state = &self.shared.core.lock().state;
        if let Some(logged) = &state.settings {
            settings = logged.apply_revision(settings);
        }
        settings.complete_joins(&reports.bank_revisions, &reports.known_banks);
        settings
    }

    /// Like [`Self::get_settings`], and logs them first if they are new.
    pub(super) async fn commit_settings(&self) -> Result<ShardSettings, RequestError> {
        (self.record_recovery(self.replica.get_forced_recovery_id())).await?;
        let is_recovered = self.shared.core.lock().state.has_recovered_settings();
        if is_recovered {
            // Only the first settings after a recovery defer no bank, so they must be the newest.
            self.fetch_installations().await;
        }
        let settings = self.get_settings();
        let must_log = {
            let state = &self.shared.core.lock().state;
            state.settings.as_ref() != Some(&settings) || state.has_recovered_settings()
        };
        if must_log {
            tracing::info!(settings.revision, "logging the shard's settings");
            self.propose_command(Command::SetSettings(settings.clone()))
                .await?;
        }
        Ok(settings)
    }

    pub(super) fn record_bank_revision(&self, bank: BankId, revision: u64) {
        let mut reports = self.revision_reports.lock();
        let newest_revision = reports.bank_revisions.entry(bank).or_default();
        *newest_revision = revision.max(*newest_revision);
    }

    pub(super) fn record_known_banks(&self, bank: BankId, known_banks: Vec<(BankId, Vec<Digest>)>) {
        let topology = (self.get_view)().topology;
        let joining_banks = self.get_newest_settings().joining_banks;
        let mut reports = self.revision_reports.lock();
        let Some(&revision) = reports.bank_revisions.get(&bank) else {
            return;
        };
        let known_banks = (known_banks.into_iter())
            .filter(|(bank, key_digests)| topology.is_same_membership(*bank, revision, key_digests))
            .filter_map(|(bank, _)| Some((bank, *joining_banks.get(&bank)?)));
        (reports.known_banks.entry(bank).or_default()).extend(known_banks);
    }

    /// Returns why this replica cannot admit jobs under a policy of which it has other versions.
    pub fn describe_missing_policy(&self) -> Option<String> {
        ((self.get_view)().policies).describe_missing_version(&self.list_policy_versions())
    }

    /// Asks the peers for their files, and records the newest settings among them.
    pub(super) async fn fetch_installations(&self) -> Vec<(ReplicaIndex, Installation)> {
        let fetch_installation = async |index| {
            let request = PeerRequest::GetInstallation;
            let PeerResponse::Installation(installation) =
                call_peer(&*self.network, index, request, PEER_TIMEOUT).await
            else {
                return None;
            };
            let newest = &mut self.revision_reports.lock().peer_settings;
            newest.take_if(|settings| settings.revision < installation.settings.revision);
            newest.get_or_insert_with(|| installation.settings.clone());
            Some((index, installation))
        };
        let responses = join_all(self.list_peers().map(fetch_installation)).await;
        responses.into_iter().flatten().collect()
    }

    /// Returns the mask of the peers that have this replica's revision and policies.
    pub(super) async fn select_equally_installed_peers(&self) -> u8 {
        let own = self.build_installation();
        (self.fetch_installations().await.iter())
            .filter(|(_, peer)| {
                peer.has_policies
                    && peer.settings.revision == own.settings.revision
                    && peer.policy_count >= own.policy_count
            })
            .fold(0, |mask, (index, _)| mask | 1 << index)
    }

    /// While this replica leads, logs each newer revision, and hands over if its own files are outdated.
    pub(super) async fn follow_revisions(&self) -> Infallible {
        let mut outdated_count = 0;
        loop {
            self.wait_for_leadership().await;
            let peers = self.fetch_installations().await;
            drop(self.commit_settings().await);
            let majority = u32::from(self.config.replica_count) / 2 + 1;
            let successor_mask = select_successors(&self.build_installation(), &peers, majority);
            outdated_count = if successor_mask == 0 {
                0
            } else {
                outdated_count + 1
            };
            if outdated_count == HANDOVER_POLL_COUNT {
                tracing::warn!(
                    "this replica's topology or policies are outdated; handing leadership over"
                );
                self.replica.hand_over_leadership(successor_mask).await;
                outdated_count = 0;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) fn build_installation(&self) -> Installation {
        let (view, in_force) = ((self.get_view)(), self.list_policy_versions());
        let names = (in_force.keys()).filter(|name| view.policies.get_by_name(name).is_some());
        Installation {
            settings: ShardSettings::new(&view.topology),
            has_policies: view.policies.describe_missing_version(&in_force).is_none(),
            policy_count: names.count() as u32,
        }
    }
}
