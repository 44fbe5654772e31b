//! Reformats, truncates and corrupts seeded random books. Each borrower must keep the position of
//! the clean book, or be refused.

use std::collections::BTreeMap;

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{
    CsvBook,
    tests::{HEADER, get_amounts, parse_bytes},
};

const SEED_COUNT: u64 = 200;
const NOTES: [&str; 7] = [
    "",
    "open",
    "late, twice",
    "5\" pipe",
    "two\nlines",
    "a;b|c",
    "伎蒂",
];

#[derive(Clone, Copy, PartialEq)]
enum Totals {
    None,
    Above,
    Below,
    /// A trailer with the number of rows.
    RowCount,
}

/// Returns equivalent spellings of a random ID. A request can have any but the last.
fn generate_spellings(rng: &mut impl Rng) -> Vec<String> {
    let number: u32 = rng.random_range(100_000_000..1_000_000_000);
    let mut spellings = match rng.random_range(0..4) {
        0 => vec![
            number.to_string(),
            format!("00{number}"),
            format!("{number}.0"),
            format!("=\"0{number}\""),
            group_digits(number.into(), ","),
            group_digits(number.into(), "-"),
        ],
        1 => ["b-", "B-", "b\u{2013}", "\u{ff22}-"]
            .map(|prefix| format!("{prefix}{number}"))
            .into(),
        2 => ["mühle", "MÜHLE", "mu\u{308}hle"]
            .map(|name| format!("{name}-{number}"))
            .into(),
        _ => {
            let uuid = format!("{number:08x}-3b4d-4e5f-8a7b-0c1d2e3f4a5b");
            vec![
                format!("{{{}}}", uuid.to_uppercase()),
                uuid.replace('-', ""),
                uuid,
            ]
        }
    };
    spellings.push(format!("\u{200e}{}\u{200b}", spellings[0]));
    spellings
}

fn group_digits(number: i64, separator: &str) -> String {
    let digits = number.abs().to_string();
    let groups = digits
        .as_bytes()
        .rchunks(3)
        .rev()
        .map(|group| str::from_utf8(group).unwrap());
    let sign = if number < 0 { "-" } else { "" };
    sign.to_owned() + &Vec::from_iter(groups).join(separator)
}

/// A book in a random layout.
struct Sample {
    text: String,
    /// By a random spelling of each ID.
    expected: BTreeMap<String, [u64; 3]>,
    /// The byte ranges of the IDs in `text`, with their quotes and delimiters.
    id_cells: Vec<std::ops::Range<usize>>,
}

impl Sample {
    fn generate(rng: &mut impl Rng, totals: Totals) -> Self {
        let group_separator = *["", "", ",", ".", "\u{a0}", "'"].choose(rng).unwrap();
        let fraction = if group_separator.is_empty() && rng.random() {
            ".0"
        } else {
            ""
        };
        let build_row = |id: &str, amounts: [i64; 3], note: &str| {
            let amounts = amounts.map(|cents| group_digits(cents, group_separator) + fraction);
            [&[id.to_owned()], &amounts[..], &[note.to_owned()]].concat()
        };
        let (mut expected, mut rows, mut ids, mut sums) =
            (BTreeMap::new(), Vec::new(), Vec::new(), [0; 3]);
        for _ in 0..rng.random_range(1..5) {
            let spellings = generate_spellings(rng);
            let id = spellings.choose(rng).unwrap();
            let requested = spellings[..spellings.len() - 1].choose(rng).unwrap();
            let position: &mut [u64; 3] = expected.entry(requested.clone()).or_default();
            for row_index in 0..rng.random_range(1..3) {
                let amounts = match row_index > 0 && rng.random() {
                    true => [-rng.random_range(1..10_000), 0, 0],
                    false => [1_000_000..90_000_000, 0..1_000_000, 1..500_000]
                        .map(|range| rng.random_range(range)),
                };
                for (index, cents) in amounts.into_iter().enumerate() {
                    position[index] += cents.max(0) as u64;
                    sums[index] += cents;
                }
                rows.push(build_row(id, amounts, NOTES.choose(rng).unwrap()));
            }
            ids.push(id.replace(['=', '"'], ""));
        }
        rows.shuffle(rng);
        let trailer = ["(# rows affected)\r\n", "# rows selected.", "TRL,#\n"]
            .choose(rng)
            .unwrap();
        let trailer = trailer.replace('#', &rows.len().to_string());
        match totals {
            Totals::None | Totals::RowCount => {}
            Totals::Above => rows.insert(0, build_row("Total", sums, "")),
            Totals::Below => rows.push(build_row("Total", sums, "")),
        }
        if rng.random() {
            rows.insert(0, vec!["-----".into(); 5]);
        }
        rows.insert(
            0,
            HEADER
                .split(',')
                .chain(["note"])
                .map(String::from)
                .collect(),
        );
        let mut text = write_rows(rng, &rows);
        if totals == Totals::RowCount {
            text += &trailer;
        }
        let matches = ids.iter().flat_map(|id| text.match_indices(id.as_str()));
        let id_cells = matches
            .map(|(start, id)| start - 5..start + id.len() + 5)
            .collect();
        Self {
            text,
            expected,
            id_cells,
        }
    }

