//! The five members of one group, which evaluate leases in one thread.

use std::{array, sync::Arc};

use bulwark_mpc::preprocessing::{BlockBatch, BlockRange};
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
