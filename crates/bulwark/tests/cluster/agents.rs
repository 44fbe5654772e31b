//! A bank with two agents: either one serves, and together they keep one budget and one outbox.

use std::{fs, path::Path, process::Command, time::Duration};

use bulwark_deploy::{ClusterOptions, LocalCluster, Signal};
use bulwark_types::ids::{BankId, NodeId};
use serde_json::{Value, json};

use crate::{
    budget::{
        count_verdicts, exhaust_budget_of_one_bank, repeat_until_refused, submit_until_decided,
    },
    support::{
        BINARY, CSV_HEADER, QUERY_COUNT, TIMEOUT, Workspace, build_small_options,
        desk::{Desk, assert_approved, build_request},
        fetch_metric, fetch_readiness, parse_node, run_successfully, wait_for_fault, wait_until,
        webhook::Webhook,
    },
};

const SUBMITTER_AGENTS: [&str; 2] = ["bank:bank-00", "bank:bank-00:1"];
const LENDER_AGENTS: [&str; 2] = ["bank:bank-01", "bank:bank-01:1"];

fn build_options() -> ClusterOptions {
    ClusterOptions {
        agents_per_bank: 2,
        ..build_small_options()
    }
}

/// Returns a desk at each agent of the bank with `bank_index`.
pub fn connect_desks(cluster: &LocalCluster, bank_index: usize) -> [Desk; 2] {
    [0, 1].map(|index| {
        let mut bank = cluster.get_manifest().banks[bank_index].clone();
        bank.url = bank.urls[index].clone();
        Desk::new(&bank)
    })
}

pub async fn start_agent(cluster: &LocalCluster, agent: NodeId) {
    cluster.spawn_process(agent).unwrap();
    cluster
        .wait_until_process_ready(agent, TIMEOUT)
        .await
        .unwrap();
}

/// Waits until `agent` has no fault either, which `start_agent` and `wait_until_ready` accept.
pub async fn wait_for_catch_up(cluster: &LocalCluster, agent: NodeId) {
    let admin_url = &cluster.get_process(agent).unwrap().admin_url;
    wait_until("the agent has caught up", async || {
        fetch_readiness(admin_url).await == Some(true)
    })
    .await;
}

/// Returns the output of `bulwark journal export`, which must find no gap.
pub fn export_audit_log(data_directory: &Path) -> String {
    let output = (Command::new(BINARY)
        .args(["journal", "export"])
        .arg(data_directory)
        .output())
    .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

pub fn read_audit_log(cluster: &LocalCluster, agent: NodeId) -> String {
    export_audit_log(&cluster.get_process(agent).unwrap().data_directory)
}

#[tokio::test]
async fn failover_gives_no_more_queries_than_the_budget_and_at_least_one() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_options()).await;
    let ([desk, other_desk], agents) = (connect_desks(&cluster, 0), LENDER_AGENTS.map(parse_node));
    let build_result = |count| (count, "budget_exhausted".to_owned());

    let first = desk.run_check("first", &build_request("b-1")).await;
    assert_eq!(
        other_desk.run_check("first", &build_request("b-1")).await,
        first
    );
    assert_eq!(
        exhaust_budget_of_one_bank(&other_desk, "rest", "b-1").await,
        build_result(QUERY_COUNT - 1)
    );

    for (index, agent) in agents.into_iter().enumerate() {
        let borrower_id = &format!("asked-without-agent-{index}");
        cluster.stop_process(agent).await;
        let key = format!("during {agent}");
        assert_eq!(
            exhaust_budget_of_one_bank(&desk, &key, borrower_id).await,
            build_result(QUERY_COUNT)
        );
        start_agent(&cluster, agent).await;
        let key = format!("after {agent}");
        assert_eq!(
            exhaust_budget_of_one_bank(&desk, &key, borrower_id).await,
            build_result(0)
        );
    }

    // The paused agent answers the bypassed request later, and the job still costs one unit.
    let mut agents = agents;
    let bypassed_job_id = loop {
        let key = rand::random::<u64>().to_string();
        let request = build_request(&format!("b-{key}"));
        cluster.pause_process(agents[0]).unwrap();
        let document = desk.run_check(&key, &request).await;
        cluster.signal_process(agents[0], Signal::CONT).unwrap();
        // After this time its sibling no longer avoids the agent.
        tokio::time::sleep(Duration::from_secs(4)).await;
        assert_eq!(
            exhaust_budget_of_one_bank(&desk, &key, &format!("b-{key}")).await,
            build_result(QUERY_COUNT - 1)
        );
        // It was not asked at all if the leader prefers its sibling.
        if read_audit_log(&cluster, agents[0]).contains(&document.job_id.to_string()) {
            break document.job_id;
        }
        agents.reverse();
    };
    let mut bypass_count = 0.0;
    for replica in (0..5).map(|index| parse_node(&format!("ledger:0:{index}"))) {
        bypass_count +=
            fetch_metric(&cluster, replica, "bulwark_ledger_bypassed_agents_total").await;
    }
    assert!(bypass_count > 0.0);
    assert!(read_audit_log(&cluster, agents[1]).contains(&bypassed_job_id.to_string()));
}

