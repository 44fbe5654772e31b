//! Pins the wire encodings of message types, with samples that a seeded search finds.

use std::{collections::BTreeSet, env, fs, path::Path};

use bulwark_types::wire::{MIN_WIRE_VERSION, WIRE_VERSION};
use rand::Rng;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::Random;

/// How many messages the search generates. It keeps those that have a new field or variant.
const CANDIDATE_COUNT: usize = 10_000;
const MAX_MESSAGE_BYTES: usize = 1000;
/// Above the variant count of every enum.
const MAX_BYTE: u8 = 40;

/// Appends random bytes until they decode, and takes back each one that the decoder refuses.
fn generate_message<T: DeserializeOwned>(random: &Random) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    for _ in 0..MAX_MESSAGE_BYTES {
        match postcard::from_bytes::<T>(&bytes) {
            Ok(_) => return Some(bytes),
            Err(postcard::Error::DeserializeUnexpectedEnd) => {}
            Err(_) => drop(bytes.pop()),
        }
        // After the first bytes, which select the message, small values keep the lists short.
        let rng = &mut *random.0.lock();
        let is_large = bytes.len() < 2 || rng.random_ratio(1, 20);
        bytes.push(rng.random_range(0..=if is_large { MAX_BYTE } else { 2 }));
    }
    None
}

/// Adds the path of each field and variant in `value` to `paths`.
fn collect_paths(value: &Value, path: &str, paths: &mut BTreeSet<String>) {
    let is_name =
        |text: &str| text.len() > 1 && text.chars().all(|c| c.is_ascii_alphabetic() || c == '_');
    paths.insert(path.into());
    match value {
        Value::String(text) if is_name(text) => drop(paths.insert(format!("{path}/{text}"))),
        Value::Array(items) => items
            .iter()
            .for_each(|item| collect_paths(item, path, paths)),
        Value::Object(members) => {
            for (key, member) in members {
                let name = if is_name(key) { key } else { "*" };
                collect_paths(member, &format!("{path}/{name}"), paths);
            }
        }
        _ => {}
    }
}

/// Returns `bytes` in hexadecimal and their meaning as JSON, after a decoding and an encoding.
fn describe_message<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
) -> Result<(String, Value), postcard::Error> {
    let message: T = postcard::from_bytes(bytes)?;
    let value = serde_json::to_value(&message).expect("a message has a JSON form");
    Ok((hex::encode(postcard::to_stdvec(&message)?), value))
}

fn generate_samples<T: Serialize + DeserializeOwned>() -> String {
    let random = Random::new(0);
    let mut candidates =
        Vec::from_iter((0..CANDIDATE_COUNT).filter_map(|_| generate_message::<T>(&random)));
    candidates.sort_by_key(|bytes| (bytes.len(), bytes.clone()));
    let (mut paths, mut lines) = (BTreeSet::new(), BTreeSet::new());
    for bytes in candidates {
        let (digits, value) = describe_message::<T>(&bytes).expect("a candidate decodes");
        let path_count = paths.len();
        collect_paths(&value, "", &mut paths);
        if paths.len() > path_count {
            lines.insert(format!("{digits} {value}\n"));
        }
    }
    lines.into_iter().collect()
}

/// Checks that each sample in the files `tests/golden/wire-VERSION/NAME.txt` has kept its bytes and its
/// meaning as a `T`. With `BULWARK_UPDATE_GOLDEN`, it first writes the file of `WIRE_VERSION`.
///
/// # Panics
/// If a file is missing or a sample has changed.
pub fn check_golden_messages<T: Serialize + DeserializeOwned>(name: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/golden");
    let get_path = |version| directory.join(format!("wire-{version}/{name}.txt"));
    if env::var_os("BULWARK_UPDATE_GOLDEN").is_some() {
        let path = get_path(WIRE_VERSION);
        fs::create_dir_all(path.with_file_name("")).expect("a writable directory");
        fs::write(path, generate_samples::<T>()).expect("a writable file");
    }
    for version in MIN_WIRE_VERSION..=WIRE_VERSION {
        let samples = fs::read_to_string(get_path(version)).expect("a golden file");
        assert!(!samples.is_empty());
        for sample in samples.lines() {
            let (digits, json) = sample.split_once(' ').expect("two columns");
            let bytes = hex::decode(digits).expect("hexadecimal digits");
            assert_eq!(
                describe_message::<T>(&bytes),
                Ok((digits.into(), serde_json::from_str(json).expect("JSON"))),
                "{name} of wire version {version} has changed; if no release has that version, run scripts/update-golden"
            );
        }
    }
}
