//! Conversions between domain types and stored types, and the macro that declares the latter.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bulwark_types::{
    batch::{EncryptedRequest, RowSet, VerdictNonce},
    ids::{BankId, Digest, FencingToken, GroupId, JobId, PublicKey, SeedTableId, ShardId},
    job::SealedInput,
    record::SignedRecord,
    sibling_register::KeyFilter,
    time::Timestamp,
};
use bytes::Bytes;
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};

use crate::state::range_set::RangeSet;

/// Builds a domain value from its stored form `S`.
pub(super) trait FromStored<S> {
    fn from_stored(stored: S) -> Self;
}

/// Builds the stored form `S` of a domain value, unless only a later version can hold the value.
pub(super) trait ToStored<S> {
    fn to_stored(&self) -> Option<S>;
}

/// Declares stored types, each with its conversion from and, for `read_write`, to a domain type.
///
/// `struct Name = domain::Type { field: StoredType }` lists the stored fields in their order on
/// disk. `defaults { field: value }` after a struct, or after the fields of a variant, gives the
/// domain type's other fields, and `without { Variant }` after an enum its other variants. Every conversion
/// names every field and variant, so a missing one does not compile. The fields after a `;` are read and dropped.
macro_rules! define_stored_types {
    ($access:ident; $($kind:ident $name:ident = $domain:path { $($body:tt)* }
        $(defaults { $($default:ident: $value:expr),* $(,)? })? $(without { $($absent:ident),* $(,)? })?;)*) => {
        $(define_stored_types!(@$kind $access $name $domain { $($body)* }
            { $($($default: $value),*)? $($($absent),*)? });)*
    };
    (@struct $access:ident $name:ident $domain:path
        { $($field:ident: $type:ty),* $(,)? $(; $($dropped:ident: $dropped_type:ty),*)? }
        { $($default:ident: $value:expr),* }) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        pub(super) struct $name { $($field: $type,)* $($($dropped: $dropped_type),*)? }

        impl FromStored<$name> for $domain {
            fn from_stored(stored: $name) -> Self {
                Self { $($field: FromStored::from_stored(stored.$field),)* $($default: $value),* }
            }
        }

        define_stored_types!(@$access impl ToStored<$name> for $domain {
            fn to_stored(&self) -> Option<$name> {
                let Self { $($field,)* $($default),* } = self;
                $((*$default == $value).then_some(())?;)*
                Some($name { $($field: $field.to_stored()?),* })
            }
        });
    };
    (@enum $access:ident $name:ident $domain:path { $($variant:ident
        $(($item:ident: $item_type:ty))?
        $({ $($field:ident: $type:ty),* $(,)? } $(defaults { $($default:ident: $value:expr),* })?)?
    ),* $(,)? } { $($absent:ident),* }) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        #[allow(clippy::large_enum_variant, reason = "a value only lives during its conversion")]
        pub(super) enum $name { $($variant $(($item_type))? $({ $($field: $type),* })?),* }

        impl FromStored<$name> for $domain {
            fn from_stored(stored: $name) -> Self {
                match stored {$(
                    $name::$variant $(($item))? $({ $($field),* })? => Self::$variant
                        $((FromStored::from_stored($item)))?
                        $({ $($field: FromStored::from_stored($field),)* $($($default: $value),*)? })?,
                )*}
            }
        }

        define_stored_types!(@$access impl ToStored<$name> for $domain {
            fn to_stored(&self) -> Option<$name> {
                match self {
                    $(Self::$variant $(($item))? $({ $($field,)* $($($default),*)? })? => {
                        $($($((*$default == $value).then_some(())?;)*)?)?
                        Some($name::$variant $(($item.to_stored()?))? $({ $($field: $field.to_stored()?),* })?)
                    })*
                    $(Self::$absent { .. } => None,)*
                }
            }
        });
    };
    (@read_only $implementation:item) => {};
    (@read_write $implementation:item) => { $implementation };
}
pub(super) use define_stored_types;

/// Stores each domain type as a primitive, through two expressions of `$value`.
macro_rules! convert_scalars {
    ($($domain:ty as $stored:ty: |$value:ident| $read:expr, $write:expr;)*) => {$(
        impl FromStored<$stored> for $domain {
            fn from_stored($value: $stored) -> Self {
                $read
            }
        }

        impl ToStored<$stored> for $domain {
            fn to_stored(&self) -> Option<$stored> {
                let $value = self;
                Some($write)
            }
        }
    )*};
}

convert_scalars! {
    bool as bool: |value| value, *value;
    u8 as u8: |value| value, *value;
    u32 as u32: |value| value, *value;
    u64 as u64: |value| value, *value;
    i64 as i64: |value| value, *value;
    String as String: |value| value, value.clone();
    Bytes as Bytes: |value| value, value.clone();
    SignedRecord as SignedRecord: |value| value, value.clone();
    SealedInput as Bytes: |value| Self(value), value.0.clone();
    EncryptedRequest as Bytes: |value| Self(value), value.0.clone();
    KeyFilter as Vec<u8>: |value| Self(value), value.0.clone();
    RowSet as u64: |value| Self(value), value.0;
    VerdictNonce as [u8; 16]: |value| Self(value), value.0;
    BankId as u16: |value| Self(value), value.0;
    ShardId as u16: |value| Self(value), value.0;
    GroupId as u16: |value| Self(value), value.0;
    FencingToken as u64: |value| Self(value), value.0;
    SeedTableId as u64: |value| Self(value), value.0;
    Timestamp as u64: |value| Self(value), value.0;
    JobId as [u8; 16]: |value| Self(value), value.0;
    Digest as [u8; 32]: |value| Self(value), value.0;
    PublicKey as [u8; 32]: |value| Self(value), value.0;
    RangeSet as Vec<(u64, u64)>: |value| Self(FromStored::from_stored(value)), value.0.to_stored()?;
}

