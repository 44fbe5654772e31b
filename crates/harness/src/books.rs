//! The banks' books of a run.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    ops::AddAssign,
    path::Path,
};

use anyhow::{Context, Result};
use bulwark_types::ids::BankId;
use serde::{Deserialize, Serialize};

/// What some borrowers owe one bank.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Position {
    pub balance_cents: u64,
    pub variable_rate_balance_cents: u64,
    pub monthly_payment_cents: u64,
}

impl Position {
    /// Returns the amounts with their column names, in the order of a positions file.
    pub fn list_amounts(&self) -> [(&'static str, u64); 3] {
        [
            ("balance_cents", self.balance_cents),
            (
                "variable_rate_balance_cents",
                self.variable_rate_balance_cents,
            ),
            ("monthly_payment_cents", self.monthly_payment_cents),
        ]
    }
}

impl AddAssign for Position {
    fn add_assign(&mut self, other: Self) {
        self.balance_cents += other.balance_cents;
        self.variable_rate_balance_cents += other.variable_rate_balance_cents;
        self.monthly_payment_cents += other.monthly_payment_cents;
    }
}

struct Loan {
    bank: BankId,
    /// In ascending order.
    holder_ids: Vec<String>,
    position: Position,
}

/// Every bank's loans. A set of holders has at most one at each bank.
#[derive(Default)]
pub(crate) struct Books {
    loans: Vec<Loan>,
    /// The indexes in `loans`, by holder.
    loan_indexes: HashMap<String, Vec<usize>>,
}

impl Books {
    fn list_loan_indexes(&self, id: &str) -> impl Iterator<Item = usize> {
        self.loan_indexes.get(id).into_iter().flatten().copied()
    }

    /// Records that all of `holder_ids` owe `position`. Returns whether that agrees with an earlier record, if there is one.
    pub fn insert(&mut self, bank: BankId, holder_ids: &[String], position: Position) -> bool {
        let mut holder_ids = holder_ids.to_vec();
        holder_ids.sort();
        let earlier_loan = (self
            .list_loan_indexes(&holder_ids[0])
            .map(|index| &self.loans[index]))
        .find(|loan| loan.bank == bank && loan.holder_ids == holder_ids);
        if let Some(loan) = earlier_loan {
            return loan.position == position;
        }
        for id in &holder_ids {
            self.loan_indexes
                .entry(id.clone())
                .or_default()
                .push(self.loans.len());
        }
        self.loans.push(Loan {
            bank,
            holder_ids,
            position,
        });
        true
    }

    /// Returns what any of `applicant_ids` owes each bank that has a record. A shared loan counts once.
    pub fn list_positions(&self, applicant_ids: &[String]) -> BTreeMap<BankId, Position> {
        let mut indexes = Vec::from_iter(
            applicant_ids
                .iter()
                .flat_map(|id| self.list_loan_indexes(id)),
        );
        indexes.sort_unstable();
        indexes.dedup();
        let mut positions = BTreeMap::<_, Position>::new();
        for loan in indexes.into_iter().map(|index| &self.loans[index]) {
            *positions.entry(loan.bank).or_default() += loan.position;
        }
        positions
    }

    /// Writes `bank-NN.csv` for each of `bank_count` banks. A position of zeros gets no row, so
    /// that runs also cover banks without a record of the borrower.
    pub fn write_files(&self, directory: &Path, bank_count: u16) -> Result<()> {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        (0..bank_count).map(BankId).try_for_each(|bank| {
            let path = directory.join(format!("{bank}.csv"));
            self.write_file(bank, &path)
                .with_context(|| format!("cannot write {}", path.display()))
        })
    }

    /// Only a book with a shared loan has the column `loan_id`, which 1ae7cd0 refuses.
    fn write_file(&self, bank: BankId, path: &Path) -> Result<()> {
        let mut writer = csv::Writer::from_path(path)?;
        let loans = Vec::from_iter(
            (self.loans.iter())
                .filter(|loan| loan.bank == bank && loan.position != Position::default()),
        );
        let has_loan_ids = loans.iter().any(|loan| loan.holder_ids.len() > 1);
        let columns = Position::default().list_amounts().map(|(column, _)| column);
        writer.serialize((
            "borrower_id",
            columns,
            has_loan_ids.then_some("loan_id").as_slice(),
        ))?;
        if loans.is_empty() {
            // An agent refuses an empty book that is not declared.
            writer.serialize(("Total", columns.map(|_| 0)))?;
        }
        for (index, loan) in loans.into_iter().enumerate() {
            let amounts = loan.position.list_amounts().map(|(_, cents)| cents);
            for id in &loan.holder_ids {
                writer.serialize((id, amounts, has_loan_ids.then_some(index).as_slice()))?;
            }
        }
        Ok(writer.flush()?)
    }
}
