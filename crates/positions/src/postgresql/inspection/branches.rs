//! Checks that a probe confirms the unit and the IDs of each `UNION` branch.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use anyhow::{Result, ensure};
use bulwark_sealing::VALUE_COUNT;
use regex::Regex;

use super::{
    super::{
        probe::Probes,
        query::{PlanKind, ValidatedQuery, parse_rows},
        transaction::Transaction,
    },
    PlanNode, Relation, SUM_CALL, UNION,
    definitions::Definitions,
    fetch_plan, fetch_plans, list_columns,
    number_text::NumberTexts,
    split_comparisons,
};
use crate::Position;

/// Makes the planner filter each branch of a join's input, wherever an index allows it.
const NESTED_LOOP_SETTINGS: &str = "
    SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL enable_material = off;
    SET LOCAL enable_seqscan = off; SET LOCAL jit = off";

/// Only a bitmap scan shows whether any of its runs has found a row.
const BITMAP_SCAN_SETTINGS: &str = "SET LOCAL enable_indexscan = off; SET LOCAL enable_indexonlyscan = off; SET LOCAL enable_bitmapscan = on";

/// In the text of a query, the equivalent of `NOT IN` with a subquery.
static UNEQUAL_TO_ALL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)(?:<>|!=)\s*all[\s(]+(?:select|table|with|values)\b")
        .expect("the pattern is valid")
});

/// The `UNION` branches of a query, each by the tables and functions that it reads.
struct Branches<'a> {
    relations: &'a [Relation],
    /// The names of the current plan's subqueries that follow `<> ALL`.
    excluding_subplans: BTreeSet<&'a str>,
    /// Whether a probe's result has a row of the branch.
    is_probed: BTreeMap<BTreeSet<&'a str>, bool>,
}

/// How the rows of a plan's node relate to the result of the query.
#[derive(Clone, Copy)]
struct RowFlow<'a> {
    /// It is infinite in an expression's subquery, whose rows do not become rows of the result.
    /// Below a `SUM`, it counts the rows that the result adds up.
    result_row_count: f64,
    /// Whether the result would be empty without the node's rows.
    is_required: bool,
    /// Whether the result has a row of each enclosing branch.
    is_probed: bool,
    /// Whether each of the node's rows has debt, if they are rows of the result in the same order.
    debt_flags: Option<&'a [bool]>,
    /// How many of the result's rows without debt can come from the node.
    zero_row_count: f64,
}

impl<'a> Branches<'a> {
    /// Adds the branches of each `UNION` below `node` that returns rows.
    fn add_subtree(&mut self, node: &'a PlanNode, flow: RowFlow<'_>) {
        let children = Vec::from_iter(
            (node.list_included_children().into_iter())
                .filter(|child| !self.excluding_subplans.contains(&*child.subplan_name))
                .map(|child| (child, child.list_sources(self.relations))),
        );
        let is_sum_in_result = node.node_type == "Aggregate"
            && node.row_count <= flow.result_row_count
            && node.output.iter().any(|output| SUM_CALL.is_match(output));
        let inputs = node.plans.iter().filter(|child| child.is_input());
        let mut debt_flags = flow.debt_flags.filter(|flags| {
            matches!(
                &*node.node_type,
                "Limit" | "Result" | "Subquery Scan" | "Append"
            ) && node.row_count == flags.len() as f64
                && inputs.map(|input| input.row_count).sum::<f64>() == node.row_count
        });
        for (child, sources) in &children {
            let mut child_flow = flow;
            child_flow.debt_flags = (debt_flags.as_mut().filter(|_| child.is_input()))
                .and_then(|flags| flags.split_off(..child.row_count as usize));
            if let Some(flags) = child_flow.debt_flags {
                child_flow.zero_row_count =
                    flags.iter().filter(|has_debt| !**has_debt).count() as f64;
            }
            if is_sum_in_result {
                child_flow.zero_row_count = 0.0;
                child_flow.result_row_count = flow.result_row_count.max(child.row_count);
            }
            child_flow.is_required &= child.is_input()
                && child.parent_relationship != "Member"
                && matches!(
                    (&*node.operation, &*child.parent_relationship),
                    ("" | "Inner", _) | ("Left" | "Anti" | "Semi", "Outer")
                );
            if !(child.is_input() || child.is_with_query()) {
                child_flow.result_row_count = f64::INFINITY;
            }
            if child.parent_relationship == "Member" && (flow.is_required || node.row_count > 0.0) {
                let others = (children.iter())
                    .filter(|(other, other_sources)| other.is_input() && other_sources != sources)
                    .map(|(other, _)| other);
                // A join can discard all rows of this branch, if the others have enough for the result.
                let other_row_count: f64 = others.clone().map(|other| other.row_count).sum();
                let has_others = others.clone().next().is_some();
                let is_only_source = flow.is_required
                    && !child.is_empty()
                    && others.clone().all(|other| other.is_empty());
                let is_in_result = is_only_source
                    || (child.row_count > 0.0 && other_row_count < flow.result_row_count);
                let has_debt = match child_flow.debt_flags {
                    Some(flags) => flags.contains(&true),
                    // Any row without debt can be this branch's, unless another returns only those.
                    None => {
                        let others = others.filter(|other| !other.has_constant_output());
                        others.map(|other| other.row_count).sum::<f64>() + flow.zero_row_count
                            < flow.result_row_count
                    }
                };
                child_flow.is_probed &=
                    is_in_result && (is_only_source || has_debt || child.has_constant_output());
                // Partitions of one table are no branches.
                if has_others || child.row_count > 0.0 {
                    *self.is_probed.entry(sources.clone()).or_default() |=
                        child_flow.is_probed || sources.is_empty();
                }
            }
            self.add_subtree(child, child_flow);
        }
    }
}

