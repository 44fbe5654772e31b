//! The `UNION` branches of a relation. A loan is of the branch whose table supplies its `loan_id`.

use std::collections::BTreeSet;

use anyhow::Result;

use super::{
    catalog::{Dependency, ObjectKind},
    definitions::Definitions,
    lineage::Lineage,
};

/// The rows of a table that supply `loan_id` by one expression.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Branch {
    /// With its schema, as in `expected_mean_cents_by_table`.
    pub table_name: String,
    pub expression: String,
    pub table_oid: u32,
    quoted_table_name: String,
}

impl Branch {
    /// Returns no branch for a relation whose `loan_id` has a single origin.
    pub fn list(
        definitions: &Definitions,
        dependencies: &[Dependency],
        relation_oid: u32,
    ) -> Result<Vec<Self>> {
        let mut lineage = Lineage::new(definitions);
        let origin = lineage.add_loan_relation(relation_oid)?;
        let branches = origin.list_terms().filter_map(|term| {
            let table = dependencies.iter().find(|object| {
                object.oid == lineage.table_oids[term.scan_index]
                    && matches!(object.kind, ObjectKind::Table | ObjectKind::LogicalReplica)
            })?;
            Some(Self {
                table_name: table.to_string(),
                expression: term.expression.clone(),
                table_oid: table.oid,
                quoted_table_name: table.quote_name(),
            })
        });
        Ok(Vec::from_iter(BTreeSet::from_iter(
            branches.filter(|_| origin.0.len() > 1),
        )))
    }

    /// Returns a query for the IDs in a part of the table. `percentage` is an SQL expression.
    pub fn format_sample_query(&self, percentage: &str) -> String {
        format!(
            "SELECT ({})::text FROM {} TABLESAMPLE SYSTEM ({percentage}) REPEATABLE (0)",
            self.expression, self.quoted_table_name
        )
    }
}
