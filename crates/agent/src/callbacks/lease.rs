//! Decides whether this agent delivers a shard's callbacks, or leaves them to another agent of its bank.
//!
//! An agent delivers unless the leader says that another one holds the lease, and claims the lease
//! only while its attempts succeed and its disk keeps up. So an endpoint that fails is tried by every agent. The holder
//! then still gets the first attempt at each callback, since the endpoint may reject only one.

use std::time::Duration;

use bulwark_messages::{
    agent_api::CallbackHold,
    ledger_api::{CALLBACK_LEASE_MS, CallbackClaim, CallbackRole},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::delay_failure;
use crate::{agent::Agent, ledger::LedgerError, shard::Shard};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(CALLBACK_LEASE_MS as u64 * 2 / 5);
const STANDBY_WAIT_MS: u32 = 10_000;
/// After this many failed attempts in a row, another agent may have a better path to the endpoint.
const MAX_FAILURE_COUNT: u32 = 3;
/// The time in which a failing holder delivers a callback, and acknowledges it or makes its lease exclusive again.
const FALLBACK_DELAY: Duration = Duration::from_millis(CALLBACK_LEASE_MS as u64 * 3);

#[derive(Default)]
struct Attempts {
    consecutive_failure_count: u32,
    /// Whether the leader's last answer was [`CallbackRole::Fallback`].
    is_fallback: bool,
    has_unacknowledged: bool,
}

pub struct Lease<'a> {
    agent: &'a Agent,
    shard: &'a Shard,
    attempts: watch::Sender<Attempts>,
}

impl<'a> Lease<'a> {
    pub fn new(agent: &'a Agent, shard: &'a Shard) -> Self {
        Self {
            agent,
            shard,
            attempts: watch::Sender::default(),
        }
    }

    pub fn record_attempt(&self, is_success: bool) {
        self.attempts.send_modify(|attempts| match is_success {
            true => {
                *attempts = Attempts {
                    has_unacknowledged: true,
                    ..Attempts::default()
                }
            }
            false => {
                attempts.consecutive_failure_count =
                    attempts.consecutive_failure_count.saturating_add(1)
            }
        });
    }

    /// Records that every delivered callback is acknowledged, so that another agent would repeat none.
    pub fn record_acknowledgement(&self) {
        (self.attempts).send_modify(|attempts| attempts.has_unacknowledged = false);
    }

    /// Returns whether another agent should try too.
    pub fn is_failing(&self) -> bool {
        self.attempts.borrow().consecutive_failure_count >= MAX_FAILURE_COUNT
            || self.shard.ledger.witness.is_impaired()
    }

    /// Gives the holder time to deliver, if this agent is its fallback. Returns whether it was.
    pub async fn yield_to_holder(&self) -> bool {
        let mut attempts = self.attempts.subscribe();
        let was_fallback = attempts.borrow().is_fallback;
        let promotion = attempts.wait_for(|attempts| !attempts.is_fallback);
        drop(timeout(FALLBACK_DELAY, promotion).await);
        was_fallback
    }

    /// Waits until this agent is to deliver.
    pub async fn wait_for_grant(&self) {
        (self.attempts).send_modify(|attempts| attempts.has_unacknowledged = false);
        while self.agent.has_sibling() && !matches!(self.send_claim(false).await, Ok(true)) {}
    }

    /// Renews the lease, and returns once another agent holds it.
    pub async fn wait_for_revocation(&self) {
        self.agent.wait_for_agent_count_above(1).await;
        loop {
            // Sent at a fixed rate, unless the round trip is longer.
            let interval = sleep(RENEWAL_INTERVAL);
            if matches!(self.send_claim(true).await, Ok(false)) {
                return;
            }
            interval.await;
        }
    }

    /// Lets another agent take over at once.
    pub async fn release(&self) {
        if self.agent.has_sibling() {
            let claim = self.build_claim(true, false);
            drop(self.shard.ledger.claim_callbacks(claim).await);
        }
    }

    fn build_claim(&self, is_delivering: bool, is_able: bool) -> CallbackClaim {
        let now = Instant::now();
        let pause_end = self.agent.callback_holds.get_pause_end(now).unwrap_or(now);
        CallbackClaim {
            is_delivering,
            is_able,
            wait_ms: if is_delivering { 0 } else { STANDBY_WAIT_MS },
            url_hash: (self.agent.callback_holds.url_hash.get().copied()).unwrap_or_default(),
            pause_ms: CallbackHold::new(pause_end - now, None).duration_ms,
        }
    }

    /// Returns whether this agent is to deliver.
    async fn send_claim(&self, is_delivering: bool) -> Result<bool, LedgerError> {
        let is_able = !self.is_failing() || self.attempts.borrow().has_unacknowledged;
        let claim = self.build_claim(is_delivering, is_able);
        let role = delay_failure(self.shard.ledger.claim_callbacks(claim)).await?;
        (self.attempts)
            .send_modify(|attempts| attempts.is_fallback = role == CallbackRole::Fallback);
        Ok(role != CallbackRole::Standby)
    }
}
