//! The `UNION` branches of a relation. A loan is of the branch whose table supplies its `loan_id`, and of the first
//! such part of the relation that returns it. A `UNION` that supplies the balance divides a branch into parts too.

use std::collections::BTreeMap;

use anyhow::Result;

use super::{
    amount_operands::list_column_paths,
    catalog::{Dependency, ObjectKind, Relation},
    connection::Connection,
    definitions::Definitions,
    lineage::Lineage,
    relation_texts::{DOLLAR_QUOTE, read_relation_texts},
    union_operands::{Operand, UnionViews},
};

const BALANCE_COLUMNS: [&str; 2] = ["balance_cents", "balance_dollars"];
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
    /// It supplies every `loan_id`, so its mean is the book's.
    pub is_whole_relation: bool,
}

/// One of the operands that share a [`Branch`].
pub struct Part {
    /// The table's name, `#`, and the operand's position among those of that table, from 1. A sole part has the table's name.
    pub name: String,
    /// Starts each query. The planner would not join a subquery with a `WITH` clause by its indexes.
    pub with_clause: String,
    /// The relation without the rows of other operands.
    pub relation: String,
}

impl Part {
    /// Returns a query for the IDs of [`MIN_SAMPLE_ROW_COUNT`] rows. The first in the table's order would be the oldest
    /// loans, whose mean can be far lower.
    pub fn format_resample_query(&self) -> String {
        format!(
            "{} SELECT source.loan_id::text FROM {} AS source ORDER BY hashtextextended(source.loan_id::text COLLATE \"C\", 0) LIMIT {MIN_SAMPLE_ROW_COUNT}",
            self.with_clause, self.relation
        )
    }
}

impl Branch {
    /// Returns no branch for a relation whose `loan_id` and balance have a single origin. Needs a transaction.
    pub async fn list(
        connection: &Connection,
        definitions: &Definitions,
        dependencies: &[Dependency],
        relation: &Relation,
    ) -> Result<Vec<Self>> {
        let mut lineage = Lineage::new(definitions);
        let origin = lineage.add_loan_relation(relation.oid)?;
        // A virtual column of a table is not listed.
        let balance = (definitions.columns.iter()).find(|column| {
            column.relation_oid == relation.oid && BALANCE_COLUMNS.contains(&&*column.name)
        });
        let (balance_name, mut balance_paths) = match balance {
            Some(column) => (
                &*column.name,
                list_column_paths(definitions, relation.oid, column.number)?,
            ),
            None => Default::default(),
        };
        let is_whole_relation = origin.0.len() == 1;
        if is_whole_relation && balance_paths.len() <= 1 {
            return Ok(Vec::new());
        }
        let objects = (dependencies.iter())
            .filter(|object| object.kind == ObjectKind::View && !object.is_copied);
        let views = read_relation_texts(connection, &Vec::from_iter(objects)).await?;
        let views = UnionViews::new(definitions, views);
        let format_branch = |operands: &[Operand]| {
            (views.format_branch(&relation.name, operands))
                .filter(|texts| !texts.concat().contains(DOLLAR_QUOTE))
        };
        if balance_paths.len() > MAX_PART_COUNT
            || balance_paths
                .iter()
                .any(|path| format_branch(path).is_none())
        {
            balance_paths.clear();
        }
        // Each path has its number, its operands, and whether it is that of the balance.
        let mut branches = BTreeMap::<_, (_, Vec<(usize, &[Operand], bool)>)>::new();
        let mut operand_counts = BTreeMap::new();
        for term in origin.list_terms() {
            let Some(table) = dependencies.iter().find(|object| {
                object.oid == lineage.table_oids[term.scan_index]
                    && matches!(object.kind, ObjectKind::Table | ObjectKind::LogicalReplica)
            }) else {
                continue;
            };
            let key = (table.to_string(), term.expression.clone());
            let (_, paths) = branches.entry(key).or_insert((table, Vec::new()));
            let mut term_paths =
                Vec::from_iter(balance_paths.iter().filter(|path| {
                    (term.union_operands.iter()).all(|operand| path.contains(operand))
                }));
            let is_joined = term_paths.len() > 1;
            if !is_joined {
                term_paths = vec![&term.union_operands];
            }
            for operands in term_paths {
                // Both sides of `EXCEPT` or `INTERSECT` have one path.
                if paths.iter().all(|path| path.1 != operands) {
                    let count = operand_counts.entry(table.oid).or_default();
                    *count += 1;
                    paths.push((*count, operands, is_joined));
                }
            }
        }
        branches.retain(|_, (_, paths)| !is_whole_relation || paths.len() > 1);
        let min_path_count = 1 + usize::from(origin.0.len() > MAX_PART_COUNT);
        let is_divided = |path_count| (min_path_count..=MAX_PART_COUNT).contains(&path_count);
        let branches = (branches.into_iter()).map(|((table_name, expression), (table, paths))| {
            let build_part = |&(number, operands, is_joined)| {
                let [with_clause, name] = format_branch(operands)?;
                Some(Part {
                    name: match paths.len() {
                        1 => table_name.clone(),
                        _ => format!("{table_name}#{number}"),
                    },
                    // An outer join keeps the loans of the other operands, without a balance.
                    relation: match is_joined {
                        true => format!(
                            "(SELECT loan_id FROM {name} AS part WHERE {balance_name}::numeric > 0)"
                        ),
                        false => name,
                    },
                    with_clause,
                })
            };
            let parts = (paths.iter().filter(|_| is_divided(paths.len())))
                .map(build_part)
                .collect::<Option<_>>();
            Self {
                parts: parts.unwrap_or_default(),
                is_whole_relation,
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
            "{} SELECT source.loan_id::text FROM {} AS source WHERE source.loan_id IN (SELECT id::{id_type} FROM ({}) AS sample (id))",
            part.with_clause,
            part.relation,
            self.format_sample_query(percentage)
        )
    }
}
