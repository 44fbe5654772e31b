//! The leader's part of admission control: the credits' allocator, and the hard limits that also bound
//! a bank that ignores its credits. Nothing here affects the replicated state.

use bulwark_admission::{Allocator, ShardLoad, Supply};
use bulwark_types::{
    ids::{BankId, GroupId},
    job::JobHeader,
    time::Timestamp,
};

use crate::state::{GroupLoad, LedgerState};

const MAX_LIVE_BYTES: u64 = 256 << 20;
const MAX_BANK_LIVE_BYTES: u64 = 64 << 20;
/// How long after its offer has expired a group is expected to resume.
const MAX_OVERDUE_MS: u64 = 1000;

/// A job that asks for admission.
#[derive(Clone, Copy)]
pub(crate) struct AdmissionRequest<'a> {
    pub header: &'a JobHeader,
    pub block_count: u64,
    pub byte_count: u64,
    pub cutoff: Timestamp,
}

/// Why the leader refuses a job.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// Its cut-off has passed, or is nearer than the delay of the overloaded shard.
    Cutoff,
    Memory,
    /// The bank's stored inputs fill its quota.
    Disk,
    NoCandidate,
    /// The shard cannot finish its live jobs in time for this one.
    Backlog,
}

impl Refusal {
    pub const ALL: [Self; 5] = [
        Self::Cutoff,
        Self::Memory,
        Self::Disk,
        Self::NoCandidate,
        Self::Backlog,
    ];

    /// Returns the metric that counts this refusal.
    pub fn register_counter(self) -> metrics::Counter {
        let label = match self {
            Self::Cutoff => "past_cutoff",
            Self::Disk => "disk",
            Self::Memory => "memory",
            Self::NoCandidate => "no_candidate",
            Self::Backlog => "backlog",
        };
        metrics::counter!("bulwark_ledger_refused_jobs_total", "reason" => label)
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    pub allocator: Allocator,
    /// Of the admitted jobs that the log has not applied.
    reserved_bytes: u64,
    reserved_count: usize,
}

impl Admission {
    /// Reserves the job's memory, which the caller releases when its proposal ends.
    pub fn admit_job(
        &mut self,
        state: &LedgerState,
        request: AdmissionRequest<'_>,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        // A refused job gives no new sample, so without this only heartbeats would end the refusals.
        self.allocator.advance_time(now);
        let remaining_ms = request.cutoff.get_ms_since(now);
        let (live_bytes, bank_bytes) = state.measure_live_bytes(request.header.submitter);
        let can_lease = |&group: &GroupId| {
            let load = state.measure_load_until(group, request.cutoff);
            // The evaluation gets the last third of the time.
            let produced_count =
                load.production_blocks_per_second as f64 * remaining_ms as f64 / 1500.0;
            is_usable(state, &load, now)
                && load.queued_block_count + request.block_count as f64
                    <= load.stock_block_count as f64 + produced_count
        };
        let refusal = if remaining_ms <= self.allocator.get_required_ledger_time_ms().into() {
            Refusal::Cutoff
        } else if live_bytes + self.reserved_bytes >= MAX_LIVE_BYTES
            || bank_bytes >= MAX_BANK_LIVE_BYTES
        {
            Refusal::Memory
        } else if !request.header.candidates.iter().any(can_lease) {
            Refusal::NoCandidate
        } else if !(self.allocator).check_backlog(
            request.header.submitter,
            request.cutoff,
            self.reserved_count,
            state,
            now,
        ) {
            Refusal::Backlog
        } else {
            self.reserved_count += 1;
            self.reserved_bytes += request.byte_count;
            return Ok(());
        };
        Err(refusal)
    }

    pub fn release_memory(&mut self, byte_count: u64) {
        self.reserved_count -= 1;
        self.reserved_bytes -= byte_count;
    }
}

fn is_usable(state: &LedgerState, load: &GroupLoad, now: Timestamp) -> bool {
    let max_silence_ms = state.get_parameters().offer_lifetime_ms + MAX_OVERDUE_MS;
    load.has_quorum
        && load.max_lease_count > 0
        && state.measure_silence_ms(load, now) <= max_silence_ms
}

impl ShardLoad for LedgerState {
    fn measure_supply(&self, now: Timestamp) -> Supply {
        let loads = self
            .list_group_loads()
            .filter(|load| is_usable(self, load, now));
        loads.fold(Supply::default(), |sum, load| Supply {
            group_count: sum.group_count + 1,
            leased_count: sum.leased_count + u64::from(load.leased_count),
            stock_block_count: sum.stock_block_count.saturating_add(load.stock_block_count),
        })
    }

    fn list_job_sizes(&self, bank: BankId) -> impl Iterator<Item = (u64, usize)> {
        self.list_live_job_sizes(bank)
    }

    fn list_cutoffs(&self) -> impl ExactSizeIterator<Item = Timestamp> {
        self.cutoffs.iter().map(|&(cutoff, _)| cutoff)
    }
}
