//! Measures the cryptography of batches of checks of 60 banks under the default policy, in one thread.
//! Every verdict is checked. Each figure is the median of its repetitions, in microseconds.
//!
//! Usage: `sealing_cost [--records] [--avx2] [ROW_COUNT...]`

use std::{
    array,
    collections::BTreeMap,
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use bulwark_mpc::{
    preprocessing::{BlockBatch, DEFAULT_BATCH_BLOCK_COUNT},
    testing::{LocalCommittee, disable_avx512},
};
use bulwark_sealing::{
    BorrowerCipher, RowState,
    testing::{TestCheck, TestCluster, TestMember, build_request},
};
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE,
    batch::{BatchLease, HashedInput, RowSet},
    ids::{BankId, EpochId, GroupId, JobId, NodeId},
    job::Outcome,
    policy::{Policy, PolicyFile, PolicySet},
    testing::BORROWER_ID,
    time::Timestamp,
    wire,
};
use rand::Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: usize = 60;
const GROUP: GroupId = GroupId(0);
const APPLICATION: [u64; 4] = [650_000, 2_500_000, 48_000, 0];
const POSITION: [u64; 3] = [300_000, 10_000, 2000];
/// As many as a member's pool has, so that blocks come from memory and not from a cache. Leases reuse them.
const POOL_BATCH_COUNT: usize = 40;
const RUN_DURATION: Duration = Duration::from_millis(700);

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// The samples of each figure.
#[derive(Default)]
struct Samples(BTreeMap<String, Vec<f64>>);

impl Samples {
    fn add_sample(&mut self, name: &str, value: f64) {
        self.0.entry(name.into()).or_default().push(value);
    }

    /// Records the time of `step`, divided by `count`.
    fn time_step<T>(&mut self, name: &str, count: usize, step: impl FnOnce() -> T) -> T {
        let (start, result) = (Instant::now(), step());
        self.add_sample(name, start.elapsed().as_secs_f64() * 1e6 / count as f64);
        result
    }
}

struct Benchmark {
    policy: Policy,
    cluster: TestCluster,
    members: [TestMember; GROUP_SIZE],
    cipher: BorrowerCipher,
    pool: Vec<[Arc<BlockBatch>; GROUP_SIZE]>,
    samples: Samples,
}

impl Benchmark {
    fn measure_batch(&mut self, row_count: usize) -> Result {
        let rng = &mut rand::rng();
        let checks = Vec::from_iter((0..row_count).map(|index| TestCheck {
            job_id: JobId(rng.random()),
            submitter: BankId(index as u16 % 20),
            deadline: Timestamp(1_800_000_000_000),
            application: APPLICATION,
            positions: Vec::from_iter((0..BANK_COUNT as u16).map(|bank| (BankId(bank), POSITION))),
            is_consortium_wide: true,
        }));
        let (lease, inputs) =
            (self.cluster).seal_batch(GROUP, &self.policy, &checks, EpochId::default(), 0, rng);
        self.measure_agent(&lease)?;
        self.measure_members(&lease.into(), &inputs)
    }

    /// Times bank 0 as the submitter of row 0, and as a contributor to all rows.
    fn measure_agent(&mut self, lease: &BatchLease) -> Result {
        let Self {
            cluster,
            cipher,
            samples,
            ..
        } = self;
        let (header, topology, rng) = (&lease.header, &cluster.topology, &mut rand::rng());
        let (row_count, table_id) = (header.rows.len(), cluster.table_ids.get(&GROUP).copied());
        let job_header = lease.build_job_header(0).ok_or("row 0 is malformed")?;
        let ids = [BORROWER_ID.to_owned()];
        let (borrower, keys) = samples.time_step("submitter: encrypt a borrower", 1, || {
            cipher.encrypt_borrowers(topology, &job_header, &ids, None, rng)
        });
        samples.time_step("contributor: decrypt a borrower", row_count, || {
            (0..row_count).try_for_each(|_| {
                (cipher.decrypt_borrowers(topology, header, &header.rows[0], &borrower, &keys[0]))
                    .map(drop)
            })
        })?;
        let sealer = cluster.sealers.get_mut(&BankId(0)).ok_or("no bank 0")?;
        let positions = vec![Some(POSITION); row_count];
        let input = samples.time_step("contributor: seal a position", row_count, || {
            sealer.seal_positions(topology, header, table_id, &positions, rng)
        })?;
        let length = input.get_input().0.len() as f64 / row_count as f64;
        samples.add_sample("contributor: bytes of a position", length);
        let secret = &cluster.secrets[&NodeId::Agent(BankId(0).into())];
        let (header, applications) = (
            header.select_rows(RowSet(1)),
            [Some(build_request(&APPLICATION))],
        );
        samples.time_step("submitter: seal a lone application", 1, || {
            sealer.seal_applications(topology, &header, table_id, &applications, secret, rng)
        })?;
        Ok(())
    }

