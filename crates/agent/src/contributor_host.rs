//! Gives the contributor the agent's configuration, book, journal and network.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bulwark_contributor::{GroupReaders, Host, JournalUnavailable, Positions, Refusal};
use bulwark_holds::BookedLoans;
use bulwark_journal::{Files, Journal, JournalError};
use bulwark_messages::{
    batch_api::PositionRequest,
    ledger_api::{ContributionSpan, ContributionUse, HistoryBounds},
};
use bulwark_positions::{LookupRequest, Position};
use bulwark_transport::Channel;
use bulwark_types::{
    batch::{BatchHeader, BatchPolicy},
    borrower_id::PositionQuery,
    ids::{BankId, NodeId, ShardId, WorkerId},
    keys::RootSecret,
    policy::PositionGrid,
    time::Timestamp,
    topology::Topology,
};
use bytes::Bytes;
use rand::CryptoRng;
use tokio::time::Instant;

use crate::{
    agent::Agent, hold_host::build_funded_loan, ledger::LedgerError, shard::ShardView,
    submit_error::PolicyUnavailable,
};

/// How long a contribution waits for a newer directory.
const DIRECTORY_TIMEOUT: Duration = Duration::from_millis(1500);

impl Agent {
    fn log_ledger_error(&self, error: LedgerError) -> Refusal {
        self.contributor
            .core
            .log_error(error, Refusal::LedgerUnavailable)
    }
}

impl Host for Agent {
    type Storage = Files;

    fn get_topology(&self) -> Arc<Topology> {
        self.get_topology()
    }

    fn get_secret(&self) -> Arc<RootSecret> {
        self.get_secret()
    }

    fn create_rng(&self) -> impl CryptoRng {
        rand::rng()
    }

    fn get_ledger_time(&self, shard: ShardId) -> Option<Timestamp> {
        self.shards.get_holder(shard).ok()?.get_ledger_time()
    }

    fn is_isolated(&self) -> bool {
        self.is_isolated.load(Ordering::Relaxed)
    }

    fn check_policy(&self, policy: &BatchPolicy) -> Result<Option<PositionGrid>, Refusal> {
        let BatchPolicy { id, digest, .. } = policy;
        if let Some(policy) = (self.get_policies().get_by_digest(digest))
            .filter(|policy| policy.name == id.name && policy.version == id.version)
        {
            return Ok(policy.position_grid);
        }
        Err(match self.select_policy(&id.name) {
            Err(PolicyUnavailable::VersionNotApproved { version, .. }) if version == id.version => {
                Refusal::MissingPolicyVersion(id.clone())
            }
            _ => Refusal::PolicyNotApproved(*digest),
        })
    }

    async fn wait_for_verified_secret(&self, shard: ShardId) -> Result<(), Refusal> {
        (self.secret_evidence.wait_until_verified(shard).await)
            .map_err(|_| Refusal::UnverifiedSecret)
    }

    async fn find_group_readers(&self, header: &BatchHeader) -> Result<GroupReaders, Refusal> {
        let (id, group) = (header.id.shard, header.group);
        let shard = self.shards.get(id).map_err(|_| Refusal::MissingShard(id))?;
        let find_readers = |view: Option<Arc<ShardView>>| {
            let view = view.ok_or(Refusal::LedgerUnavailable)?;
            let mask = self.find_readers(&view).find_contribution_mask(group);
            Ok(GroupReaders {
                mask: mask.ok_or(Refusal::KeyMismatch(group))?,
                table_id: shard.get_seed_table_id(group),
            })
        };
        match find_readers(shard.get_newest_view()) {
            Err(_) => find_readers(shard.refresh_view(Instant::now() + DIRECTORY_TIMEOUT).await),
            readers => readers,
        }
    }

    async fn look_up_positions(
        &self,
        rows: &[PositionQuery<'_>],
        request: &PositionRequest,
    ) -> Result<Positions, Refusal> {
        let (id, core) = (request.header.id, &self.contributor.core);
        let schemes = (self.get_topology().settings.get_id_schemes().cloned()).unwrap_or_default();
        // The holds come first. Otherwise one that is booked in between would be in neither.
        let history = (id.shard, id.recovery_id);
        let claims = (self.holds).find_held_claims(self, history, rows, &schemes);
        let claims =
            (claims.await).map_err(|error| core.log_error(error, Refusal::MissingHolds))?;
        let applicants = Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.applicants)));
        let lookup_request = LookupRequest {
            applicants: &Vec::from_iter(applicants.iter().map(Vec::as_slice)),
            funded_loans: &Vec::from_iter(claims.list_loans().map(build_funded_loan)),
        };
        let (mut lookup, book_claim) = (self.read_joint_book(lookup_request, id.shard).await)
            .map_err(|error| core.log_error(&error, error.get_refusal()))?;
        let hold_epoch = claims.epoch;
        let book = BookedLoans {
            is_booked: lookup.is_booked,
            // A book with the rows of a later one is that one.
            as_of: book_claim.map(|claim| claim.as_of).or(lookup.as_of),
            origin: lookup.origin,
        };
        let held_amounts = (claims.list_amounts(&book))
            .map_err(|error| core.log_error(error, Refusal::MissingHolds))?;
        for (index, amounts) in held_amounts {
            lookup.positions[index].add_amounts(amounts);
        }
        Ok(Positions {
            amounts: Vec::from_iter(lookup.positions.iter().map(Position::get_amounts)).into(),
            book_claim,
            hold_epoch,
        })
    }

    fn send_to_worker(&self, worker: WorkerId, message: Bytes) {
        // A member that lacks an input asks its peers and the leader.
        self.network
            .send(NodeId::Worker(worker), Channel::Batch, message)
            .ok();
    }

    async fn run_journal<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Journal) -> Result<T, JournalError> + Send + 'static,
    ) -> Result<(T, impl Future<Output = Result<(), JournalUnavailable>>), JournalUnavailable> {
        self.contributor.journal.run_operation(operation).await
    }

    async fn check_contributions(
        &self,
        shard: ShardId,
        submitter: BankId,
        spans: &[ContributionSpan],
    ) -> Result<Vec<ContributionUse>, Refusal> {
        let call = async {
            self.shards
                .get_holder(shard)?
                .ledger
                .check_contributions(submitter, spans)
                .await
        };
        call.await.map_err(|error| self.log_ledger_error(error))
    }

    async fn get_history_bounds(&self, shard: ShardId) -> Result<HistoryBounds, Refusal> {
        let call = async {
            self.shards
                .get_holder(shard)?
                .ledger
                .get_history_bounds(shard)
                .await
        };
        call.await.map_err(|error| self.log_ledger_error(error))
    }
}
