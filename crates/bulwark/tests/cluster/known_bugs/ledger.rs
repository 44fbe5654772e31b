//! Restores, settings, retention and listings.

use std::{fs, time::Duration};

use bulwark_deploy::{Authority, ClusterOptions};
use bulwark_protocol::{document::DocumentState, ids::NodeId};
use serde_json::{Value, json};

use super::{poll_until, run_on_cluster};
use crate::{
    agents::start_agent,
    growth::plan_shard,
    membership::{generate_keys, install_revision, plan_agent, revise_topology, run_authority},
    policies::install_new_version,
    revisions::install_selectively,
    support::{
        CSV_HEADER, TIMEOUT, build_small_options, connect_desk, desk::build_request,
        fetch_readiness, parse_node, run_successfully, wait_until,
    },
};

#[tokio::test]
#[should_panic(expected = "LOSS24: a check gets 422")]
async fn restore_from_before_a_rollout_serves_checks_while_a_bank_is_down() {
    let (status, body) = run_on_cluster(build_small_options(), async |cluster| {
        let (desk, directory) = (connect_desk(cluster), cluster.get_directory());
        let replicas = [0, 1, 2, 3, 4].map(|index| parse_node(&format!("ledger:0:{index}")));
        // With two replicas down, the third has every committed entry.
        for &replica in &replicas[..2] {
            cluster.stop_process(replica).await;
        }
        desk.run_check("first", &build_request("b-1")).await;
        cluster.stop_process(replicas[2]).await;
        let backup = "ledger backup --config ledger-0-2/node.toml --output backup";
        run_successfully(directory, backup).await;
        for &replica in &replicas[..3] {
            cluster.spawn_process(replica).unwrap();
        }
        let nodes = cluster.list_running_processes();
        for &node in &nodes {
            install_new_version(cluster, node);
        }
        wait_until("version 3 is in force", async || {
            desk.fetch_json::<Value>("/v1/policies/default").await["version"] == 3
        })
        .await;
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        for node in nodes {
            let path = cluster.get_process_directory(node).path;
            fs::remove_file(path.join("policies/default.json")).unwrap();
        }

        cluster.kill_all_processes();
        for (index, replica) in replicas.into_iter().enumerate() {
            fs::remove_dir_all(cluster.get_process(replica).unwrap().data_directory).unwrap();
            let restore = format!(
                "ledger restore --config ledger-0-{index}/node.toml --backup backup --accept-data-loss"
            );
            run_successfully(directory, &restore).await;
        }
        for (node, _) in cluster.get_topology().list_endpoints() {
            if node != parse_node("bank:bank-02") {
                cluster.spawn_process(node).unwrap();
            }
        }
        let mut request = build_request("b-2");
        request["contributors"] = json!(["bank-01"]);
        let mut answer = (0, String::new());
        let mut submit_check = async || {
            if let Ok(response) = desk.build_submission("second", &request).send().await
                && let status @ (202 | 422) = response.status().as_u16()
            {
                answer = (status, response.text().await.unwrap());
            }
            answer.0
        };
        wait_until("the shard answers", async || submit_check().await != 0).await;
        poll_until(Duration::from_secs(15), async || submit_check().await == 202).await;
        answer
    })
    .await;
    assert!(status == 202, "LOSS24: a check gets {status}: {body}");
}

#[tokio::test]
#[should_panic(expected = "CLIENT13: the restarted replica is not ready")]
async fn accepted_clock_skew_bound_lets_a_replica_restart() {
    let is_ready = run_on_cluster(build_small_options(), async |cluster| {
        let mut settings = cluster.get_topology().settings.clone();
        settings.clock_skew_bound_ms = 0;
        let authority = Authority::open(&cluster.get_directory().join("authority")).unwrap();
        if authority.change_settings(settings).is_err() {
            return true;
        }
        cluster.reload_topology().unwrap();
        install_selectively(cluster, |_| true).await;
        (connect_desk(cluster).run_check("key", &build_request("b-1"))).await;
        let replica = parse_node("ledger:0:0");
        cluster.restart_process(replica).unwrap();
        let admin_url = cluster.get_process(replica).unwrap().admin_url;
        let is_ready = async || fetch_readiness(&admin_url).await == Some(true);
        poll_until(Duration::from_secs(10), is_ready).await
    })
    .await;
    assert!(is_ready, "CLIENT13: the restarted replica is not ready");
}

