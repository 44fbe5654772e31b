//! Retention, while a bank's endpoint fails.

use std::fs;

use bulwark_types::ids::{BankId, NodeId};
use serde_json::{Value, json};

use crate::membership::revise_topology;
use crate::support::{
    TIMEOUT, Workspace, build_small_options, connect_desk,
    desk::{Desk, build_request},
    fetch_metric, parse_node, wait_until,
    webhook::Webhook,
};

#[tokio::test]
async fn an_undelivered_result_outlasts_its_retention() {
    let workspace = Workspace::acquire().await;
    let webhook = Webhook::start().await;
    let mut options = build_small_options();
    options.settings.retention_seconds = Some(1);
    options.set_callback_url(&webhook.url);
    (options.callback_urls).insert(BankId(0), format!("{}/unknown-route", webhook.url));
    let cluster = workspace.start_cluster(options.clone()).await;
    let mut request = build_request("b-1");
    request["timeout_ms"] = json!(5000);
    let undelivered = connect_desk(&cluster).run_check("first", &request).await;
    let other_desk = Desk::new(&cluster.get_manifest().banks[1]);
    other_desk.run_check("second", &request).await;
    wait_until("the other bank's later job is deleted", async || {
        other_desk.fetch_json::<Value>("/v1/checks").await["jobs"] == json!([])
    })
    .await;

    options.set_callback_url(&webhook.url);
    cluster.configure_agents(&options).unwrap();
    cluster
        .restart_process(NodeId::Agent(BankId(0).into()))
        .unwrap();
    let has_callback = async || !webhook.list_callbacks(undelivered.job_id).is_empty();
    wait_until("the callback arrives", has_callback).await;
}

#[tokio::test]
async fn an_omitted_callback_url_loses_no_callback_and_a_polling_banks_jobs_are_deleted() {
    let workspace = Workspace::acquire().await;
    let webhook = Webhook::start().await;
    let mut options = build_small_options();
    options.settings.retention_seconds = Some(1);
    options.callback_urls.insert(BankId(0), webhook.url.clone());
    let cluster = workspace.start_cluster(options.clone()).await;
    let mut request = build_request("b-1");
    request["timeout_ms"] = json!(5000);
    let polling_desk = Desk::new(&cluster.get_manifest().banks[1]);
    let wait_for_deletion = async |key| {
        polling_desk.run_check(key, &request).await;
        wait_until("the polling bank's job is deleted", async || {
            polling_desk.fetch_json::<Value>("/v1/checks").await["jobs"] == json!([])
        })
        .await;
    };
    wait_for_deletion("first").await;

    let agent = NodeId::Agent(BankId(0).into());
    let config_path = cluster.get_process_directory(agent).path.join("node.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(
        &config_path,
        config.replace("callback_url", "# callback_url"),
    )
    .unwrap();
    cluster.restart_process(agent).unwrap();
    (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    let undelivered = connect_desk(&cluster).run_check("second", &request).await;
    wait_for_deletion("third").await;

    cluster.stop_process(agent).await;
    fs::write(&config_path, config).unwrap();
    cluster.spawn_process(agent).unwrap();
    let has_callback = async || !webhook.list_callbacks(undelivered.job_id).is_empty();
    wait_until("the callback arrives", has_callback).await;
}

#[tokio::test]
async fn a_key_that_is_used_again_after_retention_gets_another_job_id() {
    let workspace = Workspace::acquire().await;
    let mut options = build_small_options();
    options.settings.retention_seconds = Some(1);
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let mut request = build_request("b-1");
    request["timeout_ms"] = json!(5000);
    let other_desk = Desk::new(&cluster.get_manifest().banks[1]);
    let mut long_request = build_request("b-2");
    long_request["timeout_ms"] = json!(60_000);
    let long_job = other_desk.run_check("key", &long_request).await;
    let first_id = desk.run_check("key", &request).await.job_id;
    let is_deleted = async || {
        let read = desk.build_read(&format!("/v1/checks/{first_id}"));
        read.send().await.unwrap().status() == 404
    };
    wait_until("the job is deleted", is_deleted).await;
    assert_ne!(desk.run_check("key", &request).await.job_id, first_id);
    assert!(is_deleted().await);
    // The earlier job is kept until its deadline, and has extended no other job's retention.
    assert_eq!(other_desk.run_check("key", &long_request).await, long_job);
}

#[tokio::test]
async fn an_undelivered_callback_keeps_only_its_own_banks_entries_and_only_until_the_banks_removal()
{
    let workspace = Workspace::acquire().await;
    let webhook = Webhook::start().await;
    let mut options = build_small_options();
    options.settings.retention_seconds = Some(1);
    (options.callback_urls).insert(BankId(0), format!("{}/unknown-route", webhook.url));
    let cluster = workspace.start_cluster(options).await;
    let mut request = build_request("b-1");
    request["timeout_ms"] = json!(5000);
    request["reference"] = json!("loan-1");
    let desk = connect_desk(&cluster);
    let undelivered = desk.run_check("first", &request).await;
    let other_desk = Desk::new(&cluster.get_manifest().banks[1]);
    for key in ["second", "third"] {
        other_desk.run_check(key, &request).await;
    }
    wait_until("the other bank's jobs are deleted", async || {
        other_desk.fetch_json::<Value>("/v1/checks").await["jobs"] == json!([])
    })
    .await;
    let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
    let count_entries =
        async || fetch_metric(&cluster, replicas[0], "bulwark_ledger_retained_jobs").await;
    wait_until("their space is free", async || count_entries().await == 1.0).await;

    for replica in replicas {
        cluster.stop_process(replica).await;
        cluster.spawn_process(replica).unwrap();
        (cluster.wait_until_process_ready(replica, TIMEOUT).await).unwrap();
    }
    for query in ["limit=10", "idempotency_key=first", "reference=loan-1"] {
        let page: Value = desk.fetch_json(&format!("/v1/checks?{query}")).await;
        assert_eq!(page["jobs"], json!([undelivered]), "{query}");
    }
    assert_eq!(
        desk.wait_until_terminal(undelivered.job_id).await,
        undelivered
    );

    cluster.stop_process(parse_node("bank:bank-00")).await;
    revise_topology(&cluster, "remove bank-00").await;
    wait_until("the removed bank's job is deleted", async || {
        count_entries().await == 0.0
    })
    .await;
}

#[tokio::test]
async fn long_timeout_extends_the_retention_of_no_later_job_of_its_bank() {
    let workspace = Workspace::acquire().await;
    let mut options = build_small_options();
    options.settings.retention_seconds = Some(1);
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let run_job = async |key: &str, timeout_ms: u32| {
        let mut request = build_request(key);
        request["timeout_ms"] = timeout_ms.into();
        format!("/v1/checks/{}", desk.run_check(key, &request).await.job_id)
    };
    let fetch_status = async |path: &str| desk.build_read(path).send().await.unwrap().status();
    let long_path = run_job("b-1", 60_000).await;
    let short_path = run_job("b-2", 5000).await;
    wait_until("the short job is deleted", async || {
        fetch_status(&short_path).await == 404
    })
    .await;
    assert_eq!(fetch_status(&long_path).await, 200);
    assert_ne!(run_job("b-2", 5000).await, short_path);
}
