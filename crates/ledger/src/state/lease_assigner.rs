//! The leader's choice of each lease's token, challenge and blocks. This is not replicated.
//!
//! Members learn a lease from the leader, so it is complete before the log has it.
//! Invariant: one assigner gives out each block and each token of a group at most once. A lease may start
//! before its commit only inside a committed reservation of its own term, which no other term leases.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE,
    batch::{ApplicationFacts, BatchHeader, BatchLease, InputReference, RowSet},
    book::BookClaim,
    ids::{Digest, EpochId, FencingToken, GroupId},
    job::BlockRange,
    time::Timestamp,
    wire,
};

use super::{
    LedgerState, group::Group, leased_rows::count_row_blocks, reservation_sizer::ReservationSizer,
};
use crate::command::{LeaseCommand, NewJob, RowRefusal};

/// Rows of one batch that have all their votes.
#[derive(Debug, Clone)]
pub struct LeaseRequest {
    /// The whole batch.
    pub header: BatchHeader,
    /// Bit `i` is set if the inputs were sent to member `i`.
    pub member_mask: u8,
    /// Each input with its book. A lease has those that its rows use.
    pub inputs: Vec<(InputReference, Option<BookClaim>)>,
    /// In ascending order of `row_index`.
    pub rows: Vec<ReadyRow>,
}

/// One row of a [`LeaseRequest`].
#[derive(Debug, Clone)]
pub struct ReadyRow {
    /// The index in the batch.
    pub row_index: usize,
    /// From the submitter's vote.
    pub application: ApplicationFacts,
    /// `None` for a saved job.
    pub new_job: Option<NewJob>,
}

/// What the leader adds to a [`LeaseRequest`].
#[derive(Clone, Copy)]
pub struct LeaseSettings {
    /// Ledger time.
    pub now: Timestamp,
    /// The time up to which the state has every report.
    pub report_time: Timestamp,
    /// The fee of each new job.
    pub fee_cents: u64,
    /// The time from a new job's cut-off to its deadline.
    pub clock_skew_bound_ms: u64,
    /// The secret from which challenges derive.
    pub seed: [u8; 32],
}

/// The leases of one [`LeaseRequest`].
#[derive(Debug, Default)]
pub struct Assignment {
    /// The rows that are in no lease, by their index.
    pub refusals: Vec<(usize, RowRefusal)>,
    /// To be logged in this order. There are several if the rows take blocks of several epochs.
    pub proposals: Vec<AssignedLease>,
}

/// A lease that is not yet logged.
#[derive(Debug)]
pub struct AssignedLease {
    /// The command to log.
    pub command: LeaseCommand,
    /// Whether members may get the lease before its commit.
    pub is_reserved: bool,
}

/// What a group can take, after the leases that are committed or proposed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupCapacity {
    /// The group.
    pub group: GroupId,
    /// Whether a coordinator with a quorum has made an offer that has not expired.
    pub is_available: bool,
    /// The time of the newest offer.
    pub reported_at: Timestamp,
    /// The time since then, without an outage of the ledger.
    pub silence_ms: u64,
    /// Offered blocks that no lease has taken.
    pub stock_block_count: u64,
    /// The largest range that the group has offered.
    pub peak_block_count: u64,
    /// The reported rate of generation.
    pub production_blocks_per_second: u64,
    /// The offer's `max_lease_count`.
    pub max_job_count: u32,
    /// Rows without a result that have neither lapsed nor been released.
    pub leased_job_count: u32,
    /// The blocks of those rows.
    pub leased_block_count: u64,
    /// Sets of three members for first plans, to be used in turn.
    pub member_masks: Vec<u8>,
}

#[derive(Default)]
struct GroupAssignments {
    newest_token: FencingToken,
    /// For each epoch, the index after the last assigned block.
    assigned_ends: BTreeMap<EpochId, u64>,
    /// Includes every lease that the state has not applied, in token order.
    proposed_leases: VecDeque<Arc<BatchLease>>,
}

