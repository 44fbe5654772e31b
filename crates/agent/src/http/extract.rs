//! Extractors whose rejections are problem documents that name the field.

use std::time::Duration;

use axum::{
    body::{Body, Bytes},
    extract::{FromRequestParts, Path, Query},
    http::{HeaderMap, Uri, request::Parts},
};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, de::DeserializeOwned};
use utoipa::IntoParams;

use super::problem::{Problem, ProblemCode};
use crate::validation::FieldError;

const MAX_BODY_BYTES: usize = 16 * 1024;
const MAX_DISCARDED_BYTES: usize = 64 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
pub const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 255;
/// Allows for quotes, and for an escape or a second UTF-8 byte for each byte.
const MAX_LISTED_KEY_LENGTH: usize = 2 * MAX_IDEMPOTENCY_KEY_LENGTH + 3;

/// The query string.
pub struct Parameters<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Parameters<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Query::try_from_uri(&parts.uri)
            .map(|Query(parameters)| Self(parameters))
            .map_err(|error| {
                // axum's text is `CONTEXT: NAME: CAUSE` if one parameter is at fault.
                let (text, code) = (error.body_text(), ProblemCode::MalformedRequest);
                match Vec::from_iter(text.splitn(3, ": "))[..] {
                    [_, name, cause] if find_parameter_bytes(&parts.uri, name).is_some() => {
                        Problem::from_field(code, FieldError::new(name, cause))
                    }
                    _ => Problem::new(code, text),
                }
            })
    }
}

/// Selects what a read of all shards does about one that is down.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OutageParameters {
    /// Omit the shards that do not answer, and name them in `missing_shards`. Otherwise the status is 503.
    #[serde(default)]
    pub allow_partial: bool,
}

/// The path's only parameter. A malformed one names no resource.
pub struct Identifier<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Identifier<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        (Path::from_request_parts(parts, state).await)
            .map(|Path(identifier)| Self(identifier))
            .map_err(|error| Problem::new(ProblemCode::NotFound, error.body_text()))
    }
}

pub fn get_idempotency_key(headers: &HeaderMap) -> Result<&[u8], Problem> {
    let mut values = headers.get_all("idempotency-key").iter();
    match (values.next(), values.next()) {
        (Some(key), None) if has_key_length(key.as_bytes()) => Ok(key.as_bytes()),
        _ => {
            let cause = format!("expected one header of 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} bytes");
            let error = FieldError::new("Idempotency-Key", cause);
            Err(Problem::from_field(ProblemCode::MalformedRequest, error))
        }
    }
}

/// Returns the value of the query parameter `name`. [`Parameters`] replaces bytes that are not UTF-8.
pub fn find_parameter_bytes(uri: &Uri, name: &str) -> Option<Vec<u8>> {
    let decode = |text: &str| Vec::from_iter(percent_decode_str(&text.replace('+', " ")));
    let mut pairs =
        (uri.query()?.split('&')).map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    Some(decode(
        pairs.find(|pair| decode(pair.0) == name.as_bytes())?.1,
    ))
}

/// Returns whether `key`, without any quotes, has 1 to [`MAX_IDEMPOTENCY_KEY_LENGTH`] bytes.
pub fn has_key_length(key: &[u8]) -> bool {
    let is_valid = |spelling: &Vec<u8>| (1..=MAX_IDEMPOTENCY_KEY_LENGTH).contains(&spelling.len());
    let (canonical_key, spellings) = canonicalize_key(key);
    is_valid(&canonical_key)
        || (spellings.iter().chain(&find_repeated_key(&canonical_key))).any(is_valid)
}

/// Returns the canonical key that `list` repeats, as in `k1, k1`. A proxy may combine repeated headers
/// in that way (RFC 9110, section 5.3). The key can have commas too.
pub fn find_repeated_key(list: &[u8]) -> Option<Vec<u8>> {
    let mut commas =
        (1..list.len().min(MAX_LISTED_KEY_LENGTH)).filter(|&index| list[index] == b',');
    commas.find_map(|index| {
        let (key, mut rest) = (list[..index].trim_ascii_end(), &list[index..]);
        while !rest.is_empty() {
            let item = rest.trim_ascii_start().strip_prefix(b",")?;
            rest = item.trim_ascii_start().strip_prefix(key)?;
        }
        let (key, _) = canonicalize_key(key);
        Some(find_repeated_key(&key).unwrap_or(key))
    })
}

