//! The coordinator's copies of the signature shares of one lease.
//!
//! The leader adds the shares that members send it, but it may miss one, or be replaced. The coordinator
//! adds them too, and reports a result only once the leader appears to lack it.
//!
//! Invariant: a reported result is verified. A row whose shares do not verify counts as unsigned again.

use std::collections::BTreeMap;

use bulwark_messages::{batch_api::RowShare, lease_api::RowCompletion};
use bulwark_signing::add_shares;
use bulwark_types::{
    GROUP_QUORUM,
    batch::{BatchLease, MAX_ROW_COUNT, RowSet},
    ids::PublicKey,
    keys::is_valid_signature,
    receipt::build_signing_input,
};

use crate::{LedgerCall, MemberSet};

/// The shares of unfinished signatures are forgotten beyond this count. Each plan repeats them.
const MAX_SHARE_COUNT: usize = 32 * MAX_ROW_COUNT;

#[derive(Default)]
pub(super) struct RowSignatures {
    /// By row index, group commitment and member.
    shares: BTreeMap<(u8, [u8; 32], u8), [u8; 32]>,
    /// By row index, each with the first ledger call after its third share.
    completions: BTreeMap<usize, (RowCompletion, LedgerCall)>,
    signed_rows: RowSet,
    verified_rows: RowSet,
    reported_rows: RowSet,
}

impl RowSignatures {
    pub(super) fn get_signed_rows(&self) -> RowSet {
        self.signed_rows
    }

    /// Returns the signers if `share` is the third of its signature.
    pub(super) fn record_share(
        &mut self,
        lease: &BatchLease,
        member: u8,
        share: RowShare,
        next_call: LedgerCall,
    ) -> Option<MemberSet> {
        let RowShare {
            row_index,
            outcome,
            group_commitment,
            share,
        } = share;
        if self.shares.len() > MAX_SHARE_COUNT {
            self.shares.clear();
        }
        let get_key = |member| (row_index, group_commitment, member);
        self.shares.insert(get_key(member), share);
        let keys = get_key(0)..=get_key(u8::MAX);
        if self.shares.range(keys.clone()).count() < GROUP_QUORUM {
            return None;
        }
        let (signers, shares): (Vec<_>, Vec<_>) = (self.shares.extract_if(keys, |_, _| true))
            .map(|((.., member), share)| (member, share))
            .unzip();
        let signature = add_shares(group_commitment, &shares)?;
        let completion = RowCompletion {
            token: lease.token,
            row_index,
            outcome,
            signature,
        };
        (self.completions).insert(row_index.into(), (completion, next_call));
        self.signed_rows.insert(row_index.into());
        Some(MemberSet::from_iter(signers))
    }

    /// Returns the rows that were signed before the report `call` was sent.
    pub(super) fn list_rows_signed_before(&self, call: LedgerCall) -> RowSet {
        (self.completions.iter())
            .filter_map(|(&row_index, entry)| (entry.1 <= call).then_some(row_index))
            .collect()
    }

    /// Verifies the results of `rows`, so that they are reported.
    pub(super) fn verify_rows(&mut self, lease: &BatchLease, key: &PublicKey, rows: RowSet) {
        for row_index in ((rows & self.signed_rows) - self.verified_rows).iter() {
            let (completion, batch) = (&self.completions[&row_index].0, &lease.header);
            let is_valid = lease.build_job_header(row_index).is_some_and(|header| {
                let attempt = batch.rows[row_index].attempt;
                let message =
                    build_signing_input(&header, batch.group, attempt, &completion.outcome);
                is_valid_signature(key, message.as_bytes(), &completion.signature)
            });
            if is_valid {
                self.verified_rows.insert(row_index);
            } else {
                tracing::warn!(token = %lease.token, row_index, "signing will be repeated");
                self.completions.remove(&row_index);
                self.signed_rows = self.signed_rows - RowSet::from_iter([row_index]);
            }
        }
    }

    pub(super) fn has_unreported_result(&self, live_rows: RowSet) -> bool {
        !((self.verified_rows & live_rows) - self.reported_rows).is_empty()
    }

    /// Iterates over the new results of `live_rows`, and over the earlier ones if `repeats`.
    pub(super) fn take_completions(
        &mut self,
        live_rows: RowSet,
        repeats: bool,
    ) -> impl Iterator<Item = RowCompletion> {
        let reported_rows = std::mem::replace(&mut self.reported_rows, self.verified_rows);
        ((self.verified_rows & live_rows).iter())
            .filter(move |&row_index| repeats || !reported_rows.contains(row_index))
            .map(|row_index| self.completions[&row_index].0.clone())
    }
}
