//! Checks the plan's nodes that are not known to pass on each row, such as those of `LIMIT` and `max()`.

use std::{collections::BTreeSet, sync::LazyLock};

use anyhow::{Result, bail, ensure};
use regex::Regex;

use super::{
    super::query::ROW_LIMIT, COLUMN, PlanNode, Relation, SUM_CALL, definitions::Definitions,
    get_column_name, has_id_constant, list_calls, list_expression_columns,
};
use crate::config::PostgresqlConfig;

/// The nodes that drop a row only by a condition, or because it equals another.
const ROW_PRESERVING_NODES: [&str; 32] = [
    "Append",
    "Bitmap Heap Scan",
    "Bitmap Index Scan",
    "BitmapAnd",
    "BitmapOr",
    "CTE Scan",
    "Function Scan",
    "Gather",
    "Gather Merge",
    "Group",
    "Hash",
    "Hash Join",
    "Incremental Sort",
    "Index Only Scan",
    "Index Scan",
    "Materialize",
    "Memoize",
    "Merge Append",
    "Merge Join",
    "Nested Loop",
    "ProjectSet",
    "Recursive Union",
    "Result",
    "Seq Scan",
    "SetOp",
    "Sort",
    "Subquery Scan",
    "Table Function Scan",
    "Tid Range Scan",
    "Tid Scan",
    "Values Scan",
    "WorkTable Scan",
];

/// The aggregates to which every row contributes. A `sum` needs `allow_sum_within_loan`.
const TOTAL_AGGREGATES: [&str; 5] = ["bool_and", "bool_or", "count", "every", "sum"];

static DISTINCT_ON: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)\bdistinct\s+on\b").expect("the pattern is valid"));

static REMOTE_LIMIT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\b(?:LIMIT|OFFSET|FETCH FIRST) ([^\s:]+)").expect("the pattern is valid")
});

/// How expressions refer to the result of a subquery.
static SUBPLAN_REFERENCE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\$[0-9]+|\w+Plan [0-9]+").expect("the pattern is valid"));

/// What a node can do to a borrower's loans.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Preserving,
    /// It keeps one of several rows, and the plan does not show whether they belong to one loan.
    Selecting,
    /// It keeps some of all the borrower's rows.
    Lossy,
}

/// The plan for one probe.
pub(super) struct Reductions<'a> {
    pub(super) plan: &'a PlanNode,
    pub(super) borrower_id: &'a str,
    pub(super) relations: &'a [Relation],
    pub(super) definitions: &'a Definitions,
    pub(super) config: &'a PostgresqlConfig,
}

impl<'a> Reductions<'a> {
    /// Fails if a node can drop or merge loans, unless `config` declares that it does not.
    pub(super) fn check_plan(&self) -> Result<()> {
        let effect = self.classify_subtree(self.plan, false)?;
        ensure!(
            effect != Effect::Lossy,
            "the query keeps only some of a borrower's rows, by LIMIT, OFFSET, TABLESAMPLE or an aggregate such as max(); remove that, and return one row for each loan"
        );
        ensure!(
            effect == Effect::Preserving || self.config.allow_distinct_by_loan,
            "the query selects rows by LIMIT, DISTINCT ON, a window function or an aggregate such as max(), which can drop a loan; remove that, or if it keeps a row of each loan, set allow_distinct_by_loan = true"
        );
        Ok(())
    }

    /// `is_in_condition` is whether an enclosing subquery only decides which rows are returned.
    fn classify_subtree(&self, node: &'a PlanNode, is_in_condition: bool) -> Result<Effect> {
        let is_in_condition = is_in_condition || self.is_condition_subquery(node);
        let mut effect = self.classify_node(node)?;
        if is_in_condition {
            effect = effect.min(Effect::Selecting);
        }
        for child in &node.plans {
            effect = effect.max(self.classify_subtree(child, is_in_condition)?);
        }
        Ok(effect)
    }

