//! The one validation of a whole book, for every source. Threads add rows in any order.

use std::{
    collections::{HashMap, HashSet},
    sync::atomic::{AtomicUsize, Ordering},
};

use aws_lc_rs::digest::{SHA256, digest};
use bulwark_sealing::VALUE_COUNT;
use bulwark_types::borrower_id::is_invisible;
use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};
use zeroize::Zeroizing;

use super::{
    Book, BookStatistics, add_excess,
    entries::{AmountRules, Holding, Link, PackedAmounts, check_loan, find_excess, parse_row},
    partition::Partition,
    table::{PARTITION_COUNT, SharedTable, Table},
    totals::Totals,
};
use crate::{
    contract::{BookError, BookRules, LoanKey, LoanLabel, LoanRow},
    position::Position,
    threads::run_threads,
};

/// The holdings that a writer collects before it locks the shared tables. Fewer need no second thread.
const BATCH_HOLDING_COUNT: usize = 1 << 13;
const MAX_LISTED_LOAN_COUNT: usize = 100;

/// A holding as the statistics of borrowers need it. Only its [`Link`] is kept.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct BorrowerRow {
    borrower_hash: u64,
    /// Of the cell of a free-form ID, and otherwise 0.
    spelling_hash: u32,
    loan: LoanKey,
    amounts: PackedAmounts,
}

/// What writers find beside the entries.
#[derive(Default)]
struct RowSummary {
    row_hash_sum: u128,
    excesses: HashMap<LoanKey, [i128; VALUE_COUNT]>,
    unattributed_loans: Vec<(LoanLabel, LoanKey)>,
}

/// What one thread finds in the partitions that it sorts.
#[derive(Default)]
struct PartitionSummary {
    totals: Totals,
    repeated_loan: Option<BookError>,
    borrower_count: usize,
    unusable_borrower_count: usize,
    usable_sums: [u64; VALUE_COUNT],
    conflicting_hashes: HashSet<u64>,
}

/// Validates the rows of a book, and indexes them.
pub struct BookBuilder {
    rules: BookRules,
    holdings: SharedTable<Holding>,
    borrower_rows: SharedTable<BorrowerRow>,
    holding_count: AtomicUsize,
    writer_count: AtomicUsize,
    summary: Mutex<RowSummary>,
}

impl BookBuilder {
    /// Starts an empty book.
    pub fn new(rules: BookRules) -> Self {
        Self {
            rules,
            holdings: SharedTable::default(),
            borrower_rows: SharedTable::default(),
            holding_count: AtomicUsize::new(0),
            writer_count: AtomicUsize::new(0),
            summary: Mutex::default(),
        }
    }

    /// Allocates for about `row_count` rows at once, which makes a large load faster and its peak lower.
    pub fn reserve_rows(&self, row_count: usize) -> Result<(), BookError> {
        let entry_count = row_count.min(self.rules.max_row_count);
        self.holdings.reserve_entries(entry_count)?;
        self.borrower_rows.reserve_entries(entry_count)
    }

