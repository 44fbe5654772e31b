//! Builds a subquery that has the views' own text, so that a part of it can be replaced.

use anyhow::Result;
use regex::{Captures, Regex};

use super::{
    catalog::{Dependency, format_oids},
    connection::Connection,
    timing::READ_TIMEOUT,
};

/// Delimits the bodies of the installed functions, which include such text.
pub const DOLLAR_QUOTE: &str = "$bulwark$";
/// A string literal, a parenthesis, or a name with its qualifiers.
pub const TOKEN_PATTERN: &str =
    r#"'[^']*'|[()]|(?:(?:"[^"]*")+|[\w$]+)(?:\.(?:(?:"[^"]*")+|[\w$]+))*"#;

#[derive(Clone)]
pub struct RelationText {
    pub oid: u32,
    pub qualified_name: String,
    pub name: String,
    /// `None` for a table.
    pub query: Option<String>,
}

/// Needs a transaction.
pub async fn read_relation_texts(
    connection: &Connection,
    objects: &[&Dependency],
) -> Result<Vec<RelationText>> {
    // With this search_path, the server writes each name with its schema.
    let [oids, _] = format_oids(objects);
    let statements = format!(
        "SAVEPOINT views; SET LOCAL search_path = pg_catalog, pg_temp;
         SELECT oid, oid::regclass, quote_ident(relname), pg_get_viewdef(oid) FROM pg_class WHERE oid = ANY ('{oids}') ORDER BY oid::regclass::text;
         ROLLBACK TO views"
    );
    let mut relations = Vec::new();
    for row in connection.run_statements(&statements, READ_TIMEOUT).await? {
        let [oid, qualified_name, name] = [0, 1, 2].map(|index| row.get(index).unwrap_or_default());
        relations.push(RelationText {
            oid: oid.parse()?,
            qualified_name: qualified_name.into(),
            name: name.into(),
            query: row.get(3).map(|text| text.trim_end_matches(';').into()),
        });
    }
    Ok(relations)
}

/// Returns a subquery for `qualified_name` in which a `WITH` query replaces each of `relations`: a view's `query`, or
/// the result of `format_table_query`.
pub fn format_subquery(
    relations: &[RelationText],
    qualified_name: &str,
    format_table_query: impl Fn(&RelationText) -> String,
) -> String {
    let [clause, name] = format_with_clause(relations, qualified_name, format_table_query);
    format!("({clause} TABLE {name})")
}

/// Returns the `WITH` clause of [`format_subquery`], and the name that `qualified_name` has under it.
pub fn format_with_clause(
    relations: &[RelationText],
    qualified_name: &str,
    format_table_query: impl Fn(&RelationText) -> String,
) -> [String; 2] {
    let pattern = Regex::new(TOKEN_PATTERN).expect("the pattern is valid");
    let remove_schema = |token: &Captures| {
        let relation = (relations.iter()).find(|relation| relation.qualified_name == token[0]);
        (relation.map_or(&token[0], |relation| &relation.name)).to_owned()
    };
    let queries = relations.iter().map(|relation| {
        let query = match &relation.query {
            Some(text) => pattern.replace_all(text, remove_schema).into_owned(),
            None => format_table_query(relation),
        };
        format!("{} AS NOT MATERIALIZED ({query})", relation.name)
    });
    // With `RECURSIVE`, the queries can be in any order.
    let queries = Vec::from_iter(queries).join(", ");
    let name = pattern.replace(qualified_name, remove_schema);
    [format!("WITH RECURSIVE {queries}"), name.into_owned()]
}
