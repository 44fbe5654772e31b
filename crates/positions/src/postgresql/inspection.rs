//! Finds what the probes' amounts cannot show, in the query's plans and in the relations that it locks.

mod branches;
mod definitions;
mod number_text;
mod reductions;

use std::{collections::BTreeSet, sync::LazyLock};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use regex::Regex;
use serde::{Deserialize, de::IgnoredAny};

pub use self::number_text::NumberAsText;
use self::{
    branches::check_branches, definitions::Definitions, number_text::NumberTexts,
    reductions::Reductions,
};
use super::{
    probe::Probes,
    query::{PlanKind, ValidatedQuery},
    transaction::Transaction,
};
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
            ) AS number_columns,
            ARRAY(
                SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = relation
                    AND atttypid IN (SELECT oid FROM pg_type WHERE typcategory = 'D')
            ) AS time_columns
        FROM tree JOIN pg_class ON pg_class.oid = relation
            JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE relkind IN ('r', 'p', 'm', 'f') ORDER BY relation, depth DESC
    ) AS relations";

/// A function's name, with or without quotes.
static FUNCTION_CALL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""([^"]+)"\(|([\w$]+)\("#).expect("the pattern is valid"));

static SUM_CALL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\bsum\(").expect("the pattern is valid"));

/// In the text of a query, a `UNION` and its `ALL`, if any.
static UNION: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)\bunion\b(\s+all\b)?").expect("the pattern is valid"));

/// A column in a plan's expression, and the constant that it must equal, if any.
static COLUMN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"(?x) ( (?:"[^"]*"|[\w--\d]\w*) \. (?:"[^"]*"|\w+) )
        (?: (?:\)::\w+)? \ =\  ('[^']*'|[0-9]+) )?"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// A constant of a string type in a plan's expression.
static TEXT_CONSTANT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"'((?:[^']|'')*)'::(?:text|citext|character|bpchar)").expect("the pattern is valid")
});

/// A quoted constant, a number, or a name with its qualifiers and the parenthesis of a call.
static EXPRESSION_TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern =
        r#"(?x) '(?:[^']|'')*' | (?:::|\w+Plan\ )? (?:"[^"]*"|[\w$]+) (?:\.(?:"[^"]*"|\w+))* \(?"#;
    Regex::new(pattern).expect("the pattern is valid")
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
    /// The same for dates and times.
    time_columns: BTreeSet<String>,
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
    alias: String,
    #[serde(rename = "Relation Name", alias = "Function Name", alias = "CTE Name")]
    source_name: Option<String>,
    /// The mean of all runs of this node, which is rounded.
    #[serde(rename = "Actual Rows")]
    row_count: f64,
    #[serde(rename = "Actual Loops")]
    loop_count: f64,
    /// The blocks that all runs of a bitmap scan have read.
    #[serde(rename = "Exact Heap Blocks")]
    exact_block_count: Option<u64>,
    #[serde(rename = "Lossy Heap Blocks")]
    lossy_block_count: u64,
    #[serde(rename = "Plan Rows")]
    estimated_row_count: f64,
    #[serde(rename = "Subplan Name")]
    subplan_name: String,
    #[serde(rename = "Function Call", alias = "Table Function Call")]
    function_call: String,
    output: Vec<String>,
    #[serde(rename = "Group Key")]
    group_key: Vec<String>,
    /// Replaces `group_key` for `ROLLUP`, `CUBE` and `GROUPING SETS`.
    #[serde(rename = "Grouping Sets")]
    grouping_sets: Vec<IgnoredAny>,
    filter: String,
    #[serde(rename = "Join Filter")]
    join_filter: String,
    #[serde(rename = "Index Cond")]
    index_condition: String,
    #[serde(rename = "Hash Cond", alias = "Merge Cond", alias = "One-Time Filter")]
    other_condition: String,
    /// The statement that a foreign server runs.
    #[serde(rename = "Remote SQL")]
    remote_sql: String,
    /// Describes a join or an aggregate that a foreign server computes.
    #[serde(rename = "Relations")]
    remote_relations: String,
    plans: Vec<PlanNode>,
    /// Whether it scans a recursive `WITH` query that can remove equal rows.
    #[serde(skip)]
    scans_distinct_rows: bool,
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

    fn list_conditions(&self) -> impl Iterator<Item = &str> {
        [
            &self.filter,
            &self.join_filter,
            &self.index_condition,
            &self.other_condition,
        ]
        .into_iter()
        .map(String::as_str)
    }

    fn list_condition_functions(&self) -> impl Iterator<Item = &str> {
        self.list_conditions().flat_map(list_calls)
    }

    /// `alias` is quoted as in an expression.
    fn has_alias(&self, alias: &str) -> bool {
        self.alias == alias.trim_matches('"')
    }

    /// Returns whether this node can scan a partition of the table `alias`.
    fn has_parent_alias(&self, alias: &str) -> bool {
        let (base, alias) = (remove_alias_suffix(&self.alias), alias.trim_matches('"'));
        base == alias || base == remove_alias_suffix(alias)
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

    /// Sets `scans_distinct_rows` in each scan of the `WITH` queries `subplan_names`.
    fn mark_distinct_scans(&mut self, subplan_names: &[String]) {
        self.scans_distinct_rows = self.node_type == "CTE Scan"
            && (self.source_name.iter()).any(|name| subplan_names.contains(&format!("CTE {name}")));
        for child in &mut self.plans {
            child.mark_distinct_scans(subplan_names);
        }
    }

    /// Returns whether this node returns equal rows once. If `has_loan_id`, that excludes a group
    /// whose count can restore them, and a recursive query or grouping sets, whose keys are unknown.
    fn merges_rows(&self, has_loan_id: bool) -> bool {
        let is_total = |output: &String| {
            SUM_CALL.is_match(output) || (has_loan_id && output.contains("count("))
        };
        let is_grouped =
            !self.group_key.is_empty() || (!self.grouping_sets.is_empty() && !has_loan_id);
        self.node_type == "Unique"
            || matches!(&*self.operation, "Except" | "Intersect")
            || (self.scans_distinct_rows && !has_loan_id)
            || (is_grouped && !self.output.iter().any(is_total))
    }

    /// Returns the `UNION` branches among this node's inputs that have at least `min_column_count`
    /// columns where the first branch has constants. Above the `UNION`, a plan shows only the constants.
    /// A branch that hides only a column of IDs is omitted.
    fn list_hidden_branches(&self, min_column_count: usize, borrower_id: &str) -> Vec<&Self> {
        let id_constant = format!("'{borrower_id}'::");
        let is_id = |output: &str| {
            borrower_id != "0" && output.trim_start_matches('(').starts_with(&id_constant)
        };
        let is_constant = |output: &str| list_expression_columns(output).next().is_none();
        let mut branches = Vec::new();
        for input in self.plans.iter().filter(|node| node.is_input()) {
            let mut hidden_columns = (self.get_output().iter().zip(input.get_output()))
                .filter(|(shown, own)| is_constant(shown) && !is_constant(own));
            if input.parent_relationship == "Member"
                && hidden_columns.clone().count() >= min_column_count
                && !hidden_columns.all(|(shown, _)| is_id(shown))
            {
                branches.push(input);
            }
            branches.extend(input.list_hidden_branches(min_column_count, borrower_id));
        }
        branches
    }

    /// Returns whether this subtree can merge rows that have any of its output columns. Unless
    /// `has_merging_clause`, the planner has added each merge for a semi-join, whose result it preserves.
    fn merges_output(
        &self,
        id_columns: &BTreeSet<&str>,
        borrower_id: &str,
        has_merging_clause: bool,
    ) -> bool {
        let columns = list_columns(self.get_output());
        // Beside other amounts, one hidden column is a key, as in `id IN (SELECT $1 UNION ...)`.
        let min_column_count = if columns.is_empty() { 1 } else { 2 };
        self.merges_equal_loans(&columns, id_columns, false)
            || (has_merging_clause && self.merges_hidden_branch(min_column_count, borrower_id))
            || (self
                .list_hidden_branches(min_column_count, borrower_id)
                .iter())
            .any(|branch| branch.merges_output(id_columns, borrower_id, has_merging_clause))
    }

    fn merges_hidden_branch(&self, min_column_count: usize, borrower_id: &str) -> bool {
        (self.merges_rows(false)
            && !self
                .list_hidden_branches(min_column_count, borrower_id)
                .is_empty())
            || (self.plans.iter()).any(|node| {
                node.is_input() && node.merges_hidden_branch(min_column_count, borrower_id)
            })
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
        let count_outputs = |node: &Self| {
            (node.get_output().iter())
                .filter(|output| !id_columns.contains(output.as_str()))
                .count()
        };
        // A single output can be a loan's ID, from which functions compute the amounts.
        if self.merges_rows(has_loan_id)
            && (!has_loan_id || count_outputs(self) > 1)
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

    fn find_relation<'a>(&self, relations: &'a [Relation]) -> Option<&'a Relation> {
        let name = self.source_name.as_ref()?;
        (relations.iter()).find(|relation| relation.schema == self.schema && relation.name == *name)
    }

    /// Returns the node of this plan whose rows `scan` reads, if that scans a subquery or a `WITH` query.
    fn find_producer<'a>(&'a self, scan: &'a Self) -> Option<&'a Self> {
        match (&*scan.node_type, &scan.source_name) {
            ("Subquery Scan", _) => scan.plans.iter().find(|child| child.is_input()),
            ("CTE Scan", Some(name)) => (self.list_nodes().into_iter())
                .find(|node| node.subplan_name.strip_prefix("CTE ") == Some(name)),
            _ => None,
        }
    }

    /// Returns the scans of this plan that have the alias of `column`, or else read its partitions.
    fn list_column_scans(&self, column: &str) -> Vec<&Self> {
        let (mut nodes, alias) = (
            self.list_nodes(),
            column.split('.').next().unwrap_or(column),
        );
        match nodes.iter().any(|node| node.has_alias(alias)) {
            true => nodes.retain(|node| node.has_alias(alias)),
            false => nodes.retain(|node| node.has_parent_alias(alias)),
        }
        nodes
    }

    /// Returns the tables to which `column` can belong, or all `relations` if this plan does not show them.
    fn list_column_relations<'a>(
        &self,
        column: &str,
        relations: &'a [Relation],
    ) -> Vec<&'a Relation> {
        let mut scans = self.list_column_scans(column);
        if let [scan] = scans[..]
            && let Some(producer) = self.find_producer(scan)
        {
            scans = (producer.list_nodes().into_iter())
                .flat_map(|node| list_columns(&node.output))
                .filter(|input| get_column_name(input) == get_column_name(column))
                .flat_map(|input| self.list_column_scans(input))
                .collect();
        }
        let tables = scans.iter().map(|scan| scan.find_relation(relations));
        (tables.collect::<Option<Vec<_>>>())
            .filter(|tables| !tables.is_empty())
            .unwrap_or_else(|| Vec::from_iter(relations))
    }

    /// Returns the table or function that this node scans. A partition counts as its table.
    fn get_source<'a>(&'a self, relations: &'a [Relation]) -> Option<&'a str> {
        let name = self.source_name.as_ref()?;
        let relation = self.find_relation(relations);
        Some(relation.map_or(name, |relation| &relation.root))
    }

    /// Returns the tables and functions that this subtree scans, apart from those in its expressions.
    fn list_sources<'a>(&'a self, relations: &'a [Relation]) -> BTreeSet<&'a str> {
        (self.plans.iter())
            .filter(|node| node.is_input())
            .flat_map(|node| node.list_sources(relations))
            .chain(self.get_source(relations))
            .collect()
    }
}

