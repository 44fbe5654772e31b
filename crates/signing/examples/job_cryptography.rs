//! Times the sealing, signing and encoding steps of one job with five contributors.

use std::{error::Error, hint::black_box, time::Instant};

use bulwark_sealing::{Unsealer, testing::TestCluster};
use bulwark_signing::{SigningSession, testing::generate_key_shares};
use bulwark_types::{
    ids::{Digest, GroupId, JobId, NodeId, WorkerId},
    job::{Job, JobHeader, Outcome},
    keys::is_valid_signature,
    policy::{Policy, PolicyFile},
    receipt::build_signing_input,
    time::Timestamp,
    wire,
};

const BATCH_COUNT: usize = 20;
const BATCH_LENGTH: usize = 50;

/// Prints the mean of the fastest batch, which other load on the machine disturbs least.
fn time_step<T>(name: &str, mut run_step: impl FnMut() -> T) -> T {
    let time_batch = |_| {
        let start = Instant::now();
        (0..BATCH_LENGTH).for_each(|_| drop(black_box(run_step())));
        start.elapsed().as_secs_f64() * 1e6 / BATCH_LENGTH as f64
    };
    println!(
        "{:8.2} µs  {name}",
        (0..BATCH_COUNT).map(time_batch).fold(f64::MAX, f64::min)
    );
    run_step()
}

fn main() -> Result<(), Box<dyn Error>> {
    let rng = &mut rand::rng();
    let mut cluster = TestCluster::new(10, 2, rng);
    let [exchanges, _] = [0, 1].map(|group| cluster.exchange_seeds(GroupId(group), rng));
    let tables = exchanges[0].get_tables();
    let policy = Policy::new(PolicyFile::default())?;
    let header = cluster.build_header(JobId([1; 16]), &policy, Timestamp(0), 5);
    let job = time_step("seal the application and five positions", || {
        cluster.seal_job(header.clone(), &policy, [1; 3], &[[1; 3]; 5], rng)
    })?;
    let sealer = (cluster.sealers.values_mut().next()).ok_or("the cluster has no bank")?;
    time_step("seal one position", || {
        let get_table_id = |group| cluster.table_ids.get(&group).copied();
        sealer.seal_position(&cluster.topology, &header, [1; 3], get_table_id, rng)
    })?;
    time_step("seal one position, with its seeds", || {
        sealer.seal_position(&cluster.topology, &header, [1; 3], |_| None, rng)
    })?;
    let encoded_job = wire::encode(&job);
    println!("{:8} B   the encoded job", encoded_job.len());
    let worker = WorkerId {
        group: GroupId(0),
        member: 0,
    };
    let secret = &cluster.secrets[&NodeId::Worker(worker)];
    time_step("unseal at one worker, without cached keys", || {
        Unsealer::new(worker, secret).unseal_job(&cluster.topology, tables, &job, 0)
    })?;
    let mut unsealer = Unsealer::new(worker, secret);
    time_step("unseal at one worker", || {
        unsealer.unseal_job(&cluster.topology, tables, &job, 0)
    })?;

    let keys = generate_key_shares(rng)?;
    let outcome = Outcome::Succeeded {
        masked_verdict: 1,
        mask_commitment: Digest::default(),
    };
    let message = time_step("build the receipt's signing input", || {
        build_signing_input(&header, GroupId(0), 0, &outcome)
    });
    let message = message.as_bytes();
    time_step("generate nonces", || keys[0].generate_nonces(rng));
    let nonces = [0, 1, 2].map(|member| (member, keys[usize::from(member)].generate_nonces(rng)));
    let mut commitments = nonces
        .each_ref()
        .map(|(member, nonces)| (*member, nonces.get_commitment()));
    time_step("start a session as a non-signer", || {
        SigningSession::new(&keys[0], message, &commitments, None)
    })?;
    let session = time_step("start a session as a signer", || {
        SigningSession::new(&keys[0], message, &commitments, Some(&nonces[0].1))
    })?;
    let mut shares = Vec::new();
    for (member, nonces) in nonces {
        shares.push((member, session.sign(&keys[usize::from(member)], nonces)?));
    }
    time_step("generate nonces, start a session and sign", || {
        let nonces = keys[0].generate_nonces(rng);
        commitments[0].1 = nonces.get_commitment();
        SigningSession::new(&keys[0], message, &commitments, Some(&nonces))?.sign(&keys[0], nonces)
    })?;
    let signature = time_step("aggregate", || session.aggregate(&keys[0], &shares))?;
    let public_key = keys[0].get_group_key().public_key;
    assert!(time_step("verify", || is_valid_signature(
        &public_key,
        message,
        &signature
    )));

    time_step("encode the job", || wire::encode(&job));
    time_step("decode the job", || wire::decode::<Job>(&encoded_job))?;
    let encoded_header = time_step("encode the header", || wire::encode(&header));
    time_step("decode the header", || {
        wire::decode::<JobHeader>(&encoded_header)
    })?;
    let bank_secret = &cluster.secrets[&NodeId::Agent(header.submitter.into())];
    let verdict_key = time_step("derive the verdict key", || {
        bank_secret.derive_verdict_key(&header)
    });
    // The commitment is wrong, which is detected after all the hashing.
    let _ = time_step("unmask the verdict", || {
        verdict_key.unmask_verdict(GroupId(0), 0, 0, Digest::default(), Some(true))
    });
    Ok(())
}
