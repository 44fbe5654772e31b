//! Runs `bulwark bench` on real processes under each fault action. The tests assert that no
//! promise is violated and that jobs complete, and nothing about speed.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
    time::{Duration, SystemTime},
};

use bulwark_deploy::{ClusterOptions, Launcher, LocalCluster};
use bulwark_types::ids::BankId;
use serde_json::{Value, json};
use tokio::{net::TcpSocket, sync::Mutex};

const BINARY: &str = env!("CARGO_BIN_EXE_bulwark");
const LEADER: &str = "ledger:0:leader";
/// Outlasts every fault here, also on a slow machine, so that no job has a reason to expire.
const LONG_TIMEOUT_MS: &str = "40000";

/// One cluster at a time, since each has 21 processes.
static CLUSTER_LOCK: Mutex<()> = Mutex::const_new(());

fn build_fault(at_ms: u64, action: &str, target: &str, duration_ms: u64) -> Value {
    json!({"at_ms": at_ms, "action": action, "target": target, "duration_ms": duration_ms})
}

fn build_permanent_kill(at_ms: u64, target: &str) -> Value {
    json!({"at_ms": at_ms, "action": "kill", "target": target})
}

fn build_clock_skew(at_ms: u64, target: &str, offset_ms: i64) -> Value {
    json!({"at_ms": at_ms, "action": "clock_skew", "target": target, "duration_ms": 900, "offset_ms": offset_ms})
}

fn build_network_delay(at_ms: u64, target: &str, delay_ms: u64) -> Value {
    json!({"at_ms": at_ms, "action": "network_delay", "target": target, "delay_ms": delay_ms})
}

fn build_network_limit(at_ms: u64, target: &str, mbit_per_second: f64) -> Value {
    json!({"at_ms": at_ms, "action": "network_limit", "target": target, "mbit_per_second": mbit_per_second})
}

fn get_count(report: &Value, member: &str) -> u64 {
    report[member]
        .as_u64()
        .unwrap_or_else(|| panic!("the report has no count {member}"))
}

fn spawn_bench(directory: &Path, arguments: &str) -> Child {
    (Command::new(BINARY)
        .current_dir(directory)
        .arg("bench")
        .args(arguments.split_whitespace()))
    .stdout(Stdio::piped())
    .stderr(Stdio::piped())
    .spawn()
    .expect("bulwark starts")
}

fn wait_for_success(child: Child) {
    let output = child.wait_with_output().expect("bulwark ends");
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    println!("{stderr}{stdout}");
    assert!(output.status.success());
}

/// Reads `report.json`, and asserts that it has no violation.
fn read_clean_report(directory: &Path) -> Value {
    let report = fs::read(directory.join("report.json")).expect("the report exists");
    let report = serde_json::from_slice(&report).expect("the report is JSON");
    assert_eq!(get_count(&report, "violation_count"), 0);
    report
}

/// Runs 20 jobs/s for `duration_seconds` under `faults`, and returns the report, which has no violation.
fn run_bench(duration_seconds: u32, timeout_ms: &str, faults: &[Value]) -> Value {
    run_bench_with_options(duration_seconds, timeout_ms, faults, "")
}

fn run_bench_with_options(
    duration_seconds: u32,
    timeout_ms: &str,
    faults: &[Value],
    options: &str,
) -> Value {
    let options = format!(
        "--banks 6 --rate 20 --duration {duration_seconds} --timeout-ms {timeout_ms} --read-percent 100 {options}"
    );
    run_bench_on_two_groups(faults, &options)
}

fn run_bench_on_two_groups(faults: &[Value], options: &str) -> Value {
    let _lock = CLUSTER_LOCK.blocking_lock();
    let directory = tempfile::tempdir().expect("the temporary directory is writable");
    let schedule: String = faults.iter().map(|fault| format!("{fault}\n")).collect();
    fs::write(directory.path().join("faults.jsonl"), schedule).expect("the schedule is written");
    let arguments =
        format!("--groups 2 --seed 1 --faults faults.jsonl --report report.json {options}");
    wait_for_success(spawn_bench(directory.path(), &arguments));
    let report = read_clean_report(directory.path());
    assert_eq!(
        report["faults"].as_array().map(Vec::len),
        Some(faults.len())
    );
    report
}

/// Asserts that jobs were admitted, and that each of them got its verdict.
fn assert_admitted_jobs_succeeded(report: &Value) {
    let admitted_count = get_count(report, "admitted_count");
    assert!(admitted_count > 0);
    assert_eq!(
        get_count(report, "on_time_count") + get_count(report, "late_count"),
        admitted_count
    );
}

