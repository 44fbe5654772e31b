//! Submits idempotency keys by the production routing rules, and checks that each has one job.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use bulwark_messages::{
    key_lookup::merge_lookups,
    ledger_api::{BankRequest, BankResponse, ContributionSpan, ContributionUse, LedgerResponse},
};
use bulwark_simulation_runtime::sleep_ms;
use bulwark_transport::RecordStore;
use bulwark_types::{
    REPLICA_COUNT,
    ids::{BankId, JobId},
    job::JobHeader,
    record::{MemberRole, SignedRecord},
    slot_table::Route,
};
use futures::future::join_all;

use super::{Changes, Cluster, authority::get_policy_version, retention::RETENTION_SECONDS};
use crate::{
    agents::{Agent, REQUEST_TIMEOUT_MS, check_acknowledgement},
    scenario::DEFAULT_TIMEOUT_MS,
    world::{AGENT_COUNT, World, workload::CheckTerms},
};

/// How long a shard admits a replaced policy version at least.
const GRACE_PERIOD_MS: u64 = 15_000;

#[derive(Clone, Default)]
pub(super) struct KeyHistory {
    /// The public ID of each attempt.
    attempted_ids: BTreeSet<JobId>,
    /// The jobs that a client has been given.
    acknowledged_ids: BTreeSet<JobId>,
}

/// One client request at an agent, which starts with a random revision of the record.
struct Desk<'a> {
    cluster: &'a Cluster,
    key_id: JobId,
    records: RecordStore,
}

