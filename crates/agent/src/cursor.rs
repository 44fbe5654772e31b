//! A position in a bank's terminal jobs, as the API gives it out.
//!
//! A shard that loses jobs gives their sequence numbers to new ones, which a cursor would skip.
//!
//! Invariant: a cursor continues in a shard only under the recovery ID with which it has read that shard.

use std::{fmt, str::FromStr};

const PREFIX: &str = "v1";
/// Stands for the recovery ID of a shard that the cursor has never read.
const UNREAD: &str = "x";

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The last returned sequence number of each shard, in shard order. Missing elements are 0.
    pub sequences: Vec<u64>,
    /// One for each of `sequences`. A cursor of 1ae7cd0 or earlier has only their XOR.
    recovery_ids: Vec<Option<u64>>,
}

/// What one read knows of a shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ShardHistory {
    /// It has never had keys.
    Unused,
    /// It has not answered.
    Missing,
    /// It has this recovery ID.
    Known(u64),
}

/// A cursor cannot continue.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CursorError {
    HistoryChanged,
    /// A cursor of an earlier release needs the recovery ID of the shard with this index.
    MissingShard(usize),
}

impl Cursor {
    /// Compares the cursor with `histories`, in shard order, and then makes it cover all of them.
    pub fn adopt_histories(&mut self, histories: &[ShardHistory]) -> Result<(), CursorError> {
        if let [Some(combined_id)] = self.recovery_ids[..]
            && self.sequences.len() > 1
        {
            let mut difference = combined_id;
            for (index, history) in histories.iter().take(self.sequences.len()).enumerate() {
                match history {
                    ShardHistory::Known(id) => difference ^= id,
                    ShardHistory::Missing => return Err(CursorError::MissingShard(index)),
                    ShardHistory::Unused => {}
                }
            }
            if difference != 0 {
                return Err(CursorError::HistoryChanged);
            }
            self.recovery_ids.clear();
        }
        let last_used = (histories.iter()).rposition(|&history| history != ShardHistory::Unused);
        let length = last_used.map_or(0, |index| index + 1);
        self.sequences.resize(length, 0);
        self.recovery_ids.resize(length, None);
        for (recovery_id, history) in self.recovery_ids.iter_mut().zip(histories) {
            if let ShardHistory::Known(id) = *history
                && *recovery_id.get_or_insert(id) != id
            {
                return Err(CursorError::HistoryChanged);
            }
        }
        Ok(())
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(PREFIX)?;
        (self.sequences.iter()).try_for_each(|sequence| write!(formatter, "-{sequence}"))?;
        self.recovery_ids.iter().try_for_each(|id| match id {
            Some(id) => write!(formatter, ".{id:016x}"),
            None => write!(formatter, ".{UNREAD}"),
        })
    }
}

fn parse_cursor(text: &str) -> Option<Cursor> {
    let mut parts = text.split('.');
    let mut numbers = parts.next()?.split('-');
    numbers.next().filter(|&prefix| prefix == PREFIX)?;
    let sequences: Vec<u64> = (numbers.map(|number| number.parse().ok())).collect::<Option<_>>()?;
    let parse_id = |part: &str| match part {
        UNREAD => Some(None),
        _ if part.len() == 16 => u64::from_str_radix(part, 16).ok().map(Some),
        _ => None,
    };
    let mut recovery_ids: Vec<_> = parts.map(parse_id).collect::<Option<_>>()?;
    // A release without restores had the recovery ID 0.
    if recovery_ids.is_empty() && !sequences.is_empty() {
        recovery_ids.push(Some(0));
    }
    (recovery_ids.len() == sequences.len() || matches!(recovery_ids[..], [Some(_)])).then_some(
        Cursor {
            sequences,
            recovery_ids,
        },
    )
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_cursor(text).ok_or("expected the next_cursor of an earlier page")
    }
}

#[cfg(test)]
mod tests {
    use super::{
        CursorError::{HistoryChanged, MissingShard},
        ShardHistory::{Known, Missing, Unused},
        *,
    };

    /// Recovery IDs are written with one digit.
    fn adopt_histories(text: &str, histories: &[ShardHistory]) -> Result<String, CursorError> {
        let padding = format!(".{}", "0".repeat(15));
        let text = text
            .replace('.', &padding)
            .replace(&format!("{padding}x"), ".x");
        let mut cursor: Cursor = text.parse().unwrap();
        cursor.adopt_histories(histories)?;
        Ok(cursor.to_string().replace(&padding, "."))
    }

    #[test]
    fn only_a_shard_that_the_cursor_has_never_read_may_have_any_recovery_id() {
        for (text, histories, expected) in [
            ("v1", &[Known(7), Unused][..], Ok("v1-0.7")),
            ("v1-25", &[Known(0)], Ok("v1-25.0")),
            ("v1-25", &[Known(7)], Err(HistoryChanged)),
            ("v1-25.7", &[Known(7), Known(2)], Ok("v1-25-0.7.2")),
            ("v1", &[Missing, Known(2)], Ok("v1-0-0.x.2")),
            ("v1-0-9.x.2", &[Known(7), Missing], Ok("v1-0-9.7.2")),
            ("v1-3-9.7.2", &[Missing, Known(3)], Err(HistoryChanged)),
            ("v1-3-9.7.2", &[Known(6), Known(3)], Err(HistoryChanged)),
        ] {
            assert_eq!(
                adopt_histories(text, histories),
                expected.map(str::to_owned)
            );
        }
    }

    #[test]
    fn cursor_of_an_earlier_release_needs_all_of_its_shards() {
        for (histories, expected) in [
            ([Known(7), Known(2), Missing], Ok("v1-3-9-0.7.2.x")),
            ([Known(7), Known(3), Unused], Err(HistoryChanged)),
            ([Known(7), Missing, Unused], Err(MissingShard(1))),
        ] {
            let expected = expected.map(str::to_owned);
            assert_eq!(adopt_histories("v1-3-9.5", &histories), expected);
        }
    }
}
