//! Refuses a JSON text in which any object repeats a member, since parsers disagree on which one counts.

use std::{collections::BTreeSet, fmt};

use serde::de::{self, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// Returns the values of an object's members.
struct MemberVisitor;

impl<'de> Visitor<'de> for MemberVisitor {
    type Value = Vec<&'de RawValue>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let (mut names, mut values) = (BTreeSet::new(), Vec::new());
        while let Some((name, value)) = members.next_entry::<String, _>()? {
            if let Some(name) = names.replace(name) {
                return Err(de::Error::custom(format!("duplicate member {name:?}")));
            }
            values.push(value);
        }
        Ok(values)
    }
}

/// Fails if any object in `value` has two members with one name.
pub fn check_unique_members(value: &RawValue) -> serde_json::Result<()> {
    let mut values = vec![value];
    while let Some(text) = values.pop().map(RawValue::get) {
        if text.starts_with('{') {
            values.extend(serde_json::Deserializer::from_str(text).deserialize_map(MemberVisitor)?);
        } else if text.starts_with('[') {
            values.extend(serde_json::from_str::<Vec<&RawValue>>(text)?);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_member_is_found_at_any_depth() {
        for (text, is_valid) in [
            (r#"{"a": {"a": 1}, "b": [{"a": 1}, {"a": "{"}]}"#, true),
            (r#"{"request": 1, "request": 1}"#, false),
            (r#"{"a": [ {"b": 1, "\u0062": 2}]}"#, false),
        ] {
            let result = check_unique_members(serde_json::from_str(text).unwrap());
            assert_eq!(result.is_ok(), is_valid, "{text}");
        }
    }
}
