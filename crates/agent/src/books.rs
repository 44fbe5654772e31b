//! Runs the bank's [`BookAgreement`] against the shards and the position source.

use std::{sync::Arc, time::Duration};

use bulwark_positions::{Lookup, LookupRequest, PositionError};
use bulwark_types::{
    book::{BookAgreement, BookClaim, BookRefusal, BookVersion, BookVersions, Timeline},
    ids::ShardId,
};
use tokio::time::{sleep, timeout};

use crate::{agent::Agent, contributor::Refusal, shard::Shard};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a contribution waits for a shard's first answer, or for the relay that confirms its record.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(200);

/// Why the bank has no position, whoever the borrower is.
#[derive(Debug, thiserror::Error)]
pub enum LookupError {
    #[error(transparent)]
    Source(#[from] PositionError),
    #[error(transparent)]
    Book(#[from] BookRefusal),
}

impl LookupError {
    /// Returns what the submitter is told.
    pub fn get_refusal(&self) -> Refusal {
        match self {
            Self::Book(BookRefusal::NoAnswer(_)) => Refusal::LedgerUnavailable,
            _ => Refusal::SourceUnavailable,
        }
    }
}

impl Agent {
    /// Returns the books that the agent reports. Only siblings need to learn of a refused file, a timeline, or that
    /// this agent follows or has no source.
    pub fn get_own_books(&self) -> BookVersions {
        let mut versions = *self.contributor.positions.subscribe_versions().borrow();
        versions.active.take_if(|book| !self.needs_claim(book));
        versions.replaced.take_if(|_| !self.has_sibling());
        versions.is_following &= self.has_sibling();
        if !self.has_sibling() {
            versions.timeline = Timeline::default();
        }
        versions
    }

    fn needs_claim(&self, version: &BookVersion) -> bool {
        version.has_source() || self.has_sibling()
    }

    /// Gives the agreement the current book and ledger time. A staged book replaces the active one as
    /// soon as another agent has switched to it.
    pub fn update_book_agreement(&self) {
        let positions = &self.contributor.positions;
        let ledger_time = self
            .shards
            .values()
            .filter_map(Shard::get_ledger_time)
            .max();
        let versions = self.get_own_books();
        (self.book_agreement)
            .send_if_modified(|agreement| agreement.update_own_books(versions, ledger_time));
        if let Some(staged) =
            (versions.staged).filter(|&book| self.book_agreement.borrow().should_activate(book))
        {
            positions.activate_staged(staged);
        }
    }

    /// Answers `request` from one book, and returns the claim under which `shard` admits that book.
    pub async fn read_joint_book(
        &self,
        request: LookupRequest<'_>,
        shard: ShardId,
    ) -> Result<(Lookup, Option<BookClaim>), LookupError> {
        let mut refused_version = None;
        loop {
            let lookup = self.contributor.positions.read_book(request).await?;
            let Some(version) = lookup.version.filter(|version| self.needs_claim(version)) else {
                self.book_agreement.borrow().check_timeline()?;
                return Ok((lookup, None));
            };
            match self.claim_book(version, shard).await {
                Ok(claim) => return Ok((lookup, Some(claim))),
                // The source may have switched since the lookup, or have a copy of the newest book.
                Err(BookRefusal::Superseded { .. })
                    if refused_version.replace(version) != Some(version) =>
                {
                    self.contributor.positions.load_staged().await;
                    self.update_book_agreement();
                }
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }

    async fn claim_book(
        &self,
        version: BookVersion,
        shard: ShardId,
    ) -> Result<BookClaim, BookRefusal> {
        let claim_book = |agreement: &BookAgreement| agreement.claim_book(version, shard);
        if let Ok(claim) = claim_book(&self.book_agreement.borrow()) {
            return Ok(claim);
        }
        self.update_book_agreement();
        let mut agreement = self.book_agreement.subscribe();
        let decision = agreement.wait_for(|agreement| !is_undecided(claim_book(agreement)));
        drop(timeout(CONFIRMATION_TIMEOUT, decision).await);
        claim_book(&self.book_agreement.borrow())
    }
}

fn is_undecided(claim: Result<BookClaim, BookRefusal>) -> bool {
    matches!(
        claim,
        Err(BookRefusal::NoAnswer(_) | BookRefusal::Unconfirmed(_))
    )
}

/// Keeps one exchange with shard `id` open, and replaces it whenever there is more to report.
pub async fn exchange_books_forever(agent: Arc<Agent>, id: ShardId) {
    let shard = &agent.shards[&id];
    while shard.get_ledger_time().is_none() {
        sleep(RETRY_DELAY / 10).await;
    }
    let mut changes = agent.book_agreement.subscribe();
    loop {
        agent.update_book_agreement();
        let exchange = changes.borrow().begin_exchange(id);
        let request = (shard.ledger).exchange_book(exchange.report, exchange.known_status.clone());
        let is_outdated = async {
            drop(
                changes
                    .wait_for(|agreement| agreement.needs_exchange(id))
                    .await,
            )
        };
        let result = tokio::select! {
            result = request => result,
            () = is_outdated, if exchange.known_status.is_some() => continue,
        };
        match result {
            Ok(status) => (agent.book_agreement)
                .send_modify(|agreement| agreement.finish_exchange(exchange, status)),
            Err(error) => {
                tracing::debug!(%error, "cannot report the bank's newest book");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}
