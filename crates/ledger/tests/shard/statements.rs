//! The sums of a statement equal those of a listing.

use bulwark_messages::ledger_api::{Account, BankRequest, BankResponse, FeeQuery, JobState};
use bulwark_types::time::Timestamp;

use crate::support::client::{BANK, Client, expect_variant};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sums_of_any_period_equal_those_of_its_listed_jobs() {
    let client = Client::create().await;
    for first in (0..60).step_by(20) {
        client.run_jobs(first..first + 20).await;
        let job_id = bulwark_ledger::testing::build_job_id(first);
        (client.call_as_bank(BANK, BankRequest::Redeliver(job_id))).await;
    }
    let jobs = client.list_jobs(0, Timestamp(0)).await;
    let get_time = |index: usize| match jobs[index].1.state {
        JobState::Completed { decided_at, .. } => decided_at,
        ref state => panic!("expected Completed, got {state:?}"),
    };
    let end = Timestamp(u64::MAX);
    for period in [
        Timestamp(0)..end,
        get_time(25)..end,
        Timestamp(0)..get_time(45),
        get_time(25)..get_time(45),
        end..Timestamp(0),
    ] {
        let (mut expected, mut total) = (Account::default(), Account::default());
        for index in (0..jobs.len()).filter(|&index| period.contains(&get_time(index))) {
            expected.settle_fee(jobs[index].1.fee_cents, true);
        }
        let request = BankRequest::SumFees(FeeQuery {
            period,
            first_sequence: 0,
        });
        let sums = expect_variant!(
            client.call_as_bank(BANK, request).await,
            BankResponse::FeeSums
        );
        sums.days.into_values().for_each(|fees| total += fees);
        assert_eq!((total, sums.next_sequence), (expected, None));
    }
}
