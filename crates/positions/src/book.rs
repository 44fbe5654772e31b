//! A bank's validated loans in memory, indexed by loan and by borrower.
//!
//! A [`Book`] exists only for rows that satisfy the contract, and each change is validated by the same
//! code. So a lookup never asks the source about a borrower, and cannot miss a row that the source has.

mod builder;
mod entries;
mod partition;
mod table;
mod totals;

use std::collections::{HashMap, HashSet};

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::borrower_id::{BorrowerId, BorrowerKey};
use metrics::gauge;

pub(crate) use self::builder::compute_rows_digest;
pub use self::builder::{BookBuilder, RowWriter};
use self::{
    entries::{AmountRules, Holding, Link, check_loan, find_excess, parse_row, sum_holdings},
    table::Table,
    totals::Totals,
};
use crate::{
    contract::{BookError, BookRules, ControlRecord, LoanKey, LoanRow},
    position::Position,
};

/// What a book consisted of when it was built. It has no amount and no borrower ID.
#[derive(Debug, Clone, Default, serde::Serialize)]
pub struct BookStatistics {
    /// Rows of loans.
    pub row_count: usize,
    /// Distinct loans.
    pub loan_count: usize,
    /// Distinct borrowers.
    pub borrower_count: usize,
    /// Borrowers whose checks fail.
    pub unusable_borrower_count: usize,
    /// Those of them whose free-form ID has several spellings in the book.
    pub conflicting_borrower_count: usize,
    /// Loans with an unreadable holder, which `max_unattributed_balance_cents` admits.
    pub unattributed_loan_count: usize,
    /// Up to 100 of them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unattributed_loan_ids: Vec<String>,
}

impl BookStatistics {
    /// Sets the gauges that describe the book in use.
    pub fn export_metrics(&self) {
        gauge!("bulwark_agent_book_rows").set(self.row_count as f64);
        gauge!("bulwark_agent_book_unusable_borrowers").set(self.unusable_borrower_count as f64);
        gauge!("bulwark_agent_book_unattributed_loans").set(self.unattributed_loan_count as f64);
    }
}

/// The loans of one bank.
pub struct Book {
    rules: BookRules,
    amount_rules: AmountRules,
    /// Partitioned and sorted by loan, and sorted within each loan.
    holdings: Table<Holding>,
    /// One for each attributed holding. Sorted by tag, and partitioned by borrower.
    links: Table<Link>,
    /// For a loan with an amount far above the maximum, what its holdings lack of the sums of its rows.
    excesses: HashMap<LoanKey, [i128; VALUE_COUNT]>,
    /// Of the free-form IDs that were built from several spellings, which may be several people.
    conflicting_hashes: HashSet<u64>,
    /// What `require_unique_loans` would have refused in a plain book.
    pub(crate) repeated_loan: Option<BookError>,
    totals: Totals,
    statistics: BookStatistics,
    /// Of the usable borrowers' positions, as built.
    pub(crate) usable_sums: [u64; VALUE_COUNT],
    digest: [u8; 16],
}

impl Book {
    /// Returns the position of `borrower_id`, which is zero if it holds no loan.
    pub fn get_position(&self, borrower_id: &BorrowerId) -> Position {
        self.get_joint_position(&[borrower_id])
    }

    /// Returns the sums over the loans that any of `borrower_ids` holds. A shared loan counts once.
    pub fn get_joint_position(&self, borrower_ids: &[&BorrowerId]) -> Position {
        if borrower_ids
            .iter()
            .any(|id| self.has_ambiguous_row(id.as_submitted()))
        {
            return Position::UNUSABLE;
        }
        // The schemes may have changed since a request was parsed, and with them the key of its ID.
        let keys = (borrower_ids.iter()).map(|id| self.rules.id_schemes.find_key(id));
        match keys.collect::<Option<Vec<_>>>() {
            Some(borrowers) => self.find_position(&borrowers).unwrap_or_default(),
            None => Position::UNUSABLE,
        }
    }

