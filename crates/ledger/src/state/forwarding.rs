//! The rules by which new idempotency keys go to later shards.

use bulwark_types::{
    forwarding::{ForwardingRule, ForwardingStatus, RuleCopy},
    ids::{JobId, ShardId},
    time::Timestamp,
};

use super::LedgerState;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Forwarding {
    pub rule: ForwardingRule,
    /// Every job that was admitted before the rule has ended at this time.
    pub last_cutoff: Timestamp,
    /// From `last_cutoff` on, a sequence number above the terminal entries of those jobs.
    pub end_sequence: Option<u64>,
}

impl LedgerState {
    /// Returns the shard to which the key of `job_id` goes unless this shard has its job. It never changes.
    pub fn get_forwarding_target(&self, job_id: JobId) -> Option<ShardId> {
        let mut rules = self.forwardings.iter().map(|forwarding| forwarding.rule);
        Some(rules.find(|rule| rule.matches(job_id))?.target)
    }

    /// Returns whether a rule has `target`.
    pub fn is_forwarding_to(&self, target: ShardId) -> bool {
        (self.forwardings.iter()).any(|forwarding| forwarding.rule.target == target)
    }

    /// Returns the rules in log order.
    pub fn list_forwardings(&self) -> Vec<ForwardingStatus> {
        let build_status = |forwarding: &Forwarding| ForwardingStatus {
            rule: forwarding.rule,
            has_earlier_jobs: (forwarding.end_sequence).is_none_or(|end| self.first_sequence < end),
        };
        self.forwardings.iter().map(build_status).collect()
    }

    /// Returns the recovery ID, if rules may have been lost since the later shards were last asked.
    pub fn get_unrestored_recovery_id(&self) -> Option<u64> {
        Some(self.get_recovery_id()).filter(|&id| id != self.forwarding_recovery_id)
    }

    pub(super) fn store_rule_copy(&mut self, source: ShardId, copy: RuleCopy) {
        let stored_copy = self.rule_copies.entry(source).or_insert(copy);
        if stored_copy.sent_at <= copy.sent_at {
            *stored_copy = copy;
        }
    }

    pub(super) fn add_forwarding_rule(&mut self, rule: ForwardingRule) {
        if !self.is_forwarding_to(rule.target) {
            self.forwardings.push(Forwarding {
                rule,
                last_cutoff: self.cutoffs.last().map_or(self.time, |entry| entry.0),
                end_sequence: None,
            });
            self.record_forwarding_ends();
        }
    }

    /// Call it only after the jobs whose cut-off has passed have expired.
    pub(super) fn record_forwarding_ends(&mut self) {
        for forwarding in &mut self.forwardings {
            if forwarding.last_cutoff <= self.time {
                forwarding.end_sequence.get_or_insert(self.next_sequence);
            }
        }
    }
}
