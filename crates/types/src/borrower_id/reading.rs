//! Lets two banks with different revisions of the schemes find out whether a request names the same borrower.
//!
//! A text that one revision repairs can be another borrower's ID under the next: `12-3456789` is `123456789`
//! under `9{9}`, until a scheme `99-9999999` is added.
//!
//! Invariant: two readings agree only if they have the same keys, or if neither has repaired an ID.

use sha2::{Digest, Sha256};

use super::BorrowerId;

const EXACT_FLAG: u8 = 1;

/// How one revision reads the IDs of a request. It tests a guess of them, so it is encrypted with them.
#[derive(Clone, Copy, Default)]
pub struct IdReading(pub [u8; 4]);

impl IdReading {
    /// Returns 31 bits of a hash of the keys of `applicants`, and whether none needed a repair.
    pub fn new(applicants: &[BorrowerId]) -> Self {
        let mut hasher = Sha256::new();
        for id in applicants {
            hasher.update(bytemuck::bytes_of(&id.key));
        }
        let hash = hasher.finalize();
        let is_exact = applicants.iter().all(|id| id.is_exact);
        let flags = if is_exact { EXACT_FLAG } else { 0 };
        Self([hash[0] & !EXACT_FLAG | flags, hash[1], hash[2], hash[3]])
    }

    /// Returns whether both readings name the same borrowers.
    pub fn agrees_with(self, other: Self) -> bool {
        let [own, other] = [self, other].map(|reading| u32::from_le_bytes(reading.0));
        let flag = u32::from(EXACT_FLAG);
        own | flag == other | flag || own & other & flag != 0
    }
}
