//! Makes each use of `$1` in the bank's query a parameter of its own.
//!
//! One statement can then repeat the query for several IDs. And the server gives a parameter the type
//! of its first use, so after a comparison with a `bigint`, a shared one would lack its leading zeros.

use std::{error::Error, sync::LazyLock};

use anyhow::{Context, Result, bail};
use bytes::BytesMut;
use regex::Regex;
use tokio_postgres::{
    error::SqlState,
    types::{Format, IsNull, Kind, ToSql, Type, to_sql_checked},
};

use super::{error::QueryError, transaction::Transaction};

/// The errors of a parameter whose type the server cannot infer.
const INFERENCE_ERRORS: [SqlState; 5] = [
    SqlState::INDETERMINATE_DATATYPE,
    SqlState::AMBIGUOUS_PARAMETER,
    SqlState::AMBIGUOUS_FUNCTION,
    SqlState::UNDEFINED_FUNCTION,
    SqlState::DATATYPE_MISMATCH,
];

/// A semicolon, and the tokens that can contain `$1`. Of a block comment and a dollar-quoted string, only the start.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"(?sx) --[^\n\r]* | /\* | [eE]'(?:[^'\\]|\\.|'')*' | '[^']*' | "[^"]*"
        | \$[0-9]+ | \$\w*\$ | \w[\w$]* | ;"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// Matches the text after a use that has a cast, or whose type does not matter.
static CAST_OR_NULL_TEST: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)^\s*(::|AS\s+\w+\s*\)|IS\s+(NOT\s+)?NULL)").expect("the pattern is valid")
});

/// A parameter in text format, which the server converts to whatever type it has.
#[derive(Debug)]
pub struct TextParameter<'a>(Option<&'a str>);

impl ToSql for TextParameter<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        self.0.to_sql(&Type::TEXT, out)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// The bank's query, with the type of each use of `$1` on one server.
pub struct QueryTemplate {
    /// The text before, between and after the uses.
    segments: Vec<String>,
    parameter_types: Vec<Type>,
}

impl QueryTemplate {
    pub async fn new(transaction: &Transaction, query: &str) -> Result<Self> {
        let mut template = Self {
            segments: split_query(query),
            parameter_types: Vec::new(),
        };
        template.parameter_types = template.infer_types(transaction).await?;
        Ok(template)
    }

    /// A use without a type of its own is `text`, or else has the type of a shared parameter, as
    /// `ARRAY[$1]` needs. Fails if it could be both, since a JSON number equals no JSON string.
    async fn infer_types(&self, transaction: &Transaction) -> Result<Vec<Type>> {
        let subquery = self.join_segments(|_| "$1".into());
        let shared_type = infer_parameter_type(transaction, &subquery, &[Type::UNKNOWN]).await?;
        let other_use = if shared_type.is_some() { "$2" } else { "NULL" };
        let other_type = shared_type.clone().unwrap_or(Type::TEXT);
        if self.segments.len() == 2 {
            return Ok(vec![other_type]);
        }
        let (mut types, mut ambiguous_index) = (Vec::new(), None);
        for (use_index, next_segment) in self.segments[1..].iter().enumerate() {
            let subquery = self
                .join_segments(|index| if index == use_index { "$1" } else { other_use }.into());
            let declared_types = [Type::UNKNOWN, other_type.clone()];
            let own_type = infer_parameter_type(transaction, &subquery, &declared_types).await?;
            let accepts_number = (shared_type.as_ref()).map_or(own_type.is_none(), is_number_type);
            let use_type = match own_type {
                Some(own_type) => own_type,
                None => {
                    let declared_types = [Type::TEXT, other_type.clone()];
                    (infer_parameter_type(transaction, &subquery, &declared_types).await?)
                        .unwrap_or(other_type.clone())
                }
            };
            if use_type == Type::TEXT && accepts_number && !CAST_OR_NULL_TEST.is_match(next_segment)
            {
                ambiguous_index.get_or_insert(use_index);
            }
            types.push(use_type);
        }
        if let Some(index) = ambiguous_index.filter(|_| types.iter().any(is_number_type)) {
            bail!(
                "use {} of $1 can be a number or text, which find different rows; write $1::bigint or $1::text there",
                index + 1
            );
        }
        Ok(types)
    }

