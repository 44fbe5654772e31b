//! Rewrites a view so that it reads only the rows that can alter one loan.
//!
//! No condition on `loan_id` reaches a subquery that groups by another column. By the invariant of [`super::keys`], a loan's
//! rows stay the same if each table has only the rows from which a key leads to it. So each joined table is replaced by
//! a `WITH` query of those rows, and each view by one of its own text.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use regex::{Captures, Regex};

use super::{
    catalog::{Dependency, FIRST_USER_OID, format_oids},
    connection::Connection,
    keys::{Key, format_row_filter},
    layout::Layout,
    timing::READ_TIMEOUT,
};

/// A string literal, or a name with its qualifiers.
const TOKEN_PATTERN: &str = r#"'[^']*'|(?:(?:"[^"]*")+|[\w$]+)(?:\.(?:(?:"[^"]*")+|[\w$]+))*"#;

/// The fields of a node that have the OIDs of its operators.
const OPERATOR_FIELDS: [&str; 3] = ["opno", "opnos", "eqop"];

/// Returns, for the relation and the control relation, a subquery that has the same rows
/// of the loan `changed.id`. Returns `None` if no table can be restricted, or if the views' text
/// can differ in meaning from the views. Needs a transaction.
pub async fn inline_views(
    connection: &Connection,
    layout: &Layout,
    tables: &[(&Dependency, BTreeSet<Key>)],
) -> Result<Option<[String; 2]>> {
    let filters = BTreeMap::from_iter(
        (tables.iter())
            .filter_map(|(table, keys)| Some((table.oid, format_row_filter(keys, "changed.id")?))),
    );
    // The text of a simple `CASE`, `IS DISTINCT FROM`, `NULLIF` or `USING` has no schema for its operator,
    // so it would resolve to one of pg_catalog.
    let operator_oids = layout.definitions.list_oids(&OPERATOR_FIELDS);
    if filters.is_empty() || operator_oids.last() >= Some(&FIRST_USER_OID) {
        return Ok(None);
    }
    // With this search_path, the server writes each name with its schema.
    let [oids, _] = format_oids(&layout.list_followed_objects());
    let statements = format!(
        "SAVEPOINT views; SET LOCAL search_path = pg_catalog, pg_temp;
         SELECT oid, oid::regclass, quote_ident(relname), pg_get_viewdef(oid) FROM pg_class WHERE oid = ANY ('{oids}') ORDER BY oid::regclass::text;
         ROLLBACK TO views"
    );
    let rows = connection.run_statements(&statements, READ_TIMEOUT).await?;
    let mut relations = Vec::new();
    for row in &rows {
        let [oid, qualified_name, name] = [0, 1, 2].map(|index| row.get(index).unwrap_or_default());
        relations.push((oid.parse::<u32>()?, qualified_name, name, row.get(3)));
    }
    // A `WITH` query ignores `ONLY`, and one in a view would hide one of the same name.
    let hidden_names = Vec::from_iter(
        (layout.definitions.list_nodes())
            .filter_map(|node| Some(node.get_field("ctename").ok()?.text.replace('\\', ""))),
    );
    let is_hidden = |oid: u32| {
        (layout.list_followed_objects().iter()).any(|object| {
            object.oid == oid && hidden_names.contains(&object.name.replace('\\', ""))
        })
    };
    if (relations.iter())
        .any(|&(oid, .., text)| is_hidden(oid) || text.is_some_and(|text| text.contains("ONLY ")))
    {
        return Ok(None);
    }
    relations.retain(|(oid, .., text)| text.is_some() || filters.contains_key(oid));
    let pattern = Regex::new(TOKEN_PATTERN).expect("the pattern is valid");
    let remove_schema = |token: &Captures| {
        let relation = relations
            .iter()
            .find(|(_, qualified_name, ..)| *qualified_name == &token[0]);
        relation
            .map_or(&token[0], |(_, _, name, _)| name)
            .to_owned()
    };
    let queries = relations.iter().map(|(oid, qualified_name, name, text)| {
        let query = match text {
            Some(text) => pattern
                .replace_all(text.trim_end_matches(';'), remove_schema)
                .into_owned(),
            None => format!(
                "SELECT * FROM {qualified_name} AS filtered WHERE {}",
                filters[oid]
            ),
        };
        format!("{name} AS NOT MATERIALIZED ({query})")
    });
    // With `RECURSIVE`, the queries can be in any order.
    let queries = Vec::from_iter(queries).join(", ");
    let format_subquery = |qualified_name: &String| {
        let name = pattern.replace(qualified_name, remove_schema);
        format!("(WITH RECURSIVE {queries} TABLE {name})")
    };
    Ok(Some(
        [&layout.relation.name, &layout.control_query.relation_name].map(format_subquery),
    ))
}
