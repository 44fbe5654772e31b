//! Describes a book without its rows, and compares it with its predecessor.

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::keys::RootSecret;
use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;
use zeroize::Zeroizing;

use crate::AMOUNT_COLUMNS;

/// In a smaller book, any change can be one ordinary edit, and the sums would disclose positions.
pub const MIN_COMPARED_ROW_COUNT: usize = 100;
/// A smaller successor of a compared book needs confirmation by its row count alone.
pub const MIN_DESCRIBED_ROW_COUNT: usize = MIN_COMPARED_ROW_COUNT * MIN_PERCENT as usize / 100;
/// The least and the greatest percentage of the previous book's figure that need no confirmation.
const MIN_PERCENT: f64 = 90.0;
const MAX_PERCENT: f64 = 150.0;
const BUCKET_COUNT: usize = 1024;

/// A one-permutation MinHash of a set of IDs: the least hash in each bucket. Baselines store it, so a
/// change of the hash needs a new format version.
pub struct IdSketch([u32; BUCKET_COUNT]);

impl Default for IdSketch {
    fn default() -> Self {
        Self([u32::MAX; BUCKET_COUNT])
    }
}

impl IdSketch {
    pub fn add_id(&mut self, canonical: &str) {
        let hash = xxh3_64(canonical.as_bytes());
        let least = &mut self.0[(hash >> 32) as usize % BUCKET_COUNT];
        *least = (hash as u32).min(*least);
    }

    pub fn merge(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| {
            self.0[index].min(other.0[index])
        }))
    }

    /// Returns one byte of each hash. An empty bucket is 0. It tests a guess of an ID, so it is stored only
    /// under a [`SketchKey`].
    pub fn to_bytes(&self) -> Vec<u8> {
        (self.0.map(|hash| {
            if hash == u32::MAX {
                0
            } else {
                1 + (hash % 255) as u8
            }
        }))
        .into()
    }
}

/// Hides a sketch from whoever lacks the bank's root secret. Two sketches under one key stay comparable.
#[derive(Clone)]
pub struct SketchKey(Zeroizing<[u8; 32]>);

impl SketchKey {
    pub fn new(secret: &RootSecret) -> Self {
        Self(secret.derive_bytes("bulwark v1 book sketch", &[]))
    }

    fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        let hash = blake3::keyed_hash(&self.0, bytes);
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    fn get_id(&self) -> u32 {
        self.hash_bytes(&[]) as u32
    }

    /// Permutes the buckets, since an empty one shows who is no borrower, and rotates each other's byte.
    /// Both are bijections, so no comparison depends on the key.
    fn hide_sketch(&self, sketch: &[u8]) -> Vec<u8> {
        let mut buckets = Vec::from_iter((0_u16..).zip(sketch.iter().copied()));
        buckets.sort_by_cached_key(|(index, _)| self.hash_bytes(&index.to_le_bytes()));
        Vec::from_iter(buckets.into_iter().map(|(index, byte)| {
            let [low, high] = index.to_le_bytes();
            match byte {
                0 => 0,
                _ => 1 + ((self.hash_bytes(&[low, high, 0]) % 255 + u64::from(byte)) % 255) as u8,
            }
        }))
    }
}

/// What is stored of a book.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookProfile {
    pub row_count: usize,
    /// Whether the file has control totals or a row count.
    #[serde(alias = "has_totals")]
    pub has_control: bool,
    /// Absent below [`MIN_DESCRIBED_ROW_COUNT`], and in format version 1.
    pub contents: Option<Contents>,
    /// Of the rows. It is zero in a file of release b509b2b or earlier.
    #[serde(default)]
    pub digest: [u8; 16],
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub borrower_count: usize,
    pub unusable_count: usize,
    /// Of the usable positions.
    #[serde(serialize_with = "serialize_rounded_sums")]
    pub sums: [u64; VALUE_COUNT],
    pub id_sketch: Vec<u8>,
    /// Of the key of `id_sketch`. Absent before [`BookProfile::with_key`], and in format version 2.
    #[serde(default)]
    pub sketch_key_id: Option<u32>,
}

/// Stores three significant digits, since the sum of a column with one nonzero row is a borrower's amount.
fn serialize_rounded_sums<S: Serializer>(
    sums: &[u64; VALUE_COUNT],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let round_sum = |sum: u64| {
        let unit = 10_u64.pow(sum.max(1).ilog10().saturating_sub(2));
        sum.saturating_add(unit / 2) / unit * unit
    };
    sums.map(round_sum).serialize(serializer)
}

