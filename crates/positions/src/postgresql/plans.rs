//! The planner's estimates. They select among queries with equal results, and prove nothing about a relation.

use anyhow::Result;
use serde::Deserialize;

use super::{
    catalog::{Dependency, ObjectKind, check_collation_versions},
    connection::Connection,
    timing::READ_TIMEOUT,
};

/// Sorts and hash joins cost up to about 30 times as much as one scan of their tables.
const MAX_LINEAR_COST_RATIO: f64 = 50.0;
/// The default of `cpu_tuple_cost`, and as much for the row's share of a page.
const ROW_COST: f64 = 0.02;
/// Above the planner's estimate for a table that has never been analyzed, such as one row of settings.
const MAX_SMALL_TABLE_COST: f64 = 50.0;

/// A node of the output of `EXPLAIN`.
#[derive(Deserialize)]
pub struct Plan {
    #[serde(rename = "Total Cost")]
    pub total_cost: f64,
    #[serde(rename = "Plan Rows")]
    row_count: f64,
    #[serde(rename = "Relation Name")]
    relation_name: Option<String>,
    #[serde(rename = "Node Type")]
    node_type: String,
    #[serde(rename = "Parent Relationship", default)]
    parent_relationship: String,
    #[serde(rename = "Subplan Name", default)]
    subplan_name: String,
    #[serde(rename = "Filter", default)]
    filter: String,
    #[serde(rename = "Plans", default)]
    children: Vec<Plan>,
}

#[derive(Deserialize)]
struct Explanation {
    #[serde(rename = "Plan")]
    plan: Plan,
}

impl Plan {
    fn reads_table(&self) -> bool {
        self.relation_name.is_some() || self.children.iter().any(Self::reads_table)
    }

    /// Returns whether a table is read again for each row of a subquery's caller, or of a large table. A small,
    /// materialized one does not count. It uses no
    /// estimate of the rows that pass a condition, since that can be 5 for a whole book.
    fn repeats_scan(&self) -> bool {
        let has_large_outer = (self.children.iter()).any(|child| {
            child.parent_relationship == "Outer" && child.total_cost > MAX_SMALL_TABLE_COST
        });
        self.children.iter().any(|child| {
            let is_repeated = match &*child.parent_relationship {
                "SubPlan" => !(self.filter).contains(&format!("hashed {})", child.subplan_name)),
                "Inner" => {
                    self.node_type == "Nested Loop"
                        && (child.node_type != "Materialize"
                            || child.total_cost > MAX_SMALL_TABLE_COST)
                        && has_large_outer
                }
                _ => false,
            };
            (is_repeated && child.reads_table()) || child.repeats_scan()
        })
    }

    /// Returns the cost of running each scan once. That of a scan with a subquery includes every run of the subquery.
    fn sum_scan_costs(&self) -> f64 {
        let own_cost = match (&self.children[..], &self.relation_name) {
            ([], _) => self.total_cost,
            (_, Some(_)) => self.row_count * ROW_COST,
            (_, None) => 0.0,
        };
        own_cost + self.children.iter().map(Self::sum_scan_costs).sum::<f64>()
    }
}

/// Returns `None` if the plan is nested too deeply for the JSON parser.
pub async fn explain_query(connection: &Connection, query: &str) -> Result<Option<Plan>> {
    let row = (connection.query_row(&format!("EXPLAIN (FORMAT JSON) {query}"))).await?;
    let explanations = serde_json::from_str::<[Explanation; 1]>(row.get(0).unwrap_or_default());
    Ok(explanations.ok().map(|[explanation]| explanation.plan))
}

/// Makes the transaction run `query`, which reads `dependencies`, without indexes, since a damaged one returns
/// fewer rows without an error. Indexes stay on if a table would otherwise be scanned for each row of another.
pub async fn configure_scans(
    connection: &Connection,
    query: &str,
    dependencies: &[Dependency],
) -> Result<()> {
    let enable_indexes = async |is_enabled: bool| {
        let statements = ["indexscan", "indexonlyscan", "bitmapscan"]
            .map(|name| format!("SET LOCAL enable_{name} = {is_enabled};"));
        connection
            .run_statements(&statements.concat(), READ_TIMEOUT)
            .await
    };
    enable_indexes(false).await?;
    let plan = explain_query(connection, query).await?;
    let objects = Vec::from_iter(dependencies.iter().filter(|object| !object.is_copied));
    // A plan does not show the queries in a function.
    if plan.is_some_and(|plan| {
        plan.repeats_scan() || plan.total_cost > MAX_LINEAR_COST_RATIO * plan.sum_scan_costs()
    }) || (objects.iter())
        .any(|object| object.has_query || object.kind == ObjectKind::OpaqueFunction)
    {
        enable_indexes(true).await?;
        check_collation_versions(connection, &objects).await?;
    }
    Ok(())
}
