//! Finds what the probes' amounts cannot show, in the query's plans and in the relations that it locks.

mod branches;

use std::{collections::BTreeSet, sync::LazyLock};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use regex::Regex;
use serde::Deserialize;
use tokio_postgres::types::Type;

use self::branches::check_branches;
use super::{probe::Probes, query::ValidatedQuery, transaction::Transaction};
use crate::config::PostgresqlConfig;

/// Lists the relations that this transaction has read, also in functions, and all of their partitions.
const RELATIONS_QUERY: &str = "
    WITH RECURSIVE tree AS (
        SELECT relation, relation AS root, 0 AS depth FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'relation'
        UNION ALL
        SELECT inhrelid, root, depth + 1 FROM pg_inherits JOIN tree ON inhparent = relation
    )
    SELECT json_agg(relations) FROM (
        SELECT DISTINCT ON (relation) nspname AS schema, relname AS name, root::regclass::text,
            relkind = 'f' AS is_foreign, relkind IN ('f', 'm') AS is_opaque,
            CASE WHEN relkind = 'p' OR relhassubclass THEN relation::bigint END AS parent_oid,
            relkind = 'm' OR relation IN (SELECT srrelid FROM pg_subscription_rel) AS is_copy,
            row_security_active(relation) AND EXISTS (
                SELECT FROM pg_proc, pg_options_to_table(proconfig)
                WHERE CASE option_name WHEN 'row_security' THEN option_value::bool END
            ) AS can_hide_rows,
            ARRAY(
                SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = relation
                    AND atttypid IN (SELECT unnest(ARRAY[pg_type.oid, typarray]) FROM pg_type WHERE typcategory = 'N')
            ) AS number_columns
        FROM tree JOIN pg_class ON pg_class.oid = relation
            JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE relkind IN ('r', 'p', 'm', 'f') ORDER BY relation, depth DESC
    ) AS relations";

/// Lists those of the functions `$1` that can read the bank's tables, and those of `$1` and `$2` whose
/// source names one of the locked tables `$3`. The server does not enforce `IMMUTABLE`.
const FUNCTIONS_QUERY: &str = "
    SELECT proname::text FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
    WHERE proname = ANY($1 || $2) AND pronamespace <> 'pg_catalog'::regnamespace AND (
        proname = ANY($1) AND (proretset OR (provolatile <> 'i' AND lanname NOT IN ('c', 'internal')))
        OR regexp_split_to_array(lower(prosrc), '[^[:alnum:]_]+') && lower($3::text)::text[]
    )";

/// Makes the planner filter each branch of a join's input, wherever an index allows it.
const NESTED_LOOP_SETTINGS: &str = "
    SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL enable_material = off;
    SET LOCAL enable_seqscan = off; SET LOCAL jit = off";

/// A function's name, with or without quotes.
static FUNCTION_CALL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""([^"]+)"\(|([\w$]+)\("#).expect("the pattern is valid"));

static SUM_CALL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\bsum\(").expect("the pattern is valid"));

/// A column in a plan's expression, and the constant that it must equal, if any.
static COLUMN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"(?x) ( (?:"[^"]*"|[\w--\d]\w*) \. (?:"[^"]*"|\w+) )
        (?: (?:\)::\w+)? \ =\  ('[^']*'|[0-9]+) )?"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// A constant of a string type in a plan's expression.
static TEXT_CONSTANT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"'([^']*)'::(?:text|citext|character|bpchar)").expect("the pattern is valid")
});

/// The name of a column that a plan's expression casts to a string type.
static TEXT_CAST: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"\.("[^"]*"|\w+)\)::(?:text|character|bpchar)"#).expect("the pattern is valid")
});

