use std::{fs, process::Command};

use bulwark_protocol::ids::{BankId, JobId};
use futures::future::join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};

use super::{Charge::*, *};

/// One query expires every 200 s, and one is reserved.
const CONFIG: QueryBudgetConfig = QueryBudgetConfig {
    max_query_count: 5,
    window_seconds: 1000,
    reserved_query_count: None,
};
const QUERY_LIFETIME_MS: u64 = 200_000;
const START: Timestamp = Timestamp(1_000_000_000);

fn build_header(submitter: u16, job: u32, deadline: Timestamp) -> JobHeader {
    JobHeader {
        job_id: JobId(u128::from(job).to_be_bytes()),
        submitter: BankId(submitter),
        request_digest: Digest::default(),
        policy_digest: Digest::default(),
        deadline,
        contributors: Vec::new(),
        candidates: Vec::new(),
        subject: None,
    }
}

async fn charge_job(budget: &QueryBudget, borrower: u8, job: u32, now: Timestamp) -> Charge {
    let header = build_header(1, job, now);
    let charge = budget.charge_job(&header, Digest([borrower; 32]), None, now);
    charge.await.unwrap()
}

/// Uses up the budget for `borrower` with new jobs, and returns how many it allowed.
async fn exhaust_budget(budget: &QueryBudget, borrower: u8, now: Timestamp) -> u32 {
    let mut count = 0;
    while charge_job(budget, borrower, u32::MAX - count, now).await != Exhausted {
        count += 1;
    }
    count
}

/// Copies what an open store has written. It keeps unsynced charges in a buffer of its own, so the
/// copy lacks them, as the disk would after a power loss.
fn copy_store(directory: &TempDir) -> TempDir {
    let copy = tempdir().unwrap();
    let mut command = Command::new("cp");
    command.arg("-rT").args([directory.path(), copy.path()]);
    assert!(command.status().unwrap().success());
    copy
}

#[tokio::test]
async fn budget_is_per_pair_counts_retries_once_and_is_exact_after_closing() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    for (job, expected) in [
        (1, WithinReservation),
        (1, WithinReservation),
        (2, AboveReservation),
        (2, AboveReservation),
    ] {
        assert_eq!(charge_job(&budget, 1, job, START).await, expected);
    }
    assert_eq!(exhaust_budget(&budget, 1, START).await, 3);
    assert_eq!(charge_job(&budget, 2, 1, START).await, WithinReservation);
    let header = build_header(2, 1, START);
    let charge_other_submitter = || budget.charge_job(&header, Digest([1; 32]), None, START);
    assert_eq!(charge_other_submitter().await.unwrap(), WithinReservation);
    budget.close().await.unwrap();
    assert!(charge_other_submitter().await.is_err());

    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    assert_eq!(exhaust_budget(&budget, 2, START).await, 4);
    assert_eq!(exhaust_budget(&budget, 3, START).await, 5);
    let [early, late] = [-1000, 1000]
        .map(|offset_ms| START.add_ms(QUERY_LIFETIME_MS.saturating_add_signed(offset_ms)));
    for (job, now, expected) in [
        (3, early, Exhausted),
        (2, early, AboveReservation),
        (3, late, AboveReservation),
        (4, late, Exhausted),
    ] {
        assert_eq!(charge_job(&budget, 1, job, now).await, expected);
    }
}

#[tokio::test]
async fn power_losses_cost_the_reservation_once_until_it_expires() {
    let mut directory = tempdir().unwrap();
    for _ in 0..3 {
        let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
        let copy = copy_store(&directory);
        drop(budget);
        directory = copy;
    }
    // Neither closing the store nor a smaller reservation undoes the charge.
    let config = QueryBudgetConfig {
        reserved_query_count: Some(0),
        ..CONFIG
    };
    let budget = QueryBudget::open(directory.path(), config, START).await;
    budget.close().await.unwrap();
    let budget = QueryBudget::open(directory.path(), config, START).await;
    assert_eq!(exhaust_budget(&budget, 1, START).await, 4);
    let later = START.add_ms(QUERY_LIFETIME_MS);
    assert_eq!(exhaust_budget(&budget, 2, later).await, 5);
}

