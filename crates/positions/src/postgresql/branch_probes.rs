//! Finds out whether an operand of a `UNION` supplies an amount that the relation also has without that `UNION`, as under
//! `coalesce(serviced.balance, loans.last_balance)`. No branch's rows show that.
//!
//! Invariant: such an amount counts for an operand if it changes with that operand's numbers.

use std::collections::BTreeSet;

use bulwark_sealing::VALUE_COUNT;

use super::{
    amount_operands::{InputColumns, Path},
    union_operands::Operand,
};

/// A lower number shows under `least`, and a higher one under `greatest`. Both keep a zero and the type.
const ALTERATIONS: [&str; 2] = ["({} / 2::smallint)", "({} + ({} / 100::smallint))"];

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
}

/// `paths` has each branch, and for each amount whether it is one of its branches. An operand needs no probe unless a
/// branch without its `UNION` has an amount from a table.
pub fn list_probes(
    paths: &[(Path, [bool; VALUE_COUNT])],
    input_columns: &InputColumns,
) -> Vec<Probe> {
    let kept = Vec::from_iter(paths.iter().map(|(path, _)| path.list_kept_operands()));
    let mut probes = Vec::new();
    for &(operand, ref columns) in input_columns {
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
        for alteration in ALTERATIONS {
            let format_cell = |(index, &is_input)| {
                if is_input { alteration } else { "{}" }.replace("{}", &format!("c{index}"))
            };
            probes.push(Probe {
                operand,
                cells: columns.iter().enumerate().map(format_cell).collect(),
                kept_operands: kept_operands.clone(),
                branch_index: indexes[0],
                successors: successors.clone(),
            });
        }
    }
    probes
}
