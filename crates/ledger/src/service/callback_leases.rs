//! Chooses the one agent of each bank that delivers its callbacks. The leases are in the leader's
//! memory and fence nothing: two agents that deliver at once only repeat a callback.

use std::{collections::BTreeMap, time::Duration};

use bulwark_messages::ledger_api::{CALLBACK_LEASE_MS, CallbackClaim, CallbackRole};
use bulwark_types::ids::{AgentId, BankId};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::{Ledger, RequestError, compute_wait_deadline};

const LEASE_DURATION: Duration = Duration::from_millis(CALLBACK_LEASE_MS as u64);

struct Lease {
    term: u64,
    /// `None` reserves the lease for whichever agent delivered under the previous leader.
    holder: Option<u8>,
    /// False while the holder's attempts fail, so that other agents try too.
    is_exclusive: bool,
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct CallbackLeases {
    leases: Mutex<BTreeMap<BankId, Lease>>,
    /// The `url_hash` and the end of each bank's last reported pause.
    pauses: Mutex<BTreeMap<BankId, (u64, Instant)>>,
    released: watch::Sender<()>,
}

impl CallbackLeases {
    /// Applies `claim`. Fails with the end of the lease if `agent` must leave the callbacks to another, or with
    /// that of a pause which it has missed.
    fn apply_claim(
        &self,
        agent: AgentId,
        claim: CallbackClaim,
        term: u64,
        now: Instant,
    ) -> Result<CallbackRole, Instant> {
        if let Some(&(url_hash, end)) = self.pauses.lock().get(&agent.bank)
            && (url_hash == claim.url_hash && now < end)
            && (!claim.is_delivering && claim.pause_ms == 0)
        {
            return Err(end);
        }
        let create_lease = |holder, is_exclusive| Lease {
            term,
            holder,
            is_exclusive,
            expires_at: now + LEASE_DURATION,
        };
        let mut leases = self.leases.lock();
        let lease = leases.entry(agent.bank).or_insert(create_lease(None, true));
        if lease.term != term {
            *lease = create_lease(None, true);
        }
        let is_holder = lease
            .holder
            .map_or(claim.is_delivering, |index| index == agent.index);
        if !is_holder && now < lease.expires_at {
            if lease.is_exclusive {
                return Err(lease.expires_at);
            }
            if !claim.is_able {
                return Ok(CallbackRole::Fallback);
            }
        }
        if lease.is_exclusive && !claim.is_able {
            self.released.send_replace(());
        }
        *lease = create_lease(Some(agent.index), claim.is_able);
        Ok(CallbackRole::Holder)
    }
}

impl Ledger {
    /// Returns the role of `agent`, which is `Standby` only if another agent holds an exclusive lease for `wait_ms`.
    pub(super) async fn claim_callbacks(
        &self,
        agent: AgentId,
        claim: CallbackClaim,
    ) -> Result<CallbackRole, RequestError> {
        let (leases, deadline) = (&self.callback_leases, compute_wait_deadline(claim.wait_ms));
        if claim.pause_ms > 0 {
            let end = Instant::now() + Duration::from_millis(claim.pause_ms.into());
            (leases.pauses.lock()).insert(agent.bank, (claim.url_hash, end));
        }
        loop {
            let (released, term, now) = (
                leases.released.subscribe(),
                self.status.borrow().term,
                Instant::now(),
            );
            match leases.apply_claim(agent, claim, term, now) {
                Err(expires_at) if now < deadline => {
                    self.wait_for_event(released, expires_at.min(deadline))
                        .await?
                }
                result => return Ok(result.unwrap_or(CallbackRole::Standby)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_moves_only_when_it_expires_or_is_released() {
        let (leases, start) = (CallbackLeases::default(), Instant::now());
        let is_granted = |index, is_delivering, is_able, term, time_ms| {
            let (agent, now) = (
                AgentId {
                    bank: BankId(3),
                    index,
                },
                start + Duration::from_millis(time_ms),
            );
            let claim = CallbackClaim {
                is_delivering,
                is_able,
                ..CallbackClaim::default()
            };
            leases.apply_claim(agent, claim, term, now).is_ok()
        };
        let lease_ms = u64::from(CALLBACK_LEASE_MS);
        // A new leader keeps the agent that was delivering.
        assert!(!is_granted(0, false, true, 1, 0));
        assert!(is_granted(1, true, true, 1, 10));
        assert!(!is_granted(0, false, true, 1, lease_ms));
        // The holder pauses, and does not get the lease back.
        assert!(is_granted(0, false, true, 1, lease_ms + 10));
        assert!(!is_granted(1, true, true, 1, lease_ms + 20));
        // While the endpoint fails for both, both try, and the first to succeed takes the lease.
        assert!(is_granted(0, true, false, 1, lease_ms + 30));
        assert!(is_granted(1, false, false, 1, lease_ms + 30));
        assert!(is_granted(0, true, false, 1, lease_ms + 40));
        assert!(is_granted(1, true, true, 1, lease_ms + 50));
        assert!(!is_granted(0, true, false, 1, lease_ms + 60));
        // A lease of an earlier term has expired, which says nothing about its holder.
        assert!(!is_granted(0, false, true, 3, 9 * lease_ms));
        assert!(is_granted(0, false, true, 3, 10 * lease_ms));
    }

    #[test]
    fn pause_delays_only_an_agent_with_the_same_url() {
        let (leases, now) = (CallbackLeases::default(), Instant::now());
        let (agent, end) = (AgentId::from(BankId(3)), now + 9 * LEASE_DURATION);
        leases.pauses.lock().insert(agent.bank, (1, end));
        let claim_role = |url_hash, now| {
            let claim = CallbackClaim {
                url_hash,
                ..CallbackClaim::default()
            };
            leases.apply_claim(agent, claim, 1, now)
        };
        assert_eq!(claim_role(1, now), Err(end));
        assert_eq!(claim_role(2, now), Err(now + LEASE_DURATION));
        assert_eq!(claim_role(1, end), Ok(CallbackRole::Holder));
    }

    #[test]
    fn exactly_one_of_two_failing_agents_is_the_holder() {
        let (leases, start) = (CallbackLeases::default(), Instant::now());
        let claim_role = |index, is_able, time_ms| {
            let agent = AgentId {
                bank: BankId(3),
                index,
            };
            let claim = CallbackClaim {
                is_delivering: true,
                is_able,
                ..CallbackClaim::default()
            };
            let now = start + Duration::from_millis(time_ms);
            (leases.apply_claim(agent, claim, 1, now)).unwrap_or(CallbackRole::Standby)
        };
        for time_ms in [0, 400, 800] {
            assert_eq!(claim_role(0, false, time_ms), CallbackRole::Holder);
            assert_eq!(claim_role(1, false, time_ms), CallbackRole::Fallback);
        }
        // The agent that succeeded last remains the holder when it fails again.
        assert_eq!(claim_role(1, true, 900), CallbackRole::Holder);
        assert_eq!(claim_role(0, false, 900), CallbackRole::Standby);
        assert_eq!(claim_role(1, false, 1000), CallbackRole::Holder);
        assert_eq!(claim_role(0, false, 1000), CallbackRole::Fallback);
        // Nobody waits for a holder that has stopped.
        assert_eq!(
            claim_role(0, false, 1000 + u64::from(CALLBACK_LEASE_MS)),
            CallbackRole::Holder
        );
    }
}