#[derive(Deserialize)]
struct Relation {
    schema: String,
    name: String,
    /// The table of which this is a partition, or else its own name.
    root: String,
    is_foreign: bool,
    /// Whether a query that no plan shows gives its rows.
    is_opaque: bool,
    /// Its own OID, if it is partitioned or has child tables.
    parent_oid: Option<u32>,
    /// Whether it is a materialized view or the target of a subscription.
    is_copy: bool,
    /// Whether row security applies to it, and some function turns `row_security` on again.
    can_hide_rows: bool,
    /// The columns of a numeric type or an array of one, quoted as in a plan.
    number_columns: BTreeSet<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct PlanNode {
    #[serde(rename = "Node Type")]
    node_type: String,
    #[serde(rename = "Parent Relationship")]
    parent_relationship: String,
    /// The kind of a join or of a set operation.
    #[serde(rename = "Join Type", alias = "Command")]
    operation: String,
    schema: String,
    #[serde(rename = "Relation Name", alias = "Function Name", alias = "CTE Name")]
    source_name: Option<String>,
    /// The mean of all runs of this node, which is rounded.
    #[serde(rename = "Actual Rows")]
    row_count: f64,
    #[serde(rename = "Subplan Name")]
    subplan_name: String,
    #[serde(rename = "Function Call", alias = "Table Function Call")]
    function_call: String,
    output: Vec<String>,
    #[serde(rename = "Group Key")]
    group_key: Vec<String>,
    filter: String,
    #[serde(rename = "Join Filter")]
    join_filter: String,
    #[serde(rename = "Index Cond")]
    index_condition: String,
    #[serde(rename = "Hash Cond", alias = "Merge Cond", alias = "One-Time Filter")]
    other_condition: String,
    plans: Vec<PlanNode>,
}

impl PlanNode {
    /// Returns this node and its descendants.
    fn list_nodes(&self) -> Vec<&Self> {
        let descendants = self.plans.iter().flat_map(Self::list_nodes);
        [self].into_iter().chain(descendants).collect()
    }

    /// Returns the children, apart from those whose rows only exclude other rows.
    fn list_included_children(&self) -> Vec<&Self> {
        let excluding_side = match &*self.operation {
            "Anti" => Some("Inner"),
            "Right Anti" => Some("Outer"),
            // Both operands are members of one `Append` node.
            "Except" | "Except All" => {
                let is_operand = |node: &&Self| node.parent_relationship == "Member";
                return Vec::from_iter(self.list_nodes().into_iter().skip(1).find(is_operand));
            }
            _ => None,
        };
        (self.plans.iter())
            .filter(|node| Some(&*node.parent_relationship) != excluding_side)
            .filter(|node| !self.is_negated_subplan(node))
            .collect()
    }

    /// Returns whether `child` is the subquery of a `NOT IN` in this node's conditions.
    fn is_negated_subplan(&self, child: &Self) -> bool {
        let negation = format!("NOT ({})", child.subplan_name);
        [&self.filter, &self.join_filter]
            .iter()
            .any(|condition| condition.replace("hashed ", "").contains(&negation))
    }

    /// Returns the names of the functions whose results this node scans or outputs.
    fn list_functions(&self) -> impl Iterator<Item = &str> {
        let scanned = (self.source_name.as_deref()).filter(|_| self.node_type == "Function Scan");
        (self.output.iter().chain([&self.function_call]))
            .flat_map(|output| list_calls(output))
            .chain(scanned)
    }

    fn list_condition_functions(&self) -> impl Iterator<Item = &str> {
        [
            &self.filter,
            &self.join_filter,
            &self.index_condition,
            &self.other_condition,
        ]
        .into_iter()
        .flat_map(|condition| list_calls(condition))
    }

    fn is_with_query(&self) -> bool {
        self.subplan_name.starts_with("CTE ")
    }

    /// Returns the columns that this subtree compares with `borrower_id`.
    fn list_id_columns(&self, borrower_id: &str) -> BTreeSet<&str> {
        let is_id = |constant: &str| {
            constant.trim_matches('\'').trim_start_matches('0')
                == borrower_id.trim_start_matches('0')
        };
        (self.list_nodes().into_iter())
            .flat_map(|node| [&node.filter, &node.index_condition])
            .flat_map(|condition| COLUMN.captures_iter(condition))
            .filter_map(|captures| {
                is_id(captures.get(2)?.as_str()).then_some(captures.get(1)?.as_str())
            })
            .collect()
    }

