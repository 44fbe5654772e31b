//! Parses a CSV file of positions.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt, fs,
    path::{Path, PathBuf},
};

use bulwark_protocol::sealing::VALUE_COUNT;
use csv::{Reader, ReaderBuilder, StringRecord};
use zeroize::Zeroizing;

use super::{
    AMOUNT_COLUMNS, Position,
    amount::{AmountError, Grouping, parse_grouped_digits},
};

const BORROWER_COLUMN: &str = "borrower_id";
const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Rows searched for the header, which a title can precede.
const MAX_HEADER_ROW: usize = 20;

/// A positions file is missing or malformed.
#[derive(Debug, Clone, thiserror::Error)]
#[error("positions file {}: {cause}", path.display())]
pub struct CsvError {
    path: PathBuf,
    cause: String,
}

impl CsvError {
    pub(super) fn new(path: &Path, cause: impl fmt::Display) -> Self {
        Self {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}

/// The positions of all borrowers in one file.
pub struct Book(HashMap<Box<str>, Position>);

impl Book {
    /// Reads the file at `path`, in UTF-8 or, with a byte order mark, in UTF-16.
    pub fn read(path: &Path) -> Result<Self, CsvError> {
        let bytes = Zeroizing::new(fs::read(path).map_err(|error| CsvError::new(path, error))?);
        let (text, _, _) = encoding_rs::UTF_8.decode(&bytes);
        Self::parse(&text).map_err(|cause| CsvError::new(path, cause))
    }

    /// Returns the position of `borrower_id`, which is zero if the file has no row for it.
    pub fn get_position(&self, borrower_id: &str) -> Position {
        self.0.get(borrower_id).cloned().unwrap_or_default()
    }

    /// Iterates over the borrowers, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Position)> {
        self.0.iter().map(|(id, position)| (&**id, position))
    }

    fn parse(text: &str) -> Result<Self, String> {
        let (mut reader, header) = DELIMITERS
            .iter()
            .find_map(|&delimiter| find_header(text, delimiter))
            .ok_or_else(|| {
                format!(
                    "row 1, column {BORROWER_COLUMN}: expected a header with the columns {BORROWER_COLUMN},{}",
                    AMOUNT_COLUMNS.join(",")
                )
            })?;
        let mut parser = RowParser::new(text, &header)?;
        let mut positions = HashMap::<Box<str>, Position>::new();
        let mut record = StringRecord::new();
        while (reader.read_record(&mut record)).map_err(|error| error.to_string())? {
            if record.iter().any(|field| !field.trim().is_empty()) {
                let (borrower_id, amounts) = parser.parse_row(&record)?;
                let position = positions.entry(borrower_id.into()).or_default();
                position.add_position(&Position::from_row(amounts.map(|cents| cents as i64)));
            }
        }
        parser.check_separators()?;
        Ok(Self(positions))
    }
}

fn is_column(field: &str, column: &str) -> bool {
    (field.trim().replace([' ', '-'], "_")).eq_ignore_ascii_case(column)
}

/// Returns the header, and a reader of the rows after it.
fn find_header(text: &str, delimiter: u8) -> Option<(Reader<&[u8]>, StringRecord)> {
    let mut reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let header = (reader.records().take(MAX_HEADER_ROW).flatten()).find(|record| {
        record.len() > 1 && record.iter().any(|field| is_column(field, BORROWER_COLUMN))
    })?;
    Some((reader, header))
}

/// Returns the byte offset at which the reader started `record`.
fn get_offset(record: &StringRecord) -> usize {
    record.position().map_or(0, |position| position.byte()) as usize
}

/// Names a cell by its line in `text`. The reader's own line number omits preceding empty lines.
fn describe_cell(text: &str, offset: usize, column: &str, cause: impl fmt::Display) -> String {
    let after_line_breaks = text[offset..].trim_start_matches(['\r', '\n']);
    let before = &text[..text.len() - after_line_breaks.len()];
    let row = 1 + (before.matches('\n').count()).max(before.matches('\r').count());
    format!("row {row}, column {column}: {cause}")
}

struct RowParser<'a> {
    text: &'a str,
    field_count: usize,
    borrower_index: usize,
    amount_indexes: [usize; VALUE_COUNT],
    /// For each separator that can be a decimal separator, the offset and column of its first use.
    single_separators: BTreeMap<char, (usize, &'static str)>,
    repeated_separators: BTreeSet<char>,
}

impl<'a> RowParser<'a> {
    fn new(text: &'a str, header: &StringRecord) -> Result<Self, String> {
        let find_column = |column| {
            let mut indexes = (0..header.len()).filter(|&index| is_column(&header[index], column));
            match (indexes.next(), indexes.next()) {
                (Some(index), None) => Ok(index),
                (None, _) => Err("the header lacks this column"),
                _ => Err("the header has this column twice"),
            }
            .map_err(|cause| describe_cell(text, get_offset(header), column, cause))
        };
        let [balance, variable_rate_balance, payment] = AMOUNT_COLUMNS.map(find_column);
        Ok(Self {
            text,
            field_count: header.len(),
            borrower_index: find_column(BORROWER_COLUMN)?,
            amount_indexes: [balance?, variable_rate_balance?, payment?],
            single_separators: BTreeMap::new(),
            repeated_separators: BTreeSet::new(),
        })
    }

