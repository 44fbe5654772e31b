//! What a request asks for besides its verdict. A receipt binds all of it in `options_commitment`.

use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

/// The most bytes of a hold's ID.
pub const MAX_HOLD_ID_BYTES: usize = 128;
/// The longest `ttl_seconds`: 180 days, which covers a mortgage's rate lock.
pub const MAX_HOLD_TTL_SECONDS: u32 = 180 * 24 * 3600;
/// The length of [`CheckOptions::encode_fixed_part`].
pub const FIXED_OPTIONS_LENGTH: usize = 6;

/// Asks the submitter to add the application to its own position, so that every other check counts it.
#[derive(Clone, PartialEq, Eq, Zeroize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HoldRequest {
    /// The `loan_id` that the loan will have in the bank's book. A check does not count its own hold.
    #[cfg_attr(feature = "openapi", schema(min_length = 1, max_length = 128))]
    pub id: String,
    /// How long the hold counts, unless it is released or funded.
    #[cfg_attr(feature = "openapi", schema(minimum = 1, maximum = 15552000))]
    pub ttl_seconds: u32,
}

/// A hold's member is invalid. The message never has the ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum HoldError {
    /// The ID could not be a `loan_id` or a segment of a URL's path.
    #[error(
        "must have 1 to {MAX_HOLD_ID_BYTES} bytes, no control character and no leading or trailing whitespace, and must not be . or .."
    )]
    Id,
    /// `ttl_seconds` is out of range.
    #[error("must be from 1 to {MAX_HOLD_TTL_SECONDS}")]
    Ttl,
}

impl HoldError {
    /// Returns the path of the invalid member in a request.
    pub fn get_field(self) -> &'static str {
        match self {
            Self::Id => "hold.id",
            Self::Ttl => "hold.ttl_seconds",
        }
    }
}

/// Checks that `id` can name a hold.
pub fn validate_hold_id(id: &str) -> Result<(), HoldError> {
    let is_valid = (1..=MAX_HOLD_ID_BYTES).contains(&id.len())
        && !id.contains(char::is_control)
        && id.trim() == id
        && !matches!(id, "." | "..");
    is_valid.then_some(()).ok_or(HoldError::Id)
}

impl HoldRequest {
    /// Checks both members.
    pub fn validate(&self) -> Result<(), HoldError> {
        validate_hold_id(&self.id)?;
        let is_valid = (1..=MAX_HOLD_TTL_SECONDS).contains(&self.ttl_seconds);
        is_valid.then_some(()).ok_or(HoldError::Ttl)
    }
}

/// Which capacity a check may use. The values are the bytes in `options_commitment`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum Priority {
    /// An applicant is waiting.
    #[default]
    Live = 0,
    /// Only the capacity and the stock that live checks leave.
    Background = 1,
}

/// A request's `hold`, `priority` and `callback`, with their defaults applied.
#[derive(Clone, PartialEq, Eq, Zeroize, Serialize)]
pub struct CheckOptions {
    /// Valid, if present.
    pub hold: Option<HoldRequest>,
    /// Which capacity the check may use.
    #[zeroize(skip)]
    pub priority: Priority,
    /// Whether the terminal job is posted to the bank's webhook.
    pub has_callback: bool,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            hold: None,
            priority: Priority::Live,
            has_callback: true,
        }
    }
}

impl CheckOptions {
    /// Returns the ID of the hold.
    pub fn get_hold_id(&self) -> Option<&str> {
        self.hold.as_ref().map(|hold| hold.id.as_str())
    }

    /// Encodes all but the hold's ID: `priority`, `callback`, and `ttl_seconds`, which is 0 without a hold.
    pub fn encode_fixed_part(&self) -> [u8; FIXED_OPTIONS_LENGTH] {
        let ttl_seconds = self.hold.as_ref().map_or(0, |hold| hold.ttl_seconds);
        let mut bytes = [self.priority as u8, self.has_callback.into(), 0, 0, 0, 0];
        bytes[2..].copy_from_slice(&ttl_seconds.to_be_bytes());
        bytes
    }

    /// Inverts [`Self::encode_fixed_part`]. It calls `take_hold_id` only if there is a hold.
    pub fn decode(
        [priority, callback, ttl_bytes @ ..]: [u8; FIXED_OPTIONS_LENGTH],
        take_hold_id: impl FnOnce() -> Option<String>,
    ) -> Option<Self> {
        Some(Self {
            hold: match u32::from_be_bytes(ttl_bytes) {
                0 => None,
                ttl_seconds => Some(HoldRequest {
                    id: take_hold_id()?,
                    ttl_seconds,
                }),
            },
            priority: *[Priority::Live, Priority::Background].get(usize::from(priority))?,
            has_callback: callback != 0,
        })
    }
}
