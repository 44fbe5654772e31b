//! Joins the parts of a run, and checks the rules that no single load machine can check.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};

use super::{Counts, JobSummary, Report, RunPart};
use crate::{
    check::{Rule, Violations},
    ledger_monitor::LedgerTotals,
};

/// Builds the report of `parts`, which must be all the parts of one run.
pub(crate) fn merge_parts(parts: &[RunPart]) -> Result<Report> {
    let first = parts.first().context("no parts were given")?;
    let mut banks = BTreeSet::new();
    let mut violations = Violations::default();
    for part in parts {
        ensure!(
            part.run == first.run,
            "the parts are of different runs: {:?} and {:?}",
            first.run,
            part.run
        );
        for bank in &part.banks {
            ensure!(banks.insert(bank), "two parts have {bank}");
        }
        if part.jwks != first.jwks {
            violations.add(
                Rule::ValidReceipt,
                "two agents serve different key sets".into(),
            );
        }
        violations.merge(part.violations.clone());
    }
    let bank_count = first.run.bank_count;
    ensure!(
        banks.len() == bank_count,
        "the parts have {} of the {bank_count} banks",
        banks.len()
    );

    let mut jobs: Vec<&JobSummary> = parts.iter().flat_map(|part| &part.jobs).collect();
    jobs.sort_by_key(|job| job.arrival_us);
    // The machine that finished last saw every job.
    let totals = parts
        .iter()
        .filter_map(|part| part.ledger_totals)
        .max_by_key(|totals| totals.admitted_count);
    check_job_ids(&jobs, &mut violations);
    check_totals(&jobs, totals, &mut violations);
    Ok(Report::new(
        parts,
        &jobs,
        totals.unwrap_or_default(),
        violations,
    ))
}

fn check_job_ids(jobs: &[&JobSummary], violations: &mut Violations) {
    let mut suffixes = HashSet::with_capacity(jobs.len());
    for job in jobs {
        if job
            .job_id_suffix
            .is_some_and(|suffix| !suffixes.insert(suffix))
        {
            let description = format!("{job:?} has the ID of a job with another idempotency key");
            violations.add(Rule::IdempotentSubmission, description);
        }
    }
}

fn check_totals(jobs: &[&JobSummary], totals: Option<LedgerTotals>, violations: &mut Violations) {
    let Some(totals) = totals else {
        return violations.add(
            Rule::ConsistentTotals,
            "the ledger has live jobs, or a shard does not answer".into(),
        );
    };
    let counts = Counts::from_jobs(jobs.iter().copied());
    let expected = [
        counts.on_time_count + counts.late_count,
        counts.failed_count,
        counts.expired_count,
    ];
    if [
        totals.succeeded_count,
        totals.failed_count,
        totals.expired_count,
    ] != expected
    {
        violations.add(
            Rule::ConsistentTotals,
            format!("the ledger counts {totals:?}, but the clients saw {counts:?}"),
        );
    }
    // A job returns to the queue only by losing a lease.
    let requeued_count = jobs.iter().filter(|job| job.is_requeued).count() as u64;
    let lost_lease_count = totals
        .lease_count
        .saturating_sub(totals.succeeded_count + totals.failed_count);
    if requeued_count > lost_lease_count {
        let description = format!(
            "{requeued_count} jobs were read as queued after leased, but {lost_lease_count} leases were lost"
        );
        violations.add(Rule::LinearizableRead, description);
    }
}
