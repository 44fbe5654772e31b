//! Checks the unit of each `UNION` branch of a relation, since a small branch does not move the mean of the book.
//!
//! A snapshot samples the IDs of each branch's table. The amounts are the book's, so each read keeps the means current.

use std::{
    collections::{BTreeSet, HashMap},
    iter::once,
    pin::pin,
};

use anyhow::{Context, Result, bail};
use bulwark_sealing::VALUE_COUNT;
use futures::TryStreamExt;

use super::{
    SourceContext,
    catalog::format_array,
    connection::Connection,
    copy::parse_id_line,
    error::{QueryError, is_transient},
    layout::Layout,
    loan_query::ReadStrategy,
    timing::SNAPSHOT_TIMEOUT,
    units::check_means,
};
use crate::{Book, LoanKey, config::ExpectedMeans};

/// The pages of a larger table are sampled.
const MAX_SAMPLE_BYTE_COUNT: f64 = 8e6;
/// The mean of fewer amounts can be a tenth of the expected one by chance, as for a product's first loan.
const MIN_AMOUNT_COUNT: i128 = 10;
const SIZE_QUERY: &str =
    "SELECT coalesce(sum(pg_relation_size(id)), 0)::float8 FROM unnest($1::oid[]) AS id";

struct Sample {
    /// Its key in `expected_mean_cents_by_table`.
    name: String,
    expected_means: ExpectedMeans,
    /// The amounts are 0 unless the book has the loan as usable.
    loans: HashMap<LoanKey, [u64; VALUE_COUNT]>,
    /// The sum and the count of the positive amounts in `loans`.
    positive_amounts: [(i128, i128); VALUE_COUNT],
}

impl Sample {
    fn set_loan(&mut self, key: LoanKey, amounts: [u64; VALUE_COUNT]) {
        let former = self.loans.insert(key, amounts).unwrap_or_default();
        for (index, (sum, count)) in self.positive_amounts.iter_mut().enumerate() {
            *sum += i128::from(amounts[index]) - i128::from(former[index]);
            *count += i128::from(amounts[index] > 0) - i128::from(former[index] > 0);
        }
    }
}

/// The samples of one branch: one for each of its parts, or else a single one, or none without expected means.
#[derive(Default)]
struct PartSamples {
    samples: Vec<Sample>,
    /// They have the whole table, and a read finds each new loan's part.
    gets_new_loans: bool,
}

/// Returns a sample for each name, expected means and query for IDs. A loan is only in the first that has it.
async fn read_samples(
    connection: &Connection,
    book: &Book,
    queries: impl Iterator<Item = (&String, ExpectedMeans, String)>,
) -> Result<Vec<Sample>> {
    let mut samples = Vec::<Sample>::new();
    for (name, expected_means, query) in queries {
        let mut sample = Sample {
            name: name.clone(),
            expected_means,
            loans: HashMap::new(),
            positive_amounts: Default::default(),
        };
        let mut lines = pin!(connection.start_copy(&query).await?);
        while let Some(line) = lines.try_next().await.map_err(QueryError::from)? {
            let key = LoanKey::new(&parse_id_line(&line)?);
            if samples.iter().all(|other| !other.loans.contains_key(&key)) {
                sample.set_loan(key, book.get_loan_amounts(key));
            }
        }
        samples.push(sample);
    }
    Ok(samples)
}

/// By the index of the branch.
#[derive(Default)]
pub struct BranchSamples(Vec<PartSamples>);

