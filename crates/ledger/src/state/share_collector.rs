//! The signature shares that members have sent the leader. This is not replicated.
//!
//! A group commitment belongs to one plan and one row, so its three shares add up to a signature.
//! Invariant: only shares of live leases are kept, and no member's shares displace another's.

use std::collections::{BTreeMap, VecDeque};

use bulwark_messages::{
    batch_api::{LeaseShares, RowShare},
    lease_api::RowCompletion,
};
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE,
    batch::MAX_ROW_COUNT,
    ids::{FencingToken, GroupId, WorkerId},
};

use super::LedgerState;

/// The shares of four plans of one lease at one member.
const MAX_SHARE_COUNT: usize = 4 * MAX_ROW_COUNT;

/// For each lease, each member's shares that have not made a signature yet.
#[derive(Default)]
pub struct ShareCollector(BTreeMap<(GroupId, FencingToken), [VecDeque<RowShare>; GROUP_SIZE]>);

impl ShareCollector {
    /// Returns the rows that the `shares` of `worker` complete. Their signatures are not verified.
    pub fn add_shares(
        &mut self,
        state: &LedgerState,
        worker: WorkerId,
        shares: LeaseShares,
    ) -> Vec<RowCompletion> {
        let token = shares.token;
        (self.0).retain(|&(group, token), _| state.find_leased_rows(group, token).is_some());
        let Some(rows) = state.find_leased_rows(worker.group, token) else {
            return Vec::new();
        };
        let members = self.0.entry((worker.group, token)).or_default();
        let add_share = |share: RowShare| {
            let own_shares = members.get_mut(usize::from(worker.member))?;
            if own_shares.len() == MAX_SHARE_COUNT {
                own_shares.pop_front();
            }
            own_shares.push_back(share);
            let indexes = members.each_ref().map(|shares| {
                shares.iter().position(|other| {
                    other.row_index == share.row_index
                        && other.group_commitment == share.group_commitment
                })
            });
            if indexes.iter().flatten().count() < GROUP_QUORUM {
                return None;
            }
            let terms = Vec::from_iter(
                (members.iter_mut().zip(indexes))
                    .filter_map(|(shares, index)| Some(shares.remove(index?)?.share)),
            );
            Some(RowCompletion {
                token,
                row_index: share.row_index,
                outcome: share.outcome,
                signature: bulwark_signing::add_shares(share.group_commitment, &terms)?,
            })
        };
        (shares.rows.into_iter())
            .filter(|share| rows.live_rows.contains(share.row_index.into()))
            .filter_map(add_share)
            .collect()
    }
}
