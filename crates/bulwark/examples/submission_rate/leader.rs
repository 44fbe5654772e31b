//! A shard's leader for one agent. It collects that agent's inputs alone, and approves each check at once.

use std::{
    collections::BTreeMap,
    fs,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail};
use bulwark_deploy::LocalCluster;
use bulwark_messages::{
    batch_api::{
        ApplicationRequest, CheckSubmission, CollectionRequest, CollectionResponse,
        PositionRequest, Vote,
    },
    callback_cursor::CallbackCursor,
    heartbeat::{HEARTBEAT_INTERVAL_MS, HeartbeatResponse},
    ledger_api::{
        BankRequest, BankResponse, CallbackId, CallbackPage, CallbackPoll, CommittedEntry,
        Directory, JobRecord, JobState, LeaderHint, LedgerRequest, LedgerResponse,
    },
    worker_keys::ShardConfiguration,
};
use bulwark_mpc::{field::Fp, shamir::reconstruct};
use bulwark_node::{ConfigFile, NodeContext};
use bulwark_transport::{Channel, Incoming, Network, Responder};
use bulwark_types::{
    batch::{ApplicationFacts, BatchHeader, BatchId, BatchPolicy, BatchRow, MAX_ROW_COUNT},
    config::ROOT_SECRET_FILE,
    ids::{BankId, GroupId, NodeId, ReplicaId, ShardId},
    job::{JobHeader, Outcome, SignedResult},
    keys::RootSecret,
    policy::{Policy, PolicyFile},
    record::LogPosition,
    salted_shares::{SaltedShares, combine_digests},
    shard_settings::ShardSettings,
    time::Timestamp,
    wire,
};
use tokio::{
    task::{JoinHandle, JoinSet},
    time::{interval, sleep},
};

use crate::TIMEOUT;

const GROUP: GroupId = GroupId(0);
const LEADER: LeaderHint = LeaderHint {
    epoch: 0,
    term: u64::MAX / 2,
    replica: 0,
};
/// That of a shard of 60 banks.
const BATCH_INTERVAL: Duration = Duration::from_millis(8);
/// All three tests pass.
const APPROVAL: u64 = 7;

type PendingCheck = (Arc<CheckSubmission>, Responder);

pub fn get_agent() -> NodeId {
    NodeId::Agent(BankId(0).into())
}

fn get_time() -> Timestamp {
    SystemTime::now().into()
}

pub struct Leader {
    context: NodeContext,
    /// The agent's, from which the verdicts' masks derive.
    secret: RootSecret,
    policy: Policy,
    directory: Directory,
    configuration: Arc<ShardConfiguration>,
    queue: Vec<PendingCheck>,
    collections: JoinSet<Result<(Vec<PendingCheck>, Vote)>>,
    /// By sequence number, which is also the index of the log's entry.
    outbox: BTreeMap<u64, JobRecord>,
    next_sequence: u64,
    cursor: CallbackCursor,
    /// Each with its generation.
    callback_polls: Vec<(CallbackPoll, Option<u64>, Responder)>,
    unanswered_calls: Vec<Responder>,
}

async fn request_vote(network: &Network, request: CollectionRequest) -> Result<Vote> {
    let call = network.call(get_agent(), Channel::Batch, wire::encode(&request), TIMEOUT);
    match wire::decode(&call.await?)? {
        CollectionResponse::Vote(vote) if vote.failures.is_empty() => Ok(vote),
        response => bail!("expected a vote for all rows, got {response:?}"),
    }
}

fn build_row(header: &JobHeader) -> BatchRow {
    let subject = header.subject.as_ref().expect("a new job has a subject");
    BatchRow {
        job_id: header.job_id,
        submitter: header.submitter,
        request_digest: header.request_digest,
        deadline: header.deadline,
        borrower_commitment: subject.borrower_commitment,
        policy_index: 0,
        named_contributors: None,
        attempt: 0,
    }
}

