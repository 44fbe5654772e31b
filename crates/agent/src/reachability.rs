//! Measures whether other banks reach this agent. Heartbeats do not show that, since it opens their
//! connection itself.
//!
//! Any message of another bank is proof, so no bank can make this one unreachable. An agent that gets
//! none asks for one. An agent is *isolated* if it has no connection to most running banks, since they lack
//! its revision or a firewall is in between.

use std::time::Duration;

use bulwark_messages::heartbeat::HEARTBEAT_INTERVAL_MS;
use bulwark_types::{MAX_COLLUDING_COUNT, outage::MIN_DOWN_DELAY};
use parking_lot::Mutex;
use tokio::time::Instant;

const MAX_SILENCE: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);
/// The banks that get a repeated request.
const RETRY_BANK_COUNT: usize = MAX_COLLUDING_COUNT + 1;

/// The requests for a probe since the last message of another bank.
struct OpenRequests {
    first_sent_at: Instant,
    last_sent_at: Instant,
    /// Omits the last heartbeat's round trip, which the leader adds itself.
    delay: Duration,
}

#[derive(Default)]
struct State {
    contacted_at: Option<Instant>,
    open_requests: Option<OpenRequests>,
    is_isolated: bool,
}

#[derive(Default)]
pub struct Reachability(Mutex<State>);

impl Reachability {
    /// Records a message on a connection that another bank or a replica has opened.
    pub fn record_contact(&self) {
        let state = &mut *self.0.lock();
        (state.contacted_at, state.open_requests) = (Some(Instant::now()), None);
    }

    pub fn set_isolated(&self, is_isolated: bool) {
        self.0.lock().is_isolated = is_isolated;
    }

    pub fn is_isolated(&self) -> bool {
        self.0.lock().is_isolated
    }

    /// Returns how long other banks take to reach this agent, at least.
    pub fn get_delay(&self) -> Duration {
        (self.0.lock().open_requests.as_ref()).map_or(Duration::ZERO, |requests| requests.delay)
    }

    /// Returns the cause for `/readyz`, if no other bank reaches this agent.
    pub fn describe_fault(&self) -> Option<String> {
        let cause = "no other bank can connect to this agent; check its address in the topology, its listen_address and the firewall";
        (self.get_delay() >= MIN_DOWN_DELAY).then(|| cause.to_owned())
    }

    /// Returns how many banks to ask for a probe now.
    pub fn start_request(&self) -> usize {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        if let Some(requests) = &mut state.open_requests {
            requests.delay = requests.last_sent_at - requests.first_sent_at;
            requests.last_sent_at = now;
            return RETRY_BANK_COUNT;
        }
        if (state.contacted_at).is_some_and(|time| now < time + MAX_SILENCE) {
            return 0;
        }
        state.open_requests = Some(OpenRequests {
            first_sent_at: now,
            last_sent_at: now,
            delay: Duration::ZERO,
        });
        1
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_omits_the_last_round_trip_and_ends_with_any_contact() {
        let (reachability, round_trip) = (Reachability::default(), Duration::from_secs(3));
        for (expected_count, expected_delay) in
            [(1, Duration::ZERO), (3, Duration::ZERO), (3, round_trip)]
        {
            advance(round_trip).await;
            assert_eq!(reachability.start_request(), expected_count);
            assert_eq!(reachability.get_delay(), expected_delay);
        }
        reachability.record_contact();
        assert_eq!(reachability.start_request(), 0);
        assert_eq!(reachability.get_delay(), Duration::ZERO);
    }
}
