//! Checks the unit of each `UNION` branch of a relation, since a small branch does not move the mean of the book.
//!
//! Invariant: after a snapshot and after each read, each positive amount of the book counts in exactly one mean. That is
//! the mean of the branch that alone comes closest to the amount, or else that of the amounts which no branch returns.
//! Among equal branches it is the first with the fewest `UNION`s, so an amount dilutes none that has not supplied it,
//! unless a [probe](super::branch_probes) shows that an operand has.
//! A book whose branches cannot be read is refused.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
};

use anyhow::{Context, Result, bail};
use bulwark_sealing::VALUE_COUNT;
use futures::future::try_join;
use tokio_postgres::SimpleQueryRow;

use super::{
    SourceContext, amount_operands::MAX_BRANCH_COUNT, branch_probes::Successors,
    connection::Connection, error::has_error_class, layout::Layout, timing::SNAPSHOT_TIMEOUT,
    units::check_means,
};
use crate::{Book, LoanKey, config::ExpectedMeans};

/// The mean of fewer amounts can be a tenth of the expected one by chance, as for a product's first loan.
const MIN_AMOUNT_COUNT: i128 = 10;
const FETCH_ROW_COUNT: usize = 20_000;
const _: () = assert!(MAX_BRANCH_COUNT <= 1 << u8::BITS);

/// The sum and the count of the positive amounts of each column.
type Sums = [(i128, i128); VALUE_COUNT];

struct BranchMean {
    /// Its key in `expected_mean_cents_by_table`.
    name: String,
    expected_means: ExpectedMeans,
    has_amount: [bool; VALUE_COUNT],
    omitted_union_count: usize,
    /// Whether the snapshot has a row of it.
    has_rows: bool,
    sums: Sums,
}

impl BranchMean {
    fn check_units(&self, sums: Sums) -> Result<()> {
        let means = sums.map(|(sum, count)| (count >= MIN_AMOUNT_COUNT).then(|| sum / count));
        check_means(means, self.expected_means).with_context(|| {
            format!(
                "the loans of {0} may have another unit; if their amounts are right, state their means as expected_mean_cents_by_table.\"{0}\"",
                self.name
            )
        })
    }
}

/// The branch in whose mean an amount counts.
#[derive(Clone, Copy, Default)]
struct Assignment {
    branch_index: u8,
    /// The ratio of the lesser to the greater of the branch's and the book's amount, from 1 to 255. 0 without a branch.
    similarity: u8,
}

#[derive(Default)]
pub struct BranchMeans {
    branches: Vec<BranchMean>,
    /// Their indexes follow those of `branches`.
    probes: Vec<Successors>,
    /// For the amounts that no branch returns. Its `sums` are unused. `None` if no branch is checked.
    remainder: Option<BranchMean>,
    assignments: HashMap<LoanKey, [Assignment; VALUE_COUNT]>,
}

