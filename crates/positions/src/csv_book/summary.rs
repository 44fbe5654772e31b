//! The checks that need every row of a file.

use aws_lc_rs::digest::{SHA256, digest};
use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{borrower_id::IdSchemes, time::Timestamp};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    ReadError,
    as_of::AsOfError,
    chunks::RowError,
    header::Header,
    profile::IdSketch,
    row_count::RowCount,
    safe_text::{SafeText, format_safe},
};
use crate::{
    AMOUNT_COLUMNS, BORROWER_COLUMN, Book, BookError,
    amount::{ASSUMPTION_ERRORS, AmountError, FLOAT_ASSUMPTION},
    config::CsvConfig,
};

/// From this many rows on, an anomaly can show the format of a whole column.
const MIN_EVIDENCE_ROW_COUNT: usize = 5;
/// Totals above and below the rows, and a row count.
const MAX_CONTROL_COUNT: usize = 3;

/// A record that states what the other rows contain.
#[derive(Clone, PartialEq)]
pub enum Control {
    /// A row whose ID is empty or a label such as `Total`.
    Totals {
        is_labelled: bool,
        amounts: [Result<i64, AmountError>; VALUE_COUNT],
    },
    RowCount(RowCount),
}

/// What one thread, or after [`Summary::merge`] all threads, found in the rows.
#[derive(Default)]
pub struct Summary {
    pub row_count: usize,
    /// With its row number.
    pub as_of: Option<(usize, Timestamp)>,
    /// Whether an undeclared column without a name has a value.
    pub has_unnamed_values: bool,
    pub id_sketch: IdSketch,
    row_hash_sum: u128,
    /// With their row numbers.
    controls: Vec<(usize, Control)>,
    pub last_data_row: Option<usize>,
    pub last_text_row: Option<usize>,
    pub first_footer_row: Option<usize>,
    /// The last row, if no line break ends it.
    pub unterminated_row: Option<usize>,
    /// Whether that row is a borrower's.
    pub ends_in_data: bool,
    /// Whether its last field is in a column of IDs.
    pub ends_in_id: bool,
    pub first_bad_amount: Option<RowError>,
    /// By assumption, the first amount that makes it.
    pub first_assumptions: [Option<RowError>; ASSUMPTION_ERRORS.len()],
    /// The assumptions that some amount supports.
    pub evidence: u8,
    pub decimal_row_count: usize,
    /// The other rows, by the set of their assumptions.
    pub assumption_row_counts: [usize; 1 << ASSUMPTION_ERRORS.len()],
    /// By column.
    pub credit_row_counts: [usize; VALUE_COUNT],
    pub debit_row_counts: [usize; VALUE_COUNT],
    /// IDs that have more digits than a spreadsheet keeps.
    pub long_number_count: usize,
    pub rounded_number_count: usize,
}

fn select_first<T: Ord>(a: Option<T>, b: Option<T>) -> Option<T> {
    a.into_iter().chain(b).min()
}

fn add_counts<const N: usize>(a: [usize; N], b: [usize; N]) -> [usize; N] {
    std::array::from_fn(|index| a[index] + b[index])
}

fn is_evidence(count: usize, limit: usize) -> bool {
    count >= MIN_EVIDENCE_ROW_COUNT && count > limit
}

impl Summary {
    pub fn add_control(&mut self, row: usize, control: Control) -> Result<(), RowError> {
        if self.controls.len() == MAX_CONTROL_COUNT {
            let cause = "several rows have an empty ID, a totals label or a row count";
            return Err(RowError::for_column(
                self.controls[0].0,
                BORROWER_COLUMN,
                cause,
            ));
        }
        self.controls.push((row, control));
        Ok(())
    }

