//! What an agent's concurrent submissions share.

use std::collections::HashMap;

use bulwark_messages::ledger_api::JobRecord;
use bulwark_types::ids::Digest;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::{routing::Router, submit_error::SubmitError};

pub type SubmitResult = Result<JobRecord, SubmitError>;
pub type PendingSubmission = Shared<BoxFuture<'static, SubmitResult>>;

#[derive(Default)]
pub struct PendingSubmissions {
    /// The submissions in progress, by request digest, which concurrent repeats join.
    pub by_digest: Mutex<HashMap<Digest, PendingSubmission>>,
    pub router: Router,
}
