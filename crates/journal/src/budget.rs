//! The query budgets: a leaky bucket for each pair of submitter and borrower. No I/O and no clock.
//!
//! The table changes only through [`BudgetRecord`]s, so replaying the records rebuilds it.

mod bucket;
mod level;
mod losses;
mod peak;

use std::num::NonZeroU16;

use bulwark_types::{
    ids::{BankId, Digest},
    sibling_register::KeyFilter,
    time::Timestamp,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::peak::KeyGroup;
pub use self::{
    bucket::{Bucket, Charge, ChargeState, Denial, JobRequest},
    level::{Cost, Level, Limits},
    losses::Losses,
    peak::Peak,
};
use crate::error::Result;

/// A submitter and the first 16 bytes of a borrower's digest.
pub type BucketKey = [u8; 18];

/// Returns the key of the budget of `submitter` for the borrower with `borrower_digest`.
pub fn build_bucket_key(submitter: BankId, borrower_digest: Digest) -> BucketKey {
    let mut key = BucketKey::default();
    key[..2].copy_from_slice(&submitter.0.to_be_bytes());
    key[2..].copy_from_slice(&borrower_digest.0[..16]);
    key
}

/// The keys under which one submitter's queries about one borrower can have been counted.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct BudgetKeys {
    /// Derived from the borrower's key.
    pub key: BucketKey,
    /// The keys without a declared format that differ from `key`, from the newest. Several borrowers
    /// can share one, so the first bucket found is copied to `key`, and stays.
    pub inherited_keys: Vec<BucketKey>,
    /// The keys of other spellings, under which a3fc69a may have counted queries.
    pub spelled_keys: Vec<BucketKey>,
    /// The keys under which b509b2b may have counted queries, with leading zeros or another ID format.
    pub former_keys: Vec<BucketKey>,
    /// The keys under the schemes of the agent's first start, except those that a borrower has now. Only fences use them.
    pub replaced_keys: Vec<BucketKey>,
    /// Derived from the borrower's key without what a scheme can add to it or remove from it.
    pub reduced_key: BucketKey,
    /// The other reduced keys that the borrower can have had, in an earlier release or as a free-form ID.
    pub former_reduced_keys: Vec<BucketKey>,
    /// Identifies the schemes under which `key` was derived.
    pub format_hash: Option<u32>,
    /// Set for the budget of checks on the grid, of which this many take one unit.
    pub grid_multiplier: Option<NonZeroU16>,
}

/// A reduced key can equal the `key` of another borrower.
fn tag_reduced_key(key: &BucketKey) -> Vec<u8> {
    [&key[..], b"reduced"].concat()
}

impl BudgetKeys {
    /// Returns the keys of the second budget. It has the first one's capacity and cheaper queries, so shares,
    /// floors, fences and losses apply to both alike. The keys are pseudorandom, so a flipped bit gives an unused one.
    pub fn select_grid_budget(mut self, multiplier: NonZeroU16) -> Self {
        // No earlier release has counted such a query.
        (self.spelled_keys, self.former_keys) = Default::default();
        for key in (self.inherited_keys.iter_mut())
            .chain(&mut self.replaced_keys)
            .chain(&mut self.former_reduced_keys)
            .chain([&mut self.key, &mut self.reduced_key])
        {
            key[size_of::<BankId>()] ^= 1;
        }
        self.grid_multiplier = Some(multiplier);
        self
    }

    /// Adds the budget to `fenced_keys`: its `key` for a sibling with the same schemes, and its `reduced_key` for any other.
    pub(crate) fn add_to_fence(&self, fenced_keys: &mut KeyFilter) {
        let format_hash = self.format_hash.unwrap_or_default();
        fenced_keys.insert(&self.key, format_hash);
        fenced_keys.insert(&tag_reduced_key(&self.reduced_key), format_hash);
    }

    /// Returns whether `fenced_keys` has all that [`Self::add_to_fence`] adds, and so fences a sibling under any schemes.
    pub(crate) fn is_in_fence(&self, fenced_keys: &KeyFilter) -> bool {
        fenced_keys.contains(&self.key)
            && fenced_keys.contains(&tag_reduced_key(&self.reduced_key))
            && fenced_keys.has_format(self.format_hash.unwrap_or_default())
    }

    /// Returns whether a fence of `fenced_keys` covers the budget. Similar IDs share a reduced key, so that counts
    /// only if the fence has a key from other schemes. A fence of 28eb9ef9 has only the `key` of its time.
    pub(crate) fn is_fenced_by(&self, fenced_keys: &KeyFilter) -> bool {
        let mut reduced_keys = [&self.reduced_key]
            .into_iter()
            .chain(&self.former_reduced_keys);
        let mut keys = [&self.key]
            .into_iter()
            .chain(&self.inherited_keys)
            .chain(&self.replaced_keys);
        keys.any(|key| fenced_keys.contains(key))
            || fenced_keys.has_other_format(self.format_hash.unwrap_or_default())
                && reduced_keys.any(|key| fenced_keys.contains(&tag_reduced_key(key)))
    }

