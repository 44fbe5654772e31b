//! Fuzzing of the decoders and of the handlers behind them, with corrupted copies of real messages.
//!
//! No promise is checked: the protocols assume semi-honest workers. A run fails if a process panics
//! or loops.

use std::sync::Arc;

use bulwark_messages::batch_api::CheckSubmission;
use bulwark_messages::ledger_api::{BankRequest, CallbackId, JobScan, LedgerRequest};
use bulwark_simulation_runtime::{corrupt_bytes, run_in_virtual_time, sleep_ms};
use bulwark_types::{
    ids::{BankId, NodeId},
    time::Timestamp,
};
use serde::de::DeserializeOwned;

use crate::{world::World, world::ledger_client::LedgerClient};

const CORRUPTION_PROBABILITY: f64 = 0.2;
const JOB_COUNT: usize = 40;

impl World {
    /// While fuzzing, sometimes returns a corrupted copy of the message `bytes` that still decodes.
    pub fn corrupt_message<T: DeserializeOwned>(&self, bytes: &[u8]) -> Option<T> {
        (self.is_fuzzing && self.random.draw_bool(CORRUPTION_PROBABILITY)).then_some(())?;
        let message = bulwark_types::wire::decode(&corrupt_bytes(&self.random, bytes)).ok()?;
        self.conditions.lock().corrupted_count += 1;
        Some(message)
    }
}

/// Runs a shard whose workers and replicas also receive corrupted messages, and returns their number.
///
/// # Panics
/// If a worker or a replica does.
pub fn fuzz_seed(seed: u64) -> u64 {
    run_in_virtual_time(async {
        let world = Arc::new(World {
            is_fuzzing: true,
            ..World::new(seed)
        });
        world.run_scenario(seed, send_requests(world.clone())).await;
        world.conditions.lock().corrupted_count
    })
}

/// Returns a valid submission, for the corpus of a decoder's fuzzer.
pub fn build_sample_check() -> Arc<CheckSubmission> {
    run_in_virtual_time(async { World::new(0).draw_job(BankId(0), 3000, None).submission })
}

async fn send_requests(world: Arc<World>) {
    let bank = BankId(0);
    let client = LedgerClient {
        records: bulwark_transport::RecordStore::new(world.first_record.clone()),
        world: world.clone(),
        node: NodeId::Agent(bank.into()),
        process: world.count_servers(),
    };
    for _ in 0..JOB_COUNT {
        let submission = world.draw_job(bank, 3000, None).submission;
        let job_id = submission.header.job_id;
        client.submit_check(&submission, 0, 100).await;
        for request in [
            BankRequest::Heartbeat(Default::default()),
            BankRequest::SubmitCheck(submission),
            BankRequest::FindSubmission {
                submission_id: job_id,
                route_revision: 0,
            },
            BankRequest::GetJob {
                job_id,
                wait_ms: 50,
            },
            BankRequest::Redeliver(job_id),
            bulwark_ledger::testing::build_callback_poll(1, 8, 0),
            BankRequest::AcknowledgeCallbacks(Vec::from_iter((1..=2).map(|sequence| CallbackId {
                sequence,
                enqueued_at: Timestamp(1),
            }))),
            BankRequest::ScanJobs(JobScan {
                reference_digest: None,
                after_sequence: 1,
                decided_from: Timestamp(0),
                max_count: 8,
            }),
            BankRequest::GetDirectory,
        ] {
            client
                .request(LedgerRequest::Bank(Default::default(), request), 100)
                .await;
        }
        sleep_ms(50).await;
    }
}