#[tokio::test]
async fn power_loss_never_leaves_more_budget_than_the_answered_queries_do() {
    const BORROWER_COUNT: u8 = 12;
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let config = QueryBudgetConfig {
            reserved_query_count: Some(seed as u32 % 4),
            ..CONFIG
        };
        let directory = tempdir().unwrap();
        let budget = QueryBudget::open(directory.path(), config, START).await;
        let mut now = START;
        for _ in 0..rng.random_range(1..12) {
            now = now.add_ms(rng.random_range(0..QUERY_LIFETIME_MS / 4));
            let start_charge = |_| {
                let borrower = rng.random_range(0..BORROWER_COUNT);
                charge_job(&budget, borrower, rng.random_range(0..8), now)
            };
            join_all((0..4).map(start_charge)).await;
        }
        let copy = copy_store(&directory);
        let restarted_budget = QueryBudget::open(copy.path(), config, now).await;
        let unreserved_count = config.max_query_count - config.get_reserved_query_count();
        for borrower in 0..BORROWER_COUNT {
            let exact_count = exhaust_budget(&budget, borrower, now).await;
            assert_eq!(
                exhaust_budget(&restarted_budget, borrower, now).await,
                exact_count.min(unreserved_count),
                "seed {seed}, borrower {borrower}"
            );
        }
    }
}

#[tokio::test]
async fn clock_that_is_behind_after_a_power_loss_restores_no_query() {
    let directory = tempdir().unwrap();
    let past = START.subtract_ms(100 * QUERY_LIFETIME_MS);
    let budget = Arc::new(QueryBudget::open(directory.path(), CONFIG, past).await);
    let cleaner = budget.clone();
    let cleanup = spawn_blocking(move || cleaner.remove_empty_buckets(START, || false));
    cleanup.await.unwrap().unwrap();
    for (borrower, job) in [(1, 1), (1, 2), (2, 3)] {
        charge_job(&budget, borrower, job, START).await;
    }
    let copy = copy_store(&directory);
    let budget = QueryBudget::open(copy.path(), CONFIG, past).await;
    charge_job(&budget, 1, 4, past).await;
    assert_eq!(exhaust_budget(&budget, 1, START).await, 2);
    assert_eq!(exhaust_budget(&budget, 2, START).await, 4);
}

#[tokio::test]
async fn store_without_a_reservation_opens_with_its_counts() {
    let directory = tempdir().unwrap();
    let database = fjall::Database::builder(directory.path()).open().unwrap();
    let buckets = database.keyspace("buckets-v1", Default::default).unwrap();
    let recent_jobs = vec![(build_header(1, 7, START).job_id, START)];
    let value = bulwark_protocol::wire::encode(&(3.0_f64, START, recent_jobs));
    let key = [&[0, 1][..], &[1; 16]].concat();
    buckets.insert(key, &*value).unwrap();
    drop((buckets, database));
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    assert_eq!(charge_job(&budget, 1, 7, START).await, AboveReservation);
    assert_eq!(exhaust_budget(&budget, 1, START).await, 2);
    assert_eq!(exhaust_budget(&budget, 2, START).await, 5);
}

#[tokio::test]
async fn job_id_is_not_free_for_a_deadline_after_the_ledger_has_forgotten_it() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    for offset_ms in [0, 60_000, 3_600_000, 7_200_000] {
        let header = build_header(1, 1, START.add_ms(offset_ms));
        let charge = budget.charge_job(&header, Digest([1; 32]), Some(3600), START);
        assert_ne!(charge.await.unwrap(), Exhausted);
    }
    assert_eq!(exhaust_budget(&budget, 1, START).await, 2);
}

#[tokio::test]
async fn damaged_store_refuses_charges_until_it_is_deleted() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("budget");
    drop(QueryBudget::open(&directory, CONFIG, START).await);
    fs::write(directory.join("version"), "damaged").unwrap();
    let budget = QueryBudget::open(&directory, CONFIG, START).await;
    let header = build_header(1, 1, START);
    let charge = budget.charge_job(&header, Digest::default(), None, START);
    assert!(charge.await.is_err());
    fs::remove_dir_all(&directory).unwrap();
    tokio::time::sleep(REOPEN_DELAY).await;
    assert_eq!(charge_job(&budget, 1, 1, START).await, WithinReservation);
}

#[test]
fn only_empty_buckets_are_removed_and_the_reservation_stays() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let directory = tempdir().unwrap();
    let budget = runtime.block_on(QueryBudget::open(directory.path(), CONFIG, START));
    runtime.block_on(charge_job(&budget, 1, 1, START));
    let end = START.add_ms(QUERY_LIFETIME_MS);
    for (now, expected_count) in [(end.subtract_ms(1000), 1), (end, 0)] {
        budget.remove_empty_buckets(now, || false).unwrap();
        let count_keys = |store: &Store| Ok(store.list_keys().count());
        let count = budget.state.blocking_lock().access_store(count_keys);
        assert_eq!(count.unwrap(), expected_count);
    }
    drop(budget);
    let budget = runtime.block_on(QueryBudget::open(directory.path(), CONFIG, end));
    assert_eq!(runtime.block_on(exhaust_budget(&budget, 1, end)), 4);
}