impl BranchSamples {
    /// Needs the transaction from which `book` was copied, at its savepoint `catalog`. `strategy` is `None` without a
    /// change log.
    pub async fn read(
        connection: &Connection,
        context: &SourceContext,
        layout: &Layout,
        book: &Book,
        strategy: Option<ReadStrategy>,
        notes: &mut Vec<String>,
    ) -> Result<Self> {
        let config = &context.config;
        let (stated_means, schema) = (
            &config.expected_mean_cents_by_table,
            &config.change_log_schema,
        );
        let names = BTreeSet::from_iter(layout.branches.iter().flat_map(|branch| {
            (branch.parts.iter().map(|part| &part.name)).chain([&branch.table_name])
        }));
        if let Some(name) = stated_means.keys().find(|name| !names.contains(name)) {
            bail!(
                "expected_mean_cents_by_table has {name:?}, expected the table of a UNION branch: {:?}",
                Vec::from_iter(names)
            );
        }
        let mut branches = Vec::new();
        for (index, branch) in layout.branches.iter().enumerate() {
            let name = &branch.table_name;
            let table_means = *stated_means.get(name).unwrap_or(&context.expected_means);
            let has_part_means = (branch.parts.iter())
                .any(|part| part.name != *name && stated_means.contains_key(&part.name));
            if matches!(table_means, ExpectedMeans::Unchecked {}) && !has_part_means {
                branches.push(PartSamples::default());
                continue;
            }
            let tables =
                (layout.dependencies.iter()).filter(|table| table.root_oid == branch.table_oid);
            let oids = format_array(BTreeSet::from_iter(tables.map(|table| table.oid)));
            let byte_count: f64 =
                connection.query_rows(SIZE_QUERY, &[&oids]).await?[0].try_get(0)?;
            let percentage = (100.0 * MAX_SAMPLE_BYTE_COUNT / byte_count)
                .min(100.0)
                .to_string();
            let part_queries = branch.parts.iter().enumerate().map(|(part_index, part)| {
                let query = match strategy {
                    Some(_) => {
                        format!("SELECT {schema}.sample_part({index}, {part_index}, {percentage})")
                    }
                    None => {
                        branch.format_part_query(part, &percentage, &layout.columns.loan_id_type)
                    }
                };
                (
                    &part.name,
                    *stated_means.get(&part.name).unwrap_or(&table_means),
                    query,
                )
            });
            let advice = || {
                format!(
                    "cannot tell the UNION branches of {name} apart from others; if a privilege is missing, let the agent's role read all columns that the views read"
                )
            };
            let mut samples = match read_samples(connection, book, part_queries)
                .await
                .with_context(advice)
            {
                // A role that can read the relation need not be able to run its text.
                Err(error)
                    if error.is::<QueryError>() && !is_transient(&error) && !has_part_means =>
                {
                    notes.push(format!("one mean covers several branches: {error:#}"));
                    (connection.run_statements("ROLLBACK TO catalog", SNAPSHOT_TIMEOUT)).await?;
                    Vec::new()
                }
                result => result?,
            };
            // A lookup of a loan's part cannot use the inlined views, so it would need a scan.
            let gets_new_loans = byte_count <= MAX_SAMPLE_BYTE_COUNT
                && (samples.len() <= 1 || strategy != Some(ReadStrategy::Inlined));
            if samples.is_empty() {
                let query = match strategy {
                    Some(_) => format!("SELECT {schema}.sample_branch({index}, {percentage})"),
                    None => branch.format_sample_query(&percentage),
                };
                let read = read_samples(connection, book, once((name, table_means, query)));
                samples = read.await.with_context(|| {
                    format!("cannot check the unit of the loans of {name}; let the agent's role read its columns in {}", branch.expression)
                })?;
            }
            branches.push(PartSamples {
                samples,
                gets_new_loans,
            });
        }
        Ok(Self(branches))
    }

    /// Lists the indexes of the branches for which [`Self::add_loan`] needs the part.
    pub fn list_divided_branches(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len())
            .filter(|&index| self.0[index].gets_new_loans && self.0[index].samples.len() > 1)
    }

    /// Records that the changed loan `loan_id` is now of the part `part_index` of the branch `branch_index`.
    pub fn add_loan(&mut self, branch_index: usize, part_index: usize, loan_id: &str) {
        let key = LoanKey::new(loan_id);
        let branch = (self.0.get_mut(branch_index)).filter(|branch| branch.gets_new_loans);
        let samples = branch.into_iter().flat_map(|branch| &mut branch.samples);
        for (index, sample) in samples.enumerate() {
            sample.set_loan(key, Default::default());
            if index != part_index {
                sample.loans.remove(&key);
            }
        }
    }

    /// Takes the amounts of the changed loan `loan_id` from `book`.
    pub fn update_loan(&mut self, loan_id: &str, book: &Book) {
        let key = LoanKey::new(loan_id);
        (self.0.iter_mut().flat_map(|branch| &mut branch.samples))
            .filter(|sample| sample.loans.contains_key(&key))
            .for_each(|sample| sample.set_loan(key, book.get_loan_amounts(key)));
    }

    /// The error has no amount of the book.
    pub fn check_units(&self) -> Result<()> {
        self.0.iter().flat_map(|branch| &branch.samples).try_for_each(|sample| {
            let means = (sample.positive_amounts).map(|(sum, count)| (count >= MIN_AMOUNT_COUNT).then(|| sum / count));
            check_means(means, sample.expected_means).with_context(|| {
                format!(
                    "the loans of {0} may have another unit; if their amounts are right, state their means as expected_mean_cents_by_table.\"{0}\"",
                    sample.name
                )
            })
        })
    }
}
