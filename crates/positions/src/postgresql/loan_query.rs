//! The queries by which the installed `read_changes` reads the changed loans again, and the choice between them.

use anyhow::Result;

use super::{connection::Connection, layout::Layout, plans::explain_query, timing::READ_TIMEOUT};

/// Equal estimates favor [`ReadStrategy::EachLoan`], whose time does not grow with the book.
const MIN_COST_RATIO: f64 = 2.0;

/// Both return the same rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadStrategy {
    /// Only an `=` with one ID reaches a subquery that groups by `loan_id`.
    EachLoan,
    /// Runs a subquery that no condition on `loan_id` reaches once, instead of once for each loan.
    AllLoans,
}

impl ReadStrategy {
    /// Returns the strategy whose plan is cheaper. Needs a transaction.
    pub async fn select(connection: &Connection, layout: &Layout) -> Result<Self> {
        let statements = "SAVEPOINT strategy; SET LOCAL enable_seqscan = off";
        connection.run_statements(statements, READ_TIMEOUT).await?;
        let estimate_cost = async |strategy: Self| {
            // The planner assumes 10 elements, as for the parameter of a generic plan.
            let query = strategy.format_query(layout, "(SELECT NULL::text[])");
            anyhow::Ok(explain_query(connection, &query).await?.total_cost)
        };
        let ratio = estimate_cost(Self::EachLoan).await? / estimate_cost(Self::AllLoans).await?;
        (connection.run_statements("ROLLBACK TO strategy", READ_TIMEOUT)).await?;
        Ok(match ratio > MIN_COST_RATIO {
            true => Self::AllLoans,
            false => Self::EachLoan,
        })
    }

    /// Returns a query for the rows and the control totals of the loans in the text array `loan_ids`.
    /// Each ID is also the subject of a row, which has no cells if the loan has no row.
    pub fn format_query(self, layout: &Layout, loan_ids: &str) -> String {
        let (relation, columns) = (&layout.relation.name, &layout.columns);
        let format_cell = |cell: &String| format!("{}::text", cell.trim_end_matches("::text"));
        let cells = Vec::from_iter(columns.cells.iter().map(format_cell)).join(", ");
        let mut query = format!(
            "WITH changed (id) AS (SELECT unnest({loan_ids}::{}[])) ",
            columns.loan_id_type
        );
        query += &match self {
            Self::EachLoan => format!(
                "SELECT 'loan', changed.id::text, current_rows.* FROM changed LEFT JOIN LATERAL (SELECT {cells} FROM {relation} AS source WHERE source.loan_id = changed.id OFFSET 0) AS current_rows ON true"
            ),
            Self::AllLoans => format!(
                "SELECT 'loan', source.loan_id::text, {cells} FROM {relation} AS source WHERE source.loan_id IN (TABLE changed) UNION ALL SELECT 'loan', changed.id::text{} FROM changed",
                ", NULL".repeat(columns.cells.len())
            ),
        };
        if let Some(cells) = &layout.control_query.subtotal_cells {
            let control = &layout.control_query.relation_name;
            query += &match self {
                Self::EachLoan => format!(
                    " UNION ALL SELECT 'subtotal', NULL, {cells} FROM (SELECT DISTINCT changed.id FROM changed) AS changed, LATERAL (SELECT * FROM {control} AS control WHERE control.loan_id = changed.id OFFSET 0) AS source"
                ),
                Self::AllLoans => format!(
                    " UNION ALL SELECT 'subtotal', NULL, {cells} FROM {control} AS source WHERE source.loan_id IN (TABLE changed)"
                ),
            };
        }
        query
    }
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
