//! Checks the unit of each `UNION` branch of a relation, since a small branch does not move the mean of the book.
//!
//! A snapshot samples the IDs of each branch's table. The amounts are the book's, so each read keeps the means current.

use std::{
    collections::{BTreeSet, HashMap},
    pin::pin,
};

use anyhow::{Context, Result, bail};
use bulwark_sealing::VALUE_COUNT;
use futures::TryStreamExt;

use super::{
    SourceContext, catalog::format_array, connection::Connection, copy::parse_id_line,
    error::QueryError, layout::Layout, units::check_means,
};
use crate::{Book, LoanKey, config::ExpectedMeans};

/// The pages of a larger table are sampled.
const MAX_SAMPLE_BYTE_COUNT: f64 = 8e6;
/// The mean of fewer amounts can be a tenth of the expected one by chance, as for a product's first loan.
const MIN_AMOUNT_COUNT: i128 = 10;
const SIZE_QUERY: &str =
    "SELECT coalesce(sum(pg_relation_size(id)), 0)::float8 FROM unnest($1::oid[]) AS id";

struct Sample {
    table_name: String,
    expected_means: ExpectedMeans,
    /// It has the whole table, so it also gets each new loan.
    is_whole: bool,
    /// The amounts are 0 unless the book has the loan as usable.
    loans: HashMap<LoanKey, [u64; VALUE_COUNT]>,
    /// The sum and the count of the positive amounts in `loans`.
    positive_amounts: [(i128, i128); VALUE_COUNT],
}

impl Sample {
    fn set_loan(&mut self, key: LoanKey, book: &Book) {
        let amounts = book.get_loan_amounts(key);
        let former = self.loans.insert(key, amounts).unwrap_or_default();
        for (index, (sum, count)) in self.positive_amounts.iter_mut().enumerate() {
            *sum += i128::from(amounts[index]) - i128::from(former[index]);
            *count += i128::from(amounts[index] > 0) - i128::from(former[index] > 0);
        }
    }
}

/// By the index of the branch. One without expected means has no sample.
#[derive(Default)]
pub struct BranchSamples(Vec<Option<Sample>>);

impl BranchSamples {
    /// Needs the transaction from which `book` was copied.
    pub async fn read(
        connection: &Connection,
        context: &SourceContext,
        layout: &Layout,
        book: &Book,
        has_change_log: bool,
    ) -> Result<Self> {
        let config = &context.config;
        let is_branch = |name: &String| {
            layout
                .branches
                .iter()
                .any(|branch| branch.table_name == *name)
        };
        if let Some(name) = config
            .expected_mean_cents_by_table
            .keys()
            .find(|name| !is_branch(name))
        {
            bail!(
                "expected_mean_cents_by_table has {name:?}, expected the table of a UNION branch: {:?}",
                Vec::from_iter(layout.branches.iter().map(|branch| &branch.table_name))
            );
        }
        let mut samples = Vec::new();
        for (index, branch) in layout.branches.iter().enumerate() {
            let name = &branch.table_name;
            let expected_means =
                *(config.expected_mean_cents_by_table.get(name)).unwrap_or(&context.expected_means);
            if matches!(expected_means, ExpectedMeans::Unchecked {}) {
                samples.push(None);
                continue;
            }
            let tables =
                (layout.dependencies.iter()).filter(|table| table.root_oid == branch.table_oid);
            let oids = format_array(BTreeSet::from_iter(tables.map(|table| table.oid)));
            let byte_count: f64 =
                connection.query_rows(SIZE_QUERY, &[&oids]).await?[0].try_get(0)?;
            let percentage = (100.0 * MAX_SAMPLE_BYTE_COUNT / byte_count).min(100.0);
            let query = match has_change_log {
                true => format!(
                    "SELECT {}.sample_branch({index}, {percentage})",
                    config.change_log_schema
                ),
                false => branch.format_sample_query(&percentage.to_string()),
            };
            let mut sample = Sample {
                table_name: name.clone(),
                expected_means,
                is_whole: byte_count <= MAX_SAMPLE_BYTE_COUNT,
                loans: HashMap::new(),
                positive_amounts: Default::default(),
            };
            let mut lines = pin!(connection.start_copy(&query).await.with_context(|| {
                format!("cannot check the unit of the loans of {name}; let the agent's role read its columns in {}", branch.expression)
            })?);
            while let Some(line) = lines.try_next().await.map_err(QueryError::from)? {
                sample.set_loan(LoanKey::new(&parse_id_line(&line)?), book);
            }
            samples.push(Some(sample));
        }
        Ok(Self(samples))
    }

    /// Records that the table of the branch `branch_index` has a changed row of `loan_id`.
    pub fn add_loan(&mut self, branch_index: usize, loan_id: &str) {
        if let Some(Some(sample)) = self.0.get_mut(branch_index)
            && sample.is_whole
        {
            sample.loans.entry(LoanKey::new(loan_id)).or_default();
        }
    }

    /// Takes the amounts of the changed loan `loan_id` from `book`.
    pub fn update_loan(&mut self, loan_id: &str, book: &Book) {
        let key = LoanKey::new(loan_id);
        for sample in self
            .0
            .iter_mut()
            .flatten()
            .filter(|sample| sample.loans.contains_key(&key))
        {
            sample.set_loan(key, book);
        }
    }

    /// The error has no amount of the book.
    pub fn check_units(&self) -> Result<()> {
        self.0.iter().flatten().try_for_each(|sample| {
            let means = (sample.positive_amounts).map(|(sum, count)| (count >= MIN_AMOUNT_COUNT).then(|| sum / count));
            check_means(means, sample.expected_means).with_context(|| {
                format!(
                    "the loans of {0} may have another unit; if their amounts are right, state their means as expected_mean_cents_by_table.\"{0}\"",
                    sample.table_name
                )
            })
        })
    }
}
