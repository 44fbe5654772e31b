//! Checks the privacy argument of batches, and fencing, from the messages that workers send and receive.
//!
//! One range of triples and one verdict mask meet one set of inputs. No validity is opened before its lease
//! commits. One unit of budget buys one verdict.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bulwark_messages::{
    batch_api::{MemberMessage, RowShare},
    ledger_api::{GroupRequest, GroupResponse},
};
use bulwark_mpc::circuit::{Circuit, OpeningKind};
use bulwark_programs::loan::build_row_circuit;
use bulwark_simulation_runtime::{SimulatedDisk, is_on_majority};
use bulwark_types::{
    batch::{BatchLease, RowSet},
    ids::{BankId, Digest, EpochId, FencingToken, GroupId, JobId, WorkerId},
    job::{JobHeader, SignedResult},
};
use bulwark_worker::message::{BatchMessage, Message, PeerRounds, PlanId, RowAnswer};
use bytes::Bytes;

use crate::world::{
    opening_checker::{OpeningChecker, record_unique},
    workload::{MAX_QUERY_COUNT, build_rules},
};

/// A submitter and a borrower ID.
type BudgetKey = (BankId, String);

struct ObservedLease {
    lease: Arc<BatchLease>,
    /// The rows that the ledger has reported as committed.
    admitted_rows: RowSet,
    /// The requests that have carried its shares or results.
    results: Vec<(WorkerId, GroupRequest)>,
}

pub struct LeaseChecker {
    disks: Vec<SimulatedDisk>,
    circuit: Circuit,
    /// By their digests, whether or not they commit.
    leases: BTreeMap<Digest, ObservedLease>,
    token_leases: BTreeMap<(GroupId, FencingToken), Vec<Digest>>,
    /// The end of each leased range, by its start.
    block_ranges: BTreeMap<(GroupId, EpochId), BTreeMap<u64, u64>>,
    verdict_nonces: BTreeMap<[u8; 16], (Digest, usize)>,
    /// The committed leases of each job, with its row index.
    job_rows: BTreeMap<JobId, BTreeSet<(Digest, usize)>>,
    /// The first half of each signature that a member has had a part in.
    signature_prefixes: BTreeMap<JobId, BTreeSet<Bytes>>,
    openings: OpeningChecker<(Digest, u8)>,
    /// The plan of each commitment to a pair of nonces.
    nonce_plans: BTreeMap<[[u8; 32]; 2], (Digest, PlanId, usize)>,
    signature_shares: BTreeMap<([u8; 32], WorkerId), RowShare>,
    /// Each job's budget, and how many verdicts that had bought before the job was submitted.
    job_budgets: BTreeMap<JobId, (BudgetKey, usize)>,
    /// The lease under which a share of a verdict was sent, by job, recovery ID and attempt.
    verdicts: BTreeMap<BudgetKey, BTreeMap<(JobId, u64, u8), Digest>>,
    /// The results of earlier leases of the jobs that have just been leased again.
    pub stale_results: Vec<(WorkerId, GroupRequest)>,
}

impl LeaseChecker {
    /// `disks` have the replicas' logs.
    pub fn new(disks: Vec<SimulatedDisk>) -> Self {
        Self {
            disks,
            circuit: build_row_circuit(&build_rules()),
            leases: BTreeMap::new(),
            token_leases: BTreeMap::new(),
            block_ranges: BTreeMap::new(),
            verdict_nonces: BTreeMap::new(),
            job_rows: BTreeMap::new(),
            signature_prefixes: BTreeMap::new(),
            openings: OpeningChecker::default(),
            nonce_plans: BTreeMap::new(),
            signature_shares: BTreeMap::new(),
            job_budgets: BTreeMap::new(),
            verdicts: BTreeMap::new(),
            stale_results: Vec::new(),
        }
    }

    pub fn add_job(&mut self, job_id: JobId, budget: BudgetKey) {
        let verdict_count = self.verdicts.get(&budget).map_or(0, BTreeMap::len);
        self.job_budgets.insert(job_id, (budget, verdict_count));
    }

    /// Returns the number of rows in committed leases.
    pub fn count_leases(&self) -> u64 {
        self.job_rows.values().map(|rows| rows.len() as u64).sum()
    }

    /// Returns the blocks of all leases that a worker has been sent.
    pub fn count_started_blocks(&self) -> u64 {
        let ranges = self.block_ranges.values().flatten();
        ranges.map(|(start, end)| end - start).sum()
    }