    fn measure_members(&mut self, lease: &Arc<BatchLease>, inputs: &[HashedInput]) -> Result {
        let Self {
            cluster,
            members,
            pool,
            samples,
            ..
        } = self;
        let batch_count = (lease.blocks.end as usize).div_ceil(DEFAULT_BATCH_BLOCK_COUNT);
        pool.rotate_left(batch_count);
        let (start, count) = (Instant::now(), GROUP_QUORUM * lease.rows.len());
        let mut evaluations: [_; GROUP_QUORUM] =
            samples.time_step("member, for a row: check the lease", count, || {
                array::from_fn(|member| {
                    let batches = pool[..batch_count]
                        .iter()
                        .map(|batch| batch[member].clone());
                    members[member].start_evaluation(lease, batches.collect())
                })
            });
        samples.time_step("member, for a row: hash and unseal", count, || {
            for (member, evaluation) in members.iter_mut().zip(&mut evaluations) {
                let inputs = inputs
                    .iter()
                    .map(|input| HashedInput::new(input.get_input().clone()));
                member.read_inputs(evaluation, &Vec::from_iter(inputs));
                evaluation.admit_rows(lease.rows);
                evaluation.start_plan(lease.member_mask, lease.rows);
            }
        });
        let (mut frames, mut byte_count) = (Vec::<(u8, u8, bytes::Bytes)>::new(), 0);
        for hop in 0.. {
            samples.time_step(
                &format!("member, for a row: hop {hop}"),
                count,
                || -> Result {
                    let received_frames = std::mem::take(&mut frames);
                    for (member, evaluation) in (0..).zip(&mut evaluations) {
                        for (sender, _, frame) in
                            received_frames.iter().filter(|frame| frame.1 == member)
                        {
                            evaluation.handle_message(*sender, wire::decode(frame)?);
                            byte_count += frame.len();
                        }
                        for (peer, message) in evaluation.poll_messages() {
                            frames.push((member, peer, wire::encode(&message)));
                        }
                    }
                    Ok(())
                },
            )?;
            if frames.is_empty() {
                break;
            }
        }
        let states = Vec::from_iter(
            lease
                .rows
                .iter()
                .map(|row| evaluations[0].get_row_state(row)),
        );
        drop(evaluations);
        let total_time = start.elapsed().as_secs_f64() * 1e6 / count as f64;
        samples.add_sample("member, for a row: in all", total_time);
        samples.add_sample(
            "member, for a row: kB sent",
            byte_count as f64 / count as f64 / 1e3,
        );

        for ((row, facts), state) in lease
            .header
            .rows
            .iter()
            .zip(&lease.applications)
            .zip(states)
        {
            let RowState::Finished(Outcome::Succeeded {
                masked_verdict,
                mask_commitment,
            }) = state
            else {
                return Err(format!("a row is {state:?}").into());
            };
            let secret = cluster.secrets[&NodeId::Agent(row.submitter.into())].get_row_secret(row);
            let key = secret.derive_verdict_key(facts.verdict_nonce);
            assert!(
                key.unmask_verdict(GROUP, 0, masked_verdict, mask_commitment, Some(true))?
                    .approved
            );
        }
        Ok(())
    }
}

fn main() -> Result {
    let (rng, policy) = (&mut rand::rng(), Policy::new(PolicyFile::default())?);
    let mut policies = PolicySet::default();
    policies.insert(policy.clone())?;
    let mut cluster = TestCluster::new(BANK_COUNT as u16, 1, rng);
    let mut committee = LocalCommittee::new(1, DEFAULT_BATCH_BLOCK_COUNT);
    let mut benchmark = Benchmark {
        policy,
        members: cluster.build_members(GROUP, &policies.into(), rng),
        cipher: BorrowerCipher::new(
            BankId(0),
            &cluster.secrets[&NodeId::Agent(BankId(0).into())],
        ),
        cluster,
        pool: Vec::from_iter((0..POOL_BATCH_COUNT).map(|_| committee.generate_batch())),
        samples: Samples::default(),
    };
    let mut row_counts = Vec::new();
    for argument in std::env::args().skip(1) {
        match argument.as_str() {
            "--records" => benchmark.cluster.table_ids.clear(),
            "--avx2" => disable_avx512(),
            row_count => row_counts.push(row_count.parse()?),
        }
    }
    if row_counts.is_empty() {
        row_counts = vec![1, 4, 24, 64];
    }
    let mut lines = BTreeMap::<String, String>::new();
    for row_count in row_counts {
        let start = Instant::now();
        while start.elapsed() < RUN_DURATION {
            benchmark.measure_batch(row_count)?;
        }
        *lines.entry("Rows".into()).or_default() += &format!("{row_count:9}");
        for (name, mut values) in std::mem::take(&mut benchmark.samples.0) {
            values.sort_by(f64::total_cmp);
            *lines.entry(name).or_default() += &format!("{:9.2}", values[values.len() / 2]);
        }
    }
    for (name, figures) in lines {
        println!("{name:36}{figures}");
    }
    Ok(())
}
