//! A member's nonces and signature shares for each plan of one lease.
//!
//! Invariant: a plan starts once, with new nonces for each of its rows, and each pair of nonces signs once.

use std::collections::BTreeMap;

use bulwark_messages::batch_api::RowShare;
use bulwark_signing::{BatchCommitment, BatchNonces, BatchSigner, KeyShare};
use bulwark_types::{
    batch::{MAX_ROW_COUNT, RowSet},
    job::Outcome,
};

use crate::{
    MemberSet,
    context::Context,
    message::{BatchPlan, PlanId},
};

/// The oldest plans are dropped while all plans together have more rows than this.
const MAX_PLANNED_ROW_COUNT: usize = 8 * MAX_ROW_COUNT;

#[derive(Default)]
enum Stage {
    /// Only peers have named the plan.
    #[default]
    Unknown,
    Started,
    Committed(BatchNonces),
    Ready(BatchSigner),
    /// A peer's commitment is invalid, or is for a key share that this member lacks.
    Failed,
}

#[derive(Default)]
struct Signer {
    stage: Stage,
    rows: RowSet,
    is_rejection: bool,
    peers: MemberSet,
    own_commitment: Option<BatchCommitment>,
    /// The peers to which `own_commitment` must still be sent.
    uninformed_peers: MemberSet,
    peer_commitments: BTreeMap<u8, BatchCommitment>,
    signed_rows: RowSet,
    shares: Vec<RowShare>,
}

#[derive(Default)]
pub(super) struct Signers(BTreeMap<PlanId, Signer>);

impl Signers {
    fn get_signer(&mut self, id: PlanId) -> &mut Signer {
        let count_rows = |signer: &Signer| signer.rows.len().max(1);
        while self.0.values().map(count_rows).sum::<usize>() > MAX_PLANNED_ROW_COUNT {
            self.0.pop_first();
        }
        self.0.entry(id).or_default()
    }

    /// Returns false if `plan` has started before.
    pub(super) fn start_plan(&mut self, own_member: u8, plan: BatchPlan, rows: RowSet) -> bool {
        let signer = self.get_signer(plan.id);
        if !matches!(signer.stage, Stage::Unknown) {
            return false;
        }
        (signer.stage, signer.rows, signer.is_rejection) =
            (Stage::Started, rows, plan.is_rejection);
        signer.peers = plan.members - MemberSet::from_member(own_member);
        true
    }

    /// Has the commitments of all plans of `rows` sent again. Returns the peers of each that is no
    /// rejection, with its part of `rows`.
    pub(super) fn repeat_plans(&mut self, rows: RowSet) -> Vec<(MemberSet, RowSet)> {
        (self.0.values_mut())
            .filter(|signer| !(signer.rows & rows).is_empty())
            .filter_map(|signer| {
                signer.uninformed_peers = signer.peers;
                (!signer.is_rejection).then_some((signer.peers, signer.rows & rows))
            })
            .collect()
    }

    pub(super) fn record_commitment(&mut self, peer: u8, id: PlanId, commitment: BatchCommitment) {
        if commitment.points.len() <= MAX_ROW_COUNT {
            (self.get_signer(id).peer_commitments).insert(peer, commitment);
        }
    }

    /// Does the work that needs no outcome. Returns the rows of the plans that have just failed.
    pub(super) fn prepare_plans(&mut self, context: &mut Context, key: &KeyShare) -> RowSet {
        let mut failed_rows = RowSet::default();
        for signer in self.0.values_mut() {
            if matches!(signer.stage, Stage::Started) {
                let (nonces, commitment) =
                    key.generate_batch_nonces(signer.rows.len(), &mut context.rng);
                (signer.stage, signer.own_commitment) =
                    (Stage::Committed(nonces), Some(commitment));
            }
            let has_commitments =
                (signer.peers.iter()).all(|peer| signer.peer_commitments.contains_key(&peer));
            signer.stage = match std::mem::take(&mut signer.stage) {
                Stage::Committed(nonces) if has_commitments => {
                    let commitments =
                        (signer.peers.iter()).map(|peer| (peer, &signer.peer_commitments[&peer]));
                    match BatchSigner::new(key, nonces, commitments) {
                        Ok(signer) => Stage::Ready(signer),
                        Err(error) => {
                            tracing::warn!(%error, "cannot sign for a plan");
                            failed_rows = failed_rows | signer.rows;
                            Stage::Failed
                        }
                    }
                }
                stage => stage,
            };
        }
        failed_rows
    }

    /// Returns the commitments that `peer` has not been sent.
    pub(super) fn take_commitments(&mut self, peer: u8) -> Vec<(PlanId, BatchCommitment)> {
        (self.0.iter_mut())
            .filter(|(_, signer)| signer.uninformed_peers.contains(peer))
            .filter_map(|(&id, signer)| {
                let commitment = signer.own_commitment.clone()?;
                signer.uninformed_peers = signer.uninformed_peers - MemberSet::from_member(peer);
                Some((id, commitment))
            })
            .collect()
    }

    /// Iterates over each plan's shares of `rows`.
    pub(super) fn list_shares(&self, rows: RowSet) -> impl Iterator<Item = Vec<RowShare>> {
        (self.0.values())
            .filter(move |signer| !(signer.signed_rows & rows).is_empty())
            .map(move |signer| {
                let shares = signer.shares.iter().copied();
                Vec::from_iter(shares.filter(|share| rows.contains(share.row_index.into())))
            })
    }

    /// Signs each unsigned row for which `build_receipt` returns an outcome and its signing input. Its
    /// arguments are the row's index and whether the plan is a rejection. Returns each plan's new shares.
    pub(super) fn sign_rows(
        &mut self,
        build_receipt: impl Fn(usize, bool) -> Option<(Outcome, String)>,
    ) -> Vec<Vec<RowShare>> {
        let mut new_shares = Vec::new();
        for signer in self.0.values_mut() {
            let Stage::Ready(batch_signer) = &mut signer.stage else {
                continue;
            };
            let (mut outcomes, mut messages) = (BTreeMap::new(), BTreeMap::new());
            for (index, row_index) in signer.rows.iter().enumerate() {
                if !signer.signed_rows.contains(row_index)
                    && let Some((outcome, message)) = build_receipt(row_index, signer.is_rejection)
                {
                    signer.signed_rows.insert(row_index);
                    outcomes.insert(index, (row_index as u8, outcome));
                    messages.insert(index, message);
                }
            }
            if messages.is_empty() {
                continue;
            }
            let signatures = batch_signer.sign_messages(&messages).into_iter();
            let shares = Vec::from_iter(signatures.map(|(index, signature)| RowShare {
                row_index: outcomes[&index].0,
                outcome: outcomes[&index].1,
                group_commitment: signature.group_commitment,
                share: signature.share,
            }));
            signer.shares.extend(&shares);
            new_shares.push(shares);
        }
        new_shares
    }
}