impl BranchMeans {
    /// Needs the transaction from which `book` was copied. With `has_change_log`, its owner's rights apply.
    pub async fn read(
        connection: &Connection,
        context: &SourceContext,
        layout: &Layout,
        book: &Book,
        has_change_log: bool,
    ) -> Result<Self> {
        let stated_means = &context.config.expected_mean_cents_by_table;
        let (relation_name, branches) = (&layout.relation.name, layout.list_branches());
        let names = (branches.iter()).flat_map(|branch| [&branch.name, &branch.table_name]);
        let names = BTreeSet::from_iter(names);
        let get_means = |names: &[&String]| {
            *(names.iter().find_map(|&name| stated_means.get(name)))
                .unwrap_or(&context.expected_means)
        };
        let is_checked = |means| matches!(means, ExpectedMeans::Stated { .. });
        if let Err(cause) = &layout.branches
            && is_checked(get_means(&[relation_name]))
        {
            bail!(
                "cannot check the unit of each UNION branch, since {cause:#}; change the view, or if all branches have the right unit, set expected_mean_cents_by_table.{relation_name:?} = {{}}"
            );
        }
        if let Some(name) =
            (stated_means.keys()).find(|name| !names.contains(name) && *name != relation_name)
        {
            bail!(
                "expected_mean_cents_by_table has {name:?}, expected the table of a UNION branch: {:?}",
                Vec::from_iter(names.iter().filter(|name| !name.starts_with(relation_name)))
            );
        }
        let build_mean = |names: &[&String], has_amount, omitted_union_count| BranchMean {
            name: names[0].clone(),
            expected_means: get_means(names),
            has_amount,
            omitted_union_count,
            has_rows: false,
            sums: Sums::default(),
        };
        let branch_count = branches.partition_point(|branch| branch.successors.is_empty());
        let branch_means = Vec::from_iter(branches[..branch_count].iter().map(|branch| {
            let default_name = &branches[branch.default_index].name;
            let names = [
                &branch.name,
                default_name,
                &branch.table_name,
                relation_name,
            ];
            build_mean(&names, branch.has_amount, branch.omitted_union_count)
        }));
        if !(branch_means.iter())
            .any(|branch| branch.omitted_union_count == 0 && is_checked(branch.expected_means))
        {
            return Ok(Self::default());
        }
        let mut means = Self {
            branches: branch_means,
            probes: Vec::from_iter(
                branches[branch_count..]
                    .iter()
                    .map(|probe| probe.successors.clone()),
            ),
            remainder: Some(build_mean(&[relation_name], Default::default(), 0)),
            assignments: HashMap::with_capacity(book.get_statistics().loan_count),
        };
        for (index, branch) in branches.iter().enumerate() {
            if index >= branch_count
                && !(branch.list_fallback_indexes().iter())
                    .any(|&index| means.branches[index].has_rows)
            {
                continue;
            }
            let (statement, advice) = match has_change_log {
                true => (
                    format!(
                        "SELECT {}.open_branch({index})",
                        context.config.change_log_schema
                    ),
                    "",
                ),
                false => (
                    format!(
                        "DECLARE bulwark_branch NO SCROLL CURSOR FOR {}",
                        branch.format_query()
                    ),
                    "; if a privilege is missing, let the agent's role read its columns, and all others that the views read",
                ),
            };
            let result = if index < branch_count {
                means.read_branch(connection, &statement, index, book).await
            } else {
                means
                    .read_probe(
                        connection,
                        &statement,
                        index,
                        branch.expected_error_classes,
                        book,
                    )
                    .await
            };
            result.with_context(|| {
                format!(
                    "cannot check the unit of the loans of {}{advice}; if all branches have the right unit, set expected_mean_cents_by_table.{relation_name:?} = {{}}",
                    branch.name
                )
            })?;
        }
        Ok(means)
    }

    /// Like [`Self::read_branch`], but ends without an error at one of `expected_error_classes`.
    async fn read_probe(
        &mut self,
        connection: &Connection,
        statement: &str,
        index: usize,
        expected_error_classes: &[&str],
        book: &Book,
    ) -> Result<()> {
        (connection.run_statements("SAVEPOINT probe", SNAPSHOT_TIMEOUT)).await?;
        if let Err(error) = self.read_branch(connection, statement, index, book).await
            && !has_error_class(&error, expected_error_classes)
        {
            return Err(error);
        }
        (connection.run_statements("ROLLBACK TO probe; RELEASE probe", SNAPSHOT_TIMEOUT)).await?;
        Ok(())
    }

    /// `statement` opens the cursor `bulwark_branch`. A function that returned all rows would first write them to disk.
    async fn read_branch(
        &mut self,
        connection: &Connection,
        statement: &str,
        index: usize,
        book: &Book,
    ) -> Result<()> {
        let statements = format!("SET LOCAL cursor_tuple_fraction = 1; {statement}");
        (connection.run_statements(&statements, SNAPSHOT_TIMEOUT)).await?;
        let fetch = format!("FETCH {FETCH_ROW_COUNT} FROM bulwark_branch");
        let mut rows = connection.run_statements(&fetch, SNAPSHOT_TIMEOUT).await?;
        if let Some(branch) = self.branches.get_mut(index) {
            branch.has_rows = !rows.is_empty();
        }
        while !rows.is_empty() {
            // The connection sends the next request before these rows are added.
            let add_rows = async {
                tokio::task::yield_now().await;
                (rows.iter()).for_each(|row| self.add_row(index, row, 0, book));
                Ok(())
            };
            (rows, ()) = try_join(
                connection.run_statements(&fetch, SNAPSHOT_TIMEOUT),
                add_rows,
            )
            .await?;
        }
        (connection.run_statements("CLOSE bulwark_branch", SNAPSHOT_TIMEOUT)).await?;
        Ok(())
    }

