//! The forwarding rules in logs of 1ae7cd0 and earlier. Only replay and adoption read them.
//!
//! Invariant: an entry from before the first record has the effect that it had when it was written.

use bulwark_types::{
    ids::{JobId, ShardId},
    slot_table::ForwardingRule,
    time::Timestamp,
};

use super::LedgerState;

/// A rule as its target logged it, before the source did.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RuleCopy {
    /// The rule.
    pub rule: ForwardingRule,
    /// The rule's index among those of the source.
    pub index: u32,
    /// The Raft term and the ledger time at which the source's leader sent the copy.
    pub sent_at: (u64, Timestamp),
}

impl LedgerState {
    /// Returns whether a rule refuses `submission_id`. From the first record on, the slot table decides.
    pub(super) fn is_forwarded(&self, submission_id: JobId) -> bool {
        self.get_record().is_none()
            && (self.forwarding_rules.iter()).any(|rule| rule.matches(submission_id))
    }

    fn is_forwarding_to(&self, target: ShardId) -> bool {
        (self.forwarding_rules.iter()).any(|rule| rule.target == target)
    }

    pub(super) fn store_rule_copy(&mut self, source: ShardId, copy: RuleCopy) {
        let stored_copy = self.rule_copies.entry(source).or_insert(copy);
        if stored_copy.sent_at <= copy.sent_at {
            *stored_copy = copy;
        }
    }

    pub(super) fn add_forwarding_rule(&mut self, rule: ForwardingRule) {
        if !self.is_forwarding_to(rule.target) {
            self.forwarding_rules.push(rule);
        }
    }
}
