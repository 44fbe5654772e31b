//! The queries by which the installed `read_changes` reads the changed loans again, and the choice among them.

use anyhow::Result;

use super::{
    connection::Connection, control::STORED_AS_OF, layout::Layout, plans::explain_query,
    timing::READ_TIMEOUT,
};

/// For `EXPLAIN`. The planner assumes 10 elements, as for the parameter of a generic plan.
pub const UNKNOWN_LOAN_IDS: &str = "(SELECT NULL::text[])";
/// Similar estimates favor [`ReadStrategy::EachLoan`], which is the simplest.
const MIN_COST_RATIO: f64 = 2.0;

/// All return the same rows. The value is the second argument of `read_changes`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadStrategy {
    /// Only an `=` with one ID reaches a subquery that groups by `loan_id`.
    EachLoan = 0,
    /// Runs a subquery that no condition on `loan_id` reaches once, instead of once for each loan.
    AllLoans = 1,
    /// Reads each loan through [`super::inlined_views`].
    Inlined = 2,
}

impl ReadStrategy {
    /// Returns the strategy whose plan is cheapest. `inlined_schema` is that of the change log, if that has
    /// the current text of the views. Needs a transaction.
    pub async fn select(
        connection: &Connection,
        layout: &Layout,
        inlined_schema: Option<&str>,
    ) -> Result<Self> {
        let statements = "SAVEPOINT strategy; SET LOCAL enable_seqscan = off";
        connection.run_statements(statements, READ_TIMEOUT).await?;
        let estimate_cost = async |query: String| {
            let plan = explain_query(connection, &query).await?;
            anyhow::Ok(plan.map(|plan| plan.total_cost))
        };
        // Without an estimate for `EachLoan`, no other strategy is known to be cheaper.
        let mut costs = vec![
            (
                (estimate_cost(format_query_for_each_loan(layout, UNKNOWN_LOAN_IDS, None)).await?)
                    .map_or(0.0, |cost| cost / MIN_COST_RATIO),
                Self::EachLoan,
            ),
            (
                (estimate_cost(format_query_for_all_loans(layout, UNKNOWN_LOAN_IDS)).await?)
                    .unwrap_or(f64::INFINITY),
                Self::AllLoans,
            ),
        ];
        if let Some(schema) = inlined_schema {
            let row = connection
                .query_row(&format!("SELECT {schema}.estimate_inlined_read()"))
                .await?;
            costs.extend(
                row.get(0)
                    .and_then(|cost| Some((cost.parse().ok()?, Self::Inlined))),
            );
        }
        (connection.run_statements("ROLLBACK TO strategy", READ_TIMEOUT)).await?;
        costs.sort_by(|first, second| first.0.total_cmp(&second.0));
        Ok(costs[0].1)
    }
}

/// Returns the subject of the control totals: a loan with their least stored `as_of`.
fn format_oldest_loan_id() -> String {
    format!("(array_agg(source.loan_id::text ORDER BY {STORED_AS_OF}))[1]")
}

fn format_cells(layout: &Layout) -> String {
    let format_cell = |cell: &String| format!("{}::text", cell.trim_end_matches("::text"));
    Vec::from_iter(layout.columns.cells.iter().map(format_cell)).join(", ")
}

/// Returns a `FROM` item that has each element of the text array `loan_ids` as `changed.id`.
pub fn format_ids(layout: &Layout, loan_ids: &str) -> String {
    format!(
        "unnest({loan_ids}::{}[]) AS changed (id)",
        layout.columns.loan_id_type
    )
}

/// Returns a query for the rows and the control totals of the loans in the text array `loan_ids`. Each ID is also the
/// subject of a row, which has no cells if the loan has no row. `subqueries` replace the relation and its control relation.
pub fn format_query_for_each_loan(
    layout: &Layout,
    loan_ids: &str,
    subqueries: Option<&[String; 2]>,
) -> String {
    let [relation, control] = subqueries.map_or(
        [&layout.relation.name, &layout.control_query.relation_name],
        <[_; 2]>::each_ref,
    );
    let ids = format_ids(layout, loan_ids);
    // Under a type such as citext, equal IDs can have different texts, and the book has each text.
    let mut query = format!(
        "SELECT 'loan', changed.id::text, current_rows.* FROM {ids} LEFT JOIN LATERAL (SELECT {} FROM {relation} AS source WHERE source.loan_id = changed.id OFFSET 0) AS current_rows ON true",
        format_cells(layout)
    );
    if let Some(cells) = &layout.control_query.subtotal_cells {
        query += &format!(
            " UNION ALL SELECT 'subtotal', {}, {cells} FROM (SELECT DISTINCT changed.id FROM {ids}) AS changed, LATERAL (SELECT * FROM {control} AS control WHERE control.loan_id = changed.id OFFSET 0) AS source",
            format_oldest_loan_id()
        );
    }
    query
}

/// Returns a query for the same loans and totals as [`format_query_for_each_loan`].
pub fn format_query_for_all_loans(layout: &Layout, loan_ids: &str) -> String {
    let ids = format_ids(layout, loan_ids);
    let condition = format!("source.loan_id IN (SELECT changed.id FROM {ids})");
    let mut query = format!(
        "SELECT 'loan', source.loan_id::text, {} FROM {} AS source WHERE {condition} UNION ALL SELECT 'loan', changed.id::text{} FROM {ids}",
        format_cells(layout),
        layout.relation.name,
        ", NULL".repeat(layout.columns.cells.len())
    );
    if let Some(cells) = &layout.control_query.subtotal_cells {
        let control = &layout.control_query.relation_name;
        query += &format!(
            " UNION ALL SELECT 'subtotal', {}, {cells} FROM {control} AS source WHERE {condition}",
            format_oldest_loan_id()
        );
    }
    query
}

/// Returns the SQL condition that the relation has, or its control relation counts, a row without a `loan_id`.
pub fn format_null_id_condition(layout: &Layout) -> String {
    let control = &layout.control_query;
    let mut condition = format!(
        "EXISTS (SELECT FROM {} AS source WHERE source.loan_id IS NULL)",
        layout.relation.name
    );
    if control.subtotal_cells.is_some() {
        condition += &format!(
            " OR EXISTS (SELECT FROM {} AS source WHERE source.loan_id IS NULL AND source.row_count <> 0)",
            control.relation_name
        );
    }
    condition
}
