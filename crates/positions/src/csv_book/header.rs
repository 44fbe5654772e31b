//! Finds the header, and checks that a record has its columns.

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{borrower_id::is_invisible, time::Timestamp};

use super::{
    as_of::{AS_OF_COLUMN, parse_as_of_line},
    chunks::{Chunk, RowError},
    records::{Field, RecordReader},
    safe_text::{SafeText, format_safe},
};
use crate::{AMOUNT_COLUMNS, BORROWER_COLUMN, LOAN_COLUMN, amount::is_amount, config::CsvConfig};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// Excel's first line `sep=;`, without the delimiter.
const DELIMITER_DECLARATION: &str = "sep=";
/// The length of `1,0,0,0` and a line break.
const MIN_ROW_BYTES: usize = 8;
/// Records searched for the header, which a title can precede.
const MAX_HEADER_RECORD_COUNT: usize = 20;

#[derive(PartialEq, Eq)]
pub struct Header {
    pub delimiter: u8,
    pub loan_index: Option<usize>,
    pub as_of_index: Option<usize>,
    pub borrower_index: usize,
    pub co_borrower_indexes: Vec<usize>,
    pub amount_indexes: [usize; VALUE_COUNT],
    /// The columns that have no role and are not in `ignored_columns`.
    pub undeclared_indexes: Vec<usize>,
    /// Those of them without a name, such as the one after a trailing delimiter.
    pub unnamed_indexes: Vec<usize>,
    field_count: usize,
    /// The fields up to the last one that has a name.
    pub named_count: usize,
}

/// What precedes the first row.
pub struct Preamble {
    pub header: Header,
    /// The names of the header's undeclared columns, as the file spells them.
    pub undeclared_names: Vec<String>,
    /// The same names for messages. `None` if any of them can be a row's cell.
    pub quoted_names: Option<Vec<SafeText>>,
    /// Each `as_of` above the header, with its row number.
    pub as_of_lines: Vec<(usize, Timestamp)>,
    /// The row number of the header.
    pub row: usize,
    /// The mean length of the first lines.
    pub line_bytes: usize,
    /// The offset after the header.
    pub end: usize,
}

/// Ignores letter case, punctuation, and the byte order mark of a file that was concatenated.
pub fn normalize_name(name: &str) -> String {
    name.to_lowercase()
        .replace(|c: char| !c.is_alphanumeric(), "")
}

/// Returns whether the name of a column is the `declared` one. Unlike [`normalize_name`], this tells apart
/// names of only symbols, and names that differ in a character outside ASCII.
fn is_declared_name(name: &str, declared: &str) -> bool {
    let normalize = |name: &str| {
        let mut name = name.to_lowercase();
        name.retain(|c| !(c.is_whitespace() || is_invisible(c)));
        if name.contains(char::is_alphanumeric) {
            name.retain(|c| !c.is_ascii() || c.is_ascii_alphanumeric());
        }
        name
    };
    normalize(name) == normalize(declared)
}

/// Returns the name of a column. It has `\xNN` for each byte outside ASCII, unless it is valid UTF-8.
fn decode_name(field: Field) -> String {
    match field.is_blank() {
        true => String::new(),
        false => field.decode_identifier().into(),
    }
}

pub fn is_header(fields: &[Field]) -> bool {
    fields.len() > 1
        && (fields.iter()).any(|field| normalize_name(&field.decode_text()) == "borrowerid")
}

/// A record as text, with spaces for its delimiters.
pub struct TextLine(pub String);

impl TextLine {
    pub fn new(fields: &[Field]) -> Self {
        let cells = fields.iter().filter(|field| !field.is_blank());
        Self(Vec::from_iter(cells.map(|field| field.decode_text())).join(" "))
    }

    pub fn is_blank_or_rule(&self) -> bool {
        self.0.chars().all(|c| matches!(c, ' ' | '-' | '=' | '+'))
    }

    pub fn has_prefix(&self, prefixes: &[String]) -> bool {
        let blank_delimiters = |text: &str| text.replace(DELIMITERS.map(char::from), " ");
        let line = blank_delimiters(&self.0);
        (prefixes.iter())
            .any(|prefix| !prefix.is_empty() && line.starts_with(&blank_delimiters(prefix)))
    }
}

