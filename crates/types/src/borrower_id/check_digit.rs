//! Check digit schemes of identifiers.

use serde::{Deserialize, Serialize};

/// How an ID's last characters follow from the others. Punctuation and spaces are skipped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckDigit {
    /// The Luhn formula of ISO/IEC 7812-1, over decimal digits.
    #[serde(rename = "luhn")]
    Luhn,
    /// ISO/IEC 7064 MOD 11-2, over decimal digits. The check character can be `X`.
    #[serde(rename = "mod_11_2")]
    Mod11_2,
    /// ISO/IEC 7064 MOD 97-10, with letters as 10 to 35, as in a Legal Entity Identifier.
    #[serde(rename = "mod_97_10")]
    Mod97_10,
}

impl CheckDigit {
    pub(super) fn verify_id(self, id: &str) -> bool {
        let mut characters = id.chars().filter(|character| character.is_alphanumeric());
        match self {
            Self::Luhn => {
                let sum = (characters.rev().zip([1, 2].into_iter().cycle()))
                    .map(|(character, weight)| Some(character.to_digit(10)? * weight))
                    .try_fold(0, |sum, product| Some(sum + product? / 10 + product? % 10));
                sum.is_some_and(|sum| sum % 10 == 0)
            }
            Self::Mod11_2 => {
                let check_value = match characters.next_back() {
                    Some('x' | 'X') => Some(10),
                    last => last.and_then(|character| character.to_digit(10)),
                };
                (characters.map(|character| character.to_digit(10)))
                    .chain([check_value])
                    .try_fold(0, |remainder, value| Some((remainder * 2 + value?) % 11))
                    == Some(1)
            }
            Self::Mod97_10 => {
                characters.try_fold(0, |remainder, character| {
                    let value = character.to_digit(36)?;
                    Some((remainder * if value < 10 { 10 } else { 100 } + value) % 97)
                }) == Some(1)
            }
        }
    }
}