    /// Asserts that each borrower of `book` has the expected position or an unusable one.
    fn assert_not_misread(&self, book: &CsvBook, bytes: &[u8]) {
        for (id, &expected) in &self.expected {
            let amounts = get_amounts(book, id);
            let text = String::from_utf8_lossy(bytes);
            assert!(
                amounts.is_none_or(|amounts| amounts == expected),
                "{id}: {amounts:?} in {text:?}"
            );
        }
    }
}

fn write_rows(rng: &mut impl Rng, rows: &[Vec<String>]) -> String {
    use csv::{QuoteStyle, Terminator};
    let mut columns = Vec::from_iter(0..rng.random_range(4..=5));
    columns.shuffle(rng);
    let title = ["", "Positions\n\n", "\u{feff}"].choose(rng).unwrap();
    let mut writer = csv::WriterBuilder::new()
        .delimiter(*b",;\t|".choose(rng).unwrap())
        .quote_style(
            *[QuoteStyle::Necessary, QuoteStyle::Always]
                .choose(rng)
                .unwrap(),
        )
        .terminator(
            *[
                Terminator::CRLF,
                Terminator::Any(b'\n'),
                Terminator::Any(b'\r'),
            ]
            .choose(rng)
            .unwrap(),
        )
        .from_writer(title.as_bytes().to_vec());
    for row in rows {
        writer
            .write_record(columns.iter().map(|&index| &row[index]))
            .unwrap();
    }
    String::from_utf8(writer.into_inner().unwrap()).unwrap()
}

fn generate_samples(totals: Totals) -> impl Iterator<Item = (Sample, ChaCha8Rng)> {
    (0..SEED_COUNT).map(move |seed| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        (Sample::generate(&mut rng, totals), rng)
    })
}

#[test]
fn reformatted_book_gives_every_clean_position() {
    for (sample, _) in [Totals::None, Totals::Above, Totals::Below, Totals::RowCount]
        .into_iter()
        .flat_map(generate_samples)
    {
        let text = sample.text.trim_start_matches('\u{feff}');
        let utf16 = Vec::from_iter(
            format!("\u{feff}{text}")
                .encode_utf16()
                .flat_map(u16::to_be_bytes),
        );
        for bytes in [sample.text.as_bytes(), &utf16] {
            let book = parse_bytes(bytes).expect(text);
            for (id, &expected) in &sample.expected {
                assert_eq!(get_amounts(&book, id), Some(expected), "{id} in {text:?}");
            }
        }
    }
}

/// Totals or a row count below the rows are lost with them, which `require_totals` then detects.
#[test]
fn book_with_totals_is_not_misread_at_any_truncation_offset() {
    for totals in [Totals::Above, Totals::Below, Totals::RowCount] {
        for (sample, _) in generate_samples(totals) {
            for length in 0..sample.text.len() {
                let bytes = &sample.text.as_bytes()[..length];
                match parse_bytes(bytes) {
                    Ok(book) if totals != Totals::Above && !book.profile.has_control => {}
                    Ok(book) => sample.assert_not_misread(&book, bytes),
                    Err(_) => {}
                }
            }
        }
    }
}

#[test]
fn book_without_totals_is_refused_when_truncated_inside_a_row() {
    for (sample, _) in generate_samples(Totals::None) {
        for length in 1..sample.text.len() {
            let bytes = &sample.text.as_bytes()[..length];
            let is_after_line_break = matches!(bytes[length - 1], b'\n' | b'\r');
            assert!(
                is_after_line_break || parse_bytes(bytes).is_err(),
                "{length} of {:?}",
                sample.text
            );
        }
    }
}

