//! Records until when callbacks must not be attempted.

use std::{collections::BTreeMap, sync::OnceLock, time::Duration};

use bulwark_messages::{agent_api::CallbackHold, ledger_api::CallbackId};
use bulwark_types::ids::ShardId;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

#[derive(Default)]
pub struct CallbackHolds {
    /// Of this agent's `callback_url`, if it has one.
    pub url_hash: OnceLock<u64>,
    pause_end: watch::Sender<Option<Instant>>,
    reservation_ends: Mutex<BTreeMap<(ShardId, CallbackId), Instant>>,
    cancellations: watch::Sender<()>,
}

impl CallbackHolds {
    pub fn record_hold(&self, hold: &CallbackHold) {
        if hold
            .url_hash
            .is_some_and(|hash| self.url_hash.get() != Some(&hash))
        {
            return;
        }
        let now = Instant::now();
        let end = now + Duration::from_millis(hold.duration_ms.into());
        if let Some((shard, callbacks)) = &hold.callbacks {
            let mut ends = self.reservation_ends.lock();
            ends.retain(|_, end| *end > now);
            ends.extend(callbacks.iter().map(|&id| ((*shard, id), end)));
            if hold.duration_ms == 0 {
                self.cancellations.send_replace(());
            }
        } else {
            (self.pause_end).send_modify(|pause_end| *pause_end = (*pause_end).max(Some(end)));
        }
    }

    /// Returns a receiver that changes whenever a sibling cancels a reservation.
    pub fn watch_cancellations(&self) -> watch::Receiver<()> {
        self.cancellations.subscribe()
    }

    /// Returns a receiver of the end of the last pause.
    pub fn watch_pause_end(&self) -> watch::Receiver<Option<Instant>> {
        self.pause_end.subscribe()
    }

    /// Returns the end of the pause that the endpoint has asked for, if it is after `now`.
    pub fn get_pause_end(&self, now: Instant) -> Option<Instant> {
        self.pause_end.borrow().filter(|&end| end > now)
    }

    /// Returns until when a stopping sibling delivers the callback `id`, if that is after `now`.
    pub fn get_reservation_end(
        &self,
        shard: ShardId,
        id: CallbackId,
        now: Instant,
    ) -> Option<Instant> {
        (self.reservation_ends.lock().get(&(shard, id)).copied()).filter(|&end| end > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_applies_only_to_the_url_that_has_asked_for_it() {
        let holds = CallbackHolds::default();
        holds.url_hash.set(1).unwrap();
        for (url_hash, is_paused) in [(2, false), (1, true)] {
            holds.record_hold(&CallbackHold {
                url_hash: Some(url_hash),
                ..CallbackHold::new(Duration::from_secs(300), None)
            });
            assert_eq!(holds.get_pause_end(Instant::now()).is_some(), is_paused);
        }
    }
}
