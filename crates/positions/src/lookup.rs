//! What checks ask of a book, for every source.
//!
//! Invariant: all answers of one lookup are from one book, so a funded loan is never reported as booked
//! beside a position that lacks it.

use bulwark_types::{book::BookVersion, borrower_id::BorrowerId, time::Timestamp};

use crate::{Book, Position};

/// The questions of some checks.
#[derive(Clone, Copy, Default)]
pub struct LookupRequest<'a> {
    /// For each check, its applicants.
    pub applicants: &'a [&'a [&'a BorrowerId]],
    /// The loans that the book may not have yet.
    pub funded_loans: &'a [FundedLoan<'a>],
}

/// A loan that the bank has paid out.
#[derive(Clone, Copy)]
pub struct FundedLoan<'a> {
    /// Compared byte by byte with the book's.
    pub loan_id: &'a str,
    /// An earlier book can have a former loan with that ID, or its balance before the funding.
    pub funded_at: Timestamp,
}

/// The answer of a source, from one book.
pub struct Lookup {
    /// For each check, the sums over the loans that any applicant holds, each counted once: zero if the bank
    /// has no record, and [`Position::UNUSABLE`] after any fault that depends on an applicant.
    pub positions: Vec<Position>,
    /// For each funded loan, whether the book is not from before the funding, and has the loan with a balance.
    pub is_booked: Vec<bool>,
    /// Of the book that answered. A source that is always current has none.
    pub version: Option<BookVersion>,
}

impl LookupRequest<'_> {
    /// Answers from `book`, which is current if it has no `version`.
    pub(crate) fn read_book(self, book: &Book, version: Option<BookVersion>) -> Lookup {
        let is_booked = |loan: &FundedLoan| {
            version.is_none_or(|version| version.as_of >= loan.funded_at)
                && book.has_loan_with_balance(loan.loan_id)
        };
        Lookup {
            positions: Vec::from_iter(
                (self.applicants.iter()).map(|ids| book.get_joint_position(ids)),
            ),
            is_booked: self.funded_loans.iter().map(is_booked).collect(),
            version,
        }
    }
}