    fn parse_row<'r>(
        &mut self,
        record: &'r StringRecord,
    ) -> Result<(&'r str, [u64; VALUE_COUNT]), String> {
        let (text, offset) = (self.text, get_offset(record));
        let get_field = |index| record.get(index).unwrap_or_default().trim();
        if let Some(index) = (self.field_count..record.len()).find(|&i| !get_field(i).is_empty()) {
            let cause =
                "the row has more fields than the header; an amount may contain the delimiter";
            return Err(describe_cell(text, offset, &(index + 1).to_string(), cause));
        }
        let borrower_id = get_field(self.borrower_index);
        check_borrower_cell(borrower_id)
            .map_err(|cause| describe_cell(text, offset, BORROWER_COLUMN, cause))?;
        let mut amounts = [0; VALUE_COUNT];
        for (index, column) in AMOUNT_COLUMNS.into_iter().enumerate() {
            let amount = parse_grouped_digits(get_field(self.amount_indexes[index]))
                .map_err(|cause| describe_cell(text, offset, column, cause))?;
            amounts[index] = amount.cents;
            match amount.grouping {
                Grouping::Unambiguous => {}
                Grouping::Single(separator) => {
                    (self.single_separators.entry(separator)).or_insert((offset, column));
                }
                Grouping::Repeated(separator) => {
                    self.repeated_separators.insert(separator);
                }
            }
        }
        Ok((borrower_id, amounts))
    }

    /// Accepts `1,234` only if another amount, such as `1,234,567`, shows that commas group digits.
    fn check_separators(&self) -> Result<(), String> {
        let mut separators = self.single_separators.iter();
        match separators.find(|(separator, _)| !self.repeated_separators.contains(separator)) {
            Some((&separator, &(offset, column))) => {
                let cause = AmountError::Ambiguous(separator);
                Err(describe_cell(self.text, offset, column, cause))
            }
            None => Ok(()),
        }
    }
}

/// Refuses an ID that no request can match, since its borrower would appear to have no debt.
fn check_borrower_cell(borrower_id: &str) -> Result<(), &'static str> {
    let is_number = |text: &str| text.replace(',', ".").parse::<f64>().is_ok();
    if borrower_id.contains(char::REPLACEMENT_CHARACTER) {
        Err("the ID is not valid UTF-8; save the file as CSV UTF-8")
    } else if borrower_id.contains('+')
        && borrower_id.contains(['E', 'e'])
        && is_number(borrower_id)
    {
        Err("the ID is a number in scientific notation; format the column as text")
    } else {
        (bulwark_protocol::borrower_id::canonicalize_id(borrower_id).map(drop))
            .map_err(|_| "the ID is invalid")
    }
}

#[cfg(test)]
mod tests;
