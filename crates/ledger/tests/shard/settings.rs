//! Which revision's settings a shard applies.

use std::{sync::Arc, time::Duration};

use bulwark_protocol::ledger_api::BankResponse;

use crate::support::{
    REPLICA_INDEXES,
    client::{BANK, Client},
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
