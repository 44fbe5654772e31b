//! Parses TOML that holds secrets. The parser's own errors quote the line or the value.

use anyhow::{Result, anyhow};
use serde::de::DeserializeOwned;

/// Parses `text`. An error has the position and the cause, and no value.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let cause = remove_value(error.message());
        match error.span().and_then(|span| text.get(..span.start)) {
            Some(prefix) => {
                let line = prefix.matches('\n').count() + 1;
                let column = prefix.chars().rev().take_while(|&c| c != '\n').count() + 1;
                anyhow!("line {line}, column {column}: {cause}")
            }
            None => anyhow!(cause),
        }
    })
}

/// Converts a parsed table. An error has the key and the cause, and no value.
pub fn convert_toml<T: DeserializeOwned>(value: impl Into<toml::Value>) -> Result<T> {
    (value.into().try_into()).map_err(|error| anyhow!(remove_value(&error.to_string())))
}

/// Shortens serde's `invalid type: string "VALUE", expected X` to `invalid type, expected X`.
fn remove_value(message: &str) -> String {
    match message.trim_end().rsplit_once(", expected ") {
        Some((start, end)) if start.starts_with("invalid type: ") => {
            format!("invalid type, expected {end}")
        }
        _ => message.trim_end().to_owned(),
    }
    .replace('\n', " ")
}
