//! A cluster description with all of its secrets, for tests and simulators.

mod batch;
mod borrower;
mod dishonest;
mod group;

use std::collections::BTreeMap;

use bulwark_mpc::{field::Fp, shamir::Polynomial};
use rand::CryptoRng;

pub use self::{
    batch::{TestCheck, build_request},
    dishonest::SectionChange,
    group::TestMember,
};
use crate::{Sealer, SeedExchange};
use bulwark_types::{
    GROUP_SIZE,
    ids::{BankId, Digest, GroupId, JobId, NodeId, SeedTableId, WorkerId},
    job::{JobHeader, Outcome},
    keys::RootSecret,
    policy::Policy,
    salted_shares::{SaltedShares, combine_digests},
    testing::{build_subject, generate_topology},
    time::Timestamp,
    topology::Topology,
    verdict::VerdictKey,
};

/// A topology of one shard, whose endpoints are placeholders.
pub struct TestCluster {
    /// The public description.
    pub topology: Topology,
    /// The root secret of every agent and worker.
    pub secrets: BTreeMap<NodeId, RootSecret>,
    /// The sealer of every bank.
    pub sealers: BTreeMap<BankId, Sealer>,
    /// The tables that [`Self::seal_batch`] takes as reported. Other groups get their seeds in each input.
    pub table_ids: BTreeMap<GroupId, SeedTableId>,
}

/// Delivers one round of requests and responses among the `live_members`.
pub fn deliver_seed_requests(
    exchanges: &mut [SeedExchange; GROUP_SIZE],
    live_members: &[u8],
    rng: &mut impl CryptoRng,
) {
    for &member in live_members {
        for (peer, request) in exchanges[usize::from(member)].list_requests() {
            if live_members.contains(&peer)
                && let Some(seeds) =
                    exchanges[usize::from(peer)].handle_message(member, request, rng)
            {
                exchanges[usize::from(member)].handle_message(peer, seeds, rng);
            }
        }
    }
}

/// Returns what `group` signs in `attempt` if its circuit adds `verdict_bits` to the mask of `key`.
pub fn build_success(key: &VerdictKey, group: GroupId, attempt: u8, verdict_bits: u64) -> Outcome {
    let sharing = &key.derive_mask(group, attempt).sharing;
    let mask = Polynomial::interpolate([0, 1, 2].map(|member| (member, sharing[member].shares[0])));
    Outcome::Succeeded {
        masked_verdict: (mask.expect("the members differ").get_secret() + Fp::new(verdict_bits))
            .value(),
        mask_commitment: combine_digests(sharing.iter().map(SaltedShares::compute_digest)),
    }
}

impl TestCluster {
    /// Creates `bank_count` banks (at least 5), which operate the workers of `group_count` groups in turn.
    pub fn new(bank_count: u16, group_count: u16, rng: &mut impl CryptoRng) -> Self {
        let (topology, secrets) = generate_topology(bank_count, group_count, rng);
        let build_sealer = |&bank: &BankId| {
            (
                bank,
                Sealer::new(bank, &secrets[&NodeId::Agent(bank.into())]),
            )
        };
        let sealers = topology.banks.keys().map(build_sealer).collect();
        Self {
            topology,
            secrets,
            sealers,
            table_ids: BTreeMap::new(),
        }
    }

    /// Lets the members of `group` complete their seed tables, and records the table as reported.
    ///
    /// # Panics
    /// If the cluster does not have `group`.
    pub fn exchange_seeds(
        &mut self,
        group: GroupId,
        rng: &mut impl CryptoRng,
    ) -> [SeedExchange; GROUP_SIZE] {
        let mut exchanges = std::array::from_fn(|member| {
            let worker = WorkerId {
                group,
                member: member as u8,
            };
            SeedExchange::new(
                worker,
                &self.secrets[&NodeId::Worker(worker)],
                &self.topology,
                None,
            )
        });
        deliver_seed_requests(&mut exchanges, &[0, 1, 2, 3, 4], rng);
        let id = exchanges[0].get_table_id().expect("all members answered");
        self.table_ids.insert(group, id);
        exchanges
    }

    /// Returns a header for bank 0 with the first `contributor_count` banks and the first two groups.
    pub fn build_header(
        &self,
        job_id: JobId,
        policy: &Policy,
        deadline: Timestamp,
        contributor_count: u16,
    ) -> JobHeader {
        JobHeader {
            document_revision: bulwark_types::job::DOCUMENT_REVISION,
            reference: None,
            job_id,
            submitter: BankId(0),
            request_digest: Digest::default(),
            policy_digest: policy.digest,
            deadline,
            contributors: (0..contributor_count).map(BankId).collect(),
            candidates: self.topology.groups.keys().copied().take(2).collect(),
            subject: Some(build_subject(policy).into()),
        }
    }
}