    pub fn add_as_of(
        &mut self,
        as_of: Timestamp,
        get_row: impl Fn() -> usize,
    ) -> Result<(), RowError> {
        match self.as_of.get_or_insert_with(|| (get_row(), as_of)).1 == as_of {
            true => Ok(()),
            false => Err(RowError::new(get_row(), AsOfError::Inconsistent)),
        }
    }

    pub fn add_to_digest(&mut self, row: &[u8]) {
        self.row_hash_sum = self.row_hash_sum.wrapping_add(xxh3_128(row));
    }

    /// Returns a one-way digest of the borrowers' rows and of the column indexes in `header`. It depends
    /// on neither the order of the rows nor any setting. Baselines and confirmations store it.
    pub fn compute_digest(&self, header: &Header) -> [u8; 16] {
        let mut bytes = self.row_hash_sum.to_le_bytes().to_vec();
        for &index in [&header.borrower_index]
            .into_iter()
            .chain(&header.amount_indexes)
        {
            bytes.extend((index as u64).to_le_bytes());
        }
        let hash = digest(&SHA256, &bytes);
        std::array::from_fn(|index| hash.as_ref()[index])
    }

    /// Returns the controls that follow the last row of a borrower.
    pub fn list_trailers(&self) -> Vec<Control> {
        let trailers = (self.controls.iter()).filter(|(row, _)| Some(*row) >= self.last_data_row);
        trailers.map(|(_, control)| control.clone()).collect()
    }

    pub fn merge(mut self, mut other: Self) -> Result<Self, RowError> {
        if let Some((row, as_of)) = other.as_of {
            self.add_as_of(as_of, || row)?;
        }
        self.controls.extend(other.controls);
        self.controls.sort_by_key(|control| control.0);
        Ok(Self {
            row_count: self.row_count + other.row_count,
            as_of: select_first(self.as_of, other.as_of),
            has_unnamed_values: self.has_unnamed_values || other.has_unnamed_values,
            id_sketch: self.id_sketch.merge(&other.id_sketch),
            controls: self.controls,
            last_data_row: self.last_data_row.max(other.last_data_row),
            last_text_row: self.last_text_row.max(other.last_text_row),
            first_footer_row: select_first(self.first_footer_row, other.first_footer_row),
            unterminated_row: self.unterminated_row.or(other.unterminated_row),
            ends_in_data: self.ends_in_data || other.ends_in_data,
            ends_in_id: self.ends_in_id || other.ends_in_id,
            first_bad_amount: select_first(self.first_bad_amount, other.first_bad_amount),
            first_assumptions: std::array::from_fn(|bit| {
                select_first(
                    self.first_assumptions[bit].take(),
                    other.first_assumptions[bit].take(),
                )
            }),
            evidence: self.evidence | other.evidence,
            decimal_row_count: self.decimal_row_count + other.decimal_row_count,
            assumption_row_counts: add_counts(
                self.assumption_row_counts,
                other.assumption_row_counts,
            ),
            credit_row_counts: add_counts(self.credit_row_counts, other.credit_row_counts),
            debit_row_counts: add_counts(self.debit_row_counts, other.debit_row_counts),
            row_hash_sum: self.row_hash_sum.wrapping_add(other.row_hash_sum),
            long_number_count: self.long_number_count + other.long_number_count,
            rounded_number_count: self.rounded_number_count + other.rounded_number_count,
        })
    }

    /// Returns whether a row has the totals of all three columns. A partial one is checked too, but
    /// does not show that the book is whole.
    pub fn has_totals(&self) -> bool {
        (self.controls.iter()).any(|(_, control)| {
            matches!(
                control,
                Control::Totals {
                    amounts: [Ok(_), Ok(_), Ok(_)],
                    ..
                }
            )
        })
    }

    pub fn has_row_count(&self) -> bool {
        (self.controls.iter()).any(|(_, control)| matches!(control, Control::RowCount(_)))
    }

    /// Returns whether the long numeric IDs look as if a spreadsheet had rounded them.
    fn has_rounded_ids(&self) -> bool {
        is_evidence(self.rounded_number_count, self.long_number_count * 9 / 10)
    }

