//! The five members of one group, which evaluate leases in one thread.

use std::{array, sync::Arc};

use bulwark_mpc::{
    preprocessing::{BlockBatch, BlockRange},
    seeded_sharing::list_seed_indexes,
};
use bulwark_types::{
    GROUP_SIZE,
    batch::{BatchLease, HashedInput},
    ids::{GroupId, NodeId, WorkerId},
    policy::PolicySet,
    topology::Topology,
};
use rand::CryptoRng;

use super::TestCluster;
use crate::{Circuits, LeaseEvaluation, MemberContext, SeedExchange, Unsealer};

/// One member's keys, policies and seed tables.
pub struct TestMember {
    /// The member's ID.
    pub worker: WorkerId,
    /// Its own copy of the topology.
    pub topology: Topology,
    /// Its keys.
    pub unsealer: Unsealer,
    /// Its policies.
    pub circuits: Circuits,
    /// Its seed tables.
    pub exchange: SeedExchange,
}

impl TestCluster {
    /// Returns the members of `group`, after [`Self::exchange_seeds`].
    pub fn build_members(
        &mut self,
        group: GroupId,
        policies: &Arc<PolicySet>,
        rng: &mut impl CryptoRng,
    ) -> [TestMember; GROUP_SIZE] {
        let mut exchanges = self.exchange_seeds(group, rng).into_iter();
        array::from_fn(|member| {
            let member = member as u8;
            let worker = WorkerId { group, member };
            TestMember {
                worker,
                topology: self.topology.clone(),
                unsealer: Unsealer::new(worker, &self.secrets[&NodeId::Worker(worker)]),
                circuits: Circuits::new(policies.clone()),
                exchange: exchanges.next().expect("each member has an exchange"),
            }
        })
    }
}

impl TestMember {
    /// Starts the evaluation of `lease` on the first blocks of `batches`, without any input.
    ///
    /// # Panics
    /// If `batches` have too few blocks.
    pub fn start_evaluation(
        &self,
        lease: &Arc<BatchLease>,
        batches: Vec<Arc<BlockBatch>>,
    ) -> LeaseEvaluation {
        let block_count = (lease.blocks.end - lease.blocks.start) as usize;
        let mut evaluation = LeaseEvaluation::new(self.worker, lease.clone());
        evaluation.set_blocks(BlockRange::new(batches, 0, block_count).expect("enough blocks"));
        evaluation
    }

    /// Changes every bank's master seed of the set `seed_index`, in the same way at each of its members.
    pub fn change_master_seeds(&mut self, seed_index: usize) {
        let indexes = list_seed_indexes(self.worker.member.into());
        for table in &mut self.exchange.tables.0 {
            for (_, column) in
                (indexes.iter().zip(&mut table.columns)).filter(|entry| *entry.0 == seed_index)
            {
                column.iter_mut().for_each(|seed| seed[0] ^= 1);
            }
        }
    }

    /// Lets `evaluation` read `inputs`.
    pub fn read_inputs(&mut self, evaluation: &mut LeaseEvaluation, inputs: &[HashedInput]) {
        let context = MemberContext {
            unsealer: &mut self.unsealer,
            circuits: &mut self.circuits,
            topology: &self.topology,
            tables: self.exchange.get_tables(),
        };
        evaluation.read_inputs(context, |reference| {
            (inputs.iter()).find(|input| input.get_digest() == reference.digest)
        });
    }
}
