//! Measures triple generation by one group: five threads, linked by mutual TLS on loopback.
//!
//! Usage: `triple_rate [BATCH_COUNT]`. Each seat keeps its last batches, and loan checks on those
//! verify the result.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Instant;
use std::{array, thread};

use bulwark_mpc::field::Fp;
use bulwark_mpc::preprocessing::{
    BlockBatch, DEFAULT_BATCH_BLOCK_COUNT, Generator, GeneratorConfig, SEAT_COUNT,
};
use bulwark_mpc::shamir::get_member_point;
use bulwark_mpc::testing::{finish_evaluation, start_evaluators};
use bulwark_mpc::{BLOCK_TRIPLE_COUNT, Outcome};
use bulwark_programs::loan;
use bulwark_programs::testing::share_loan_inputs;
use bulwark_sealing::testing::TestCluster;
use bulwark_transport::Channel;
use bulwark_transport::testing::TestNetwork;
use bulwark_types::ids::{GroupId, NodeId, WorkerId};
use tokio::sync::Barrier;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The number of batches in flight: each seat is the king of one.
const WINDOW_LENGTH: u64 = 5;

type Batches = BTreeMap<u64, Arc<BlockBatch>>;
type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

fn get_node(seat: usize) -> NodeId {
    NodeId::Worker(WorkerId {
        group: GroupId(0),
        member: seat as u8,
    })
}

#[tokio::main(flavor = "current_thread")]
async fn run_seat(
    seat: usize,
    batch_count: u64,
    links: &TestNetwork,
    barrier: &Barrier,
) -> Result<Batches> {
    let (network, mut inbox) = links.start_node(get_node(seat));
    let config = GeneratorConfig {
        seat,
        points: array::from_fn(get_member_point),
        is_light: [false; 5],
        batch_block_count: DEFAULT_BATCH_BLOCK_COUNT,
    };
    let mut generator = Generator::new(config, &mut rand::rng())?;
    let (mut started_count, mut finished_count, mut batches) = (0, 0, Batches::new());
    loop {
        while let Some((index, batch)) = generator.poll_batch() {
            finished_count += 1;
            batches.insert(index, Arc::new(batch));
            if batches.len() > SEAT_COUNT {
                batches.pop_first();
            }
        }
        while started_count < batch_count.min(finished_count + WINDOW_LENGTH) {
            generator.start_batch(started_count)?;
            started_count += 1;
        }
        while let Some((recipient, message)) = generator.poll_message() {
            network.send(get_node(recipient), Channel::WorkerBulk, message)?;
        }
        if finished_count == batch_count {
            // The links stay open until every seat has its last message.
            barrier.wait().await;
            return Ok(batches);
        }
        // Let the links write before the next message occupies this thread.
        tokio::task::yield_now().await;
        let incoming = inbox.recv().await.ok_or("the network closed")?;
        let sender = (0..SEAT_COUNT)
            .find(|seat| get_node(*seat) == incoming.from)
            .ok_or("unknown sender")?;
        generator.handle_message(sender, incoming.payload)?;
    }
}

fn verify_batches(seat_batches: &[Batches]) {
    let circuit = Arc::new(loan::build_row_circuit(&loan::build_default_policy()));
    let inputs = [650_000, 2_500_000, 48_000, 0, 1000, 18_000_000, 0, 120_000].map(Fp::new);
    for index in seat_batches[0].keys() {
        let batch = array::from_fn(|seat| Arc::clone(&seat_batches[seat][index]));
        let mut evaluators = start_evaluators(
            &circuit,
            &share_loan_inputs(&inputs, &mut rand::rng()),
            &[batch],
            0,
        );
        assert_eq!(
            finish_evaluation(&mut evaluators, [0, 2, 4]),
            Outcome::Valid(vec![Fp::new(1007)])
        );
    }
}

fn main() -> Result<()> {
    let batch_count = std::env::args()
        .nth(1)
        .map_or(Ok(2000), |argument| argument.parse())?;
    let links = &TestNetwork::new(TestCluster::new(5, 1, &mut rand::rng()).topology);
    let barrier = &Barrier::new(SEAT_COUNT);
    let (start, cpu_start) = (Instant::now(), cpu_time::ProcessTime::now());
    let seat_batches = thread::scope(|scope| {
        let threads: [_; SEAT_COUNT] = array::from_fn(|seat| {
            scope.spawn(move || {
                run_seat(seat, batch_count, links, barrier).unwrap_or_else(|error| {
                    // The other seats would wait for this one forever.
                    eprintln!("seat {seat} failed: {error}");
                    std::process::exit(1)
                })
            })
        });
        threads.map(|thread| thread.join().expect("the seat does not panic"))
    });
    let (seconds, cpu_seconds) = (
        start.elapsed().as_secs_f64(),
        cpu_start.elapsed().as_secs_f64(),
    );
    verify_batches(&seat_batches);

    let triple_count = (batch_count * DEFAULT_BATCH_BLOCK_COUNT as u64 * BLOCK_TRIPLE_COUNT) as f64;
    println!(
        "{:.1} M triples/s, {:.1} M per CPU-second, {:.2} CPU-ms per 50,000",
        triple_count / seconds / 1e6,
        triple_count / cpu_seconds / 1e6,
        cpu_seconds * 1e3 * 50_000.0 / triple_count,
    );
    Ok(())
}
