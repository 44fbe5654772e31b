//! Checks that a probe confirms the unit and the IDs of each `UNION` branch.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};

use super::{PlanNode, Relation, SUM_CALL};

/// The `UNION` branches of a query, each by the tables and functions that it reads.
struct Branches<'a> {
    relations: &'a [Relation],
    /// Whether a probe's result has a row of the branch.
    is_probed: BTreeMap<BTreeSet<&'a str>, bool>,
}

/// How the rows of a plan's node relate to the result of the query.
#[derive(Clone, Copy)]
struct RowFlow {
    /// It is infinite in an expression's subquery, whose rows do not become rows of the result.
    /// Below a `SUM`, it counts the rows that the result adds up.
    result_row_count: f64,
    /// Whether the result would be empty without the node's rows.
    is_required: bool,
    /// Whether the result has a row of each enclosing branch.
    is_probed: bool,
}

impl<'a> Branches<'a> {
    /// Adds the branches of each `UNION` below `node` that returns rows.
    fn add_subtree(&mut self, node: &'a PlanNode, flow: RowFlow) {
        let children = Vec::from_iter(
            (node.list_included_children().into_iter())
                .map(|child| (child, child.list_sources(self.relations))),
        );
        let is_sum_in_result = node.node_type == "Aggregate"
            && node.row_count <= flow.result_row_count
            && node.output.iter().any(|output| SUM_CALL.is_match(output));
        for (child, sources) in &children {
            let mut child_flow = flow;
            if is_sum_in_result {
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
                // A join can discard all rows of this branch, if the others have enough for the result.
                let other_row_count: f64 = (children.iter())
                    .filter(|(_, other_sources)| other_sources != sources)
                    .map(|(other, _)| other.row_count)
                    .sum();
                child_flow.is_probed &=
                    child.row_count > 0.0 && other_row_count < flow.result_row_count;
                // Partitions of one table are no branches.
                if children
                    .iter()
                    .any(|(_, other_sources)| other_sources != sources)
                    || child.row_count > 0.0
                {
                    *self.is_probed.entry(sources.clone()).or_default() |=
                        child_flow.is_probed || sources.is_empty();
                }
            }
            self.add_subtree(child, child_flow);
        }
    }
}

/// Fails if a `UNION` returns rows for a probe, but no plan shows a row of one branch in its result.
pub(super) fn check_branches(plans: &[PlanNode], relations: &[Relation]) -> Result<()> {
    let mut branches = Branches {
        relations,
        is_probed: BTreeMap::new(),
    };
    for plan in plans {
        let flow = RowFlow {
            result_row_count: plan.row_count,
            is_required: true,
            is_probed: true,
        };
        branches.add_subtree(plan, flow);
    }
    branches.is_probed.retain(|_, is_probed| !*is_probed);
    let names = (branches.is_probed.into_keys()).map(|sources| Vec::from_iter(sources).join(", "));
    let names = Vec::from_iter(names);
    ensure!(
        names.is_empty(),
        "no probe has a row in the UNION branch that reads {}, or a join may discard it; add a probe whose only loan is there, and filter each branch by $1 or index its join column",
        names.join(", nor in the one that reads ")
    );
    Ok(())
}
