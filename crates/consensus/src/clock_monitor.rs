//! Reads the clocks often enough that a gap means a pause or a step, and has the peers tell which.

use std::sync::Arc;

use parking_lot::MutexGuard;
use tokio::time::sleep;

use crate::ledger_clock::{ClockReading, LedgerClock, LedgerTime, MAX_READING_INTERVAL};
use crate::peer::spawn_probe;
use crate::shared::Shared;

impl Shared {
    /// The clocks are read under the lock, so that readings reach [`LedgerClock`] in order.
    pub fn lock_ledger_clock(&self) -> (MutexGuard<'_, LedgerClock>, ClockReading) {
        (self.ledger_clock.lock(), ClockReading::new(&*self.clock))
    }

    /// See [`LedgerClock::read_time`].
    pub fn read_ledger_clock(&self) -> Option<LedgerTime> {
        let (mut clock, reading) = self.lock_ledger_clock();
        clock.read_time(reading)
    }

    pub fn read_ledger_time(&self) -> Option<u64> {
        self.read_ledger_clock().map(|time| time.time_ms)
    }

    /// Returns whether this replica has had ledger time, and has none now.
    pub fn has_lost_ledger_time(&self) -> bool {
        let (mut clock, reading) = self.lock_ledger_clock();
        clock.measure_outage(reading).is_some()
    }

    /// Returns a bit for each peer with ledger time, if this replica has had none for the stall timeout.
    pub fn find_successors_with_time(&self) -> u8 {
        let (mut clock, reading) = self.lock_ledger_clock();
        if clock.measure_outage(reading) > Some(self.config.get_stall_timeout()) {
            clock.find_peers_with_time(reading)
        } else {
            0
        }
    }

    fn poll_clock_probes(&self) -> bool {
        let (mut clock, reading) = self.lock_ledger_clock();
        // A follower measures ledger time too, so that an election leaves no unmeasured interval.
        clock.read_time(reading);
        clock.poll_probes(reading)
    }
}

/// Runs until the task is cancelled.
pub(crate) async fn monitor_clocks(shared: Arc<Shared>) {
    loop {
        sleep(MAX_READING_INTERVAL / 3).await;
        if shared.poll_clock_probes() {
            for index in shared.config.list_peers() {
                // A round trip that starts right after each pause would hide a lack of CPU time.
                spawn_probe(&shared, index, None, false);
            }
        }
    }
}