impl GroupAssignments {
    /// Returns the first of `rows` that fit into the first range with room for any, and their blocks.
    fn find_blocks(
        &self,
        group: &Group,
        lease: &BatchLease,
        rows: RowSet,
    ) -> Option<(RowSet, BlockRange)> {
        group
            .list_unleased_from(&self.assigned_ends)
            .find_map(|range| {
                let (mut selected_rows, mut end) = (RowSet::default(), range.start);
                for row_index in rows.iter() {
                    let block_count = count_row_blocks(lease, RowSet::from_iter([row_index]));
                    if block_count <= range.end - end {
                        selected_rows.insert(row_index);
                        end += block_count;
                    }
                }
                (!selected_rows.is_empty()).then_some((selected_rows, BlockRange { end, ..range }))
            })
    }
}

/// The assignments of one leader in one Raft term.
#[derive(Default)]
pub struct LeaseAssigner {
    term: Option<u64>,
    reservations: ReservationSizer,
    groups: BTreeMap<GroupId, GroupAssignments>,
}

/// Returns the command for `rows` of `request`, without a token, a challenge and blocks.
fn build_command(
    state: &LedgerState,
    request: &LeaseRequest,
    rows: RowSet,
    settings: LeaseSettings,
) -> LeaseCommand {
    let ready_rows = (request.rows.iter()).filter(|row| rows.contains(row.row_index));
    let (inputs, book_claims) = (request.inputs.iter())
        .map(|&(input, claim)| {
            let used_rows = input.used_rows & rows;
            (InputReference { used_rows, ..input }, claim)
        })
        .filter(|(input, _)| !input.used_rows.is_empty())
        .unzip();
    let lease = BatchLease {
        token: FencingToken::default(),
        header: request.header.clone(),
        rows,
        blocks: BlockRange::default(),
        challenge: Digest::default(),
        admission_revision: state.get_record().map_or(0, |record| record.revision),
        member_mask: request.member_mask,
        inputs,
        applications: ready_rows.clone().map(|row| row.application).collect(),
    };
    LeaseCommand {
        lease: lease.into(),
        new_jobs: ready_rows.map(|row| row.new_job.clone()).collect(),
        book_claims,
        fee_cents: settings.fee_cents,
        clock_skew_bound_ms: settings.clock_skew_bound_ms,
        reserved_end: 0,
    }
}

/// Removes and returns the rows of `request` that `state` already refuses, so that they take no blocks.
fn remove_refused_rows(
    state: &LedgerState,
    request: &mut LeaseRequest,
    draft: &LeaseCommand,
    now: Timestamp,
) -> Vec<(usize, RowRefusal)> {
    let (outdated_inputs, mut refusals) = (state.list_outdated_inputs(draft), Vec::new());
    request.rows.retain_mut(|row| {
        let new_job = row.new_job.as_ref();
        let refusal = match state.check_row(draft, row.row_index, new_job, &outdated_inputs) {
            Ok(header) if new_job.is_some() && draft.compute_cutoff(&header) <= now => {
                RowRefusal::PastCutoff
            }
            Ok(_) => {
                if let Some(job) = &mut row.new_job {
                    job.checked_sequence = state.next_sequence;
                }
                return true;
            }
            Err(refusal) => refusal,
        };
        refusals.push((row.row_index, refusal));
        false
    });
    refusals
}

impl LeaseAssigner {
    /// Skips the blocks that an earlier leader may have started, since the state discards them only
    /// with the first entry of `term`.
    pub fn enter_term(&mut self, state: &LedgerState, term: u64) {
        if self.term.replace(term) != Some(term) {
            let skip_reserved_blocks = |group: &Group| GroupAssignments {
                assigned_ends: group.reserved_ends.clone(),
                ..GroupAssignments::default()
            };
            self.groups = (state.groups.iter())
                .map(|(&id, group)| (id, skip_reserved_blocks(group)))
                .collect();
        }
    }

