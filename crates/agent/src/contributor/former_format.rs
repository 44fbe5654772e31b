//! The ID format under which release b509b2b counted this agent's queries.
//!
//! Its buckets have no record under a reduced key. After a change of the format, they are found by
//! listing the search keys that the former pattern allows for an ID.

use std::{collections::VecDeque, fs, path::Path};

use anyhow::anyhow;
use bulwark_types::borrower_id::{BorrowerId, BorrowerIdFormat, parse_search_key};
use parking_lot::Mutex;
use regex_automata::{
    Anchored, Input,
    hybrid::dfa::{Cache, DFA},
};
use zeroize::Zeroizing;

use crate::durable_file::replace_file;

/// Bound one search under a pattern that allows zeros or punctuation anywhere.
const MAX_PREFIX_COUNT: usize = 1024;
const MAX_KEY_COUNT: usize = 16;
const SEPARATORS: &[u8] = br##"-./ _,:;'()+#*!"$%&<=>?@[\]^`{|}~"##;

pub struct FormerFormat {
    format: BorrowerIdFormat,
    /// Matches the search keys under `format`.
    automaton: DFA,
    cache: Mutex<Cache>,
}

impl FormerFormat {
    fn new(format: BorrowerIdFormat) -> anyhow::Result<Self> {
        // Clearing a full cache would invalidate the states in a search's queue.
        let config = DFA::config()
            .minimum_cache_clear_count(Some(0))
            .unicode_word_boundary(true);
        let pattern = format!("(?i:{})$", String::from(format.pattern.clone()));
        let automaton = DFA::builder().configure(config).build(&pattern)?;
        Ok(Self {
            format,
            cache: automaton.create_cache().into(),
            automaton,
        })
    }

    /// Returns the format that is saved at `path`. If there is none, saves `upgrade_format` first. An
    /// error does not stop the agent, since only a later change of the format needs the file.
    pub fn open(path: &Path, upgrade_format: Option<&BorrowerIdFormat>) -> Option<Self> {
        let read_file = || {
            if !path.try_exists()? {
                let Some(format) = upgrade_format else {
                    return Ok(None);
                };
                replace_file(path, &serde_json::to_vec(format)?)?;
            }
            let format = serde_json::from_slice(&fs::read(path)?);
            Self::new(format.map_err(|_| anyhow!("the file is not a borrower_id_format"))?)
                .map(Some)
        };
        read_file().unwrap_or_else(|error| {
            tracing::error!(%error, path = %path.display(), "cannot open the former ID format, so a change of borrower_id_format can restore the queries from before the upgrade");
            None
        })
    }

    /// Lists the keys under which b509b2b may have counted `borrower_id`. Under an unchanged format,
    /// these are its other spellings, such as the padded ones.
    pub fn list_former_keys(
        &self,
        borrower_id: &BorrowerId,
        reduced_key: &[u8],
        current_format: Option<&BorrowerIdFormat>,
    ) -> Vec<Zeroizing<Vec<u8>>> {
        let mut buffer = Zeroizing::new(Vec::new());
        let search_key = borrower_id.get_key().build_search_key(&mut buffer);
        let is_other_spelling = |key: &[u8]| {
            key != search_key
                && (str::from_utf8(key).ok())
                    .and_then(|text| parse_search_key(text, current_format))
                    .is_some_and(|key| *key == search_key)
        };
        let mut keys = self.list_search_keys(reduced_key);
        if current_format == Some(&self.format) {
            keys.retain(|key| is_other_spelling(key));
        }
        // A pattern can allow more than `MAX_KEY_COUNT` paddings.
        (current_format.iter())
            .flat_map(|format| borrower_id.list_spellings(format))
            .filter(|spelling| !spelling.is_ambiguous)
            .map(|spelling| Zeroizing::new(spelling.text.to_lowercase().into_bytes()))
            .filter(|key| **key != search_key)
            .chain(keys)
            .collect()
    }

