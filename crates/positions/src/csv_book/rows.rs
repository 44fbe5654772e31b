//! Interprets the records after the header. Each must be of a known kind, or the book is refused.

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{
    MAX_AMOUNT_CENTS,
    borrower_id::{BorrowerIdError, IdSchemes, canonicalize_spelling, is_rounded_number},
};
use memchr::memmem;

use super::{
    as_of::{AS_OF_COLUMN, parse_as_of, parse_as_of_line},
    chunks::{Chunk, RowError},
    header::{Header, TextLine, is_header},
    id_cell::is_totals_label,
    records::{Field, RecordReader},
    row_count::{is_control_label, parse_row_count, parse_trailer_row},
    safe_text::{Loggable, SafeText, format_safe},
    summary::{Control, Summary},
};
use crate::{
    AMOUNT_COLUMNS, BORROWER_COLUMN, BookError, BookRules, LOAN_COLUMN, LoanFault, LoanRow,
    Position, RowWriter,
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
            && !matches!(
                IdSchemes::default().parse_cell(cell),
                Err(BorrowerIdError::Placeholder)
            ))
}

/// Returns whether a free-form ID looks like `A;B` or `A/B`.
fn is_id_list(cell: &str) -> bool {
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
    cell.contains([';', '|']) || (has_equal_parts && !is_amount(cell.as_bytes()))
}

/// The record of one loan.
pub struct LoanRecord<'a> {
    pub row: LoanRow<'a>,
    pub fields: &'a [Field<'a>],
    /// Returns the line number, by a scan.
    pub get_row: &'a dyn Fn() -> usize,
}

pub type RecordVisitor<'a> = &'a (dyn Fn(&LoanRecord) -> Result<(), RowError> + Sync);

