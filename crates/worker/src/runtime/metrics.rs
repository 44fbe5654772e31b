//! The worker's Prometheus metrics. `docs/internals/workers.md` lists them.

use metrics::{counter, gauge};

use crate::WorkerStatus;

pub(super) fn record_status(status: &WorkerStatus) {
    gauge!("bulwark_worker_has_key").set(u8::from(status.has_key));
    gauge!("bulwark_worker_key_generation").set(status.key_generation);
    gauge!("bulwark_worker_is_key_refresh_pending").set(u8::from(status.is_key_refresh_pending));
    gauge!("bulwark_worker_is_coordinator").set(u8::from(status.is_coordinator));
    gauge!("bulwark_worker_stock_blocks").set(status.stock_block_count as f64);
    gauge!("bulwark_worker_live_members").set(status.live_members.len() as f64);
    gauge!("bulwark_worker_slow_members").set(status.slow_members.len() as f64);
    gauge!("bulwark_worker_round_trip_seconds").set(status.round_trip);
    gauge!("bulwark_worker_utilization").set(status.utilization);
    gauge!("bulwark_worker_guest_seats").set(status.guest_seat_count as f64);
    gauge!("bulwark_worker_sessions").set(status.session_count as f64);
    gauge!("bulwark_worker_unleased_input_bytes").set(status.unleased_input_byte_count as f64);
    let counters = &status.counters;
    counter!("bulwark_worker_suspicions_total").absolute(counters.suspicion_count);
    counter!("bulwark_worker_terms_total").absolute(counters.term_count);
    counter!("bulwark_worker_epochs_total").absolute(counters.epoch_count);
    counter!("bulwark_worker_stalled_epochs_total").absolute(counters.stalled_epoch_count);
    counter!("bulwark_worker_slow_detections_total").absolute(counters.slow_detection_count);
    counter!("bulwark_worker_generated_blocks_total").absolute(counters.generated_block_count);
    counter!("bulwark_worker_guest_blocks_total").absolute(counters.guest_block_count);
    counter!("bulwark_worker_discarded_blocks_total").absolute(counters.discarded_block_count);
    counter!("bulwark_worker_completed_leases_total").absolute(counters.completed_lease_count);
    counter!("bulwark_worker_released_leases_total").absolute(counters.released_lease_count);
    counter!("bulwark_worker_repeated_plans_total").absolute(counters.repeated_plan_count);
    counter!("bulwark_worker_input_fetches_total").absolute(counters.input_fetch_count);
}
