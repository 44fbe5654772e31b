//! A cluster description with all of its secrets, for tests and simulators.

use std::collections::BTreeMap;

use aws_lc_rs::{
    encoding::AsDer,
    signature::{Ed25519KeyPair, KeyPair},
};
use rand::CryptoRng;

use crate::{
    GROUP_SIZE,
    application::Application,
    ids::{
        BankId, ClusterId, Digest, GroupId, NodeId, ReplicaId, ShardId, WorkerId, compute_sha256,
    },
    keys::RootSecret,
    policy::{Policy, PolicyFile},
    record::{
        ActivePolicy, AuthorityKey, ClusterRecord, Consent, Recovery, ShardCopy, SignedRecord,
    },
    subject::{BorrowerSalt, JobSubject},
    topology::{
        BankEntry, ClusterSettings, Endpoint, GroupEntry, TOPOLOGY_FORMAT_VERSION, Topology,
        WorkerEntry,
    },
};

/// The borrower of every test job.
pub const BORROWER_ID: &str = "b-1";

fn build_endpoint() -> Endpoint {
    Endpoint {
        address: "127.0.0.1:1".to_owned(),
        tls_key_digest: Digest::default(),
    }
}

/// Returns a subject under `policy` that commits to [`BORROWER_ID`] with the default salt, and to
/// no application.
pub fn build_subject(policy: &Policy) -> JobSubject {
    JobSubject {
        policy: policy.get_id(),
        borrower_commitment: BorrowerSalt::default().commit_to_borrower(BORROWER_ID),
        application_commitment: Digest::default(),
        consortium_wide: false,
        missing_contributors: Vec::new(),
        options_commitment: None,
    }
}

/// Returns the application with `amounts` in circuit order. An omitted amount is 0.
pub fn build_application(amounts: &[u64]) -> Application {
    Application::from_amounts(std::array::from_fn(|index| {
        *amounts.get(index).unwrap_or(&0)
    }))
}

/// Returns a topology of one shard with placeholder endpoints, and the root secret of every agent and worker.
/// Its `bank_count` banks (at least 5) operate the workers of `group_count` groups in turn.
pub fn generate_topology(
    bank_count: u16,
    group_count: u16,
    rng: &mut impl CryptoRng,
) -> (Topology, BTreeMap<NodeId, RootSecret>) {
    let mut secrets = BTreeMap::new();
    let mut banks = BTreeMap::new();
    for bank in (0..bank_count).map(BankId) {
        let secret = RootSecret::generate(rng);
        banks.insert(
            bank,
            BankEntry {
                endpoint: build_endpoint(),
                further_endpoints: Vec::new(),
                first_added_index: None,
                secret_lost_at: None,
                lost_secret_used_until: None,
                verifying_key: secret.derive_verifying_key(),
            },
        );
        secrets.insert(NodeId::Agent(bank.into()), secret);
    }
    let mut groups = BTreeMap::new();
    for group in (0..group_count).map(GroupId) {
        let members = std::array::from_fn(|member| {
            let secret = RootSecret::generate(rng);
            let sealing_key = secret.derive_sealing_key();
            secrets.insert(
                NodeId::Worker(WorkerId {
                    group,
                    member: member as u8,
                }),
                secret,
            );
            let operator = BankId((group.0 * GROUP_SIZE as u16 + member as u16) % bank_count);
            WorkerEntry {
                endpoint: build_endpoint(),
                operator,
                sealing_key,
            }
        });
        groups.insert(
            group,
            GroupEntry {
                shard: ShardId(0),
                is_draining: false,
                key_generation: 0,
                members,
            },
        );
    }
    let topology = Topology {
        format_version: TOPOLOGY_FORMAT_VERSION,
        revision: 1,
        settings: ClusterSettings::default(),
        banks,
        shards: BTreeMap::from([(ShardId(0), std::array::from_fn(|_| build_endpoint()))]),
        groups,
        spares: BTreeMap::new(),
        archives: BTreeMap::new(),
        removed_shards: BTreeMap::new(),
        shard_table: vec![ShardId(0)],
        rotation: None,
        removed_banks: Default::default(),
        removed_entries: Default::default(),
        retired_keys: Default::default(),
        revoked_keys: Default::default(),
        replacement_revisions: Default::default(),
    };
    (topology, secrets)
}

fn derive_authority_key() -> AuthorityKey {
    AuthorityKey::derive(b"test authority")
}

/// Signs `record` with the key of every test record.
pub fn sign_record(record: ClusterRecord) -> SignedRecord {
    (derive_authority_key().sign_record(record)).expect("the record is valid")
}

/// Returns the first record of `topology`, with the default policy in force.
pub fn build_first_record(topology: &Topology) -> SignedRecord {
    let key = derive_authority_key().get_public_key();
    let mut record = ClusterRecord::new(ClusterId([1; 16]), topology, key);
    let (PolicyFile { name, version, .. }, revision) = (PolicyFile::default(), record.revision);
    record.policies = [(name, ActivePolicy { version, revision })].into();
    sign_record(record)
}

/// Returns the next revision of `record`, with `change`. It does not check the histories.
pub fn revise_record(
    record: &SignedRecord,
    change: impl FnOnce(&mut ClusterRecord),
) -> SignedRecord {
    let mut next = record.build_successor(record.revision + 1);
    change(&mut next);
    sign_record(next)
}

/// Returns the successor of `record` in which replicas 0 to 2 have ended the epoch of `shard`.
pub fn end_epoch(record: &SignedRecord, shard: ShardId) -> SignedRecord {
    let copy = ShardCopy {
        cluster_id: record.cluster_id,
        shard,
        recovery_id: 0,
        position: Default::default(),
        complete_before: Default::default(),
        digest: Default::default(),
        term_gaps: Vec::new(),
    };
    let consents = [0, 1, 2].map(|replica| {
        let (epoch, key) = (
            record.get_epoch(shard) + 1,
            derive_tls_key(ReplicaId { shard, replica }),
        );
        Consent::sign(replica, epoch, copy.clone(), Default::default(), &key).expect("a valid key")
    });
    revise_record(record, |next| {
        let revision = next.revision;
        (next.recoveries.entry(shard).or_default()).push(Recovery { revision, consents });
    })
}

/// Returns a TLS key of `replica` in PKCS #8, for [`crate::record::Consent::sign`].
pub fn derive_tls_key(replica: ReplicaId) -> Vec<u8> {
    let seed = compute_sha256(NodeId::Ledger(replica).to_string().as_bytes());
    let pair = Ed25519KeyPair::from_seed_unchecked(&seed.0).expect("a seed of 32 bytes");
    pair.to_pkcs8v1().expect("an encodable key").as_ref().into()
}

/// Returns the `tls_key_digest` that a topology has for `key`, which is in PKCS #8.
pub fn compute_tls_key_digest(key: &[u8]) -> crate::ids::Digest {
    let pair = Ed25519KeyPair::from_pkcs8(key).expect("a valid key");
    compute_sha256(
        pair.public_key()
            .as_der()
            .expect("an encodable key")
            .as_ref(),
    )
}

/// Lists the key of [`derive_tls_key`] for each replica in `topology`.
pub fn pin_replica_keys(topology: &mut Topology) {
    for (&shard, endpoints) in &mut topology.shards {
        for (replica, endpoint) in (0..).zip(endpoints) {
            endpoint.tls_key_digest =
                compute_tls_key_digest(&derive_tls_key(ReplicaId { shard, replica }));
        }
    }
}
