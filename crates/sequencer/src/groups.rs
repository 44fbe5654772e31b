//! Which groups a row may use.
//!
//! A submitter that operates a member sees the masked verdict there, even if the job then expires.
//! Invariant: a submitter's *eligible* groups depend on the ledger's state alone. So no vote moves a row to the
//! submitter's own group, and no choice of the submitter makes another bank missing.

use std::collections::BTreeMap;

use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE,
    ids::{BankId, GroupId},
    job::JobHeader,
    time::Timestamp,
};

use crate::{
    row::{Row, RowError},
    timing::UNUSABLE_GROUP_LIFETIME_MS,
    view::{GroupFacts, GroupView},
};

pub(crate) const ALL_MEMBERS_MASK: u8 = (1 << GROUP_SIZE) - 1;

pub(crate) fn is_quorum(mask: u8) -> bool {
    (mask & ALL_MEMBERS_MASK).count_ones() as usize >= GROUP_QUORUM
}

/// A group that has proven unusable for one row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Exclusion {
    pub group: GroupId,
    /// The contributor that cannot use it, if that is the cause.
    pub bank: Option<BankId>,
}

impl GroupFacts {
    /// Returns whether the members in `mask` can finish a job now, or once a group without a quorum is back.
    fn has_quorum(&self, mask: u8) -> bool {
        is_quorum(mask) && (is_quorum(mask & self.live_mask) || !is_quorum(self.live_mask))
    }

    fn can_evaluate(&self, header: &JobHeader, reader_mask: u8) -> bool {
        (self.policy_masks.get(&header.policy_digest))
            .is_some_and(|mask| self.has_quorum(mask & reader_mask))
    }
}

#[derive(Default)]
pub(crate) struct Groups {
    views: Vec<GroupView>,
    /// When each contributor last found a group unusable.
    unusable_groups: BTreeMap<(GroupId, BankId), Timestamp>,
    batch_counts: BTreeMap<GroupId, usize>,
    /// Whether the result of [`Self::list_permitted_groups`] can have changed for some row.
    pub has_changed: bool,
}

impl Groups {
    pub fn apply_views(&mut self, views: Vec<GroupView>, now: Timestamp) {
        let unusable_count = self.unusable_groups.len();
        (self.unusable_groups).retain(|_, time| now < time.add_ms(UNUSABLE_GROUP_LIFETIME_MS));
        self.has_changed |= unusable_count != self.unusable_groups.len()
            || !self.list_facts().eq(views.iter().map(|view| &view.facts));
        self.views = views;
    }

    pub fn list_facts(&self) -> impl Iterator<Item = &GroupFacts> + Clone {
        self.views.iter().map(|view| &view.facts)
    }

    /// Omits the draining groups, whose key shares may have leaked.
    fn list_accepting_groups(&self) -> impl Iterator<Item = &GroupFacts> + Clone {
        self.list_facts().filter(|facts| !facts.is_draining)
    }

    /// Returns the groups of the best tier, and those that would be as good if they were available. The view has
    /// an unavailable group only while it may be changing its coordinator, which must make no bank missing.
    /// The `failed_groups` count as unavailable.
    fn list_eligible_groups(
        &self,
        submitter: BankId,
        failed_groups: &[GroupId],
    ) -> impl Iterator<Item = &GroupFacts> + Clone {
        let get_tier = move |facts: &GroupFacts| {
            let is_operated = facts.operators.contains(&submitter);
            (
                !facts.is_available || failed_groups.contains(&facts.group),
                is_operated,
            )
        };
        let best_tier = self.list_accepting_groups().map(get_tier).min();
        (self.list_accepting_groups())
            .filter(move |facts| best_tier.is_some_and(|best| get_tier(facts).1 <= best.1))
    }

    /// Returns whether `bank` has found each group unusable that could evaluate the job of `header`.
    pub fn has_no_usable_group(&self, bank: BankId, header: &JobHeader) -> bool {
        (self.list_eligible_groups(header.submitter, &[]))
            .filter(|facts| facts.can_evaluate(header, ALL_MEMBERS_MASK))
            .all(|facts| self.unusable_groups.contains_key(&(facts.group, bank)))
    }

    pub fn record_unusable_group(&mut self, group: GroupId, bank: BankId, now: Timestamp) {
        self.has_changed |= self.unusable_groups.insert((group, bank), now).is_none();
    }

    pub fn record_usable_group(&mut self, group: GroupId, bank: BankId) {
        self.has_changed |= self.unusable_groups.remove(&(group, bank)).is_some();
    }

    /// Returns whether the members in `reader_mask` suffice. The lease of a group that has left the view fails anyway.
    pub fn can_evaluate(&self, group: GroupId, header: &JobHeader, reader_mask: u8) -> bool {
        let facts = self.list_facts().find(|facts| facts.group == group);
        is_quorum(reader_mask)
            && facts
                .is_none_or(|facts| !facts.is_draining && facts.can_evaluate(header, reader_mask))
    }

    /// Returns the eligible groups with which `row` most likely succeeds. It is empty if no group is running.
    ///
    /// A row is collected once even if no group has its policy, since a bank's refusal of that comes first.
    pub fn list_permitted_groups(
        &self,
        row: &Row,
        exclusions: &[Exclusion],
    ) -> Result<Vec<GroupId>, RowError> {
        let (header, saved_job) = (row.get_header(), row.saved_job.as_ref());
        let needs_other_group = |bank| !self.has_no_usable_group(bank, header);
        let rank_group = |facts: &GroupFacts| {
            let (group, has_policy) = (facts.group, facts.can_evaluate(header, ALL_MEMBERS_MASK));
            let is_excluded = (exclusions.iter()).any(|exclusion| {
                !has_policy
                    || (exclusion.group == group && exclusion.bank.is_none_or(needs_other_group))
            }) || saved_job
                .is_some_and(|job| job.excluded_groups.contains(&group));
            let is_unusable = (self.unusable_groups)
                .range((group, BankId(0))..=(group, BankId(u16::MAX)))
                .any(|(&(_, bank), _)| {
                    header.contributors.contains(&bank) && needs_other_group(bank)
                });
            let rank = (
                !has_policy,
                is_unusable,
                !facts.is_available,
                !facts.has_quorum(facts.all_banks_mask),
                saved_job.is_some_and(|job| job.last_group == group),
            );
            (!is_excluded).then_some((rank, group))
        };
        // A submitter can cause a release, by an input that the members cannot read, but not one that costs an attempt.
        let failed_groups = saved_job
            .filter(|job| usize::from(job.attempt) >= job.excluded_groups.len())
            .map_or(&[][..], |job| &job.excluded_groups);
        let ranked = Vec::from_iter(
            self.list_eligible_groups(header.submitter, failed_groups)
                .filter_map(rank_group),
        );
        match ranked.iter().min() {
            None if self.list_accepting_groups().next().is_none() => Ok(Vec::new()),
            None => Err(RowError::NoEvaluators),
            Some((best_rank, _)) => Ok((ranked.iter())
                .filter_map(|(rank, group)| (rank == best_rank).then_some(*group))
                .collect()),
        }
    }

    /// Returns the three members that get the inputs of the next batch of `group`.
    pub fn take_member_mask(&mut self, group: GroupId) -> u8 {
        let view = self.views.iter().find(|view| view.facts.group == group);
        let masks = &view.expect("a permitted group is in the view").member_masks;
        let batch_count = self.batch_counts.entry(group).or_default();
        *batch_count += 1;
        masks[*batch_count % masks.len()]
    }
}
