//! Describes the driver's errors without the server's text, which can quote an ID or an amount.

use std::time::Duration;

use anyhow::anyhow;
use tokio_postgres::error::{DbError, SqlState};

/// The SQLSTATE classes of errors about a statement's text, the schema or privileges.
const SCHEMA_ERROR_CLASSES: [&str; 6] = ["08P01", "0A", "25", "3F", "42", "55000"];

/// A request to the server failed. `Display` omits the server's message.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("the server did not answer within {0:?}")]
    NoResponse(Duration),
    #[error("the connection failed")]
    Connection(#[source] tokio_postgres::Error),
    #[error("the server answered with SQLSTATE {}{}", .0.code().code(), get_hint(.0))]
    Server(Box<DbError>),
}

impl From<tokio_postgres::Error> for QueryError {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.as_db_error() {
            Some(error) => Self::Server(error.clone().into()),
            None => Self::Connection(error),
        }
    }
}

fn get_hint(error: &DbError) -> &'static str {
    match *error.code() {
        SqlState::LOCK_NOT_AVAILABLE => " (a table is locked)",
        SqlState::QUERY_CANCELED => " (it timed out; is the borrower column indexed?)",
        SqlState::INVALID_TEXT_REPRESENTATION => {
            " (an amount or the ID has another type than expected)"
        }
        SqlState::INSUFFICIENT_PRIVILEGE if error.routine() == Some("check_enable_rls") => {
            " (row-level security can hide debt, so give the role BYPASSRLS, or query a view that the table's owner owns)"
        }
        SqlState::INSUFFICIENT_PRIVILEGE => " (the role lacks a privilege)",
        SqlState::INVALID_PASSWORD => " (password authentication failed)",
        SqlState::INVALID_AUTHORIZATION_SPECIFICATION => {
            " (the role cannot log in, pg_hba.conf rejects it, or the server requires a valid client certificate)"
        }
        SqlState::INVALID_CATALOG_NAME => " (the database does not exist)",
        SqlState::TOO_MANY_CONNECTIONS => " (too many connections)",
        SqlState::CANNOT_CONNECT_NOW => " (it is starting or shutting down)",
        _ => "",
    }
}

impl QueryError {
    pub fn is_connection_lost(&self) -> bool {
        match self {
            Self::NoResponse(_) => false,
            Self::Connection(_) => true,
            Self::Server(error) => error.severity() == "FATAL",
        }
    }

    /// For a statement without any borrower ID: adds the server's message if it is about the schema.
    /// An error with a context comes from a function or a foreign server, which can quote any row.
    pub fn add_message(self) -> anyhow::Error {
        match &self {
            Self::Server(error)
                if error.where_().is_none()
                    && !self.is_connection_lost()
                    && (SCHEMA_ERROR_CLASSES.iter())
                        .any(|class| error.code().code().starts_with(class)) =>
            {
                anyhow!("{self}: {}", error.message())
            }
            _ => self.into(),
        }
    }
}
