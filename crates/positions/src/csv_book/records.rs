//! Splits CSV text into records and fields.
//!
//! The `csv` crate accepts every input by design: it reads an unclosed quote as one field that
//! contains all later rows, and does not report it.

use std::borrow::Cow;

use memchr::{memchr, memchr2, memrchr2};

/// A record violates the quoting rules of RFC 4180.
#[derive(Debug, Clone, Copy, thiserror::Error)]
pub enum QuoteError {
    /// The text ends inside a quoted field.
    #[error("a quote is not closed")]
    Unclosed,
    /// Neither a delimiter nor a line break follows a quoted field.
    #[error("text follows a closing quote; a quote is not closed, or not doubled inside a field")]
    TextAfterQuote,
}

/// A field without its padding and enclosing quotes.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    /// Its bytes, in which a quote is still doubled.
    pub bytes: &'a [u8],
    /// Whether quotes enclose it.
    pub is_quoted: bool,
}

impl<'a> Field<'a> {
    /// Returns the text without outer whitespace. Invalid UTF-8 becomes U+FFFD.
    pub fn decode_text(self) -> Cow<'a, str> {
        match str::from_utf8(self.bytes) {
            Ok(text) if !(self.is_quoted && text.contains('"')) => text.trim().into(),
            _ => (String::from_utf8_lossy(self.bytes)
                .trim()
                .replace("\"\"", "\""))
            .into(),
        }
    }

    /// Returns [`Self::decode_text`], but escapes invalid UTF-8, so that different fields stay different.
    pub fn decode_identifier(self) -> Cow<'a, str> {
        match self.decode_text() {
            Cow::Owned(_) if str::from_utf8(self.bytes).is_err() => {
                self.bytes.escape_ascii().to_string().into()
            }
            text => text,
        }
    }

    /// Returns whether the field has no text.
    pub fn is_blank(self) -> bool {
        // DOS programs end a file with the character SUB.
        matches!(&*self.decode_text(), "" | "\x1a")
    }
}

/// Reads the records of a text that starts at a record.
pub struct RecordReader<'a> {
    text: &'a [u8],
    delimiter: u8,
    /// The offset of the current record.
    pub start: usize,
    /// The offset of the next record.
    pub end: usize,
    /// The fields of the current record.
    pub fields: Vec<Field<'a>>,
    has_quotes: bool,
}

impl<'a> RecordReader<'a> {
    /// Starts before the first record.
    pub fn new(text: &'a [u8], delimiter: u8) -> Self {
        Self {
            text,
            delimiter,
            start: 0,
            end: 0,
            fields: Vec::new(),
            has_quotes: false,
        }
    }

    /// Reads the next record, skipping empty lines. Returns `false` at the end of the text.
    pub fn read_record(&mut self) -> Result<bool, QuoteError> {
        let (text, delimiter) = (self.text, self.delimiter);
        let line_breaks = text[self.end..]
            .iter()
            .take_while(|&&byte| is_line_break(byte));
        self.start = self.end + line_breaks.count();
        self.fields.clear();
        self.has_quotes = false;
        if self.start == text.len() {
            return Ok(false);
        }
        let skip_padding = |offset: usize| {
            let padding = text[offset..]
                .iter()
                .take_while(|&&byte| is_padding(byte, delimiter));
            offset + padding.count()
        };
        let mut offset = self.start;
        loop {
            offset = skip_padding(offset);
            let is_quoted = text.get(offset) == Some(&b'"');
            let bytes;
            if is_quoted {
                let closing = find_closing_quote(text, offset).ok_or(QuoteError::Unclosed)?;
                bytes = &text[offset + 1..closing];
                offset = skip_padding(closing + 1);
                self.has_quotes = true;
            } else {
                let rest = &text[offset..];
                bytes =
                    &rest[..find_near_byte([delimiter, b'\n', b'\r'], rest).unwrap_or(rest.len())];
                offset += bytes.len();
            }
            let bytes = bytes.trim_ascii();
            self.fields.push(Field { bytes, is_quoted });
            match text.get(offset) {
                Some(&byte) if byte == delimiter => offset += 1,
                Some(&byte) if !is_line_break(byte) => return Err(QuoteError::TextAfterQuote),
                _ => {
                    self.end = text.len().min(offset + 1);
                    return Ok(true);
                }
            }
        }
    }

    /// Returns the current record without its line break and outer padding.
    pub fn get_bytes(&self) -> &'a [u8] {
        self.text[self.start..self.end].trim_ascii()
    }

    /// Returns whether a line break ends the current record.
    pub fn is_terminated(&self) -> bool {
        is_line_break(self.text[self.end - 1])
    }

    /// Returns the lines of the current record, if a quoted field has a line break.
    pub fn split_lines(&self) -> Option<impl Iterator<Item = &'a [u8]> + use<'a>> {
        let record = &self.text[self.start..self.end];
        (self.has_quotes && memchr2(b'\n', b'\r', &record[..record.len() - 1]).is_some())
            .then(|| record.split(|&byte| is_line_break(byte)))
    }
}

/// Returns the length of the records of `text` that a line break ends.
pub fn measure_complete_records(text: &[u8], delimiter: u8) -> usize {
    let measure_lines = |start: usize, end: usize| {
        memrchr2(b'\n', b'\r', &text[start..end]).map(|index| start + index + 1)
    };
    let (mut length, mut offset) = (0, 0);
    while let Some(quote) = find_quote(text, offset) {
        length = measure_lines(offset, quote).unwrap_or(length);
        let previous = text[..quote]
            .iter()
            .rfind(|&&byte| !is_padding(byte, delimiter));
        offset = 1 + if previous.is_none_or(|&byte| byte == delimiter || is_line_break(byte)) {
            match find_closing_quote(text, quote) {
                Some(closing) => closing,
                None => return length,
            }
        } else {
            quote
        };
    }
    measure_lines(offset, text.len()).unwrap_or(length)
}

fn find_quote(text: &[u8], offset: usize) -> Option<usize> {
    let rest = &text[offset..];
    let (near, far) = rest.split_at(rest.len().min(32));
    (find_near_byte([b'"'], near).map(|index| offset + index))
        .or_else(|| memchr(b'"', far).map(|index| offset + near.len() + index))
}

/// Returns the index of the first of `needles` in `text`. It compares eight bytes at a time, inline,
/// since a call of `memchr` costs more than a typical field's search.
#[inline(always)]
fn find_near_byte<const N: usize>(needles: [u8; N], text: &[u8]) -> Option<usize> {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let (words, rest) = text.as_chunks();
    for (index, &word) in words.iter().enumerate() {
        // The lowest set bit is in the first byte that equals a needle.
        let matches = needles.iter().fold(0, |matches, &needle| {
            let difference = u64::from_le_bytes(word) ^ (ONES * u64::from(needle));
            matches | (difference.wrapping_sub(ONES) & !difference & (ONES << 7))
        });
        if matches != 0 {
            return Some(index * 8 + matches.trailing_zeros() as usize / 8);
        }
    }
    (rest.iter().position(|byte| needles.contains(byte))).map(|index| words.len() * 8 + index)
}

fn find_closing_quote(text: &[u8], opening: usize) -> Option<usize> {
    let mut quote = find_quote(text, opening + 1)?;
    while text.get(quote + 1) == Some(&b'"') {
        quote = find_quote(text, quote + 2)?;
    }
    Some(quote)
}

fn is_line_break(byte: u8) -> bool {
    byte == b'\n' || byte == b'\r'
}

fn is_padding(byte: u8, delimiter: u8) -> bool {
    byte == b' ' || (byte == b'\t' && delimiter != b'\t')
}
