//! The leader's choice of the state machine's parameters, which follow the network's delay and the replicas' builds.

use std::{collections::VecDeque, convert::Infallible, time::Duration};

use bulwark_messages::ledger_api::{LEASE_DURATION_MS, TOKENS_PER_MS};
use bulwark_types::{
    MAX_ATTEMPT_COUNT,
    wire::{MIN_WIRE_VERSION, WIRE_VERSION},
};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{Ledger, RequestError};
use crate::{
    command::Command,
    peer::{PeerRequest, PeerResponse, call_peer},
    state::Parameters,
};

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
/// The part of a commit's duration beyond the round trip that the values above allow for. A longer
/// one is rounded down to a multiple of this.
const COMMIT_DELAY_STEP_MS: u64 = 200;
/// A longer commit is an outage, however regular it is.
const MAX_COMMIT_DELAY_MS: u64 = 4000;
/// A grant's commit, and the commit of the report that precedes its renewal.
const COMMITS_PER_LEASE: u64 = 2;
const DEFERRAL_THRESHOLD_MS: u64 = 4000;
const RESERVED_PERCENT: u8 = 25;

/// Returns this build's parameters for a shard that has `current` ones, and whose leader reaches a
/// majority in `measured_ms` and commits in `commit_ms`. They leave the same margins at any delay.
pub(crate) fn choose_parameters(
    current: &Parameters,
    measured_ms: Option<u64>,
    commit_ms: Option<u64>,
) -> Parameters {
    let offer_extension_ms = current.offer_lifetime_ms.saturating_sub(OFFER_LIFETIME_MS);
    let current_ms = (current.lease_duration_ms)
        .saturating_sub(LEASE_DURATION_MS + offer_extension_ms)
        / (ROUND_TRIPS_PER_LEASE - 1);
    let round_trip_ms = (measured_ms.map(|measured_ms| measured_ms.min(MAX_ROUND_TRIP_MS)))
        .filter(|measured_ms| measured_ms.abs_diff(current_ms) >= MIN_CHANGE_MS)
        .unwrap_or(current_ms);
    let commit_margin_ms =
        commit_ms.map_or(offer_extension_ms.saturating_sub(current_ms), |commit_ms| {
            let delay_ms = commit_ms
                .saturating_sub(round_trip_ms)
                .min(MAX_COMMIT_DELAY_MS);
            COMMITS_PER_LEASE * (delay_ms - delay_ms % COMMIT_DELAY_STEP_MS)
        });
    Parameters {
        version: current.version.max(MIN_WIRE_VERSION),
        lease_duration_ms: LEASE_DURATION_MS
            + ROUND_TRIPS_PER_LEASE * round_trip_ms
            + commit_margin_ms,
        offer_lifetime_ms: OFFER_LIFETIME_MS + round_trip_ms + commit_margin_ms,
        outage_threshold_ms: OUTAGE_THRESHOLD_MS + round_trip_ms + commit_margin_ms,
        max_attempt_count: MAX_ATTEMPT_COUNT as u8,
        // At a limit, acknowledgements would be dropped, and their callbacks would stay in the outbox.
        max_outbox_range_count: u32::MAX,
        tokens_per_ms: TOKENS_PER_MS,
        deferral_threshold_ms: DEFERRAL_THRESHOLD_MS,
        reserved_percent: RESERVED_PERCENT,
        ..Parameters::INITIAL
    }
}

/// Returns the newest version that this build and every peer support, or 0 if a peer did not answer.
fn select_common_version(responses: Vec<PeerResponse>) -> u8 {
    let versions = responses.into_iter().map(|response| match response {
        PeerResponse::Version(version) => version,
        _ => 0,
    });
    versions.fold(WIRE_VERSION, u8::min)
}

impl Ledger {
    /// Logs `MIN_WIRE_VERSION` in a new shard, or in one of an earlier release. Every replica that
    /// can connect supports it, and no request is served under older rules.
    pub(super) async fn commit_min_version(&self) -> Result<(), RequestError> {
        let current = self.shared.core.lock().state.get_parameters();
        if current.version < MIN_WIRE_VERSION {
            let chosen = choose_parameters(&current, None, None);
            self.propose_command(Command::SetParameters(chosen)).await?;
        }
        Ok(())
    }

    async fn fetch_common_version(&self) -> u8 {
        if self.shared.core.lock().state.get_parameters().version == WIRE_VERSION {
            return WIRE_VERSION;
        }
        let ask_peer = |index| {
            call_peer(
                &*self.network,
                index,
                PeerRequest::GetVersion,
                SAMPLE_INTERVAL,
            )
        };
        select_common_version(join_all(self.list_peers().map(ask_peer)).await)
    }

    /// While this replica leads, logs its choice whenever the state has other parameters.
    pub(super) async fn adapt_parameters(&self) -> Infallible {
        let mut samples_ms = VecDeque::<[u64; 2]>::new();
        loop {
            self.wait_for_leadership().await;
            let [round_trip_ms, commit_ms] = [0, 1].map(|column| {
                let mut sorted_ms: Vec<_> =
                    samples_ms.iter().map(|sample| sample[column]).collect();
                sorted_ms.sort_unstable();
                (sorted_ms.len() == SAMPLE_COUNT).then(|| sorted_ms[SAMPLE_COUNT / 2])
            });
            let common_version = self.fetch_common_version().await;
            let current = self.shared.core.lock().state.get_parameters();
            let mut chosen = choose_parameters(&current, round_trip_ms, commit_ms);
            chosen.version = chosen.version.max(common_version);
            if chosen != current
                && (self.propose_command(Command::SetParameters(chosen)).await).is_ok()
            {
                tracing::info!(chosen.version, chosen.lease_duration_ms, "new parameters");
            }
            sleep(SAMPLE_INTERVAL).await;
            let start = Instant::now();
            match self.replica.wait_for_linearizable_read().await {
                Ok(_) => {
                    let durations = [start.elapsed(), self.replica.get_commit_duration()];
                    samples_ms.push_front(durations.map(|duration| duration.as_millis() as u64));
                }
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
    fn a_version_needs_this_build_and_an_answer_of_every_peer() {
        use PeerResponse::{Failed, Version};
        let (older, newer) = (WIRE_VERSION - 1, WIRE_VERSION + 1);
        for (responses, expected) in [
            (vec![Version(newer), Version(newer)], WIRE_VERSION),
            (vec![Version(newer), Version(older)], older),
            (vec![Version(newer), Failed("timed out".into())], 0),
        ] {
            assert_eq!(select_common_version(responses), expected);
        }
    }

    #[test]
    fn regular_slow_commits_are_no_outage() {
        let mut parameters = Parameters::INITIAL;
        for (commit_ms, expected_threshold_ms) in [
            (Some(250), 470),
            (Some(900), 2070),
            (None, 2070),
            (Some(80), 470),
        ] {
            parameters = choose_parameters(&parameters, commit_ms.map(|_| 70), commit_ms);
            assert_eq!(parameters.outage_threshold_ms, expected_threshold_ms);
            assert_eq!(parameters.lease_duration_ms, expected_threshold_ms + 540);
        }
    }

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
            parameters = choose_parameters(&parameters, measured_ms, measured_ms.map(|_| 0));
            assert_eq!(parameters.lease_duration_ms, expected_duration_ms);
        }
    }
}