    /// `120.500` counts too, unless the book shows that points group digits.
    fn count_decimal_rows(&self) -> usize {
        let unsupported = usize::from(!(self.evidence | FLOAT_ASSUMPTION));
        let ambiguous_counts = (self.assumption_row_counts.iter().enumerate())
            .filter_map(|(assumptions, count)| (assumptions & unsupported != 0).then_some(count));
        self.decimal_row_count + ambiguous_counts.sum::<usize>()
    }

    pub fn get_valid_assumptions(&self) -> u8 {
        self.evidence
            | if self.count_decimal_rows() == 0 {
                FLOAT_ASSUMPTION
            } else {
                0
            }
    }

    /// Returns the first amount that makes its borrower's position unusable.
    pub fn find_bad_amount(&self) -> Option<&RowError> {
        let ambiguous = (self.first_assumptions.iter().enumerate())
            .filter(|(bit, _)| self.get_valid_assumptions() & (1 << bit) == 0)
            .flat_map(|(_, error)| error);
        ambiguous.chain(&self.first_bad_amount).min()
    }

    /// Checks that no error message follows the rows, and that the columns mean what their names say.
    pub fn check_text(&self, config: &CsvConfig, schemes: &IdSchemes) -> Result<(), ReadError> {
        if let Some(row) = self
            .first_footer_row
            .filter(|&row| Some(row) < self.last_data_row)
        {
            return Err(RowError::new(
                row,
                "the row starts with one of footer_prefixes, but further rows follow",
            )
            .into());
        }
        // With mixed line endings, two records can have one row number.
        if let Some(row) = self
            .last_text_row
            .filter(|&row| Some(row) >= self.last_data_row)
        {
            let cause = "unknown text follows the rows; the export may have failed, or footer_prefixes lacks this line";
            return Err(RowError::new(row, cause).into());
        }
        // Rounded IDs would have failed a check digit.
        let has_exact_ids =
            schemes.is_declared() && (config.allow_trailing_zero_ids || schemes.has_check_digits());
        (self.check_columns(has_exact_ids, config.allows_credit_balances()))
            .map_err(|cause| self.add_bad_amount(cause))
    }

    pub fn add_bad_amount(&self, cause: SafeText) -> ReadError {
        match self.find_bad_amount() {
            Some(amount) => ReadError::Invalid(format_safe!("{}; see also {}", cause, *amount)),
            None => ReadError::Invalid(cause),
        }
    }

    /// Checks that the file of `book` is whole, as far as its controls show.
    pub fn check_controls(&self, config: &CsvConfig, book: &Book) -> Result<(), ReadError> {
        for (row, control) in &self.controls {
            (self.check_control(*row, control, book))
                .map_err(|error| self.add_bad_amount(format_safe!("{}", error)))?;
        }
        // A row count does not cover the last row's end, and totals do not cover its ID.
        let is_end_proven = match self.ends_in_data {
            true => self.has_totals() && !self.ends_in_id,
            false => self.has_totals() || self.has_row_count(),
        };
        if let Some(row) = self.unterminated_row
            && !(is_end_proven || config.allow_missing_line_break)
        {
            let cause = "no line break ends the file, so it may be truncated; add a line break or a Total row, or set allow_missing_line_break";
            return Err(RowError::new(row, cause).into());
        }
        let is_labelled = (self.controls.iter()).any(|(_, control)| {
            matches!(
                control,
                Control::Totals {
                    is_labelled: true,
                    ..
                }
            )
        });
        if self.row_count == 0 && !(is_labelled && self.has_totals()) {
            let cause = "the file has no rows; declare an empty book with a row that has the ID Total and amounts of 0";
            return Err(ReadError::Invalid(cause.into()));
        }
        Ok(())
    }

