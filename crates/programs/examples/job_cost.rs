//! Measures the arithmetic and the traffic of one loan check, with all five parties in one thread.
//!
//! Usage: `job_cost [--avx2] [BATCH_BLOCK_COUNT] [SCENARIO_COUNT]`. `--avx2` disables the AVX-512 kernels.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bulwark_mpc::Outcome;
use bulwark_mpc::field::{Fp, count_encoded_bytes};
use bulwark_mpc::preprocessing::{BlockBatch, DEFAULT_BATCH_BLOCK_COUNT};
use bulwark_mpc::testing::{LocalCommittee, disable_avx512, finish_evaluation, start_evaluators};
use bulwark_programs::loan;
use bulwark_programs::testing::share_loan_inputs;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const JOB_COUNT: usize = 1000;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1).peekable();
    if arguments.next_if_eq("--avx2").is_some() {
        disable_avx512();
    }
    let mut arguments = arguments.map(|argument| argument.parse::<usize>());
    let batch_block_count = arguments
        .next()
        .transpose()?
        .unwrap_or(DEFAULT_BATCH_BLOCK_COUNT);
    let mut policy = loan::build_default_policy();
    if let Some(scenario_count) = arguments.next().transpose()? {
        policy.scenarios = policy
            .scenarios
            .iter()
            .cycle()
            .take(scenario_count)
            .copied()
            .collect();
        policy.min_passed_scenarios = u32::try_from(scenario_count / 2)?;
    }
    let circuit = Arc::new(loan::build_row_circuit(&policy));
    let block_count = circuit.get_block_count() as usize;
    let inputs = [650_000, 2_500_000, 48_000, 0, 1000, 18_000_000, 0, 120_000].map(Fp::new);

    let mut committee = LocalCommittee::new(1, batch_block_count);
    let (mut batches, mut offset) = (Vec::<[Arc<BlockBatch>; 5]>::new(), 0);
    let (mut generation_time, mut online_time) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..JOB_COUNT {
        let input_shares = share_loan_inputs(&inputs, &mut rand::rng());
        let start = Instant::now();
        for shares in batches.drain(..offset / batch_block_count) {
            for (generator, batch) in committee.generators.iter_mut().zip(shares) {
                generator.recycle_batch(Arc::into_inner(batch).ok_or("the batch is in use")?);
            }
        }
        offset %= batch_block_count;
        while batches.len() * batch_block_count < offset + block_count {
            batches.push(committee.generate_batch());
        }
        generation_time += start.elapsed();

        let start = Instant::now();
        let mut evaluators = start_evaluators(&circuit, &input_shares, &batches, offset);
        let outcome = finish_evaluation(&mut evaluators, [0, 1, 2]);
        drop(evaluators);
        online_time += start.elapsed();
        assert_eq!(outcome, Outcome::Valid(vec![Fp::new(1007)]));
        offset += block_count;
    }

    let round_count = circuit.get_round_count();
    let opening_length: usize = (0..round_count)
        .map(|round| count_encoded_bytes(circuit.get_opening_count(round)))
        .sum();
    let get_milliseconds = |time: Duration| time.as_secs_f64() * 1e3 / JOB_COUNT as f64;
    println!(
        "per job: {} scenarios, {} triples",
        policy.scenarios.len(),
        circuit.get_triple_count()
    );
    println!(
        "generation: {:.3} ms, {} bytes, {:.1} messages",
        get_milliseconds(generation_time),
        committee.byte_count / JOB_COUNT,
        committee.message_count as f64 / JOB_COUNT as f64,
    );
    // Each of three members sends its shares to the other two.
    println!(
        "online: {:.3} ms, {} bytes, {round_count} rounds",
        get_milliseconds(online_time),
        6 * opening_length,
    );
    Ok(())
}
