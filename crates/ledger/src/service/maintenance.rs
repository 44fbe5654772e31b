//! A replica's periodic work: ticks, retention and parameters.

use std::{convert::Infallible, time::Duration};

use bulwark_consensus::Role;
use bulwark_types::{expiry_clock::MeasuredInterval, time::Timestamp};
use tokio::time::{Instant, sleep, timeout};

use super::{Ledger, RequestError};
use crate::{command::Command, state::LEASE_TICK_INTERVAL_MS};

const PRUNE_INTERVAL: Duration = Duration::from_secs(5);

impl Ledger {
    /// Runs until the replica stops, and returns the failure that stopped it, if any.
    pub async fn run_maintenance(&self) -> Result<(), String> {
        tokio::select! {
            biased;
            result = self.maintain_replica() => result,
            never = self.run_sequencer() => match never {},
        }
    }

    /// Like [`Self::run_maintenance`], for an owner that runs the sequencer on another thread.
    pub(crate) async fn maintain_replica(&self) -> Result<(), String> {
        let mut status = self.status.clone();
        let mut store_failure = self.store_failure.subscribe();
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.role == Role::Stopped) => {}
            _ = store_failure.wait_for(Option::is_some) => {}
            never = self.request_ticks() => match never {},
            never = self.enforce_retention() => match never {},
            never = self.adapt_parameters() => match never {},
            never = self.follow_revisions() => match never {},
            never = self.monitor_health() => match never {},
            never = self.monitor_partial_cuts() => match never {},
            never = self.monitor_worker_entries() => match never {},
            never = self.publish_status() => match never {},
        }
        let store_failure = self
            .store_failure
            .borrow()
            .as_ref()
            .map(ToString::to_string);
        (store_failure.or_else(|| self.status.borrow().failure.clone())).map_or(Ok(()), Err)
    }

    pub(super) async fn wait_for_leadership(&self) {
        let mut status = self.status.clone();
        if (status.wait_for(|status| status.role == Role::Leader).await).is_err() {
            std::future::pending().await
        }
    }

    /// Requests an entry when the state needs one and no command has provided it.
    ///
    /// While a tick is in flight, only a newer result or a timeout causes another. If each applied entry
    /// did, the entries in flight would multiply for as long as any result is provisional.
    async fn request_ticks(&self) -> Infallible {
        let (mut requested_at, mut requested_index) = (Timestamp::default(), None);
        loop {
            self.wait_for_leadership().await;
            let (tick_time, applied_time, provisional_index) = {
                let state = &self.shared.core.lock().state;
                (
                    state.get_tick_time(),
                    state.get_time(),
                    state.get_provisional_index(),
                )
            };
            let applied = self.shared.entry_applied.notified();
            let Some(tick_time) = tick_time else {
                applied.await;
                continue;
            };
            let now = self.get_leader_time().ok();
            let mut delay_ms = now.map_or(0, |now| tick_time.get_ms_since(now));
            if delay_ms == 0 {
                let timeout_period = requested_at..requested_at.add_ms(LEASE_TICK_INTERVAL_MS);
                let is_in_flight = applied_time < requested_at
                    && now.is_some_and(|now| timeout_period.contains(&now));
                if !is_in_flight || provisional_index > requested_index {
                    self.replica.request_tick();
                    (requested_at, requested_index) = (now.unwrap_or_default(), provisional_index);
                }
                delay_ms = LEASE_TICK_INTERVAL_MS;
            }
            timeout(Duration::from_millis(delay_ms), applied).await.ok();
        }
    }

    /// Like [`Self::get_leader_time`], with the interval before it that this replica has measured.
    pub(super) fn measure_interval(&self) -> Result<MeasuredInterval, RequestError> {
        self.require_leadership()?;
        let time = (self.replica.read_ledger_clock()).ok_or(RequestError::NotLeader)?;
        Ok(MeasuredInterval {
            start: Timestamp(time.steady_since_ms),
            end: Timestamp(time.time_ms),
            lead_ms: time.lead_ms,
        })
    }

    async fn enforce_retention(&self) -> Infallible {
        loop {
            sleep(PRUNE_INTERVAL).await;
            if let Err(RequestError::Store(error)) = self.prune_entries().await {
                self.report_store_failure(error);
            }
        }
    }

    async fn prune_entries(&self) -> Result<(), RequestError> {
        self.commit_min_version().await?;
        self.wait_for_leader_time().await?;
        let interval = self.measure_interval()?;
        (self.propose_command(Command::RecordElapsedTime(interval))).await?;
        self.commit_record().await?;
        let retention_seconds = self.get_settings().retention_seconds;
        let Some(retention_seconds) = retention_seconds.filter(|_| !self.is_sealed()) else {
            return Ok(());
        };
        let retention_ms = retention_seconds.saturating_mul(1000);
        let limit = self.shared.core.lock().state.get_prune_limit(retention_ms);
        self.prune_banks(retention_ms).await?;
        self.reclaim_entries(limit, Instant::now() + PRUNE_INTERVAL)
            .await
    }
}