    /// Returns whether a row count excludes the rows of controls, unlike a database client's.
    fn has_exact_row_count(&self) -> bool {
        (self.controls.iter()).any(
            |(_, control)| matches!(control, Control::RowCount(count) if !count.is_from_client),
        )
    }

    fn matches_row_count(
        &self,
        row: usize,
        RowCount {
            count,
            is_from_client,
        }: RowCount,
    ) -> bool {
        // A database client also counts the rows Total, TRL and as_of that the query returns.
        let can_include_controls =
            is_from_client && Some(row) >= self.last_data_row && self.has_totals();
        let max_control_count = match (can_include_controls, self.has_exact_row_count()) {
            (false, _) => 0,
            (true, false) => 1,
            (true, true) => 2 + usize::from(self.as_of.is_some()),
        };
        (self.row_count..=self.row_count + max_control_count).contains(&count)
    }

    fn check_control(&self, row: usize, control: &Control, book: &Book) -> Result<(), RowError> {
        let (is_labelled, amounts) = match *control {
            Control::Totals {
                is_labelled,
                amounts,
            } => (is_labelled, amounts),
            Control::RowCount(count) if self.matches_row_count(row, count) => return Ok(()),
            Control::RowCount(_) => {
                let cause = format_safe!(
                    "the row count is not {}; the file is truncated, or footer_prefixes lacks this line",
                    self.row_count
                );
                return Err(RowError::new(row, cause));
            }
        };
        let has_total = amounts.iter().any(Result::is_ok);
        let unreadable = (AMOUNT_COLUMNS.into_iter().zip(amounts)).find_map(|(column, total)| {
            let error = total
                .err()
                .filter(|&error| error != AmountError::Empty || !has_total)?;
            Some((
                column,
                format_safe!("the control total is unreadable: {}", error),
            ))
        });
        let mismatch = match book.check_totals(amounts.map(|total| total.ok().map(i128::from))) {
            Ok(()) => None,
            Err(BookError::Total { column }) => {
                let cause = "the control total is not the sum of the rows; the file is truncated or damaged";
                Some((column, cause.into()))
            }
            Err(error) => return Err(RowError::new(row, SafeText::from(error))),
        };
        match unreadable.or(mismatch) {
            None => Ok(()),
            Some((column, cause)) if is_labelled => Err(RowError::for_column(row, column, cause)),
            Some(_) => {
                let cause = "the ID is empty, and the amounts are not the totals of the other rows";
                Err(RowError::for_column(row, BORROWER_COLUMN, cause))
            }
        }
    }

    /// Refuses a column in another format, in which the well-formed cells are wrong too.
    fn check_columns(
        &self,
        has_exact_ids: bool,
        allow_credit_balances: bool,
    ) -> Result<(), SafeText> {
        let decimal_row_count = self.count_decimal_rows();
        let (credit_counts, debit_counts) = (self.credit_row_counts, self.debit_row_counts);
        let reversed_index = match (credit_counts[0], debit_counts[0]) {
            (1.., 0) if allow_credit_balances => Some(0),
            _ => (0..VALUE_COUNT - 1)
                .find(|&index| is_evidence(credit_counts[index], debit_counts[index])),
        };
        Err(if is_evidence(decimal_row_count, self.row_count / 10) {
            format_safe!(
                "{} of {} rows have amounts with decimals, so the unit may not be cents",
                decimal_row_count,
                self.row_count
            )
        } else if let Some(index) = reversed_index {
            let column = AMOUNT_COLUMNS[index];
            format_safe!(
                "most balances are negative in {}; write debt as a positive amount",
                column
            )
        } else if self.has_rounded_ids() && !has_exact_ids {
            "the IDs have only zeros after 15 digits, as after rounding by a spreadsheet; store them as text, or if they do end in zeros, declare borrower_id_schemes and set allow_trailing_zero_ids = true in [agent.positions]".into()
        } else {
            return Ok(());
        })
    }
}