    fn classify_node(&self, node: &'a PlanNode) -> Result<Effect> {
        let has_remote_limit = || {
            (REMOTE_LIMIT.captures_iter(&node.remote_sql))
                .any(|captures| captures[1] != ROW_LIMIT.to_string())
        };
        let has_distinct_on =
            || (self.definitions.list_sources()).any(|source| DISTINCT_ON.is_match(source));
        Ok(match &*node.node_type {
            // The agent adds this one.
            "Limit" if std::ptr::eq(node, self.plan) => Effect::Preserving,
            "Limit" => self.classify_selection(node, Vec::from_iter(&node.output)),
            "Foreign Scan" if has_remote_limit() => {
                self.classify_selection(node, Vec::from_iter(&node.output))
            }
            "Foreign Scan" if !node.remote_relations.starts_with("Aggregate") => Effect::Preserving,
            "Aggregate" | "Foreign Scan" => self.classify_aggregate(node),
            "Sample Scan" => Effect::Lossy,
            "WindowAgg" => Effect::Selecting,
            "Unique" if has_distinct_on() => Effect::Selecting,
            "Unique" => Effect::Preserving,
            name if ROW_PRESERVING_NODES.contains(&name) || self.config.allow_opaque_sources => {
                Effect::Preserving
            }
            _ => bail!(
                "the query's plan has a node that cannot be checked, such as an extension's Custom Scan; set allow_opaque_sources = true if it sums, merges and hides no loans"
            ),
        })
    }

    fn classify_aggregate(&self, node: &'a PlanNode) -> Effect {
        let is_key = |output: &str| {
            let output = output.trim_matches(['(', ')']);
            (node.group_key.iter()).any(|key| key.trim_matches(['(', ')']) == output)
        };
        let mut values = Vec::from_iter(node.output.iter().chain([&node.filter]));
        let has_sum = values.iter().any(|value| SUM_CALL.is_match(value));
        values.retain(|value| {
            let is_selective =
                |name| self.definitions.is_aggregate(name) && !TOTAL_AGGREGATES.contains(&name);
            !is_key(value)
                && (list_calls(value).any(is_selective) || value.contains("sum(DISTINCT"))
        });
        // By `allow_sum_within_loan`, the rows of a sum's group belong to one loan.
        let is_within_loan = has_sum && self.has_loan_key(node);
        match values.is_empty() || is_within_loan {
            true => Effect::Preserving,
            false => self.classify_selection(node, values),
        }
    }

    /// `node` returns the expressions `values` for only some of its input's rows.
    fn classify_selection(&self, node: &'a PlanNode, values: Vec<&'a String>) -> Effect {
        let columns = Vec::from_iter(
            values
                .iter()
                .flat_map(|value| list_expression_columns(value)),
        );
        let has_only = |predicate: &dyn Fn(&str) -> bool| {
            !columns.is_empty() && columns.iter().all(|column| predicate(column))
        };
        let has_only_times = has_only(&|column| {
            let relations = self.plan.list_column_relations(column, self.relations);
            (relations.iter())
                .any(|relation| relation.time_columns.contains(get_column_name(column)))
        });
        let has_loan_key = self.has_loan_key(node);
        let is_single_row =
            node.group_key.is_empty() && node.estimated_row_count.max(node.row_count) <= 1.0;
        // These are the ID itself, one value for all borrowers, and the time of each loan's latest row.
        if has_only(&|column| self.is_id_column(column))
            || (is_single_row && !self.depends_on_borrower(node))
            || (has_only_times && has_loan_key)
        {
            Effect::Preserving
        } else if has_only_times || has_loan_key {
            Effect::Selecting
        } else {
            Effect::Lossy
        }
    }

    /// Returns whether `node` is grouped by, or runs for each value of, a column other than the borrower's.
    fn has_loan_key(&self, node: &'a PlanNode) -> bool {
        let keys = (node.group_key.iter()).flat_map(|key| list_expression_columns(key));
        (keys.chain(list_outer_columns(node))).any(|column| !self.is_id_column(column))
            || node.remote_sql.contains(" GROUP BY ")
            || SUBPLAN_REFERENCE.is_match(&node.remote_sql)
    }