#[tokio::test]
#[should_panic(expected = "LOSS29: recovery_id has changed, although no job was lost")]
async fn recovery_of_an_unused_shard_leaves_the_recovery_id_unchanged() {
    let options = ClusterOptions {
        group_count: 1,
        ..build_small_options()
    };
    let account = run_on_cluster(options, async |cluster| {
        let (desk, plans) = (connect_desk(cluster), plan_shard(cluster, 1));
        let new_nodes = Vec::from_iter(plans.iter().map(|plan| plan.name));
        let requests = generate_keys(cluster, plans, "").await;
        revise_topology(cluster, &format!("add {requests}")).await;
        for node in new_nodes {
            if let NodeId::Ledger(_) = node {
                let directory = cluster.get_process(node).unwrap().data_directory;
                bulwark_consensus::initialize(&directory).unwrap();
                bulwark_consensus::record_data_loss(&directory).unwrap();
            }
            cluster.spawn_process(node).unwrap();
        }
        let mut account = Value::Null;
        poll_until(TIMEOUT, async || {
            account = desk.fetch_json("/v1/account").await;
            !account["recovery_id"].is_null()
        })
        .await;
        account
    })
    .await;
    assert!(
        account["recovery_id"].is_null(),
        "LOSS29: recovery_id has changed, although no job was lost"
    );
}

#[tokio::test]
#[should_panic(expected = "RESULT23: the job has another request_key")]
async fn failure_that_the_former_agent_gets_after_its_replacement_has_no_wrong_request_key() {
    let directory = tempfile::tempdir().unwrap();
    let book = format!("{CSV_HEADER}b-1,100,0,\nb-2,1,0,1\nb-3,1,0,1\n");
    fs::write(directory.path().join("bank-01.csv"), book).unwrap();
    let options = ClusterOptions {
        positions_directory: Some(directory.path().to_owned()),
        ..build_small_options()
    };
    let [original, reread] = run_on_cluster(options, async |cluster| {
        let (former_desk, agent) = (connect_desk(cluster), parse_node("bank:bank-00"));
        let plan = bulwark_deploy::Plan {
            processes: vec![plan_agent(cluster, agent)],
            ..Default::default()
        };
        let directory = cluster.get_directory();
        fs::write(directory.join("plan.toml"), toml::to_string(&plan).unwrap()).unwrap();
        let keygen = format!("keygen --plan plan.toml --directory new --process {agent}");
        run_successfully(directory, &keygen).await;
        run_authority(
            cluster,
            "replace new/requests/bank-00.json --accept-data-loss",
        )
        .await;
        let original = former_desk.run_check("key", &build_request("b-1")).await;
        assert_eq!(original.state, DocumentState::Failed);

        cluster.stop_process(agent).await;
        fs::remove_dir_all(directory.join("bank-00")).unwrap();
        fs::rename(directory.join("new/bank-00"), directory.join("bank-00")).unwrap();
        cluster.reload_topology().unwrap();
        install_selectively(cluster, |&node| node != agent).await;
        install_revision(cluster, &[agent]).await;
        start_agent(cluster, agent).await;
        let reread = (connect_desk(cluster).wait_until_terminal(original.job_id)).await;
        [original, reread]
    })
    .await;
    assert!(
        reread.request_key.is_none() || reread.request_key == original.request_key,
        "RESULT23: the job has another request_key"
    );
}

#[tokio::test]
#[should_panic(expected = "RESULT3: the agent accepts no check")]
async fn agent_that_installs_a_removal_before_the_replicas_accepts_checks() {
    let is_accepted = run_on_cluster(build_small_options(), async |cluster| {
        let (desk, mut request) = (connect_desk(cluster), build_request("b-1"));
        request["contributors"].take();
        desk.run_check("before", &request).await;
        run_authority(cluster, "remove bank-02").await;
        install_selectively(cluster, |&node| node == parse_node("bank:bank-00")).await;
        let response = desk.build_submission("after", &request).send().await;
        response.unwrap().status() == 202
    })
    .await;
    assert!(is_accepted, "RESULT3: the agent accepts no check");
}
