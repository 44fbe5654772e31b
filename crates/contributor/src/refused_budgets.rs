//! The budgets whose last row got no contribution.
//!
//! A lookup takes longer for a borrower with many loans, and a refusal is free. So a row of such a budget is
//! looked up only after it has been charged. Other rows are looked up first, which saves a wait for the journal.

use std::collections::HashSet;

use bulwark_journal::BucketKey;
use parking_lot::Mutex;

/// Bounds the memory. Forgetting a budget shows the time of one more lookup, and takes this many other refused ones.
const MAX_KEY_COUNT: usize = 1 << 16;

#[derive(Default)]
pub struct RefusedBudgets(Mutex<HashSet<BucketKey>>);

impl RefusedBudgets {
    pub fn contains_any(&self, keys: &[BucketKey]) -> bool {
        let refused_keys = self.0.lock();
        keys.iter().any(|key| refused_keys.contains(key))
    }

    /// Records the answer to a row that has been looked up, and whose budgets have `keys`.
    pub fn record_answer(&self, keys: &[BucketKey], is_contributed: bool) {
        let mut refused_keys = self.0.lock();
        if is_contributed {
            return keys.iter().for_each(|key| _ = refused_keys.remove(key));
        }
        if refused_keys.len() >= MAX_KEY_COUNT {
            refused_keys.clear();
        }
        refused_keys.extend(keys);
    }
}
