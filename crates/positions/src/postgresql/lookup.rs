//! Reads one borrower's rows, and decides whether a failure depends on the borrower.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bulwark_sealing::VALUE_COUNT;
use bulwark_types::borrower_id::{BorrowerId, Spelling};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_postgres::Row;
use zeroize::Zeroizing;

use super::{
    attempts::{ATTEMPT_INTERVAL, run_attempts},
    error::QueryError,
    health::HealthyHost,
    hosts::Hosts,
    inspection::NumberAsText,
    probe::{PROBE_TIMEOUT, Probes},
    query::{parse_rows, sum_loans},
    transaction::Transaction,
};
use crate::{AMBIGUOUS_ID_CAUSE, Position};

/// The rows that the query returns for each spelling.
type RowSets = Vec<(Spelling, Vec<Row>)>;

pub enum LookupError {
    /// Only this borrower's position cannot be read.
    Unusable(anyhow::Error),
    Outage(anyhow::Error),
}

/// What the attempts of one lookup have observed.
#[derive(Default)]
struct Observations {
    has_transaction: bool,
    /// Of each control statement that has found the probes.
    control_durations: Vec<Duration>,
    /// Attempts in which the borrower's statement failed after a successful control statement.
    error_count: usize,
    max_statement_duration: Duration,
}

impl Observations {
    /// Returns whether the borrower's statement fails, or is much slower, where a probe's succeeds.
    fn is_borrower_at_fault(&self) -> bool {
        let is_faster = |&control: &Duration| control + PROBE_TIMEOUT < self.max_statement_duration;
        self.error_count > 1
            || (self.control_durations.len() > 1 && self.control_durations.iter().all(is_faster))
    }
}

/// Records a statement's duration on drop, and so also if the lookup's timeout ends it.
struct StatementTimer<'a>(Instant, &'a Mutex<Observations>);

impl Drop for StatementTimer<'_> {
    fn drop(&mut self) {
        let longest = &mut self.1.lock().max_statement_duration;
        *longest = self.0.elapsed().max(*longest);
    }
}

/// Returns `id` without the leading zeros of its first number, if that has any. They can span
/// punctuation, as in `000-12-3456`.
fn remove_leading_zeros(id: &str) -> Option<Zeroizing<String>> {
    let (prefix, number) = id.split_at(id.find(|c: char| c.is_ascii_digit())?);
    let unpadded = (number.strip_prefix('0')?)
        .trim_start_matches(|c: char| c == '0' || c.is_ascii_punctuation());
    (unpadded.starts_with(|c: char| c.is_ascii_digit())).then(|| [prefix, unpadded].concat().into())
}

pub struct Lookup<'a> {
    hosts: &'a Hosts,
    healthy_hosts: &'a [HealthyHost],
    probes: &'a Probes<'a>,
    spellings: &'a [Spelling],
    observations: Mutex<Observations>,
}

impl<'a> Lookup<'a> {
    pub fn new(
        hosts: &'a Hosts,
        healthy_hosts: &'a [HealthyHost],
        probes: &'a Probes<'a>,
        spellings: &'a [Spelling],
    ) -> Self {
        Self {
            hosts,
            healthy_hosts,
            probes,
            spellings,
            observations: Mutex::default(),
        }
    }

    pub async fn read_position(self) -> Result<Position, LookupError> {
        let should_continue = || self.observations.lock().has_transaction;
        let expected_duration = self.healthy_hosts[0].lookup_duration;
        match run_attempts(
            |index| self.run_attempt(index),
            should_continue,
            expected_duration,
            || Duration::ZERO,
        )
        .await
        {
            Ok(rows) => self.sum_rows(&rows).map_err(LookupError::Unusable),
            Err(error) if self.observations.lock().is_borrower_at_fault() => {
                Err(LookupError::Unusable(error))
            }
            Err(error) => Err(LookupError::Outage(error)),
        }
    }

    /// Returns the one debt that any of the spellings has. One that is not ambiguous must have it.
    fn sum_rows(&self, row_sets: &RowSets) -> Result<Position> {
        let (mut debts, mut is_confirmed) = (Vec::new(), false);
        for (spelling, rows) in row_sets {
            let loans = parse_rows(rows)?;
            self.probes.check_variable_rate_unit(&loans)?;
            let debt = sum_loans(&loans);
            if debt.get_amounts() != [0; VALUE_COUNT] {
                debts.push(debt);
                is_confirmed |= !spelling.is_ambiguous;
            }
        }
        ensure!(debts.is_empty() || is_confirmed, AMBIGUOUS_ID_CAUSE);
        debts.dedup_by_key(|debt| debt.get_amounts());
        ensure!(
            debts.len() <= 1,
            "the query returns different debts for two spellings of the ID"
        );
        Ok(debts.first().cloned().unwrap_or_default())
    }

