//! Generation of traces: Poisson arrivals, Zipf banks and borrowers, and mixed verdicts.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::LazyLock};

use bulwark_messages::document::Application;
use bulwark_types::{ids::BankId, policy::PolicyFile};
use clap::value_parser;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Exp1, Zipf};

use crate::{
    books::{Books, Position},
    trace::TraceEntry,
};

const BORROWER_COUNT: usize = 50_000;
const BANK_ZIPF_EXPONENT: f64 = 1.0;
const BORROWER_ZIPF_EXPONENT: f64 = 0.8;
const CONTRIBUTOR_COUNT_RANGE: RangeInclusive<usize> = 2..=8;
const LENDER_COUNT_RANGE: RangeInclusive<usize> = 1..=6;
/// The share of submissions that are sent more than once.
const REPEAT_PROBABILITY: f64 = 0.01;

/// One Poisson arrival process.
#[derive(Debug, Clone)]
pub(crate) struct ArrivalProcess {
    /// The bank that submits every job, or `None` for Zipf banks.
    pub submitter: Option<BankId>,
    pub start_seconds: f64,
    pub duration_seconds: f64,
    pub rate_per_second: f64,
}

/// The shares of the generated jobs that use each feature, independently of the others.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub(crate) struct LoanMix {
    /// Share of the generated jobs with co-borrowers
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u32).range(0..=100))]
    pub joint_percent: u32,
    /// Share of the generated jobs with a payoff
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u32).range(0..=100))]
    pub refinance_percent: u32,
    /// Share of the generated jobs with a hold
    #[arg(long, value_name = "PERCENT", default_value_t = 0, requires = "consortium_wide", value_parser = value_parser!(u32).range(0..=100))]
    pub hold_percent: u32,
}

/// Draws nothing for a share of 0, so a seed keeps its trace without the feature.
fn draw_feature(percent: u32, rng: &mut impl Rng) -> bool {
    percent > 0 && rng.random_ratio(percent, 100)
}

/// The parameters of a generated trace.
pub(crate) struct Workload {
    pub arrival_processes: Vec<ArrivalProcess>,
    pub timeout_range_ms: RangeInclusive<u32>,
    pub is_consortium_wide: bool,
    pub mix: LoanMix,
}

/// The borrowers and their positions, which depend only on the seed and the number of banks.
pub(crate) struct Population {
    seed: u64,
    bank_count: u16,
    bank_distribution: Zipf<f64>,
    /// Each borrower's lenders.
    borrowers: Vec<Vec<(BankId, Position)>>,
    pub books: Books,
}

fn format_borrower_id(index: usize) -> String {
    format!("borrower-{index:06}")
}

fn format_partner_id(index: usize) -> String {
    format!("partner-{index:06}")
}

fn build_zipf(element_count: usize, exponent: f64) -> Zipf<f64> {
    Zipf::new(element_count as f64, exponent).expect("element_count and exponent are positive")
}

/// Returns a random `factors` multiple of `amount`.
fn scale_randomly(amount: u64, factors: RangeInclusive<f64>, rng: &mut impl Rng) -> u64 {
    (amount as f64 * rng.random_range(factors)) as u64
}

fn draw_position(rng: &mut impl Rng) -> Position {
    let balance_cents = 10_f64.powf(rng.random_range(5.0..7.7)) as u64;
    Position {
        balance_cents,
        variable_rate_balance_cents: scale_randomly(balance_cents, -0.5..=1.0, rng),
        monthly_payment_cents: scale_randomly(balance_cents, 0.003..=0.012, rng),
    }
}