/// Returns whether a constant of `expression` is `borrower_id`. The query may have changed its
/// punctuation, prefix or leading zeros.
fn has_id_constant(expression: &str, borrower_id: &str) -> bool {
    let get_number = |text: &str| {
        let digits = text.replace(|c: char| !c.is_ascii_digit(), "");
        digits.trim_start_matches('0').to_owned()
    };
    let id_number = get_number(borrower_id);
    list_constants(expression).any(|constant| {
        constant == borrower_id || (!id_number.is_empty() && get_number(constant) == id_number)
    })
}

/// Returns the numbers of `expression`, and its other constants without their quotes.
fn list_constants(expression: &str) -> impl Iterator<Item = &str> {
    (EXPRESSION_TOKEN
        .find_iter(expression)
        .map(|token| token.as_str()))
    .filter(|token| token.starts_with(|c: char| c == '\'' || c.is_ascii_digit()))
    .map(|constant| constant.trim_matches('\''))
}

/// Returns the operands of the `AND` and `OR` operators of a plan's `condition`, without their parentheses.
fn split_comparisons(condition: &str) -> Vec<&str> {
    let (mut depth, mut quote, mut start, mut operands) = (0, None, 0, Vec::new());
    let mut is_enclosed = condition.starts_with('(');
    for (index, character) in condition.char_indices() {
        is_enclosed &= index == 0 || depth > 0;
        match (quote, character) {
            (Some(_), _) => quote = quote.filter(|&quote| quote != character),
            (None, '\'' | '"') => quote = Some(character),
            (None, '(') => depth += 1,
            (None, ')') => depth -= 1,
            (None, ' ') if depth == 0 && index >= start => {
                let is_next = |operator: &&str| condition[index..].starts_with(operator);
                if let Some(operator) = [" AND ", " OR "].into_iter().find(is_next) {
                    operands.push(&condition[start..index]);
                    start = index + operator.len();
                }
            }
            _ => {}
        }
    }
    match condition.strip_suffix(')').filter(|_| is_enclosed) {
        Some(text) => split_comparisons(&text[1..]),
        None if operands.is_empty() => vec![condition],
        None => (operands.into_iter().chain([&condition[start..]]))
            .flat_map(split_comparisons)
            .collect(),
    }
}

