//! Model agents: they submit and read jobs, and receive callbacks.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bulwark_messages::batch_api::CheckSubmission;
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, CallbackPage, JobRecord, JobState, LedgerRequest, LedgerResponse,
};
use bulwark_simulation_runtime::{is_on_majority, sleep_ms};
use bulwark_transport::RecordStore;
use bulwark_types::{
    REPLICA_COUNT,
    ids::{BankId, GroupId, JobId, NodeId},
};
use futures::future::{join, join_all, join3};

use crate::{world::World, world::ledger_client::LedgerClient, world::workload::TestJob};

pub const REQUEST_TIMEOUT_MS: u64 = 1000;

#[derive(Clone)]
pub struct Agent {
    pub bank: BankId,
    pub client: LedgerClient,
}

pub fn check_acknowledgement(world: &World, submission: &Arc<CheckSubmission>, record: &JobRecord) {
    let job_id = submission.header.job_id;
    assert!(
        is_on_majority(&world.disks, &job_id.0),
        "P1: job {job_id} was acknowledged before a majority had it on disk"
    );
    let is_live = matches!(record.state, JobState::Queued | JobState::Leased);
    assert!(
        !is_live || is_on_majority(&world.disks, &submission.request.0),
        "P1: job {job_id} was acknowledged before a majority had its request on disk"
    );
}

impl Agent {
    pub fn new(world: &Arc<World>, index: u8) -> Self {
        let bank = world.get_submitter(index);
        Self {
            bank,
            client: LedgerClient {
                world: world.clone(),
                node: NodeId::Agent(bank.into()),
                process: world.count_servers() + bank.0 as u8,
                records: RecordStore::new(world.first_record.clone()),
            },
        }
    }

    /// Returns an agent of `bank` that shares this one's host.
    pub fn clone_as_bank(&self, bank: BankId) -> Self {
        let mut agent = self.clone();
        (agent.bank, agent.client.node) = (bank, NodeId::Agent(bank.into()));
        agent
    }

    pub async fn request(&self, request: BankRequest) -> Option<BankResponse> {
        match self
            .client
            .request(
                LedgerRequest::Bank(self.client.records.get_id(), request),
                REQUEST_TIMEOUT_MS,
            )
            .await
            .0?
        {
            LedgerResponse::Bank(response) => Some(response),
            response => panic!("the ledger answered a correct agent with {response:?}"),
        }
    }

    /// Submits a new job, and follows it until its deadline. Returns whether it was acknowledged.
    pub async fn run_job(
        self,
        timeout_ms: u64,
        sole_group: Option<GroupId>,
        must_finish: bool,
    ) -> bool {
        let test_job = (self.client.world).draw_job(self.bank, timeout_ms, sole_group);
        self.run_test_job(test_job, timeout_ms, must_finish).await
    }

    /// Like [`Self::run_job`], for a job whose deadline is `timeout_ms` from now.
    pub async fn run_test_job(self, test_job: TestJob, timeout_ms: u64, must_finish: bool) -> bool {
        let world = self.client.world.clone();
        let (job, job_id) = (
            test_job.submission.clone(),
            test_job.submission.header.job_id,
        );
        tracing::debug!(%job_id, timeout_ms, must_finish, contributors = ?job.header.contributors, defect = ?test_job.defect, "submitting");
        world.jobs.lock().add_job(test_job, must_finish);
        let audit = self.audit_job(job_id, timeout_ms);
        let reads = async {
            for _ in 0..3 {
                sleep_ms(world.random.draw_in(0..=timeout_ms.min(600) / 2)).await;
                join(self.read_job(job_id), self.repeat_saved_check(&job)).await;
            }
        };
        let submissions = async {
            let copy_count = world.random.pick_from(&[1, 1, 1, 3]);
            let is_interrupted =
                world.random.draw_bool(0.1) && self.interrupt_submission(&job).await;
            let outcomes =
                join_all((0..copy_count).map(|_| self.submit_job(&job, REQUEST_TIMEOUT_MS))).await;
            if !is_interrupted && outcomes.iter().all(|&outcome| outcome == Some(false)) {
                world.jobs.lock().record_refusal(job_id);
            }
            outcomes.contains(&Some(true))
        };
        join3(submissions, audit, reads).await.0
    }