impl Contents {
    /// Estimates how many borrowers are in both books, from the Jaccard index of the sketches.
    fn estimate_common_count(&self, other: &Self) -> f64 {
        let pairs = (self.id_sketch.iter().zip(&other.id_sketch)).filter(|&(a, b)| a | b != 0);
        let equal_count = pairs.clone().filter(|(a, b)| a == b).count();
        let jaccard = equal_count as f64 / pairs.count().max(1) as f64;
        (self.borrower_count + other.borrower_count) as f64 * jaccard / (1.0 + jaccard)
    }
}

impl BookProfile {
    /// Puts the sketch under `key`, unless it has one. Without a `key`, it is removed.
    pub fn with_key(mut self, key: Option<&SketchKey>) -> Self {
        if let Some(contents) = (self.contents.as_mut()).filter(|own| own.sketch_key_id.is_none()) {
            contents.id_sketch = key.map_or(Vec::new(), |key| key.hide_sketch(&contents.id_sketch));
            contents.sketch_key_id = key.map(SketchKey::get_id);
        }
        self
    }

    /// Returns what names the book in a confirmation: its row count and the start of its digest.
    pub fn format_fingerprint(&self) -> String {
        format!("{}-{}", self.row_count, hex::encode(&self.digest[..3]))
    }

    /// Returns whether a successor is to be compared with figures that format version 1 did not store.
    pub fn lacks_contents(&self) -> bool {
        self.row_count >= MIN_COMPARED_ROW_COUNT && self.contents.is_none()
    }

    /// Returns each change since `previous` that needs confirmation. They have no amount.
    pub fn list_changes(&self, previous: &Self) -> Vec<String> {
        let mut changes = Vec::new();
        if previous.row_count < MIN_COMPARED_ROW_COUNT {
            return changes;
        }
        if previous.has_control && !self.has_control {
            changes.push("its control totals or row count are gone".into());
        }
        let find_change = |old: f64, new: f64| {
            let percent = 100.0 * new / old.max(1.0);
            (new != old && !(MIN_PERCENT..=MAX_PERCENT).contains(&percent)).then_some(percent)
        };
        let compare_figures = |name: &str, old: f64, new: f64| {
            let percent = find_change(old, new)?.floor();
            Some(format!("{name} is {percent}% of the previous"))
        };
        changes.extend(compare_figures(
            "the row count",
            previous.row_count as f64,
            self.row_count as f64,
        ));
        if let (Some(old), Some(new)) = (&previous.contents, &self.contents) {
            for (index, column) in AMOUNT_COLUMNS.into_iter().enumerate() {
                // The percentage of a sum can be one borrower's amount.
                let bound = match find_change(old.sums[index] as f64, new.sums[index] as f64) {
                    Some(percent) if percent < MIN_PERCENT => format!("below {MIN_PERCENT}%"),
                    Some(_) => format!("above {MAX_PERCENT}%"),
                    None => continue,
                };
                changes.push(format!("the sum of {column} is {bound} of the previous"));
            }
            if old.sketch_key_id == new.sketch_key_id {
                changes.extend(compare_figures(
                    "the number of remaining IDs",
                    old.borrower_count as f64,
                    new.estimate_common_count(old),
                ));
            } else if previous.digest != self.digest {
                changes.push("the previous IDs were stored under another root secret".into());
            }
            let [old_share, new_share] = [old, new]
                .map(|book| 1.0 - book.unusable_count as f64 / book.borrower_count.max(1) as f64);
            changes.extend(compare_figures(
                "the share of usable borrowers",
                100.0 * old_share,
                100.0 * new_share,
            ));
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_amount_of_a_column_is_neither_reported_nor_stored() {
        let [previous, next] = [0, 2_468_135].map(|cents| BookProfile {
            digest: [0; 16],
            row_count: MIN_COMPARED_ROW_COUNT,
            has_control: false,
            contents: Some(Contents {
                sums: [0, cents, 0],
                ..Contents::default()
            }),
        });
        assert_eq!(
            next.list_changes(&previous),
            ["the sum of variable_rate_balance_cents is above 150% of the previous"]
        );
        let stored = serde_json::to_value(&next).unwrap();
        assert_eq!(stored["contents"]["sums"][1], 2_470_000);
    }
}
