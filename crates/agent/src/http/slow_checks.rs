//! One log line that says where a slow submission waited.
//!
//! Most of the time passes at the shard's leader, whose log is another operator's. So the leader remembers its
//! slow rows, and the agent asks for them afterwards. A check that is fast costs nothing.

use std::{sync::Arc, time::Duration};

use bulwark_types::{ids::JobId, options::Priority};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use super::access::RequestId;
use crate::{agent::Agent, credentials::Caller};

const SLOW_CHECK_TIME: Duration = Duration::from_millis(500);
/// Each line keeps a permit for this long, so an overload adds few lines and few calls to the leader.
const PERMIT_TIME: Duration = Duration::from_secs(1);
static PERMITS: Semaphore = Semaphore::const_new(10);

/// One `POST /v1/checks` that has its answer.
pub struct FinishedRequest {
    pub request_id: RequestId,
    pub caller: Arc<Caller>,
    pub priority: Priority,
    pub status: u16,
    pub job_id: Option<JobId>,
    /// When it arrived, had its body and key, was saved or refused, and had its answer.
    pub instants: [Instant; 4],
}

impl FinishedRequest {
    /// Logs a live check that was slow, in a new task. `get_submission_id` gives the leader's name for it.
    pub fn log_if_slow(
        self,
        agent: &Arc<Agent>,
        get_submission_id: impl FnOnce() -> Option<JobId>,
    ) {
        if self.priority == Priority::Live
            && self.instants[3] - self.instants[0] >= SLOW_CHECK_TIME
            && let Ok(permit) = PERMITS.try_acquire()
        {
            let (agent, submission_id) = (agent.clone(), get_submission_id());
            tokio::spawn(async move {
                self.log_request(&agent, submission_id).await;
                sleep(PERMIT_TIME).await;
                drop(permit);
            });
        }
    }

    async fn log_request(&self, agent: &Agent, submission_id: Option<JobId>) {
        let timing = async {
            let id = submission_id?;
            agent
                .find_job_shard(id)
                .ok()?
                .ledger
                .get_check_timing(id)
                .await
                .ok()?
        };
        let timing = timing.await;
        let count_ms = |start: usize, end: usize| {
            (self.instants[end] - self.instants[start]).as_millis() as u64
        };
        tracing::warn!(
            request_id = self.request_id.as_str(),
            token = self.caller.name,
            status = self.status,
            job_id = self.job_id.map(tracing::field::display),
            total_ms = count_ms(0, 3),
            request_ms = count_ms(0, 1),
            submission_ms = count_ms(1, 2),
            queue_ms = timing.map(|timing| timing.queue_ms),
            collection_ms = timing.map(|timing| timing.collection_ms),
            last_bank = timing
                .and_then(|timing| timing.last_bank)
                .map(tracing::field::display),
            commit_ms = timing.map(|timing| timing.commit_ms),
            evaluation_ms = count_ms(2, 3),
            "slow check"
        );
    }
}