impl Leader {
    /// Takes the role of a replica of `cluster`, all of whose replicas have ended. Its last leader had `directory`.
    pub fn start(cluster: &LocalCluster, directory: Directory) -> Result<JoinHandle<Result<()>>> {
        let load_config = |node| ConfigFile::load(&cluster.get_process(node)?.config_file);
        let (shard, replica) = (ShardId(0), LEADER.replica);
        let context =
            NodeContext::open(load_config(NodeId::Ledger(ReplicaId { shard, replica }))?)?;
        let secret_path =
            (load_config(get_agent())?.config.identity_directory).join(ROOT_SECRET_FILE);
        let topology = cluster.get_topology();
        let banks = topology.banks.keys().copied().collect();
        let configuration = ShardConfiguration {
            settings: ShardSettings::new(&context.records.get_record(), banks, &topology),
            groups: Default::default(),
            operators: Default::default(),
        };
        let leader = Self {
            context,
            secret: fs::read_to_string(secret_path)?.parse()?,
            policy: Policy::new(PolicyFile::default())?,
            directory,
            configuration: configuration.into(),
            queue: Vec::new(),
            collections: JoinSet::new(),
            outbox: BTreeMap::new(),
            next_sequence: 1,
            cursor: CallbackCursor::default(),
            callback_polls: Vec::new(),
            unanswered_calls: Vec::new(),
        };
        Ok(tokio::spawn(leader.serve_agent()))
    }

    async fn serve_agent(mut self) -> Result<()> {
        let mut ticks = interval(BATCH_INTERVAL);
        loop {
            tokio::select! {
                incoming = self.context.inbox.recv() => self.handle_call(incoming.context("the network has closed")?)?,
                _ = ticks.tick() => self.start_batch(),
                Some(result) = self.collections.join_next() => {
                    let (checks, vote) = result??;
                    for (check, facts) in checks.into_iter().zip(vote.applications) {
                        self.approve_check(check, facts);
                    }
                    for (poll, generation, responder) in std::mem::take(&mut self.callback_polls) {
                        self.answer_poll(poll, generation, responder);
                    }
                }
            }
        }
    }

    fn respond(&self, responder: Responder, response: BankResponse) {
        let position = LogPosition {
            epoch: Default::default(),
            term: LEADER.term,
            index: self.next_sequence,
        };
        let time = self.directory.ledger_time;
        let entry = CommittedEntry { position, time };
        responder.respond(wire::encode(&LedgerResponse::Witnessed(entry, response)));
    }

    fn handle_call(&mut self, incoming: Incoming) -> Result<()> {
        let responder = incoming.responder;
        let request = match wire::decode(&incoming.payload) {
            Ok(LedgerRequest::Witnessed(_, _, request)) => request,
            Ok(LedgerRequest::WatchLeader { known_term, .. })
                if incoming.from == get_agent() && known_term < LEADER.term =>
            {
                responder.respond(wire::encode(&LedgerResponse::Leader(Some(LEADER))));
                return Ok(());
            }
            _ => {
                self.unanswered_calls.push(responder);
                return Ok(());
            }
        };
        match request {
            BankRequest::SubmitCheck(submission) => {
                self.queue.push((submission, responder));
                if self.queue.len() == MAX_ROW_COUNT {
                    self.start_batch();
                }
            }
            BankRequest::PollCallbacks(poll) => {
                let generation = self.cursor.register_poll(&poll);
                self.answer_poll(poll, generation, responder)
            }
            BankRequest::AcknowledgeCallbacks(ids) => {
                (ids.iter()).for_each(|id| drop(self.outbox.remove(&id.sequence)));
                self.respond(responder, BankResponse::Done);
            }
            BankRequest::GetDirectory => {
                self.directory.ledger_time = get_time();
                self.respond(
                    responder,
                    BankResponse::Directory(self.directory.clone().into()),
                );
            }
            BankRequest::GetConfiguration { .. } => self.respond(
                responder,
                BankResponse::Configuration(self.configuration.clone()),
            ),
            BankRequest::Heartbeat(_) => {
                let response = BankResponse::Heartbeat(HeartbeatResponse::default());
                tokio::spawn(async move {
                    sleep(Duration::from_millis(HEARTBEAT_INTERVAL_MS)).await;
                    responder.respond(wire::encode(&LedgerResponse::Bank(response)));
                });
            }
            _ => self.unanswered_calls.push(responder),
        }
        Ok(())
    }

