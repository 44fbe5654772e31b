//! Streams a relation through the validation that every book passes.

use std::{borrow::Cow, pin::pin, sync::mpsc, thread};

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use parking_lot::Mutex;

use super::{
    columns::{HOLDER_OFFSET, parse_cents},
    connection::Connection,
    control::Control,
    error::QueryError,
    layout::Layout,
    plans::configure_scans,
    timing::SNAPSHOT_TIMEOUT,
    unusable_amounts::UnusableAmounts,
};
use crate::{Book, BookBuilder, BookError, BookRules, LoanKey, LoanRow};

const CHUNK_BYTE_COUNT: usize = 1 << 18;
/// Two keep up with one backend.
const PARSER_THREAD_COUNT: usize = 2;

/// Returns the book and its control record. Blocks its thread, so it needs a runtime of its own.
pub async fn copy_book(
    connection: &Connection,
    layout: &Layout,
    rules: BookRules,
) -> Result<(Book, UnusableAmounts, Control)> {
    layout.columns.check_holder_types(
        &rules.id_schemes,
        &layout.definitions,
        layout.relation.oid,
    )?;
    let (cells, relation_name) = (&layout.columns.cells, &layout.relation.name);
    let (sender, receiver) = mpsc::sync_channel(4 * PARSER_THREAD_COUNT);
    let cell_count = cells.len();
    let builder = thread::spawn(move || build_book(receiver, rules, cell_count));
    let query = format!("SELECT {} FROM {relation_name} AS source", cells.join(", "));
    configure_scans(connection, &query, &layout.dependencies).await?;
    let mut lines = pin!(connection.start_copy(&query).await?);
    let (mut chunk, mut is_complete) = (Vec::new(), true);
    while let Some(line) = lines.try_next().await.map_err(QueryError::from)? {
        if chunk.len() + line.len() > CHUNK_BYTE_COUNT
            && (sender.send(std::mem::replace(
                &mut chunk,
                Vec::with_capacity(CHUNK_BYTE_COUNT),
            )))
            .is_err()
        {
            is_complete = false;
            break;
        }
        chunk.extend_from_slice(&line);
    }
    // If the builder has stopped, its error follows.
    _ = sender.send(chunk);
    drop(sender);
    // The server sums the loans while the builder sorts them.
    let control_rows = match is_complete {
        true => {
            let query = &layout.control_query.text;
            configure_scans(connection, query, &layout.control_dependencies).await?;
            connection.run_statements(query, SNAPSHOT_TIMEOUT).await?
        }
        false => Vec::new(),
    };
    let (result, unusable_amounts) = builder.join().expect("the builder does not panic")?;
    match result {
        Ok(book) if book.is_empty() => {
            bail!("it has no rows; a bank without loans sets source = \"none\"")
        }
        Ok(book) => Ok((
            book,
            unusable_amounts,
            layout.control_query.parse_rows(&control_rows)?,
        )),
        Err(error) => {
            configure_scans(connection, &query, &layout.dependencies).await?;
            Err(name_loan(connection, relation_name, error).await?.into())
        }
    }
}

async fn name_loan(
    connection: &Connection,
    relation_name: &str,
    error: BookError,
) -> Result<BookError> {
    if let Some(key) = error.get_unnamed_loan()
        && let Some(loan_id) = find_loan_id(connection, relation_name, key).await?
    {
        return Ok(error.with_loan_id(&loan_id));
    }
    Ok(error)
}

/// Returns the `loan_id` of which a book holds only the hash `key`. Needs a transaction.
pub async fn find_loan_id(
    connection: &Connection,
    relation_name: &str,
    key: LoanKey,
) -> Result<Option<String>> {
    let mut lines = pin!(
        connection
            .start_copy(&format!("SELECT loan_id::text FROM {relation_name}"))
            .await?
    );
    while let Some(line) = lines.try_next().await.map_err(QueryError::from)? {
        let loan_id = parse_id_line(&line)?;
        if LoanKey::new(&loan_id) == key {
            return Ok(Some(loan_id.into_owned()));
        }
    }
    Ok(None)
}

/// Parses a line of `COPY`'s text format that has one cell.
pub fn parse_id_line(line: &[u8]) -> Result<Cow<'_, str>> {
    Ok(unescape_cell(str::from_utf8(line)?.trim_end_matches('\n')))
}

