//! One pass over the records of a file, on several threads.

use std::{
    io::{self, Read, Seek},
    sync::atomic::{AtomicBool, Ordering},
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use parking_lot::Mutex;

use super::{
    ReadError,
    chunks::{CHUNK_BYTES, Chunk, ChunkReader},
    header::{Header, Preamble},
    rows::{RecordVisitor, RowParser, RowSink},
    summary::Summary,
};
use crate::{
    BookRules,
    config::{CsvConfig, CsvEncoding},
    threads::run_threads,
};

pub struct CsvInput<'a, R> {
    pub input: R,
    pub byte_count: usize,
    pub config: &'a CsvConfig,
}

impl<R: Read + Seek + Send> CsvInput<'_, R> {
    /// Returns a reader of UTF-8 from the start of the file, and whether the file is in UTF-16.
    fn open_reader(&mut self) -> io::Result<(ChunkReader<impl Read + Send>, bool)> {
        let (input, mut byte_order_mark) = (&mut self.input, Vec::new());
        input.rewind()?;
        input.take(2).read_to_end(&mut byte_order_mark)?;
        input.rewind()?;
        let encoding = self.config.encoding.map(|encoding| match encoding {
            CsvEncoding::ShiftJis => encoding_rs::SHIFT_JIS,
            CsvEncoding::Gbk => encoding_rs::GBK,
            CsvEncoding::Big5 => encoding_rs::BIG5,
        });
        let decoder = DecodeReaderBytesBuilder::new()
            .encoding(encoding)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(input);
        let is_utf16 = encoding_rs::Encoding::for_bom(&byte_order_mark).is_some();
        Ok((ChunkReader::new(decoder), is_utf16))
    }

    pub fn read_preamble(&mut self) -> Result<Preamble, ReadError> {
        let config = self.config;
        Ok(Header::find(self.open_reader()?.0.peek_text()?, config)?)
    }

    pub fn visit_rows(
        &mut self,
        preamble: &Preamble,
        rules: &BookRules,
        visitor: RecordVisitor,
    ) -> Result<(), ReadError> {
        (self.parse_rows(preamble, rules, || RowSink::Visitor(visitor))).map(drop)
    }

    /// Gives each loan after `preamble` to the sink of one thread, and summarizes all records.
    pub fn parse_rows<'a>(
        &mut self,
        preamble: &Preamble,
        rules: &BookRules,
        create_sink: impl Fn() -> RowSink<'a> + Sync,
    ) -> Result<Summary, ReadError> {
        let (header, config, thread_count) = (
            &preamble.header,
            self.config,
            1 + self.byte_count / CHUNK_BYTES,
        );
        let (mut reader, is_utf16) = self.open_reader()?;
        if reader.peek_text()?.text.len() < preamble.end {
            return Err(io::Error::other("the file changed while it was read").into());
        }
        reader.take_text(preamble.end, &mut Chunk::default());

        let (reader, has_failed) = (Mutex::new(reader), AtomicBool::new(false));
        let parse_chunks = || -> Result<Summary, ReadError> {
            let mut parser = RowParser {
                header,
                config,
                rules,
                is_utf16,
                sink: create_sink(),
                summary: Summary::default(),
                as_of_cell: Vec::new(),
            };
            let mut chunk = Chunk::default();
            while !has_failed.load(Ordering::Relaxed) {
                reader.lock().read_chunk(header.delimiter, &mut chunk)?;
                if chunk.text.is_empty() {
                    break;
                }
                parser.parse_chunk(&chunk)?;
            }
            if let RowSink::Writer(writer) = parser.sink {
                writer.finish()?;
            }
            Ok(parser.summary)
        };
        let mut results = run_threads(thread_count, || {
            parse_chunks().inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
        });
        // Chunks after the first fault can start inside a field, so only the first error is reliable.
        results.sort_by_key(|result| match result {
            Err(ReadError::Row(error)) => error.row,
            _ => 0,
        });
        let mut summary = Summary::default();
        for &(row, as_of) in &preamble.as_of_lines {
            summary.add_as_of(as_of, || row)?;
        }
        (results.into_iter()).try_fold(summary, |sum, result| Ok(sum.merge(result?)?))
    }
}