    fn start_batch(&mut self) {
        let checks = std::mem::take(&mut self.queue);
        let submissions = || checks.iter().map(|(submission, _)| submission);
        let Some(first) = submissions().next() else {
            return;
        };
        let header = BatchHeader {
            id: BatchId {
                shard: ShardId(0),
                recovery_id: 0,
                term: LEADER.term,
                sequence: rand::random(),
            },
            group: GROUP,
            lenders: first.header.contributors.clone(),
            policies: vec![BatchPolicy {
                id: self.policy.get_id(),
                digest: self.policy.digest,
                block_count: self.policy.count_blocks(),
            }],
            rows: submissions().map(|item| build_row(&item.header)).collect(),
        };
        let positions = PositionRequest {
            header: header.clone(),
            member_mask: 0b111,
            ledger_time: get_time(),
            history_complete_since: Timestamp(0),
            retention_ms: None,
            may_wait: false,
            borrowers: Vec::from_iter(submissions().map(|item| item.borrower.borrower.clone())),
        };
        let keys = Vec::from_iter(submissions().map(|item| item.borrower.wrapped_keys[0]));
        let applications = ApplicationRequest {
            header,
            member_mask: positions.member_mask,
            requests: submissions().map(|item| item.request.clone()).collect(),
        };
        let network = self.context.network.clone();
        self.collections.spawn(async move {
            let (vote, _) = tokio::try_join!(
                request_vote(&network, CollectionRequest::SealApplications(applications)),
                request_vote(
                    &network,
                    CollectionRequest::SealPositions(positions.into(), keys)
                ),
            )?;
            Ok((checks, vote))
        });
    }

    fn approve_check(&mut self, (submission, responder): PendingCheck, facts: ApplicationFacts) {
        let mut record = JobRecord {
            header: submission.header.clone(),
            fee_cents: 25,
            state: JobState::Leased,
        };
        record.header.candidates = vec![GROUP];
        self.respond(responder, BankResponse::Job(record.clone()));
        let key = (self.secret).derive_batch_verdict_key(&record.header, facts.verdict_nonce);
        let sharing = &key.derive_mask(GROUP, 0).sharing;
        let shares = [0, 1, 2].map(|member| (member, &sharing[member].shares[..]));
        let mask = reconstruct(shares).expect("the members are distinct")[0];
        let result = SignedResult {
            group: GROUP,
            attempt: 0,
            outcome: Outcome::Succeeded {
                masked_verdict: (mask + Fp::new(APPROVAL)).value(),
                mask_commitment: combine_digests(sharing.iter().map(SaltedShares::compute_digest)),
            },
            signature: vec![0; 64].into(),
            verdict_nonce: Some(facts.verdict_nonce),
        };
        let decided_at = get_time();
        record.state = JobState::Completed { decided_at, result };
        self.outbox.insert(self.next_sequence, record);
        self.next_sequence += 1;
    }

    /// Answers with the newest callbacks of the range, or keeps a poll that may wait for the next ones.
    fn answer_poll(&mut self, poll: CallbackPoll, generation: Option<u64>, responder: Responder) {
        let (epoch, max_count) = (Timestamp(1), poll.max_count as usize);
        let end = poll.sequences.end.min(self.next_sequence);
        let mut sequences = self.cursor.get_start(&poll, generation).min(end)..end;
        let newest = self.outbox.range(sequences.clone()).rev().take(max_count);
        let mut callbacks = Vec::from_iter(newest.map(|(&sequence, record)| {
            let enqueued_at = record.header.deadline;
            (
                CallbackId {
                    sequence,
                    enqueued_at,
                },
                record.clone(),
            )
        }));
        callbacks.reverse();
        if callbacks.is_empty() && poll.wait_ms > 0 && poll.epoch == Some(epoch) {
            return self.callback_polls.push((poll, generation, responder));
        } else if callbacks.len() == max_count {
            sequences.start = callbacks[0].0.sequence;
        }
        self.cursor.record_response(generation, end);
        let page = CallbackPage {
            epoch,
            sequences,
            callbacks,
        };
        self.respond(responder, BankResponse::Callbacks(page));
    }
}
