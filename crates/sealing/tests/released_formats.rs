//! Files that commit a3fc69a wrote. See `tests/released/README.md`.
#![allow(clippy::unwrap_used)]

use bulwark_sealing::{UnsealError, Unsealer};
use bulwark_types::{
    ids::WorkerId,
    job::Job,
    policy::{Policy, PolicySet},
    topology::Topology,
};

const VERSION_1_POLICY: &str = include_str!("../../../deploy/policies/default-v1.json");
const SEALED_JOB: &str = include_str!("../../../tests/released/a3fc69a/sealed-job.json");

/// Its application has no commitment, so no receipt could bind it. It expires, and is refunded.
#[test]
fn no_worker_evaluates_a_live_released_job() {
    let (topology, secrets, job): (Topology, [(WorkerId, String); 3], Job) =
        serde_json::from_str(SEALED_JOB).unwrap();
    let policy = Policy::new(serde_json::from_str(VERSION_1_POLICY).unwrap()).unwrap();
    assert_eq!(policy.digest, job.header.policy_digest);
    let mut policies = PolicySet::default();
    policies.insert(policy).unwrap();
    assert_eq!(policies.get_for_job(&job.header), None);
    for (worker, secret) in secrets {
        let mut unsealer = Unsealer::new(worker, &secret.parse().unwrap());
        assert_eq!(
            unsealer
                .unseal_job(&topology, &Default::default(), &job, 0)
                .err(),
            Some(UnsealError::Invalid(job.header.submitter))
        );
    }
}
