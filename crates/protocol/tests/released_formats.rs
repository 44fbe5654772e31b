//! Files that commit a3fc69a wrote. See `tests/released/README.md`.
#![allow(clippy::unwrap_used)]

use bulwark_mpc::{field::Fp, shamir};
use bulwark_protocol::{
    MAX_AMOUNT_CENTS, ids::WorkerId, job::Job, sealing::Unsealer, topology::Topology,
};

const SEALED_JOB: &str = include_str!("../../../tests/released/a3fc69a/sealed-job.json");

#[test]
fn released_sealed_inputs_open_to_their_amounts() {
    let (topology, secrets, job): (Topology, [(WorkerId, String); 3], Job) =
        serde_json::from_str(SEALED_JOB).unwrap();
    let inputs = secrets.map(|(worker, secret)| {
        let mut unsealer = Unsealer::new(worker, &secret.parse().unwrap());
        let input = unsealer.unseal_job(&topology, &job, 0).unwrap();
        (usize::from(worker.member), input)
    });
    let shares = (inputs.each_ref()).map(|(member, input)| (*member, &input.shares[..]));
    let values = Vec::from_iter(
        shamir::reconstruct(shares)
            .unwrap()
            .into_iter()
            .map(Fp::value),
    );
    assert_eq!(values[..3], [650_000, 2_500_000, 48_000]);
    assert!(values.ends_with([[MAX_AMOUNT_CENTS; 3], [0; 3]].as_flattened()));
}
