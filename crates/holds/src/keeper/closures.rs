//! Closes the funded claims whose loans are booked, and lets closed claims expire.
//!
//! Invariant: a closed claim stays stored for as long as an agent or a shard can have it as funded. Every shard
//! has the time of a booking before any copy of its claim is removed.

use std::sync::Arc;

use bulwark_types::hold_table::{HoldRegister, HoldSync, MAX_WRITTEN_ENTRY_COUNT};
use futures::future::join_all;
use tokio::time::sleep;

use super::{HoldKeeper, replication::encode_message};
use crate::{
    cipher::build_entry,
    claim::{Booking, Claim, ClaimState, Closure},
    host::Host,
    timing::SYNC_INTERVAL,
};

impl HoldKeeper {
    async fn close_booked_claims(&self, host: &impl Host) -> Option<()> {
        let (claims, loans): (Vec<_>, Vec<_>) = {
            let store = &self.state.lock().store;
            (store.list_funded_claims())
                .filter_map(|claim| Some((claim.clone(), store.find_loan(claim)?)))
                .unzip()
        };
        if claims.is_empty() {
            return None;
        }
        let book = host.find_booked_loans(&loans).await?;
        self.update_state(|state| {
            let seen_at = state.get_latest_time(host);
            let as_of = book.as_of.unwrap_or(seen_at);
            for ((claim, loan), _) in
                (claims.iter().zip(loans).zip(book.is_booked)).filter(|entry| entry.1)
            {
                let funding = loan.funding;
                let closure = Closure {
                    confirmed_at: None,
                    booking: Some(Booking {
                        as_of,
                        timeline: book.origin.timeline,
                        seen_at,
                        funding,
                    }),
                };
                state.merge_claim(&claim.with_successor(ClaimState::Closed(closure)));
            }
        });
        Some(())
    }

    /// Returns whether every shard and every sibling's file now has `claims`.
    async fn store_everywhere(&self, host: &impl Host, claims: &[Arc<Claim>]) -> bool {
        let (shards, siblings) = {
            let membership = &self.state.lock().membership;
            let siblings =
                (membership.list_siblings()).filter(|&index| index < host.get_agent_count());
            let siblings = Vec::from_iter(siblings);
            if membership.get_epoch().is_none()
                || membership.list_silent_shards().next().is_some()
                || siblings.iter().any(|&index| membership.is_fenced(index))
            {
                return false;
            }
            (Vec::from_iter(membership.list_shards()), siblings)
        };
        let calls = (siblings.into_iter())
            .map(|index| host.call_sibling(index, encode_message(claims, true)));
        if join_all(Vec::from_iter(calls)).await.contains(&None) {
            return false;
        }
        let secret = host.get_secret();
        let request = HoldSync {
            register: HoldRegister {
                latest_booking: self.state.lock().membership.get_latest_booking(),
                ..HoldRegister::default()
            },
            entries: Vec::from_iter(
                (claims.iter()).map(|claim| build_entry(&secret, claim, &mut host.create_rng())),
            ),
            ..HoldSync::default()
        };
        let calls = (shards.into_iter()).map(|shard| host.sync_shard(shard, request.clone()));
        let pages = join_all(Vec::from_iter(calls)).await;
        (pages.into_iter()).all(|page| page.is_some_and(|page| page.has_stored_entries))
    }

    /// Starts the retention of the closed claims that have reached every agent and shard.
    async fn confirm_closures(&self, host: &impl Host) {
        loop {
            let claims = {
                let store = &self.state.lock().store;
                Vec::from_iter(
                    store
                        .list_unconfirmed_closures()
                        .take(MAX_WRITTEN_ENTRY_COUNT)
                        .cloned(),
                )
            };
            if claims.is_empty() || !self.store_everywhere(host, &claims).await {
                return;
            }
            self.update_state(|state| {
                let time = state.get_latest_time(host);
                for claim in claims {
                    let booking = claim.get_booking().cloned();
                    let closure = Closure {
                        // The agent's clock, which limits `as_of`, can be ahead of the shards'.
                        confirmed_at: Some(time).max(booking.as_ref().map(|booking| booking.as_of)),
                        booking,
                    };
                    state.merge_claim(&claim.with_successor(ClaimState::Closed(closure)));
                }
            });
        }
    }

    pub(super) async fn close_claims_forever(&self, host: &impl Host) {
        loop {
            sleep(SYNC_INTERVAL).await;
            self.close_booked_claims(host).await;
            self.confirm_closures(host).await;
        }
    }
}
