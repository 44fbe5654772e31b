//! The `UNION` branches of a relation. A loan is of the branch whose table supplies its `loan_id`, and of the first
//! such part of the relation that returns it.

use std::collections::BTreeMap;

use anyhow::Result;

use super::{
    catalog::{Dependency, ObjectKind, Relation},
    connection::Connection,
    definitions::Definitions,
    lineage::Lineage,
    relation_texts::{DOLLAR_QUOTE, read_relation_texts},
    union_operands::{Operand, UnionViews},
};

/// Each part's query has the text of all others, so the server's time to parse them is quadratic.
const MAX_PART_COUNT: usize = 32;
/// A part with fewer rows in the sample of its table gets a sample of its own, of this many rows.
pub const MIN_SAMPLE_ROW_COUNT: usize = 1000;

/// The rows of a table that supply `loan_id` by one expression.
pub struct Branch {
    /// With its schema, as in `expected_mean_cents_by_table`.
    pub table_name: String,
    pub expression: String,
    pub table_oid: u32,
    quoted_table_name: String,
    /// The operands of a `UNION` that share this branch, unless their text is unknown or they are too many.
    pub parts: Vec<Part>,
}

/// One of the operands that share a [`Branch`].
pub struct Part {
    /// The table's name, `#`, and the operand's position among those of that table, from 1. A sole part has the table's name.
    pub name: String,
    /// The relation without the rows of other operands.
    pub subquery: String,
}

impl Part {
    /// Returns a query for the IDs of [`MIN_SAMPLE_ROW_COUNT`] rows. The first in the table's order would be the oldest
    /// loans, whose mean can be far lower.
    pub fn format_resample_query(&self) -> String {
        format!(
            "SELECT source.loan_id::text FROM {} AS source ORDER BY hashtextextended(source.loan_id::text COLLATE \"C\", 0) LIMIT {MIN_SAMPLE_ROW_COUNT}",
            self.subquery
        )
    }
}

impl Branch {
    /// Returns no branch for a relation whose `loan_id` has a single origin. Needs a transaction.
    pub async fn list(
        connection: &Connection,
        definitions: &Definitions,
        dependencies: &[Dependency],
        relation: &Relation,
    ) -> Result<Vec<Self>> {
        let mut lineage = Lineage::new(definitions);
        let origin = lineage.add_loan_relation(relation.oid)?;
        let mut branches = BTreeMap::<_, (_, Vec<(usize, &[Operand])>)>::new();
        let mut operand_counts = BTreeMap::new();
        for term in origin.list_terms().filter(|_| origin.0.len() > 1) {
            let Some(table) = dependencies.iter().find(|object| {
                object.oid == lineage.table_oids[term.scan_index]
                    && matches!(object.kind, ObjectKind::Table | ObjectKind::LogicalReplica)
            }) else {
                continue;
            };
            let key = (table.to_string(), term.expression.clone());
            let (_, paths) = branches.entry(key).or_insert((table, Vec::new()));
            // Both sides of `EXCEPT` or `INTERSECT` have one path.
            if paths.iter().all(|path| path.1 != term.union_operands) {
                let count = operand_counts.entry(table.oid).or_default();
                *count += 1;
                paths.push((*count, &term.union_operands));
            }
        }
        let min_path_count = 1 + usize::from(origin.0.len() > MAX_PART_COUNT);
        let is_divided = |path_count| (min_path_count..=MAX_PART_COUNT).contains(&path_count);
        let mut views = Vec::new();
        if branches.values().any(|(_, paths)| is_divided(paths.len())) {
            let objects = (dependencies.iter())
                .filter(|object| object.kind == ObjectKind::View && !object.is_copied);
            views = read_relation_texts(connection, &Vec::from_iter(objects)).await?;
        }
        let views = UnionViews::new(definitions, views);
        let branches = (branches.into_iter()).map(|((table_name, expression), (table, paths))| {
            let build_part = |&(number, operands)| {
                Some(Part {
                    name: match paths.len() {
                        1 => table_name.clone(),
                        _ => format!("{table_name}#{number}"),
                    },
                    subquery: (views.format_branch(&relation.name, operands))
                        .filter(|text| !text.contains(DOLLAR_QUOTE))?,
                })
            };
            let parts = (paths.iter().filter(|_| is_divided(paths.len())))
                .map(build_part)
                .collect::<Option<_>>();
            Self {
                parts: parts.unwrap_or_default(),
                table_name,
                expression,
                table_oid: table.oid,
                quoted_table_name: table.quote_name(),
            }
        });
        Ok(branches.collect())
    }

    /// Returns a query for the IDs in a part of the table. `percentage` is an SQL expression.
    pub fn format_sample_query(&self, percentage: &str) -> String {
        format!(
            "SELECT ({})::text FROM {} TABLESAMPLE SYSTEM ({percentage}) REPEATABLE (0)",
            self.expression, self.quoted_table_name
        )
    }

    /// Returns a query for those IDs of [`Self::format_sample_query`] that `part` has. `id_type` is that of `loan_id`.
    pub fn format_part_query(&self, part: &Part, percentage: &str, id_type: &str) -> String {
        format!(
            "SELECT source.loan_id::text FROM {} AS source WHERE source.loan_id IN (SELECT id::{id_type} FROM ({}) AS sample (id))",
            part.subquery,
            self.format_sample_query(percentage)
        )
    }
}