    /// Returns a writer for one thread.
    pub fn create_writer(&self) -> RowWriter<'_> {
        self.writer_count.fetch_add(1, Ordering::Relaxed);
        RowWriter {
            builder: self,
            holdings: Table::default(),
            borrower_rows: Table::default(),
            holding_count: 0,
            row_hash_sum: 0,
            next_anonymous_loan: rand::random(),
            row_holdings: Vec::new(),
            row_bytes: Zeroizing::default(),
        }
    }

    /// Checks what needs all rows, and returns the book. It blocks while it sorts them on several threads.
    ///
    /// # Panics
    ///
    /// If a writer was dropped without a successful [`RowWriter::finish`], since rows would be missing.
    pub fn finish(self) -> Result<Book, BookError> {
        self.finish_with_assumptions(0)
    }

    /// A row with an assumption outside the bit set `valid_assumptions` fails the checks of its holders.
    pub(crate) fn finish_with_assumptions(self, valid_assumptions: u8) -> Result<Book, BookError> {
        assert_eq!(
            self.writer_count.into_inner(),
            0,
            "a RowWriter is unfinished"
        );
        let (rules, mut rows) = (self.rules, self.summary.into_inner());
        let amount_rules = AmountRules {
            allow_credit_balances: rules.allow_credit_balances,
            valid_assumptions,
        };
        let (links, next_index) = (SharedTable::default(), AtomicUsize::new(0));
        let thread_count = 1 + self.holding_count.into_inner() / BATCH_HOLDING_COUNT;
        let results = run_threads(thread_count, || -> Result<_, BookError> {
            let mut summary = PartitionSummary::default();
            while let index @ ..PARTITION_COUNT = next_index.fetch_add(1, Ordering::Relaxed) {
                let borrower_rows = std::mem::take(&mut *self.borrower_rows.0[index].lock());
                *links.0[index].lock() = summary.add_borrowers(borrower_rows, amount_rules)?;
                let holdings = &mut *self.holdings.0[index].lock();
                holdings.sort_unstable_by_key(|holding| holding.loan);
                for loan in holdings.chunk_by_mut(|a, b| a.loan == b.loan) {
                    loan.sort_unstable();
                    if let Err(error) = check_loan(loan) {
                        summary.repeated_loan = Some(error);
                    }
                    let excess = rows.excesses.get(&loan[0].loan);
                    (summary.totals).add_totals(&Totals::from_loan(loan, excess, amount_rules), 1);
                }
            }
            Ok(summary)
        });
        let mut summary = PartitionSummary::default();
        for result in results {
            summary.merge(result?);
        }
        if let Some(error) = summary
            .repeated_loan
            .take_if(|_| rules.require_unique_loans)
        {
            return Err(error);
        }
        let totals = summary.totals;
        rows.unattributed_loans.sort_unstable();
        rows.unattributed_loans.dedup();
        totals.check_unattributed_debt(&rules).map_err(|fault| {
            let (loan_id, key) = &rows.unattributed_loans[0];
            BookError::for_loan(*key, fault).with_label(loan_id.clone())
        })?;
        let unattributed_loans = rows.unattributed_loans.into_iter();
        Ok(Book {
            statistics: BookStatistics {
                row_count: totals.row_count as usize,
                loan_count: totals.loan_count as usize,
                borrower_count: summary.borrower_count,
                unusable_borrower_count: summary.unusable_borrower_count,
                conflicting_borrower_count: summary.conflicting_hashes.len(),
                unattributed_loan_count: totals.unattributed_loan_count as usize,
                unattributed_loan_ids: unattributed_loans
                    .filter_map(|(label, _)| label.as_text().map(String::from))
                    .collect(),
            },
            usable_sums: summary.usable_sums,
            digest: compute_rows_digest(rows.row_hash_sum),
            rules,
            amount_rules,
            holdings: self.holdings.into_table(),
            links: links.into_table(),
            excesses: rows.excesses,
            conflicting_hashes: summary.conflicting_hashes,
            repeated_loan: summary.repeated_loan,
            totals,
        })
    }
}

impl PartitionSummary {
    /// Counts the borrowers of one partition, and returns their links.
    fn add_borrowers(
        &mut self,
        mut rows: Partition<BorrowerRow>,
        amount_rules: AmountRules,
    ) -> Result<Partition<Link>, BookError> {
        rows.sort_unstable_by_key(|row| row.borrower_hash);
        for rows in rows.chunk_by(|a, b| { a.borrower_hash } == { b.borrower_hash }) {
            let mut sum = Position::default();
            for row in rows {
                sum.add_position(&amount_rules.build_position(row.amounts));
            }
            let has_conflict = (rows.iter()).any(|row| row.spelling_hash != rows[0].spelling_hash);
            if has_conflict {
                self.conflicting_hashes.insert(rows[0].borrower_hash);
            }
            self.borrower_count += 1;
            match sum.is_usable() && !has_conflict {
                true => self.add_usable_sums(sum.get_amounts()),
                false => self.unusable_borrower_count += 1,
            }
        }
        let mut links = Partition::default();
        links.reserve(rows.len())?;
        for row in rows.iter() {
            links.append_entries(&[Link::new(row.borrower_hash, row.loan)])?;
        }
        Ok(links)
    }

    fn add_usable_sums(&mut self, amounts: [u64; VALUE_COUNT]) {
        for (sum, cents) in self.usable_sums.iter_mut().zip(amounts) {
            *sum = sum.saturating_add(cents);
        }
    }

    fn merge(&mut self, other: Self) {
        self.totals.add_totals(&other.totals, 1);
        self.repeated_loan = self.repeated_loan.take().or(other.repeated_loan);
        self.borrower_count += other.borrower_count;
        self.unusable_borrower_count += other.unusable_borrower_count;
        self.add_usable_sums(other.usable_sums);
        self.conflicting_hashes.extend(other.conflicting_hashes);
    }
}

