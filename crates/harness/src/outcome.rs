//! What the check concludes about one job, and the report counts.

use bulwark_types::ids::BankId;
use serde::{Deserialize, Serialize};

/// What became of one offered job.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JobOutcome {
    /// A correct verdict reached the webhook within `timeout_ms` of the scheduled arrival.
    OnTime,
    /// Any other success.
    Late,
    Failed,
    Expired,
    /// Acknowledged, and never seen in a terminal state.
    Unfinished,
    /// Refused with 429.
    Overloaded,
    /// Refused with another 4xx, such as 424.
    Rejected,
    /// Neither acknowledged nor refused.
    Unanswered,
}

/// What the report needs of one job. Delays count from the scheduled arrival.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct JobSummary {
    pub bank: BankId,
    pub arrival_us: u64,
    pub outcome: JobOutcome,
    /// To the acknowledgement or, without one, to the refusal.
    pub response_delay_us: Option<u64>,
    /// To the first accepted callback.
    pub callback_delay_us: Option<u64>,
    /// The end of the job's ID, if the job was acknowledged.
    pub job_id_suffix: Option<[u8; 8]>,
    pub is_approved: bool,
    /// The `missing_contributors` of the terminal document.
    pub missing_banks: Vec<BankId>,
    /// The job succeeded at most 50 ms before its cut-off.
    pub is_near_cutoff: bool,
}
