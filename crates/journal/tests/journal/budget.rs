//! What costs a unit, and what restores one.

use bulwark_journal::{Denial, Outcome, Query, Uptime};
use bulwark_messages::ledger_api::HistoryBounds;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[test]
fn budget_is_per_pair_counts_retries_once_and_is_exact_after_any_stop() {
    for is_closed in [true, false] {
        let mut agent = TestAgent::start();
        for query in [
            build_query(1, 1),
            build_query(1, 1),
            build_retry(1, 1, 5),
            build_query(2, 2),
            build_query(2, 3),
        ] {
            agent.charge_query(query).unwrap();
        }
        if is_closed {
            agent.stop();
        }
        agent.restart();
        let mut other_submitter = build_query(1, 0);
        other_submitter.keys.key[1] += 1;
        assert_eq!(agent.exhaust_budget_of(other_submitter), 3);
        assert_eq!(
            [1, 2, 3].map(|borrower| agent.exhaust_budget(borrower)),
            [2, 1, 3]
        );
        assert_eq!(agent.charge_query(build_retry(1, 1, 9)), Ok(None));
    }
}

#[test]
fn denied_row_does_not_affect_its_batch_and_a_refusal_costs_nothing() {
    let mut agent = TestAgent::start();
    let mut rows = [(1, 0), (1, 1), (1, 2), (1, 3), (1, 4), (1, 5), (2, 6)]
        .map(|(borrower, job)| build_row(build_query(borrower, job)));
    for index in [0, 5] {
        rows[index].audit.outcome = Outcome::SourceUnavailable;
    }
    let decisions = agent.get_journal().append_rows(&rows).unwrap();
    assert_eq!(
        Vec::from_iter(decisions.iter().map(Result::is_ok)),
        [true, true, true, true, false, false, true]
    );
    assert_eq!(agent.export_lines().0.len(), 5);
}

#[test]
fn uptime_restores_queries_across_a_restart_and_neither_a_reboot_nor_the_wall_clock_does() {
    let mut agent = TestAgent::start();
    assert_eq!(agent.exhaust_budget(1), 3);
    agent.advance_time(UNIT_MS - 1);
    assert_eq!(agent.exhaust_budget(1), 0);
    agent.advance_time(1);
    assert_eq!(agent.exhaust_budget(1), 1);
    agent.journal = None;
    agent.advance_time(2 * UNIT_MS);
    agent.restart();
    assert_eq!(agent.exhaust_budget(1), 2);
    for (boot_id, elapsed_ms) in [(2, 100 * UNIT_MS), (2, 0)] {
        agent.now.wall_time = agent.now.wall_time.add_ms(100 * UNIT_MS);
        agent.now.uptime = Uptime {
            boot_id,
            elapsed_ms,
        };
        agent.restart();
        assert_eq!(agent.exhaust_budget(1), 0);
        agent.advance_time(UNIT_MS);
        assert_eq!(agent.exhaust_budget(1), 1);
    }
}

#[test]
fn idle_uptime_outlasts_a_power_loss() {
    let mut agent = TestAgent::start();
    assert_eq!(agent.exhaust_budget(1), 3);
    agent.restart();
    agent.advance_time(UNIT_MS);
    agent.get_journal().maintain_files().unwrap();
    agent.now.uptime.boot_id += 1;
    agent.restart();
    assert_eq!(agent.exhaust_budget(1), 1);
}

#[test]
fn retry_is_free_only_while_the_ledger_remembers_every_job_with_its_id() {
    for (complete_since, retention_ms, expected_count) in [
        (LEDGER_TIME, Some(3005), 2),
        (LEDGER_TIME.add_ms(1), None, 1),
        (LEDGER_TIME, Some(3004), 1),
    ] {
        let (mut agent, mut retry) = (TestAgent::start(), build_retry(1, 1, 5));
        agent.charge_query(build_query(1, 1)).unwrap();
        retry.request.history = HistoryBounds {
            complete_since,
            retention_ms,
        };
        agent.charge_query(retry).unwrap();
        assert_eq!(agent.exhaust_budget(1), expected_count);
    }
}

#[test]
fn unused_attempt_pays_for_no_retry_once_time_has_restored_its_unit() {
    for has_later_queries in [false, true] {
        let mut agent = TestAgent::start();
        agent.charge_query(build_query(1, 1)).unwrap();
        agent.advance_time(if has_later_queries {
            3 * UNIT_MS
        } else {
            UNIT_MS
        });
        if has_later_queries {
            agent.charge_query(build_query(1, 2)).unwrap();
        }
        agent.charge_query(build_retry(1, 1, 5)).unwrap();
        assert_eq!(agent.exhaust_budget(1), 2 - u32::from(has_later_queries));
    }
}

#[test]
fn late_retries_and_new_jobs_share_one_burst() {
    for delay_ms in [0, UNIT_MS, 3 * UNIT_MS - 1] {
        for are_retries_first in [true, false] {
            let mut agent = TestAgent::start();
            for job in 0..3 {
                agent.charge_query(build_query(1, job)).unwrap();
            }
            agent.advance_time(delay_ms);
            let mut count = if are_retries_first {
                0
            } else {
                agent.exhaust_budget(1)
            };
            for job in 0..3 {
                count += u32::from(agent.charge_query(build_retry(1, job, 5)).is_ok());
            }
            agent.restart();
            assert_eq!(count + agent.exhaust_budget(1), 3, "after {delay_ms} ms");
        }
    }
}

