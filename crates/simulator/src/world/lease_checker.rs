//! Checks P10 and fencing from the messages that workers send and receive.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bulwark_messages::ledger_api::{GroupRequest, GroupResponse};
use bulwark_mpc::{field::Fp, shamir::Polynomial};
use bulwark_sealing::trim_job;
use bulwark_simulation_runtime::SimulatedDisk;
use bulwark_types::{
    ids::{Digest, FencingToken, JobId, WorkerId},
    job::{Job, JobHeader, Lease, SignedResult},
    wire,
};
use bulwark_worker::message::{Answer, Message, PeerShares};
use bytes::Bytes;

use crate::world::{
    batch_checker::BatchChecker,
    opening_checker::{OpeningChecker, record_unique},
};

pub struct LeaseChecker {
    pub batches: BatchChecker,
    /// The submitted jobs, by the digest of their manifests.
    pub jobs: BTreeMap<Digest, Arc<Job>>,
    upcoming_jobs: BTreeSet<Digest>,
    /// The leases whose jobs a coordinator had been told to fetch.
    pub prefetched_leases: BTreeSet<FencingToken>,
    leases: BTreeMap<FencingToken, Arc<Lease>>,
    /// The signatures that workers have reported.
    signatures: BTreeMap<FencingToken, Vec<Bytes>>,
    /// The first report of each lease's completion, with its sender.
    completion_reports: BTreeMap<FencingToken, (WorkerId, GroupRequest)>,
    openings: OpeningChecker<FencingToken, Option<Polynomial>>,
    /// By token and member.
    consistency_shares: BTreeMap<(FencingToken, u8), Fp>,
    /// The consistency polynomial of the shares after round 0.
    polynomials: BTreeMap<FencingToken, Option<Polynomial>>,
    /// The signature share that each commitment's nonces produced.
    used_nonces: BTreeMap<Bytes, Bytes>,
}

impl LeaseChecker {
    /// `disks` have the replicas' logs.
    pub fn new(disks: Vec<SimulatedDisk>) -> Self {
        Self {
            batches: BatchChecker::new(disks),
            jobs: BTreeMap::new(),
            upcoming_jobs: BTreeSet::new(),
            prefetched_leases: BTreeSet::new(),
            leases: BTreeMap::new(),
            signatures: BTreeMap::new(),
            completion_reports: BTreeMap::new(),
            openings: OpeningChecker::default(),
            consistency_shares: BTreeMap::new(),
            polynomials: BTreeMap::new(),
            used_nonces: BTreeMap::new(),
        }
    }

    /// Counts each row of a batch's lease as one.
    pub fn count_leases(&self) -> u64 {
        self.leases.len() as u64 + self.batches.count_leased_rows()
    }

    fn list_job_leases(&self, job_id: JobId) -> impl Iterator<Item = &Arc<Lease>> {
        self.leases
            .values()
            .filter(move |lease| lease.job.header.job_id == job_id)
    }

    /// Returns the signatures that workers have made for a job, or their first halves.
    pub fn list_signatures(&self, job_id: JobId) -> Vec<Bytes> {
        self.list_job_leases(job_id)
            .filter_map(|lease| self.signatures.get(&lease.token))
            .flatten()
            .cloned()
            .chain(self.batches.list_signature_prefixes(job_id))
            .collect()
    }

    /// Checks that the issued `result` belongs to the newest lease of its job.
    pub fn check_fencing(&self, header: &JobHeader, result: &SignedResult) {
        if result.verdict_nonce.is_some() {
            return self.batches.check_fencing(header, result);
        }
        let job_id = header.job_id;
        let newest = self
            .list_job_leases(job_id)
            .last()
            .map(|lease| (lease.group, lease.attempt));
        assert_eq!(
            newest,
            Some((result.group, result.attempt)),
            "fencing: job {job_id} was not completed under its newest lease"
        );
    }