/// The leader answers the retry of a saved job by itself, so this check is one that `bank-02` refuses.
#[tokio::test]
async fn retry_that_reaches_the_second_agent_costs_no_second_unit() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_options()).await;
    let ([desk, _], mut agents) = (connect_desks(&cluster, 0), LENDER_AGENTS.map(parse_node));
    let count_contributions = |agent| {
        read_audit_log(&cluster, agent)
            .matches(r#""contributed""#)
            .count()
    };
    let (mut key, mut request) = (String::new(), Value::Null);
    // The leader can prefer either agent, and asks both if that one is slow.
    wait_until("only `agents[0]` contributes", async || {
        key = format!("b-{}", rand::random::<u32>());
        request = build_request(&key);
        (request["contributors"], request["timeout_ms"]) = (json!(["bank-02"]), json!(60_000));
        repeat_until_refused(&desk, &key, &request).await;
        request["contributors"] = json!(["bank-01", "bank-02"]);
        let earlier_counts = agents.map(count_contributions);
        wait_until("an agent contributes", async || {
            submit_until_decided(&desk, &key, &request)
                .await
                .unwrap_err();
            agents.map(count_contributions) != earlier_counts
        })
        .await;
        let has_only_first = count_contributions(agents[1]) == earlier_counts[1];
        if !has_only_first {
            agents.reverse();
        }
        has_only_first
    })
    .await;
    cluster.stop_process(agents[0]).await;
    let earlier_count = count_contributions(agents[1]);
    wait_until("the retry reaches the second agent", async || {
        submit_until_decided(&desk, &key, &request)
            .await
            .unwrap_err();
        count_contributions(agents[1]) > earlier_count
    })
    .await;
    start_agent(&cluster, agents[0]).await;
    assert_eq!(count_verdicts(&desk, &key).await, QUERY_COUNT - 1);
}

#[tokio::test]
async fn lost_disk_restores_no_query_and_a_crash_takes_none_while_a_sibling_has_the_journal() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_options()).await;
    let ([desk, _], [first, second]) = (connect_desks(&cluster, 0), LENDER_AGENTS.map(parse_node));
    assert_eq!(count_verdicts(&desk, "b-1").await, QUERY_COUNT);
    let process = cluster.get_process(first).unwrap();
    cluster.stop_process(first).await;
    cluster.pause_process(second).unwrap();
    fs::remove_dir_all(&process.data_directory).unwrap();
    cluster.spawn_process(first).unwrap();
    wait_for_fault(&process.admin_url, "degraded\nquery budget: ").await;
    assert_eq!(
        exhaust_budget_of_one_bank(&desk, "alone", "b-1").await,
        (0, "storage_failed".into())
    );

    cluster.signal_process(second, Signal::CONT).unwrap();
    wait_for_catch_up(&cluster, first).await;
    cluster.kill_process(second).unwrap();
    assert_eq!(
        exhaust_budget_of_one_bank(&desk, "caught up", "b-1").await,
        (0, "budget_exhausted".into())
    );
    assert_eq!(count_verdicts(&desk, "b-2").await, QUERY_COUNT);

    // The second agent is fenced for that budget, whose charges it lacks. It has its share of the others.
    cluster.kill_process(first).unwrap();
    start_agent(&cluster, second).await;
    assert_eq!(
        exhaust_budget_of_one_bank(&desk, "fenced", "b-2").await,
        (0, "budget_exhausted".into())
    );
    assert_eq!(count_verdicts(&desk, "b-3").await, QUERY_COUNT / 2);
    start_agent(&cluster, first).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(count_verdicts(&desk, "b-2").await, 0);
}

