//! P11: consortium-wide checks while one bank is silent, and later also under tolerated faults.

use std::sync::Arc;

use bulwark_messages::{heartbeat::Heartbeat, ledger_api::BankRequest};
use bulwark_simulation_runtime::{run_in_virtual_time, sleep_ms};
use bulwark_types::{
    ids::{BankId, JobId, NodeId},
    job::Job,
    testing::{BORROWER_ID, build_application},
    verdict::Verdict,
};
use futures::future::{join, join_all};
use rand::Rng;

use crate::{
    Summary,
    agents::Agent,
    faults::FaultInjector,
    scenario::{DEFAULT_TIMEOUT_MS, check_final_state, start_agents},
    world::World,
    world::workload::{TestJob, evaluate_plaintext},
};

const SILENT_BANK: BankId = BankId(8);
const LIVE_BANK: BankId = BankId(9);
const FAULT_PHASE_MS: u64 = 4000;
const JOB_COUNT: u64 = 20;

/// Runs the outage scenario of `seed`.
///
/// # Panics
/// If a promise is violated.
pub fn run_outage_seed(seed: u64) -> Summary {
    run_in_virtual_time(async {
        let world = Arc::new(World::new(seed));
        world.run_scenario(seed, run_phases(world.clone())).await
    })
}

async fn run_phases(world: Arc<World>) -> Summary {
    let agents = start_agents(&world);
    let live_agent = agents[0].clone_as_bank(LIVE_BANK);
    world.scheduler.spawn_task(None, async move {
        loop {
            let heartbeat = BankRequest::Heartbeat(Heartbeat::default());
            live_agent.request(heartbeat).await;
        }
    });
    let injector = FaultInjector::new(world.clone());
    let is_recovered = || (0..world.count_servers()).all(|process| injector.is_recovered(process));
    world.wait_until("the cluster boots", is_recovered).await;
    sleep_ms(DEFAULT_TIMEOUT_MS).await;
    agents[0].fetch_group_keys().await;

    let run_job = async |agent: &Agent, missing_bank| {
        let job = draw_consortium_job(&world, agent.bank, missing_bank);
        (agent.clone().run_test_job(job, DEFAULT_TIMEOUT_MS, true)).await
    };
    assert!(
        !run_job(&agents[0], Some(LIVE_BANK)).await,
        "P11: a job was admitted without {LIVE_BANK}, which answers"
    );
    assert!(
        run_job(&agents[0], Some(SILENT_BANK)).await,
        "liveness: a job without the silent {SILENT_BANK} was refused"
    );
    let submit_later = async |index| {
        sleep_ms(index * FAULT_PHASE_MS / JOB_COUNT).await;
        let missing_bank = world.random.draw_bool(0.7).then_some(SILENT_BANK);
        run_job(&agents[index as usize % agents.len()], missing_bank).await
    };
    let jobs = join_all((0..JOB_COUNT).map(submit_later));
    join(injector.inject_tolerated_faults(FAULT_PHASE_MS), jobs).await;
    (world.wait_until("every process recovers", is_recovered)).await;
    check_final_state(&world, &agents).await
}

/// Returns a job that asks every bank. Most pass all tests without `missing_bank`.
fn draw_consortium_job(world: &World, submitter: BankId, missing_bank: Option<BankId>) -> TestJob {
    let (random, topology, policy) = (&world.random, &world.topology, &world.policy);
    let draw_amounts = |limits: [u64; 3]| limits.map(|limit| random.draw_in(0..=limit));
    let amounts = draw_amounts([1_500_000, 5_000_000, 100_000]);
    let banks = (topology.banks.keys().copied()).filter(|&bank| Some(bank) != missing_bank);
    let draw_position = |bank| (bank, draw_amounts([2_000_000, 500_000, 12_000]));
    let (banks, positions): (Vec<_>, Vec<_>) = banks.map(draw_position).unzip();
    let verdict = evaluate_plaintext(&policy.rules, amounts, &positions);

    let (rng, mut cluster) = (&mut *random.lock_rng(), world.cluster.lock());
    let deadline = world.get_true_time().add_ms(DEFAULT_TIMEOUT_MS);
    let bank_count = topology.banks.len() as u16;
    let mut header = cluster.build_header(JobId(rng.random()), policy, deadline, bank_count);
    header.submitter = submitter;
    let secret = cluster.secrets[&NodeId::Agent(submitter.into())].clone();
    let application = build_application(&amounts);
    let mut subject = (secret.derive_request_key(&header)).build_subject(
        policy.get_id(),
        BORROWER_ID,
        &application,
        &header.candidates,
    );
    subject.consortium_wide = true;
    header.subject = Some(subject);
    let seal_position = |(bank, &position)| {
        let sealer = cluster.sealers.get_mut(bank).expect("the bank exists");
        (sealer.seal_position(topology, &header, position, |_| None, rng))
            .expect("the candidates exist")
    };
    let contributions = banks.iter().zip(&positions).map(seal_position).collect();
    header.set_missing_contributors(Vec::from_iter(missing_bank));
    let sealer = cluster
        .sealers
        .get_mut(&submitter)
        .expect("the bank exists");
    let application =
        (sealer.seal_application(topology, &header, &application, &secret, |_| None, rng))
            .expect("the candidates exist");
    TestJob {
        verdict_key: secret.derive_verdict_key(&header),
        expected_verdict: Verdict {
            approved: verdict.approved && missing_bank.is_none(),
            complete: Some(missing_bank.is_none()),
            ..verdict
        },
        defect: None,
        job: Arc::new(Job {
            block_count: policy.count_blocks(),
            header,
            application,
            contributions,
        }),
    }
}
