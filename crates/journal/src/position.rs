//! Positions in a log, as the index and the siblings store them.

use serde::{Deserialize, Serialize};

use crate::run::Key;

/// A boundary between two frames. An `offset` of 0 is the start of a segment that need not exist yet.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub segment: u64,
    pub salt: u32,
    pub offset: u64,
}

/// How much of a journal a sibling has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cursor {
    /// The entries up to a key, as they were at the position or later.
    Scan(Position, Option<Key>),
    /// All records before the position, and a number of the budget records of the frame there.
    Log(Position, usize),
}

impl Cursor {
    pub fn includes(self, other: Self) -> bool {
        match (self, other) {
            (Self::Scan(position, key), Self::Scan(other, other_key)) => {
                position == other && key >= other_key
            }
            (Self::Log(position, count), Self::Log(other, other_count)) => {
                (position.segment, position.salt) == (other.segment, other.salt)
                    && (position.offset, count) >= (other.offset, other_count)
            }
            _ => false,
        }
    }
}