fn list_expression_columns(expression: &str) -> impl Iterator<Item = &str> {
    (EXPRESSION_TOKEN
        .find_iter(expression)
        .map(|token| token.as_str()))
    .filter(|token| {
        COLUMN
            .find(token)
            .is_some_and(|column| column.as_str() == *token)
    })
}

/// Removes the `_N` with which a plan makes an alias unique.
fn remove_alias_suffix(alias: &str) -> &str {
    (alias.rsplit_once('_'))
        .filter(|(_, suffix)| suffix.parse::<u32>().is_ok())
        .map_or(alias, |(base, _)| base)
}

fn get_column_name(column: &str) -> &str {
    column.split_once('.').map_or(column, |(_, name)| name)
}

fn list_calls(expression: &str) -> impl Iterator<Item = &str> {
    (FUNCTION_CALL.captures_iter(expression)).map(|captures| captures.extract::<1>().1[0])
}

fn list_columns(expressions: &[String]) -> BTreeSet<&str> {
    (expressions.iter())
        .flat_map(|text| list_expression_columns(text))
        .collect()
}

/// What lookups must know about an accepted query.
pub struct QueryProperties {
    pub reads_foreign_table: bool,
    pub number_as_text: NumberAsText,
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

async fn fetch_plan(
    transaction: &Transaction,
    query: &ValidatedQuery,
    borrower_id: &str,
    kind: PlanKind,
) -> Result<PlanNode> {
    let plan = query.fetch_plan(transaction, borrower_id, kind).await?;
    // A parser's error could quote a plan, which has the probe's ID.
    (PlanNode::deserialize(&plan[0]["Plan"]).ok()).context("cannot parse the output of EXPLAIN")
}

async fn fetch_plans(
    transaction: &Transaction,
    query: &ValidatedQuery,
    probes: &Probes<'_>,
    kind: PlanKind,
) -> Result<Vec<PlanNode>> {
    let mut requests = Vec::new();
    for borrower_id in probes.list_ids() {
        requests.push(fetch_plan(transaction, query, borrower_id, kind));
    }
    try_join_all(requests).await
}

/// Fails if `query` can miss debt although it finds that of the probes.
pub async fn inspect_query(
    transaction: &Transaction,
    query: &ValidatedQuery,
    probes: &Probes<'_>,
    config: &PostgresqlConfig,
) -> Result<QueryProperties> {
    let mut plans = fetch_plans(transaction, query, probes, PlanKind::Executed).await?;
    let row = transaction.query_row(RELATIONS_QUERY).await;
    let row = row.context("cannot list the tables of the query")?;
    let relations: Vec<Relation> = serde_json::from_str(row.get(0).unwrap_or("[]"))?;

    let definitions = Definitions::fetch(transaction, &config.query, &plans).await?;

    // A plan does not show whether a recursive `UNION` has `ALL`.
    if definitions.has_distinct_union() {
        for plan in &mut plans {
            let unions =
                (plan.list_nodes().into_iter()).filter(|node| node.node_type == "Recursive Union");
            let subplan_names = Vec::from_iter(unions.map(|node| node.subplan_name.clone()));
            plan.mark_distinct_scans(&subplan_names);
        }
    }

    let has_sum = (plans.iter().flat_map(PlanNode::list_nodes))
        .flat_map(|node| node.output.iter().chain([&node.filter]))
        .any(|expression| SUM_CALL.is_match(expression));
    ensure!(
        config.allow_sum_within_loan || !has_sum,
        "the query has a SUM, which lets a credit balance offset debt and skips NULL amounts; return one row for each loan, and if a SUM only adds up the entries of one loan, set allow_sum_within_loan = true"
    );
    let has_merging_clause = definitions.has_merging_clause();
    let mut number_as_text = NumberAsText::Absent;
    for (plan, borrower_id) in plans.iter().zip(probes.list_ids()) {
        let id_columns = plan.list_id_columns(borrower_id);
        let mut roots = plan.list_nodes();
        roots.retain(|node| node.is_with_query());
        roots.push(plan);
        let has_merge = roots
            .iter()
            .any(|root| root.merges_output(&id_columns, borrower_id, has_merging_clause));
        ensure!(
            !plan.merges_equal_loans(&list_columns(&plan.output), &id_columns, true),
            "the query counts two loans with equal amounts as one; remove its DISTINCT or GROUP BY and write UNION ALL, or add the loan's ID to their columns"
        );
        ensure!(
            config.allow_distinct_by_loan || !has_merge,
            "the query has a DISTINCT, a GROUP BY or a UNION, EXCEPT or INTERSECT without ALL, which can count two loans as one; remove it, or if its columns include the loan's ID, set allow_distinct_by_loan = true"
        );
        let (relations, definitions) = (&*relations, &definitions);
        let reductions = Reductions {
            plan,
            borrower_id,
            relations,
            definitions,
            config,
        };
        reductions.check_plan()?;
        let number_texts = NumberTexts {
            plan,
            borrower_id,
            relations,
            definitions,
        };
        number_as_text = number_as_text.max(number_texts.check_plan(transaction, query).await?);
    }
    check_branches(transaction, query, probes, &plans, &relations, &definitions).await?;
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
    let opaque_relation = relations.iter().find(|relation| relation.is_opaque);
    if !config.allow_opaque_sources
        && let Some(name) = (opaque_relation.map(|relation| &*relation.name))
            .or_else(|| definitions.find_opaque_function(&plans))
    {
        bail!(
            "{name} is a function or a foreign table, or a materialized view, whose query cannot be checked; read the tables directly or through a view, or set allow_opaque_sources = true if it is current, sums or merges no loans, has a probe in each UNION branch, and hides no rows"
        );
    }
    Ok(QueryProperties {
        reads_foreign_table: relations.iter().any(|relation| relation.is_foreign),
        number_as_text,
        parent_oids: Vec::from_iter(relations.iter().filter_map(|relation| relation.parent_oid)),
    })
}