/// Stores each collection as a list.
macro_rules! convert_collections {
    ($($collection:ident $(: $bound:ident)?),*) => {$(
        impl<S, T: FromStored<S> $(+ $bound)?> FromStored<Vec<S>> for $collection<T> {
            fn from_stored(stored: Vec<S>) -> Self {
                stored.into_iter().map(T::from_stored).collect()
            }
        }

        impl<S, T: ToStored<S> $(+ $bound)?> ToStored<Vec<S>> for $collection<T> {
            fn to_stored(&self) -> Option<Vec<S>> {
                self.iter().map(T::to_stored).collect()
            }
        }
    )*};
}

convert_collections!(Vec, VecDeque, BTreeSet: Ord, RedBlackTreeSetSync: Ord);

/// Stores each map as a list of pairs.
macro_rules! convert_maps {
    ($($map:ident),*) => {$(
        impl<SK, SV, K: FromStored<SK> + Ord, V: FromStored<SV>> FromStored<Vec<(SK, SV)>>
            for $map<K, V>
        {
            fn from_stored(stored: Vec<(SK, SV)>) -> Self {
                stored.into_iter().map(<(K, V)>::from_stored).collect()
            }
        }

        impl<SK, SV, K: ToStored<SK> + Ord, V: ToStored<SV>> ToStored<Vec<(SK, SV)>> for $map<K, V> {
            fn to_stored(&self) -> Option<Vec<(SK, SV)>> {
                (self.iter())
                    .map(|(key, value)| key.to_stored().zip(value.to_stored()))
                    .collect()
            }
        }
    )*};
}

convert_maps!(BTreeMap, RedBlackTreeMapSync);

impl<SA, SB, A: FromStored<SA>, B: FromStored<SB>> FromStored<(SA, SB)> for (A, B) {
    fn from_stored((first, second): (SA, SB)) -> Self {
        (A::from_stored(first), B::from_stored(second))
    }
}

impl<SA, SB, A: ToStored<SA>, B: ToStored<SB>> ToStored<(SA, SB)> for (A, B) {
    fn to_stored(&self) -> Option<(SA, SB)> {
        self.0.to_stored().zip(self.1.to_stored())
    }
}

impl<S, T: FromStored<S>, const N: usize> FromStored<[S; N]> for [T; N] {
    fn from_stored(stored: [S; N]) -> Self {
        stored.map(T::from_stored)
    }
}

impl<S, T: ToStored<S>, const N: usize> ToStored<[S; N]> for [T; N] {
    fn to_stored(&self) -> Option<[S; N]> {
        let stored = self.each_ref().map(T::to_stored);
        (stored.iter().all(Option::is_some))
            .then(|| stored.map(|item| item.expect("checked above")))
    }
}

impl<S, T: FromStored<S>> FromStored<Option<S>> for Option<T> {
    fn from_stored(stored: Option<S>) -> Self {
        stored.map(T::from_stored)
    }
}

impl<S, T: ToStored<S>> ToStored<Option<S>> for Option<T> {
    fn to_stored(&self) -> Option<Option<S>> {
        self.as_ref()
            .map_or(Some(None), |value| value.to_stored().map(Some))
    }
}

/// Stores each pointer as its target.
macro_rules! convert_pointers {
    ($($pointer:ident),*) => {$(
        impl<S, T: FromStored<S>> FromStored<S> for $pointer<T> {
            fn from_stored(stored: S) -> Self {
                Self::new(T::from_stored(stored))
            }
        }

        impl<S, T: ToStored<S>> ToStored<S> for $pointer<T> {
            fn to_stored(&self) -> Option<S> {
                T::to_stored(self)
            }
        }
    )*};
}

convert_pointers!(Arc, Box);

#[cfg(test)]
mod tests {
    use super::{FromStored, ToStored};

    #[derive(Debug, PartialEq)]
    enum Change {
        Fee { cents: u64, is_waived: bool },
        Rebate(u64),
    }

    #[derive(Debug, PartialEq)]
    struct Batch {
        changes: Vec<Change>,
        limit: u32,
    }

    define_stored_types! {
        read_write;
        enum OldChange = Change { Fee { cents: u64 } defaults { is_waived: false } } without { Rebate };
        struct OldBatch = Batch { changes: Vec<OldChange> } defaults { limit: 7 };
    }

    #[test]
    fn an_older_version_holds_only_the_values_that_it_reads_back() {
        let build_fee = |is_waived| Change::Fee {
            cents: 1,
            is_waived,
        };
        for (change, limit, expected) in [
            (build_fee(false), 7, true),
            (build_fee(false), 8, false),
            (build_fee(true), 7, false),
            (Change::Rebate(1), 7, false),
        ] {
            let batch = Batch {
                changes: vec![build_fee(false), change],
                limit,
            };
            let stored: Option<OldBatch> = batch.to_stored();
            assert_eq!(stored.map(Batch::from_stored), expected.then_some(batch));
        }
    }
}