    pub fn has_lease(&self, job_id: JobId) -> bool {
        self.job_rows.contains_key(&job_id)
    }

    pub fn list_signature_prefixes(&self, job_id: JobId) -> impl Iterator<Item = Bytes> {
        self.signature_prefixes
            .get(&job_id)
            .into_iter()
            .flatten()
            .cloned()
    }

    /// Checks that the issued `result` and `header` belong to the newest lease of their job.
    pub fn check_fencing(&self, header: &JobHeader, result: &SignedResult) {
        let (job_id, nonce) = (
            header.job_id,
            result.verdict_nonce.expect("a row's result has a nonce"),
        );
        let row @ (digest, row_index) = self.verdict_nonces[&nonce.0];
        let lease = &self.leases[&digest].lease;
        assert!(
            lease.build_job_header(row_index).as_ref() == Some(header)
                && lease.header.rows[row_index].attempt == result.attempt,
            "P5: the receipt of job {job_id} contradicts its lease"
        );
        for (other_digest, _) in self.job_rows[&job_id].iter().filter(|&&other| other != row) {
            let (id, other_id) = (lease.header.id, self.leases[other_digest].lease.header.id);
            assert!(
                other_id.recovery_id != id.recovery_id || other_id < id,
                "fencing: job {job_id} was not completed under its newest lease"
            );
        }
    }

    /// Returns the digest of `lease`, which a worker may now evaluate.
    fn record_lease(&mut self, lease: &Arc<BatchLease>) -> Digest {
        let (digest, group, blocks) = (lease.compute_digest(), lease.header.group, lease.blocks);
        if self.leases.contains_key(&digest) {
            return digest;
        }
        let ranges = self.block_ranges.entry((group, blocks.epoch)).or_default();
        assert!(
            (ranges.range(..blocks.end).next_back()).is_none_or(|(_, &end)| end <= blocks.start),
            "P10: {blocks:?} of lease {} of group {group} overlaps another lease",
            lease.token
        );
        ranges.insert(blocks.start, blocks.end);
        for (row_index, application) in lease.rows.iter().zip(&lease.applications) {
            let violation = "P10: two rows have one verdict mask";
            record_unique(
                &mut self.verdict_nonces,
                application.verdict_nonce.0,
                (digest, row_index),
                violation,
            );
            tracing::debug!(job_id = %lease.header.rows[row_index].job_id, attempt = lease.header.rows[row_index].attempt, %group, token = %lease.token, row_index, "leased");
        }
        self.token_leases
            .entry((group, lease.token))
            .or_default()
            .push(digest);
        let observed = ObservedLease {
            lease: lease.clone(),
            admitted_rows: RowSet::default(),
            results: Vec::new(),
        };
        self.leases.insert(digest, observed);
        digest
    }

    fn record_commit(&mut self, digest: Digest, rows: RowSet) {
        let observed = self
            .leases
            .get_mut(&digest)
            .expect("a Commit follows its Start");
        let (lease, new_rows) = (observed.lease.clone(), rows - observed.admitted_rows);
        observed.admitted_rows = observed.admitted_rows | rows;
        assert!(
            new_rows.is_empty() || is_on_majority(&self.disks, &lease.challenge.0),
            "P6: lease {} was reported as committed before a majority had it on disk",
            lease.token
        );
        for row_index in new_rows.iter() {
            let job_rows = self
                .job_rows
                .entry(lease.header.rows[row_index].job_id)
                .or_default();
            let results = job_rows
                .iter()
                .flat_map(|(other, _)| &self.leases[other].results);
            self.stale_results.extend(results.cloned());
            job_rows.insert((digest, row_index));
        }
    }

    pub fn observe_member_message(&mut self, message: &MemberMessage) {
        match message {
            MemberMessage::Start {
                lease,
                admitted_rows,
            } => {
                let digest = self.record_lease(lease);
                self.record_commit(digest, admitted_rows.unwrap_or_default());
            }
            MemberMessage::Commit {
                lease_digest,
                admitted_rows,
                ..
            } => self.record_commit(*lease_digest, *admitted_rows),
            _ => {}
        }
    }

    pub fn observe_response(&mut self, response: &GroupResponse) {
        if let GroupResponse::BatchLeases(polled) = response {
            for committed in &polled.leases {
                let digest = self.record_lease(&committed.lease);
                self.record_commit(digest, committed.admitted_rows);
            }
        }
    }

