//! Runs the binary, and starts as many clusters at a time as the machine has cores for.

pub mod authority;
pub mod desk;
pub mod load;
pub mod paused_workers;
pub mod recovery;
pub mod up;
pub mod webhook;

use std::{
    ops::Deref,
    path::Path,
    process::Output,
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use bulwark_deploy::{ClusterOptions, Launcher, LocalCluster, build_http_client};
use bulwark_types::ids::NodeId;
use tempfile::TempDir;
use tokio::{
    process::Command,
    sync::{Semaphore, SemaphorePermit},
};

use self::desk::Desk;

pub const BINARY: &str = env!("CARGO_BIN_EXE_bulwark");
pub const CSV_HEADER: &str =
    "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents\n";
/// The query budget of `build_small_options`.
pub const QUERY_COUNT: usize = 5;
/// Bounds every wait. No test asserts that anything is fast.
pub const TIMEOUT: Duration = Duration::from_secs(90);

const CORES_PER_CLUSTER: usize = 10;

static MACHINE: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(count_cluster_permits()));

fn count_cluster_permits() -> usize {
    (thread::available_parallelism().unwrap().get() / CORES_PER_CLUSTER).max(1)
}

/// A temporary directory, and the right to run a cluster, so that tests do not overload each other.
pub struct Workspace {
    directory: TempDir,
    _machine: SemaphorePermit<'static>,
}

impl Workspace {
    pub async fn acquire() -> Self {
        Self::acquire_permits(1).await
    }

    /// For a test whose jobs have short deadlines: no other cluster runs meanwhile.
    pub async fn acquire_exclusively() -> Self {
        Self::acquire_permits(count_cluster_permits() as u32).await
    }

    async fn acquire_permits(count: u32) -> Self {
        Self {
            _machine: MACHINE.acquire_many(count).await.unwrap(),
            directory: tempfile::tempdir().unwrap(),
        }
    }

    /// Creates a cluster in `cluster/`, starts it with debug logs and waits until it is ready.
    pub async fn start_cluster(&self, options: ClusterOptions) -> LocalCluster {
        let environment = vec![("BULWARK_LOG".into(), "debug,openraft=info".into())];
        let cluster = LocalCluster::create(&self.join("cluster"), &options).unwrap();
        let mut launcher = Launcher::new(BINARY);
        for (node, _) in cluster.get_topology().list_endpoints() {
            launcher.environments.insert(node, environment.clone());
        }
        cluster.start(launcher, TIMEOUT).await.unwrap();
        cluster
    }
}

impl Deref for Workspace {
    type Target = Path;

    fn deref(&self) -> &Path {
        self.directory.path()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        let panic_line = find_panic_line(self);
        if thread::panicking() || panic_line.is_some() {
            eprintln!("the cluster's logs are in {}", self.display());
            self.directory.disable_cleanup(true);
        }
        match panic_line {
            Some(line) if thread::panicking() => eprintln!("a process has panicked: {line}"),
            Some(line) => panic!("a process has panicked: {line}"),
            None => {}
        }
    }
}

/// Returns a panic from the log of any process under `directory`.
fn find_panic_line(directory: &Path) -> Option<String> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let mut logs =
        entries.filter(|entry| entry.file_name() == "node.log" && entry.file_type().is_file());
    logs.find_map(|entry| {
        let bytes = std::fs::read(entry.path()).ok()?;
        let text = String::from_utf8_lossy(&bytes);
        let line = text
            .lines()
            .find(|line| line.contains(r#""target":"panic""#))?;
        Some(format!("{}: {line}", entry.path().display()))
    })
}

/// Returns the options of a cluster with two groups and three agents.
pub fn build_small_options() -> ClusterOptions {
    ClusterOptions {
        bank_count: 3,
        max_query_count: Some(QUERY_COUNT as u32),
        ..ClusterOptions::default()
    }
}

pub fn connect_desk(cluster: &LocalCluster) -> Desk {
    Desk::new(&cluster.get_manifest().banks[0])
}

pub fn parse_node(name: &str) -> NodeId {
    name.parse().unwrap()
}

/// Returns the command `bulwark ARGUMENTS` in `directory`. Spaces separate the arguments.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command
        .args(arguments.split_whitespace())
        .current_dir(directory)
        .kill_on_drop(true);
    command
}

pub async fn run_command(directory: &Path, arguments: &str) -> Output {
    let output = build_command(directory, arguments).output();
    tokio::time::timeout(TIMEOUT, output)
        .await
        .expect(arguments)
        .unwrap()
}

/// Runs `bulwark ARGUMENTS`, which must succeed, and returns its standard output.
pub async fn run_successfully(directory: &Path, arguments: &str) -> String {
    let output = run_command(directory, arguments).await;
    assert!(
        output.status.success(),
        "{arguments}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

/// Runs `bulwark ARGUMENTS`, which must exit with 1 and an error that has all `expected_parts`.
pub async fn assert_refused(directory: &Path, arguments: &str, expected_parts: &[&str]) {
    let output = run_command(directory, arguments).await;
    let error = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{arguments}: {error}");
    for part in expected_parts {
        assert!(
            error.contains(part),
            "{arguments}: expected {part:?} in {error:?}"
        );
    }
}

pub async fn wait_until(description: &str, mut is_done: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done().await {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub fn build_client() -> reqwest::Client {
    build_http_client()
        .tls_certs_only([])
        .timeout(TIMEOUT)
        .build()
        .unwrap()
}

/// Returns the answer of `/readyz`, or `None` if the process does not listen.
pub async fn fetch_readiness(admin_url: &str) -> Option<bool> {
    let response = build_client()
        .get(format!("{admin_url}/readyz"))
        .send()
        .await;
    Some(response.ok()?.status().is_success())
}

/// Returns the sum of all series of the metric `name`.
pub async fn fetch_metric(cluster: &LocalCluster, node: NodeId, name: &str) -> f64 {
    let url = cluster.get_process(node).unwrap().admin_url + "/metrics";
    let text = build_client()
        .get(url)
        .send()
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    let series = text
        .lines()
        .filter(|line| line.split([' ', '{']).next() == Some(name));
    series
        .map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap())
        .sum()
}

/// Waits until `/readyz` has `expected_text`.
pub async fn wait_for_fault(admin_url: &str, expected_text: &str) {
    wait_until(
        &format!("/readyz has {expected_text:?}"),
        async || match build_client()
            .get(format!("{admin_url}/readyz"))
            .send()
            .await
        {
            Ok(response) => response.text().await.unwrap().contains(expected_text),
            Err(_) => false,
        },
    )
    .await;
}
