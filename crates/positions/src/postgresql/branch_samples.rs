//! Checks the unit of each `UNION` branch of a relation, since a small branch does not move the mean of the book.
//!
//! A snapshot samples the IDs of each branch's table. The amounts are the book's, so each read keeps the means current.
//! Invariant: the sample of a part is drawn from at least [`MIN_SAMPLE_ROW_COUNT`] of its rows, or from all of them.

use std::{
    collections::{BTreeSet, HashMap},
    iter::once,
    pin::pin,
};

use anyhow::{Context, Result, bail};
use bulwark_sealing::VALUE_COUNT;
use futures::TryStreamExt;
use postgres_protocol::escape::escape_literal;

use super::{
    SourceContext,
    branches::MIN_SAMPLE_ROW_COUNT,
    catalog::format_array,
    connection::Connection,
    copy::parse_id_line,
    error::{QueryError, is_transient},
    layout::Layout,
    loan_query::{ReadStrategy, format_queries_for_ids},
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
    /// The rows that the query for the table's sample has returned, including those of earlier parts.
    row_count: usize,
    /// It has every loan of its part.
    is_complete: bool,
}

impl Sample {
    fn remove_loan(&mut self, key: LoanKey) {
        self.set_loan(key, Default::default());
        self.loans.remove(&key);
    }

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
    /// Each read finds the part of each changed loan.
    is_divided: bool,
}

/// Calls `add_line` for each row of `query`, which has one column.
async fn read_lines(
    connection: &Connection,
    query: &str,
    mut add_line: impl FnMut(&str),
) -> Result<()> {
    let mut lines = pin!(connection.start_copy(query).await?);
    while let Some(line) = lines.try_next().await.map_err(QueryError::from)? {
        add_line(&parse_id_line(&line)?);
    }
    Ok(())
}

/// Returns a sample for each name, expected means and query for IDs. A loan is only in the first that has it.
async fn read_samples(
    connection: &Connection,
    book: &Book,
    queries: impl Iterator<Item = (&String, ExpectedMeans, String)>,
    is_complete: bool,
) -> Result<Vec<Sample>> {
    let mut samples = Vec::<Sample>::new();
    for (name, expected_means, query) in queries {
        let mut sample = Sample {
            name: name.clone(),
            expected_means,
            loans: HashMap::new(),
            positive_amounts: Default::default(),
            row_count: 0,
            is_complete,
        };
        let add_loan = |loan_id: &str| {
            let key = LoanKey::new(loan_id);
            sample.row_count += 1;
            if samples.iter().all(|other| !other.loans.contains_key(&key)) {
                sample.set_loan(key, book.get_loan_amounts(key));
            }
        };
        read_lines(connection, &query, add_loan).await?;
        samples.push(sample);
    }
    Ok(samples)
}