    /// Returns whether each read must return the branches' rows of the changed loans.
    pub fn is_enabled(&self) -> bool {
        self.remainder.is_some()
    }

    /// Must precede a change of the loan in `book`.
    pub fn remove_loan(&mut self, loan_id: &str, book: &Book) {
        let key = LoanKey::new(loan_id);
        if let Some(assignments) = self.assignments.remove(&key) {
            for (index, cents) in book.get_loan_amounts(key).into_iter().enumerate() {
                add_amount(&mut self.branches, assignments[index], index, cents, -1);
            }
        }
    }

    /// Adds a row of a branch, which has `loan_id` and the amounts from the column `offset`. `book` must have the loan as
    /// the same snapshot of the database sees it. A loan's rows must come in the order of their branches.
    pub fn add_row(
        &mut self,
        branch_index: usize,
        row: &SimpleQueryRow,
        offset: usize,
        book: &Book,
    ) {
        let Some(key) = row.get(offset).map(LoanKey::new) else {
            return;
        };
        let assignments = self.assignments.entry(key).or_default();
        for (index, cents) in book.get_loan_amounts(key).into_iter().enumerate() {
            let cell = row.get(offset + 1 + index).filter(|_| cents > 0);
            let Some(ratio) = cell.and_then(|cell| Some(cell.parse::<f64>().ok()? / cents as f64))
            else {
                continue;
            };
            let (branches, current) = (&self.branches, assignments[index]);
            let candidate = match branch_index.checked_sub(branches.len()) {
                None => select_closer_branch(branches, current, branch_index, ratio)
                    .filter(|_| branches[branch_index].has_amount[index]),
                Some(probe_index) => (self.probes.get(probe_index))
                    .filter(|_| current.similarity == u8::MAX && ratio != 1.0)
                    .and_then(|successors| successors[usize::from(current.branch_index)][index])
                    .map(|branch_index| Assignment {
                        branch_index,
                        ..current
                    }),
            };
            if let Some(candidate) = candidate {
                add_amount(&mut self.branches, current, index, cents, -1);
                add_amount(&mut self.branches, candidate, index, cents, 1);
                assignments[index] = candidate;
            }
        }
    }

    /// The error has no amount of the book.
    pub fn check_units(&self, book: &Book) -> Result<()> {
        let mut remaining_sums = book.get_positive_amounts();
        for branch in &self.branches {
            branch.check_units(branch.sums)?;
            for (remaining, (sum, count)) in remaining_sums.iter_mut().zip(branch.sums) {
                *remaining = (remaining.0 - sum, remaining.1 - count);
            }
        }
        (self.remainder.iter()).try_for_each(|remainder| remainder.check_units(remaining_sums))
    }
}

/// Returns the branch `branch_index`, which has `ratio` times the book's amount, if it is better than `current`.
fn select_closer_branch(
    branches: &[BranchMean],
    current: Assignment,
    branch_index: usize,
    ratio: f64,
) -> Option<Assignment> {
    let candidate = Assignment {
        branch_index: branch_index as u8,
        similarity: (1.0 + 254.0 * ratio.min(ratio.recip())) as u8,
    };
    let compute_rank = |assignment: Assignment| {
        let branch = &branches[usize::from(assignment.branch_index)];
        (
            assignment.similarity,
            branch.omitted_union_count,
            Reverse(assignment.branch_index),
        )
    };
    (ratio > 0.0 && compute_rank(candidate) > compute_rank(current)).then_some(candidate)
}

/// Adds `cents` to the column `index` of the assigned branch if `sign` is 1, and subtracts it if `sign` is -1.
fn add_amount(
    branches: &mut [BranchMean],
    assignment: Assignment,
    index: usize,
    cents: u64,
    sign: i128,
) {
    if assignment.similarity > 0 {
        let (sum, count) = &mut branches[usize::from(assignment.branch_index)].sums[index];
        *sum += sign * i128::from(cents);
        *count += sign;
    }
}