impl Cluster {
    fn connect_desk(&self, key_id: JobId) -> Desk<'_> {
        Desk {
            cluster: self,
            key_id,
            records: RecordStore::new(self.draw_record()),
        }
    }

    fn get_history(&self, key_id: JobId) -> KeyHistory {
        self.keys.lock().entry(key_id).or_default().clone()
    }

    /// Acts as the agents' background tasks, which exchange records and read the directory.
    pub(super) async fn poll_shard(self: Arc<Self>, world: Arc<World>) {
        loop {
            let mut agent = Agent::new(&world, 0);
            agent.client.records = RecordStore::new(self.draw_record());
            let replica = world.random.draw_in(0..=REPLICA_COUNT as u64 - 1);
            agent.client.exchange_records(replica as u8).await;
            if let Some(BankResponse::Directory(directory)) =
                agent.request(BankRequest::GetDirectory).await
            {
                (self.min_slot_revisions.lock()).insert(world.shard, directory.min_slot_revision);
            }
            sleep_ms(world.random.draw_in(0..=1000)).await;
        }
    }

    /// Submits the key through a random agent, which must answer with the job of any earlier answer.
    pub(super) async fn submit_key(&self, key_id: JobId) {
        let mut earlier_ids = self.get_history(key_id).acknowledged_ids;
        match self.connect_desk(key_id).submit_check().await {
            Some(BankResponse::Job(record)) => {
                let (job_id, mut keys) = (record.header.job_id, self.keys.lock());
                keys.entry(key_id)
                    .or_default()
                    .acknowledged_ids
                    .insert(job_id);
                earlier_ids.remove(&job_id);
            }
            Some(BankResponse::OutcomeLost(job_id)) => {
                self.get_job_world(job_id)
                    .jobs
                    .lock()
                    .observe_lost_outcome(job_id);
                earlier_ids.remove(&job_id);
            }
            Some(_) => {}
            None => return,
        }
        earlier_ids.retain(|&id| !self.get_job_world(id).jobs.lock().may_be_absent(id));
        assert!(
            earlier_ids.is_empty(),
            "P9: a retry of key {key_id} did not get its job {earlier_ids:?}"
        );
    }

    /// Reads every attempt of the key, and so also finds a second job that was never acknowledged.
    pub(super) async fn check_key(&self, key_id: JobId) {
        let (desk, mut saved_ids) = (self.connect_desk(key_id), Vec::new());
        for job_id in self.get_history(key_id).attempted_ids {
            let response = desk.connect_agent(job_id).read_final_state(job_id).await;
            if let BankResponse::Job(_) = response {
                saved_ids.push(job_id);
            }
        }
        let is_retained = |&id: &JobId| !self.get_job_world(id).jobs.lock().may_be_deleted(id);
        saved_ids.retain(is_retained);
        assert!(
            saved_ids.len() <= 1,
            "P9: key {key_id} has the jobs {saved_ids:?}"
        );
        let found_id = match desk
            .find_job()
            .await
            .expect("liveness: a shard did not answer")
        {
            BankResponse::Job(record) => Some(record.header.job_id),
            _ => None,
        };
        assert_eq!(
            found_id.filter(is_retained),
            saved_ids.pop(),
            "P7: the lookup of key {key_id}"
        );
    }

    /// A job may omit a bank only if that is no lender in the agent's revision or a later one, and a majority
    /// of the shard's operators have installed the end of its role.
    fn check_contributors(&self, header: &JobHeader, agent_revision: u64) {
        let (world, records) = (self.get_job_world(header.job_id), self.records.lock());
        let may_be_omitted = |bank| {
            records.iter().any(|(record, _)| {
                let member = &record.members[bank];
                record.revision >= agent_revision
                    && member.role != MemberRole::Lender
                    && 2 * world.count_installations(member.lender_until) > REPLICA_COUNT
            })
        };
        for bank in world.topology.banks.keys() {
            assert!(
                header.contributors.contains(bank) || may_be_omitted(bank),
                "P11: job {} did not ask the lender {bank}",
                header.job_id
            );
        }
    }

    /// Returns the policy version that was in force at the last recovery of the shard of `job_id`, or 0.
    fn get_recovered_version(&self, job_id: JobId) -> u32 {
        let (shard, epoch) = (self.get_job_world(job_id).shard, self.get_epoch(job_id));
        let records = self.records.lock();
        let declaration = records
            .iter()
            .find(|(record, _)| epoch > 0 && record.get_epoch(shard) == epoch);
        declaration.map_or(0, |(record, _)| get_policy_version(record))
    }

    fn get_epoch(&self, job_id: JobId) -> u32 {
        self.get_newest_record()
            .get_epoch(self.get_job_world(job_id).shard)
    }

    /// A shard may reject a job only for other lenders, or after the grace period of its policy version, which a recovery ends.
    /// After a recovery it also rejects the requests that arrived before.
    fn check_rejection(&self, header: &JobHeader, version: u32, reason: &str) {
        let world = self.get_job_world(header.job_id);
        let (now, recovery_end) = (
            world.get_true_time(),
            self.recovery_ends.lock().get(&world.shard).copied(),
        );
        if reason.contains("precede a recovery") {
            // Retention, like a recovery, can have removed the job of an older request.
            let retention_end = (self.changes == Changes::Retention)
                .then(|| now.subtract_ms(RETENTION_SECONDS * 1000));
            let arrived_at = header
                .deadline
                .subtract_ms(DEFAULT_TIMEOUT_MS + world.topology.settings.clock_skew_bound_ms);
            return assert!(
                recovery_end.is_some() && Some(arrived_at) < recovery_end.max(retention_end),
                "P8: job {} arrived after the recovery, and was rejected: {reason}",
                header.job_id
            );
        }
        let is_justified = self.records.lock().iter().any(|(record, published_at)| {
            match reason.contains("policy") {
                true => {
                    get_policy_version(record) > version
                        && (now >= published_at.add_ms(GRACE_PERIOD_MS)
                            || Some(*published_at) <= recovery_end)
                }
                false => {
                    ["ask", "member", "lenders"]
                        .iter()
                        .any(|word| reason.contains(word))
                        && record.members != self.worlds[0].first_record.members
                }
            }
        });
        assert!(
            is_justified,
            "P8: job {} was rejected: {reason}",
            header.job_id
        );
    }
}

