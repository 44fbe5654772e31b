//! The leader's choice of the state machine's parameters, which follow the network's delay.

use std::{collections::VecDeque, convert::Infallible, time::Duration};

use bulwark_protocol::{MAX_ATTEMPT_COUNT, ledger_api::LEASE_DURATION_MS};
use tokio::time::{Instant, sleep};

use super::Ledger;
use crate::{command::Command, state::Parameters};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The median of this many samples ignores a pause.
const SAMPLE_COUNT: usize = 5;
/// A smaller change of the round trip changes no parameter.
const MIN_CHANGE_MS: u64 = 30;
/// A longer lease would leave a job of 3 s no time for its other candidate.
const MAX_ROUND_TRIP_MS: u64 = 300;
const OFFER_LIFETIME_MS: u64 = 500;
const OUTAGE_THRESHOLD_MS: u64 = 400;
/// A grant's commit, its way to the coordinator and the renewal's way back, and one retransmission.
const ROUND_TRIPS_PER_LEASE: u64 = 3;
/// Far above the leases that a shard can grant in one millisecond.
const TOKENS_PER_MS: u32 = 1024;
const DEFERRAL_THRESHOLD_MS: u64 = 4000;
const RESERVED_PERCENT: u8 = 25;

/// Returns this build's parameters for a shard that has `current` ones, and whose leader reaches a
/// majority in `measured_ms`. They leave the same margins at any round trip.
pub(crate) fn choose_parameters(current: &Parameters, measured_ms: Option<u64>) -> Parameters {
    let current_ms = current.offer_lifetime_ms.saturating_sub(OFFER_LIFETIME_MS);
    let round_trip_ms = (measured_ms.map(|measured_ms| measured_ms.min(MAX_ROUND_TRIP_MS)))
        .filter(|measured_ms| measured_ms.abs_diff(current_ms) >= MIN_CHANGE_MS)
        .unwrap_or(current_ms);
    Parameters {
        lease_duration_ms: LEASE_DURATION_MS + ROUND_TRIPS_PER_LEASE * round_trip_ms,
        offer_lifetime_ms: OFFER_LIFETIME_MS + round_trip_ms,
        outage_threshold_ms: OUTAGE_THRESHOLD_MS + round_trip_ms,
        max_attempt_count: MAX_ATTEMPT_COUNT as u8,
        tokens_per_ms: TOKENS_PER_MS,
        deferral_threshold_ms: DEFERRAL_THRESHOLD_MS,
        reserved_percent: RESERVED_PERCENT,
        ..Parameters::INITIAL
    }
}

impl Ledger {
    /// While this replica leads, logs its choice whenever the state has other parameters.
    pub(super) async fn adapt_parameters(&self) -> Infallible {
        let mut samples_ms = VecDeque::new();
        loop {
            self.wait_for_leadership().await;
            let mut sorted_ms = Vec::from(samples_ms.clone());
            sorted_ms.sort_unstable();
            let median_ms = (sorted_ms.len() == SAMPLE_COUNT).then(|| sorted_ms[SAMPLE_COUNT / 2]);
            let current = self.shared.core.lock().state.get_parameters();
            let chosen = choose_parameters(&current, median_ms);
            if chosen != current
                && (self.propose_command(Command::SetParameters(chosen)).await).is_ok()
            {
                tracing::info!(chosen.lease_duration_ms, "new parameters");
            }
            sleep(SAMPLE_INTERVAL).await;
            let start = Instant::now();
            match self.replica.wait_for_linearizable_read().await {
                Ok(_) => samples_ms.push_front(start.elapsed().as_millis() as u64),
                Err(_) => samples_ms.clear(),
            }
            samples_ms.truncate(SAMPLE_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_duration_follows_the_round_trip_and_ignores_its_noise() {
        let mut parameters = Parameters::INITIAL;
        for (measured_ms, expected_duration_ms) in [
            (Some(22), 800),
            (Some(70), 1010),
            (Some(90), 1010),
            (None, 1010),
            (Some(5000), 1700),
            (Some(0), 800),
        ] {
            parameters = choose_parameters(&parameters, measured_ms);
            assert_eq!(parameters.lease_duration_ms, expected_duration_ms);
        }
    }
}
