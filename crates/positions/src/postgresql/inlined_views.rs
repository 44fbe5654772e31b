//! Rewrites a view so that it reads only the rows that can alter one loan.
//!
//! No condition on `loan_id` reaches a subquery that groups by another column. By the invariant of [`super::keys`], a loan's
//! rows stay the same if each table has only the rows from which a key leads to it. So each joined table is replaced by
//! a `WITH` query of those rows, and each view by one of its own text.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

use super::{
    catalog::{Dependency, FIRST_USER_OID},
    connection::Connection,
    keys::{Key, format_row_filter},
    layout::Layout,
    relation_texts::{RelationText, format_subquery, read_relation_texts},
};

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
    let mut relations = read_relation_texts(connection, &layout.list_followed_objects()).await?;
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
    if relations.iter().any(|relation| {
        is_hidden(relation.oid)
            || (relation.query.as_ref()).is_some_and(|text| text.contains("ONLY "))
    }) {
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
    Ok(Some(names.map(|name| {
        format_subquery(&relations, name, format_table_query)
    })))
}