    /// Returns whether another borrower's row can be one of `borrower_id` that has lost zeros or digits.
    pub(crate) fn has_ambiguous_row(&self, borrower_id: &str) -> bool {
        !self.rules.has_exact_ids
            && (self
                .rules
                .id_schemes
                .list_numeric_aliases(borrower_id)
                .into_iter())
            .any(|alias| self.has_borrower(alias))
    }

    /// Returns the joint position of `borrowers`, unless none of them has a row.
    fn find_position(&self, borrowers: &[BorrowerKey]) -> Option<Position> {
        let mut loans = Vec::new();
        for borrower in borrowers {
            if self.has_conflict(borrower) {
                return Some(Position::UNUSABLE);
            }
            loans.extend(self.list_linked_loans(borrower));
        }
        loans.sort_unstable();
        loans.dedup();
        let positions = loans.into_iter().filter_map(|loan| {
            let holdings = self.find_holdings(loan);
            // Such an ID is probably a spelling of the holder's, but may be another borrower's.
            let is_confusable = |holding: &Holding| {
                (borrowers.iter()).any(|borrower| borrower.is_confusable_with(&holding.borrower))
            };
            match holdings.iter().any(is_confusable) {
                true => Some(Position::UNUSABLE),
                false => sum_holdings(
                    holdings,
                    self.amount_rules,
                    self.has_unique_loan_ids(),
                    |holding| borrowers.contains(&holding.borrower),
                ),
            }
        });
        positions.reduce(|mut sum, position| {
            sum.add_position(&position);
            sum
        })
    }

    /// Lists the loans of `borrower`, of confusable IDs, and of the few others that have the same tag.
    fn list_linked_loans(&self, borrower: &BorrowerKey) -> impl Iterator<Item = LoanKey> {
        let hash = borrower.get_hash();
        let (links, tag) = (self.links.get_partition(hash), Link::compute_tag(hash));
        (links.find_entries(tag, hash, |link| link.tag).iter()).map(|link| link.loan)
    }

    /// Returns whether `borrower`, or an ID that is confusable with it, has a row.
    pub(crate) fn has_borrower(&self, borrower: BorrowerKey) -> bool {
        (self
            .list_linked_loans(&borrower)
            .flat_map(|loan| self.find_holdings(loan)))
        .any(|holding| {
            holding.borrower == borrower || borrower.is_confusable_with(&holding.borrower)
        })
    }

    /// Returns whether the free-form ID of `borrower` has several spellings in the book.
    pub(crate) fn has_conflict(&self, borrower: &BorrowerKey) -> bool {
        self.conflicting_hashes.contains(&borrower.get_hash())
    }

    /// One repeated `loan_id` in a plain book shows that the column does not identify loans.
    fn has_unique_loan_ids(&self) -> bool {
        self.repeated_loan.is_none()
    }

    fn find_holdings(&self, loan: LoanKey) -> &[Holding] {
        (self.holdings.get_partition(loan.get_hash())).find_entries(
            loan,
            loan.get_hash(),
            |holding| holding.loan,
        )
    }

    /// Returns whether the book has `loan_id`, with any outer spaces, and with a positive balance that counts for
    /// all its holders. One of them must be in `borrower_ids`, unless the schemes accept none of those.
    pub fn has_loan_with_balance(&self, loan_id: &str, borrower_ids: &[String]) -> bool {
        let keys = Vec::from_iter(
            (borrower_ids.iter()).filter_map(|id| self.rules.id_schemes.parse_cell(id).ok()),
        );
        let is_listed = |holding: &Holding| {
            (keys.iter())
                .any(|key| *key == holding.borrower || key.is_confusable_with(&holding.borrower))
        };
        let is_booked = |holdings: &[Holding]| {
            (keys.is_empty() || holdings.iter().any(is_listed))
                && holdings.iter().all(Holding::is_attributed)
                && sum_holdings(holdings, self.amount_rules, true, |_| true)
                    .is_some_and(|position| position.is_usable() && position.get_amounts()[0] > 0)
        };
        let hash = LoanKey::new(loan_id).get_hash();
        let holdings = (self.holdings.get_partition(hash))
            .find_entries(hash, hash, |holding| holding.loan.get_hash());
        self.has_unique_loan_ids() && holdings.chunk_by(|a, b| a.loan == b.loan).any(is_booked)
    }

