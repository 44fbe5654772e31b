//! The network faults, applied to a child process that exchanges data with the test on loopback.
//! Durations have only lower bounds, so a loaded host cannot fail a test.

use std::{
    env,
    time::{Duration, Instant},
};

use futures::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    process::{Child, Command},
    time::timeout,
};

use super::*;

const ADDRESS_VARIABLE: &str = "BULWARK_SHIM_TEST_ADDRESS";
const CONNECTION_COUNT: usize = 2;
const TIMEOUT: Duration = Duration::from_secs(60);

/// The child process. On each connection it reads a length and then the rest of the input, and
/// sends that many bytes in small writes.
#[tokio::test]
#[ignore = "the other tests run it as their child process"]
async fn run_child() {
    let Ok(address) = env::var(ADDRESS_VARIABLE) else {
        return;
    };
    join_all((0..CONNECTION_COUNT).map(|_| async {
        let mut stream = TcpStream::connect(&address).await.unwrap();
        let length = stream.read_u32().await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.unwrap();
        for chunk in build_payload(length).chunks(5_000) {
            stream.write_all(chunk).await.unwrap();
        }
        stream.shutdown().await.unwrap();
    }))
    .await;
    std::future::pending().await
}

fn build_payload(length: u32) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

struct Fixture {
    control: ShimControl,
    listener: TcpListener,
    _child: Child,
    _directory: tempfile::TempDir,
}

impl Fixture {
    async fn start(state: ShimState) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let library_path = install_library(directory.path()).unwrap();
        let node = "worker:0:0".parse().unwrap();
        let control = ShimControl::create(&library_path, node, [0; 3]).unwrap();
        control.write_state(&state).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let child = Command::new(env::current_exe().unwrap())
            .args(["--ignored", "network_tests::run_child"])
            .envs(control.environment.clone())
            .env(ADDRESS_VARIABLE, listener.local_addr().unwrap().to_string())
            .stdout(std::process::Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        Self {
            control,
            listener,
            _child: child,
            _directory: directory,
        }
    }

    /// Transfers the lengths on each connection, calls `handle_first_byte` when output starts to
    /// arrive, checks the output, and returns the duration.
    async fn exchange_data(
        &self,
        input_length: u32,
        output_length: u32,
        handle_first_byte: impl Fn(),
    ) -> Duration {
        let started_at = Instant::now();
        let exchanges = join_all((0..CONNECTION_COUNT).map(|_| async {
            let (mut stream, _) = self.listener.accept().await.unwrap();
            stream.write_u32(output_length).await.unwrap();
            stream
                .write_all(&build_payload(input_length))
                .await
                .unwrap();
            stream.shutdown().await.unwrap();
            let mut output = vec![stream.read_u8().await.unwrap()];
            handle_first_byte();
            stream.read_to_end(&mut output).await.unwrap();
            assert!(output == build_payload(output_length));
        }));
        timeout(TIMEOUT, exchanges).await.unwrap();
        started_at.elapsed()
    }
}

fn build_delay(network_delay_ms: i64) -> ShimState {
    ShimState {
        network_delay_ms,
        ..ShimState::default()
    }
}

/// If each of the 2,000 writes blocked for the delay, the exchange would exceed `TIMEOUT`.
#[tokio::test]
async fn delayed_writes_are_pipelined() {
    let fixture = Fixture::start(build_delay(400)).await;
    let duration = fixture.exchange_data(0, 5_000_000, || {}).await;
    assert!(duration >= Duration::from_millis(400), "{duration:?}");
}

#[tokio::test]
async fn data_stays_in_order_when_a_delay_ends() {
    let fixture = Fixture::start(build_delay(200)).await;
    let end_fault = || fixture.control.write_state(&ShimState::default()).unwrap();
    fixture.exchange_data(0, 12_000_000, end_fault).await;
}

#[tokio::test]
async fn a_limit_applies_to_the_sum_of_all_connections_in_each_direction() {
    for (input_length, output_length) in [(500_000, 1), (0, 500_000)] {
        let fixture = Fixture::start(ShimState {
            mbit_per_second: Some(16.0),
            ..ShimState::default()
        })
        .await;
        let duration = (fixture.exchange_data(input_length, output_length, || {})).await;
        assert!(duration >= Duration::from_millis(480), "{duration:?}");
    }
}
