//! Sealed batches, as the leader and the agents would build them.

use std::collections::BTreeMap;

use bulwark_types::{
    batch::{
        BatchHeader, BatchId, BatchLease, BatchPolicy, BatchRow, HashedInput, InputKind,
        InputReference, RowSet,
    },
    ids::{BankId, Digest, EpochId, FencingToken, GroupId, JobId, NodeId},
    job::BlockRange,
    policy::Policy,
    testing::{BORROWER_ID, build_application},
    time::Timestamp,
};
use rand::{CryptoRng, Rng};

use super::TestCluster;
use crate::{RequestSecrets, VALUE_COUNT};

/// Returns a request about [`BORROWER_ID`] with `amounts` in circuit order. An omitted amount is 0.
pub fn build_request(amounts: &[u64]) -> RequestSecrets {
    RequestSecrets {
        borrower_ids: vec![BORROWER_ID.to_owned()],
        application: build_application(amounts),
        options: Default::default(),
    }
}

/// The plaintext of one row.
#[derive(Debug, Clone)]
pub struct TestCheck {
    /// The job's public ID.
    pub job_id: JobId,
    /// The bank that asks.
    pub submitter: BankId,
    /// In ledger time.
    pub deadline: Timestamp,
    /// The amounts, in the circuit's order.
    pub application: [u64; 4],
    /// In ascending order of banks.
    pub positions: Vec<(BankId, [u64; VALUE_COUNT])>,
    /// If true, the banks without a position are missing. Otherwise they are not asked.
    pub is_consortium_wide: bool,
}

impl TestCheck {
    fn find_position(&self, bank: BankId) -> Option<[u64; VALUE_COUNT]> {
        (self.positions.iter()).find_map(|&(other, position)| (other == bank).then_some(position))
    }
}

impl TestCluster {
    /// Returns the header of a batch of `checks` about [`BORROWER_ID`].
    pub fn build_batch_header(
        &self,
        group: GroupId,
        policy: &Policy,
        checks: &[TestCheck],
    ) -> BatchHeader {
        let build_row = |check: &TestCheck| {
            let mut row = BatchRow {
                job_id: check.job_id,
                submitter: check.submitter,
                request_digest: Digest::default(),
                deadline: check.deadline,
                borrower_commitment: Digest::default(),
                policy_index: 0,
                named_contributors: (!check.is_consortium_wide)
                    .then(|| check.positions.iter().map(|(bank, _)| *bank).collect()),
                attempt: 0,
            };
            let secret = self.secrets[&NodeId::Agent(check.submitter.into())].get_row_secret(&row);
            let salt = secret.derive_request_key().derive_borrower_salt();
            row.borrower_commitment = salt.commit_to_borrower(BORROWER_ID);
            row
        };
        BatchHeader {
            id: BatchId {
                shard: self.topology.groups[&group].shard,
                recovery_id: 0,
                term: 1,
                sequence: 0,
            },
            group,
            lenders: self.topology.banks.keys().copied().collect(),
            policies: vec![BatchPolicy {
                id: policy.get_id(),
                digest: policy.digest,
                block_count: policy.count_blocks(),
            }],
            rows: checks.iter().map(build_row).collect(),
        }
    }

    /// Returns a lease of all `checks` to the first three members of `group`, with blocks from `first_block`
    /// of `epoch`, and one input for each of its references.
    ///
    /// # Panics
    /// If the cluster lacks `group` or a bank, or there are no `checks` or too many.
    pub fn seal_batch(
        &mut self,
        group: GroupId,
        policy: &Policy,
        checks: &[TestCheck],
        epoch: EpochId,
        first_block: u64,
        rng: &mut impl CryptoRng,
    ) -> (BatchLease, Vec<HashedInput>) {
        let header = self.build_batch_header(group, policy, checks);
        self.seal_header(header, checks, epoch, first_block, rng)
    }

    /// Like [`Self::seal_batch`], for a `header` of `checks` that the caller has changed.
    pub fn seal_header(
        &mut self,
        header: BatchHeader,
        checks: &[TestCheck],
        epoch: EpochId,
        first_block: u64,
        rng: &mut impl CryptoRng,
    ) -> (BatchLease, Vec<HashedInput>) {
        const VALID_BATCH: &str = "the batch has the cluster's group";
        let (group, block_count) = (header.group, header.policies[0].block_count);
        let (topology, table_id) = (&self.topology, self.table_ids.get(&group).copied());
        let all_rows = RowSet::from_count(checks.len());
        let (mut references, mut inputs, mut facts) = (Vec::new(), Vec::new(), BTreeMap::new());
        for kind in [InputKind::Positions, InputKind::Applications] {
            for (&bank, sealer) in &mut self.sealers {
                let rows = RowSet::from_iter(all_rows.iter().filter(|&index| match kind {
                    InputKind::Positions => checks[index].find_position(bank).is_some(),
                    InputKind::Applications => checks[index].submitter == bank,
                }));
                if rows.is_empty() {
                    continue;
                }
                let (header, checks) = (
                    header.select_rows(rows),
                    rows.iter().map(|row| &checks[row]),
                );
                let input = match kind {
                    InputKind::Positions => {
                        let positions =
                            Vec::from_iter(checks.map(|check| check.find_position(bank)));
                        (sealer.seal_positions(topology, &header, table_id, &positions, rng))
                            .expect(VALID_BATCH)
                    }
                    InputKind::Applications => {
                        let secret = &self.secrets[&NodeId::Agent(bank.into())];
                        let applications = Vec::from_iter(
                            checks.map(|check| Some(build_request(&check.application))),
                        );
                        let (input, row_facts) = sealer
                            .seal_applications(
                                topology,
                                &header,
                                table_id,
                                &applications,
                                secret,
                                rng,
                            )
                            .expect(VALID_BATCH);
                        facts.extend(rows.iter().zip(row_facts));
                        input
                    }
                };
                references.push(InputReference {
                    agent: bank.into(),
                    kind,
                    sealed_rows: rows,
                    used_rows: rows,
                    hold_epoch: 0,
                    digest: input.get_digest(),
                });
                inputs.push(input);
            }
        }
        let lease = BatchLease {
            token: FencingToken(1),
            header,
            rows: all_rows,
            blocks: BlockRange {
                epoch,
                start: first_block,
                end: first_block + checks.len() as u64 * block_count,
            },
            challenge: Digest(rng.random()),
            admission_revision: topology.revision,
            member_mask: 0b111,
            inputs: references,
            applications: facts.into_values().collect(),
        };
        (lease, inputs)
    }
}