#[tokio::test]
async fn bank_is_missing_only_if_none_of_its_agents_can_answer() {
    let workspace = Workspace::acquire().await;
    let book = format!("{CSV_HEADER}debtor,40000000,0,300000\n");
    fs::write(workspace.join("bank-01.csv"), book).unwrap();
    let options = ClusterOptions {
        positions_directory: Some(workspace.to_owned()),
        max_query_count: Some(1000),
        ..build_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let ([desk, _], agents) = (connect_desks(&cluster, 0), LENDER_AGENTS.map(parse_node));
    let mut request: Value = build_request("debtor");
    request.as_object_mut().unwrap().remove("contributors");
    request["timeout_ms"] = json!(6000);
    let assert_missing = async |is_missing: bool| {
        let document = desk
            .run_check(&rand::random::<u64>().to_string(), &request)
            .await;
        let expected = Vec::from_iter(is_missing.then_some(BankId(1)));
        assert_eq!(document.missing_contributors, Some(expected));
        assert_eq!(document.verdict.unwrap().dti_ok, is_missing);
    };
    let break_audit_log = async |agent| {
        cluster.stop_process(agent).await;
        let directory = cluster
            .get_process(agent)
            .unwrap()
            .data_directory
            .join("journal");
        drop(fs::remove_dir_all(&directory));
        fs::write(directory, "").unwrap();
        cluster.spawn_process(agent).unwrap();
        wait_for_fault(
            &cluster.get_process(agent).unwrap().admin_url,
            "degraded\njournal: ",
        )
        .await;
    };

    for agent in agents {
        cluster.pause_process(agent).unwrap();
        assert_missing(false).await;
        cluster.signal_process(agent, Signal::CONT).unwrap();
    }
    // An outage statement of one agent, with the other one running, dead, and in an outage too.
    break_audit_log(agents[0]).await;
    assert_missing(false).await;
    cluster.kill_process(agents[1]).unwrap();
    assert_missing(true).await;
    break_audit_log(agents[1]).await;
    assert_missing(true).await;
    for agent in agents {
        cluster.kill_process(agent).unwrap();
    }
    assert_missing(true).await;
}

#[tokio::test]
async fn one_agent_delivers_each_callback_and_the_other_takes_over() {
    let (workspace, webhook) = (Workspace::acquire().await, Webhook::start().await);
    let mut options = build_options();
    options.set_callback_url(&webhook.url);
    let cluster = workspace.start_cluster(options).await;
    let (desks, agents) = (connect_desks(&cluster, 0), SUBMITTER_AGENTS.map(parse_node));
    let run_until_called_back = async |desk: &Desk| {
        let key = format!("b-{}", rand::random::<u64>());
        let document = desk.run_check(&key, &build_request(&key)).await;
        assert_approved(&document, &desk.fetch_jwks().await);
        wait_until("the callback arrives", async || {
            !webhook.list_callbacks(document.job_id).is_empty()
        })
        .await;
        document
    };

    wait_until("a callback is delivered only once", async || {
        let document = run_until_called_back(&desks[0]).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        webhook.list_callbacks(document.job_id).len() == 1
    })
    .await;

    let mut documents = Vec::new();
    for (agent, other_desk) in agents.into_iter().zip(desks.iter().rev()) {
        cluster.pause_process(agent).unwrap();
        documents.push(run_until_called_back(other_desk).await);
        cluster.signal_process(agent, Signal::CONT).unwrap();
    }
    for (agent, other_desk) in agents.into_iter().zip(desks.iter().rev()) {
        cluster.stop_process(agent).await;
        documents.push(run_until_called_back(other_desk).await);
        start_agent(&cluster, agent).await;
    }
    cluster.kill_process(agents[0]).unwrap();
    let arguments = format!("status {} --directory cluster", documents[0].job_id);
    assert!(
        run_successfully(&workspace, &arguments)
            .await
            .contains("succeeded")
    );
    // The first job was not acknowledged when its agent paused, so both agents have delivered it.
    for document in documents {
        let callbacks = webhook.list_callbacks(document.job_id);
        assert!(callbacks.iter().all(|callback| *callback == callbacks[0]));
        assert_eq!(
            serde_json::from_str::<Value>(&callbacks[0].1).unwrap(),
            json!(document)
        );
    }

    // The holder of the lease cannot reach the endpoint.
    let metric = "bulwark_agent_callback_attempts_total";
    let [other_agent, agent] = agents;
    cluster.stop_process(agent).await;
    cluster.stop_process(other_agent).await;
    let directory = cluster.get_process_directory(agent);
    let mut config = directory.read_config().unwrap();
    config.agent.as_mut().unwrap().callback_url = Some(webhook.url.replace("{bank}", "no-bank"));
    directory.write_config(&config).unwrap();
    start_agent(&cluster, agent).await;
    let job_id = desks[1]
        .run_check("misrouted", &build_request("b-1"))
        .await
        .job_id;
    wait_until("an attempt fails", async || {
        fetch_metric(&cluster, agent, metric).await > 0.0
    })
    .await;
    start_agent(&cluster, other_agent).await;
    wait_until("the other agent delivers", async || {
        !webhook.list_callbacks(job_id).is_empty()
    })
    .await;
}
