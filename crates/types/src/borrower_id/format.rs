//! The declaration of IDs by a regular expression, which topologies of earlier releases have.

use std::{num::NonZeroU8, sync::OnceLock};

use serde::{Deserialize, Serialize};

use super::{CheckDigit, ConversionError, IdSchemes, conversion::convert_pattern};

/// The `borrower_id_format` of the cluster's settings. It is used only through [`Self::get_schemes`], so
/// that a topology opens even if its pattern has no conversion.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BorrowerIdFormat {
    /// Matches the whole ID.
    pattern: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    case: Option<LetterCase>,
    /// The number of characters of every ID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    width: Option<NonZeroU8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    check_digit: Option<CheckDigit>,
    #[serde(skip)]
    schemes: OnceLock<Result<IdSchemes, ConversionError>>,
}

/// The case in which `pattern` is written. Schemes match either.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum LetterCase {
    Upper,
    Lower,
}

impl BorrowerIdFormat {
    /// Returns the equivalent schemes.
    pub fn get_schemes(&self) -> Result<&IdSchemes, &ConversionError> {
        let width = self.width.map(|width| width.get().into());
        let convert = || convert_pattern(&self.pattern, width, self.check_digit);
        self.schemes.get_or_init(convert).as_ref()
    }
}

impl PartialEq for BorrowerIdFormat {
    fn eq(&self, other: &Self) -> bool {
        (&self.pattern, self.case, self.width, self.check_digit)
            == (&other.pattern, other.case, other.width, other.check_digit)
    }
}

impl Eq for BorrowerIdFormat {}