fn build_book(
    chunks: mpsc::Receiver<Vec<u8>>,
    rules: BookRules,
    cell_count: usize,
) -> Result<(Result<Book, BookError>, UnusableAmounts)> {
    let (builder, chunks) = (BookBuilder::new(rules), Mutex::new(Some(chunks)));
    let unusable_amounts = Mutex::new(UnusableAmounts::default());
    let receive_chunk = || chunks.lock().as_ref()?.recv().ok();
    let parse_chunks = || {
        let mut writer = builder.create_writer();
        while let Some(chunk) = receive_chunk() {
            parse_lines(&chunk, cell_count, |cells| {
                let amount_cells = [cells[1], cells[2], cells[3]];
                let row = build_row(cells);
                if let Some(units) = UnusableAmounts::find_units(&row, amount_cells) {
                    unusable_amounts.lock().add_row(row.loan_id, units);
                }
                Ok(writer.add_row(&row)?)
            })?;
        }
        anyhow::Ok(writer.finish()?)
    };
    thread::scope(|scope| {
        let parsers = [(); PARSER_THREAD_COUNT]
            .map(|()| scope.spawn(|| parse_chunks().inspect_err(|_| *chunks.lock() = None)));
        (parsers.into_iter())
            .try_for_each(|parser| parser.join().expect("the parser does not panic"))
    })?;
    Ok((builder.finish(), unusable_amounts.into_inner()))
}

/// `cells` are in the order of [`super::columns::LoanColumns`], with an empty text for NULL.
/// A blank co-borrower is no holder.
pub fn build_row<'a>(cells: &'a mut Vec<&str>) -> LoanRow<'a> {
    (cells.extract_if(HOLDER_OFFSET + 1.., |cell| cell.trim().is_empty())).for_each(drop);
    LoanRow {
        loan_id: cells[0],
        amounts: std::array::from_fn(|index| parse_cents(cells[1 + index])),
        holders: &cells[HOLDER_OFFSET..],
    }
}

/// Calls `add_row` with the cells of each line of `COPY`'s text format.
fn parse_lines(
    chunk: &[u8],
    cell_count: usize,
    mut add_row: impl FnMut(&mut Vec<&str>) -> Result<()>,
) -> Result<()> {
    let text = str::from_utf8(chunk).context("the server sent invalid UTF-8")?;
    let (mut cells, mut start, mut has_escape) = (Vec::with_capacity(cell_count), 0, false);
    for index in memchr::memchr3_iter(b'\t', b'\n', b'\\', chunk) {
        if chunk[index] == b'\\' {
            has_escape = true;
            continue;
        }
        cells.push(&text[start..index]);
        start = index + 1;
        if chunk[index] == b'\n' {
            ensure!(
                cells.len() == cell_count,
                "a row has {} cells, expected {cell_count}",
                cells.len()
            );
            if std::mem::take(&mut has_escape) {
                let unescaped = Vec::from_iter(cells.iter().map(|cell| unescape_cell(cell)));
                add_row(&mut Vec::from_iter(unescaped.iter().map(|cell| &**cell)))?;
            } else {
                add_row(&mut cells)?;
            }
            cells.clear();
        }
    }
    Ok(())
}

fn unescape_cell(cell: &str) -> Cow<'_, str> {
    if cell == r"\N" {
        return "".into();
    } else if !cell.contains('\\') {
        return cell.into();
    }
    let mut characters = cell.chars();
    let read_character = || match characters.next()? {
        '\\' => characters.next().map(|character| match character {
            'b' => '\x08',
            'f' => '\x0c',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0b',
            other => other,
        }),
        other => Some(other),
    };
    std::iter::from_fn(read_character).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_delimiters_stay_inside_their_cell() {
        let mut rows = Vec::new();
        let add_row = |cells: &mut Vec<&str>| {
            rows.push(cells.join("|"));
            Ok(())
        };
        parse_lines(b"a\\tb\\\\\t\\N\n\\\\N\tc\\n\nd\t\n", 2, add_row).unwrap();
        assert_eq!(rows, ["a\tb\\|", "\\N|c\n", "d|"]);
    }
}
