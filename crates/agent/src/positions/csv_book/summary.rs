//! The checks that need every row of a file.

use bulwark_protocol::sealing::VALUE_COUNT;

use super::{ReadError, chunks::RowError, header::BORROWER_COLUMN};
use crate::positions::{AMOUNT_COLUMNS, amount::AmountError};

/// From this many rows on, an anomaly can show the format of a whole column.
const MIN_EVIDENCE_ROW_COUNT: usize = 5;
/// One above the rows, and one below.
const MAX_TOTALS_ROW_COUNT: usize = 2;
const EMPTY_ID_CAUSE: &str =
    "the ID is empty, and the amounts are not the totals of the other rows";

/// Numbers the comma and the period, which can group digits or precede decimals.
pub fn get_separator_index(separator: char) -> usize {
    usize::from(separator == '.')
}

/// A row whose ID is empty or a label such as `Total`.
pub struct TotalsRow {
    pub row: usize,
    pub is_labelled: bool,
    pub amounts: [Result<i64, AmountError>; VALUE_COUNT],
}

impl TotalsRow {
    fn check_sums(&self, sums: [i128; VALUE_COUNT]) -> Result<(), RowError> {
        for ((column, total), sum) in AMOUNT_COLUMNS.into_iter().zip(self.amounts).zip(sums) {
            let cause = match total {
                Ok(total) if i128::from(total) == sum => continue,
                Err(AmountError::Empty) if self.amounts.iter().any(Result::is_ok) => continue,
                _ if !self.is_labelled => {
                    return Err(RowError::for_column(
                        self.row,
                        BORROWER_COLUMN,
                        EMPTY_ID_CAUSE,
                    ));
                }
                Ok(_) => {
                    "the control total is not the sum of the rows; the file is truncated or damaged"
                        .to_owned()
                }
                Err(error) => format!("the control total is unreadable: {error}"),
            };
            return Err(RowError::for_column(self.row, column, cause));
        }
        Ok(())
    }
}

/// What one thread, or after [`Summary::merge`] all threads, found in the rows.
#[derive(Default)]
pub struct Summary {
    pub row_count: usize,
    /// Of the readable amounts, with their signs.
    pub sums: [i128; VALUE_COUNT],
    pub totals_rows: Vec<TotalsRow>,
    pub last_data_row: usize,
    pub first_footer_row: Option<usize>,
    /// The last row, if no line break ends it.
    pub unterminated_row: Option<usize>,
    /// Whether that row's last field is the ID.
    pub ends_in_id: bool,
    pub first_bad_amount: Option<RowError>,
    /// By separator, the first amount that has it once.
    pub first_single_separators: [Option<RowError>; 2],
    /// The set of separators that some amount has twice, which shows that they group digits.
    pub grouping_separators: u8,
    pub decimal_row_count: usize,
    pub credit_row_count: usize,
    pub debit_row_count: usize,
    /// IDs that have more digits than a spreadsheet keeps.
    pub long_number_count: usize,
    pub rounded_number_count: usize,
}

fn select_first<T: Ord>(a: Option<T>, b: Option<T>) -> Option<T> {
    a.into_iter().chain(b).min()
}

impl Summary {
    pub fn add_totals_row(&mut self, totals: TotalsRow) -> Result<(), RowError> {
        if self.totals_rows.len() == MAX_TOTALS_ROW_COUNT {
            let cause = "several rows have an empty ID or a totals label";
            return Err(RowError::for_column(
                self.totals_rows[0].row,
                BORROWER_COLUMN,
                cause,
            ));
        }
        self.totals_rows.push(totals);
        Ok(())
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.totals_rows.extend(other.totals_rows);
        self.totals_rows.sort_by_key(|totals| totals.row);
        let ([comma, period], [other_comma, other_period]) =
            (self.first_single_separators, other.first_single_separators);
        Self {
            row_count: self.row_count + other.row_count,
            sums: std::array::from_fn(|index| self.sums[index] + other.sums[index]),
            totals_rows: self.totals_rows,
            last_data_row: self.last_data_row.max(other.last_data_row),
            first_footer_row: select_first(self.first_footer_row, other.first_footer_row),
            unterminated_row: self.unterminated_row.or(other.unterminated_row),
            ends_in_id: self.ends_in_id || other.ends_in_id,
            first_bad_amount: select_first(self.first_bad_amount, other.first_bad_amount),
            first_single_separators: [
                select_first(comma, other_comma),
                select_first(period, other_period),
            ],
            grouping_separators: self.grouping_separators | other.grouping_separators,
            decimal_row_count: self.decimal_row_count + other.decimal_row_count,
            credit_row_count: self.credit_row_count + other.credit_row_count,
            debit_row_count: self.debit_row_count + other.debit_row_count,
            long_number_count: self.long_number_count + other.long_number_count,
            rounded_number_count: self.rounded_number_count + other.rounded_number_count,
        }
    }

    /// Returns whether a row has the totals of all three columns. A partial one is checked too, but
    /// does not show that the book is whole.
    pub fn has_totals(&self) -> bool {
        (self.totals_rows.iter()).any(|totals| totals.amounts.iter().all(Result::is_ok))
    }

    /// Returns the first amount that makes its borrower's position unusable.
    pub fn find_bad_amount(&self) -> Option<&RowError> {
        let ambiguous = (self.first_single_separators.iter().enumerate())
            .filter(|(index, _)| self.grouping_separators & (1 << index) == 0)
            .flat_map(|(_, error)| error);
        ambiguous.chain(&self.first_bad_amount).min()
    }

    /// Checks that the file is whole, and that its columns mean what their names say.
    pub fn check_book(&self) -> Result<(), ReadError> {
        if let Some(row) = self
            .first_footer_row
            .filter(|&row| row < self.last_data_row)
        {
            return Err(
                RowError::new(row, "the row has a single field, but further rows follow").into(),
            );
        }
        self.check_columns()?;
        for totals in &self.totals_rows {
            totals
                .check_sums(self.sums)
                .map_err(|error| match self.find_bad_amount() {
                    Some(amount) => ReadError::Invalid(format!("{error}; see also {amount}")),
                    None => error.into(),
                })?;
        }
        if let Some(row) = self.unterminated_row
            && (!self.has_totals() || self.ends_in_id)
        {
            let cause = "no line break ends the file, so it may be truncated; end it with a line break or a Total row";
            return Err(RowError::new(row, cause).into());
        }
        let is_labelled = self.totals_rows.iter().any(|totals| totals.is_labelled);
        if self.row_count == 0 && !(is_labelled && self.has_totals()) {
            let cause = "the file has no rows; declare an empty book with a row that has the ID Total and amounts of 0";
            return Err(ReadError::Invalid(cause.into()));
        }
        Ok(())
    }

    /// Refuses a column in another format, in which the well-formed cells are wrong too.
    fn check_columns(&self) -> Result<(), ReadError> {
        let is_evidence =
            |count: usize, limit: usize| count >= MIN_EVIDENCE_ROW_COUNT && count > limit;
        let cause = if is_evidence(self.decimal_row_count, self.row_count / 10) {
            format!(
                "{} of {} rows have amounts with decimals, so the unit may not be cents; write integer cents",
                self.decimal_row_count, self.row_count
            )
        } else if is_evidence(self.credit_row_count, self.debit_row_count) {
            "most balances are negative; write debt as a positive amount".into()
        } else if is_evidence(self.rounded_number_count, self.long_number_count * 9 / 10) {
            "the IDs have only zeros after 15 digits, as after rounding by a spreadsheet; store them as text".into()
        } else {
            return Ok(());
        };
        Err(ReadError::Invalid(cause))
    }
}