    pub fn has_only_numeric_parameters(&self) -> bool {
        self.parameter_types.iter().all(is_number_type)
    }

    /// Returns a subquery for `borrower_id`, and appends its parameters to `parameters`.
    pub fn build_subquery<'a>(
        &self,
        borrower_id: Option<&'a str>,
        parameters: &mut Vec<(TextParameter<'a>, Type)>,
    ) -> String {
        let placeholders = self.bind_id(borrower_id, parameters);
        self.join_segments(|index| placeholders[index].clone())
    }

    /// Appends a parameter for each use of `$1` to `parameters`, and returns their placeholders.
    pub fn bind_id<'a>(
        &self,
        borrower_id: Option<&'a str>,
        parameters: &mut Vec<(TextParameter<'a>, Type)>,
    ) -> Vec<String> {
        Vec::from_iter(self.parameter_types.iter().map(|use_type| {
            parameters.push((
                TextParameter(borrower_id),
                widen_type(use_type, borrower_id),
            ));
            format!("${}", parameters.len())
        }))
    }

    /// Returns a subquery that reads the uses of `$1` from the `VALUES` list `alias`, after its first column.
    pub fn build_lateral_subquery(&self, alias: &str) -> String {
        self.join_segments(|index| format!("({alias}.column{})", index + 2))
    }

    fn join_segments(&self, mut build_parameter: impl FnMut(usize) -> String) -> String {
        let mut text = self.segments[0].clone();
        for (index, segment) in self.segments[1..].iter().enumerate() {
            text += &build_parameter(index);
            text += segment;
        }
        // The line break ends a trailing comment.
        format!("({text}\n) AS positions")
    }
}

/// Splits `query` at each `$1` outside comments, strings and identifiers, and removes its final semicolon.
fn split_query(mut query: &str) -> Vec<String> {
    let (mut segments, mut segment_start, mut offset) = (Vec::new(), 0, 0);
    while let Some(token) = TOKEN.find_at(query, offset) {
        offset = token.end();
        let rest = &query[offset..];
        match token.as_str() {
            "$1" => {
                segments.push(query[segment_start..token.start()].to_owned());
                segment_start = offset;
            }
            ";" if is_empty_statement(rest) => {
                query = &query[..token.start()];
                break;
            }
            "/*" => offset += find_comment_end(rest),
            tag if tag.starts_with('$') && tag.ends_with('$') => {
                offset += rest.find(tag).map_or(rest.len(), |index| index + tag.len());
            }
            _ => {}
        }
    }
    segments.push(query[segment_start..].to_owned());
    segments
}

/// Returns `source` with a space for each comment.
pub fn remove_comments(mut source: &str) -> String {
    let mut text = String::new();
    while let Some(token) = TOKEN.find(source) {
        text += &source[..token.start()];
        source = &source[token.end()..];
        let length = match token.as_str() {
            "/*" => find_comment_end(source),
            tag if tag.starts_with('$') && tag.ends_with('$') => {
                source.find(tag).map_or(0, |index| index + tag.len())
            }
            _ => 0,
        };
        match token.as_str().starts_with(['-', '/']) {
            true => text.push(' '),
            false => text.extend([token.as_str(), &source[..length]]),
        }
        source = &source[length..];
    }
    text + source
}

/// Returns whether `text` has only whitespace, semicolons and comments.
fn is_empty_statement(mut text: &str) -> bool {
    loop {
        text = text.trim_start_matches(|c: char| c.is_whitespace() || c == ';');
        text = match text.split_at_checked(2) {
            Some(("--", rest)) => rest.trim_start_matches(|c| !matches!(c, '\n' | '\r')),
            Some(("/*", rest)) => &rest[find_comment_end(rest)..],
            _ => return text.is_empty(),
        };
    }
}