impl Header {
    /// Returns the header in the first `chunk` of a file.
    pub fn find(chunk: &Chunk, config: &CsvConfig) -> Result<Preamble, RowError> {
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
                    let cause = format_safe!(
                        "expected a header with the columns {},{},{}",
                        LOAN_COLUMN,
                        BORROWER_COLUMN,
                        SafeText::join(AMOUNT_COLUMNS, ",")
                    );
                    RowError::new(1, cause)
                })?;
        let header =
            Self::parse(&reader.fields, delimiter, config).map_err(|(column, cause)| {
                RowError::for_column(chunk.get_row(reader.start), column, cause)
            })?;
        let mut title_reader = RecordReader::new(&chunk.text[..reader.start], delimiter);
        let mut as_of_lines = Vec::new();
        while let Ok(true) = title_reader.read_record() {
            let line = TextLine::new(&title_reader.fields);
            let row = chunk.get_row(title_reader.start);
            match parse_as_of_line(&title_reader.fields, true) {
                Some(Ok(as_of)) => {
                    as_of_lines.push((row, as_of));
                    continue;
                }
                Some(Err(error)) if !line.has_prefix(&config.title_prefixes) => {
                    return Err(RowError::new(row, error));
                }
                _ => {}
            }
            // A client's error message precedes the rows that it had buffered.
            let cause = if header.has_amounts(title_reader.fields.iter().map(|field| field.bytes)) {
                "a row with amounts precedes the header"
            } else if line.is_blank_or_rule()
                || line.0 == DELIMITER_DECLARATION
                || line.has_prefix(&config.title_prefixes)
            {
                continue;
            } else {
                "unknown text precedes the header; the export may have failed, or title_prefixes lacks this line"
            };
            return Err(RowError::new(row, cause));
        }
        let undeclared = header
            .undeclared_indexes
            .iter()
            .map(|&index| reader.fields[index]);
        let quote_name =
            |field: Field| SafeText::from_column_name(&decode_name(field), field.bytes);
        Ok(Preamble {
            undeclared_names: undeclared.clone().map(decode_name).collect(),
            quoted_names: undeclared.map(quote_name).collect(),
            header,
            as_of_lines,
            row: chunk.get_row(reader.start),
            line_bytes: (chunk.text.len() / chunk.get_row(chunk.text.len())).max(MIN_ROW_BYTES),
            end: reader.end,
        })
    }

    /// Returns the header, or a column and what is wrong with it.
    pub fn parse(
        fields: &[Field],
        delimiter: u8,
        config: &CsvConfig,
    ) -> Result<Self, (SafeText, &'static str)> {
        let names = Vec::from_iter(
            fields
                .iter()
                .map(|field| normalize_name(&field.decode_text())),
        );
        let spellings = Vec::from_iter(fields.iter().copied().map(decode_name));
        let find_index = |column: SafeText, is_match: &dyn Fn(usize) -> bool| {
            let mut indexes = (0..names.len()).filter(|&index| is_match(index));
            match (indexes.next(), indexes.next()) {
                (Some(index), None) => Ok(index),
                (None, _) => Err((column, "the header lacks this column")),
                _ => Err((column, "the header has this column twice")),
            }
        };
        let find_column = |column: &'static str| {
            find_index(column.into(), &|index| {
                names[index] == normalize_name(column)
            })
        };
        let find_optional_column = |column: &'static str| {
            let is_present = names.contains(&normalize_name(column));
            is_present.then(|| find_column(column)).transpose()
        };
        let is_ignored = |name: &str| {
            (config.ignored_columns.iter()).any(|column| is_declared_name(name, column))
        };
        let has_as_of_column = config.requires_totals() && !is_ignored(AS_OF_COLUMN);
        let [balance, variable_rate_balance, payment] = AMOUNT_COLUMNS.map(find_column);
        let unnamed = fields.iter().rev().take_while(|field| field.is_blank());
        let co_borrower_indexes =
            config
                .co_borrower_columns
                .iter()
                .enumerate()
                .map(|(setting_index, column)| {
                    find_index(
                        SafeText::from_co_borrower_column(config, setting_index),
                        &|index| is_declared_name(&spellings[index], column),
                    )
                });
        let mut header = Self {
            delimiter,
            loan_index: find_optional_column(LOAN_COLUMN)?,
            as_of_index: match has_as_of_column {
                true => find_optional_column(AS_OF_COLUMN)?,
                false => None,
            },
            borrower_index: find_column(BORROWER_COLUMN)?,
            co_borrower_indexes: co_borrower_indexes.collect::<Result<_, _>>()?,
            amount_indexes: [balance?, variable_rate_balance?, payment?],
            undeclared_indexes: Vec::new(),
            unnamed_indexes: Vec::new(),
            field_count: fields.len(),
            named_count: fields.len() - unnamed.count(),
        };
        let has_role = |index| {
            header.is_id_column(index)
                || header.amount_indexes.contains(&index)
                || header.as_of_index == Some(index)
        };
        header.undeclared_indexes = (0..names.len())
            .filter(|&index| !has_role(index) && !is_ignored(&spellings[index]))
            .collect();
        header.unnamed_indexes = (header.undeclared_indexes.iter().copied())
            .filter(|&index| fields[index].is_blank())
            .collect();
        Ok(header)
    }

    pub fn is_id_column(&self, index: usize) -> bool {
        index == self.borrower_index
            || self.loan_index == Some(index)
            || self.co_borrower_indexes.contains(&index)
    }

    /// Returns whether `cells` have a number in every amount column.
    pub fn has_amounts<'a>(&self, cells: impl Iterator<Item = &'a [u8]> + Clone) -> bool {
        (self.amount_indexes.iter()).all(|&index| (cells.clone().nth(index)).is_some_and(is_amount))
    }

    /// Returns whether the quoted `cell` in column `index` is the end of one row and the start of the
    /// next, as between two stray quotes.
    pub fn is_row_boundary(&self, index: usize, cell: &[u8]) -> bool {
        let mut lines = (cell.split(|byte| b"\r\n".contains(byte)).enumerate())
            .filter(|(line_index, line)| *line_index == 0 || !line.is_empty())
            .map(|(_, line)| Vec::from_iter(line.split(|&byte| byte == self.delimiter)));
        let (Some(row_end), Some(row_start)) = (lines.next(), lines.next()) else {
            return false;
        };
        let is_amount_or_empty = |&&column: &&usize| {
            let cell = match column.checked_sub(index) {
                Some(offset) => row_end[offset],
                None => row_start[column],
            };
            cell.trim_ascii().is_empty() || is_amount(cell)
        };
        index + row_end.len() >= self.named_count
            && row_start.len() >= self.named_count.min(index + 1)
            && self
                .amount_indexes
                .iter()
                .filter(is_amount_or_empty)
                .count()
                > VALUE_COUNT / 2
    }

    /// Checks that no field of a record can be in another's column.
    pub fn check_field_count(
        &self,
        fields: &[Field],
        requires_totals: bool,
    ) -> Result<(), SafeText> {
        let (count, expected) = (fields.len(), self.field_count);
        let Some(unnamed) = fields.get(self.named_count..) else {
            return Err(format_safe!(
                "the row has {} fields, but the header has {}; the file may be truncated, or footer_prefixes lacks this line",
                count,
                expected
            ));
        };
        // An extra empty field is a trailing delimiter only if the last column is never empty.
        let last_index = self.named_count - 1;
        let is_shifted = if count > expected {
            let is_last_required = last_index == self.borrower_index
                || self.amount_indexes.contains(&last_index)
                || (requires_totals
                    && [self.loan_index, self.as_of_index].contains(&Some(last_index)));
            !(is_last_required && unnamed.iter().all(|field| field.is_blank()))
        } else {
            count < expected && (unnamed.first()).is_some_and(|field| !field.is_blank())
        };
        let is_digit_group = |field: &Field| field.bytes.len() == 3 && is_amount(field.bytes);
        if !is_shifted
            && self.amount_indexes.contains(&last_index)
            && unnamed.first().is_some_and(is_digit_group)
        {
            return Err(
                "three digits follow the last column; an amount may contain the delimiter".into(),
            );
        }
        if is_shifted {
            return Err(format_safe!(
                "the row has {} fields, but the header has {}; an amount may contain the delimiter, or the file has text in Shift_JIS, GBK or Big5, which needs encoding = \"shift_jis\", \"gbk\" or \"big5\" in [agent.positions]",
                count,
                expected
            ));
        }
        Ok(())
    }
}