/// Runs 15 s under `faults`, which last to the end and make a member of each group and the leader
/// too slow for the load. The stock holds fewer jobs than are offered, so a group or a shard that
/// keeps waiting for its slow process refuses jobs, or finishes them only once the faults have ended.
fn assert_slow_processes_are_bypassed(faults: &[Value]) {
    const DURATION_SECONDS: u32 = 15;
    let report = run_bench(DURATION_SECONDS, LONG_TIMEOUT_MS, faults);
    assert_admitted_jobs_succeeded(&report);
    let fraction = report["on_time_fraction"].as_f64();
    assert!(fraction >= Some(0.99), "on_time_fraction is {fraction:?}");
    let median_ms = report["latency_ms"]["p50"].as_f64().expect("jobs finished");
    assert!(median_ms < 3000.0, "the median job took {median_ms} ms");
}

/// Runs consortium-wide checks under `fault` of `bank-01`, and asserts that no other bank has a check
/// refused or is missing from one. Returns the number of incomplete checks.
fn count_incomplete_checks(fault: Value) -> u64 {
    let report = run_bench_with_options(10, "6000", &[fault], "--consortium-wide");
    for bank in [0, 2, 3, 4, 5].map(|index| BankId(index).to_string()) {
        let counts = &report["per_bank"][&bank];
        assert_eq!(
            counts["refused_count"], counts["overloaded_count"],
            "{bank}"
        );
        assert!(get_count(counts, "on_time_count") > 0, "{bank}");
        assert_eq!(report["missing_counts"].get(&bank), None);
    }
    assert!(get_count(&report, "sent_message_count") > 10 * get_count(&report, "on_time_count"));
    get_count(&report, "incomplete_count")
}

/// A bank that waited for its faulty agent would be missing, since each fault outlasts the collection time.
#[test]
fn second_agents_keep_every_check_complete() {
    let mut faults = vec![
        build_fault(500, "pause", "bank:bank-00", 5000),
        build_fault(500, "kill", "bank:bank-01", 5000),
        build_fault(500, "isolate", "bank:bank-02", 5000),
        build_fault(500, "pause", "bank:bank-03:1", 5000),
        build_network_delay(500, "bank:bank-04", 5000),
    ];
    let restarts = [
        "bank:bank-00",
        "bank:bank-00:1",
        "bank:bank-03",
        "bank:bank-03:1",
    ];
    faults.extend(
        (6..)
            .zip(restarts)
            .map(|(second, name)| build_fault(second * 1000, "terminate", name, 100)),
    );
    let report =
        run_bench_with_options(10, "6000", &faults, "--consortium-wide --agents-per-bank 2");
    assert_admitted_jobs_succeeded(&report);
    assert_eq!(report["admitted_count"], report["offered_count"]);
    assert_eq!(get_count(&report, "incomplete_count"), 0);
}

#[test]
fn consortium_wide_checks_go_ahead_without_a_dead_bank() {
    assert!(count_incomplete_checks(build_fault(1000, "kill", "bank:bank-01", 8000)) > 0);
}

#[test]
fn consortium_wide_checks_go_ahead_without_a_paused_bank() {
    assert!(count_incomplete_checks(build_fault(1000, "pause", "bank:bank-01", 8000)) > 0);
}

#[test]
fn consortium_wide_checks_go_ahead_without_a_bank_only_if_it_is_too_slow() {
    for (delay_ms, is_too_slow) in [(5000, true), (1000, false)] {
        let fault = build_network_delay(1000, "bank:bank-01", delay_ms);
        assert_eq!(count_incomplete_checks(fault) > 0, is_too_slow);
    }
}

/// The members' delay grows to 500 ms in steps that are too small to look like silence.
#[test]
fn jobs_finish_with_a_delayed_member_in_each_group_and_a_delayed_leader() {
    let mut faults = vec![build_network_delay(500, LEADER, 100)];
    for at_ms in [500, 1000, 1500, 2000, 2500] {
        faults
            .extend(["worker:0:0", "worker:1:3"].map(|name| build_network_delay(at_ms, name, 100)));
    }
    assert_slow_processes_are_bypassed(&faults);
}

#[test]
fn jobs_finish_with_a_limited_member_in_each_group_and_a_limited_leader() {
    assert_slow_processes_are_bypassed(&[
        build_network_limit(500, "worker:0:0", 10.0),
        build_network_limit(500, "worker:1:3", 10.0),
        build_network_limit(500, LEADER, 2.0),
    ]);
}