    fn get_cost(&self) -> Cost {
        self.grid_multiplier.map_or(Cost::UNIT, Cost)
    }
}

/// One submitter's request about one borrower.
#[derive(Debug, Clone)]
pub struct Query {
    /// Select the budget.
    pub keys: BudgetKeys,
    /// The job to charge.
    pub request: JobRequest,
}

/// The charge that pays for a query.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payment {
    pub sequence: u64,
    /// The budget time at which its unit was first charged.
    pub charged_at: Timestamp,
    /// Whether it is a later attempt of a charged job.
    pub may_exceed_capacity: bool,
    pub cost: Cost,
}

/// A kind of value in the table. Holds and further budgets are further kinds.
pub trait Entry: Serialize + DeserializeOwned {
    const KIND: u8;
}

impl Entry for Bucket {
    const KIND: u8 = 0;
}

impl Entry for KeyGroup {
    const KIND: u8 = 1;
}

/// Where the entries are kept.
pub trait Table {
    /// Returns the entry of the kind `T` with `key`.
    fn read_entry<T: Entry>(&self, key: &BucketKey) -> Result<Option<T>>;
    /// Replaces the entry of the kind `T` with `key`.
    fn write_entry<T: Entry>(&mut self, key: &BucketKey, entry: &T);
}

/// One change of the table. The order of the variants and fields is the stored format.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum BudgetRecord {
    /// Merges `charge` into the bucket of `key`, and raises the peak of `reduced_key`, or else of `key`.
    Charge {
        key: BucketKey,
        reduced_key: Option<BucketKey>,
        format_hash: Option<u32>,
        charge: Charge,
    },
    /// Merges settled, imported or copied charges into a bucket.
    Bucket(BucketKey, Bucket),
    /// Replaces a peak.
    Peak(BucketKey, Peak),
    /// The level after a charge that has added to earlier ones. Only a replay that lacks those needs it.
    Level(BucketKey, Level),
}

impl BudgetRecord {
    /// Returns the record that creates the entry with `kind`, `key` and the encoding `value`.
    pub fn from_entry(kind: u8, key: BucketKey, value: &[u8]) -> Option<Self> {
        match kind {
            Bucket::KIND => Some(Self::Bucket(key, postcard::from_bytes(value).ok()?)),
            KeyGroup::KIND => Some(Self::Peak(key, postcard::from_bytes(value).ok()?)),
            _ => None,
        }
    }

    /// Returns whether any of the record's queries can count at `time`.
    pub fn is_live(&self, time: Timestamp, limits: Limits) -> bool {
        match self {
            Self::Charge { .. } | Self::Level(..) => true,
            Self::Bucket(_, bucket) => bucket.is_live(time, limits),
            Self::Peak(_, peak) => {
                (peak.level.drain_until(time, limits.get_capacity())).query_count > 0.0
            }
        }
    }

    /// Converts the record to a budget clock that is `offset_ms` ahead.
    pub fn shift_time(&mut self, offset_ms: i64) {
        match self {
            Self::Charge { charge, .. } => charge.floor.shift_time(offset_ms),
            Self::Bucket(_, bucket) => bucket.shift_time(offset_ms),
            Self::Peak(_, peak) => peak.shift_time(offset_ms),
            Self::Level(_, level) => level.shift_time(offset_ms),
        }
    }
}

/// The budgets at one budget time.
pub struct Budgets<'a, T> {
    pub table: &'a mut T,
    /// Gets the record of each change.
    pub records: &'a mut Vec<BudgetRecord>,
    pub limits: Limits,
    /// The current budget time, and a lower bound on every bucket's level.
    pub floor: Level,
    pub losses: &'a Losses,
}