    /// Returns the columns that this subtree casts to text in a condition that has `borrower_id`, or
    /// from which it computes a text to compare with it. The query may have removed the ID's punctuation or prefix.
    fn list_cast_columns(&self, borrower_id: &str) -> Vec<&str> {
        let get_digits = |text: &str| text.replace(|c: char| !c.is_ascii_digit(), "");
        let id_digits = get_digits(borrower_id);
        let has_id = |condition: &str| {
            TEXT_CONSTANT.captures_iter(condition).any(|captures| {
                &captures[1] == borrower_id
                    || (!id_digits.is_empty() && get_digits(&captures[1]) == id_digits)
            })
        };
        let conditions = (self.list_nodes().into_iter())
            .flat_map(|node| [&node.filter, &node.join_filter, &node.index_condition])
            .filter(|condition| has_id(condition));
        let operands = (conditions
            .clone()
            .flat_map(|condition| condition.split(" AND ")))
        .flat_map(|term| term.split(" OR "))
        .filter(|comparison| has_id(comparison))
        .flat_map(|comparison| COLUMN.captures_iter(comparison))
        .filter_map(|captures| Some(captures.get(1)?.as_str().split_once('.')?.1));
        (conditions.flat_map(|condition| TEXT_CAST.captures_iter(condition)))
            .map(|captures| captures.extract::<1>().1[0])
            .chain(operands)
            .collect()
    }

    /// Returns whether this subtree merges rows that have `amount_columns`. If `has_loan_id`, any
    /// further column but `id_columns` keeps loans apart.
    fn merges_equal_loans(
        &self,
        amount_columns: &BTreeSet<&str>,
        id_columns: &BTreeSet<&str>,
        has_loan_id: bool,
    ) -> bool {
        let columns = &(&list_columns(&self.output) | &list_columns(&self.group_key)) - id_columns;
        let is_merging = self.node_type == "Unique"
            || matches!(&*self.operation, "Except" | "Intersect")
            || (!self.group_key.is_empty()
                && !(self.output.iter())
                    .any(|output| SUM_CALL.is_match(output) || output.contains("count(")));
        let count_outputs = |node: &Self| {
            (node.get_output().iter())
                .filter(|output| !id_columns.contains(output.as_str()))
                .count()
        };
        // A single output is a loan's ID, from which functions can compute the amounts.
        if is_merging
            && count_outputs(self) > 1
            && !columns.is_disjoint(amount_columns)
            && (!has_loan_id || columns.is_subset(amount_columns))
        {
            return true;
        }
        // Below these nodes the columns have other names, so all or none count as amounts.
        let has_only_amounts = match (
            &*self.node_type,
            self.plans.iter().find(|node| node.is_input()),
        ) {
            ("Subquery Scan" | "Append" | "Merge Append", _) if !has_loan_id => {
                !list_columns(self.get_output()).is_disjoint(amount_columns)
            }
            ("Subquery Scan", Some(input)) => {
                count_outputs(input) <= columns.intersection(amount_columns).count()
            }
            ("Append", Some(input)) => {
                (&list_columns(input.get_output()) - id_columns).is_subset(amount_columns)
            }
            _ => false,
        };
        (self.plans.iter().filter(|node| node.is_input())).any(|input| match has_only_amounts {
            true => {
                input.merges_equal_loans(&list_columns(input.get_output()), id_columns, has_loan_id)
            }
            false => input.merges_equal_loans(amount_columns, id_columns, has_loan_id),
        })
    }

    /// An `Append` node has the output of its first member.
    fn get_output(&self) -> &[String] {
        match self.plans.iter().find(|node| node.is_input()) {
            Some(input) if self.output.is_empty() => input.get_output(),
            _ => &self.output,
        }
    }