/// Every replica's link carries about a third of the offered checks, so a new leader is no help.
#[test]
fn overload_of_the_ledger_links_is_refused_and_blames_no_bank() {
    let faults = Vec::from_iter(
        (0..5).map(|replica| build_network_limit(0, &format!("ledger:0:{replica}"), 5.0)),
    );
    let options = "--banks 20 --consortium-wide --rate 120 --duration 10 --timeout-ms 15000";
    let report = run_bench_on_two_groups(&faults, options);
    let fraction = report["admitted_on_time_fraction"].as_f64();
    assert!(
        fraction >= Some(0.99),
        "admitted_on_time_fraction is {fraction:?}"
    );
    assert!(get_count(&report, "on_time_count") > 200);
    assert!(get_count(&report, "overloaded_count") > 0);
    assert_eq!(report["refused_count"], report["overloaded_count"]);
    assert_eq!(get_count(&report, "incomplete_count"), 0);
}

#[test]
fn every_verdict_is_right_without_faults() {
    let report = run_bench(3, LONG_TIMEOUT_MS, &[]);
    assert_admitted_jobs_succeeded(&report);
    assert!(
        (1..get_count(&report, "admitted_count")).contains(&get_count(&report, "approved_count"))
    );
    for (member, minimum) in [
        ("triples_per_job", 50_000.0),
        ("cpu_ms_per_job", 1.0),
        ("bytes_per_job", 1e5),
    ] {
        assert!(report[member].as_f64().unwrap() >= minimum, "{member}");
    }
}

#[test]
fn jobs_survive_leader_faults() {
    let faults = [
        build_fault(500, "pause", LEADER, 1200),
        build_fault(2500, "isolate", LEADER, 1200),
        build_fault(4500, "disk_stall", LEADER, 1200),
        build_fault(6500, "kill", LEADER, 500),
    ];
    assert_admitted_jobs_succeeded(&run_bench(8, LONG_TIMEOUT_MS, &faults));
}

#[test]
fn jobs_survive_lost_and_full_replica_disks() {
    let faults = [
        build_fault(1000, "wipe", LEADER, 300),
        build_fault(3500, "rollback", LEADER, 300),
        build_fault(6000, "disk_full", LEADER, 1000),
    ];
    assert_admitted_jobs_succeeded(&run_bench(8, LONG_TIMEOUT_MS, &faults));
}

#[test]
fn jobs_survive_a_restart_of_the_whole_shard() {
    let faults = Vec::from_iter(
        (0..5).map(|replica| build_fault(1500, "kill", &format!("ledger:0:{replica}"), 500)),
    );
    assert_admitted_jobs_succeeded(&run_bench(4, LONG_TIMEOUT_MS, &faults));
}

#[test]
fn jobs_survive_worker_faults() {
    let faults = [
        build_fault(500, "pause", "worker:0:0", 1500),
        build_fault(500, "isolate", "worker:1:0", 1500),
        build_fault(2500, "wipe", "worker:0:1", 300),
        build_fault(2500, "rollback", "worker:1:1", 300),
        build_fault(4000, "terminate", "worker:0:2", 0),
        build_permanent_kill(5000, "worker:0:3"),
        build_permanent_kill(5000, "worker:1:2"),
    ];
    assert_admitted_jobs_succeeded(&run_bench(8, LONG_TIMEOUT_MS, &faults));
}

#[test]
fn jobs_survive_agent_and_webhook_faults() {
    let faults = [
        build_fault(500, "callback_outage", "bank:bank-00", 2000),
        build_fault(500, "callback_stall", "bank:bank-01", 2000),
        build_fault(1500, "kill", "bank:bank-00", 300),
        build_fault(3000, "isolate", "bank:bank-02", 1000),
        build_fault(4500, "wipe", "bank:bank-01", 300),
    ];
    assert_admitted_jobs_succeeded(&run_bench(6, LONG_TIMEOUT_MS, &faults));
}

/// With every worker paused for longer than the timeout, the jobs admitted just before must expire,
/// and those with deadlines around the resumption race with their completion.
#[test]
fn no_job_succeeds_after_its_deadline() {
    let mut faults = vec![
        build_clock_skew(300, "bank:bank-00", 5000),
        build_clock_skew(1000, LEADER, -5000),
        build_clock_skew(3000, LEADER, 5000),
        build_fault(4200, "pause", LEADER, 600),
    ];
    for (at_ms, duration_ms) in [(1500, 450), (2500, 450), (3500, 450), (5500, 1500)] {
        let workers = (0..10).map(|index| format!("worker:{}:{}", index / 5, index % 5));
        faults.extend(workers.map(|worker| build_fault(at_ms, "pause", &worker, duration_ms)));
    }
    faults.sort_by_key(|fault| fault["at_ms"].as_u64());
    let report = run_bench(8, "200-900", &faults);
    assert!(get_count(&report, "expired_count") > 0);
}

