//! Finds the header, and checks that a record has its columns.

use bulwark_protocol::sealing::VALUE_COUNT;

use super::{
    chunks::{Chunk, RowError},
    records::{Field, RecordReader},
};
use crate::positions::{AMOUNT_COLUMNS, amount::parse_cell};

pub const BORROWER_COLUMN: &str = "borrower_id";
pub const DELIMITERS: [u8; 4] = *b",;\t|";
/// Records searched for the header, which a title can precede.
const MAX_HEADER_RECORD_COUNT: usize = 20;

#[derive(PartialEq, Eq)]
pub struct Header {
    pub delimiter: u8,
    pub borrower_index: usize,
    pub amount_indexes: [usize; VALUE_COUNT],
    field_count: usize,
    /// The fields up to the last one that has a name.
    pub named_count: usize,
}

fn is_column(field: Field, column: &str) -> bool {
    let name = field.decode_text();
    // Files that were concatenated keep their byte order marks.
    let name = name.trim_start_matches('\u{feff}');
    (name.replace([' ', '\u{a0}', '-'], "_")).eq_ignore_ascii_case(column)
}

pub fn is_header(fields: &[Field]) -> bool {
    fields.len() > 1 && (fields.iter()).any(|&field| is_column(field, BORROWER_COLUMN))
}

impl Header {
    /// Returns the header in the first `chunk` of a file, and the offset after it.
    pub fn find(chunk: &Chunk) -> Result<(Self, usize), RowError> {
        let find_record = |delimiter| {
            let mut reader = RecordReader::new(&chunk.text, delimiter);
            for _ in 0..MAX_HEADER_RECORD_COUNT {
                if reader.read_record().ok()? && is_header(&reader.fields) {
                    return Some((delimiter, reader));
                }
            }
            None
        };
        let (delimiter, reader) =
            DELIMITERS
                .into_iter()
                .find_map(find_record)
                .ok_or_else(|| {
                    let columns = AMOUNT_COLUMNS.join(",");
                    let cause =
                        format!("expected a header with the columns {BORROWER_COLUMN},{columns}");
                    RowError::new(1, cause)
                })?;
        let header = Self::parse(&reader.fields, delimiter).map_err(|(column, cause)| {
            RowError::for_column(chunk.get_row(reader.start), column, cause)
        })?;
        let mut title_reader = RecordReader::new(&chunk.text[..reader.start], delimiter);
        while let Ok(true) = title_reader.read_record() {
            if header.has_amounts(title_reader.fields.iter().map(|field| field.bytes)) {
                let cause = "a row with amounts precedes the header";
                return Err(RowError::new(chunk.get_row(title_reader.start), cause));
            }
        }
        Ok((header, reader.end))
    }

    /// Returns the header, or a column and what is wrong with it.
    pub fn parse(fields: &[Field], delimiter: u8) -> Result<Self, (&'static str, &'static str)> {
        let find_column = |column| {
            let mut indexes = (0..fields.len()).filter(|&index| is_column(fields[index], column));
            match (indexes.next(), indexes.next()) {
                (Some(index), None) => Ok(index),
                (None, _) => Err((column, "the header lacks this column")),
                _ => Err((column, "the header has this column twice")),
            }
        };
        let [balance, variable_rate_balance, payment] = AMOUNT_COLUMNS.map(find_column);
        let unnamed = fields.iter().rev().take_while(|field| field.is_blank());
        Ok(Self {
            delimiter,
            borrower_index: find_column(BORROWER_COLUMN)?,
            amount_indexes: [balance?, variable_rate_balance?, payment?],
            field_count: fields.len(),
            named_count: fields.len() - unnamed.count(),
        })
    }

    /// Returns whether `cells` have a number in every amount column.
    pub fn has_amounts<'a>(&self, cells: impl Iterator<Item = &'a [u8]> + Clone) -> bool {
        (self.amount_indexes.iter())
            .all(|&index| (cells.clone().nth(index)).is_some_and(|cell| parse_cell(cell).is_ok()))
    }

    /// Checks that no field of a record can be in another's column.
    pub fn check_field_count(&self, fields: &[Field]) -> Result<(), String> {
        let (count, expected) = (fields.len(), self.field_count);
        let Some(unnamed) = fields.get(self.named_count..) else {
            return Err(format!(
                "the row has {count} fields, but the header has {expected}; the file may be truncated"
            ));
        };
        // An extra empty field is a trailing delimiter only if the last column is never empty.
        let last_index = self.named_count - 1;
        let is_shifted = if count > expected {
            let is_last_required =
                last_index == self.borrower_index || self.amount_indexes.contains(&last_index);
            !(is_last_required && unnamed.iter().all(|field| field.is_blank()))
        } else {
            count < expected && (unnamed.first()).is_some_and(|field| !field.is_blank())
        };
        let is_digit_group =
            |field: &Field| field.bytes.len() == 3 && parse_cell(field.bytes).is_ok();
        if !is_shifted
            && self.amount_indexes.contains(&last_index)
            && unnamed.first().is_some_and(is_digit_group)
        {
            return Err(
                "three digits follow the last column; an amount may contain the delimiter".into(),
            );
        }
        if is_shifted {
            return Err(format!(
                "the row has {count} fields, but the header has {expected}; an amount may contain the delimiter"
            ));
        }
        Ok(())
    }
}
