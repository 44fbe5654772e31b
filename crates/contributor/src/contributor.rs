//! The state that an agent's contributions share.

mod charging;
mod frame;
mod refunds;

use std::{num::NonZeroU16, sync::Arc, time::Duration};

use bulwark_messages::batch_api::MemberMessage;
use bulwark_node::log_limit::LogLimit;
use bulwark_sealing::{BorrowerCipher, Sealer, VALUE_COUNT};
use bulwark_types::{
    GROUP_SIZE, MAX_AMOUNT_CENTS,
    batch::{BatchHeader, BatchInput, HashedInput},
    ids::{BankId, Digest, JobId, ShardId, WorkerId},
    keys::RootSecret,
    policy::DEFAULT_GRID_MULTIPLIER,
    wire,
};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::{sync::watch, time::Instant};

use self::charging::Decision;
use crate::{
    contribution_metrics::ContributionMetrics, delay::DelayMeter, former_format::FormerFormat,
    host::Host, input_store::InputStore, refusal::Refusal, refused_budgets::RefusedBudgets,
    timing::MAX_TIME_TO_DEADLINE_MS,
};

/// What the tasks that share the budget with the bank's other agents wait for.
#[derive(Default)]
pub struct SiblingSignals {
    /// A charge awaits an exchange.
    pub exchange_needed: watch::Sender<()>,
    /// A register in the shards may need a write.
    pub register_needed: watch::Sender<()>,
    /// A sibling or a shard has answered or failed, which can decide a waiting request.
    pub state_changed: watch::Sender<()>,
}

/// A cache of keys, with the root secret from which they derive.
pub struct KeyCache<T>(Mutex<Option<(T, Arc<RootSecret>)>>);

impl<T> Default for KeyCache<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> KeyCache<T> {
    /// Returns the keys of `secret`. `derive_keys` runs only if the secret has changed.
    pub fn lock_keys(
        &self,
        secret: &Arc<RootSecret>,
        derive_keys: impl FnOnce() -> T,
    ) -> MappedMutexGuard<'_, T> {
        MutexGuard::map(self.0.lock(), |entry| {
            entry.take_if(|(_, former_secret)| !Arc::ptr_eq(former_secret, secret));
            &mut entry
                .get_or_insert_with(|| (derive_keys(), secret.clone()))
                .0
        })
    }
}

/// One agent's side of the collection. Any number of requests can be in progress, and none waits for another.
pub struct Contributor {
    bank: BankId,
    /// `None` unless an earlier release has counted queries under a declared ID format.
    pub former_format: Option<FormerFormat>,
    /// The declared ID format at the agent's first start after release 28eb9ef9.
    first_format: Option<FormerFormat>,
    /// Connects the requests with the tasks that reach the bank's other agents and the shards' registers.
    pub signals: SiblingSignals,
    /// For the heartbeats.
    pub delay_meter: DelayMeter,
    /// The counters of contributions.
    pub metrics: ContributionMetrics,
    grid_multiplier: NonZeroU16,
    error_log: LogLimit,
    cipher: KeyCache<BorrowerCipher>,
    sealer: KeyCache<Sealer>,
    inputs: Mutex<InputStore>,
    refused_budgets: RefusedBudgets,
}

impl Contributor {
    /// Returns a contributor of `bank`, and registers its metrics.
    pub fn new(bank: BankId, former_format: Option<FormerFormat>) -> Self {
        Self {
            bank,
            former_format,
            first_format: None,
            signals: SiblingSignals::default(),
            delay_meter: DelayMeter::default(),
            metrics: ContributionMetrics::register(),
            grid_multiplier: DEFAULT_GRID_MULTIPLIER,
            error_log: LogLimit::default(),
            cipher: KeyCache::default(),
            sealer: KeyCache::default(),
            inputs: Mutex::default(),
            refused_budgets: RefusedBudgets::default(),
        }
    }

    /// Sets the ID format under which release 28eb9ef9 can have counted queries.
    pub fn with_first_format(self, first_format: Option<FormerFormat>) -> Self {
        Self {
            first_format,
            ..self
        }
    }

    /// Sets the size of the budget for checks on the grid, as a multiple of the exact one.
    pub fn with_grid_multiplier(self, grid_multiplier: NonZeroU16) -> Self {
        Self {
            grid_multiplier,
            ..self
        }
    }

    /// Sends `input` to the members of `member_mask`, and keeps it until the last deadline of `header`.
    pub fn send_input(
        &self,
        host: &impl Host,
        header: &BatchHeader,
        member_mask: u8,
        input: &HashedInput,
    ) {
        let (shard, group, now) = (header.id.shard, header.group, Instant::now());
        let time = host.get_ledger_time(shard).unwrap_or_default();
        let lifetimes_ms = header
            .rows
            .iter()
            .map(|row| row.deadline.get_ms_since(time));
        let lifetime_ms = lifetimes_ms.max().unwrap_or(0).min(MAX_TIME_TO_DEADLINE_MS);
        let message = wire::encode(&MemberMessage::Input {
            lifetime_ms: lifetime_ms as u32,
            input: input.get_input().clone(),
        });
        for member in (0..GROUP_SIZE as u8).filter(|member| member_mask >> member & 1 == 1) {
            host.send_to_worker(WorkerId { group, member }, message.clone());
        }
        let expires_at = now + Duration::from_millis(lifetime_ms);
        self.inputs
            .lock()
            .add_input(shard, input.clone(), now, expires_at);
    }

    /// Returns the input with `digest` that was sent for a batch of `shard`, unless it has been evicted.
    pub fn find_input(&self, shard: ShardId, digest: Digest) -> Option<BatchInput> {
        self.inputs.lock().find_input(shard, digest)
    }

    /// Logs `error`, which stays inside the bank, and returns `refusal`.
    pub fn log_error(&self, error: impl std::fmt::Display, refusal: Refusal) -> Refusal {
        if self.error_log.try_acquire() {
            tracing::error!(%error, "cannot contribute");
        }
        refusal
    }

    /// Counts and logs `amounts` if they make the job fail. That failure names no bank, so only this one
    /// learns that it is at fault.
    fn report_if_unusable(&self, amounts: &[u64; VALUE_COUNT], submitter: BankId, job_id: JobId) {
        if amounts.iter().any(|&cents| cents > MAX_AMOUNT_CENTS) {
            self.metrics.unusable_contributions.increment(1);
            if self.error_log.try_acquire() {
                tracing::error!(%submitter, %job_id, "the borrower's position is unusable, so the job fails");
            }
        }
    }

    /// Counts the `decisions` of one request, each with its submitter, in the metrics and the delay.
    fn record_decisions<'a>(
        &self,
        requested_at: Instant,
        decisions: impl IntoIterator<Item = (BankId, &'a Decision)>,
    ) {
        let mut is_outage = None;
        for (submitter, decision) in decisions {
            match decision {
                Decision::Contributed => {
                    self.metrics.contributions.increment(1);
                    (self.metrics.synced_contributions).increment((submitter != self.bank).into());
                    is_outage.get_or_insert(false);
                }
                Decision::Refused(refusal) => {
                    self.metrics.record_refusal(refusal.get_reason());
                    if refusal.get_reason().is_outage() {
                        is_outage = Some(true);
                    }
                }
                Decision::Deferred => {}
            }
        }
        if let Some(is_outage) = is_outage {
            self.delay_meter.record_answer(requested_at, is_outage);
        }
    }
}