/// Two load processes share one running cluster, as on two machines, and their parts merge.
#[tokio::test]
async fn parts_of_a_running_cluster_merge_into_one_report() {
    let _lock = CLUSTER_LOCK.lock().await;
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    wait_for_success(spawn_bench(
        directory,
        "positions --seed 7 --banks 4 --directory positions",
    ));
    // These never listen, so the load processes can bind the ports, but the kernel assigns them to no other socket.
    let port_guards = [(); 2].map(|()| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket
    });
    let ports = port_guards
        .each_ref()
        .map(|socket| socket.local_addr().unwrap().port());
    let build_url = |bank: u16| {
        (
            BankId(bank),
            format!(
                "http://127.0.0.1:{}/{}",
                ports[usize::from(bank % 2)],
                BankId(bank)
            ),
        )
    };
    let options = ClusterOptions {
        group_count: 1,
        bank_count: 4,
        positions_directory: Some(directory.join("positions")),
        callback_urls: (0..4).map(build_url).collect(),
        max_query_count: Some(u32::MAX),
        ..ClusterOptions::default()
    };
    let cluster = LocalCluster::create(&directory.join("cluster"), &options).unwrap();
    cluster
        .start(Launcher::new(BINARY), Duration::from_secs(120))
        .await
        .unwrap();

    for rate in [10, 20] {
        let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 6;
        let children = [0, 1].map(|index| {
            let arguments = format!(
                "--cluster cluster/cluster.json --seed 7 --rate {rate} --duration 2 --timeout-ms {LONG_TIMEOUT_MS} \
                 --start-at {start_at} --webhook-port {} --submitters {index},{} --part {index}.part",
                ports[index],
                index + 2
            );
            spawn_bench(directory, &arguments)
        });
        children.into_iter().for_each(wait_for_success);
        wait_for_success(spawn_bench(
            directory,
            "merge --report report.json 0.part 1.part",
        ));
        let report = read_clean_report(directory);
        assert_admitted_jobs_succeeded(&report);
        assert_eq!(
            report["ledger_totals"]["admitted_count"],
            report["admitted_count"]
        );
        assert_eq!(report["per_role"]["worker"]["measured_count"], 5);
    }
}

/// Runs checks with issued keys while `targets` of the second shard have the fault `action`, from 2 s to the end.
fn assert_issued_keys_avoid_the_shard(action: &str, targets: [String; 5]) {
    let faults = targets.map(|target| json!({"at_ms": 2000, "action": action, "target": target}));
    let options = "--shards 2 --issued-keys --consortium-wide";
    let report = run_bench_with_options(9, "6000", &faults, options);
    let seconds = report["per_second"].as_array().expect("it is a list");
    let sum_counts = |member| {
        seconds[5..]
            .iter()
            .map(|counts| get_count(counts, member))
            .sum::<u64>()
    };
    assert!(sum_counts("offered_count") > 0);
    assert_eq!(sum_counts("on_time_count"), sum_counts("offered_count"));
}

#[test]
fn issued_keys_avoid_a_paused_shard() {
    assert_issued_keys_avoid_the_shard(
        "pause",
        [0, 1, 2, 3, 4].map(|index| format!("ledger:1:{index}")),
    );
}

#[test]
fn issued_keys_avoid_a_shard_without_a_group() {
    assert_issued_keys_avoid_the_shard(
        "kill",
        [0, 1, 2, 3, 4].map(|index| format!("worker:1:{index}")),
    );
}

#[test]
fn joint_checks_refinances_and_races_get_right_verdicts_across_a_killed_agent_and_leader() {
    let faults = [
        build_fault(1500, "kill", "bank:bank-01", 1500),
        build_fault(4000, "kill", LEADER, 1000),
    ];
    let options = "--banks 6 --agents-per-bank 2 --rate 20 --duration 8 --timeout-ms 5000 --consortium-wide \
        --joint-percent 40 --refinance-percent 40 --hold-percent 40 --race-rate 5";
    let report = run_bench_on_two_groups(&faults, options);
    let approved_count = get_count(&report, "approved_count");
    assert!((1..get_count(&report, "on_time_count")).contains(&approved_count));
}
