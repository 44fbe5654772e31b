//! Records until when callbacks must not be attempted.

use std::{collections::BTreeMap, time::Duration};

use bulwark_messages::{agent_api::CallbackHold, ledger_api::CallbackId};
use bulwark_types::ids::ShardId;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

#[derive(Default)]
pub struct CallbackHolds {
    pause_end: watch::Sender<Option<Instant>>,
    reservation_ends: Mutex<BTreeMap<(ShardId, CallbackId), Instant>>,
    cancellations: watch::Sender<()>,
}

impl CallbackHolds {
    pub fn record_hold(&self, hold: &CallbackHold) {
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
