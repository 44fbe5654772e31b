//! Streams a relation through the validation that every book passes.

use std::{pin::pin, sync::mpsc, thread};

use anyhow::{Result, bail};
use futures::TryStreamExt;
use parking_lot::Mutex;

use super::{
    binary_rows::parse_rows,
    columns::{HOLDER_OFFSET, parse_cents, parse_units},
    connection::Connection,
    control::{Control, UnusableTotals},
    error::QueryError,
    layout::Layout,
    timing::SNAPSHOT_TIMEOUT,
};
use crate::{Book, BookBuilder, BookError, BookRules, LoanKey, LoanRow};

const CHUNK_BYTE_COUNT: usize = 1 << 18;
/// Three keep up with one backend.
const PARSER_THREAD_COUNT: usize = 3;

/// Returns the book and its control record. Blocks its thread, so it needs a runtime of its own.
pub async fn copy_book(
    connection: &Connection,
    layout: &Layout,
    rules: BookRules,
) -> Result<(Book, UnusableTotals, Control)> {
    layout.columns.check_holder_types(&rules.id_schemes)?;
    let (cells, relation_name) = (&layout.columns.cells, &layout.relation.name);
    let (sender, receiver) = mpsc::sync_channel(4 * PARSER_THREAD_COUNT);
    let is_integer = layout.columns.is_integer.clone();
    let cast_cell = |(cell, &is_integer)| match is_integer {
        true => format!("{cell}::int8"),
        false => format!("{cell}::text"),
    };
    let cells = Vec::from_iter(cells.iter().zip(&is_integer).map(cast_cell));
    let builder = thread::spawn(move || build_book(receiver, rules, &is_integer));
    let query = format!("SELECT {} FROM {relation_name} AS source", cells.join(", "));
    let mut rows = pin!(connection.start_copy(&query).await?);
    let (mut chunk, mut is_complete) = (Vec::new(), true);
    while let Some(row) = rows.try_next().await.map_err(QueryError::from)? {
        if chunk.len() + row.len() > CHUNK_BYTE_COUNT
            && (sender.send(std::mem::replace(
                &mut chunk,
                Vec::with_capacity(CHUNK_BYTE_COUNT),
            )))
            .is_err()
        {
            is_complete = false;
            break;
        }
        chunk.extend_from_slice(&row);
    }
    // If the builder has stopped, its error follows.
    _ = sender.send(chunk);
    drop(sender);
    // The server sums the loans while the builder sorts them.
    let control_rows = match is_complete {
        true => {
            connection
                .run_statements(&layout.control_query.text, SNAPSHOT_TIMEOUT)
                .await?
        }
        false => Vec::new(),
    };
    let (result, unusable_totals) = builder.join().expect("the builder does not panic")?;
    match result {
        Ok(book) if book.is_empty() => {
            bail!("it has no rows; a bank without loans sets source = \"none\"")
        }
        Ok(book) => Ok((
            book,
            unusable_totals,
            layout.control_query.parse_rows(&control_rows)?,
        )),
        Err(error) => Err(name_loan(connection, relation_name, error).await?.into()),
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
    let mut rows = pin!(
        connection
            .start_copy(&format!("SELECT loan_id::text FROM {relation_name}"))
            .await?
    );
    let mut loan_id = None;
    while loan_id.is_none()
        && let Some(row) = rows.try_next().await.map_err(QueryError::from)?
    {
        parse_rows(&row, &[false], |cells| {
            loan_id = (LoanKey::new(cells[0]) == key).then(|| cells[0].to_owned());
            Ok(())
        })?;
    }
    Ok(loan_id)
}

fn build_book(
    chunks: mpsc::Receiver<Vec<u8>>,
    rules: BookRules,
    is_integer: &[bool],
) -> Result<(Result<Book, BookError>, UnusableTotals)> {
    let (builder, chunks) = (BookBuilder::new(rules), Mutex::new(Some(chunks)));
    let unusable_totals = Mutex::new(UnusableTotals::default());
    let receive_chunk = || chunks.lock().as_ref()?.recv().ok();
    let parse_chunks = || {
        let mut writer = builder.create_writer();
        while let Some(chunk) = receive_chunk() {
            parse_rows(&chunk, is_integer, |cells| {
                let amount_cells = [cells[1], cells[2], cells[3]];
                let row = build_row(cells);
                for index in (0..row.amounts.len()).filter(|&index| row.amounts[index].is_none()) {
                    let total = &mut unusable_totals.lock()[index];
                    *total = total.saturating_add(parse_units(amount_cells[index]).unwrap_or(0));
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
    Ok((builder.finish(), unusable_totals.into_inner()))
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
