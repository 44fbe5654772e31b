//! `cargo test --release -p bulwark-agent --lib measure_charges -- --ignored --nocapture`

use futures::{StreamExt, stream};

use super::*;

/// Every query is for a new borrower, and waits for a sync as it does after a crash.
#[tokio::test]
#[ignore = "a measurement"]
async fn measure_charges_after_a_crash() {
    const ROUND_QUERY_COUNT: u32 = 1_000_000;
    const CONCURRENCY: usize = 2048;
    let config = QueryBudgetConfig::default();
    let directory = tempdir().unwrap();
    drop(QueryBudget::open(directory.path(), config, START).await);
    for round in 0..4 {
        let opened_at = Instant::now();
        let budget = QueryBudget::open(directory.path(), config, START).await;
        let started_at = Instant::now();
        let charge_borrower = async |borrower| {
            let query = build_query(borrower, rand::random());
            assert!(budget.check_query(&query, START).await.unwrap().is_ok());
            let charge = budget.charge_query(&query, START).await.unwrap();
            assert_eq!(charge, Ok(AboveReservation));
        };
        stream::iter(round * ROUND_QUERY_COUNT..(round + 1) * ROUND_QUERY_COUNT)
            .for_each_concurrent(CONCURRENCY, charge_borrower)
            .await;
        let size = Command::new("du").arg("-sm").arg(directory.path()).output();
        println!(
            "opened in {:.2?}, {:.0} queries/s, MiB: {}",
            started_at - opened_at,
            f64::from(ROUND_QUERY_COUNT) / started_at.elapsed().as_secs_f64(),
            String::from_utf8_lossy(&size.unwrap().stdout).trim()
        );
    }
}