/// Replaces each of `samples` that has too few rows by one of all rows of its part, which can take a scan.
/// `change_log` is its schema and its strategy, if there is one.
async fn resample_small_parts(
    connection: &Connection,
    layout: &Layout,
    book: &Book,
    change_log: Option<(&str, ReadStrategy)>,
    branch_index: usize,
    samples: &mut [Sample],
) -> Result<()> {
    let parts = &layout.branches[branch_index].parts;
    let mut small_parts = Vec::new();
    for (index, sample) in samples.iter().enumerate() {
        if !sample.is_complete && sample.row_count < MIN_SAMPLE_ROW_COUNT {
            let query = match change_log {
                Some((schema, _)) => {
                    format!("SELECT {schema}.resample_part({branch_index}, {index})")
                }
                None => parts[index].format_resample_query(),
            };
            let mut loan_ids = Vec::new();
            read_lines(connection, &query, |id| loan_ids.push(id.to_owned())).await?;
            small_parts.push((index, loan_ids));
        }
    }
    let later_ids = (small_parts.iter().filter(|(index, _)| *index > 0))
        .flat_map(|(_, loan_ids)| loan_ids.iter().map(|id| escape_literal(id)));
    let later_ids = Vec::from_iter(later_ids).join(", ");
    let mut first_part_indexes = HashMap::new();
    if !later_ids.is_empty() {
        let array = format!("ARRAY[{later_ids}]");
        let format_lookup = |(index, part)| {
            let [_, query] = format_queries_for_ids(layout, &format!("{array}::text[]"), part);
            format!("SELECT {index}, * FROM ({query}) AS ids")
        };
        let found = match change_log {
            Some((schema, strategy)) => format!(
                "{schema}.find_parts({branch_index}, {array}, {})",
                strategy as u8
            ),
            None => {
                let lookups = Vec::from_iter(parts.iter().enumerate().map(format_lookup));
                format!("({})", lookups.join(" UNION ALL "))
            }
        };
        let query = format!(
            "SELECT min(part_index) || ' ' || part_loan FROM {found} AS found (part_index, part_loan) GROUP BY part_loan"
        );
        let add_line = |line: &str| {
            first_part_indexes.extend(line.split_once(' ').and_then(|(index, loan_id)| {
                Some((LoanKey::new(loan_id), index.parse::<usize>().ok()?))
            }))
        };
        read_lines(connection, &query, add_line).await?;
    }
    for (index, loan_ids) in small_parts {
        let sample = &mut samples[index];
        (sample.loans, sample.positive_amounts) = Default::default();
        sample.is_complete = loan_ids.len() < MIN_SAMPLE_ROW_COUNT;
        (loan_ids.iter().map(|id| LoanKey::new(id)))
            .filter(|key| (first_part_indexes.get(key)).is_none_or(|first| *first >= index))
            .for_each(|key| sample.set_loan(key, book.get_loan_amounts(key)));
    }
    Ok(())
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
            let is_complete = byte_count <= MAX_SAMPLE_BYTE_COUNT;
            let read_parts = async {
                let mut samples = read_samples(connection, book, part_queries, is_complete).await?;
                let change_log = strategy.map(|strategy| (schema.as_str(), strategy));
                resample_small_parts(connection, layout, book, change_log, index, &mut samples)
                    .await?;
                anyhow::Ok(samples)
            };
            let mut samples = match read_parts.await.with_context(advice) {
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
            // With the other strategies, the lookup of a loan's part can need a scan for each part.
            let is_divided = match strategy {
                Some(ReadStrategy::EachLoan) => samples.iter().any(|sample| sample.is_complete),
                Some(ReadStrategy::AllLoans) => is_complete && samples.len() > 1,
                Some(ReadStrategy::Inlined) | None => false,
            };
            if samples.is_empty() && !branch.is_whole_relation {
                let query = match strategy {
                    Some(_) => format!("SELECT {schema}.sample_branch({index}, {percentage})"),
                    None => branch.format_sample_query(&percentage),
                };
                let queries = once((name, table_means, query));
                let read = read_samples(connection, book, queries, is_complete);
                samples = read.await.with_context(|| {
                    format!("cannot check the unit of the loans of {name}; let the agent's role read its columns in {}", branch.expression)
                })?;
            }
            branches.push(PartSamples {
                samples,
                is_divided,
            });
        }
        Ok(Self(branches))
    }

    /// Lists the indexes of the branches for which [`Self::update_loan`] needs the part.
    pub fn list_divided_branches(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(|&index| self.0[index].is_divided)
    }

    /// Takes the amounts of the changed loan `loan_id` from `book`. `parts` has the indexes of its branches and of its
    /// part of each. For a branch that is not divided, that is part 0 if its table's row has changed.
    pub fn update_loan(&mut self, loan_id: &str, parts: &[(usize, usize)], book: &Book) {
        let key = LoanKey::new(loan_id);
        for (branch_index, branch) in self.0.iter_mut().enumerate() {
            let is_part_known = branch.is_divided || branch.samples.len() == 1;
            for (index, sample) in branch.samples.iter_mut().enumerate() {
                let is_listed = is_part_known && parts.contains(&(branch_index, index));
                let is_sampled = sample.loans.contains_key(&key);
                if is_sampled && branch.is_divided && !is_listed {
                    sample.remove_loan(key);
                } else if is_sampled || (is_listed && sample.is_complete) {
                    sample.set_loan(key, book.get_loan_amounts(key));
                }
            }
        }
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