/// Returns the lowest income with which the default policy's `stress_ok` holds.
fn compute_min_stress_income(payment_cents: u64, variable_rate_cents: u64) -> u64 {
    static POLICY: LazyLock<PolicyFile> = LazyLock::new(PolicyFile::default);
    let mut incomes = Vec::from_iter(POLICY.rules.scenarios.iter().map(|scenario| {
        (120_000 * payment_cents + u64::from(scenario.rate_shock_bps) * variable_rate_cents)
            .div_ceil(12 * u64::from(scenario.max_dti_bps))
    }));
    *incomes
        .select_nth_unstable(POLICY.rules.min_passed_scenarios as usize - 1)
        .1
}

/// Draws an application near the default limits: three in twenty are within a cent of a limit.
/// A quarter of the loans have a variable rate, and another quarter have one in part. With a `payoff`, the new loan alone passes.
fn draw_application(
    positions: &BTreeMap<BankId, Position>,
    payoff: Position,
    rng: &mut impl Rng,
) -> Application {
    let requested_amount_cents = rng.random_range(100_000..5_000_000);
    let monthly_payment_cents = scale_randomly(requested_amount_cents, 0.005..=0.03, rng);
    let variable_rate_amount_cents = match requested_amount_cents % 4 {
        0 => requested_amount_cents,
        1 => requested_amount_cents / 2,
        _ => 0,
    };
    let (mut balance, mut payment) = (requested_amount_cents, monthly_payment_cents);
    let mut variable_rate_balance = variable_rate_amount_cents;
    for position in positions.values() {
        balance += position.balance_cents;
        variable_rate_balance += position.variable_rate_balance_cents;
        payment += position.monthly_payment_cents;
    }
    balance = balance.saturating_sub(payoff.balance_cents);
    variable_rate_balance =
        variable_rate_balance.saturating_sub(payoff.variable_rate_balance_cents);
    payment = payment.saturating_sub(payoff.monthly_payment_cents);
    let mut monthly_income_cents = match rng.random_range(0..20) {
        0 => payment * 10_000 / 4300 + rng.random_range(0..=1),
        1 => balance / 60 + rng.random_range(0..=1),
        2 => compute_min_stress_income(payment, variable_rate_balance)
            .saturating_sub(rng.random_range(0..=1)),
        _ => scale_randomly(payment, 1.8..=3.6, rng),
    };
    if payoff != Position::default() {
        monthly_income_cents = monthly_income_cents
            .max((monthly_payment_cents * 10_000).div_ceil(4300))
            .max(requested_amount_cents.div_ceil(60))
            .max(compute_min_stress_income(
                monthly_payment_cents,
                variable_rate_amount_cents,
            ));
    }
    Application {
        monthly_income_cents,
        requested_amount_cents,
        monthly_payment_cents,
        variable_rate_amount_cents,
        payoff_balance_cents: payoff.balance_cents,
        payoff_monthly_payment_cents: payoff.monthly_payment_cents,
        payoff_variable_rate_cents: payoff.variable_rate_balance_cents,
    }
}

impl Population {
    /// Generates the borrowers of `bank_count` banks, which must be positive. With `has_households`, each has a
    /// partner, who shares its first loan and has another. That changes no borrower's own positions.
    pub fn generate(seed: u64, bank_count: u16, has_households: bool) -> Self {
        let mut population = Self {
            seed,
            bank_count,
            bank_distribution: build_zipf(bank_count.into(), BANK_ZIPF_EXPONENT),
            borrowers: Vec::new(),
            books: Books::default(),
        };
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..BORROWER_COUNT {
            let mut lenders: Vec<(BankId, Position)> = Vec::new();
            for _ in 0..rng.random_range(LENDER_COUNT_RANGE) {
                let bank = population.draw_bank(rng);
                if lenders.iter().all(|(lender, _)| *lender != bank) {
                    lenders.push((bank, draw_position(rng)));
                }
            }
            population.borrowers.push(lenders);
        }
        for index in 0..BORROWER_COUNT {
            let ids = [format_borrower_id(index), format_partner_id(index)];
            for (loan_index, &(bank, position)) in population.borrowers[index].iter().enumerate() {
                let holder_count = if has_households && loan_index == 0 {
                    2
                } else {
                    1
                };
                population
                    .books
                    .insert(bank, &ids[..holder_count], position);
            }
            if has_households {
                let bank = population.draw_bank(rng);
                population.books.insert(bank, &ids[1..], draw_position(rng));
            }
        }
        population
    }

