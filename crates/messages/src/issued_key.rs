//! The response of `POST /v1/idempotency-keys`.

use serde::{Deserialize, Serialize};

/// A new idempotency key.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct IssuedKey {
    /// The `Idempotency-Key` of one check, at any agent of this bank. It does not expire.
    pub idempotency_key: String,
}