/// Adds one thread's rows to a [`BookBuilder`].
pub struct RowWriter<'a> {
    builder: &'a BookBuilder,
    holdings: Table<Holding>,
    borrower_rows: Table<BorrowerRow>,
    holding_count: usize,
    row_hash_sum: u128,
    /// Stands in for the `loan_id` of a plain book's row.
    next_anonymous_loan: u128,
    row_holdings: Vec<(Holding, usize)>,
    row_bytes: Zeroizing<Vec<u8>>,
}

impl RowWriter<'_> {
    /// Validates and adds `row`. After an error the book is refused.
    pub fn add_row(&mut self, row: &LoanRow) -> Result<(), BookError> {
        self.add_row_with_assumptions(row, 0)
    }

    /// `assumptions` is the bit set of what other rows must show about the format of numbers.
    pub(crate) fn add_row_with_assumptions(
        &mut self,
        row: &LoanRow,
        assumptions: u8,
    ) -> Result<(), BookError> {
        let BookBuilder { rules, summary, .. } = self.builder;
        let loan = if row.loan_id.is_empty() {
            self.next_anonymous_loan = self.next_anonymous_loan.wrapping_add(1);
            LoanKey::from_bytes(&self.next_anonymous_loan.to_le_bytes())
        } else {
            LoanKey::new(row.loan_id)
        };
        self.row_holdings.clear();
        parse_row(rules, loan, row, assumptions, &mut self.row_holdings)?;
        for &(holding, holder_index) in &self.row_holdings {
            self.holdings.push_entry(loan.get_hash(), holding)?;
            if holding.is_attributed() {
                let borrower_hash = holding.borrower.get_hash();
                let borrower_row = BorrowerRow {
                    borrower_hash,
                    spelling_hash: match rules.id_schemes.is_declared() {
                        true => 0,
                        false => hash_spelling(row.holders[holder_index]),
                    },
                    loan,
                    amounts: holding.amounts,
                };
                self.borrower_rows.push_entry(borrower_hash, borrower_row)?;
            } else {
                let loans = &mut summary.lock().unattributed_loans;
                if loans.len() < MAX_LISTED_LOAN_COUNT {
                    loans.push((LoanLabel::from_row(row, &rules.id_schemes), loan));
                }
            }
        }
        if let Some(excess) = find_excess(row) {
            add_excess(summary.lock().excesses.entry(loan).or_default(), excess);
        }
        self.add_to_digest(row);
        self.holding_count += self.row_holdings.len();
        match self.holding_count < BATCH_HOLDING_COUNT {
            true => Ok(()),
            false => self.flush(),
        }
    }

    /// A bank's agents compare the digest, so a change of it needs a new wire version.
    fn add_to_digest(&mut self, row: &LoanRow) {
        let bytes = &mut *self.row_bytes;
        bytes.clear();
        for cents in row.amounts {
            bytes.extend_from_slice(&cents.unwrap_or(i64::MIN).to_le_bytes());
        }
        for text in std::iter::once(&row.loan_id).chain(row.holders) {
            bytes.extend_from_slice(text.as_bytes());
            // UTF-8 does not use this byte.
            bytes.push(0xff);
        }
        self.row_hash_sum = self.row_hash_sum.wrapping_add(xxh3_128(bytes));
    }

    fn flush(&mut self) -> Result<(), BookError> {
        let (builder, count) = (self.builder, std::mem::take(&mut self.holding_count));
        let max_row_count = builder.rules.max_row_count;
        if builder.holding_count.fetch_add(count, Ordering::Relaxed) + count > max_row_count {
            return Err(BookError::TooManyRows(max_row_count));
        }
        builder.holdings.append_batch(&mut self.holdings)?;
        builder.borrower_rows.append_batch(&mut self.borrower_rows)
    }

    /// Hands the remaining rows to the builder.
    pub fn finish(mut self) -> Result<(), BookError> {
        self.flush()?;
        let sum = &mut self.builder.summary.lock().row_hash_sum;
        *sum = sum.wrapping_add(self.row_hash_sum);
        self.builder.writer_count.fetch_sub(1, Ordering::Relaxed);
        Ok(())
    }
}

/// Returns the digest of a book whose rows' hashes add up to `row_hash_sum`.
pub(crate) fn compute_rows_digest(row_hash_sum: u128) -> [u8; 16] {
    let hash = digest(&SHA256, &row_hash_sum.to_le_bytes());
    std::array::from_fn(|index| hash.as_ref()[index])
}

fn hash_spelling(cell: &str) -> u32 {
    match cell.is_ascii() {
        true => xxh3_64(cell.as_bytes()) as u32,
        false => xxh3_64(cell.replace(is_invisible, "").as_bytes()) as u32,
    }
}