    /// Gives the rows of `request` the next blocks of their group's offer.
    pub fn assign_leases(
        &mut self,
        state: &LedgerState,
        mut request: LeaseRequest,
        settings: LeaseSettings,
    ) -> Assignment {
        let term = request.header.id.term;
        self.enter_term(state, term);
        let list_rows = |request: &LeaseRequest| -> RowSet {
            request.rows.iter().map(|row| row.row_index).collect()
        };
        let draft = build_command(state, &request, list_rows(&request), settings);
        let mut refusals = remove_refused_rows(state, &mut request, &draft, settings.now);
        let (mut remaining_rows, mut proposals) = (list_rows(&request), Vec::new());
        let group = (state.groups.get(&request.header.group))
            .filter(|group| state.is_group_available(group, settings.report_time));
        let assigned = self.groups.entry(request.header.group).or_default();
        while let Some(group) = group
            && let Some((rows, blocks)) = assigned.find_blocks(group, &draft.lease, remaining_rows)
        {
            remaining_rows = remaining_rows - rows;
            let min_token = (settings.now.0).saturating_mul(state.parameters.tokens_per_ms.into());
            let previous_token = assigned.newest_token.max(group.newest_batch_token);
            assigned.newest_token = FencingToken(min_token.max(previous_token.0 + 1));

            let mut command = build_command(state, &request, rows, settings);
            command.reserved_end = self.reservations.choose_end(group, blocks);
            let lease = Arc::make_mut(&mut command.lease);
            (lease.token, lease.blocks) = (assigned.newest_token, blocks);
            let name = wire::encode(&(lease.header.id, lease.token));
            lease.challenge = Digest(blake3::keyed_hash(&settings.seed, &name).into());

            (assigned.assigned_ends).retain(|&epoch, _| epoch >= group.oldest_epoch);
            assigned.assigned_ends.insert(blocks.epoch, blocks.end);
            (assigned.proposed_leases).retain(|lease| lease.token > group.newest_batch_token);
            assigned.proposed_leases.push_back(command.lease.clone());
            proposals.push(AssignedLease {
                command,
                is_reserved: group.is_reserved(term, blocks),
            });
        }
        refusals.extend((remaining_rows.iter()).map(|row_index| (row_index, RowRefusal::NoStock)));
        Assignment {
            refusals,
            proposals,
        }
    }

    /// Stops counting `lease` as proposed. Its blocks stay assigned.
    pub fn end_proposal(&mut self, lease: &BatchLease) {
        let assigned = self.groups.entry(lease.header.group).or_default();
        (assigned.proposed_leases).retain(|proposed| proposed.challenge != lease.challenge);
    }

    /// Like [`Self::end_proposal`] for every lease, once nothing awaits their commits.
    pub fn end_all_proposals(&mut self) {
        (self.groups.values_mut()).for_each(|assigned| assigned.proposed_leases.clear());
    }

    /// Lists the capacity of each group that has registered a key, at ledger time `now`.
    pub fn list_capacities(&self, state: &LedgerState, now: Timestamp) -> Vec<GroupCapacity> {
        let unassigned = GroupAssignments::default();
        let measure_capacity = |(&id, group): (&GroupId, &Group)| {
            let assigned = self.groups.get(&id).unwrap_or(&unassigned);
            let proposed_rows = (assigned.proposed_leases.iter())
                .filter(|lease| lease.token > group.newest_batch_token)
                .map(|lease| (lease, lease.rows));
            let leased_rows = (group.batch_leases.values())
                .map(|rows| (&rows.lease, rows.get_running_rows()))
                .chain(proposed_rows);
            GroupCapacity {
                group: id,
                is_available: state.is_group_available(group, now),
                reported_at: group.reported_at,
                silence_ms: state.measure_silence_ms(group, now),
                stock_block_count: (group.list_unleased_from(&assigned.assigned_ends))
                    .fold(0, |sum, range| sum.saturating_add(range.end - range.start)),
                peak_block_count: group.peak_block_count,
                production_blocks_per_second: group.health.production_blocks_per_second,
                max_job_count: group.offer.max_lease_count,
                leased_job_count: leased_rows.clone().map(|(_, rows)| rows.len() as u32).sum(),
                leased_block_count: (leased_rows
                    .map(|(lease, rows)| count_row_blocks(lease, rows)))
                .sum(),
                member_masks: list_member_masks(group),
            }
        };
        let groups = state.groups.iter().filter(|(_, group)| group.key.is_some());
        groups.map(measure_capacity).collect()
    }
}

/// Returns the coordinator's suggestions, or without any the first three live members.
fn list_member_masks(group: &Group) -> Vec<u8> {
    if !group.offer.member_masks.is_empty() {
        return group.offer.member_masks.clone();
    }
    let live_members = (0..GROUP_SIZE).filter(|&member| group.health.live_members[member]);
    vec![(live_members.take(GROUP_QUORUM)).fold(0, |mask, member| mask | 1 << member)]
}
