//! Asserts the privacy invariants on every message between workers, in every test.

use std::collections::BTreeMap;

use bulwark_mpc::circuit::{Circuit, OpeningKind};
use bulwark_programs::loan;
use bulwark_types::{
    batch::RowSet,
    ids::{Digest, EpochId, WorkerId},
    policy::Policy,
};
use bulwark_worker::{
    Message,
    message::{BatchMessage, LeaseId, PlanId},
};
use bytes::Bytes;

pub struct Observer {
    circuit: Circuit,
    /// By sender, lease, row index and round.
    shares: BTreeMap<(WorkerId, LeaseId, u8, u8), Bytes>,
    /// By epoch and start, the end of each range that has masked shares, and its lease.
    ranges: BTreeMap<(EpochId, u64), (u64, LeaseId)>,
    /// The lease, the plan and the index of each commitment to nonces.
    commitments: BTreeMap<[[u8; 32]; 2], (LeaseId, PlanId, usize)>,
}

impl Observer {
    pub fn new(policy: &Policy) -> Self {
        Self {
            circuit: loan::build_row_circuit(&policy.rules),
            shares: BTreeMap::new(),
            ranges: BTreeMap::new(),
            commitments: BTreeMap::new(),
        }
    }

    pub fn find_round(&self, kind: OpeningKind) -> u8 {
        (0..u8::MAX)
            .find(|&round| self.circuit.get_opening_kind(round.into()) == kind)
            .unwrap()
    }

    /// Returns the rows of lease `id` for which any member has sent shares of the first opening of `kind`.
    pub fn list_opened_rows(&self, id: LeaseId, kind: OpeningKind) -> RowSet {
        let round = self.find_round(kind);
        (self.shares.keys())
            .filter_map(|key| ((key.1, key.3) == (id, round)).then_some(key.2.into()))
            .collect()
    }

    /// `admitted_rows` has the rows of each committed lease, by its digest.
    pub fn check_message(
        &mut self,
        sender: WorkerId,
        recipient: WorkerId,
        message: &Message,
        admitted_rows: &BTreeMap<Digest, RowSet>,
    ) {
        assert!(
            sender.group == recipient.group
                || matches!(
                    message,
                    Message::Generation(_) | Message::GuestRequest { .. } | Message::GuestStatus(_)
                ),
            "a guest gets inputs or openings"
        );
        let &Message::Batch(id, BatchMessage::Rounds(ref message)) = message else {
            return;
        };
        for (plan, commitment) in &message.commitments {
            for (index, &points) in commitment.points.iter().enumerate() {
                let usage = (id, *plan, index);
                assert!(
                    *self.commitments.entry(points).or_insert(usage) == usage,
                    "nonces serve twice"
                );
            }
        }
        let blocks = message.blocks;
        for entry in &message.rounds.rounds {
            let key = (sender, id, entry.row_index, entry.round);
            let first_shares = self.shares.entry(key).or_insert(entry.shares.clone());
            assert!(
                *first_shares == entry.shares,
                "a member's shares of a round have changed"
            );

            let previous = (self
                .ranges
                .range((blocks.epoch, 0)..(blocks.epoch, blocks.end)))
            .next_back();
            assert!(
                previous.is_none_or(|(_, &(end, lease))| end <= blocks.start || lease == id),
                "one range of blocks masks two sets of inputs"
            );
            (self.ranges).insert((blocks.epoch, blocks.start), (blocks.end, id));

            assert!(
                self.circuit.get_opening_kind(entry.round.into()) == OpeningKind::Masked
                    || (admitted_rows.get(&id.digest))
                        .is_some_and(|rows| rows.contains(entry.row_index.into())),
                "a member opens the validity or the verdict of a row that no commit has admitted"
            );
        }
    }
}