    /// Generates the trace numbered `trace_index`, and keeps the entries whose submitter passes
    /// `is_selected`. The kept entries do not depend on which others are kept.
    pub fn generate_trace(
        &self,
        workload: &Workload,
        trace_index: u64,
        is_selected: impl Fn(BankId) -> bool,
    ) -> Vec<TraceEntry> {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(trace_index.wrapping_add(1));
        let mut entries = Vec::new();
        for process in &workload.arrival_processes {
            let mut time_seconds = process.start_seconds;
            loop {
                time_seconds += rng.sample::<f64, _>(Exp1) / process.rate_per_second;
                if time_seconds >= process.start_seconds + process.duration_seconds {
                    break;
                }
                let submitter = process.submitter.unwrap_or_else(|| self.draw_bank(rng));
                let entry = self.draw_entry(time_seconds, submitter, workload, rng);
                entries.extend(is_selected(submitter).then_some(entry));
            }
        }
        entries.sort_by(|left, right| left.at_ms.total_cmp(&right.at_ms));
        entries
    }

    fn draw_bank(&self, rng: &mut impl Rng) -> BankId {
        BankId(self.bank_distribution.sample(rng) as u16 - 1)
    }

    fn draw_entry(
        &self,
        time_seconds: f64,
        submitter: BankId,
        workload: &Workload,
        rng: &mut impl Rng,
    ) -> TraceEntry {
        let timeout_ms = rng.random_range(workload.timeout_range_ms.clone());
        let borrower_index =
            build_zipf(BORROWER_COUNT, BORROWER_ZIPF_EXPONENT).sample(rng) as usize - 1;
        let lenders = self.borrowers[borrower_index].iter().copied();
        let contributor_count = match workload.is_consortium_wide {
            true => lenders.len(),
            false => (rng.random_range(CONTRIBUTOR_COUNT_RANGE)).min(self.bank_count.into()),
        };
        let mut positions: BTreeMap<_, _> = lenders.take(contributor_count).collect();
        // Banks are added only once every lender is named, so they have no record of the borrower.
        while positions.len() < contributor_count {
            positions.entry(self.draw_bank(rng)).or_default();
        }
        let is_repeated = rng.random_bool(REPEAT_PROBABILITY);
        let mut entry = TraceEntry {
            at_ms: (time_seconds * 1e6).round() / 1e3,
            submitter,
            borrower_id: format_borrower_id(borrower_index),
            co_borrower_ids: Vec::new(),
            timeout_ms,
            application: Application::default(),
            positions,
            is_consortium_wide: workload.is_consortium_wide,
            repeat: 0,
            hold: draw_feature(workload.mix.hold_percent, rng),
            index: 0,
        };
        if draw_feature(workload.mix.joint_percent, rng) {
            // Most are couples, and the others add a second household.
            let other_index =
                (borrower_index + rng.random_range(1..BORROWER_COUNT)) % BORROWER_COUNT;
            entry.co_borrower_ids = vec![
                format_partner_id(borrower_index),
                format_borrower_id(other_index),
                format_partner_id(other_index),
            ];
            entry
                .co_borrower_ids
                .truncate(rng.random_range(0..=3_usize).max(1));
            entry.read_positions(&self.books);
        }
        // Most pay off a booked loan, and the others claim any amount.
        let payoff = match draw_feature(workload.mix.refinance_percent, rng) {
            true if rng.random_ratio(3, 4) => self.borrowers[borrower_index][0].1,
            true => draw_position(rng),
            false => Position::default(),
        };
        entry.application = draw_application(&entry.positions, payoff, rng);
        if is_repeated {
            entry.repeat = rng.random_range(1..=2);
        }
        entry
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::plaintext::compute_verdict;

    fn build_workload() -> Workload {
        Workload {
            arrival_processes: vec![ArrivalProcess {
                submitter: None,
                start_seconds: 0.0,
                duration_seconds: 10.0,
                rate_per_second: 1000.0,
            }],
            timeout_range_ms: 3000..=3000,
            is_consortium_wide: false,
            mix: LoanMix::default(),
        }
    }

    #[test]
    fn trace_has_the_rate_constant_positions_every_verdict_and_every_limit() {
        let mut population = Population::generate(1, 60, false);
        let entries = population.generate_trace(&build_workload(), 0, |_| true);
        assert!((9600..10_400).contains(&entries.len()));
        let books = &mut population.books;
        let rules = serde_json::to_value(PolicyFile::default().rules).unwrap();
        let policy = serde_json::from_value(rules).unwrap();
        let (mut verdicts, mut reached_limits) = (BTreeSet::new(), BTreeSet::new());
        let get_bits = |entry: &TraceEntry| {
            let verdict = compute_verdict(&policy, entry, &[]);
            [verdict.dti_ok, verdict.exposure_ok, verdict.stress_ok]
        };
        for entry in &entries {
            assert!(CONTRIBUTOR_COUNT_RANGE.contains(&entry.positions.len()));
            for (&bank, &position) in &entry.positions {
                assert!(books.insert(bank, &entry.list_applicant_ids(), position));
            }
            let bits = get_bits(entry);
            verdicts.insert(bits);
            for change_cents in [-1, 1] {
                let mut neighbor = entry.clone();
                let income = &mut neighbor.application.monthly_income_cents;
                *income = income.strict_add_signed(change_cents);
                let neighbor_bits = get_bits(&neighbor);
                let changed_indexes = (0..3).filter(|&index| bits[index] != neighbor_bits[index]);
                reached_limits.extend(changed_indexes.map(|index| (index, change_cents)));
            }
        }
        // Each of the three limits is reached from both sides.
        assert_eq!(reached_limits.len(), 6);
        assert_eq!(verdicts.len(), 8);
    }

    #[test]
    fn joint_refinances_are_valid_and_get_both_decisions() {
        let workload = Workload {
            is_consortium_wide: true,
            mix: LoanMix {
                joint_percent: 100,
                refinance_percent: 100,
                hold_percent: 0,
            },
            ..build_workload()
        };
        let rules = PolicyFile::default().rules;
        let policy = serde_json::from_value(serde_json::to_value(&rules).unwrap()).unwrap();
        let mut kinds = BTreeSet::new();
        for entry in Population::generate(3, 60, true).generate_trace(&workload, 0, |_| true) {
            assert!(entry.application.has_payoff());
            assert_eq!(
                entry
                    .application
                    .validate()
                    .and(entry.application.check_new_loan(&rules)),
                Ok(())
            );
            kinds.insert((
                entry.co_borrower_ids.len(),
                compute_verdict(&policy, &entry, &[]).approved,
            ));
        }
        assert_eq!(kinds.len(), 6);
    }

    #[test]
    fn selected_banks_get_the_same_entries_as_in_the_whole_trace() {
        let population = Population::generate(2, 60, false);
        let is_even = |bank: BankId| bank.0.is_multiple_of(2);
        let mut expected = population.generate_trace(&build_workload(), 5, |_| true);
        expected.retain(|entry| is_even(entry.submitter));
        let encode_trace = |trace_index| {
            serde_json::to_string(&population.generate_trace(
                &build_workload(),
                trace_index,
                is_even,
            ))
        };
        let expected = serde_json::to_string(&expected).unwrap();
        assert!(encode_trace(5).unwrap() == expected);
        assert!(encode_trace(6).unwrap() != expected);
    }
}
