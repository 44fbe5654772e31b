//! Detects a unit that is wrong in both the relation and its control record.
//!
//! Invariant: the range that is accepted around a stated mean never contains both an amount and 100 times that amount.

use anyhow::{Result, ensure};
use bulwark_sealing::VALUE_COUNT;

use crate::{AMOUNT_COLUMNS, Book, config::ExpectedMeans};

const MAX_MEAN_RATIO: i128 = 10;

/// The error has no amount of the book.
pub fn check_units(book: &Book, expected_means: ExpectedMeans) -> Result<()> {
    check_means(book.get_mean_cents(), expected_means)
}

/// Checks each of `means` that is known.
pub fn check_means(
    means: [Option<i128>; VALUE_COUNT],
    expected_means: ExpectedMeans,
) -> Result<()> {
    let ExpectedMeans::Stated {
        balance,
        variable_rate_balance,
        monthly_payment,
    } = expected_means
    else {
        return Ok(());
    };
    let means = means.into_iter().zip(AMOUNT_COLUMNS);
    for ((mean, column), expected) in means.zip([balance, variable_rate_balance, monthly_payment]) {
        let expected = i128::from(expected.get());
        ensure!(
            mean.is_none_or(
                |mean| expected <= mean * MAX_MEAN_RATIO && mean < expected * MAX_MEAN_RATIO
            ),
            "the mean of {column} is not within a factor of {MAX_MEAN_RATIO} of expected_mean_cents; correct the column's unit, or that setting"
        );
    }
    Ok(())
}
