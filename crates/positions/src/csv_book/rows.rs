//! Interprets the records after the header. Each must be of a known kind, or the book is refused.

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{
    MAX_AMOUNT_CENTS,
    borrower_id::{BorrowerIdError, BorrowerIdFormat, IdKey, is_invisible},
};
use memchr::memmem;

use super::{
    chunks::{Chunk, RowError},
    header::{BORROWER_COLUMN, Header, TextLine, UNDECLARED_COLUMN_CAUSE, is_header},
    id_cell::{is_rounded_number, is_totals_label},
    index::{Index, RowBatch},
    records::{Field, RecordReader},
    row_count::{is_control_label, parse_row_count, parse_trailer_row},
    summary::{Control, Summary},
    undeclared_cell::has_further_borrower,
};
use crate::{
    AMOUNT_COLUMNS, Position,
    amount::{ASSUMPTION_ERRORS, AmountError, ParsedAmount, has_fraction, is_amount, parse_cell},
    config::CsvConfig,
};

type Amounts = [Result<ParsedAmount, AmountError>; VALUE_COUNT];

/// What a file has instead of a disk sector that was never written. Padding is shorter.
const EMPTY_SECTOR: [u8; 512] = [0; 512];

/// Returns whether an amount's cell has a word that is no placeholder such as `NULL`.
fn is_message(cell: &str) -> bool {
    let mut words = cell.split(|c: char| !c.is_alphabetic());
    (cell.contains([' ', ':']) && cell.contains(char::is_alphabetic))
        || (words.any(|word| word.len() > 3)
            && !matches!(IdKey::parse(cell, None), Err(BorrowerIdError::Placeholder)))
}

/// Returns whether a cell looks like `A;B`, or, unless a format declares such IDs, like `A/B`.
fn is_id_list(cell: &str, has_format: bool) -> bool {
    const SEPARATORS: [char; 4] = [',', '/', '&', '+'];
    // This test has no branch for each byte, and almost every ID ends here.
    let is_separator = |byte| matches!(byte, b';' | b'|' | b',' | b'/' | b'&' | b'+');
    if !cell
        .bytes()
        .fold(false, |found, byte| found | is_separator(byte))
    {
        return false;
    }
    let mut lengths = cell.split(SEPARATORS).map(|part| part.trim().len());
    let first_length = lengths.next();
    let has_equal_parts = lengths.all(|length| Some(length) == first_length);
    cell.contains([';', '|']) || (!has_format && has_equal_parts && !is_amount(cell.as_bytes()))
}

/// Parses the chunks of one thread.
pub struct RowParser<'a> {
    pub header: &'a Header,
    pub config: &'a CsvConfig,
    pub format: Option<&'a BorrowerIdFormat>,
    /// Receives the spelling and the key of each ID.
    pub visit_id: &'a (dyn Fn(&str, &IdKey) + Sync),
    /// The book's IDs, in a second pass, which adds no row to `batch`.
    pub known_ids: Option<&'a Index>,
    /// Whether two bytes of the file are decoded to one.
    pub is_utf16: bool,
    pub batch: RowBatch,
    pub summary: Summary,
}

