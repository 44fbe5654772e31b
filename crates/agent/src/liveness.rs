//! Whether a shard answers this agent. No I/O and no clock.
//!
//! A leader answers a heartbeat four times a second, so silence shows quickly. The agent's own pause looks the
//! same, and so silence alone only makes the shard *suspect*, which costs no request its answer.
//!
//! Invariant: a shard is *down* only after two successive probes have failed with no answer since the first was sent.

use std::time::Duration;

use bulwark_messages::heartbeat::HEARTBEAT_INTERVAL_MS;
use bulwark_transport::LedgerError;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

const MAX_SILENCE: Duration = Duration::from_millis(2 * HEARTBEAT_INTERVAL_MS);

struct State {
    answered_at: Instant,
    /// When the last failed probe was sent, unless an answer has arrived since.
    failed_probe_sent_at: Option<Instant>,
}

pub struct Liveness {
    state: Mutex<State>,
    /// The last probe's error, while the shard is down.
    outage: watch::Sender<Option<LedgerError>>,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        let state = State {
            answered_at: now,
            failed_probe_sent_at: None,
        };
        Self {
            state: state.into(),
            outage: watch::Sender::default(),
        }
    }

    /// Records a leader's answer to any request.
    pub fn record_answer(&self, now: Instant) {
        let mut state = self.state.lock();
        state.answered_at = now;
        if state.failed_probe_sent_at.take().is_some() {
            self.outage.send_replace(None);
        }
    }

    pub fn record_failed_probe(&self, sent_at: Instant, error: LedgerError) {
        let mut state = self.state.lock();
        if state.answered_at <= sent_at && state.failed_probe_sent_at.replace(sent_at).is_some() {
            self.outage.send_replace(Some(error));
        }
    }

    /// Returns the time from which the shard is suspect, unless it answers before.
    pub fn get_suspicion_time(&self) -> Instant {
        self.state.lock().answered_at + MAX_SILENCE
    }

    pub fn is_down(&self) -> bool {
        self.outage.borrow().is_some()
    }

    /// Waits until the shard is down, and returns the cause.
    pub async fn wait_for_outage(&self) -> LedgerError {
        let mut receiver = self.outage.subscribe();
        let outage = receiver.wait_for(Option::is_some).await;
        (outage.ok().and_then(|error| error.clone())).expect("this value holds the sender")
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::ids::ShardId;

    use super::*;

    #[test]
    fn outage_needs_two_failed_probes_without_an_answer_and_ends_with_any_answer() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let liveness = Liveness::new(start);
        let fail_probe = |sent_at| {
            let error = LedgerError {
                shard: ShardId(0),
                reason: "timeout".into(),
                had_unknown_outcome: false,
            };
            liveness.record_failed_probe(sent_at, error);
            liveness.is_down()
        };
        assert!(!fail_probe(at(1)));
        liveness.record_answer(at(3));
        assert!(!fail_probe(at(2)));
        assert!(!fail_probe(at(4)));
        assert!(fail_probe(at(5)));
        liveness.record_answer(at(7));
        assert!(!liveness.is_down());
        assert_eq!(liveness.get_suspicion_time(), at(7) + MAX_SILENCE);
    }
}