/// Returns the names of the subqueries that follow `<> ALL`. Before PostgreSQL 17, a plan omits the
/// operator of such a condition, so each of those that lack one must have it in the query's text.
/// From that version on, this includes `NOT IN`.
fn list_excluding_subplans<'a>(plan: &'a PlanNode, definitions: &Definitions) -> BTreeSet<&'a str> {
    let nodes = plan.list_nodes();
    let conditions = nodes.iter().flat_map(|node| node.list_conditions());
    let (mut names, mut names_without_operator) = (BTreeSet::new(), BTreeSet::new());
    for comparison in conditions.flat_map(split_comparisons) {
        for node in nodes
            .iter()
            .filter(|node| node.is_referenced_in(comparison))
        {
            let operand = (comparison.split_once(" <> ALL "))
                .or_else(|| comparison.strip_prefix("ALL (")?.split_once(" <> "))
                .or_else(|| comparison.strip_prefix("NOT (ANY (")?.split_once(" = "));
            if operand.is_some_and(|(_, operand)| node.is_referenced_in(operand)) {
                names.insert(&*node.subplan_name);
            } else if comparison == node.subplan_name {
                names_without_operator.insert(&*node.subplan_name);
            }
        }
    }
    let operators =
        (definitions.list_sources()).flat_map(|source| UNEQUAL_TO_ALL.find_iter(source));
    if names_without_operator.len() == operators.count() {
        names.append(&mut names_without_operator);
    }
    names
}

/// Returns the branches of a `UNION` that returns rows for a probe, and whether a plan shows a row with
/// debt of each in its result. `debt_flags` has, for each probe, whether each row of its result has debt.
fn classify_branches(
    plans: &[PlanNode],
    debt_flags: &[Vec<bool>],
    relations: &[Relation],
    definitions: &Definitions,
) -> BTreeMap<String, bool> {
    let mut branches = Branches {
        relations,
        excluding_subplans: BTreeSet::new(),
        is_probed: BTreeMap::new(),
    };
    for (index, plan) in plans.iter().enumerate() {
        let flow = RowFlow {
            result_row_count: plan.row_count,
            is_required: true,
            is_probed: true,
            debt_flags: debt_flags.get(index).map(Vec::as_slice),
            zero_row_count: 0.0,
        };
        branches.excluding_subplans = list_excluding_subplans(plan, definitions);
        branches.add_subtree(plan, flow);
        // The planner can have removed all branches but one.
        if !(plan.list_nodes().iter()).any(|node| node.has_branches(relations)) {
            branches
                .is_probed
                .insert(plan.list_sources(relations), true);
        }
    }
    (branches.is_probed.into_iter())
        .map(|(sources, is_probed)| (Vec::from_iter(sources).join(", "), is_probed))
        .collect()
}

/// Returns the tables that a `UNION` branch below `node` reads, unless they only exclude rows.
fn list_branch_tables<'a>(
    node: &'a PlanNode,
    relations: &'a [Relation],
    excluding_subplans: &BTreeSet<&str>,
) -> BTreeSet<&'a str> {
    let mut tables = BTreeSet::new();
    for child in node.list_included_children() {
        if !excluding_subplans.contains(&*child.subplan_name) {
            tables.extend(list_branch_tables(child, relations, excluding_subplans));
        }
        if node.has_branches(relations) {
            tables.extend(child.list_sources(relations));
        }
    }
    tables
}

