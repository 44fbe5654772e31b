//! The contributor's Prometheus metrics, registered once.

use bulwark_messages::agent_api::ContributionFailureReason;
use metrics::{Counter, counter};

fn register_outcome(outcome: &'static str) -> Counter {
    counter!("bulwark_agent_contributions_total", "outcome" => outcome)
}

pub struct ContributionMetrics {
    pub contributions: Counter,
    /// Contributions to other banks, each of which waited for the sync of its charge.
    pub synced_contributions: Counter,
    /// Contributions of a position that makes the job fail.
    pub unusable_contributions: Counter,
    /// The length of the positions, which shows whether they carry their seeds.
    pub sealed_position_bytes: Counter,
    /// Units of query budget that were returned, since their jobs opened no verdict.
    pub refunded_queries: Counter,
}

impl ContributionMetrics {
    pub fn register() -> Self {
        // A rate misses the first event of a counter that does not exist before it.
        for reason in ContributionFailureReason::REFUSALS {
            register_outcome(reason.as_str()).increment(0);
        }
        Self {
            contributions: register_outcome("contributed"),
            synced_contributions: counter!("bulwark_agent_synced_contributions_total"),
            unusable_contributions: counter!("bulwark_agent_unusable_contributions_total"),
            sealed_position_bytes: counter!("bulwark_agent_sealed_position_bytes_total"),
            refunded_queries: counter!("bulwark_agent_refunded_queries_total"),
        }
    }

    pub fn record_refusal(&self, reason: ContributionFailureReason) {
        register_outcome(reason.as_str()).increment(1);
    }
}
