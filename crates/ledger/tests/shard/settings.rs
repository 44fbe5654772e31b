//! Which revision of the cluster record a shard applies.

use std::time::Duration;

use bulwark_messages::ledger_api::{BankRequest, BankResponse, LedgerRequest, LedgerResponse};
use bulwark_transport::RecordStore;
use bulwark_types::{
    ids::{BankId, NodeId},
    record::{MemberRole, SignedRecord},
    shard_settings::ShardSettings,
    testing::revise_record,
};
use futures::FutureExt;

use crate::support::{
    REPLICA_INDEXES,
    client::{BANK, Client},
    wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_with_an_older_revision_keeps_the_logged_retention_and_fee() {
    let mut client = Client::create().await;
    client.shard.set_retention(Some(1));
    let older_view = client.shard.view.read().clone();
    let older_record = client.shard.records.get_record();
    client.shard.install_revision(|topology, _| {
        topology.settings.fee_cents = 40;
        topology.settings.retention_seconds = None;
    });
    assert_eq!(client.submit_job(0, 3000).await.fee_cents, 40);
    client.get_job(BANK, 0, 60_000).await;
    (client.acknowledge_callbacks(BANK, &client.list_callback_ids(BANK).await)).await;

    // After the restart, only the log has revision 3.
    for index in REPLICA_INDEXES {
        client.shard.stop_replica(index).await.unwrap();
    }
    *client.shard.view.write() = older_view;
    client.shard.records = RecordStore::new(older_record);
    for index in REPLICA_INDEXES {
        client.shard.start_replica(index).await;
    }
    // The reports advance ledger time through one interval of pruning.
    for _ in 0..12 {
        client.send_report(Vec::new()).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let response = client.get_job(BANK, 0, 0).await;
    assert!(matches!(response, BankResponse::Job(_)), "{response:?}");
    assert_eq!(client.submit_job(1, 60_000).await.fee_cents, 40);
}

async fn fetch_settings(client: &Client) -> ShardSettings {
    let request = BankRequest::GetConfiguration { known_digest: None };
    match client.call_as_bank(BANK, request).await {
        BankResponse::Configuration(configuration) => configuration.settings.clone(),
        response => panic!("{response:?}"),
    }
}

async fn is_served(client: &Client, record: &SignedRecord) -> bool {
    let request = LedgerRequest::Bank(record.get_id(), BankRequest::GetAccount);
    match (client
        .shard
        .send_request(NodeId::Agent(BANK.into()), request))
    .await
    {
        LedgerResponse::Bank(_) => true,
        LedgerResponse::RecordMismatch => false,
        response => panic!("{response:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_serves_a_bank_only_under_its_record_or_a_successor() {
    let client = Client::create().await;
    let first = client.shard.records.get_record();
    let second = revise_record(&first, |next| next.settings.fee_cents = 40);
    let fork = revise_record(&revise_record(&first, |_| {}), |_| {});
    assert!(!is_served(&client, &second).await);
    for record in [&second, &fork] {
        let caller = NodeId::Agent(BANK.into());
        let call = |request| client.shard.send_request(caller, request).map(Some);
        let store = RecordStore::new(record.clone());
        store.exchange_records(call).await.unwrap();
    }
    assert!(is_served(&client, &second).await && is_served(&client, &first).await);
    assert!(!is_served(&client, &fork).await);
    assert_eq!(client.submit_job(0, 60_000).await.fee_cents, 40);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn authority_alone_takes_no_lender_out_of_the_checks() {
    let (client, bank) = (Client::create().await, BankId(9));
    let records = &client.shard.records;
    let removal = revise_record(&records.get_record(), |next| {
        next.set_role(bank, MemberRole::Inactive)
    });
    records.offer_record(&removal).unwrap();
    let settings = fetch_settings(&client).await;
    assert_eq!(settings.revision, removal.revision);
    assert!(settings.banks.contains(&bank));

    client.shard.install_revision(|_, _| {});
    wait_until(async || (!fetch_settings(&client).await.banks.contains(&bank)).then_some(())).await;
}
