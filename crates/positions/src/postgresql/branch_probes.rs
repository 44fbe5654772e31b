//! Finds out whether an operand of a `UNION` supplies an amount that the relation also has without that `UNION`, as under
//! `coalesce(serviced.balance, loans.last_balance)`. No branch's rows show that.
//!
//! Invariant: such an amount counts for an operand if it changes with that operand's numbers. They are altered together,
//! which keeps the relations between them. Several inputs of one amount are also altered alone, since their effects can
//! cancel.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bulwark_sealing::VALUE_COUNT;

use super::{
    amount_operands::{InputColumns, OperandInputs, Path},
    union_operands::Operand,
};

/// A lower number shows under `least`, and a higher one under `greatest`. Both keep a zero and the type.
const ALTERATIONS: [&str; 2] = ["({} / 2::smallint)", "({} + ({} / 100::smallint))"];

/// An altered key can give a scalar subquery several rows.
const JOINT_ERROR_CLASSES: [&str; 1] = ["21"];
/// One altered column can also give an invalid value, violate a domain, or fail a function's own check.
const SINGLE_ERROR_CLASSES: [&str; 4] = ["21", "22", "23", "P0"];

/// For each branch and each amount, the index of the branch that also has a probe's operand.
pub type Successors = Vec<[Option<u8>; VALUE_COUNT]>;

/// A read of the relation in which one operand has other numbers.
pub struct Probe {
    pub operand: Operand,
    /// The operand's select list, over the columns `c0`, `c1` and so on.
    pub cells: Vec<String>,
    /// The operands that all branches with `operand` have.
    pub kept_operands: BTreeSet<Operand>,
    /// The first of those branches.
    pub branch_index: usize,
    pub successors: Successors,
    /// The classes of SQLSTATE that its alteration can cause in a correct book. They end only this probe.
    pub expected_error_classes: &'static [&'static str],
}

/// `paths` has each branch, and for each amount whether it is one of its branches. An operand needs no probe unless a
/// branch without its `UNION` has an amount from a table.
pub fn list_probes(
    paths: &[(Path, [bool; VALUE_COUNT])],
    input_columns: &[InputColumns; VALUE_COUNT],
) -> Result<Vec<Probe>> {
    let kept = Vec::from_iter(paths.iter().map(|(path, _)| path.list_kept_operands()));
    let mut probes = Vec::new();
    let mut visited_operands = BTreeSet::new();
    for first_inputs in input_columns.iter().flatten() {
        let operand = first_inputs.operand;
        if !visited_operands.insert(operand) {
            continue;
        }
        let indexes =
            Vec::from_iter((0..paths.len()).filter(|&index| kept[index].contains(&operand)));
        let find_successors = |(index, (path, _)): (usize, &(Path, _))| {
            let has_fallback = path.count_omitted_unions() > 0
                && path.table_oid.is_some()
                && !kept[index].contains(&operand);
            std::array::from_fn(|amount_index| {
                (indexes.iter().filter(|_| has_fallback))
                    .filter(|&&other| {
                        paths[other].1[amount_index] && kept[index].is_subset(&kept[other])
                    })
                    .min_by_key(|&&other| kept[other].len())
                    .map(|&other| other as u8)
            })
        };
        let successors = Successors::from_iter(paths.iter().enumerate().map(find_successors));
        if successors.as_flattened().iter().all(Option::is_none) {
            continue;
        }
        let kept_operands = (indexes.iter()).fold(kept[indexes[0]].clone(), |common, &index| {
            &common & &kept[index]
        });
        let amount_inputs =
            (input_columns.iter().flatten()).filter(|inputs| inputs.operand == operand);
        let column_groups = list_column_groups(&Vec::from_iter(amount_inputs))?;
        for (group_index, column_indexes) in column_groups.iter().enumerate() {
            for alteration in ALTERATIONS {
                let format_cell = |index| {
                    let is_altered = column_indexes.contains(&index);
                    if is_altered { alteration } else { "{}" }.replace("{}", &format!("c{index}"))
                };
                probes.push(Probe {
                    operand,
                    cells: (0..first_inputs.column_count).map(format_cell).collect(),
                    kept_operands: kept_operands.clone(),
                    branch_index: indexes[0],
                    successors: successors.clone(),
                    expected_error_classes: match group_index {
                        0 => &JOINT_ERROR_CLASSES,
                        _ => &SINGLE_ERROR_CLASSES,
                    },
                });
            }
        }
    }
    Ok(probes)
}

/// Returns the indexes of the columns that each probe of one operand alters, first all together. `amount_inputs` has those of each amount.
fn list_column_groups(amount_inputs: &[&OperandInputs]) -> Result<Vec<Vec<usize>>> {
    // A row includes its keys, and altering those would move it to another loan.
    ensure!(
        amount_inputs.iter().all(|inputs| !inputs.has_whole_row),
        "an amount is computed from a table and from a whole row of a UNION, expected named columns"
    );
    let indexes = BTreeSet::from_iter(
        amount_inputs
            .iter()
            .flat_map(|inputs| inputs.column_indexes.iter().copied()),
    );
    let has_single_inputs = amount_inputs
        .iter()
        .all(|inputs| inputs.column_indexes.len() == 1);
    let mut groups = vec![Vec::from_iter(indexes.iter().copied())];
    if !has_single_inputs {
        groups.extend(indexes.into_iter().map(|index| vec![index]));
    }
    Ok(groups)
}
