//! The rules that concern a bank's fee totals.

use std::collections::BTreeMap;

use bulwark_messages::{document::FeeState, ledger_api::Account};
use bulwark_types::ids::BankId;

use super::{Rule, Violations, job::CheckedJob};
use crate::history::count_jobs;
use crate::history::{AccountRead, History};

/// When the clients of one bank first saw each event, in ascending order.
#[derive(Default)]
struct BankEvents {
    acknowledgement_times_us: Vec<u64>,
    charge_times_us: Vec<u64>,
    refund_times_us: Vec<u64>,
    charged_cents: u64,
    refunded_cents: u64,
}

fn collect_events(jobs: &[CheckedJob]) -> BTreeMap<BankId, BankEvents> {
    let mut banks = BTreeMap::<BankId, BankEvents>::new();
    for job in jobs {
        let events = banks.entry(job.summary.bank).or_default();
        events.acknowledgement_times_us.extend(job.acknowledged_us);
        match job.settlement {
            Some((time_us, FeeState::Charged, cents)) => {
                events.charge_times_us.push(time_us);
                events.charged_cents += cents;
            }
            Some((time_us, FeeState::Refunded, cents)) => {
                events.refund_times_us.push(time_us);
                events.refunded_cents += cents;
            }
            _ => {}
        }
    }
    for events in banks.values_mut() {
        events.acknowledgement_times_us.sort_unstable();
        events.charge_times_us.sort_unstable();
        events.refund_times_us.sort_unstable();
    }
    banks
}

/// Checks each bank's final totals, and that each read during the run reflects what was seen before it.
pub(super) fn check_accounts(history: &History, jobs: &[CheckedJob], violations: &mut Violations) {
    let mut banks = collect_events(jobs);
    for (&bank, initial) in &history.initial_accounts {
        let events = banks.entry(bank).or_default();
        let expected = Account {
            charged_count: initial.charged_count + events.charge_times_us.len() as u64,
            refunded_count: initial.refunded_count + events.refund_times_us.len() as u64,
            charged_cents: initial.charged_cents + events.charged_cents,
            refunded_cents: initial.refunded_cents + events.refunded_cents,
            ..Account::default()
        };
        let account = history.final_accounts.get(&bank);
        if account != Some(&expected) {
            let description =
                format!("the final account of {bank} is {account:?}, expected {expected:?}");
            violations.add(Rule::CorrectFee, description);
        }
        for read in history
            .account_reads
            .iter()
            .filter(|read| read.bank == bank)
        {
            if is_stale(read, initial, events) {
                let description =
                    format!("{read:?} lacks a job or a terminal state that a client saw earlier");
                violations.add(Rule::LinearizableRead, description);
            }
        }
    }
}

fn is_stale(read: &AccountRead, initial: &Account, events: &BankEvents) -> bool {
    let count_earlier =
        |times_us: &[u64]| times_us.partition_point(|&time_us| time_us < read.sent_us) as u64;
    let account = &read.account;
    count_jobs(account) < count_jobs(initial) + count_earlier(&events.acknowledgement_times_us)
        || account.charged_count < initial.charged_count + count_earlier(&events.charge_times_us)
        || account.refunded_count < initial.refunded_count + count_earlier(&events.refund_times_us)
}