/// Returns the offset after the `*/` that closes a block comment. Comments can be nested.
fn find_comment_end(text: &str) -> usize {
    let (mut depth, mut offset) = (1, 0);
    while depth > 0 && offset < text.len() {
        (depth, offset) = match text.as_bytes()[offset..] {
            [b'/', b'*', ..] => (depth + 1, offset + 2),
            [b'*', b'/', ..] => (depth - 1, offset + 2),
            _ => (depth, offset + 1),
        };
    }
    offset
}

fn is_number_type(parameter_type: &Type) -> bool {
    [Type::INT2, Type::INT4, Type::INT8, Type::NUMERIC].contains(parameter_type)
}

/// A number that the column cannot hold is compared in a wider type.
fn widen_type(column_type: &Type, borrower_id: Option<&str>) -> Type {
    let number: i128 = borrower_id.and_then(|id| id.parse().ok()).unwrap_or(0);
    match *column_type {
        Type::INT2 | Type::INT4 | Type::INT8 if i64::try_from(number).is_err() => Type::NUMERIC,
        Type::INT2 if i16::try_from(number).is_err() => Type::INT8,
        Type::INT4 if i32::try_from(number).is_err() => Type::INT8,
        _ => column_type.clone(),
    }
}

/// Returns the type that the server infers for `$1`, if any. Compared with `text`, a
/// `char(n)` column cannot use its index, and a `citext` column is case-sensitive.
async fn infer_parameter_type(
    transaction: &Transaction,
    subquery: &str,
    declared_types: &[Type],
) -> Result<Option<Type>> {
    // For a column of an extension's type, the driver would prepare a named statement.
    let statement =
        format!("SELECT pg_typeof($1)::oid FROM (SELECT) AS one_row LEFT JOIN {subquery} ON false");
    let parameters = Vec::from_iter(
        declared_types
            .iter()
            .map(|declared| (TextParameter(None), declared.clone())),
    );
    let (savepoint, rows) = futures::join!(
        transaction.run_commands("SAVEPOINT inference"),
        transaction.run_statement(&statement, &parameters)
    );
    savepoint?;
    match rows {
        Ok(rows) => {
            let oid = (rows.first().context("the server returned no row")?).try_get(0)?;
            let build_type = || Type::new(String::new(), oid, Kind::Simple, String::new());
            Ok(Some(Type::from_oid(oid).unwrap_or_else(build_type)))
        }
        Err(QueryError::Server(error)) if INFERENCE_ERRORS.contains(error.code()) => {
            transaction.run_commands("ROLLBACK TO inference").await?;
            Ok(None)
        }
        Err(error) => Err(error.add_message()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_final_semicolon_is_removed() {
        for suffix in [";", ";;\n", "; -- it's $1", "; /* ü; */\n-- a\n;"] {
            assert_eq!(split_query(&format!("a=$1 ';'{suffix}")), ["a=", " ';'"]);
        }
        assert_eq!(split_query("a=$1; -- b\nOR c;"), ["a=", "; -- b\nOR c"]);
    }

    #[test]
    fn query_is_split_only_at_its_parameter() {
        for text in [
            "'$1'",
            "'it''s $1'",
            r"'\'",
            r"E'\' $1 '' \' $1'",
            r#""a'$1""#,
            "column$1",
            "$10",
            "$$'$1$$",
            "$tag$ $$ $1 $tag$",
            "-- it's $1\n",
            "/* it's /* ü */ $1 */",
        ] {
            let segments = split_query(&format!("a=$1 {text} b=$1::text"));
            assert_eq!(segments, ["a=", &format!(" {text} b="), "::text"]);
        }
    }
}
