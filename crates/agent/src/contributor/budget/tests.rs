use std::{fs, process::Command, sync::Arc, time::SystemTime};

use bulwark_messages::ledger_api::HistoryBounds;
use bulwark_types::{ids::JobId, time::Timestamp, wire};
use futures::future::join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};

use super::{Charge::*, creation::create_missing_store, *};

mod annotations;
mod damage;
mod flushes;
mod rebuild;
mod rules;
mod shares;
mod throughput;

/// One query expires every 200 s, and one is reserved.
const CONFIG: QueryBudgetConfig = QueryBudgetConfig {
    max_query_count: 5,
    window_seconds: 1000,
    reserved_query_count: None,
};
const QUERY_LIFETIME_MS: u64 = 200_000;
const START: Uptime = Uptime {
    boot_id: 1,
    elapsed_ms: 1_000_000,
};
const LEDGER_TIME: Timestamp = Timestamp(1_000_000_000);
const COMPLETE_HISTORY: HistoryBounds = HistoryBounds {
    complete_since: Timestamp(0),
    retention_ms: None,
};

fn build_key(borrower: u32) -> BucketKey {
    let mut digest = Digest::default();
    digest.0[..4].copy_from_slice(&borrower.wrapping_mul(0x9e37_79b1).to_be_bytes());
    build_bucket_key(BankId(1), digest)
}

fn build_request(job: u32) -> JobRequest {
    JobRequest {
        job_id: JobId(u128::from(job).to_be_bytes()),
        deadline: LEDGER_TIME.add_ms(3000),
        since: LEDGER_TIME,
        history: None,
    }
}

fn build_query(borrower: u32, job: u32) -> Query {
    Query {
        key: build_key(borrower),
        inherited_keys: Vec::new(),
        spelled_keys: Vec::new(),
        former_keys: Vec::new(),
        ambiguous_keys: Vec::new(),
        reduced_key: build_key(borrower),
        format_hash: None,
        request: build_request(job),
    }
}

fn build_history(data_directory: &TempDir, is_added_agent: bool) -> QueryHistory {
    QueryHistory {
        audit_directory: data_directory.path().join("audit"),
        watermark_path: "/dev/null".into(),
        is_added_agent,
    }
}

impl Store {
    /// Opens the store of an agent without an audit log.
    fn open(directory: &Path, config: QueryBudgetConfig, now: Uptime) -> Result<Self, BudgetError> {
        let data_directory = tempdir()?;
        let history = build_history(&data_directory, false);
        create_missing_store(directory, config, &history)?;
        Self::open_existing(directory, &history.watermark_path, config, now)
    }
}

impl QueryBudget {
    /// Opens the budget of an agent without an audit log.
    async fn open(directory: &Path, config: QueryBudgetConfig, now: Uptime) -> Self {
        let data_directory = tempdir().unwrap();
        Self::open_or_rebuild(
            directory,
            build_history(&data_directory, false),
            config,
            now,
        )
        .await
    }

    /// Charges `query` as a batch of one request does.
    async fn charge_query(
        &self,
        query: &Query,
        now: Uptime,
    ) -> Result<Result<Charge, Denial>, BudgetError> {
        match self.stage_charge(query, now).await? {
            Ok(Some(charge)) => {
                (self.sync_charges(charge, now).await).map(|()| Ok(AboveReservation))
            }
            result => Ok(result.map(|_| WithinReservation)),
        }
    }
}

/// Returns `None` if the budget is exhausted.
async fn charge_job(budget: &QueryBudget, borrower: u32, job: u32, now: Uptime) -> Option<Charge> {
    let query = build_query(borrower, job);
    budget.charge_query(&query, now).await.unwrap().ok()
}

