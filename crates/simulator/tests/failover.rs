//! The loss of the leader and of every coordinator at the peak. `bulwark-simulator --failover` runs a whole shard.

use bulwark_simulator::run_failover_seed;

#[test]
fn failover_at_the_peak_leaves_no_backlog() {
    let report = run_failover_seed(0, 4);
    println!("{report:?}");
    let summary = &report.summary;
    let job_count = summary.succeeded_count + summary.failed_count;
    assert_eq!((summary.expired_count, summary.refused_count), (0, 0));
    assert!(job_count > 500 && summary.lease_count * 100 <= job_count * 102);
    // The cut is at 2 s.
    for (second, latencies_ms) in report.latencies_ms.iter().enumerate() {
        let max_limit_ms = if (1..=2).contains(&second) { 1400 } else { 900 };
        let [median_ms, max_ms] = latencies_ms.map(|ms| ms.expect("every job has a result"));
        assert!(
            median_ms <= 520 && max_ms <= max_limit_ms,
            "second {second}"
        );
    }
}
