//! Rewrites a view so that it reads only the rows that can alter one loan.
//!
//! No condition on `loan_id` reaches a subquery that groups by another column. By the invariant of [`super::keys`], a loan's
//! rows stay the same if each table has only the rows from which a key leads to it. So each joined table is replaced by
//! a `WITH` query of those rows, and each view by one of its own text.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

use super::{
    branches::Branch,
    catalog::{Dependency, FIRST_USER_OID},
    connection::Connection,
    keys::{Key, format_row_filter},
    layout::Layout,
    relation_texts::{RelationText, format_subquery, read_relation_texts},
};

/// The fields of a node that have the OIDs of its operators.
const OPERATOR_FIELDS: [&str; 3] = ["opno", "opnos", "eqop"];

/// Subqueries that have the same rows of the loan `changed.id` as their relations.
pub struct InlinedViews {
    /// For the relation and the control relation.
    pub relations: [String; 2],
    pub branches: Vec<String>,
}

/// Returns `None` if no table can be restricted, or if the views' text
/// can differ in meaning from the views. Needs a transaction.
pub async fn inline_views(
    connection: &Connection,
    layout: &Layout,
    tables: &[(&Dependency, BTreeSet<Key>)],
) -> Result<Option<InlinedViews>> {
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
    let mut relations = read_relation_texts(connection, &layout.list_followed_objects()).await?;
    // A `WITH` query ignores `ONLY`.
    if (relations
        .iter()
        .filter_map(|relation| relation.query.as_ref()))
    .any(|text| text.contains("ONLY "))
    {
        return Ok(None);
    }
    relations.retain(|relation| relation.query.is_some() || filters.contains_key(&relation.oid));
    let format_table_query = |table: &RelationText| {
        format!(
            "SELECT * FROM {} AS filtered WHERE {}",
            table.qualified_name, filters[&table.oid]
        )
    };
    let names = [&layout.relation.name, &layout.control_query.relation_name];
    let format_branch = |branch: &Branch| {
        let texts = relations.iter().map(|relation| {
            let view = branch.views.iter().find(|view| view.oid == relation.oid);
            view.unwrap_or(relation).clone()
        });
        format_subquery(&Vec::from_iter(texts), names[0], format_table_query)
    };
    Ok(Some(InlinedViews {
        relations: names.map(|name| format_subquery(&relations, name, format_table_query)),
        branches: layout.list_branches().iter().map(format_branch).collect(),
    }))
}
