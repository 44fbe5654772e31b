//! What a vote adds to the positions of one book.
//!
//! Invariant: a vote counts exactly one of a funded hold and its loan, whichever book it has read.

use std::sync::Arc;

use bulwark_types::{book::BookOrigin, time::Timestamp};

use crate::claim::{Amounts, Claim, Funding, compute_largest_amounts};

/// Why a book gives no vote.
#[derive(Debug, thiserror::Error)]
#[error("the book can lack a loan whose hold has been removed; expected an as_of of at least {0}")]
pub struct EarlierBook(Timestamp);

/// A loan to look up in a book.
#[derive(Clone)]
pub struct FundedLoan {
    /// Its ID, and the earliest `as_of` of a book that can have it.
    pub funding: Funding,
    /// The spellings of its hold's applicants. A loan that none of them holds is another one.
    pub borrower_ids: Vec<String>,
}

/// What one book has of some [`FundedLoan`]s.
pub struct BookedLoans {
    /// For each loan.
    pub is_booked: Vec<bool>,
    /// `None` for a book that has every booking so far.
    pub as_of: Option<Timestamp>,
    /// Shows which bookings a failover can have lost.
    pub origin: BookOrigin,
}

pub(crate) struct RowClaim {
    pub row_index: usize,
    pub claim: Arc<Claim>,
    /// Set if the claim is funded or booked.
    pub loan: Option<FundedLoan>,
}

impl RowClaim {
    /// A booked hold is another one than a later hold with its ID, or one that has become another loan.
    fn get_hold_key(&self) -> (usize, &str, Option<&str>) {
        (
            self.row_index,
            &self.claim.hold_id,
            (self.claim.get_booking()).map(|booking| &*booking.funding.loan_id),
        )
    }
}

/// The claims that some rows must count, unless the book has their loans.
pub struct HeldClaims {
    /// The vote's `hold_epoch`.
    pub epoch: u64,
    /// In the order of [`RowClaim::get_hold_key`].
    claims: Vec<RowClaim>,
    min_book_as_of: Timestamp,
}

impl HeldClaims {
    pub(crate) fn new(epoch: u64, mut claims: Vec<RowClaim>, min_book_as_of: Timestamp) -> Self {
        claims.sort_by(|a, b| a.get_hold_key().cmp(&b.get_hold_key()));
        Self {
            epoch,
            claims,
            min_book_as_of,
        }
    }

    /// Lists the loans to look up, in the book that supplies the positions and after this value was read.
    pub fn list_loans(&self) -> impl Iterator<Item = &FundedLoan> {
        self.claims.iter().flat_map(|claim| &claim.loan)
    }

    /// Returns each hold's row index and amounts. `book` answers [`Self::list_loans`].
    pub fn list_amounts(
        mut self,
        book: &BookedLoans,
    ) -> Result<Vec<(usize, Amounts)>, EarlierBook> {
        if book.as_of.is_some_and(|as_of| as_of < self.min_book_as_of) {
            return Err(EarlierBook(self.min_book_as_of));
        }
        let mut is_booked = book.is_booked.iter();
        self.claims.retain(|RowClaim { claim, loan, .. }| {
            let has_loan = loan.is_some() && is_booked.next() == Some(&true);
            // A later book than the first with the loan lacks it only once it is repaid.
            let follows_booking = (claim.get_booking()).is_some_and(|booking| {
                book.as_of.is_none_or(|as_of| as_of >= booking.as_of)
                    && !book
                        .origin
                        .can_lack_booking(booking.timeline, booking.seen_at)
            });
            !has_loan && !follows_booking
        });
        let get_amounts = |claims: &[RowClaim]| {
            let amounts = compute_largest_amounts(claims.iter().map(|row| &row.claim));
            (claims[0].row_index, amounts)
        };
        let holds = (self.claims).chunk_by(|a, b| a.get_hold_key() == b.get_hold_key());
        Ok(holds.map(get_amounts).collect())
    }
}
