//! A bank's own positions: its book, from a CSV file or a database, validated and indexed in memory.
//!
//! A borrower without a row has no debt, so debt that could not be read must never look like that.

mod amount;
mod book;
mod contract;
mod csv_book;
mod csv_file;
mod lookup;
mod position;
mod postgresql;
mod source;
mod threads;

pub use book::{Book, BookBuilder, BookStatistics, RowWriter};
use bulwark_node::agent_config as config;
pub use contract::{
    BORROWER_COLUMN, BookError, BookRules, ControlRecord, LOAN_COLUMN, LoanFault, LoanKey,
    LoanLabel, LoanRow, check_age,
};
pub use csv_book::records::{Field, QuoteError, RecordReader};
pub use csv_book::{CsvBook, CsvError, CsvStatistics};
pub use csv_file::{BookGuard, CsvFile, get_staged_path};
pub use lookup::{FundedLoan, Lookup, LookupRequest};
pub use position::{AMOUNT_COLUMNS, Position};
pub use postgresql::{PostgresqlCommands, PostgresqlError, PostgresqlSource};
pub use source::{PositionError, PositionSource};