    /// Each attempt starts at the next host.
    async fn run_attempt(&self, attempt_index: usize) -> Result<RowSets> {
        let mut hosts = Vec::from_iter(self.healthy_hosts);
        hosts.rotate_left(attempt_index % self.healthy_hosts.len());
        let candidates =
            Vec::from_iter(hosts.iter().map(|host| (host.index, host.server.database)));
        let _permit = match hosts.iter().any(|host| host.properties.reads_foreign_table) {
            true => Some(self.hosts.reserve_connection_pair().await?),
            false => None,
        };
        let (index, transaction) = self.hosts.select_host(&candidates).await?;
        let HealthyHost {
            query, properties, ..
        } = hosts[index];
        self.observations.lock().has_transaction = true;

        let (start, has_control) = (Instant::now(), attempt_index > 0);
        if has_control {
            self.probes.check_debts(query, &transaction).await?;
            (self.observations.lock().control_durations).push(start.elapsed());
            // A locked partition would otherwise hold four connections for each of its borrowers.
            transaction.disable_lock_waits().await?;
        }
        let rows = (self.fetch_rows(hosts[index], &transaction).await).inspect_err(|error| {
            self.observations.lock().error_count +=
                usize::from(has_control && error.is::<QueryError>());
        })?;
        if !properties.reads_foreign_table {
            return Ok(rows);
        }
        // A foreign server keeps one snapshot for a whole transaction, so only a second transaction
        // has one that follows the locks of the first. A reload that waits for those locks blocks
        // the second, until the timeout ends both.
        let repeat_lookup = async {
            let (_, second) = self.hosts.select_host(&candidates[index..=index]).await?;
            self.fetch_rows(hosts[index], &second).await
        };
        (timeout(ATTEMPT_INTERVAL + 2 * start.elapsed(), repeat_lookup).await)
            .context("the second transaction on a foreign table timed out")?
    }

    /// Adds the spellings without leading zeros, if `host` can compare `$1` with the text of a number.
    fn list_spellings(&self, host: &HealthyHost) -> Vec<Spelling> {
        let (number_as_text, mut spellings) =
            (host.properties.number_as_text, self.spellings.to_vec());
        if number_as_text == NumberAsText::Absent {
            return spellings;
        }
        let ambiguous_spellings = self
            .spellings
            .iter()
            .filter(|spelling| spelling.is_ambiguous);
        for spelling in self.spellings[..1].iter().chain(ambiguous_spellings) {
            if let Some(text) = remove_leading_zeros(&spelling.text)
                && spellings.iter().all(|other| other.text != text)
            {
                // In a text column, an ID that is valid without the zeros is another borrower.
                let is_ambiguous = spelling.is_ambiguous
                    || (number_as_text == NumberAsText::Possible
                        && BorrowerId::parse(&text, Some(self.probes.id_format)).is_ok());
                spellings.push(Spelling { text, is_ambiguous });
            }
        }
        spellings
    }

    /// Runs the statement twice, in one round trip. A table looks empty to a snapshot that precedes its
    /// reload by `TRUNCATE`, so the first run only takes the locks that keep the second from seeing that.
    /// A `VOLATILE` function takes a snapshot for each call, and is probed just before and after.
    /// `ATTACH PARTITION` waits for no reader's lock, so the snapshot can be newer than the plan.
    async fn fetch_rows(&self, host: &HealthyHost, transaction: &Transaction) -> Result<RowSets> {
        let (query, spellings) = (&host.query, self.list_spellings(host));
        let fetch_version = || host.properties.fetch_partition_version(transaction);
        let run_statement = || (self.probes).fetch_verified_rows(query, transaction, &spellings);
        let take_locks = async {
            let _timer = StatementTimer(Instant::now(), &self.observations);
            run_statement().await
        };
        let (locked, planned_version, rows, final_version) = futures::join!(
            take_locks,
            fetch_version(),
            run_statement(),
            fetch_version()
        );
        let rows = locked.and(rows)?;
        ensure!(
            planned_version? == final_version?,
            "a partition was attached during the lookup"
        );
        Ok(spellings.into_iter().zip(rows).collect())
    }
}
