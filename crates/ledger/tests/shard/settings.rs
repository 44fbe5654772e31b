//! Which revision's settings a shard applies.

use std::{sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{BankRequest, BankResponse};
use bulwark_types::{
    ids::{AgentId, BankId, Digest, NodeId},
    shard_settings::ShardSettings,
    topology::{Rotation, Topology},
};
use futures::future::join_all;

use crate::support::{
    REPLICA_INDEXES,
    client::{BANK, Client},
    wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_with_an_older_revision_keeps_the_logged_retention_and_fee() {
    let client = Client::create().await;
    let install_revision = |revision, fee_cents, retention_seconds| {
        let mut view = client.shard.view.write();
        let topology = Arc::make_mut(&mut view.topology);
        topology.revision = revision;
        topology.settings.fee_cents = fee_cents;
        topology.settings.retention_seconds = retention_seconds;
    };
    install_revision(3, 40, None);
    assert_eq!(client.submit_job(0, 3000).await.fee_cents, 40);
    client.get_job(BANK, 0, 60_000).await;
    (client.acknowledge_callbacks(BANK, &client.list_callback_ids(BANK).await)).await;

    // After the restart, only the log has revision 3.
    for index in REPLICA_INDEXES {
        client.shard.stop_replica(index).await.unwrap();
    }
    install_revision(2, 25, Some(1));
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

/// Banks 7 and 8 join in revisions 3 and 4, which the restored log lacks. No agent has revision 5.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_omits_no_bank_that_has_joined_since_the_backup() {
    let client = Client::create().await;
    client.shard.wait_for_voters().await;
    let all_banks = client.shard.view.read().topology.banks.clone();
    let install_revision = |revision, bank_count| {
        let mut view = client.shard.view.write();
        let topology = Arc::make_mut(&mut view.topology);
        topology.revision = revision;
        topology.banks = all_banks.clone().into_iter().take(bank_count).collect();
    };
    let fetch_settings = async |bank, revision| report_revision(&client, bank, revision).await;
    install_revision(2, 7);
    client.submit_job(0, 60_000).await;

    for index in REPLICA_INDEXES {
        client.shard.stop_replica(index).await.unwrap();
        bulwark_consensus::record_data_loss(&client.shard.get_directory(index)).unwrap();
    }
    install_revision(5, 9);
    join_all(REPLICA_INDEXES.map(|index| client.shard.start_replica(index))).await;
    assert_eq!(fetch_settings(0, 4).await.banks.len(), 9);
    // The number of revision 4 does not show that it lists the two banks.
    join_all((0..9).map(|bank| fetch_settings(bank, 4))).await;
    assert_eq!(fetch_settings(0, 4).await.joining_banks.len(), 2);
    let mut topology = (*client.shard.view.read().topology).clone();
    topology.revision = 4;
    let report_known_banks = async |bank| {
        let banks = fetch_settings(bank, 4).await.list_known_banks(&topology);
        (client.call_as_bank(BankId(bank), BankRequest::ReportKnownBanks(banks))).await
    };
    wait_until(async || {
        join_all((0..9).map(&report_known_banks)).await;
        (fetch_settings(0, 4).await.joining_banks.is_empty()).then_some(())
    })
    .await;
}

/// Has `bank` report `revision`, and returns the shard's settings afterwards.
async fn report_revision(client: &Client, bank: u16, revision: u64) -> ShardSettings {
    let request = BankRequest::GetConfiguration {
        revision,
        known_digest: None,
    };
    match client.call_as_bank(BankId(bank), request).await {
        BankResponse::Configuration(configuration) => configuration.settings.clone(),
        response => panic!("{response:?}"),
    }
}

const JOINING_BANK: BankId = BankId(9);
const JOINING_AGENT: NodeId = NodeId::Agent(AgentId {
    bank: JOINING_BANK,
    index: 0,
});

/// Has the shard log `topology` without `JOINING_BANK`, as after a removal or a restore, and then with it as `revision`.
async fn log_addition(client: &Client, topology: &Topology, revision: u8) {
    let mut previous = topology.clone();
    previous.banks.remove(&JOINING_BANK);
    for (mut topology, revision) in [(previous, revision - 1), (topology.clone(), revision)] {
        topology.revision = revision.into();
        client.shard.view.write().topology = Arc::new(topology);
        client.submit_job(revision.into(), 60_000).await;
    }
}

/// Has every bank send the reports of an agent with `topology`, and returns whether no bank is joining afterwards.
async fn report_topology(client: &Client, topology: &Topology) -> bool {
    for &bank in topology.banks.keys() {
        let settings = report_revision(client, bank.0, topology.revision).await;
        let report = BankRequest::ReportKnownBanks(settings.list_known_banks(topology));
        client.call_as_bank(bank, report).await;
    }
    let settings = report_revision(client, 0, topology.revision).await;
    settings.joining_banks.is_empty()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_entry_counts_for_a_rotated_or_replaced_key_and_not_for_a_returning_bank() {
    let client = Client::create().await;
    let former = (*client.shard.view.read().topology).clone();
    let mut rotated = former.clone();
    rotated.switch_keys(Rotation {
        tls_key_digests: [(JOINING_AGENT, Digest([0xab; 32]))].into(),
        ..Rotation::default()
    });
    let returned = Topology {
        rotation: None,
        ..rotated.clone()
    };
    let replaced = Topology {
        replacement_revisions: [(JOINING_AGENT, 7)].into(),
        ..returned.clone()
    };

    log_addition(&client, &returned, 3).await;
    assert!(
        !report_topology(&client, &former).await,
        "an entry from before the removal counts"
    );
    for (topology, revision) in [(&rotated, 5), (&replaced, 7)] {
        log_addition(&client, topology, revision).await;
        wait_until(async || report_topology(&client, &former).await.then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_of_a_known_bank_does_not_count_for_its_later_return() {
    let client = Client::create().await;
    let topology = client.shard.view.read().topology.clone();
    log_addition(&client, &topology, 3).await;
    wait_until(async || report_topology(&client, &topology).await.then_some(())).await;
    log_addition(&client, &topology, 5).await;
    let settings = report_revision(&client, JOINING_BANK.0, 5).await;
    assert_eq!(settings.joining_banks, [(JOINING_BANK, 5)].into());
}