impl RowParser<'_> {
    pub fn parse_chunk(&mut self, chunk: &Chunk) -> Result<(), RowError> {
        let sector = &EMPTY_SECTOR[..EMPTY_SECTOR.len() >> u8::from(self.is_utf16)];
        if let Some(offset) = memmem::find(&chunk.text, sector) {
            let cause = "the file has 512 or more zero bytes in sequence, so rows may be lost";
            return Err(RowError::new(chunk.get_row(offset), cause));
        }
        let mut reader = RecordReader::new(&chunk.text, self.header.delimiter);
        let mut last_offsets = [None; 3];
        while (reader.read_record())
            .map_err(|cause| RowError::new(chunk.get_row(reader.start), cause))?
        {
            let get_row = || chunk.get_row(reader.start);
            self.check_quoted_lines(&reader)
                .map_err(|cause| RowError::new(get_row(), cause))?;
            let kind = self.parse_record(&reader, &get_row)?;
            last_offsets[kind as usize] = Some(reader.start);
            if !reader.is_terminated() && reader.fields.iter().all(|field| field.bytes != b"\x1a") {
                self.summary.unterminated_row = Some(get_row());
                self.summary.ends_in_data = kind != RecordKind::Other;
                self.summary.ends_in_id = self.header.is_id_column(reader.fields.len() - 1);
            }
        }
        let [data_row, text_row, _] =
            last_offsets.map(|offset| offset.map(|offset| chunk.get_row(offset)));
        self.summary.last_data_row = self.summary.last_data_row.max(data_row);
        self.summary.last_text_row = self.summary.last_text_row.max(text_row);
        Ok(())
    }

    /// Refuses two stray quotes that enclose rows, although they form a valid field.
    fn check_quoted_lines(&self, reader: &RecordReader) -> Result<(), &'static str> {
        let is_row = |line: &&[u8]| {
            (self.header).has_amounts(line.split(|&byte| byte == self.header.delimiter))
        };
        let has_other_row = reader.split_lines().is_some_and(|lines| {
            lines.filter(is_row).count() >= 2
                || (reader.fields.iter().enumerate())
                    .any(|(index, field)| self.header.is_row_boundary(index, field.bytes))
        });
        match has_other_row {
            true => Err("a quoted field contains another row; a quote is not closed"),
            false => Ok(()),
        }
    }

    fn parse_record(
        &mut self,
        reader: &RecordReader,
        get_row: &impl Fn() -> usize,
    ) -> Result<RecordKind, RowError> {
        use AmountError::{Empty, NotAnInteger};
        let (header, fields) = (self.header, &reader.fields);
        let amounts: Amounts = (header.amount_indexes).map(|index| {
            let parse_field =
                |field: &Field| parse_cell(field.bytes, self.config.allow_zero_decimals);
            fields.get(index).map_or(Err(Empty), parse_field)
        });
        if amounts.iter().any(Result::is_err) && self.parse_known_text(reader, get_row)? {
            return Ok(RecordKind::Other);
        }
        (header.check_field_count(fields)).map_err(|cause| RowError::new(get_row(), cause))?;
        let id = fields[header.borrower_index].decode_text();
        if id.is_empty() || is_totals_label(&id) {
            let totals = Control::Totals {
                is_labelled: (fields.iter()).any(|field| is_totals_label(&field.decode_text())),
                amounts: amounts.map(|amount| amount.map(|amount| amount.cents)),
            };
            self.summary.add_control(get_row(), totals)?;
            for amount in amounts.iter().flatten() {
                self.summary.evidence |= amount.evidence;
            }
            return Ok(RecordKind::Other);
        }
        let (position, assumptions) = self.parse_amounts(fields, amounts, get_row);
        let key = (self.add_debtor(&id, &[], &position, assumptions))
            .map_err(|cause| RowError::for_column(get_row(), BORROWER_COLUMN, cause))?;
        if !header.co_borrower_indexes.is_empty() {
            let mut debtors = vec![key.build_search_key(&mut Vec::new()).to_vec()];
            for (&index, column) in header
                .co_borrower_indexes
                .iter()
                .zip(&self.config.co_borrower_columns)
            {
                if !fields[index].is_blank() {
                    let id = fields[index].decode_text();
                    let key = (self.add_debtor(&id, &debtors, &position, assumptions))
                        .map_err(|cause| RowError::for_column(get_row(), column, cause))?;
                    debtors.push(key.build_search_key(&mut Vec::new()).to_vec());
                }
            }
        }
        self.check_undeclared_cells(fields, &key, id.trim())
            .map_err(|(index, cause)| {
                RowError::for_column(get_row(), &(index + 1).to_string(), cause)
            })?;
        self.summary.row_count += 1;
        self.summary.add_to_digest(reader.get_bytes());
        let has_words = |text: &str| text.contains([' ', ':']);
        let is_text = match amounts {
            [Err(Empty), Err(Empty), Err(Empty)] => has_words(&id),
            [
                Err(Empty | NotAnInteger),
                Err(Empty | NotAnInteger),
                Err(Empty | NotAnInteger),
            ] => fields.iter().any(|field| has_words(&field.decode_text())),
            // A message can start in the middle of a row.
            _ => (amounts.iter().zip(header.amount_indexes)).any(|(amount, index)| {
                matches!(amount, Err(NotAnInteger)) && is_message(&fields[index].decode_text())
            }),
        };
        Ok(if is_text {
            RecordKind::Text
        } else {
            RecordKind::Data
        })
    }

    /// Checks that the other cells of the row of `borrower` name no further borrower, and do not mark
    /// it as a row of totals. The error has the index of the column.
    fn check_undeclared_cells(
        &self,
        fields: &[Field],
        borrower: &IdKey,
        id_text: &str,
    ) -> Result<(), (usize, &'static str)> {
        let is_borrower =
            |id: &IdKey| (self.known_ids).is_none_or(|index| index.find_position(id).is_some());
        let can_recognize_ids = self.format.is_some() || self.known_ids.is_some();
        for &index in &self.header.undeclared_indexes {
            let Some(cell) = fields.get(index).map(|field| field.decode_text()) else {
                break;
            };
            if is_control_label(&cell) {
                let cause = "the cell is a label of totals, but the row has an ID; leave the ID of totals empty, or add the column's name to ignored_columns";
                return Err((index, cause));
            }
            let parse_id = |text| IdKey::parse(text, self.format).ok().filter(is_borrower);
            if can_recognize_ids && has_further_borrower(&cell, borrower, id_text, parse_id) {
                return Err((index, UNDECLARED_COLUMN_CAUSE));
            }
        }
        Ok(())
    }

    /// Adds a row's position to `id`, unless it is among the row's `debtors`.
    fn add_debtor<'a>(
        &mut self,
        id: &'a str,
        debtors: &[Vec<u8>],
        position: &Position,
        assumptions: u8,
    ) -> Result<IdKey<'a>, String> {
        let key = IdKey::parse(id, self.format).map_err(|error| error.to_string())?;
        if is_id_list(id, self.format.is_some()) {
            return Err("the cell may have several IDs; write a row for each borrower, use co_borrower_columns, or declare borrower_id_format".into());
        }
        if self.known_ids.is_none()
            && !debtors
                .iter()
                .any(|debtor| debtor == key.build_search_key(&mut Vec::new()))
        {
            (self.visit_id)(id, &key);
            let visible_id =
                (!id.is_ascii() && id.contains(is_invisible)).then(|| id.replace(is_invisible, ""));
            self.batch.add_row(
                visible_id.as_deref().unwrap_or(id),
                &key,
                position,
                assumptions,
            );
            self.summary.id_sketch.add_id(&key.canonical);
        }
        if let Some(is_rounded) = is_rounded_number(&key.canonical) {
            self.summary.long_number_count += 1;
            self.summary.rounded_number_count += usize::from(is_rounded);
        }
        Ok(key)
    }

    /// Returns whether a record is blank, a rule of dashes, a declared footer, a row count, or the header.
    fn parse_known_text(
        &mut self,
        reader: &RecordReader,
        get_row: &impl Fn() -> usize,
    ) -> Result<bool, RowError> {
        let fields = &reader.fields;
        let may_be_row = fields.len() >= self.header.named_count || !reader.is_terminated();
        let id_field = fields
            .get(self.header.borrower_index)
            .filter(|_| may_be_row);
        let id_cell = id_field.map(|field| field.decode_text());
        let amount_cells = (self.header.amount_indexes)
            .map(|index| fields.get(index).map_or(&[][..], |field| field.bytes));
        let trailer = (id_cell.as_deref()).and_then(|cell| parse_trailer_row(cell, amount_cells));
        let line = TextLine::new(fields);
        if line.is_blank_or_rule() {
            return Ok(true);
        }
        if line.has_prefix(&self.config.footer_prefixes) {
            (self.summary.first_footer_row).get_or_insert_with(get_row);
        } else if let Some(count) = trailer.or_else(|| parse_row_count(&line.0, id_cell.as_deref()))
        {
            self.summary
                .add_control(get_row(), Control::RowCount(count))?;
        } else if !is_header(fields) {
            return Ok(false);
        } else if Header::parse(fields, self.header.delimiter, self.config).as_ref()
            != Ok(self.header)
        {
            return Err(RowError::new(
                get_row(),
                "a second header has other columns than the first",
            ));
        }
        Ok(true)
    }

    /// Returns a row's position, and the assumptions of its amounts.
    fn parse_amounts(
        &mut self,
        fields: &[Field],
        amounts: Amounts,
        get_row: &impl Fn() -> usize,
    ) -> (Position, u8) {
        let summary = &mut self.summary;
        let (mut row_cents, mut assumptions) = ([0; VALUE_COUNT], 0);
        let (mut is_readable, mut has_decimals) = (true, false);
        for (index, amount) in amounts.into_iter().enumerate() {
            let describe_cell = |cause: &dyn std::fmt::Display| {
                RowError::for_column(get_row(), AMOUNT_COLUMNS[index], cause)
            };
            let amount = match amount {
                Ok(amount) => amount,
                Err(error) => {
                    (summary.first_bad_amount).get_or_insert_with(|| describe_cell(&error));
                    is_readable = false;
                    has_decimals |= has_fraction(fields[self.header.amount_indexes[index]].bytes);
                    continue;
                }
            };
            row_cents[index] = amount.cents;
            summary.sums[index] += i128::from(amount.cents);
            if amount.cents > MAX_AMOUNT_CENTS as i64 {
                (summary.first_bad_amount)
                    .get_or_insert_with(|| describe_cell(&AmountError::TooLarge));
            } else if amount.cents < 0 && index == VALUE_COUNT - 1 {
                (summary.first_bad_amount)
                    .get_or_insert_with(|| describe_cell(&"the payment is negative"));
            }
            if amount.assumptions | amount.evidence != 0 {
                assumptions |= amount.assumptions;
                summary.evidence |= amount.evidence;
                let bit = amount.assumptions.trailing_zeros() as usize;
                if let Some(first) = summary.first_assumptions.get_mut(bit) {
                    first.get_or_insert_with(|| describe_cell(&ASSUMPTION_ERRORS[bit]));
                }
            }
        }
        match has_decimals {
            true => summary.decimal_row_count += 1,
            false => summary.assumption_row_counts[usize::from(assumptions)] += 1,
        }
        let position = Position::from_row(row_cents);
        for (index, cents) in row_cents.into_iter().enumerate() {
            summary.credit_row_counts[index] += usize::from(cents < 0);
            summary.debit_row_counts[index] += usize::from(cents > 0);
            if cents < 0 && !position.is_usable() {
                let cause = "the amount is negative, but another of the row is positive; write debt as a positive amount, and a credit without a payment";
                (summary.first_bad_amount).get_or_insert_with(|| {
                    RowError::for_column(get_row(), AMOUNT_COLUMNS[index], cause)
                });
            }
        }
        match is_readable {
            true => (position, assumptions),
            false => (Position::UNUSABLE, 0),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RecordKind {
    /// A borrower's row.
    Data,
    /// Words instead of amounts. It is an unusable borrower's row if another borrower's follows.
    Text,
    Other,
}
