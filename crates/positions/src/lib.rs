//! A bank's own positions: its book, from a CSV file or a database, validated and indexed in memory.
//!
//! A borrower without a row has no debt, so debt that could not be read must never look like that.

mod amount;
mod csv_book;
mod csv_file;
mod position;
mod postgresql;
mod source;

use bulwark_node::agent_config as config;
pub use csv_book::{Book, BookStatistics, CsvError};
pub use csv_file::{Announcement, BOOK_STAMP_LEASE, BookGuard, CsvFile, get_staged_path};
use position::AMBIGUOUS_ID_CAUSE;
pub use position::{AMOUNT_COLUMNS, Position};
pub use postgresql::{PostgresqlError, PostgresqlSource};
pub use source::{PositionError, PositionSource};
