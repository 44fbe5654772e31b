//! Sets of member indexes.

use std::{
    fmt,
    ops::{BitAnd, BitOr, Sub},
};

use bulwark_types::{GROUP_QUORUM, GROUP_SIZE};
use serde::{Deserialize, Serialize};

/// A subset of a group's members.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSet(u8);

impl MemberSet {
    /// All members.
    pub const ALL: Self = Self((1 << GROUP_SIZE) - 1);

    /// Returns the set of `member` alone.
    pub fn from_member(member: u8) -> Self {
        Self(1 << member)
    }

    /// Returns the members whose bits are set in `mask`.
    pub fn from_mask(mask: u8) -> Self {
        Self(mask) & Self::ALL
    }

    /// Returns the mask in which bit `i` is set for member `i`.
    pub fn to_mask(self) -> u8 {
        (self & Self::ALL).0
    }

    /// Returns the members of this set for which `predicate` holds.
    #[must_use]
    pub fn filter(self, mut predicate: impl FnMut(u8) -> bool) -> Self {
        self.iter().filter(|&member| predicate(member)).collect()
    }

    /// Returns whether `member` is in the set.
    pub fn contains(self, member: u8) -> bool {
        self.0 >> member & 1 == 1
    }

    /// Adds `member`.
    pub fn insert(&mut self, member: u8) {
        self.0 |= 1 << member;
    }

    /// Returns the number of members.
    pub fn len(self) -> usize {
        (self & Self::ALL).0.count_ones() as usize
    }

    /// Returns whether the set has no member.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Returns whether the set has enough members to evaluate and sign.
    pub fn is_quorum(self) -> bool {
        self.len() >= GROUP_QUORUM
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..GROUP_SIZE as u8).filter(move |&member| self.contains(member))
    }

    /// Iterates over all subsets.
    pub(crate) fn list_subsets(self) -> impl Iterator<Item = Self> {
        (0..=Self::ALL.0)
            .map(Self)
            .filter(move |&subset| (subset - self).is_empty())
    }
}

impl FromIterator<u8> for MemberSet {
    fn from_iter<I: IntoIterator<Item = u8>>(members: I) -> Self {
        members
            .into_iter()
            .map(Self::from_member)
            .fold(Self::default(), BitOr::bitor)
    }
}

impl BitOr for MemberSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for MemberSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for MemberSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for MemberSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