#[test]
fn refund_outlasts_a_crash_and_does_not_apply_after_a_further_retry() {
    let mut agent = TestAgent::start();
    for job in 0..3 {
        agent.charge_query(build_retry(1, job, 5)).unwrap();
    }
    let charges = agent.list_refundable_charges(1);
    agent.charge_query(build_retry(1, 0, 6)).unwrap();
    agent.charge_query(build_retry(1, 1, 4)).unwrap();
    agent.restart();
    assert_eq!(
        [0, 1, 2, 2].map(|index| agent.refund_charge(1, &charges[index])),
        [0, 0, 1, 0]
    );
    agent.get_journal().sync_rows().unwrap();
    agent.restart();
    assert_eq!(agent.exhaust_budget(1), 1);
}

/// Sends `request_count` requests with deadlines 2 ms apart, and returns the `delay_ms` of each deadline
/// between them that their charge covers.
fn list_covered_gaps(request_count: u64) -> Vec<u64> {
    let mut agent = TestAgent::start();
    for index in 0..request_count {
        agent.charge_query(build_retry(1, 1, 2 * index)).unwrap();
    }
    assert_eq!(agent.exhaust_budget(1), 2);
    let spans = Vec::from_iter(agent.list_refundable_charges(1)[0].list_spans());
    let is_covered = |delay_ms: &u64| {
        let deadline = build_retry(1, 1, *delay_ms).request.deadline;
        (spans.iter()).any(|span| (span.since..=span.last_deadline).contains(&deadline))
    };
    assert!((0..request_count).all(|index| is_covered(&(2 * index))));
    let gaps = (1..request_count).map(|index| 2 * index - 1);
    gaps.filter(is_covered).collect()
}

#[test]
fn charge_covers_no_deadline_between_those_of_its_first_eight_contributions() {
    for request_count in [2, 8, 100] {
        let gaps = list_covered_gaps(request_count);
        assert!(gaps.iter().all(|&delay_ms| delay_ms > 14), "{gaps:?}");
    }
}

/// From the eighth request on, the deadlines form one range. See `journal/agent-journal.md`.
#[test]
#[should_panic(expected = "conflict-costs-query-budget: a charge covers the saved job's deadline")]
fn charge_covers_no_deadline_between_those_of_its_contributions() {
    assert!(
        list_covered_gaps(100).is_empty(),
        "conflict-costs-query-budget: a charge covers the saved job's deadline"
    );
}

#[test]
fn charge_names_its_request_until_it_pays_for_a_conflicting_one() {
    let mut agent = TestAgent::start();
    let [tag, other_tag] = [1, 2].map(|number| build_digest(number).into());
    for (request_tag, expected_tag) in [
        (tag, Some(tag)),
        (tag, Some(tag)),
        (other_tag, None),
        (tag, None),
    ] {
        let mut query = build_query(1, 1);
        query.request.request_tag = request_tag;
        agent.charge_query(query).unwrap();
        agent.restart();
        let charges = agent.get_journal().list_refundable_charges(&build_key(1));
        let span = charges.unwrap()[0].list_spans().next().unwrap();
        assert_eq!(span.request_tag, expected_tag);
    }
}

#[test]
fn refunds_leave_the_level_of_the_leased_jobs_alone() {
    for seed in 0..200 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut agent, mut reference) = (TestAgent::start(), TestAgent::start());
        for _ in 0..12 {
            let duration_ms = rng.random_range(0..2 * UNIT_MS);
            agent.advance_time(duration_ms);
            reference.advance_time(duration_ms);
            agent.exhaust_budget(1);
            for charge in agent.list_refundable_charges(1) {
                let is_unused = rng.random();
                (agent
                    .get_journal()
                    .settle_charges(&build_key(1), vec![(charge, is_unused)]))
                .unwrap();
                if !is_unused {
                    reference
                        .charge_query(build_query(1, rng.random()))
                        .unwrap();
                }
            }
        }
        assert_eq!(
            agent.exhaust_budget(1),
            reference.exhaust_budget(1),
            "seed {seed}"
        );
    }
}

#[test]
fn bucket_has_a_bounded_size_and_counts_the_jobs_that_it_drops() {
    let mut agent = TestAgent::create();
    agent.settings.limits.max_query_count = 1002;
    agent.restart();
    assert_eq!(agent.exhaust_budget(1), 1002);
    agent.restart();
    assert_eq!(agent.list_refundable_charges(1).len(), 32);
    agent.advance_time(UNIT_MS);
    assert_eq!(agent.exhaust_budget(1), 334);
}

fn build_formatted_query(borrower: u32, format_hash: Option<u32>) -> Query {
    let mut query = build_query(borrower, 0);
    (query.keys.reduced_key, query.keys.format_hash) = (build_key(0), format_hash);
    query
}