    /// Returns whether the plan compares `column` with the ID, under any alias of its table.
    fn is_id_column(&self, column: &str) -> bool {
        let nodes = self.plan.list_nodes();
        let resolve_column = |column: &str| {
            let (alias, name) = column.split_once('.')?;
            let scan = (nodes.iter().find(|node| node.has_alias(alias)))
                .or_else(|| nodes.iter().find(|node| node.has_parent_alias(alias)));
            let table = scan.and_then(|scan| scan.get_source(self.relations));
            Some((table.unwrap_or(alias).to_owned(), name.to_owned()))
        };
        let resolved = resolve_column(column);
        (nodes.iter().flat_map(|node| node.list_conditions()))
            .flat_map(|condition| COLUMN.captures_iter(condition))
            .any(|captures| {
                (captures.get(2))
                    .is_some_and(|value| has_id_constant(value.as_str(), self.borrower_id))
                    && resolve_column(&captures[1]) == resolved
            })
    }

    fn depends_on_borrower(&self, node: &'a PlanNode) -> bool {
        let (mut pending, mut visited) = (vec![node], BTreeSet::new());
        while let Some(root) = pending.pop() {
            if !list_outer_columns(root).is_empty() || SUBPLAN_REFERENCE.is_match(&root.remote_sql)
            {
                return true;
            }
            for node in root.list_nodes() {
                let outputs = node.output.iter().chain([&node.function_call]);
                let texts =
                    Vec::from_iter(node.list_conditions().chain(outputs.map(String::as_str)));
                if (texts.iter().chain([&&*node.remote_sql])).any(|text| {
                    has_id_constant(text, self.borrower_id)
                        || self.definitions.has_computed_constant(text)
                }) {
                    return true;
                }
                let is_read = |other: &&PlanNode| {
                    (other.subplan_name.strip_prefix("CTE "))
                        .is_some_and(|name| node.source_name.as_deref() == Some(name))
                        || (other.parent_relationship == "InitPlan"
                            && texts.iter().any(|text| other.is_referenced_in(text)))
                };
                let subplans = self.plan.list_nodes().into_iter().filter(is_read);
                pending.extend(subplans.filter(|other| visited.insert(&other.subplan_name)));
            }
        }
        false
    }

    fn is_condition_subquery(&self, node: &PlanNode) -> bool {
        let mut outputs = (self.plan.list_nodes().into_iter())
            .flat_map(|other| other.output.iter().chain([&other.function_call]));
        !node.is_input()
            && !node.is_with_query()
            && !outputs.any(|output| node.is_referenced_in(output))
    }
}

impl PlanNode {
    /// Returns whether `expression` uses the result of this subquery.
    pub(super) fn is_referenced_in(&self, expression: &str) -> bool {
        SUBPLAN_REFERENCE.find_iter(expression).any(|reference| {
            (SUBPLAN_REFERENCE.find_iter(&self.subplan_name))
                .any(|name| name.as_str() == reference.as_str())
        })
    }
}

/// Returns the columns in the conditions of `root`'s subtree that belong to an enclosing query.
fn list_outer_columns(root: &PlanNode) -> Vec<&str> {
    let nodes = root.list_nodes();
    let mut outer_columns = Vec::new();
    for node in &nodes {
        // Above the scans of partitions, their columns have the alias of the table.
        let is_inner = |alias: &str| {
            (nodes.iter()).any(|scan| {
                scan.has_alias(alias) || (node.alias.is_empty() && scan.has_parent_alias(alias))
            })
        };
        let columns = (node.list_conditions().chain([&*node.function_call]))
            .flat_map(list_expression_columns)
            .filter(|column| {
                !column
                    .split_once('.')
                    .is_some_and(|(alias, _)| is_inner(alias))
            });
        outer_columns.extend(columns);
    }
    outer_columns
}
