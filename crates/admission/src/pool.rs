//! Lets a submission wait for one of a shard's credits, and returns the credit when it ends.

use bulwark_messages::heartbeat::{Credits, Demand};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, oneshot},
    time::{Instant, timeout_at},
};

use crate::{CreditAccount, CreditDecision, Ticket};

/// Bounds the memory of the jobs that wait for a late bank, which no credit does.
const MAX_SUSPENDED_COUNT: usize = 2048;

type Account = CreditAccount<oneshot::Sender<()>>;

/// The job got no credit in time.
pub struct NoCredit;

/// One agent's credits in one shard.
pub struct CreditPool {
    account: Mutex<Account>,
    suspension_permits: Semaphore,
}

impl Default for CreditPool {
    fn default() -> Self {
        Self {
            account: Mutex::default(),
            suspension_permits: Semaphore::new(MAX_SUSPENDED_COUNT),
        }
    }
}

enum State<'a> {
    Released,
    Queued(Ticket),
    HeldSince(Instant),
    Suspended { _permit: SemaphorePermit<'a> },
}

/// One job's credit. Dropping it releases it.
pub struct Credit<'a> {
    pool: &'a CreditPool,
    cost: u32,
    deadline: Instant,
    state: State<'a>,
}

fn wake_granted_jobs(account: &mut Account) {
    while let Some(sender) = account.poll_granted() {
        sender.send(()).ok();
    }
}

impl CreditPool {
    /// Waits for a credit for a new job of `cost` that must end by `deadline`.
    pub async fn acquire_credit(
        &self,
        cost: u32,
        deadline: Instant,
    ) -> Result<Credit<'_>, NoCredit> {
        self.account.lock().record_arrival(cost);
        let mut credit = Credit {
            pool: self,
            cost,
            deadline,
            state: State::Released,
        };
        credit.reacquire().await?;
        Ok(credit)
    }

    /// See [`CreditAccount::take_demand`].
    pub fn take_demand(&self) -> Demand {
        self.account.lock().take_demand(Instant::now().into_std())
    }

    /// Applies the leader's response to a heartbeat, and wakes the jobs that now have a credit.
    pub fn replace_credits(&self, credits: Credits) {
        let mut account = self.account.lock();
        account.replace_credits(credits);
        wake_granted_jobs(&mut account);
    }

    /// See [`CreditAccount::is_shard_overloaded`].
    pub fn is_shard_overloaded(&self) -> bool {
        self.account.lock().is_shard_overloaded()
    }
}

impl Credit<'_> {
    /// Releases the credit while the job waits for a late bank, which uses no capacity. Returns false
    /// if too many jobs wait so.
    pub fn try_suspend(&mut self) -> bool {
        if !matches!(self.state, State::Suspended { .. }) {
            let Ok(_permit) = self.pool.suspension_permits.try_acquire() else {
                return false;
            };
            self.release(false);
            self.state = State::Suspended { _permit };
        }
        true
    }

    /// Waits until the job holds its credit.
    pub async fn reacquire(&mut self) -> Result<(), NoCredit> {
        if matches!(self.state, State::HeldSince(_)) {
            return Ok(());
        }
        let ((sender, receiver), account) = (oneshot::channel(), &self.pool.account);
        let (deadline, now) = (self.deadline.into_std(), Instant::now().into_std());
        let decision = (account.lock()).request_credit(self.cost, deadline, now, sender);
        let is_refused = match decision {
            CreditDecision::Granted => false,
            CreditDecision::Refused => true,
            CreditDecision::Queued(ticket) => {
                self.state = State::Queued(ticket);
                timeout_at(ticket.expires_at.into(), receiver).await.ok();
                account.lock().cancel_ticket(ticket)
            }
        };
        if is_refused {
            self.state = State::Released;
            return Err(NoCredit);
        }
        self.state = State::HeldSince(Instant::now());
        Ok(())
    }

    /// Ends the submission. A saved job counts against the credits until the leader sees its result.
    pub fn release(&mut self, is_saved: bool) {
        let mut account = self.pool.account.lock();
        let hold_time = match std::mem::replace(&mut self.state, State::Released) {
            State::HeldSince(time) => time.elapsed(),
            State::Queued(ticket) if !account.cancel_ticket(ticket) => Default::default(),
            _ => return,
        };
        account.release_credit(self.cost, hold_time, is_saved);
        wake_granted_jobs(&mut account);
    }
}

impl Drop for Credit<'_> {
    fn drop(&mut self) {
        self.release(false);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_way_of_ending_a_submission_leaks_its_credit() {
        let (pool, deadline) = (
            CreditPool::default(),
            Instant::now() + Duration::from_secs(60),
        );
        pool.replace_credits(Credits {
            available_cost: 1,
            ..Credits::default()
        });
        let mut first = pool.acquire_credit(10, deadline).await.ok().unwrap();
        assert!(pool.acquire_credit(20, deadline).await.is_err());
        assert!(pool.acquire_credit(30, deadline).now_or_never().is_none());
        let mut granted = Box::pin(pool.acquire_credit(40, deadline));
        assert!((&mut granted).now_or_never().is_none());
        assert!(first.try_suspend());
        assert_eq!(pool.take_demand().held_cost, 40);
        drop(granted);
        assert!(first.reacquire().await.is_ok());
        drop(first);
        let demand = pool.take_demand();
        assert_eq!((demand.held_cost, demand.queued_cost), (0, 0));
        assert_eq!(
            pool.suspension_permits.available_permits(),
            MAX_SUSPENDED_COUNT
        );
    }
}