/// Uses up the budget for `borrower` with new jobs, and returns how many it allowed.
async fn exhaust_budget(budget: &QueryBudget, borrower: u32, now: Uptime) -> u32 {
    let mut count = 0;
    while (charge_job(budget, borrower, rand::random(), now).await).is_some() {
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

/// Writes a closed store of version 1, with the level and the time of each borrower, and job 7.
fn write_store_v1(directory: &Path, buckets: &[(u32, f64, Timestamp)]) {
    let database = fjall::Database::builder(directory).open().unwrap();
    let keyspace = database.keyspace("buckets-v1", Default::default).unwrap();
    let request = build_request(7);
    for &(borrower, level, time) in buckets {
        let value = wire::encode(&(level, time, vec![(request.job_id, request.deadline)]));
        keyspace.insert(build_key(borrower), &*value).unwrap();
    }
}

#[tokio::test]
async fn sync_of_a_reopened_store_does_not_confirm_an_earlier_charge() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    charge_job(&budget, 1, 1, START).await;
    let charge = budget.stage_charge(&build_query(1, 2), START).await;
    let charge = charge.unwrap().unwrap().unwrap();
    let mut state = budget.thread.state.lock().await;
    (state.store, state.reopen_at) = (None, Some(Instant::now()));
    drop(state);
    let result = budget.sync_charges(charge, START).await;
    assert!(matches!(result, Err(BudgetError::Closed)), "{result:?}");
    assert!(charge_job(&budget, 1, 3, START).await.is_some());
}

#[tokio::test]
async fn budget_is_per_pair_counts_retries_once_and_is_exact_after_closing() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    let uncharged = budget.check_query(&build_query(1, 9), START).await;
    assert_eq!(uncharged.unwrap(), Ok(WithinReservation));
    for (job, expected) in [
        (1, WithinReservation),
        (1, WithinReservation),
        (2, AboveReservation),
        (2, AboveReservation),
    ] {
        assert_eq!(charge_job(&budget, 1, job, START).await, Some(expected));
    }
    assert_eq!(exhaust_budget(&budget, 1, START).await, 3);
    let charge = charge_job(&budget, 2, 1, START).await;
    assert_eq!(charge, Some(WithinReservation));
    let mut query = build_query(1, 1);
    query.key[1] += 1;
    let charge_other_submitter = || budget.charge_query(&query, START);
    let charge = charge_other_submitter().await.unwrap();
    assert_eq!(charge, Ok(WithinReservation));
    budget.close(START).await.unwrap();
    assert!(charge_other_submitter().await.is_err());

    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    assert_eq!(exhaust_budget(&budget, 2, START).await, 4);
    assert_eq!(exhaust_budget(&budget, 3, START).await, 5);
    let [early, late] =
        [QUERY_LIFETIME_MS - 1000, QUERY_LIFETIME_MS + 1000].map(|ms| START.add_ms(ms));
    for (job, now, expected) in [
        (3, early, None),
        (2, early, Some(AboveReservation)),
        (3, late, Some(AboveReservation)),
        (4, late, None),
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
    budget.close(START).await.unwrap();
    let budget = QueryBudget::open(directory.path(), config, START).await;
    assert_eq!(exhaust_budget(&budget, 1, START).await, 4);
    let later = START.add_ms(QUERY_LIFETIME_MS);
    assert_eq!(exhaust_budget(&budget, 2, later).await, 5);
}

#[tokio::test]
async fn power_loss_never_leaves_more_budget_than_the_answered_queries_do() {
    const BORROWER_COUNT: u32 = 12;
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
async fn uptime_restores_queries_across_a_restart_and_a_reboot_restores_none() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    assert_eq!(exhaust_budget(&budget, 1, START).await, 5);
    budget.close(START).await.unwrap();
    let restart = START.add_ms(QUERY_LIFETIME_MS);
    let budget = QueryBudget::open(directory.path(), CONFIG, restart).await;
    assert_eq!(exhaust_budget(&budget, 1, restart).await, 1);
    let power_loss = restart.add_ms(2 * QUERY_LIFETIME_MS);
    budget.save_time(power_loss).await.unwrap();

    for elapsed_ms in [0, 1000 * QUERY_LIFETIME_MS] {
        let reboot = Uptime {
            boot_id: 2,
            elapsed_ms,
        };
        let copy = copy_store(&directory);
        let budget = QueryBudget::open(copy.path(), CONFIG, reboot).await;
        assert_eq!(exhaust_budget(&budget, 1, reboot).await, 2);
        let later = reboot.add_ms(QUERY_LIFETIME_MS);
        assert_eq!(exhaust_budget(&budget, 1, later).await, 1);
    }
}

#[tokio::test]
async fn lower_uptime_under_one_boot_id_restores_queries_from_then_on() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    assert_eq!(exhaust_budget(&budget, 1, START).await, 5);
    budget.close(START).await.unwrap();
    let restart = Uptime {
        elapsed_ms: 0,
        ..START
    };
    let budget = QueryBudget::open(directory.path(), CONFIG, restart).await;
    assert_eq!(exhaust_budget(&budget, 1, restart).await, 0);
    let later = restart.add_ms(QUERY_LIFETIME_MS);
    assert_eq!(exhaust_budget(&budget, 1, later).await, 1);
    // A reading that arrives late does not make the same time count again.
    for now in [restart, later] {
        assert_eq!(exhaust_budget(&budget, 1, now).await, 0);
    }
}