    /// Returns whether the parent reads this node's rows, instead of running it in an expression.
    fn is_input(&self) -> bool {
        !matches!(&*self.parent_relationship, "SubPlan" | "InitPlan")
    }

    /// Returns the tables and functions that this subtree scans, apart from those in its expressions.
    /// A partition counts as its table.
    fn list_sources<'a>(&'a self, relations: &'a [Relation]) -> BTreeSet<&'a str> {
        let source = self.source_name.as_ref().map(|name| {
            let relation = (relations.iter())
                .find(|relation| relation.schema == self.schema && relation.name == *name);
            relation.map_or(name, |relation| &relation.root).as_str()
        });
        (self.plans.iter())
            .filter(|node| node.is_input())
            .flat_map(|node| node.list_sources(relations))
            .chain(source)
            .collect()
    }
}

fn list_calls(expression: &str) -> impl Iterator<Item = &str> {
    (FUNCTION_CALL.captures_iter(expression)).map(|captures| captures.extract::<1>().1[0])
}

fn list_columns(expressions: &[String]) -> BTreeSet<&str> {
    (expressions
        .iter()
        .flat_map(|text| COLUMN.captures_iter(text)))
    .filter_map(|captures| Some(captures.get(1)?.as_str()))
    .collect()
}

/// What lookups must know about an accepted query.
pub struct QueryProperties {
    pub reads_foreign_table: bool,
    /// Whether `$1` can be compared with the text of a number, which has no leading zeros.
    pub compares_number_as_text: bool,
    /// Of the tables that have partitions or child tables.
    parent_oids: Vec<u32>,
}

impl QueryProperties {
    /// Returns a text that changes whenever a partition is attached to one of the query's tables.
    /// Later statements of `transaction` are planned with the partitions that it describes.
    pub async fn fetch_partition_version(&self, transaction: &Transaction) -> Result<String> {
        if self.parent_oids.is_empty() {
            return Ok(String::new());
        }
        // A backend updates its cached partitions only when it takes a lock that it does not hold
        // yet, which the second statement does.
        let statements = format!(
            "SELECT concat(count(*), ' ', sum(xmin::text::bigint)) FROM pg_inherits \
             WHERE inhparent = ANY (ARRAY{:?}::oid[]); SELECT FROM pg_partitioned_table LIMIT 0",
            self.parent_oids
        );
        let row = transaction.query_row(&statements).await?;
        Ok(row.get(0).unwrap_or_default().to_owned())
    }
}

async fn fetch_plans(
    transaction: &Transaction,
    query: &ValidatedQuery,
    probes: &Probes<'_>,
) -> Result<Vec<PlanNode>> {
    let mut requests = Vec::new();
    for borrower_id in probes.list_ids() {
        requests.push(query.fetch_plan(transaction, borrower_id));
    }
    // A parser's error could quote a plan, which has the probe's ID.
    (try_join_all(requests).await?.iter())
        .map(|plan| PlanNode::deserialize(&plan[0]["Plan"]).ok())
        .collect::<Option<_>>()
        .context("cannot parse the output of EXPLAIN")
}

/// Returns the name of a relation or a function whose own query `plans` do not show.
async fn find_opaque_source(
    transaction: &Transaction,
    plans: &[PlanNode],
    relations: &[Relation],
) -> Result<Option<String>> {
    if let Some(relation) = relations.iter().find(|relation| relation.is_opaque) {
        return Ok(Some(relation.name.clone()));
    }
    let nodes = plans.iter().flat_map(PlanNode::list_nodes);
    let names = Vec::from_iter(nodes.clone().flat_map(PlanNode::list_functions));
    let condition_names = Vec::from_iter(nodes.flat_map(PlanNode::list_condition_functions));
    let table_names = Vec::from_iter(relations.iter().map(|relation| relation.name.as_str()));
    let parameters = [names, condition_names, table_names].map(|names| (names, Type::NAME_ARRAY));
    let rows = (transaction.run_statement(FUNCTIONS_QUERY, &parameters)).await;
    let rows = rows.context("cannot list the functions of the query")?;
    Ok(rows.first().map(|row| row.try_get(0)).transpose()?)
}

/// Fails if `query` can miss debt although it finds that of the probes.
pub async fn inspect_query(
    transaction: &Transaction,
    query: &ValidatedQuery,
    probes: &Probes<'_>,
    config: &PostgresqlConfig,
) -> Result<QueryProperties> {
    let plans = fetch_plans(transaction, query, probes).await?;
    let row = transaction.query_row(RELATIONS_QUERY).await;
    let row = row.context("cannot list the tables of the query")?;
    let relations: Vec<Relation> = serde_json::from_str(row.get(0).unwrap_or("[]"))?;

    let mut outputs = (plans.iter().flat_map(PlanNode::list_nodes)).flat_map(|node| &node.output);
    ensure!(
        config.allow_sum_within_loan || !outputs.any(|output| SUM_CALL.is_match(output)),
        "the query has a SUM, which lets a credit balance offset debt and skips NULL amounts; return one row for each loan, and if a SUM only adds up the entries of one loan, set allow_sum_within_loan = true"
    );
    for (plan, borrower_id) in plans.iter().zip(probes.list_ids()) {
        let id_columns = plan.list_id_columns(borrower_id);
        let mut roots = plan.list_nodes();
        roots.retain(|node| node.is_with_query());
        roots.push(plan);
        let has_merge = (roots.iter()).any(|root| {
            root.merges_equal_loans(&list_columns(root.get_output()), &id_columns, false)
        });
        ensure!(
            !plan.merges_equal_loans(&list_columns(&plan.output), &id_columns, true),
            "the query counts two loans with equal amounts as one; remove its DISTINCT or GROUP BY and write UNION ALL, or add the loan's ID to their columns"
        );
        ensure!(
            config.allow_distinct_by_loan || !has_merge,
            "the query has a DISTINCT, a GROUP BY or a UNION, EXCEPT or INTERSECT without ALL, which can count two loans as one; remove it, or if its columns include the loan's ID, set allow_distinct_by_loan = true"
        );
    }
    // The planner reads a small table whole, which must not decide whether a query is accepted.
    if check_branches(&plans, &relations).is_err() {
        transaction.run_commands(NESTED_LOOP_SETTINGS).await?;
        check_branches(&fetch_plans(transaction, query, probes).await?, &relations)?;
    }
    let planned = BTreeSet::from_iter(
        (plans.iter().flat_map(PlanNode::list_nodes))
            .flat_map(|node| node.list_sources(&relations)),
    );
    for relation in &relations {
        let name = relation.root.as_str();
        ensure!(
            !relation.is_copy || config.lag_query.is_some(),
            "{name} is a materialized view or a logical replica, which can be out of date; set lag_query to a query that returns its age in seconds"
        );
        // For a table in the plan, the server itself reports row security.
        ensure!(
            !relation.can_hide_rows || planned.contains(name),
            "a function reads {name}, which has row-level security, and a function has SET row_security = on; remove that clause, or give the role BYPASSRLS"
        );
    }
    if !config.allow_opaque_sources
        && let Some(name) = find_opaque_source(transaction, &plans, &relations).await?
    {
        bail!(
            "{name} is a function or a foreign table, or a materialized view, whose query cannot be checked; read the tables directly or through a view, or set allow_opaque_sources = true if it is current, sums or merges no loans, has a probe in each UNION branch, and hides no rows"
        );
    }
    Ok(QueryProperties {
        reads_foreign_table: relations.iter().any(|relation| relation.is_foreign),
        compares_number_as_text: (plans.iter().zip(probes.list_ids()))
            .flat_map(|(plan, borrower_id)| plan.list_cast_columns(borrower_id))
            .any(|name| (relations.iter()).any(|relation| relation.number_columns.contains(name))),
        parent_oids: Vec::from_iter(relations.iter().filter_map(|relation| relation.parent_oid)),
    })
}