    /// Submits a job exactly once, and returns whether it was acknowledged.
    pub async fn submit_once(&self, test_job: TestJob) -> bool {
        let job = self.track_job(test_job, false);
        let timeout_ms = (job.header.deadline).get_ms_since(self.client.world.get_true_time());
        self.submit_job(&job, timeout_ms).await == Some(true)
    }

    /// Passes the job to the checker, and audits it at its deadline.
    pub fn track_job(&self, test_job: TestJob, must_finish: bool) -> Arc<CheckSubmission> {
        let (world, job, agent) = (
            &self.client.world,
            test_job.submission.clone(),
            self.clone(),
        );
        let (job_id, timeout_ms) = (
            job.header.job_id,
            job.header.deadline.get_ms_since(world.get_true_time()),
        );
        world.jobs.lock().add_job(test_job, must_finish);
        (world.scheduler).spawn_task(
            None,
            async move { agent.audit_job(job_id, timeout_ms).await },
        );
        job
    }

    /// At the job's deadline, records the results that a majority holds, and reads the job.
    async fn audit_job(&self, job_id: JobId, timeout_ms: u64) {
        let world = &self.client.world;
        sleep_ms(timeout_ms).await;
        let mut signatures = Vec::from_iter(world.leases.lock().list_signature_prefixes(job_id));
        signatures.retain(|signature| is_on_majority(&world.disks, signature));
        (world.jobs.lock()).record_timely_signatures(job_id, signatures);
        self.read_job(job_id).await;
    }

    /// Submits like an agent that dies during the collection.
    /// Returns whether the submission may still take effect.
    async fn interrupt_submission(&self, submission: &Arc<CheckSubmission>) -> bool {
        let timeout = Duration::from_millis(self.client.world.random.draw_in(0..=20));
        tokio::time::timeout(timeout, self.submit_job(submission, 0)).await != Ok(Some(false))
    }

    /// Returns whether the job was saved, or `None` if that is unknown.
    pub async fn submit_job(&self, job: &Arc<CheckSubmission>, timeout_ms: u64) -> Option<bool> {
        let (world, job_id) = (&self.client.world, job.header.job_id);
        let start = world
            .jobs
            .lock()
            .start_request(job_id, world.get_true_time());
        match (self.client).submit_check(job, 0, timeout_ms).await {
            (Some(LedgerResponse::Bank(BankResponse::Job(record))), _) => {
                check_acknowledgement(world, job, &record);
                world.jobs.lock().observe_response(start, Some(&record));
                Some(true)
            }
            (
                Some(LedgerResponse::Bank(
                    response @ (BankResponse::Overloaded { .. }
                    | BankResponse::ContributorFailed(..)
                    | BankResponse::Unavailable(_)),
                )),
                had_unknown_outcome,
            ) => {
                tracing::debug!(%job_id, bank = %self.bank, ?response, "refused");
                world.jobs.lock().observe_response(start, None);
                (!had_unknown_outcome).then_some(false)
            }
            (None, had_unknown_outcome) => (!had_unknown_outcome).then_some(false),
            (Some(response), _) => {
                panic!("the ledger answered a correct submission with {response:?}")
            }
        }
    }

    /// Submits a saved job again at a random replica. A deposed leader lacks the job, and must not refuse it.
    async fn repeat_saved_check(&self, check: &Arc<CheckSubmission>) {
        let world = &self.client.world;
        let start = (world.jobs.lock()).start_request(check.header.job_id, world.get_true_time());
        if !start.is_job_saved() {
            return;
        }
        let request = LedgerRequest::Bank(
            self.client.records.get_id(),
            BankRequest::SubmitCheck(check.clone()),
        );
        match self.call_random_replica(&request).await {
            Some(LedgerResponse::Bank(BankResponse::Job(record))) => {
                world.jobs.lock().observe_response(start, Some(&record))
            }
            Some(LedgerResponse::Bank(_) | LedgerResponse::Rejected(_)) => {
                world.jobs.lock().observe_response(start, None)
            }
            _ => {}
        }
    }