impl<T: Table> Budgets<'_, T> {
    fn read_or_default<E: Entry + Default>(&self, key: &BucketKey) -> Result<E> {
        Ok(self.table.read_entry(key)?.unwrap_or_default())
    }

    fn get_level(&self, bucket: &Bucket) -> Level {
        Level {
            query_count: bucket.count_queries(self.floor.time, self.limits),
            ..self.floor
        }
    }

    /// `bucket` is the current one of `key`.
    fn merge_bucket(&mut self, key: &BucketKey, bucket: &mut Bucket, other: Bucket) -> bool {
        let has_changed = bucket.merge_bucket(&other, self.limits);
        if has_changed {
            self.table.write_entry(key, bucket);
            self.records.push(BudgetRecord::Bucket(*key, other));
        }
        has_changed
    }

    /// `bucket` and `group` are the current ones of `keys`.
    fn merge_charge(
        &mut self,
        keys: &BudgetKeys,
        mut bucket: Bucket,
        mut group: KeyGroup,
        charge: Charge,
    ) {
        if !bucket.merge_charge(&charge, self.limits) {
            return;
        }
        let level = self.get_level(&bucket);
        let has_earlier_charges = level.query_count > charge.cost.count_units();
        group.record_key(keys);
        group.peak.change_format(keys.format_hash);
        group
            .peak
            .record_level(&keys.key, level, self.limits.get_capacity());
        self.table.write_entry(&keys.key, &bucket);
        self.table.write_entry(&keys.reduced_key, &group);
        self.records.push(BudgetRecord::Charge {
            key: keys.key,
            reduced_key: (keys.reduced_key != keys.key).then_some(keys.reduced_key),
            format_hash: keys.format_hash,
            charge,
        });
        if has_earlier_charges {
            self.records.push(BudgetRecord::Level(keys.key, level));
        }
    }

    /// Applies a record of the log or of an import.
    pub fn apply_record(&mut self, record: BudgetRecord) -> Result<()> {
        match record {
            BudgetRecord::Charge {
                key,
                reduced_key,
                format_hash,
                charge,
            } => {
                let keys = BudgetKeys {
                    key,
                    reduced_key: reduced_key.unwrap_or(key),
                    format_hash,
                    ..BudgetKeys::default()
                };
                let group = self.read_or_default(&keys.reduced_key)?;
                self.merge_charge(&keys, self.read_or_default(&key)?, group, charge);
            }
            BudgetRecord::Bucket(key, other) => {
                self.merge_bucket(&key, &mut self.read_or_default(&key)?, other);
            }
            BudgetRecord::Peak(key, peak) => {
                let mut group: KeyGroup = self.read_or_default(&key)?;
                group.peak = peak;
                self.table.write_entry(&key, &group);
                self.records.push(record);
            }
            BudgetRecord::Level(..) => {}
        }
        Ok(())
    }

    /// Applies a record that follows a gap in the log.
    pub fn apply_record_after_gap(&mut self, record: BudgetRecord) -> Result<()> {
        let BudgetRecord::Level(key, level) = record else {
            return self.apply_record(record);
        };
        let mut bucket: Bucket = self.read_or_default(&key)?;
        if bucket.restore_level(level, self.limits) {
            self.table.write_entry(&key, &bucket);
        }
        Ok(())
    }

    /// Applies a sibling's record. Each agent derives its own peaks, so it copies only a missing one.
    pub fn apply_sibling_record(&mut self, record: BudgetRecord) -> Result<()> {
        match record {
            BudgetRecord::Peak(key, _) if self.table.read_entry::<KeyGroup>(&key)?.is_some() => {
                Ok(())
            }
            record => self.apply_record(record),
        }
    }

    /// Reads the bucket of `keys`, with the counts under the keys of earlier releases. A key is a digest
    /// of an ID, so only a query can convert it.
    fn load_bucket(&mut self, keys: &BudgetKeys) -> Result<Bucket> {
        let mut bucket: Bucket = self.read_or_default(&keys.key)?;
        for key in &keys.inherited_keys {
            if bucket.charges.is_empty() {
                self.merge_bucket(&keys.key, &mut bucket, self.read_or_default(key)?);
            }
        }
        for key in keys.spelled_keys.iter().filter(|&key| *key != keys.key) {
            let mut charges = self.read_or_default::<Bucket>(key)?.charges;
            charges.retain(|charge| matches!(charge.state, ChargeState::Carried(_)));
            self.merge_bucket(&keys.key, &mut bucket, charges.into());
        }
        Ok(bucket)
    }

    /// Until the first charge under a format, the buckets of `keys.former_keys` count towards the peak.
    fn load_group(&mut self, keys: &BudgetKeys) -> Result<KeyGroup> {
        let stored: Option<KeyGroup> = self.table.read_entry(&keys.reduced_key)?;
        let has_format =
            (stored.as_ref()).is_some_and(|group| group.peak.format_hash == keys.format_hash);
        let mut group = stored.unwrap_or_default();
        let peak = &mut group.peak;
        peak.change_format(keys.format_hash);
        for key in keys.former_keys.iter().filter(|_| !has_format) {
            if let Some(bucket) = self.table.read_entry(key)? {
                peak.record_level(key, self.get_level(&bucket), self.limits.get_capacity());
                peak.make_former();
                self.apply_record(BudgetRecord::Peak(keys.reduced_key, *peak))?;
            }
        }
        Ok(group)
    }

    /// Returns the bucket of `keys` with its charges under other schemes and its losses, the new charges of those
    /// losses, its group and its floor.
    pub fn load_budget(
        &mut self,
        keys: &BudgetKeys,
    ) -> Result<(Bucket, Vec<Charge>, KeyGroup, Level)> {
        let (mut bucket, group) = (self.load_bucket(keys)?, self.load_group(keys)?);
        let mut former_groups = Vec::<KeyGroup>::new();
        for key in &keys.former_reduced_keys {
            former_groups.extend(self.table.read_entry(key)?);
        }
        let groups = former_groups.iter().chain([&group]);
        for key in KeyGroup::list_aliases(groups.clone(), keys) {
            self.merge_bucket(&keys.key, &mut bucket, self.read_or_default(&key)?);
        }
        let lost_charges = (self.losses).add_to_bucket(Some(keys), &mut bucket, self.limits);
        let (mut floor, capacity) = (self.floor, self.limits.get_capacity());
        for mut peak in groups.map(|group| group.peak) {
            peak.change_format(keys.format_hash);
            floor = floor.raise_to(peak.get_inherited_level(&keys.key), capacity);
        }
        Ok((bucket, lost_charges, group, floor))
    }

    /// Returns the seconds until time alone makes room for a query of `keys`, or `None` if it never will.
    /// With `may_lack_charges`, a refused budget that has room here counts as exhausted at a sibling.
    pub fn compute_retry_delay(
        &mut self,
        keys: &BudgetKeys,
        may_lack_charges: bool,
    ) -> Result<Option<u32>> {
        let ((bucket, _, _, floor), capacity) =
            (self.load_budget(keys)?, self.limits.get_capacity());
        let unit_count = keys.get_cost().count_units();
        let mut query_count = (floor.raise_to(self.get_level(&bucket), capacity)).query_count;
        if may_lack_charges && capacity.can_hold(query_count + unit_count) {
            query_count = capacity.query_count;
        }
        Ok(capacity.compute_drain_seconds(query_count + unit_count))
    }

    /// Decides on `query`, and with `is_committed` counts it. A new charge gets `sequence`.
    pub fn charge_query(
        &mut self,
        Query { keys, request }: &Query,
        sequence: u64,
        is_committed: bool,
    ) -> Result<Result<Payment, Denial>> {
        let (bucket, lost_charges, group, floor) = self.load_budget(keys)?;
        let (capacity, cost) = (self.limits.get_capacity(), keys.get_cost());
        Ok(
            match bucket.build_charge(request, cost, sequence, floor, self.limits) {
                Ok(charge) => {
                    let payment = Payment {
                        sequence: charge.sequence,
                        charged_at: charge.floor.time,
                        may_exceed_capacity: bucket.has_earlier_attempt(&charge),
                        cost,
                    };
                    if is_committed {
                        if !lost_charges.is_empty() {
                            (self.records)
                                .push(BudgetRecord::Bucket(keys.key, lost_charges.into()));
                        }
                        self.merge_charge(keys, bucket, group, charge);
                    }
                    Ok(payment)
                }
                // The submitter's own queries must not read as an outage.
                Err(Denial::Exhausted(_))
                    if !capacity.can_hold(self.floor.query_count + cost.count_units())
                        && bucket.count_selected(self.floor.time, self.limits, |charge| {
                            !self.losses.has_charge(charge)
                        }) == 0.0 =>
                {
                    Err(Denial::NoUnits)
                }
                Err(denial) => Err(denial),
            },
        )
    }

    /// Counts a query of an earlier release's audit log, up to the capacity.
    pub fn import_query(&mut self, keys: &BudgetKeys, sequence: u64) -> Result<()> {
        let (bucket, group) = (self.load_bucket(keys)?, self.load_group(keys)?);
        let capacity = self.limits.get_capacity();
        let floor = (self.floor).raise_to(group.peak.get_inherited_level(&keys.key), capacity);
        let level = floor.raise_to(self.get_level(&bucket), capacity);
        let query_count = (capacity.query_count - level.query_count).clamp(0.0, 1.0);
        let charge = Charge::build_carried(sequence, self.limits.agent_index, floor, query_count);
        self.merge_charge(keys, bucket, group, charge);
        Ok(())
    }

    /// Applies the ledger's `answers`, which say whether each charge is unused, to the bucket of `key`.
    /// Returns the number of refunded charges.
    pub fn settle_charges(
        &mut self,
        key: &BucketKey,
        answers: Vec<(Charge, bool)>,
    ) -> Result<usize> {
        let (mut bucket, mut refunded_count) = (self.read_or_default(key)?, 0);
        for (mut charge, is_unused) in answers {
            charge.state = match is_unused {
                true => ChargeState::Refunded,
                false => ChargeState::Final,
            };
            let has_changed = self.merge_bucket(key, &mut bucket, vec![charge].into());
            refunded_count += usize::from(has_changed && is_unused);
        }
        Ok(refunded_count)
    }
}
