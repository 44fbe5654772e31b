//! The OpenAPI description of the callbacks that the agent sends.

use bulwark_messages::document::JobDocument;
use bulwark_types::ids::JobId;
use utoipa::{OpenApi, openapi::Paths};

/// A job has reached its terminal state.
///
/// The agent posts it to `callback_url` at least once, signed as Standard Webhooks specifies.
#[utoipa::path(
    post,
    path = "job_finished",
    tag = "checks",
    security(()),
    params(
        ("webhook-id" = JobId, Header, description = "The job's ID, which is the same in each repeat."),
        ("webhook-timestamp" = u64, Header, description = "The Unix time of this attempt, in seconds."),
        ("webhook-signature" = String, Header, description = "For each webhook secret, `v1,` and the base64 HMAC-SHA256 of `ID.TIMESTAMP.BODY`. Spaces separate them."),
    ),
    request_body = JobDocument,
    responses(
        (status = "2XX", description = "The callback is delivered, if this arrives within 20 s."),
        (status = 410, description = "The agents start no callback for 5 minutes."),
        (status = 429, description = "With `Retry-After`, the agents start no callback until then, for at most 5 minutes."),
        (status = 503, description = "Like 429."),
        (status = "default", description = "The callback is sent again."),
    )
)]
#[expect(
    dead_code,
    reason = "the bank implements it, and only its attribute is used"
)]
fn receive_callback() {}

#[derive(OpenApi)]
#[openapi(paths(receive_callback))]
struct Webhooks;

/// Returns the document's `webhooks`.
pub fn describe_webhooks() -> Paths {
    Webhooks::openapi().paths
}
