//! Parses TOML that holds secrets. The parser's own errors quote the line or the value.

use anyhow::{Result, anyhow};
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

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

/// Returns every string value in the parts of `text` that can be parsed.
pub fn list_toml_strings(text: &str) -> Vec<String> {
    // The parser does not recover from every error, so each line is also parsed alone.
    let parts = text.lines().chain([text]);
    let mut values = Vec::from_iter(
        parts.map(|part| DeValue::Table(DeTable::parse_recoverable(part).0.into_inner())),
    );
    let mut strings = Vec::new();
    while let Some(value) = values.pop() {
        match value {
            DeValue::String(text) => strings.push(text.into_owned()),
            DeValue::Array(items) => values.extend(items.into_iter().map(|item| item.into_inner())),
            DeValue::Table(table) => {
                values.extend(table.into_iter().map(|(_, item)| item.into_inner()))
            }
            _ => {}
        }
    }
    strings
}

/// Converts a parsed table. An error has the key and the cause, and no value.
pub fn convert_toml<T: DeserializeOwned>(value: impl Into<toml::Value>) -> Result<T> {
    (value.into().try_into()).map_err(|error| anyhow!(remove_value(&error.to_string())))
}

/// Removes the input from serde's `KIND INPUT, expected X`. An unknown field stays if it has the form of a key.
pub fn remove_value(message: &str) -> String {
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