impl Desk<'_> {
    /// Returns the client of the key's bank at the shard that `job_id` names.
    fn connect_agent(&self, job_id: JobId) -> Agent {
        let world = self.cluster.get_job_world(job_id);
        let mut agent = Agent::new(world, self.key_id.0[2] % AGENT_COUNT);
        agent.client.records = self.records.clone();
        agent
    }

    fn route_key(&self) -> Route {
        let revisions = self.cluster.min_slot_revisions.lock();
        let get_min_revision = |shard| revisions.get(&shard).copied().unwrap_or(0);
        (self.records.get_record().slots).route_key(self.key_id, get_min_revision)
    }

    async fn look_up_ids(&self, job_ids: &[JobId], route: &Route) -> Option<BankResponse> {
        let look_up_id = async |submission_id| {
            let (agent, route_revision) = (self.connect_agent(submission_id), route.revision);
            let request = BankRequest::FindSubmission {
                submission_id,
                route_revision,
            };
            agent.request(request).await
        };
        let responses = join_all(job_ids.iter().copied().map(look_up_id)).await;
        Some(merge_lookups(Option::<Vec<_>>::from_iter(responses)?))
    }

    async fn find_job(&self) -> Option<BankResponse> {
        loop {
            let route = self.route_key();
            let job_ids = [&route.previous_ids[..], &[route.submission_id]].concat();
            match self.look_up_ids(&job_ids, &route).await? {
                BankResponse::Moved => {}
                response => return Some(response),
            }
        }
    }

    /// Returns `None` if the outcome is unknown.
    async fn submit_check(&self) -> Option<BankResponse> {
        loop {
            let route = self.route_key();
            let response = match self.look_up_ids(&route.previous_ids, &route).await? {
                BankResponse::NotFound => self.submit_to_owner(&route).await?,
                response => {
                    let owner_response = self.look_up_ids(&[route.submission_id], &route).await?;
                    merge_lookups([response, owner_response])
                }
            };
            if let BankResponse::Job(record) = &response {
                let world = self.cluster.get_job_world(record.header.job_id);
                world.jobs.lock().observe_job(record);
            }
            if !matches!(response, BankResponse::Moved) {
                return Some(response);
            }
        }
    }

    /// Asks the shard, or like a dishonest submitter takes the lenders of `record`.
    async fn list_contributors(&self, agent: &Agent, record: &SignedRecord) -> Option<Vec<BankId>> {
        if self.cluster.random.draw_bool(0.3) {
            let is_lender = |&bank: &BankId| *record.get_role(bank) == MemberRole::Lender;
            return Some(record.members.keys().copied().filter(is_lender).collect());
        }
        match (agent.request(BankRequest::GetConfiguration { known_digest: None })).await? {
            BankResponse::Configuration(current) => {
                Some(current.settings.banks.iter().copied().collect())
            }
            response => panic!("expected Configuration, got {response:?}"),
        }
    }

    async fn submit_to_owner(&self, route: &Route) -> Option<BankResponse> {
        let (cluster, agent) = (self.cluster, self.connect_agent(route.submission_id));
        let (world, record) = (&agent.client.world, self.records.get_record());
        let check = CheckTerms {
            submission_id: route.submission_id,
            submitter: agent.bank,
            timeout_ms: DEFAULT_TIMEOUT_MS,
            policy_version: get_policy_version(&record),
            asked_banks: self.list_contributors(&agent, &record).await?,
            missing_bank: None,
        };
        // The collection, during which the key can move and the agent can get a newer record.
        sleep_ms(
            world
                .random
                .draw_in(0..=world.random.pick_from(&[0, 50, 1500])),
        )
        .await;
        (self.records.offer_record(&cluster.draw_record())).expect("the records form a chain");
        let must_finish = cluster.is_tolerated || cluster.is_healthy.load(Ordering::Relaxed);
        let job = agent.track_job(world.draw_consortium_job(&check), must_finish);
        let header = &job.header;
        (cluster
            .keys
            .lock()
            .entry(self.key_id)
            .or_default()
            .attempted_ids)
            .insert(header.job_id);
        let min_version = cluster.get_recovered_version(header.job_id);
        let submission = (agent.client).submit_check(&job, route.revision, REQUEST_TIMEOUT_MS);
        let response = match submission.await.0? {
            LedgerResponse::Bank(response) => response,
            LedgerResponse::Rejected(reason) => {
                cluster.check_rejection(header, check.policy_version, &reason);
                return None;
            }
            response => panic!("the ledger answered a submission with {response:?}"),
        };
        tracing::debug!(shard = %world.shard, job_id = %header.job_id, "{:.60}", format!("{response:?}"));
        match &response {
            BankResponse::Job(saved) if saved.header.job_id == header.job_id => {
                check_acknowledgement(world, &job, saved);
                assert!(
                    check.policy_version >= min_version,
                    "verdict: a recovered shard admitted job {} under a replaced policy version",
                    header.job_id
                );
                cluster.check_contributors(header, record.revision);
            }
            BankResponse::Moved if cluster.changes == Changes::Growth => {
                self.check_refund(&agent, header).await
            }
            _ => {}
        }
        Some(response)
    }

    /// The contributions to a key that has moved without a job must not count, even before their deadline.
    async fn check_refund(&self, agent: &Agent, header: &JobHeader) {
        let job_id = header.get_submission_id();
        let request = BankRequest::CheckContributions {
            submitter: header.submitter,
            spans: vec![ContributionSpan {
                recovery_id: None,
                job_id,
                since: header.deadline.subtract_ms(DEFAULT_TIMEOUT_MS),
                last_deadline: header.deadline,
                attempt: 0,
                request_tag: None,
            }],
        };
        let contributor = agent.clone_as_bank(header.contributors[0]);
        if let Some(BankResponse::NotFound) = self.look_up_ids(&[job_id], &self.route_key()).await
            && let Some(BankResponse::ContributionUses(uses)) = contributor.request(request).await
        {
            assert_eq!(uses, [ContributionUse::Unused], "job {job_id}");
        }
    }
}
