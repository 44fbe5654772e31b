use bulwark_protocol::MAX_AMOUNT_CENTS;

use super::*;

const HEADER: &str = "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents";

fn get_amounts(text: &str, borrower_id: &str) -> [u64; 3] {
    let book = Book::parse(text).unwrap();
    book.get_position(borrower_id).get_amounts()
}

fn get_error(rows: &str) -> String {
    Book::parse(&format!("{HEADER}\n{rows}")).err().unwrap()
}

#[test]
fn rows_of_one_borrower_add_up_and_an_unknown_borrower_is_zero() {
    let text = format!("{HEADER}\nb-1,10,2,3\nb-2,7,7,7\nb-1,100,20,30\n");
    assert_eq!(get_amounts(&text, "b-1"), [110, 22, 33]);
    assert_eq!(get_amounts(&text, "b-3"), [0, 0, 0]);
}

#[test]
fn sum_above_the_maximum_stays_out_of_range() {
    let row = format!("b-1,{MAX_AMOUNT_CENTS},0,1\n");
    let text = format!("{HEADER}\n{}", row.repeat(3));
    assert_eq!(get_amounts(&text, "b-1"), [MAX_AMOUNT_CENTS + 1, 0, 3]);
}

#[test]
fn spreadsheet_layouts_give_the_same_position() {
    let with_delimiter =
        |delimiter| format!("{HEADER}\nb-1,1200000,0,4500\n").replace(',', delimiter);
    for text in [
        with_delimiter(";"),
        with_delimiter("\t"),
        format!("sep=;\r\n{}", with_delimiter(";").replace('\n', "\r\n")),
        format!("Positions,,,\n,,,\n{HEADER},\n\n\" b-1 \", 1200000 ,0,4500,\n,,,\n"),
        format!("{HEADER}\nb-1,\"1,200,000\",0,\"4,500\"\n"),
        format!("{HEADER}\nb-1,1\u{a0}200\u{a0}000,0,4'500\n"),
        "Name,Monthly Payment Cents,Borrower ID,BALANCE_CENTS,variable_rate_balance_cents\n\
         \"Doe,\nJ.\",4500,b-1,1200000,0"
            .to_owned(),
    ] {
        assert_eq!(get_amounts(&text, "b-1"), [1_200_000, 0, 4500], "{text}");
    }
}

#[test]
fn malformed_cells_are_named_without_their_values() {
    for (rows, expected) in [
        (
            "b-1,987.65,0,0",
            "row 2, column balance_cents: the amount is ambiguous",
        ),
        (
            "b-1,0,\"987,650\",0",
            "row 2, column variable_rate_balance_cents: the amount is ambiguous",
        ),
        (
            "b-1,9.87E+06,0,0",
            "row 2, column balance_cents: the amount is ambiguous",
        ),
        (
            "b-1,$987,0,0",
            "row 2, column balance_cents: the amount is not an integer",
        ),
        (
            "b-1,1,1,1\r\n\r\n\r\nb-2,0,0,-987",
            "row 5, column monthly_payment_cents: the amount is negative",
        ),
        (
            "b-1,987,0",
            "row 2, column monthly_payment_cents: the amount is empty",
        ),
        (
            "b-1,98700000000,0,0",
            "row 2, column balance_cents: the amount exceeds",
        ),
        ("b-1,1,987,0,5", "row 2, column 5: the row has more fields"),
        (",987,0,0", "row 2, column borrower_id"),
        (
            "9.87E+11,1,0,0",
            "row 2, column borrower_id: the ID is a number in scientific",
        ),
    ] {
        let error = get_error(rows);
        assert!(error.starts_with(expected), "{error}");
        assert!(!error.contains("987,") && !error.contains("b-1"), "{error}");
    }
}

#[test]
fn file_without_a_complete_header_is_an_error() {
    for (text, expected) in [
        ("", "expected a header"),
        ("b-1,1,2,3\n", "expected a header"),
        (
            "borrower_id,balance_cents\n",
            "column variable_rate_balance_cents: the header lacks",
        ),
        (
            &format!("{HEADER},balance_cents\n"),
            "column balance_cents: the header has this column twice",
        ),
    ] {
        let error = Book::parse(text).err().unwrap();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn byte_order_marks_select_the_encoding() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let text = format!("\u{feff}{HEADER}\nmüller,1,2,3\n");
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [text.as_bytes(), &utf16] {
        fs::write(&path, bytes).unwrap();
        let position = Book::read(&path).unwrap().get_position("müller");
        assert_eq!(position.get_amounts(), [1, 2, 3]);
    }
    fs::write(&path, [HEADER.as_bytes(), b"\nm\xfcller,1,2,3\n"].concat()).unwrap();
    let error = Book::read(&path).err().unwrap().to_string();
    assert!(error.contains("not valid UTF-8"), "{error}");
}
