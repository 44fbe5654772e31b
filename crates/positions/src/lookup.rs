//! What checks ask of a book, for every source.
//!
//! Invariant: all answers of one lookup are from one book, so a funded loan is never reported as booked
//! beside a position that lacks it.

use std::borrow::Cow;

use bulwark_types::{
    book::BookOrigin, book::BookVersion, borrower_id::BorrowerId, time::Timestamp,
};

use crate::{Book, Position};

/// The labels of the encodings in which a CSV book can have a `loan_id` that is not UTF-8.
const LEGACY_ENCODINGS: &str = "windows-1250 windows-1251 windows-1252 windows-1253 windows-1254 windows-1255 windows-1256 \
    windows-1257 windows-874 iso-8859-2 iso-8859-15 shift_jis gbk big5 euc-kr";

/// Iterates over the texts that a book can have for `loan_id`. A CSV book trims any whitespace, and escapes the
/// bytes of an ID that is not UTF-8.
fn list_loan_id_spellings(loan_id: &str) -> impl Iterator<Item = Cow<'_, str>> {
    let labels = if loan_id.is_ascii() {
        ""
    } else {
        LEGACY_ENCODINGS
    };
    let encoded_ids = labels.split_whitespace().filter_map(|label| {
        let (bytes, _, has_errors) =
            encoding_rs::Encoding::for_label(label.as_bytes())?.encode(loan_id);
        (!has_errors).then(|| bytes.escape_ascii().to_string().into())
    });
    let trimmed_id = Some(loan_id.trim()).filter(|&id| id != loan_id);
    (std::iter::once(loan_id).chain(trimmed_id).map(Cow::from)).chain(encoded_ids)
}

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
    /// Compared byte by byte with the book's, apart from outer spaces.
    pub loan_id: &'a str,
    /// A loan that none of these borrowers holds is another one.
    pub borrower_ids: &'a [String],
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
    /// Of the book that answered. A followed book has none.
    pub version: Option<BookVersion>,
    /// The book's `as_of`, unless it has every booking so far.
    pub as_of: Option<Timestamp>,
    /// Shows which bookings a failover can have lost.
    pub origin: BookOrigin,
}

impl LookupRequest<'_> {
    /// Answers from `book`. Without a `version`, it has every booking until `followed_as_of`, or else until now.
    pub(crate) fn read_book(
        self,
        book: &Book,
        version: Option<BookVersion>,
        followed_as_of: Option<Timestamp>,
    ) -> Lookup {
        let as_of = version.map(|version| version.as_of).or(followed_as_of);
        let is_booked = |loan: &FundedLoan| {
            as_of.is_none_or(|as_of| as_of >= loan.funded_at)
                && list_loan_id_spellings(loan.loan_id)
                    .any(|id| book.has_loan_with_balance(&id, loan.borrower_ids))
        };
        Lookup {
            positions: Vec::from_iter(
                (self.applicants.iter()).map(|ids| book.get_joint_position(ids)),
            ),
            is_booked: self.funded_loans.iter().map(is_booked).collect(),
            version,
            as_of,
            origin: BookOrigin::default(),
        }
    }
}