    /// Replaces the rows of `loan_id` with `rows`, which are all its current ones. Without any, the loan is
    /// deleted. After an error the book is unchanged, and so no longer that of its source.
    pub fn replace_loan(&mut self, loan_id: &str, rows: &[LoanRow]) -> Result<(), BookError> {
        let (loan, mut parsed, mut excess) = (LoanKey::new(loan_id), Vec::new(), None);
        for row in rows {
            parse_row(&self.rules, loan, row, 0, &mut parsed)?;
            if let Some(row_excess) = find_excess(row) {
                add_excess(excess.get_or_insert_default(), row_excess);
            }
        }
        let mut holdings = Vec::from_iter(parsed.into_iter().map(|(holding, _)| holding));
        holdings.sort_unstable();
        check_loan(&holdings).map_err(|error| error.with_loan_id(loan_id))?;

        let (former, mut totals) = (self.find_holdings(loan), self.totals);
        totals.add_totals(
            &Totals::from_loan(former, self.excesses.get(&loan), self.amount_rules),
            -1,
        );
        totals.add_totals(
            &Totals::from_loan(&holdings, excess.as_ref(), self.amount_rules),
            1,
        );
        (totals.check_unattributed_debt(&self.rules))
            .map_err(|fault| BookError::for_loan(loan, fault).with_loan_id(loan_id))?;
        if totals.holding_count as usize > self.rules.max_row_count {
            return Err(BookError::TooManyRows(self.rules.max_row_count));
        }

        let [former_hashes, hashes] = [former, &holdings].map(|holdings| {
            let attributed = holdings.iter().filter(|holding| holding.is_attributed());
            Vec::from_iter(attributed.map(|holding| holding.borrower.get_hash()))
        });
        let partition = self.holdings.get_partition_mut(loan.get_hash());
        let range = partition.find_range(loan, |holding| holding.loan);
        partition.reserve(holdings.len().saturating_sub(range.len()))?;
        if hashes != former_hashes {
            replace_links(&mut self.links, loan, &former_hashes, &hashes)?;
        }
        partition.replace_range(range, &holdings);
        match excess {
            Some(excess) => self.excesses.insert(loan, excess),
            None => self.excesses.remove(&loan),
        };
        self.totals = totals;
        Ok(())
    }

    /// Returns the current mean of each amount over the usable loans in which it is positive, if there are any.
    pub(crate) fn get_mean_cents(&self) -> [Option<i128>; VALUE_COUNT] {
        (self.totals.positive_amounts).map(|(sum, count)| sum.checked_div(count.into()))
    }

    /// Returns the sum and the count of the positive amounts of the usable loans.
    pub(crate) fn get_positive_amounts(&self) -> [(i128, i128); VALUE_COUNT] {
        (self.totals.positive_amounts).map(|(sum, count)| (sum, count.into()))
    }

    /// Returns the amounts of `loan`, which are 0 unless the book has it as usable.
    pub(crate) fn get_loan_amounts(&self, loan: LoanKey) -> [u64; VALUE_COUNT] {
        (self.find_holdings(loan).first())
            .map(|holding| self.amount_rules.build_position(holding.amounts))
            .filter(Position::is_usable)
            .map_or_else(Default::default, |position| position.get_amounts())
    }