#[test]
fn budget_continues_across_formats_and_stays_separate_within_one() {
    let mut agent = TestAgent::start();
    agent.charge_query(build_formatted_query(1, None)).unwrap();
    agent.restart();
    let counts = [(2, Some(1)), (3, Some(1)), (4, Some(2))]
        .map(|(borrower, hash)| agent.exhaust_budget_of(build_formatted_query(borrower, hash)));
    assert_eq!(counts, [2, 2, 0]);
    assert_eq!(
        agent.charge_query(build_formatted_query(4, Some(2))),
        Err(Denial::Exhausted(Vec::new()))
    );
}

#[test]
fn budget_continues_from_an_inherited_or_former_bucket() {
    let mut agent = TestAgent::start();
    agent.charge_query(build_query(1, 1)).unwrap();
    let (mut inheriting, mut reformatted) = (build_query(2, 0), build_formatted_query(3, Some(1)));
    inheriting.keys.inherited_keys = vec![build_key(9), build_key(1)];
    reformatted.keys.former_keys = vec![build_key(9), build_key(1)];
    for query in [inheriting, reformatted] {
        agent.charge_query(query.clone()).unwrap();
        agent.restart();
        assert_eq!(agent.exhaust_budget_of(query), 1);
    }
    assert_eq!(agent.exhaust_budget(1), 2);
}

#[test]
fn merges_keep_every_live_budget_and_remove_the_restored_ones() {
    const BORROWER_COUNT: u32 = 1000;
    let mut agent = TestAgent::start();
    // Each start writes one run.
    let charge_borrowers = |agent: &mut TestAgent, first: u32, job| {
        let rows =
            (first..first + BORROWER_COUNT).map(|borrower| build_row(build_query(borrower, job)));
        agent
            .get_journal()
            .append_rows(&Vec::from_iter(rows))
            .unwrap();
        agent.restart();
    };
    let merge_runs = |agent: &mut TestAgent| loop {
        agent.get_journal().maintain_files().unwrap();
        if let [path] = &agent.list_files("run")[..] {
            return path.metadata().unwrap().len();
        }
        std::thread::sleep(std::time::Duration::from_millis(1));
    };
    charge_borrowers(&mut agent, 0, 1);
    let first_length = merge_runs(&mut agent);
    agent.advance_time(UNIT_MS);
    charge_borrowers(&mut agent, BORROWER_COUNT, 1);
    assert!(merge_runs(&mut agent) < first_length * 11 / 10);
    charge_borrowers(&mut agent, BORROWER_COUNT * 3 / 2, 2);
    merge_runs(&mut agent);
    agent.restart();
    for borrower in 0..3 * BORROWER_COUNT {
        let expected_count = [3, 3, 2, 1, 2, 3][(2 * borrower / BORROWER_COUNT) as usize];
        assert_eq!(agent.exhaust_budget(borrower), expected_count, "{borrower}");
    }
}

#[test]
fn budget_continues_after_a_return_to_a_former_format() {
    let mut agent = TestAgent::create();
    agent.settings.limits.max_query_count = 5;
    let mut jobs = 1..;
    // The first two are two borrowers. Then the format changes, changes back, and changes again.
    for (format_hash, borrower, query_count, expected_count) in [
        (1, 1, 2, 2),
        (1, 2, 3, 3),
        (2, 3, 1, 1),
        (1, 2, 5, 1),
        (3, 4, 5, 0),
    ] {
        agent.restart();
        for (index, job) in (0..query_count).zip(&mut jobs) {
            let mut query = build_formatted_query(borrower, Some(format_hash));
            query.request.job_id = build_job_id(job);
            let is_charged = agent.charge_query(query).is_ok();
            assert_eq!(is_charged, index < expected_count, "borrower {borrower}");
        }
        agent.stop();
    }
}

/// Returns whether each of the three attempts of `job` is granted.
fn charge_attempts(agent: &mut TestAgent, job: u32) -> [bool; 3] {
    [0, 1, 2].map(|attempt| {
        let mut query = build_query(1, job);
        query.request.attempt = attempt;
        agent.charge_query(query).is_ok()
    })
}

/// See `journal/bugs/attempts-exceed-budget.md`.
#[test]
#[should_panic(expected = "KS3: a burst has 9 attempts")]
fn burst_has_no_more_attempts_than_units() {
    let mut agent = TestAgent::start();
    (1..=3).for_each(|job| assert!(agent.charge_query(build_query(1, job)).is_ok()));
    let grants = (1..=3).flat_map(|job| charge_attempts(&mut agent, job));
    let count = grants.filter(|&is_granted| is_granted).count();
    assert!(count <= 3, "KS3: a burst has {count} attempts");
}

/// See `journal/bugs/attempts-exceed-budget.md`.
#[test]
#[should_panic(expected = "KO5: a job with three attempts leaves 0 units")]
fn lost_leases_cost_no_further_unit() {
    let mut agent = TestAgent::start();
    assert_eq!(charge_attempts(&mut agent, 1), [true; 3]);
    let count = agent.exhaust_budget(1);
    assert!(
        count == 2,
        "KO5: a job with three attempts leaves {count} units"
    );
}
