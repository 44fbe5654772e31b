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
}

#[cfg(test)]
mod tests {
    use bulwark_types::{ids::BankId, time::Timestamp};

    use super::*;
    use crate::report::{GeneratorStatistics, JobOutcome, RunDescription};

    /// Returns the part of one of two banks, each of which has one job.
    fn build_part(bank_index: u8) -> RunPart {
        let bank = BankId(bank_index.into());
        RunPart {
            run: RunDescription {
                seed: 1,
                start_time: Timestamp(0),
                duration_seconds: 2.0,
                bank_count: 2,
                group_count: 1,
                shard_count: 1,
            },
            banks: vec![bank],
            jwks: Default::default(),
            jobs: vec![JobSummary {
                bank,
                arrival_us: u64::from(bank_index) * 1_000_000,
                outcome: JobOutcome::OnTime,
                response_delay_us: Some(5000),
                callback_delay_us: Some(20_000),
                job_id_suffix: Some([bank_index; 8]),
                is_approved: true,
                missing_banks: Vec::new(),
                is_near_cutoff: false,
            }],
            violations: Violations::default(),
            ledger_totals: Some(LedgerTotals {
                admitted_count: 2,
                succeeded_count: 2,
                ..LedgerTotals::default()
            }),
            stock_samples: Vec::new(),
            usage: Default::default(),
            faults: Vec::new(),
            generator: GeneratorStatistics::default(),
        }
    }

    fn list_broken_rules(parts: &[RunPart]) -> Vec<Rule> {
        merge_parts(parts)
            .unwrap()
            .violations
            .0
            .into_keys()
            .collect()
    }

    #[test]
    fn part_files_merge_into_one_report() {
        let parts = [0, 1].map(|bank_index| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, build_part(bank_index).encode().unwrap()).unwrap();
            RunPart::read(file.path()).unwrap()
        });
        let report = serde_json::to_value(merge_parts(&parts).unwrap()).unwrap();
        assert_eq!(report["violation_count"], 0);
        assert_eq!(report["goodput_per_second"], 1.0);
        assert_eq!(report["latency_ms"]["p99"], 20.0);
        assert_eq!(report["longest_write_outage_ms"], 5.0);
        assert_eq!(report["per_bank"]["bank-01"]["on_time_count"], 1);
        assert_eq!(report["per_second"][1]["offered_count"], 1);
    }

    #[test]
    fn missing_repeated_and_foreign_parts_are_refused() {
        let mut foreign = build_part(1);
        foreign.run.seed = 2;
        for (parts, expected) in [
            (vec![build_part(0)], "1 of the 2 banks"),
            (vec![build_part(0), build_part(0)], "two parts have bank-00"),
            (vec![build_part(0), foreign], "different runs"),
        ] {
            assert!(
                merge_parts(&parts)
                    .unwrap_err()
                    .to_string()
                    .contains(expected)
            );
        }
    }

    #[test]
    fn shared_job_id_and_unseen_job_are_violations() {
        let mut parts = [build_part(0), build_part(1)];
        parts[1].jobs[0].job_id_suffix = parts[0].jobs[0].job_id_suffix;
        assert_eq!(list_broken_rules(&parts), [Rule::IdempotentSubmission]);
        parts[1].jobs.clear();
        assert_eq!(list_broken_rules(&parts), [Rule::ConsistentTotals]);
    }
}
