//! Checks P10 and fencing from the messages that workers send and receive.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fmt::Debug,
    sync::Arc,
};

use bulwark_messages::ledger_api::{GroupRequest, GroupResponse};
use bulwark_mpc::{
    field::{self, Fp},
    shamir::{self, Polynomial},
};
use bulwark_sealing::trim_job;
use bulwark_types::{
    ids::{Digest, FencingToken, JobId, WorkerId},
    job::{Job, Lease, SignedResult},
    wire,
};
use bulwark_worker::message::{Answer, Message, PeerShares};
use bytes::Bytes;

/// Every valid input is below this.
const INPUT_BOUND: u64 = 1 << 34;

#[derive(Default)]
pub struct LeaseChecker {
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
    /// By token, round and member.
    shares: BTreeMap<(FencingToken, u8, u8), (Option<Polynomial>, Bytes)>,
    /// By token and member.
    consistency_shares: BTreeMap<(FencingToken, u8), Fp>,
    /// The consistency polynomial of the shares after round 0.
    polynomials: BTreeMap<FencingToken, Option<Polynomial>>,
    /// What any three members' shares open, by token and round.
    openings: BTreeMap<(FencingToken, u8), blake3::Hash>,
    /// The first two masked inputs that each lease opened.
    masked_inputs: BTreeMap<FencingToken, [Fp; 2]>,
    /// The signature share that each commitment's nonces produced.
    used_nonces: BTreeMap<Bytes, Bytes>,
}

/// Records `value` under `key`, which must never have had another value.
pub fn record_unique<K: Ord + Debug, V: PartialEq>(
    map: &mut BTreeMap<K, V>,
    key: K,
    value: V,
    violation: &str,
) {
    match map.entry(key) {
        Entry::Vacant(entry) => _ = entry.insert(value),
        Entry::Occupied(entry) => assert!(*entry.get() == value, "{violation}: {:?}", entry.key()),
    }
}

impl LeaseChecker {
    pub fn count_leases(&self) -> u64 {
        self.leases.len() as u64
    }

    fn list_job_leases(&self, job_id: JobId) -> impl Iterator<Item = &Arc<Lease>> {
        self.leases
            .values()
            .filter(move |lease| lease.job.header.job_id == job_id)
    }

    pub fn list_signatures(&self, job_id: JobId) -> Vec<Bytes> {
        self.list_job_leases(job_id)
            .filter_map(|lease| self.signatures.get(&lease.token))
            .flatten()
            .cloned()
            .collect()
    }

    /// Checks that the issued `result` belongs to the newest lease of its job.
    pub fn check_fencing(&self, job_id: JobId, result: &SignedResult) {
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
            let is_new = !self.shares.contains_key(&(token, round, member));
            record_unique(
                &mut self.shares,
                (token, round, member),
                (message.polynomial, shares.clone()),
                "P10: a member sent two different shares for (token, round, member)",
            );
            if is_new {
                self.record_opening(token, round, member, message.polynomial);
            }
        }
    }

    /// Opens `round` from the shares of `member` and of two others with the same `polynomial`. If each
    /// new member opens the same values, all shares lie on one polynomial, and so any three do.
    fn record_opening(
        &mut self,
        token: FencingToken,
        round: u8,
        member: u8,
        polynomial: Option<Polynomial>,
    ) {
        let entries = (self
            .shares
            .range((token, round, 0)..=(token, round, u8::MAX)))
        .filter(|(_, entry)| entry.0 == polynomial)
        .map(|(key, entry)| {
            (
                usize::from(key.2),
                field::decode_elements(&entry.1).expect("shares decode"),
            )
        });
        let mut columns = Vec::from_iter(entries);
        columns.sort_by_key(|column| column.0 != usize::from(member));
        let Some(columns) = columns.first_chunk() else {
            return;
        };
        let values = shamir::reconstruct(
            columns
                .each_ref()
                .map(|(member, shares)| (*member, &shares[..])),
        )
        .expect("the shares have one length");
        record_unique(
            &mut self.openings,
            (token, round),
            blake3::hash(&field::encode_elements(&values)),
            "P10: two different openings of (token, round)",
        );
        if round == 0 {
            self.record_masked_inputs(token, &values);
        }
    }

    /// Two inputs under one mask differ by less than [`INPUT_BOUND`], whatever the leases claim.
    /// Two independent pairs are that close with probability 2^-52.
    fn record_masked_inputs(&mut self, token: FencingToken, values: &[Fp]) {
        let values = [values[0], values[1]];
        let is_close = |(&left, &right): (&Fp, &Fp)| {
            (left - right).value().min((right - left).value()) < INPUT_BOUND
        };
        for (other_token, other_values) in &self.masked_inputs {
            let is_mask_reused =
                *other_token != token && values.iter().zip(other_values).all(is_close);
            assert!(
                !is_mask_reused,
                "P10: leases {token} and {other_token} opened inputs under one mask"
            );
        }
        self.masked_inputs.insert(token, values);
    }
}
