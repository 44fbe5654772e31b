//! What a shard answers about a key whose slot has moved away.

use bulwark_messages::{
    key_lookup::merge_lookups,
    ledger_api::{BankRequest, BankResponse},
};
use bulwark_types::ids::{JobId, ShardId};

use crate::{
    policies::restart_shard,
    support::client::{BANK, Client, expect_variant},
};

const TARGET: ShardId = ShardId(1);

async fn find_submission(
    client: &Client,
    submission_id: JobId,
    route_revision: u64,
) -> BankResponse {
    (client.call_as_bank(
        BANK,
        BankRequest::FindSubmission {
            submission_id,
            route_revision,
        },
    ))
    .await
}

/// Key 0 has a decided job, key 1 has one whose outcome is lost, and key 2 has none.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovered_previous_owner_hides_no_later_job_of_a_key() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    client.run_jobs(0..1).await;
    let first_job = client.submit_job(0, 60_000).await;
    let later_job = client.submit_job(1, 60_000).await;
    client.shard.install_revision(|_, record| {
        let result = (record.slots).rebalance_slots(
            &[(TARGET, 1)].into(),
            &[TARGET].into(),
            record.revision,
        );
        result.expect("a valid move");
    });
    let (revision, new_job) = (
        client.shard.records.get_id().revision,
        client.build_job(2, 60_000).await,
    );
    let ids = [&first_job.header, &later_job.header, &new_job.header]
        .map(|header| header.get_submission_id());
    restart_shard(&client, true).await;

    assert!(matches!(
        client.submit_as_bank(BANK, new_job).await,
        BankResponse::Moved
    ));
    assert!(matches!(
        find_submission(&client, ids[1], revision).await,
        BankResponse::OutcomeLost(_)
    ));
    for id in ids {
        let outdated = find_submission(&client, id, 0).await;
        assert!(matches!(outdated, BankResponse::Moved), "{outdated:?}");
        let mut responses = [
            find_submission(&client, id, revision).await,
            BankResponse::Job(later_job.clone()),
        ];
        for _ in 0..2 {
            responses.reverse();
            assert_eq!(
                expect_variant!(merge_lookups(responses.clone()), BankResponse::Job),
                later_job
            );
            assert!(matches!(
                merge_lookups([BankResponse::Moved, responses[0].clone()]),
                BankResponse::Moved
            ));
        }
    }
}