/// No sum covers the IDs, so the corruptions exclude them. Only a check digit detects those.
#[test]
fn book_with_totals_is_not_misread_after_corruption() {
    let (mut accepted_count, mut refused_count) = (0, 0);
    for (sample, mut rng) in generate_samples(Totals::Above) {
        let totals_end = sample.text.find("Total").unwrap() + "Total".len();
        for _ in 0..200 {
            let mut bytes = sample.text.clone().into_bytes();
            let start = rng.random_range(totals_end..bytes.len());
            let byte = *b"\"\",;\t|\n\r -.059e\0\xff".choose(&mut rng).unwrap();
            let (length, replacement) = match rng.random_range(0..4) {
                0 => (0, vec![byte]),
                1 => (1, vec![byte]),
                2 => (1, vec![bytes[start] ^ (1 << rng.random_range(0..8))]),
                _ => (rng.random_range(1..120), vec![]),
            };
            let end = bytes.len().min(start + length);
            if sample
                .id_cells
                .iter()
                .any(|cell| cell.contains(&start) || cell.contains(&end))
            {
                continue;
            }
            bytes.splice(start..end, replacement);
            match parse_bytes(&bytes) {
                Ok(book) if book.get_statistics().has_totals => {
                    sample.assert_not_misread(&book, &bytes);
                    accepted_count += 1;
                }
                _ => refused_count += 1,
            }
        }
    }
    assert!(
        accepted_count > 100 && refused_count > 1000,
        "{accepted_count}, {refused_count}"
    );
}

/// No list of error messages is complete, so these are random words.
#[test]
fn book_is_refused_when_text_follows_a_truncation_at_any_offset() {
    const WORDS: [&str; 9] = [
        "Fehler:", "lost", "0x68", "1205", "Level", "link,", "rows", "exit;", "错误",
    ];
    for (sample, mut rng) in generate_samples(Totals::None) {
        for length in 0..=sample.text.len() {
            let word_count = rng.random_range(0..7);
            let words = Vec::from_iter((0..word_count).map(|_| *WORDS.choose(&mut rng).unwrap()));
            let text = format!("\nexport failed {}\n", words.join(" "));
            let bytes = [&sample.text.as_bytes()[..length], text.as_bytes()].concat();
            assert!(
                parse_bytes(&bytes).is_err(),
                "{:?}",
                String::from_utf8_lossy(&bytes)
            );
        }
    }
}

#[test]
fn damaged_successor_needs_confirmation_and_an_ordinary_one_does_not() {
    type Row = (u64, Option<[u64; 3]>);
    let build_profile = |rows: &[Row]| {
        let lines = rows.iter().map(|(id, amounts)| match amounts {
            Some([balance, variable, payment]) => {
                format!("c-{id},{balance},{variable},{payment}\n")
            }
            None => format!("c-{id},,0,0\n"),
        });
        parse_bytes(format!("{HEADER}\n{}", String::from_iter(lines)).as_bytes())
            .unwrap()
            .profile
    };
    for seed in 0..30 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let row_count = rng.random_range(200..5000);
        let mut generate_row = |_| {
            (
                rng.random(),
                Some([90_000_000, 9_000_000, 500_000].map(|limit| rng.random_range(0..limit))),
            )
        };
        let rows: Vec<Row> = (0..row_count).map(&mut generate_row).collect();
        let previous = build_profile(&rows);
        let assert_change = |rows: &[Row], expected: &str| {
            let changes = build_profile(rows).list_changes(&previous).join(", ");
            assert!(
                changes.contains(expected) && changes.is_empty() == expected.is_empty(),
                "seed {seed}: {changes:?}, expected {expected:?}"
            );
        };
        let change_rows = |step: usize, change: fn(Row) -> Row| {
            Vec::from_iter(
                (rows.iter().enumerate())
                    .map(|(index, &row)| if index % step == 0 { change(row) } else { row }),
            )
        };
        let new_rows = Vec::from_iter((0..row_count / 10).map(generate_row));
        assert_change(&[&rows[row_count / 30..], &new_rows].concat(), "");
        assert_change(&rows[..row_count * 89 / 100], "the row count");
        assert_change(&rows.repeat(2), "the row count is 200%");
        assert_change(
            &change_rows(5, |(id, amounts)| (!id, amounts)),
            "remaining IDs",
        );
        assert_change(&change_rows(8, |(id, _)| (id, None)), "usable borrowers");
        assert_change(
            &change_rows(1, |(id, amounts)| {
                (id, amounts.map(|row| row.map(|cents| cents / 100)))
            }),
            "the sum of balance_cents",
        );
        assert_change(
            &change_rows(1, |(id, amounts)| (id, amounts.map(|[a, _, c]| [a, 0, c]))),
            "the sum of variable_rate_balance_cents",
        );
    }
}