    async fn call_random_replica(&self, request: &LedgerRequest) -> Option<LedgerResponse> {
        let replica = (self.client.world.random).draw_in(0..=REPLICA_COUNT as u64 - 1);
        let call = self.client.call_replica(replica as u8, request);
        (tokio::time::timeout(Duration::from_millis(REQUEST_TIMEOUT_MS), call).await).ok()?
    }

    /// Reads from the leader, or from a random replica, which may be a deposed leader.
    async fn read_job(&self, job_id: JobId) {
        let world = &self.client.world;
        let start = world
            .jobs
            .lock()
            .start_request(job_id, world.get_true_time());
        let request = LedgerRequest::Bank(
            Default::default(),
            BankRequest::GetJob {
                job_id,
                wait_ms: world.random.pick_from(&[0, 0, 100]),
            },
        );
        let response = if world.random.draw_bool(0.5) {
            self.client.request(request, REQUEST_TIMEOUT_MS).await.0
        } else {
            self.call_random_replica(&request).await
        };
        match response {
            Some(LedgerResponse::Bank(BankResponse::Job(record))) => {
                world.jobs.lock().observe_response(start, Some(&record))
            }
            Some(LedgerResponse::Bank(BankResponse::NotFound)) => {
                world.jobs.lock().observe_response(start, None)
            }
            _ => {}
        }
    }

    /// Reads a job after the last fault, and passes the response to the checker.
    pub async fn read_final_state(&self, job_id: JobId) -> BankResponse {
        let world = &self.client.world;
        let start = (world.jobs.lock()).start_request(job_id, world.get_true_time());
        let response = self
            .request(BankRequest::GetJob { job_id, wait_ms: 0 })
            .await;
        let response = response.expect("liveness: the shard did not answer");
        let mut jobs = world.jobs.lock();
        match &response {
            BankResponse::Job(record) => jobs.observe_response(start, Some(record)),
            BankResponse::OutcomeLost(_) => jobs.observe_lost_outcome(job_id),
            _ => jobs.observe_response(start, None),
        }
        if !matches!(response, BankResponse::Job(_)) {
            jobs.record_absence(job_id);
        }
        response
    }

    /// Receives callbacks forever. Some go unacknowledged, as after a webhook failure, and so repeat.
    pub async fn receive_callbacks(self) {
        let world = &self.client.world;
        loop {
            let poll = bulwark_ledger::testing::build_callback_poll(1, 64, 800);
            if let Some(BankResponse::Callbacks(CallbackPage { mut callbacks, .. })) =
                self.request(poll).await
                && !callbacks.is_empty()
                && !world.are_webhooks_down.load(Ordering::Relaxed)
            {
                callbacks.retain(|_| world.random.draw_bool(0.9));
                for (_, record) in &callbacks {
                    let shard = world.topology.get_job_shard(record.header.job_id);
                    let source = (world.source_world.get()).filter(|source| source.shard == shard);
                    (source.unwrap_or(world).jobs.lock()).observe_callback(self.bank, record);
                }
                callbacks.retain(|_| world.random.draw_bool(0.9));
                let ids = callbacks.into_iter().map(|(id, _)| id).collect();
                self.request(BankRequest::AcknowledgeCallbacks(ids)).await;
            }
            sleep_ms(100).await;
        }
    }

    /// Records the groups' public keys, and returns the number of those that are not imported.
    pub async fn fetch_group_keys(&self) -> usize {
        let Some(BankResponse::GroupKeys(keys)) = self.request(BankRequest::GetGroupKeys).await
        else {
            return 0;
        };
        // An heir lists its own groups and then the imported ones. Every simulated shard numbers its groups from 0.
        let world = &self.client.world;
        let mut lists = keys.chunk_by(|(previous, _), (next, _)| previous < next);
        let own_keys = lists.next().unwrap_or_default();
        for &(group, key) in own_keys {
            world.jobs.lock().observe_group_key(group, key);
        }
        let source = world.source_world.get().unwrap_or(world);
        for &(group, key) in lists.flatten() {
            source.jobs.lock().observe_group_key(group, key);
        }
        match world.source_world.get() {
            Some(_) => own_keys.len(),
            None => keys.len(),
        }
    }
}
