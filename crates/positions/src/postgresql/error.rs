//! Describes the driver's errors without any text of the server that can quote an ID or an amount.

use std::time::Duration;

use tokio_postgres::error::{DbError, Severity, SqlState};

/// The SQLSTATE classes of errors about a statement's text, the schema or privileges.
const SCHEMA_ERROR_CLASSES: [&str; 6] = ["08P01", "0A", "25", "3F", "42", "55000"];
/// Those of errors about connections, conflicts, resources, locks and cancellations.
const TRANSIENT_ERROR_CLASSES: [&str; 5] = ["08", "40", "53", "55P03", "57"];
/// `admin_shutdown`, `crash_shutdown` and `cannot_connect_now`.
const SHUTDOWN_ERROR_CODES: [&str; 3] = ["57P01", "57P02", "57P03"];

/// A request to the server failed.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("the server did not answer within {0:?}")]
    NoResponse(Duration),
    #[error("the connection failed")]
    Connection(#[source] tokio_postgres::Error),
    #[error("the host's name has no address")]
    Unresolved(#[source] Option<std::io::Error>),
    #[error("the server answered with SQLSTATE {}{}{}", .0.code().code(), get_hint(.0), format_safe_message(.0))]
    Server(Box<DbError>),
    #[error("the server was restarted, promoted or replaced after the last health check")]
    ServerReplaced,
    #[error("the server failed its health check during the snapshot")]
    Unhealthy,
    #[error("the server is a standby or a copy, and its book is older than the one in use")]
    Lagging,
    #[error("a table was replaced during the snapshot")]
    ConcurrentReload,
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
        SqlState::QUERY_CANCELED => " (the statement timed out or was cancelled)",
        SqlState::T_R_SERIALIZATION_FAILURE => {
            " (a conflict with recovery; set hot_standby_feedback on the standby)"
        }
        SqlState::INVALID_TEXT_REPRESENTATION => " (a value cannot be cast to the expected type)",
        SqlState::INSUFFICIENT_PRIVILEGE if error.routine() == Some("check_enable_rls") => {
            " (row-level security can hide debt, so give the role BYPASSRLS, or use a view that the table's owner owns)"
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

fn has_class(error: &DbError, classes: &[&str]) -> bool {
    (classes.iter()).any(|class| error.code().code().starts_with(class))
}

fn is_fatal(error: &DbError) -> bool {
    error.parsed_severity() == Some(Severity::Fatal) || error.severity() == "FATAL"
}

/// An error with a context comes from a function or a foreign server, which can quote any row.
fn format_safe_message(error: &DbError) -> String {
    match error.where_().is_none() && !is_fatal(error) && has_class(error, &SCHEMA_ERROR_CLASSES) {
        true => format!(": {}", error.message()),
        false => String::new(),
    }
}

/// Returns whether `error` says nothing against the content of the database.
pub fn is_transient(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(QueryError::Server(error)) => {
            is_fatal(error) || has_class(error, &TRANSIENT_ERROR_CLASSES)
        }
        Some(_) => true,
        None => false,
    }
}

/// Returns whether the server has ended the statement, as `statement_timeout` does.
pub fn is_cancellation(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(QueryError::Server(error)) if *error.code() == SqlState::QUERY_CANCELED)
}

/// Returns whether `error` is the server's, with an SQLSTATE of one of `classes`.
pub fn has_error_class(error: &anyhow::Error, classes: &[&str]) -> bool {
    matches!(error.downcast_ref(), Some(QueryError::Server(error)) if has_class(error, classes))
}

/// Returns whether a server that has stopped causes `error`. A timeout is no such error.
pub fn is_server_stopped(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(QueryError::Server(error)) => has_class(error, &SHUTDOWN_ERROR_CODES),
        Some(QueryError::Connection(_)) => true,
        _ => false,
    }
}

/// Returns whether the server, a pooler or a firewall has closed the connection.
pub fn is_connection_lost(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(QueryError::Server(error)) => is_fatal(error),
        Some(QueryError::Connection(_)) => true,
        _ => false,
    }
}