#[tokio::test]
async fn version_1_opens_with_its_counts_whatever_the_wall_clock_shows() {
    let wall_time = Timestamp::from(SystemTime::now());
    let step_ms = 1000 * QUERY_LIFETIME_MS;
    for time in [wall_time.subtract_ms(step_ms), wall_time.add_ms(step_ms)] {
        let directory = tempdir().unwrap();
        let buckets = Vec::from_iter((0..2500).map(|borrower| (borrower, 3.0, time)));
        write_store_v1(directory.path(), &buckets);
        for borrower in [0, 2499] {
            let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
            let mut retry = build_query(borrower, 7);
            retry.request.deadline = LEDGER_TIME.add_ms(3_600_000);
            retry.request.history = Some(COMPLETE_HISTORY);
            let charge = budget.charge_query(&retry, START).await.unwrap();
            assert_eq!(charge, Ok(AboveReservation));
            assert_eq!(exhaust_budget(&budget, borrower, START).await, 2);
            assert_eq!(exhaust_budget(&budget, 3000 + borrower, START).await, 5);
            budget.close(START).await.unwrap();
        }
    }
}

#[tokio::test]
async fn version_1_counts_of_a_spelling_move_to_the_canonical_id_once() {
    let directory = tempdir().unwrap();
    let time = LEDGER_TIME;
    write_store_v1(directory.path(), &[(1, 1.0, time), (2, 2.0, time)]);
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    let mut query = build_query(1, 7);
    query.spelled_keys = vec![build_key(2), build_key(2), build_key(3)];
    for _ in 0..2 {
        assert!(budget.charge_query(&query, START).await.unwrap().is_ok());
    }
    assert_eq!(exhaust_budget(&budget, 1, START).await, 2);
}

#[tokio::test]
async fn refund_and_extended_deadline_outlast_a_power_loss() {
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    for job in 0..5 {
        charge_job(&budget, 1, job, START).await;
    }
    let list_spans =
        async |budget: &QueryBudget| match budget.check_query(&build_query(1, 9), START).await {
            Ok(Err(Denial::Exhausted(spans))) => spans,
            result => panic!("{result:?}"),
        };
    let spans = list_spans(&budget).await;
    let answers = [(spans[0], true), (spans[1], false)];
    let refunded_count = budget
        .settle_charges(&build_query(1, 0).key, &answers, START)
        .await;
    assert_eq!(refunded_count.unwrap(), 1);
    let mut retry = build_query(1, 2);
    retry.request.deadline = LEDGER_TIME.add_ms(50_000);
    retry.request.history = Some(COMPLETE_HISTORY);
    assert!(budget.charge_query(&retry, START).await.unwrap().is_ok());

    let copy = copy_store(&directory);
    let budget = QueryBudget::open(copy.path(), CONFIG, START).await;
    assert_eq!(exhaust_budget(&budget, 1, START).await, 1);
    let first_span = list_spans(&budget).await[0].span;
    assert_eq!(
        (first_span.job_id, first_span.last_deadline),
        (retry.request.job_id, retry.request.deadline)
    );
}

