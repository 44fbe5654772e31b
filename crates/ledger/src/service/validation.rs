//! Checks of what agents and workers send, before any of it reaches the log.

use bulwark_messages::ledger_api::{
    GroupKey, GroupReport, MAX_BATCH_COUNT, MAX_MEMBER_MASK_COUNT, MAX_OFFER_RANGE_COUNT,
};
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE, MAX_CONTRIBUTOR_COUNT, TIMEOUT_RANGE_MS,
    ids::{BankId, ShardId},
    job::JobHeader,
    record::MemberRole,
    reference::MAX_CIPHERTEXT_BYTES,
    shard_settings::ShardSettings,
    time::Timestamp,
};

use super::{ClusterView, Ledger, RequestError};

const MAX_KEY_PACKAGE_BYTES: usize = 4096;

/// Rejects the request with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(RequestError::Rejected(format!($($message)+)));
        }
    };
}
pub(super) use require;

pub(super) fn check_count(name: &str, count: usize, max_count: usize) -> Result<(), RequestError> {
    require!(
        count <= max_count,
        "the length of {name} is {count}, and the limit is {max_count}"
    );
    Ok(())
}

/// Checks what identifies a job, which a retry of a saved job must pass too.
pub(super) fn check_ownership(
    view: &ClusterView,
    shard: ShardId,
    caller: BankId,
    header: &JobHeader,
) -> Result<(), RequestError> {
    let JobHeader {
        submitter, job_id, ..
    } = *header;
    require!(submitter == caller, "{caller} cannot submit as {submitter}");
    let owner = view.topology.get_job_shard(job_id);
    require!(
        owner == shard,
        "job {job_id} belongs to shard {owner}, not to shard {shard}"
    );
    Ok(())
}

/// What follows from the header of a valid new job.
#[derive(Clone, Copy)]
pub(super) struct JobTerms {
    pub block_count: u64,
    pub cutoff: Timestamp,
}

impl Ledger {
    /// Checks the header of a new job at ledger time `now`.
    pub(super) fn check_new_job(
        &self,
        header: &JobHeader,
        route_revision: u64,
        now: Timestamp,
    ) -> Result<JobTerms, RequestError> {
        let submitter = header.submitter;
        let is_member = *self.get_record().get_role(submitter) != MemberRole::Inactive;
        require!(is_member, "{submitter} is not a member bank");
        let terms = check_header(&(self.get_view)(), &self.get_settings(), header, now)?;
        self.check_policy_version(header, now)?;
        (self.shared.core.lock().state)
            .check_route(header.get_submission_id(), route_revision)
            .map_err(|error| RequestError::Rejected(error.to_string()))?;
        Ok(terms)
    }
}

fn check_header(
    view: &ClusterView,
    settings: &ShardSettings,
    header: &JobHeader,
    now: Timestamp,
) -> Result<JobTerms, RequestError> {
    let JobHeader {
        contributors,
        deadline,
        ..
    } = header;
    let reference_bytes = (header.reference.as_ref()).map_or(0, |sealed| sealed.ciphertext.len());
    require!(
        reference_bytes <= MAX_CIPHERTEXT_BYTES,
        "reference has {reference_bytes} bytes, expected at most {MAX_CIPHERTEXT_BYTES}"
    );
    require!(
        (1..=MAX_CONTRIBUTOR_COUNT).contains(&contributors.len()),
        "contributors has {} banks, expected 1 to {MAX_CONTRIBUTOR_COUNT}",
        contributors.len()
    );
    require!(
        contributors.is_sorted_by(|left, right| left < right),
        "contributors is not in ascending order without repeats"
    );
    for bank in contributors {
        require!(
            settings.banks.contains(bank),
            "contributor {bank} is not a member bank with a book"
        );
    }
    let subject = header.get_valid_subject()?;
    if subject.consortium_wide {
        let asked_banks = &header.get_requested_header().contributors;
        require!(
            asked_banks.iter().eq(&settings.banks),
            "a consortium-wide check must ask the {} banks that lend, and this one asks {} that differ",
            settings.banks.len(),
            asked_banks.len()
        );
    } else {
        require!(
            !settings.requires_consortium_wide,
            "the job names its contributors, and the topology has require_consortium_wide"
        );
    }
    // Without its policy, a job could claim any number of triples.
    let Some(policy) = view.policies.get_for_job(header) else {
        return Err(RequestError::Rejected(format!(
            "policy {} with digest {} is not in the ledger replica's policy_directory",
            subject.policy, header.policy_digest
        )));
    };
    // An agent's estimate of ledger time can be ahead by the skew bound.
    let max_timeout_ms = u64::from(*TIMEOUT_RANGE_MS.end());
    require!(
        *deadline
            <= now
                .add_ms(max_timeout_ms)
                .add_ms(settings.clock_skew_bound_ms),
        "deadline {deadline} is more than {max_timeout_ms} ms after ledger time {now}"
    );
    Ok(JobTerms {
        block_count: policy.count_blocks(),
        cutoff: deadline.subtract_ms(settings.clock_skew_bound_ms),
    })
}

pub(super) fn check_key(key: &GroupKey) -> Result<(), RequestError> {
    check_count(
        "public_key_package",
        key.public_key_package.len(),
        MAX_KEY_PACKAGE_BYTES,
    )
}

pub(super) fn check_report(report: &GroupReport) -> Result<(), RequestError> {
    check_count(
        "offer.ranges",
        report.offer.ranges.len(),
        MAX_OFFER_RANGE_COUNT,
    )?;
    check_count("health.guests", report.health.guests.len(), GROUP_SIZE)?;
    let batches = &report.batches;
    check_count(
        "batches.completions",
        batches.completions.len(),
        MAX_BATCH_COUNT,
    )?;
    check_count("batches.releases", batches.releases.len(), MAX_BATCH_COUNT)?;
    check_count("batches.renewals", batches.renewals.len(), MAX_BATCH_COUNT)?;
    let masks = &report.offer.member_masks;
    check_count("offer.member_masks", masks.len(), MAX_MEMBER_MASK_COUNT)?;
    for mask in masks {
        require!(
            mask.count_ones() as usize == GROUP_QUORUM && mask >> GROUP_SIZE == 0,
            "offer.member_masks has {mask:#b}, expected {GROUP_QUORUM} of the lowest {GROUP_SIZE} bits"
        );
    }
    let max_lease_count = report.offer.max_lease_count;
    require!(
        max_lease_count as usize <= MAX_BATCH_COUNT,
        "offer.max_lease_count is {max_lease_count}, and the limit is {MAX_BATCH_COUNT}"
    );
    for range in &report.offer.ranges {
        require!(
            range.start <= range.end,
            "offered range {range:?} ends before its start"
        );
    }
    Ok(())
}