    /// Checks that the current rows have the count and the totals of `control`.
    pub fn check_control(&self, control: &ControlRecord) -> Result<(), BookError> {
        let (expected, actual) = (control.row_count, self.get_row_count() as u64);
        if expected != actual {
            return Err(BookError::RowCount { expected, actual });
        }
        self.check_totals(control.totals.map(Some))
    }

    /// Checks that `totals` are the sums over the rows, and not only those over the loans.
    pub(crate) fn check_row_sums(&self, totals: [i128; VALUE_COUNT]) -> Result<(), BookError> {
        self.totals.check_sums(totals.map(Some), false)
    }

    /// Checks each total that is stated. An unreadable amount counts as 0.
    pub(crate) fn check_totals(
        &self,
        totals: [Option<i128>; VALUE_COUNT],
    ) -> Result<(), BookError> {
        self.totals.check_sums(totals, self.has_unique_loan_ids())
    }

    /// Lists the loans that only one of the books has, or whose rows differ.
    pub fn list_different_loans<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = LoanKey> + 'a {
        let pairs = self.holdings.0.iter().zip(&other.holdings.0);
        pairs.filter(|(a, b)| a[..] != b[..]).flat_map(|(a, b)| {
            let mut loans = Vec::from_iter(a.iter().chain(b.iter()).map(|holding| holding.loan));
            loans.sort();
            loans.dedup();
            loans.retain(|&loan| self.find_holdings(loan) != other.find_holdings(loan));
            loans
        })
    }

    /// Returns the first of [`Self::list_different_loans`].
    pub fn find_different_loan(&self, other: &Self) -> Option<LoanKey> {
        self.list_different_loans(other).next()
    }

    /// Returns a hash of the current rows, which is comparable only within one process.
    pub fn get_content_hash(&self) -> u64 {
        self.totals.content_hash
    }

    /// Returns the current number of rows.
    pub fn get_row_count(&self) -> usize {
        self.totals.row_count as usize
    }

    /// Returns whether the book currently has no row.
    pub fn is_empty(&self) -> bool {
        self.get_row_count() == 0
    }

    /// Returns the rules under which the book was built.
    pub fn get_rules(&self) -> &BookRules {
        &self.rules
    }

    /// Returns a one-way digest of the rows as built. It depends on neither their order nor the rules.
    pub fn get_digest(&self) -> [u8; 16] {
        self.digest
    }

    /// Returns the counts of the rows as built.
    pub fn get_statistics(&self) -> &BookStatistics {
        &self.statistics
    }

    /// Returns the size of the index's entries.
    pub fn get_memory_bytes(&self) -> usize {
        self.holdings.get_memory_bytes() + self.links.get_memory_bytes()
    }
}

fn add_excess(sums: &mut [i128; VALUE_COUNT], excess: [i128; VALUE_COUNT]) {
    *sums = std::array::from_fn(|index| sums[index] + excess[index]);
}

/// Links `loan` to the borrowers with `hashes` instead of those with `former_hashes`. An error changes nothing.
fn replace_links(
    links: &mut Table<Link>,
    loan: LoanKey,
    former_hashes: &[u64],
    hashes: &[u64],
) -> Result<(), BookError> {
    for &hash in hashes {
        links.get_partition_mut(hash).reserve(hashes.len())?;
    }
    for &hash in former_hashes {
        let partition = links.get_partition_mut(hash);
        let index = (partition.find_range(Link::compute_tag(hash), |link| link.tag))
            .find(|&index| partition[index].loan == loan)
            .expect("each attributed holding has a link");
        partition.replace_range(index..index + 1, &[]);
    }
    for &hash in hashes {
        let partition = links.get_partition_mut(hash);
        let end = (partition.find_range(Link::compute_tag(hash), |link| link.tag)).end;
        partition.replace_range(end..end, &[Link::new(hash, loan)]);
    }
    Ok(())
}

#[cfg(test)]
mod tests;