#[test]
fn compaction_removes_only_empty_buckets() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path(), CONFIG, START).unwrap();
    let end = START.add_ms(QUERY_LIFETIME_MS);
    for (borrower, now) in [(1, START), (2, START.add_ms(1000)), (3, end)] {
        let charge = store.charge_query(&build_query(borrower, 1), true, now);
        assert_eq!(charge.unwrap(), Ok(WithinReservation));
    }
    store.buckets.flush_memtable(true);
    store.close(end).unwrap();
    let store = Store::open(directory.path(), CONFIG, end).unwrap();
    let is_stored = |borrower| (store.buckets.read_bucket(&build_key(borrower)).unwrap()).is_some();
    assert_eq!([1, 2, 3].map(is_stored), [false, true, true]);
    let has_annotation = |borrower| {
        let peak =
            (store.buckets).read_annotation::<super::annotations::PeakOrigin>(&build_key(borrower));
        peak.unwrap().is_some()
    };
    assert_eq!([1, 2, 3].map(has_annotation), [false, true, true]);
}

#[test]
fn stored_formats_keep_their_bytes() {
    let mut bucket = bucket::Bucket::default();
    let floor = bucket::Level {
        query_count: 1.0,
        time: Timestamp(300),
    };
    bucket
        .charge_job(&build_request(7), 0.0, floor, CONFIG)
        .unwrap();
    let bytes = stored::encode_bucket(&bucket);
    assert_eq!(
        hex::encode(&bytes),
        "0000000100000000000000000000000000000007\
8094ebdc03b81701000000000000f03fac0200"
    );
    let deadlines = super::annotations::FirstDeadlines::build_annotation(&bucket, &bytes).unwrap();
    // Release b509b2b would otherwise remove the annotation as an empty bucket.
    assert!(stored::decode_bucket(&stored::encode_annotation(&deadlines)).is_err());
    let mut decoded = stored::decode_bucket(&bytes).unwrap();
    deadlines
        .content
        .apply_to_bucket(&mut decoded, b"another bucket");
    assert_eq!(decoded.charges[0].first_deadline, LEDGER_TIME);
    deadlines.content.apply_to_bucket(&mut decoded, &bytes);
    assert_eq!(decoded, bucket);

    let checkpoint = checkpoint::Checkpoint {
        commit_count: 2,
        clock: clock::BudgetClock {
            time: Timestamp(400),
            uptime: START,
        },
        floor,
        reserved_query_count: 3,
        has_spelled_keys: true,
    };
    let bytes = stored::encode_checkpoint(&checkpoint);
    assert_eq!(
        hex::encode(&bytes),
        "0002900301c0843d01000000000000f03fac020301"
    );
    assert_eq!(stored::decode_checkpoint(&bytes).unwrap(), checkpoint);
}

#[tokio::test]
async fn charges_that_share_a_commit_count_at_once_and_after_a_restart() {
    const BORROWER_COUNT: u32 = 150;
    let directory = tempdir().unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    for borrower in 0..BORROWER_COUNT {
        let charge = charge_job(&budget, borrower, 0, START).await;
        assert_eq!(charge, Some(WithinReservation));
    }
    assert_eq!(exhaust_budget(&budget, BORROWER_COUNT - 1, START).await, 4);
    let charge = charge_job(&budget, BORROWER_COUNT, 0, START).await;
    assert_eq!(charge, Some(WithinReservation));
    budget.close(START).await.unwrap();
    let budget = QueryBudget::open(directory.path(), CONFIG, START).await;
    for (borrower, expected) in [(0, 4), (100, 4), (149, 0), (150, 4), (151, 5)] {
        assert_eq!(exhaust_budget(&budget, borrower, START).await, expected);
    }
}
