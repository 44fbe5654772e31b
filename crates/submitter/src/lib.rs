//! A bank's side of its own checks: the submission, and what the leader asks of the bank to collect it.
//!
//! Invariant: nothing is kept between two calls but derived keys. A check's whole request travels encrypted
//! with its row, so any agent of the bank can answer for it, and none answers for a row that the bank has not submitted.
//!
//! All I/O is the [`Host`]'s, so the agent and the simulator run the same code.

mod new_check;

use std::sync::Arc;

use bulwark_contributor::{Contributor, Host, KeyCache, Refusal, group_failures};
use bulwark_messages::batch_api::{ApplicationRequest, BorrowerEnvelope, CheckSubmission, Vote};
use bulwark_sealing::{
    BorrowerCipher, RequestSecrets, Sealer, decrypt_request, decrypt_row_request, encrypt_request,
};
use bulwark_types::{
    MAX_ATTEMPT_COUNT,
    batch::{BatchHeader, BatchRow, EncryptedRequest},
    ids::{BankId, ShardId},
    job::JobHeader,
    keys::RootSecret,
    topology::Topology,
};
use rand::CryptoRng;

pub use self::new_check::NewCheck;

/// The keys with which one agent submits.
pub struct Submitter {
    bank: BankId,
    cipher: KeyCache<BorrowerCipher>,
    sealer: KeyCache<Sealer>,
}

/// Returns the request of `row`, if the bank of `secret` has submitted that row to the shard of `header`.
fn decrypt_own_request(
    topology: &Topology,
    secret: &RootSecret,
    header: &BatchHeader,
    row: &BatchRow,
    request: Option<&EncryptedRequest>,
) -> Result<RequestSecrets, Refusal> {
    let cause = match request {
        None => "the job has no encrypted request",
        _ if topology.get_job_shard(row.job_id) != header.id.shard => {
            "the job belongs to another shard than the batch"
        }
        _ if usize::from(row.attempt) >= MAX_ATTEMPT_COUNT => "the job has too many attempts",
        Some(request) => return Ok(decrypt_row_request(secret, header, row, request)?),
    };
    Err(Refusal::InvalidRequest(cause))
}

/// Returns a vote without an input, given each refusal with its row's index.
fn build_refusing_vote(refusals: impl IntoIterator<Item = (usize, Refusal)>) -> Vote {
    let failures = (refusals.into_iter()).map(|(index, refusal)| (index, refusal.into()));
    Vote {
        input_digest: None,
        reader_mask: 0,
        book_claim: None,
        hold_epoch: 0,
        applications: Vec::new(),
        failures: group_failures(failures),
    }
}

impl Submitter {
    /// Returns a submitter of `bank`.
    pub fn new(bank: BankId) -> Self {
        Self {
            bank,
            cipher: KeyCache::default(),
            sealer: KeyCache::default(),
        }
    }

    /// Returns what the leader needs to collect `check`.
    pub fn build_submission(
        &self,
        topology: &Topology,
        secret: &Arc<RootSecret>,
        check: &NewCheck,
        rng: &mut impl CryptoRng,
    ) -> CheckSubmission {
        let header = check.build_header(self.bank, secret);
        CheckSubmission {
            timeout_ms: check.timeout_ms,
            route_revision: check.route_revision,
            borrower: self.build_envelope(topology, secret, &header, check.request, rng),
            request: encrypt_request(secret, &header, check.request, rng),
            claim: None,
            priority: check.request.options.priority,
            has_callback: check.request.options.has_callback,
            header,
        }
    }

    fn build_envelope(
        &self,
        topology: &Topology,
        secret: &Arc<RootSecret>,
        header: &JobHeader,
        request: &RequestSecrets,
        rng: &mut impl CryptoRng,
    ) -> BorrowerEnvelope {
        let (borrower, wrapped_keys) = (self.cipher)
            .lock_keys(secret, || BorrowerCipher::new(self.bank, secret))
            .encrypt_borrowers(
                topology,
                header,
                &request.borrower_ids,
                request.options.get_hold_id(),
                rng,
            );
        BorrowerEnvelope {
            borrower,
            wrapped_keys,
        }
    }

    /// Answers `CollectionRequest::EncryptBorrowers` from a replica of `shard`.
    pub async fn encrypt_borrowers(
        &self,
        host: &impl Host,
        shard: ShardId,
        jobs: &[(JobHeader, EncryptedRequest)],
    ) -> Vec<Option<BorrowerEnvelope>> {
        let is_verified = host.wait_for_verified_secret(shard).await.is_ok();
        let (topology, secret, mut rng) =
            (host.get_topology(), host.get_secret(), host.create_rng());
        let encrypt_borrower = |(header, request): &(JobHeader, EncryptedRequest)| {
            if !is_verified || topology.get_job_shard(header.job_id) != shard {
                return None;
            }
            let request = decrypt_request(&secret, header, request).ok()?;
            Some(self.build_envelope(&topology, &secret, header, &request, &mut rng))
        };
        jobs.iter().map(encrypt_borrower).collect()
    }

    /// Answers `CollectionRequest::SealApplications`. `contributor` sends and keeps the input.
    pub async fn seal_applications(
        &self,
        host: &impl Host,
        contributor: &Contributor,
        request: &ApplicationRequest,
    ) -> Vote {
        let result = self.try_seal_applications(host, contributor, request).await;
        result.unwrap_or_else(|refusal| {
            build_refusing_vote(std::iter::repeat_n(refusal, request.header.rows.len()).enumerate())
        })
    }

    /// An error applies to every row.
    async fn try_seal_applications(
        &self,
        host: &impl Host,
        contributor: &Contributor,
        request: &ApplicationRequest,
    ) -> Result<Vote, Refusal> {
        let header = &request.header;
        let readers = host.find_group_readers(header).await?;
        host.wait_for_verified_secret(header.id.shard).await?;
        let (topology, secret) = (host.get_topology(), host.get_secret());
        let mut requests = vec![None; header.rows.len()];
        let mut refusals = Vec::new();
        for (index, row) in header.rows.iter().enumerate() {
            match decrypt_own_request(&topology, &secret, header, row, request.requests.get(index))
            {
                Ok(request) => requests[index] = Some(request),
                Err(refusal) => refusals.push((index, refusal)),
            }
        }
        if refusals.len() == header.rows.len() {
            return Ok(build_refusing_vote(refusals));
        }
        let (input, facts) = (self.sealer)
            .lock_keys(&secret, || Sealer::new(self.bank, &secret))
            .seal_applications(
                &topology,
                header,
                readers.table_id,
                &requests,
                &secret,
                &mut host.create_rng(),
            )?;
        contributor.send_input(host, header, request.member_mask, &input);
        Ok(Vote {
            input_digest: Some(input.get_digest()),
            reader_mask: readers.mask,
            applications: facts,
            ..build_refusing_vote(refusals)
        })
    }
}
