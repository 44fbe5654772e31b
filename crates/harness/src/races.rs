//! Loan stacking: several banks get an application of one new borrower at the same instant.

use bulwark_messages::document::Application;
use bulwark_types::ids::BankId;
use rand::{Rng, SeedableRng, seq::index::sample};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use crate::{trace::TraceEntry, workload::ArrivalProcess};

const INCOME_CENTS: u64 = 600_000;
/// What the default policy allows for that income.
const MAX_PAYMENT_CENTS: u64 = INCOME_CENTS * 43 / 100;
/// The lone application follows the race's deadline by this much.
const RETRY_DELAY_MS: f64 = 1000.0;

/// Generates the races of `process`. In a third of them all applications fit together, in a third only one
/// fits, and in the rest some do. One bank then applies again, alone.
pub(crate) fn generate_races(
    process: &ArrivalProcess,
    timeout_ms: u32,
    bank_count: u16,
    seed: u64,
) -> Vec<TraceEntry> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(u64::MAX);
    let (mut entries, mut at_ms, end_ms) = (Vec::new(), 0.0, process.duration_seconds * 1e3);
    for race_index in 0.. {
        at_ms += (1e6 * rng.sample::<f64, _>(Exp1) / process.rate_per_second).round() / 1e3;
        if at_ms >= end_ms {
            break;
        }
        // The size is log-uniform, so that pairs are as common as crowds.
        let sizes = 2_f64.ln()..=f64::from(bank_count.max(2) + 1).ln();
        let size = (rng.random_range(sizes).exp() as usize)
            .max(2)
            .min(bank_count.into());
        let fitting_count = [1, rng.random_range(1..=size), size][race_index % 3];
        let build_entry = |bank_index: usize, at_ms| TraceEntry {
            at_ms,
            submitter: BankId(bank_index as u16),
            borrower_id: format!("racer-{race_index:06}"),
            co_borrower_ids: Vec::new(),
            timeout_ms,
            application: Application {
                monthly_income_cents: INCOME_CENTS,
                requested_amount_cents: 200_000,
                monthly_payment_cents: MAX_PAYMENT_CENTS / fitting_count as u64,
                ..Application::default()
            },
            positions: Default::default(),
            repeat: 0,
            hold: true,
            index: 0,
            is_consortium_wide: true,
        };
        let banks = sample(rng, bank_count.into(), size);
        entries.extend(banks.iter().map(|bank| build_entry(bank, at_ms)));
        let retry_ms = at_ms + f64::from(timeout_ms) + RETRY_DELAY_MS;
        entries.extend((retry_ms < end_ms).then(|| build_entry(banks.index(0), retry_ms)));
    }
    entries
}