/// Receives the loans of one thread.
pub enum RowSink<'a> {
    Writer(RowWriter<'a>),
    /// For a further pass over a file, which can read the text that the index lacks.
    Visitor(RecordVisitor<'a>),
}

/// Parses the chunks of one thread.
pub struct RowParser<'a> {
    pub header: &'a Header,
    pub config: &'a CsvConfig,
    pub rules: &'a BookRules,
    /// Whether two bytes of the file are decoded to one.
    pub is_utf16: bool,
    pub sink: RowSink<'a>,
    pub summary: Summary,
    /// The last cell of the column `as_of` that was parsed.
    pub as_of_cell: Vec<u8>,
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
        if let Err(cause) = header.check_field_count(fields, self.config.requires_totals()) {
            let hint = match is_totals_label(&fields[0].decode_text()) {
                true => "; a row of totals needs a field for each column, empty if it has no sum",
                false => "",
            };
            return Err(RowError::new(get_row(), format_safe!("{}{}", cause, hint)));
        }
        let id = fields[header.borrower_index].decode_text();
        let loan_id =
            (header.loan_index).map_or("".into(), |index| fields[index].decode_identifier());
        let has_loan_id = !(loan_id.is_empty() || is_control_label(&loan_id));
        // A client can print the other ID of the totals as NULL.
        let has_borrower_id = || id.contains(|c: char| c.is_ascii_digit());
        if (is_totals_label(&id) || (id.is_empty() && !has_loan_id))
            || (is_totals_label(&loan_id) && !has_borrower_id())
        {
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
        if !has_loan_id && !loan_id.is_empty() {
            let cause = "the cell is a label of totals, but the row has a borrower ID; leave that of totals empty";
            return Err(RowError::for_column(get_row(), LOAN_COLUMN, cause));
        }
        self.parse_other_cells(fields, get_row)?;
        let co_borrower_cells = (header.co_borrower_indexes.iter()).map(|&index| fields[index]);
        let co_borrower_ids = Vec::from_iter(
            co_borrower_cells
                .filter(|field| !field.is_blank())
                .map(Field::decode_text),
        );
        let holders: &[&str] = match co_borrower_ids[..] {
            [] => &[&id],
            _ => &Vec::from_iter([&id].into_iter().chain(&co_borrower_ids).map(|id| &**id)),
        };
        let row = LoanRow {
            loan_id: &loan_id,
            holders,
            amounts: amounts.map(|amount| Some(amount.ok()?.cents)),
        };
        let assumptions = self.summarize_amounts(fields, amounts, get_row);
        self.add_loan(
            &LoanRecord {
                row,
                fields,
                get_row,
            },
            assumptions,
        )?;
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

    /// Reads the row's `as_of`, and notes a value in an undeclared column without a name.
    fn parse_other_cells(
        &mut self,
        fields: &[Field],
        get_row: &impl Fn() -> usize,
    ) -> Result<(), RowError> {
        if let Some(field) = self.header.as_of_index.map(|index| fields[index])
            && field.bytes != self.as_of_cell
            && !field.is_blank()
        {
            let as_of = parse_as_of(&field.decode_text())
                .map_err(|error| RowError::for_column(get_row(), AS_OF_COLUMN, error))?;
            self.summary.add_as_of(as_of, get_row)?;
            self.as_of_cell = field.bytes.to_vec();
        }
        let has_value = |&index: &usize| fields.get(index).is_some_and(|field| !field.is_blank());
        self.summary.has_unnamed_values =
            self.summary.has_unnamed_values || self.header.unnamed_indexes.iter().any(has_value);
        Ok(())
    }

    fn add_loan(&mut self, record: &LoanRecord, assumptions: u8) -> Result<(), RowError> {
        let writer = match &mut self.sink {
            RowSink::Writer(writer) => writer,
            RowSink::Visitor(visit_record) => return visit_record(record),
        };
        let describe_holder = |holder_index, cause: SafeText| {
            let co_borrower_columns = (self.header.co_borrower_indexes.iter().enumerate())
                .filter(|&(_, &index)| !record.fields[index].is_blank())
                .map(|(index, _)| SafeText::from_co_borrower_column(self.config, index));
            let mut columns = [BORROWER_COLUMN.into()]
                .into_iter()
                .chain(co_borrower_columns);
            let column = columns.nth(holder_index).expect("each holder has a column");
            RowError::for_column((record.get_row)(), column, cause)
        };
        let schemes = &self.rules.id_schemes;
        (writer.add_row_with_assumptions(&record.row, assumptions)).map_err(
            |error| match error {
                BookError::Loan {
                    fault: LoanFault::UnreadableHolder { holder_index, .. },
                    ..
                } => describe_holder(holder_index, error.into()),
                _ => RowError::new((record.get_row)(), SafeText::from(error)),
            },
        )?;
        for (holder_index, id) in record.row.holders.iter().enumerate() {
            if schemes.is_free_form() && is_id_list(id) {
                let cause = "the cell may have several IDs; write a row for each borrower, use co_borrower_columns, or declare borrower_id_schemes";
                return Err(describe_holder(holder_index, cause.into()));
            }
            if let Ok(canonical) = canonicalize_spelling(id) {
                self.summary.id_sketch.add_id(&canonical);
                if let Some(is_rounded) = is_rounded_number(&canonical) {
                    self.summary.long_number_count += 1;
                    self.summary.rounded_number_count += usize::from(is_rounded);
                }
            }
        }
        Ok(())
    }

    /// Returns whether a record is blank, a rule of dashes, a declared footer, a row count, `as_of`, or the header.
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
        let loan_field = (self.header.loan_index).and_then(|index| fields.get(index));
        let amount_fields =
            (self.header.amount_indexes.iter()).filter_map(|&index| fields.get(index));
        let trailer = parse_trailer_row(
            &Vec::from_iter(id_field.into_iter().chain(loan_field)),
            amount_fields,
        );
        let line = TextLine::new(fields);
        if line.is_blank_or_rule() {
            return Ok(true);
        }
        let is_footer = line.has_prefix(&self.config.footer_prefixes);
        if let Some(as_of) = parse_as_of_line(fields, reader.is_terminated())
            && !is_header(fields)
            && (as_of.is_ok() || !is_footer)
        {
            let as_of = as_of.map_err(|error| RowError::new(get_row(), error))?;
            self.summary.add_as_of(as_of, get_row)?;
        } else if is_footer {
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

    /// Notes the faults and the formats of a row's amounts, and returns their assumptions.
    fn summarize_amounts(
        &mut self,
        fields: &[Field],
        amounts: Amounts,
        get_row: &impl Fn() -> usize,
    ) -> u8 {
        let summary = &mut self.summary;
        let (mut row_cents, mut assumptions) = ([0; VALUE_COUNT], 0);
        let mut has_decimals = false;
        for (index, amount) in amounts.into_iter().enumerate() {
            let describe_cell = |cause: &dyn Loggable| {
                RowError::for_column(
                    get_row(),
                    AMOUNT_COLUMNS[index],
                    SafeText::from_parts("{}", &[cause]),
                )
            };
            let amount = match amount {
                Ok(amount) => amount,
                Err(error) => {
                    (summary.first_bad_amount).get_or_insert_with(|| describe_cell(&error));
                    has_decimals |= has_fraction(fields[self.header.amount_indexes[index]].bytes);
                    continue;
                }
            };
            row_cents[index] = amount.cents;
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
        let is_usable = |allow_credit_balances| {
            Position::from_row(row_cents, allow_credit_balances).is_usable()
        };
        for (index, cents) in row_cents.into_iter().enumerate() {
            summary.credit_row_counts[index] += usize::from(cents < 0);
            summary.debit_row_counts[index] += usize::from(cents > 0);
            if cents < 0 && !is_usable(self.rules.allow_credit_balances) {
                let cause = match is_usable(true) {
                    true => {
                        "the amount is negative; write debt as a positive amount, or set allow_credit_balances = true in [agent.positions] if it is a credit"
                    }
                    false => {
                        "the amount is negative, but another of the row is positive; write debt as a positive amount, and a credit without a payment"
                    }
                };
                (summary.first_bad_amount).get_or_insert_with(|| {
                    RowError::for_column(get_row(), AMOUNT_COLUMNS[index], cause)
                });
            }
        }
        assumptions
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