/// Returns `key` in UTF-8 without quotes, and its other spellings under which an earlier release may
/// have saved a job. Some clients encode headers in Latin-1, and query parameters in UTF-8.
pub fn canonicalize_key(key: &[u8]) -> (Vec<u8>, Vec<Vec<u8>>) {
    let content = unquote_key(key).unwrap_or_else(|| key.to_vec());
    let text = String::from_utf8(content)
        .unwrap_or_else(|error| error.into_bytes().into_iter().map(char::from).collect());
    let latin1_key: Option<Vec<u8>> = text
        .chars()
        .map(|character| character.try_into().ok())
        .collect();
    let mut spellings = Vec::from_iter([key.to_vec()].into_iter().chain(latin1_key));
    spellings.retain(|spelling| spelling != text.as_bytes());
    spellings.dedup();
    (text.into_bytes(), spellings)
}

/// Returns the content of `key` if it is a nonempty string with the quotes and escapes of RFC 8941.
fn unquote_key(key: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = key.strip_prefix(b"\"")?.strip_suffix(b"\"")?.iter();
    let mut content = Vec::new();
    while let Some(&byte) = bytes.next() {
        content.push(match byte {
            b'\\' => *bytes.next().filter(|byte| matches!(byte, b'"' | b'\\'))?,
            b'"' => return None,
            _ => byte,
        });
    }
    (!content.is_empty()).then_some(content)
}

pub async fn read_json<T: DeserializeOwned>(body: Body) -> Result<T, Problem> {
    parse_json(&read_body(body).await?)
}

/// Like [`read_json`], and returns the default for an empty body.
pub async fn read_optional_json<T: DeserializeOwned + Default>(body: Body) -> Result<T, Problem> {
    match read_body(body).await?.trim_ascii() {
        [] => Ok(T::default()),
        bytes => parse_json(bytes),
    }
}

async fn read_body(mut body: Body) -> Result<Bytes, Problem> {
    let reject = |code, cause: String| Problem::from_field(code, FieldError::new("body", cause));
    let collection = Limited::new(&mut body, MAX_BODY_BYTES).collect();
    match tokio::time::timeout(BODY_TIMEOUT, collection).await {
        Ok(Ok(collected)) => Ok(collected.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => {
            tokio::spawn(tokio::time::timeout(BODY_TIMEOUT, discard_body(body)));
            let cause = format!("exceeds {MAX_BODY_BYTES} bytes");
            Err(reject(ProblemCode::BodyTooLarge, cause))
        }
        Ok(Err(error)) => Err(reject(ProblemCode::MalformedRequest, error.to_string())),
        Err(_) => {
            let cause = format!("incomplete after {BODY_TIMEOUT:?}");
            Err(reject(ProblemCode::RequestTimeout, cause))
        }
    }
}

/// Closing a socket with unread data resets it, and a client that is still sending would lose the response.
async fn discard_body(body: Body) {
    let mut body = Limited::new(body, MAX_DISCARDED_BYTES);
    while let Some(Ok(_)) = body.frame().await {}
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    if bytes.trim_ascii_start().starts_with(b"[") {
        let error = FieldError::new("body", "expected a JSON object");
        return Err(error.into());
    }
    serde_json::from_slice(bytes).map_err(|error| {
        // Tracking the path allocates for every key, so only a rejected body is parsed with it.
        let mut deserializer = serde_json::Deserializer::from_slice(bytes);
        let field = (serde_path_to_error::deserialize::<_, T>(&mut deserializer).err())
            .filter(|error| error.path().iter().len() > 0)
            .map_or_else(|| "body".to_owned(), |error| error.path().to_string());
        let code = match error.is_data() {
            true => ProblemCode::InvalidField,
            false => ProblemCode::MalformedRequest,
        };
        Problem::from_field(code, FieldError::new(field, error.to_string()))
    })
}