    /// Lists the former search keys that differ from `reduced_key` only in separators and leading zeros.
    fn list_search_keys(&self, reduced_key: &[u8]) -> Vec<Zeroizing<Vec<u8>>> {
        let mut bytes = Zeroizing::new(reduced_key.to_vec());
        bytes.retain(|&byte| byte != b' ');
        // A key has no optional separator, so those without any must not be crowded out.
        let mut keys = self.find_keys(&bytes, b"");
        for key in self.find_keys(&bytes, SEPARATORS) {
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
        keys
    }

    /// Finds the matches that consist of `bytes`, leading zeros and `separators`, from the shortest.
    fn find_keys(&self, bytes: &[u8], separators: &[u8]) -> Vec<Zeroizing<Vec<u8>>> {
        let (automaton, cache) = (&self.automaton, &mut *self.cache.lock());
        if cache.memory_usage() > automaton.get_config().get_cache_capacity() / 2 {
            automaton.reset_cache(cache);
        }
        let number_offset = (bytes.iter().position(u8::is_ascii_digit)).unwrap_or(bytes.len());
        let start = automaton.start_state_forward(cache, &Input::new("").anchored(Anchored::Yes));
        // Each entry has a prefix of a key, its state, and the offset of the next of `bytes`.
        let mut queue =
            VecDeque::from_iter(start.map(|state| (Zeroizing::new(Vec::new()), state, 0)));
        let mut keys = Vec::new();
        for remaining_count in (0..MAX_PREFIX_COUNT).rev() {
            let Some((prefix, state, offset)) = queue.pop_front_if(|_| keys.len() < MAX_KEY_COUNT)
            else {
                break;
            };
            let mut append_byte = |byte, offset| {
                let state = automaton.next_state(cache, state, byte).ok()?;
                (!state.is_dead() && !state.is_quit()).then(|| {
                    (
                        Zeroizing::new([&prefix[..], &[byte]].concat()),
                        state,
                        offset,
                    )
                })
            };
            if queue.len() < remaining_count {
                let insertions = separators
                    .iter()
                    .chain((offset <= number_offset).then_some(&b'0'));
                queue.extend(insertions.filter_map(|&byte| append_byte(byte, offset)));
            }
            if let Some(&byte) = bytes.get(offset) {
                if let Some(entry) = append_byte(byte, offset + 1) {
                    queue.push_front(entry);
                }
            } else if (automaton.next_eoi_state(cache, state)).is_ok_and(|state| state.is_match()) {
                keys.push(prefix);
            }
        }
        keys
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn build_format(pattern: &str) -> BorrowerIdFormat {
        serde_json::from_value(json!({"pattern": pattern})).unwrap()
    }

    fn list_keys(pattern: &str, reduced_key: &str) -> Vec<String> {
        let former = FormerFormat::new(build_format(pattern)).unwrap();
        let keys = former.list_search_keys(reduced_key.as_bytes());
        Vec::from_iter(keys.iter().map(|key| str::from_utf8(key).unwrap().into()))
    }

    #[test]
    fn former_search_keys_have_the_separators_and_zeros_of_the_former_pattern() {
        for (pattern, reduced_key, expected_keys) in [
            (
                "[0-9]{3}-[0-9]{2}-[0-9]{4}",
                "12345678",
                &["012-34-5678"][..],
            ),
            (
                r"B-\d{1,2}/\d{1,2}",
                "b123",
                &["b-1/23", "b-12/3", "b-01/23"],
            ),
            (
                "[A-Z]{2}( [0-9]{2}){3} [A-Z]",
                "ad8780a",
                &["ad 00 87 80 a"],
            ),
            ("[0-9]{2}|[0-9]{4}", "12", &["12", "0012"]),
            ("[0-9]{2}", "123", &[]),
        ] {
            assert_eq!(list_keys(pattern, reduced_key), expected_keys);
        }
    }

    #[test]
    fn former_keys_under_an_unchanged_format_are_the_other_spellings_of_the_borrower() {
        for (pattern, id, reduced_key, expected_keys) in [
            (
                "B([0-9]{3}-)?[0-9]{4,8}",
                "B012-34567",
                "b1234567",
                &["b012-34567", "b01234567", "b123-4567"][..],
            ),
            (
                r"[0-9]{1,2}\.?[0-9]{3}-[0-9K]",
                "7.654-K",
                "7654k",
                &["07.654-k", "07654-k", "7.654-k"],
            ),
            ("[0-9]{2}|[0-9]{4}", "12", "12", &[]),
            ("[0-9]{1,2}-[0-9]{1,2}", "1-23", "123", &[]),
            ("[0-9]{9}", "012345678", "12345678", &[]),
        ] {
            let format = build_format(pattern);
            let id = BorrowerId::parse(id, Some(&format)).unwrap();
            let former = FormerFormat::new(format.clone()).unwrap();
            let keys = former.list_former_keys(&id, reduced_key.as_bytes(), Some(&format));
            let mut keys = Vec::from_iter(keys.iter().map(|key| str::from_utf8(key).unwrap()));
            keys.sort_unstable();
            keys.dedup();
            assert_eq!(keys, expected_keys, "{pattern}");
        }
    }

    #[test]
    fn search_under_a_permissive_pattern_is_bounded_and_finds_the_key() {
        for (pattern, reduced_key, expected_key) in [
            (".{12}", "1234", "000000001234"),
            ("[A-Z]+-.+", "ab123456789", "ab-123456789"),
            (r"\w+", "b12", "b12"),
        ] {
            let keys = list_keys(pattern, reduced_key);
            assert!(
                keys.len() <= 2 * MAX_KEY_COUNT && keys.contains(&expected_key.into()),
                "{keys:?}"
            );
        }
    }

    #[test]
    fn first_saved_format_stays_and_a_damaged_file_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("format");
        let open_format = |format| FormerFormat::open(&path, format).map(|former| former.format);
        let (first, second) = (build_format("[0-9]{2}"), build_format("[0-9]{3}"));
        assert_eq!(open_format(None), None);
        for format in [Some(&first), Some(&second), None] {
            assert_eq!(open_format(format).as_ref(), Some(&first));
        }
        fs::write(&path, "{").unwrap();
        assert_eq!(open_format(None), None);
    }
}