    pub fn observe_request(&mut self, sender: WorkerId, request: &GroupRequest) {
        let signatures = match request {
            GroupRequest::SubmitShares(shares) => {
                self.record_signature_shares(sender, &shares.rows);
                Vec::from_iter(
                    (shares.rows.iter())
                        .map(|row| (shares.token, row.row_index, &row.group_commitment[..])),
                )
            }
            GroupRequest::Report(report) => Vec::from_iter(
                (report.batches.completions.iter())
                    .map(|row| (row.token, row.row_index, &row.signature[..32])),
            ),
            _ => return,
        };
        for rows in signatures.chunk_by(|left, right| left.0 == right.0) {
            for digest in &self.token_leases[&(sender.group, rows[0].0)] {
                let observed = self.leases.get_mut(digest).expect("the lease is recorded");
                observed.results.push((sender, request.clone()));
                for &(_, row_index, prefix) in rows {
                    if let Some(row) = observed.lease.header.rows.get(usize::from(row_index)) {
                        (self.signature_prefixes.entry(row.job_id).or_default())
                            .insert(Bytes::copy_from_slice(prefix));
                    }
                }
            }
        }
    }

    pub fn observe_message(&mut self, sender: WorkerId, recipient: WorkerId, message: &Message) {
        assert!(
            sender.group == recipient.group
                || matches!(
                    message,
                    Message::Generation(_) | Message::GuestRequest { .. } | Message::GuestStatus(_)
                ),
            "P6: {sender:?} sent {message:?} outside its group"
        );
        if let Message::Batch(id, message) = message {
            self.record_message(sender, id.digest, message);
        }
    }

    fn record_message(&mut self, sender: WorkerId, digest: Digest, message: &BatchMessage) {
        assert!(
            self.leases.contains_key(&digest),
            "P10: the ledger did not grant lease {digest}"
        );
        match message {
            BatchMessage::Rounds(rounds) => self.record_rounds(sender.member, digest, rounds),
            BatchMessage::Answer(RowAnswer::Signed(shares)) => {
                self.record_signature_shares(sender, shares)
            }
            _ => {}
        }
    }

    fn record_signature_shares(&mut self, sender: WorkerId, shares: &[RowShare]) {
        for &share in shares {
            let key = (share.group_commitment, sender);
            record_unique(
                &mut self.signature_shares,
                key,
                share,
                "P10: one nonce signed twice",
            );
        }
    }

    fn record_rounds(&mut self, member: u8, digest: Digest, message: &PeerRounds) {
        for (plan, commitment) in &message.commitments {
            for (index, &points) in commitment.points.iter().enumerate() {
                record_unique(
                    &mut self.nonce_plans,
                    points,
                    (digest, *plan, index),
                    "P10: one nonce serves two signatures",
                );
            }
        }
        for shares in &message.rounds.rounds {
            let (observed, row_index) = (&self.leases[&digest], usize::from(shares.row_index));
            let kind = self.circuit.get_opening_kind(shares.round.into());
            assert!(
                kind == OpeningKind::Masked || observed.admitted_rows.contains(row_index),
                "P6: a share of {kind:?} of row {row_index} of lease {} preceded its commit",
                observed.lease.token
            );
            if kind == OpeningKind::Outputs {
                self.record_verdict(digest, row_index);
            }
            (self.openings).record_shares(
                (digest, shares.row_index),
                shares.round,
                member,
                &shares.shares,
            );
        }
    }

    /// One share counts as a verdict, since two colluding members could complete it.
    fn record_verdict(&mut self, digest: Digest, row_index: usize) {
        let header = &self.leases[&digest].lease.header;
        let (job_id, attempt) = (
            header.rows[row_index].job_id,
            header.rows[row_index].attempt,
        );
        let (budget, earlier_count) = &self.job_budgets[&job_id];
        let verdicts = self.verdicts.entry(budget.clone()).or_default();
        let violation = "P6: one unit of budget bought two verdicts of (job, recovery ID, attempt)";
        record_unique(
            verdicts,
            (job_id, header.id.recovery_id, attempt),
            digest,
            violation,
        );
        let job_count = BTreeSet::from_iter(verdicts.keys().map(|key| key.0)).len();
        assert!(
            job_count <= MAX_QUERY_COUNT && *earlier_count < MAX_QUERY_COUNT,
            "P6: job {job_id} got a verdict beyond the budget, after {earlier_count} verdicts and among {job_count} jobs"
        );
    }
}