/// Returns the tables of the branches that the planner removes for every probe, as for `$1 LIKE '9%'`.
async fn list_removed_branches(
    transaction: &Transaction,
    query: &ValidatedQuery,
    borrower_id: &str,
    plans: &[PlanNode],
    relations: &[Relation],
    definitions: &Definitions,
) -> Result<Vec<String>> {
    // The transaction also has locks on system catalogs, and on the tables of `lag_query`.
    let sources = String::from_iter(definitions.list_sources()).to_lowercase();
    let tables =
        (relations.iter()).filter(|relation| sources.contains(&relation.name.to_lowercase()));
    let mut unplanned = BTreeSet::from_iter(tables.map(|relation| &*relation.root));
    for node in plans.iter().flat_map(PlanNode::list_nodes) {
        unplanned.remove(node.get_source(relations).unwrap_or_default());
    }
    // A generic plan locks every partition, so it is read only if it can have such a branch.
    if unplanned.is_empty()
        || !definitions
            .list_sources()
            .any(|source| UNION.is_match(source))
    {
        return Ok(Vec::new());
    }
    let plan = fetch_plan(transaction, query, borrower_id, PlanKind::Generic).await?;
    let tables = list_branch_tables(
        &plan,
        relations,
        &list_excluding_subplans(&plan, definitions),
    );
    Ok((tables.intersection(&unplanned))
        .map(|&name| name.to_owned())
        .collect())
}

/// Fails unless some probe has debt in each `UNION` branch. `plans` has the executed plan of each probe.
pub(super) async fn check_branches(
    transaction: &Transaction,
    query: &ValidatedQuery,
    probes: &Probes<'_>,
    plans: &[PlanNode],
    relations: &[Relation],
    definitions: &Definitions,
) -> Result<()> {
    let (ids, mut debt_flags) = (probes.list_ids(), Vec::new());
    if (plans.iter().flat_map(PlanNode::list_nodes)).any(|node| node.has_branches(relations)) {
        let ids = Vec::from_iter(ids.iter().copied().map(Some));
        for rows in query
            .fetch_rows(transaction, &Vec::from_iter(ids.chunks(1)))
            .await?
        {
            let has_debt = |loan: &Position| loan.get_amounts() != [0; VALUE_COUNT];
            debt_flags.push(Vec::from_iter(parse_rows(&rows)?.iter().map(has_debt)));
        }
    }
    let list_unprobed_branches = |plans: &[PlanNode]| {
        let branches = classify_branches(plans, &debt_flags, relations, definitions).into_iter();
        Vec::from_iter(branches.filter_map(|(name, is_probed)| (!is_probed).then_some(name)))
    };
    let mut names = list_unprobed_branches(plans);
    // The planner reads a small table whole, which must not decide whether a query is accepted.
    for settings in [NESTED_LOOP_SETTINGS, BITMAP_SCAN_SETTINGS] {
        if !names.is_empty() {
            transaction.run_commands(settings).await?;
            let plans = fetch_plans(transaction, query, probes, PlanKind::Executed).await?;
            // A join condition above an `Append` node shows only the first branch's expression.
            for (plan, borrower_id) in plans.iter().zip(&ids) {
                let number_texts = NumberTexts {
                    plan,
                    borrower_id,
                    relations,
                    definitions,
                };
                number_texts.check_joins()?;
            }
            names = list_unprobed_branches(&plans);
        }
    }
    // Below a join or a sort, row counts do not show which branch has the rows without debt.
    if !names.is_empty() && debt_flags.iter().any(|flags| flags.contains(&false)) {
        let plans = fetch_plans(transaction, query, probes, PlanKind::ExecutedForDebt).await?;
        let branches = classify_branches(&plans, &[], relations, definitions);
        names.retain(|name| branches.get(name) != Some(&true));
    }
    names.extend(
        list_removed_branches(transaction, query, ids[0], plans, relations, definitions).await?,
    );
    ensure!(
        names.is_empty(),
        "no probe has a row in the UNION branch that reads {}, or that row has no debt, or a join may discard it; add a probe whose only loan is there, and filter each branch by $1 or index its join column",
        names.join(", nor in the one that reads ")
    );
    Ok(())
}

impl PlanNode {
    /// Partitions of one table are no branches.
    fn has_branches(&self, relations: &[Relation]) -> bool {
        let members = (self.plans.iter()).filter(|child| child.parent_relationship == "Member");
        BTreeSet::from_iter(members.map(|member| member.list_sources(relations))).len() > 1
    }

    /// Returns whether no run has returned a row. The mean of several runs can be rounded to 0.
    fn is_empty(&self) -> bool {
        let has_read_nothing = |node: &&Self| {
            node.source_name.is_none()
                || node.loop_count == 0.0
                || (node.exact_block_count == Some(0) && node.lossy_block_count == 0)
        };
        self.row_count == 0.0
            && (self.loop_count <= 1.0 || self.list_nodes().iter().all(has_read_nothing))
    }

    /// Such a branch needs no probe with debt, as `SELECT 0, 0, 0 FROM customers` does not.
    fn has_constant_output(&self) -> bool {
        match &self.plans[..] {
            [input] if self.node_type == "Subquery Scan" => input.has_constant_output(),
            children => {
                list_columns(self.get_output()).is_empty()
                    && children.iter().all(Self::is_input)
                    && self.node_type != "Aggregate"
            }
        }
    }
}
