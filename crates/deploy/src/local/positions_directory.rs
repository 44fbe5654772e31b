//! Finds each bank's file in a directory of positions.

use std::{
    fs,
    path::{self, Path, PathBuf},
};

use bulwark_types::ids::BankId;

use crate::{DeployError, error::WithPath};

/// Returns the absolute path of the file of `bank`, or `None` if it has none.
pub(super) fn find_book(directory: &Path, bank: BankId) -> Result<Option<PathBuf>, DeployError> {
    let path = path::absolute(directory.join(format!("{bank}.csv"))).with_path(directory)?;
    // A dangling link or an unreadable entry is a broken file, not an empty book.
    Ok(match path.symlink_metadata() {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        _ => Some(path),
    })
}

/// Refuses a file that is meant as a book but that no bank would read, since that bank would
/// contribute zero debt.
pub(super) fn check_file_names(directory: &Path, bank_count: u16) -> Result<(), DeployError> {
    let mut books = Vec::new();
    for bank in (0..bank_count).map(BankId) {
        if let Some(path) = find_book(directory, bank)? {
            fs::File::open(&path).with_path(&path)?;
            books.push(bank);
        }
    }
    for entry in fs::read_dir(directory).with_path(directory)? {
        let path = entry.with_path(directory)?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let lowercase_name = name.trim().to_lowercase();
        let is_csv = lowercase_name.ends_with(".csv") && !name.starts_with('.');
        let cause = match parse_bank(&lowercase_name) {
            _ if path.is_dir() => continue,
            // Beside a bank's book, a file of another type is its source, backup or successor.
            Some(bank) if books.contains(&bank) && (!is_csv || name == format!("{bank}.csv")) => {
                continue;
            }
            Some(bank) if bank.0 < bank_count => {
                format!("the book of {bank} is read only from {bank}.csv")
            }
            None if !is_csv || (!books.is_empty() && !lowercase_name.contains("bank")) => continue,
            _ => format!(
                "the books are named bank-00.csv to {}.csv",
                BankId(bank_count - 1)
            ),
        };
        return Err(format!(
            "no bank would read this file, since {cause}; rename or remove it"
        ))
        .with_path(&path);
    }
    Ok(())
}

/// Returns the bank that a name such as `bank_1.txt` suggests.
fn parse_bank(lowercase_name: &str) -> Option<BankId> {
    let rest = lowercase_name.strip_prefix("bank")?;
    let rest = rest.trim_start_matches(|c: char| !c.is_alphanumeric());
    let digits = rest.split(|c: char| !c.is_ascii_digit()).next()?;
    digits.parse().ok().map(BankId)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_names(names: &[&str]) -> Result<(), String> {
        let directory = tempfile::tempdir().unwrap();
        for name in names {
            fs::write(directory.path().join(name), "").unwrap();
        }
        check_file_names(directory.path(), 3).map_err(|error| error.to_string())
    }

    #[test]
    fn misnamed_book_is_refused_by_name() {
        for name in [
            "bank-01.CSV",
            "bank-1.csv",
            "Bank_01.csv",
            "bank-01.csv.txt",
            "bank-01.xlsx",
            "bank-00 (1).csv",
            "bank-03.csv",
            "bank-o1.csv",
        ] {
            let error = check_names(&["bank-00.csv", name]).unwrap_err();
            assert!(error.contains(name), "{error}");
        }
        assert!(
            check_names(&["positions.csv"])
                .unwrap_err()
                .contains("positions.csv")
        );
    }

    #[test]
    fn other_files_beside_the_books_are_ignored() {
        let names = [
            "bank-00.csv",
            "bank-00.csv.next",
            "bank-00.xlsx",
            "._bank-00.csv",
            "README.md",
            "rates.csv",
        ];
        assert_eq!(check_names(&names), Ok(()));
    }
}
