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

/// Removes the input from serde's `KIND INPUT, expected X`. An unknown field stays if it has the form of a key.
fn remove_value(message: &str) -> String {
    let message = message.trim_end().replace('\n', " ");
    let kinds = [
        "invalid type",
        "invalid value",
        "unknown variant",
        "unknown field",
    ];
    let Some(kind) = kinds.into_iter().find(|kind| message.starts_with(kind)) else {
        return message;
    };
    let (start, expectation) =
        message.split_at(message.rfind(", expected ").unwrap_or(message.len()));
    let is_key =
        |name: &str| (name.bytes()).all(|byte| byte.is_ascii_lowercase() || b"_`".contains(&byte));
    match start.strip_prefix("unknown field ").is_some_and(is_key) {
        true => message,
        false => format!("{kind}{expectation}"),
    }
}
