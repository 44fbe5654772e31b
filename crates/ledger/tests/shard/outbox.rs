//! Pages, acknowledgements and the retention of callbacks.

use bulwark_ledger::testing::{build_callback_poll, build_job_id};
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, CallbackId, CallbackPoll, LedgerRequest, LedgerResponse,
    WebhookSetting,
};
use bulwark_types::record::MemberRole;
use bulwark_types::{
    ids::{AgentId, BankId, NodeId},
    time::Timestamp,
};
use futures::{StreamExt, stream};

use crate::support::{
    client::{BANK, Client},
    wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_have_the_newest_callbacks_and_name_the_range_that_they_cover() {
    let client = Client::create().await;
    client.run_jobs(0..5).await;
    let ids = client.list_callback_ids(BANK).await;
    client.acknowledge_callbacks(BANK, &ids[3..4]).await;
    let page = client.send_poll(BANK, build_callback_poll(1, 2, 0)).await;
    assert_eq!(page.sequences, 3..6);
    assert!(
        page.callbacks
            .iter()
            .map(|(id, _)| *id)
            .eq([ids[2], ids[4]])
    );

    // A cursor from before a forced recovery is beyond the end, and learns that without waiting.
    let poll = BankRequest::PollCallbacks(CallbackPoll {
        epoch: Some(Timestamp(1)),
        sequences: 300..u64::MAX,
        max_count: 2,
        wait_ms: u32::MAX,
        number: None,
    });
    let page = client.send_poll(BANK, poll).await;
    assert_eq!((page.sequences, page.callbacks), (6..6, Vec::new()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn numbered_polls_get_each_callback_once_until_a_number_is_repeated() {
    let client = Client::create().await;
    let read_range = async |number| {
        let poll = BankRequest::PollCallbacks(CallbackPoll {
            epoch: None,
            sequences: 1..u64::MAX,
            max_count: 10,
            wait_ms: 0,
            number: Some(number),
        });
        let page = client.send_poll(BANK, poll).await;
        assert!((page.callbacks.iter().map(|(id, _)| id.sequence)).eq(page.sequences.clone()));
        page.sequences
    };
    client.run_jobs(0..2).await;
    assert_eq!(read_range(1).await, 1..3);
    client.run_jobs(2..3).await;
    assert_eq!(read_range(0).await, 3..4);
    assert_eq!(read_range(9).await, 4..4);
    assert_eq!(read_range(0).await, 1..4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledgement_of_a_lost_callback_spares_the_one_that_reuses_its_number() {
    let client = Client::create().await;
    client.run_jobs(0..1).await;
    let ids = client.list_callback_ids(BANK).await;
    let lost_id = CallbackId {
        enqueued_at: ids[0].enqueued_at.subtract_ms(1),
        ..ids[0]
    };
    client.acknowledge_callbacks(BANK, &[lost_id]).await;
    assert_eq!(client.list_callback_ids(BANK).await, ids);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retention_keeps_an_undelivered_result_and_still_ends_for_other_banks() {
    check_retention_of_undelivered_callback(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retention_keeps_the_job_of_an_undelivered_redelivery() {
    check_retention_of_undelivered_callback(true).await;
}

async fn check_retention_of_undelivered_callback(is_redelivery: bool) {
    const OTHER_BANK: BankId = BankId(1);
    let client = Client::create().await;
    client.submit_job(0, 5000).await;
    client.run_jobs(0..0).await;
    if is_redelivery {
        let ids = client.list_callback_ids(BANK).await;
        client.acknowledge_callbacks(BANK, &ids).await;
        (client.call_as_bank(BANK, BankRequest::Redeliver(build_job_id(0)))).await;
    }
    let ids = client.list_callback_ids(BANK).await;
    wait_until(async || {
        client.send_report(Vec::new()).await;
        if let BankResponse::NotFound = client.get_job(OTHER_BANK, 1, 0).await {
            let job = client.build_bank_job(OTHER_BANK, 1, 1000).await;
            client.submit_as_bank(OTHER_BANK, job).await;
        }
        let other_ids = client.list_callback_ids(OTHER_BANK).await;
        client.acknowledge_callbacks(OTHER_BANK, &other_ids).await;
        other_ids.first().copied()
    })
    .await;
    let wait_until_pruned = async |bank, number| {
        wait_until(async || {
            client.send_report(Vec::new()).await;
            matches!(
                client.get_job(bank, number, 0).await,
                BankResponse::NotFound
            )
            .then_some(())
        })
        .await;
    };

    client.shard.set_retention(Some(1));
    wait_until_pruned(OTHER_BANK, 1).await;
    assert_eq!(client.list_callback_ids(BANK).await, ids);
    client.check_history(1).await;
    client.acknowledge_callbacks(BANK, &ids).await;
    wait_until_pruned(BANK, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn callbacks_are_discarded_only_while_every_agent_is_known_to_poll() {
    use WebhookSetting::{Absent, Disabled, Present};
    let client = Client::create().await;
    client.shard.add_agent(BANK);
    let steps = [
        (0, Absent, 1),
        (1, Absent, 0),
        (1, Present, 1),
        (0, Disabled, 2),
        (1, Absent, 3),
        (1, Disabled, 0),
        (1, Absent, 0),
    ];
    for (number, (index, setting, expected_count)) in (0..).zip(steps) {
        client.run_jobs(number..number + 1).await;
        let caller = NodeId::Agent(AgentId { bank: BANK, index });
        wait_until(async || {
            let request =
                LedgerRequest::Bank(Default::default(), BankRequest::ReportWebhook(setting));
            let response = client.shard.send_request(caller, request).await;
            matches!(response, LedgerResponse::Bank(_)).then_some(())
        })
        .await;
        let callback_count = client.list_callback_ids(BANK).await.len();
        assert_eq!(callback_count, expected_count, "step {number}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_acknowledgement_is_dropped_from_an_outbox_with_many_gaps() {
    const CALLBACK_COUNT: u64 = 9000;
    const PAGE_SIZE: usize = 1000;
    let client = Client::create().await;
    client.run_jobs(0..1).await;
    let redeliver = async |_| {
        drop(
            client
                .call_as_bank(BANK, BankRequest::Redeliver(build_job_id(0)))
                .await,
        )
    };
    stream::iter(1..CALLBACK_COUNT)
        .for_each_concurrent(PAGE_SIZE, redeliver)
        .await;
    for parity in 0..2 {
        for start in (1..=CALLBACK_COUNT).step_by(PAGE_SIZE) {
            let poll = BankRequest::PollCallbacks(CallbackPoll {
                epoch: None,
                sequences: start..start + PAGE_SIZE as u64,
                max_count: u32::MAX,
                wait_ms: 0,
                number: None,
            });
            let page = client.send_poll(BANK, poll).await;
            let ids =
                (page.callbacks.iter().map(|(id, _)| *id)).filter(|id| id.sequence % 2 == parity);
            client
                .acknowledge_callbacks(BANK, &Vec::from_iter(ids))
                .await;
        }
    }
    assert_eq!(client.list_callback_ids(BANK).await.len(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retention_ends_while_no_group_reports() {
    let client = Client::create().await;
    client.submit_job(0, 1000).await;
    client.get_job(BANK, 0, 60_000).await;
    client.shard.set_retention(Some(3));
    let ids = client.list_callback_ids(BANK).await;
    client.acknowledge_callbacks(BANK, &ids).await;
    wait_until(async || {
        matches!(client.get_job(BANK, 0, 0).await, BankResponse::NotFound).then_some(())
    })
    .await;
}

/// The authority of b509b2b does not list a bank in `removed_banks`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retention_ends_for_a_bank_that_an_earlier_release_removed() {
    let client = Client::create().await;
    client.submit_job(0, 1000).await;
    client.get_job(BANK, 0, 60_000).await;
    client.shard.install_revision(|topology, record| {
        topology.banks.remove(&BANK);
        topology.settings.retention_seconds = Some(1);
        record.set_role(BANK, MemberRole::Inactive);
    });
    // Only a `Prune` raises `complete_since` here.
    wait_until(async || {
        let response =
            client.call_as_bank(BankId(1), BankRequest::GetHistoryBounds(client.shard.id));
        matches!(response.await, BankResponse::HistoryBounds(bounds) if bounds.complete_since.0 > 0)
            .then_some(())
    })
    .await;
}
