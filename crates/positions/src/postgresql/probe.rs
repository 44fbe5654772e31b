//! Borrowers with known debt, which show that a query reads the loans, and in the declared unit.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bulwark_sealing::VALUE_COUNT;
use bulwark_types::borrower_id::{BorrowerId, BorrowerIdFormat, Spelling};
use tokio::time::timeout;
use tokio_postgres::Row;

use super::{
    query::{ValidatedQuery, parse_rows, sum_loans},
    transaction::{STATEMENT_TIMEOUT, Transaction},
};
use crate::{AMOUNT_COLUMNS, Position, config::ProbeConfig};

/// A lookup has two statements, so a query that is too slow for everyone fails here.
pub const PROBE_TIMEOUT: Duration = STATEMENT_TIMEOUT.checked_div(2).unwrap();

struct Probe {
    borrower_id: BorrowerId,
    min_amounts: [u64; VALUE_COUNT],
}

impl Probe {
    fn check_debt(&self, rows: &[Row]) -> Result<()> {
        let position = sum_loans(&parse_rows(rows)?);
        let amounts = position.get_amounts();
        ensure!(position.is_usable(), "an amount is out of range");
        ensure!(
            amounts[0] > 0 || self.borrower_id.as_reduced() == self.borrower_id.as_formatted(),
            "the query finds no debt for the ID without its punctuation, which borrower_id_format.pattern also allows; require the punctuation there, or ignore it in the query"
        );
        ensure!(
            amounts[0] > 0,
            "the query finds no debt; check the table, row security, the form of the ID, the sign of the amounts, and that $1 has no quotes"
        );
        for ((name, cents), minimum) in AMOUNT_COLUMNS.iter().zip(amounts).zip(self.min_amounts) {
            ensure!(
                cents >= minimum,
                "an amount is below min_{name}; check amount_unit"
            );
            ensure!(
                cents / 100 < minimum || cents == 0,
                "an amount is at least 100 times min_{name}; check amount_unit, or raise the minimum"
            );
        }
        Ok(())
    }
}

pub struct Probes<'a> {
    probes: Vec<Probe>,
    pub id_format: &'a BorrowerIdFormat,
}

impl<'a> Probes<'a> {
    /// `configs` must not be empty.
    pub fn new(configs: &[ProbeConfig], id_format: &'a BorrowerIdFormat) -> Result<Self> {
        let build_probe = |(index, config): (usize, &ProbeConfig)| {
            Ok(Probe {
                borrower_id: BorrowerId::parse(config.borrower_id.expose(), Some(id_format))
                    .with_context(|| format!("probes[{index}].borrower_id"))?,
                min_amounts: [
                    config.min_balance_cents.get(),
                    config.min_variable_rate_balance_cents,
                    config.min_monthly_payment_cents.get(),
                ],
            })
        };
        Ok(Self {
            probes: (configs.iter().enumerate().map(build_probe)).collect::<Result<_>>()?,
            id_format,
        })
    }

    pub fn list_ids(&self) -> Vec<&str> {
        Vec::from_iter(
            self.probes
                .iter()
                .map(|probe| probe.borrower_id.as_reduced()),
        )
    }

    /// Returns the rows of each of one borrower's `spellings`, or without any those of NULL, if the
    /// same statement then finds the debt of every probe.
    pub async fn fetch_verified_rows(
        &self,
        query: &ValidatedQuery,
        transaction: &Transaction,
        spellings: &[Spelling],
    ) -> Result<Vec<Vec<Row>>> {
        let spelling_count = query.count_distinct_ids(spellings).max(1);
        let ids = (0..spelling_count).map(|index| spellings.get(index).map(|id| id.text.as_str()));
        let ids = Vec::from_iter(ids.chain(self.list_ids().into_iter().map(Some)));
        // Planning takes longer than an indexed lookup, so the further spellings share one plan.
        let mut id_groups = vec![&ids[..1], &ids[1..spelling_count]];
        id_groups.extend(ids[spelling_count..].chunks(1));
        let mut row_sets = query.fetch_rows(transaction, &id_groups).await?;
        let probe_row_sets = row_sets.split_off(spelling_count);
        for (index, (probe, rows)) in self.probes.iter().zip(&probe_row_sets).enumerate() {
            (probe.check_debt(rows)).with_context(|| format!("probes[{index}]"))?;
        }
        Ok(row_sets)
    }

    /// Returns the spellings of the borrower of [`Self::check_debts`].
    pub fn list_control_spellings(&self) -> Vec<Spelling> {
        self.probes[0].borrower_id.list_spellings(self.id_format)
    }

    /// Runs a lookup's statement with the first probe as its borrower.
    pub async fn check_debts(
        &self,
        query: &ValidatedQuery,
        transaction: &Transaction,
    ) -> Result<()> {
        let spellings = self.list_control_spellings();
        let rows = self.fetch_verified_rows(query, transaction, &spellings);
        let build_error = |_| {
            let hint = match query.count_distinct_ids(&spellings) {
                count @ 2.. => format!(
                    " The query runs for each of the {count} spellings that borrower_id_format.pattern allows; fix the number of digits there, or exclude leading zeros"
                ),
                _ => String::new(),
            };
            anyhow!("the probes take over {PROBE_TIMEOUT:?}; is the borrower column indexed?{hint}")
        };
        (timeout(PROBE_TIMEOUT, rows).await.map_err(build_error)?).map(drop)
    }

    /// Fails if the variable-rate balances of `loans` can be in dollars while the others are in cents.
    /// A probe with such debt rules that out, as does an amount above a hundredth of its balance.
    pub fn check_variable_rate_unit(&self, loans: &[Position]) -> Result<()> {
        let amounts = || loans.iter().map(Position::get_amounts);
        ensure!(
            self.probes.iter().any(|probe| probe.min_amounts[1] > 0)
                || amounts().all(|[_, variable, _]| variable == 0)
                || amounts().any(|[balance, variable, _]| variable > balance.div_ceil(100)),
            "no probe confirms the unit of the variable-rate balance; add one with min_variable_rate_balance_cents"
        );
        Ok(())
    }
}
