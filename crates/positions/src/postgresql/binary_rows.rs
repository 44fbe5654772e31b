//! Reads the binary format of `COPY`, which takes the server a third less time than its text format.

use anyhow::{Context, Result, ensure};

/// The signature, no flags and no extension. No row starts like this, since a row has at most 1,664 cells.
const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const TRAILER: &[u8] = &(-1_i16).to_be_bytes();
const NULL_LENGTH: i32 = -1;

fn take_array<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N]> {
    let (head, rest) = bytes.split_first_chunk().context("a row is truncated")?;
    *bytes = rest;
    Ok(*head)
}

/// Calls `add_row` with the texts of the cells of each row in `chunk`, which has only whole rows. NULL is an empty
/// text. `is_integer` says for each cell whether it has the type `int8`, or else `text`.
pub fn parse_rows(
    chunk: &[u8],
    is_integer: &[bool],
    mut add_row: impl FnMut(&mut Vec<&str>) -> Result<()>,
) -> Result<()> {
    let mut rest = chunk.strip_prefix(HEADER).unwrap_or(chunk);
    let (mut text, mut ends) = (String::with_capacity(chunk.len()), Vec::new());
    while !rest.is_empty() && rest != TRAILER {
        let (cell_count, expected_count) =
            (u16::from_be_bytes(take_array(&mut rest)?), is_integer.len());
        ensure!(
            usize::from(cell_count) == expected_count,
            "a row has {cell_count} cells, expected {expected_count}"
        );
        for &is_integer in is_integer {
            let length = i32::from_be_bytes(take_array(&mut rest)?);
            if length != NULL_LENGTH {
                let cell = (rest.split_off(..length as usize)).context("a cell is truncated")?;
                if is_integer {
                    let bytes = cell
                        .try_into()
                        .context("an integer does not have 8 bytes")?;
                    text.push_str(itoa::Buffer::new().format(i64::from_be_bytes(bytes)));
                } else {
                    text.push_str(str::from_utf8(cell).context("the server sent invalid UTF-8")?);
                }
            }
            ends.push(text.len());
        }
    }
    let (mut cells, mut start) = (Vec::with_capacity(is_integer.len()), 0);
    for row_ends in ends.chunks(is_integer.len()) {
        cells.clear();
        cells.extend((row_ends.iter()).map(|&end| &text[std::mem::replace(&mut start, end)..end]));
        add_row(&mut cells)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_rows(chunk: &[u8]) -> Result<Vec<String>> {
        let mut rows = Vec::new();
        parse_rows(chunk, &[false, true], |cells| {
            rows.push(cells.join("|"));
            Ok(())
        })?;
        Ok(rows)
    }

    #[test]
    fn any_text_stays_inside_its_cell_and_a_truncated_row_is_an_error() {
        let row = [
            b"\0\x02\0\0\0\x04\t\\N\n\0\0\0\x08",
            &i64::MIN.to_be_bytes()[..],
        ]
        .concat();
        let null_row = [&b"\0\x02"[..], &[0xff; 8]].concat();
        let rows = list_rows(&[HEADER, &row, &null_row, TRAILER].concat()).unwrap();
        assert_eq!(rows, ["\t\\N\n|-9223372036854775808", "|"]);
        assert!(list_rows(&[HEADER, TRAILER].concat()).unwrap().is_empty());
        for length in 1..row.len() {
            assert!(list_rows(&row[..length]).is_err(), "{length}");
        }
    }
}
