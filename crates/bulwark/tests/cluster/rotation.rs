//! Every secret is rotated under load, with the operator's commands.

use std::{
    fs,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use axum::{Router, http::HeaderMap, routing::post};
use bulwark_deploy::{BankManifest, ClusterOptions, LocalCluster};
use bulwark_messages::document::JobDocument;
use bulwark_types::ids::{BankId, NodeId};
use serde_json::{Value, json};
use standardwebhooks::Webhook;
use tokio::net::TcpListener;

use crate::{
    budget::exhaust_budget_of_one_bank,
    membership::{format_directory_names, install_revision, run_authority},
    support::{
        QUERY_COUNT, TIMEOUT, Workspace, assert_refused, build_client, build_small_options,
        connect_desk,
        desk::{Desk, build_request},
        fetch_metric,
        load::Load,
        parse_node, run_successfully, wait_until,
    },
};

/// Submits the load and contributes to it.
const BANK_DIRECTORIES: &str = "bank-01 bank-01-1";
const DAY: Duration = Duration::from_hours(24);

type Callbacks = Arc<Mutex<Vec<(HeaderMap, String)>>>;

async fn start_webhook(options: &mut ClusterOptions) -> Callbacks {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    options.callback_urls.insert(BankId(1), url);
    let callbacks = Callbacks::default();
    let recorded = callbacks.clone();
    let record_callback = async move |headers: HeaderMap, body: String| {
        recorded.lock().unwrap().push((headers, body))
    };
    let router = Router::new().route("/", post(record_callback));
    tokio::spawn(axum::serve(listener, router).into_future());
    callbacks
}

/// Returns whether each of `secrets` verifies each callback.
fn verify_callbacks(callbacks: &Callbacks, secrets: [&str; 2]) -> Vec<[bool; 2]> {
    let verifiers = secrets.map(|secret| Webhook::new(secret).unwrap());
    (callbacks.lock().unwrap().iter())
        .map(|(headers, body)| {
            (verifiers.each_ref()).map(|verifier| verifier.verify(body.as_bytes(), headers).is_ok())
        })
        .collect()
}

async fn wait_for_token(bank: &BankManifest, token: &str, expected_status: u16) {
    for url in &bank.urls {
        wait_until("the agent has reloaded its tokens", async || {
            let request = build_client().get(format!("{url}/v1/account"));
            request.bearer_auth(token).send().await.unwrap().status() == expected_status
        })
        .await;
    }
}

/// Runs `bulwark authority ARGUMENTS`. Checks finish while only every second process has the revision.
async fn install_in_halves(cluster: &LocalCluster, load: &Load, arguments: &str) {
    run_authority(cluster, arguments).await;
    let revision = cluster.get_topology().revision as f64;
    for first_index in 0..2 {
        let nodes = Vec::from_iter(
            cluster
                .list_running_processes()
                .into_iter()
                .skip(first_index)
                .step_by(2),
        );
        install_revision(cluster, &nodes).await;
        for node in nodes {
            wait_until("the process has the revision", async || {
                fetch_metric(cluster, node, "bulwark_topology_revision").await == revision
            })
            .await;
        }
        load.collect_groups(8).await;
    }
}

/// Waits until the expiries of the certificate and of the CA of `node` are `day_count` days away in sum.
async fn wait_for_expiry(cluster: &LocalCluster, node: NodeId, day_count: u32) {
    wait_until("the metric has the certificate's expiry", async || {
        let sum = fetch_metric(
            cluster,
            node,
            "bulwark_certificate_expiry_timestamp_seconds",
        )
        .await;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        (sum - (now * 2 + DAY * day_count).as_secs_f64()).abs() < DAY.as_secs_f64()
    })
    .await;
}

async fn fetch_borrower_digests(bank: &BankManifest) -> Value {
    let request = (build_client().post(format!("{}/v1/borrower-digest", bank.url)))
        .bearer_auth(bank.api_token.expose())
        .json(&json!({"borrower_id": "b-1"}));
    let response = request.send().await.unwrap().error_for_status().unwrap();
    response.json().await.unwrap()
}

#[tokio::test]
async fn every_secret_is_rotated_under_load() {
    let workspace = Workspace::acquire().await;
    let mut options = ClusterOptions {
        agents_per_bank: 2,
        ..build_small_options()
    };
    let callbacks = start_webhook(&mut options).await;
    let cluster = workspace.start_cluster(options).await;
    let directory = cluster.get_directory();
    let (nodes, bank) = (
        cluster.list_running_processes(),
        cluster.get_manifest().banks[1].clone(),
    );
    let (desk, other_desk) = (Desk::new(&bank), connect_desk(&cluster));
    let (jwks, digests) = (desk.fetch_jwks().await, fetch_borrower_digests(&bank).await);
    let budget = exhaust_budget_of_one_bank(&other_desk, "before", "b-1").await;
    assert_eq!(budget, (QUERY_COUNT, "budget_exhausted".into()));
    let read_identities = || {
        let read_file =
            |name| fs::read_to_string(directory.join("bank-01-1/identity").join(name)).unwrap();
        ["ca.pem", "tls-key.pem", "root-secret"].map(read_file)
    };
    let [old_ca, old_tls_key, old_secret] = read_identities();
    let old_topology = cluster.get_topology();
    let load = Load::start(desk.clone());
    load.wait_for_new_checks().await;
    let first_job: JobDocument = desk.run_check("load-0-0", &build_request("load-0-0")).await;

    let rotate =
        async |arguments: String| run_successfully(directory, &format!("rotate {arguments}")).await;
    let token = rotate(format!("api-token {BANK_DIRECTORIES}")).await;
    let webhook_secret = rotate(format!("webhook-secret {BANK_DIRECTORIES}")).await;
    let webhook_secrets = [bank.webhook_secret.expose(), webhook_secret.trim()];
    wait_for_token(&bank, token.trim(), 200).await;
    assert_refused(directory, "rotate api-token bank-01", &["--finish"]).await;

    wait_for_expiry(&cluster, nodes[0], 3650 + 398).await;
    install_in_halves(&cluster, &load, "renew --valid-days 30").await;
    wait_for_expiry(&cluster, nodes[0], 3650 + 30).await;

    // The first process keeps its key, and only gets a certificate from the new CA.
    let names = format_directory_names(&cluster, &nodes[1..]);
    let requests = rotate(format!("tls-key --requests requests {names}")).await
        + &rotate(format!(
            "root-secret --requests requests {BANK_DIRECTORIES}"
        ))
        .await;
    run_successfully(directory, "authority refresh-shares --directory authority").await;
    install_in_halves(&cluster, &load, &format!("rotate begin --ca {requests}")).await;
    assert_refused(
        directory,
        "authority rotate finish --directory authority",
        &["rotate switch"],
    )
    .await;
    install_in_halves(&cluster, &load, "rotate switch").await;
    for &node in &nodes {
        wait_for_expiry(&cluster, node, 3650 + 398).await;
    }
    // The jobs with inputs under the former secret have ended.
    load.wait_for_new_checks().await;
    install_in_halves(&cluster, &load, "rotate finish").await;

    let [ca, tls_key, secret] = read_identities();
    assert!(!ca.contains(&old_ca) && !tls_key.contains(&old_tls_key));
    assert!(
        secret.starts_with(&old_secret) && secret.lines().count() == 2 && !secret.contains("next")
    );
    let topology = cluster.get_topology();
    assert_eq!(topology.rotation, None);
    assert_ne!(
        topology.banks[&bank.id].verifying_key,
        old_topology.banks[&bank.id].verifying_key
    );
    for &node in &nodes {
        assert_eq!(
            topology.get_endpoint(node) == old_topology.get_endpoint(node),
            node == nodes[0]
        );
        if let NodeId::Worker(_) = node {
            wait_until("the member has a refreshed key share", async || {
                fetch_metric(&cluster, node, "bulwark_worker_key_generation").await == 1.0
            })
            .await;
        }
    }
    load.wait_for_new_checks().await;
    let signatures = verify_callbacks(&callbacks, webhook_secrets);
    assert!(signatures.iter().all(|&[is_old, _]| is_old) && signatures.contains(&[true, true]));
    rotate(format!("webhook-secret --finish {BANK_DIRECTORIES}")).await;
    wait_until("only the new secret signs", async || {
        verify_callbacks(&callbacks, webhook_secrets).last() == Some(&[false, true])
    })
    .await;
    load.finish().await;

    // What the former root secret made is still there, also after a restart.
    let agent = parse_node("bank:bank-01");
    cluster.restart_process(agent).unwrap();
    (cluster.wait_until_process_ready(agent, TIMEOUT).await).unwrap();
    assert_eq!(
        desk.submit_check("load-0-0", &build_request("load-0-0"))
            .await,
        first_job
    );
    desk.assert_unprocessable("load-0-0", &build_request("b-2"), "already used")
        .await;
    let page: Value = desk.fetch_json("/v1/checks?limit=500").await;
    assert!(page.to_string().contains(&first_job.job_id.to_string()));
    assert_eq!(fetch_borrower_digests(&bank).await, digests);
    let budget = exhaust_budget_of_one_bank(&other_desk, "after", "b-1").await;
    assert_eq!(budget, (0, "budget_exhausted".into()));
    assert_eq!(desk.fetch_jwks().await, jwks);

    rotate(format!("api-token --finish {BANK_DIRECTORIES}")).await;
    wait_for_token(&bank, bank.api_token.expose(), 401).await;
    wait_for_token(&bank, token.trim(), 200).await;
}