    /// Returns the reports that completed earlier leases of the jobs that `response` leases.
    pub fn list_stale_reports(&self, response: &GroupResponse) -> Vec<(WorkerId, GroupRequest)> {
        let GroupResponse::Leases(polled) = response else {
            return Vec::new();
        };
        let earlier_leases = polled.leases.iter().flat_map(|lease| {
            self.list_job_leases(self.jobs[&lease.job.digest].header.job_id)
                .filter(|other| other.token < lease.token)
        });
        earlier_leases
            .filter_map(|lease| self.completion_reports.get(&lease.token).cloned())
            .collect()
    }

    pub fn observe_request(&mut self, sender: WorkerId, request: &GroupRequest) {
        self.batches.observe_request(sender, request);
        if let GroupRequest::Report(report) = request {
            for (token, result) in &report.completions {
                self.completion_reports
                    .entry(*token)
                    .or_insert_with(|| (sender, request.clone()));
                let signatures = self.signatures.entry(*token).or_default();
                if !signatures.contains(&result.signature) {
                    signatures.push(result.signature.clone());
                }
            }
        }
    }

    pub fn observe_response(&mut self, response: &GroupResponse) {
        self.batches.observe_response(response);
        if let GroupResponse::UpcomingJobs(jobs) = response {
            self.upcoming_jobs.extend(jobs.iter().map(|job| job.digest));
        }
        if let GroupResponse::Leases(polled) = response {
            for lease in &polled.leases {
                if self.upcoming_jobs.contains(&lease.job.digest) {
                    self.prefetched_leases.insert(lease.token);
                }
                let job = trim_job(&self.jobs[&lease.job.digest], lease.group);
                self.record_lease(&lease.replace_job(job.into()));
            }
        }
    }

    fn record_lease(&mut self, lease: &Lease) {
        let is_rival =
            |other: &&Arc<Lease>| other.token != lease.token && other.group == lease.group;
        for other in self.leases.values().filter(is_rival) {
            let (blocks, other_blocks) = (lease.blocks, other.blocks);
            assert!(
                blocks.epoch != other_blocks.epoch
                    || blocks.end <= other_blocks.start
                    || other_blocks.end <= blocks.start,
                "P10: {blocks:?} of lease {} overlaps {other_blocks:?} of lease {}",
                lease.token,
                other.token
            );
            assert!(
                (other.job.header.job_id, other.attempt)
                    != (lease.job.header.job_id, lease.attempt),
                "P10: leases {} and {} have one verdict mask",
                lease.token,
                other.token
            );
        }
        record_unique(
            &mut self.leases,
            lease.token,
            lease.clone().into(),
            "P10: two leases have one token",
        );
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
        match message {
            Message::Start(lease, _) => {
                let granted_lease = self.leases.get(&lease.token);
                assert!(
                    granted_lease == Some(lease),
                    "P10: the ledger did not grant lease {}",
                    lease.token
                );
            }
            Message::Batch(id, message) => self.batches.observe_message(sender, id.digest, message),
            Message::Shares(token, shares) => self.record_shares(*token, sender.member, shares),
            Message::Answer(_, Answer::Signature(signature)) => record_unique(
                &mut self.used_nonces,
                wire::encode(&signature.commitment),
                wire::encode(&signature.share),
                "P10: one nonce signed twice",
            ),
            _ => {}
        }
    }

    fn record_shares(&mut self, token: FencingToken, member: u8, message: &PeerShares) {
        if let Some(share) = message.consistency_share {
            let violation =
                "P10: a member sent two different consistency shares for (token, member)";
            record_unique(
                &mut self.consistency_shares,
                (token, member),
                share,
                violation,
            );
        }
        for (round, shares) in (message.first_round..).zip(&message.rounds) {
            if round > 0 {
                let violation = "P10: shares after round 0 under two polynomials";
                record_unique(&mut self.polynomials, token, message.polynomial, violation);
            }
            (self.openings).record_shares(token, round, member, message.polynomial, shares);
        }
    }
}
