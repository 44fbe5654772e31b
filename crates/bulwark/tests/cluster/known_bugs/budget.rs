//! The query budget and the audit log.

use std::{fs, time::Duration};

use bulwark_deploy::{Authority, ClusterOptions};
use bulwark_protocol::document::FeeState;
use serde_json::{Value, json};

use super::{poll_until, run_on_cluster};
use crate::{
    agents::{read_audit_log, start_agent},
    budget::exhaust_budget_of_one_bank,
    revisions::install_selectively,
    support::{
        CSV_HEADER, QUERY_COUNT, TIMEOUT, build_small_options, connect_desk,
        desk::{Desk, build_request},
        parse_node, wait_until,
    },
};

const CONTRIBUTOR: &str = "bank:bank-01";

/// Uses up the budget for `borrower_id` at [`CONTRIBUTOR`], and returns the number of verdicts.
async fn count_verdicts(desk: &Desk, borrower_id: &str) -> usize {
    let key_prefix = rand::random::<u64>().to_string();
    (exhaust_budget_of_one_bank(desk, &key_prefix, borrower_id).await).0
}

#[tokio::test]
#[should_panic(expected = "LEAK11: another ID format has restored the budget")]
async fn change_of_the_id_format_restores_no_query() {
    const BORROWER_ID: &str = "123-45-6789";
    let build_format = |pattern| serde_json::from_value(json!({"pattern": pattern})).unwrap();
    let mut options = build_small_options();
    options.settings.borrower_id_format = build_format("[0-9]{3}-[0-9]{2}-[0-9]{4}");
    let verdict_count = run_on_cluster(options, async |cluster| {
        let desk = connect_desk(cluster);
        assert_eq!(count_verdicts(&desk, BORROWER_ID).await, QUERY_COUNT);
        let mut settings = cluster.get_topology().settings.clone();
        settings.borrower_id_format = build_format("[0-9]{3}-?[0-9]{2}-?[0-9]{4}");
        let authority = Authority::open(&cluster.get_directory().join("authority")).unwrap();
        authority.change_settings(settings).unwrap();
        cluster.reload_topology().unwrap();
        install_selectively(cluster, |_| true).await;
        count_verdicts(&desk, BORROWER_ID).await
    })
    .await;
    assert_eq!(
        verdict_count, 0,
        "LEAK11: another ID format has restored the budget"
    );
}

#[tokio::test]
#[should_panic(expected = "LEAK19: a check has shown a customer, and cost no fee and no budget")]
async fn unusable_row_shows_no_customer_for_free() {
    let directory = tempfile::tempdir().unwrap();
    let book = format!("{CSV_HEADER}b-9,100,0,1\n");
    fs::write(directory.path().join("bank-01.csv"), book).unwrap();
    let options = ClusterOptions {
        positions_directory: Some(directory.path().to_owned()),
        ..build_small_options()
    };
    let is_shown_for_free = run_on_cluster(options, async |cluster| {
        let desk = connect_desk(cluster);
        let other_job = desk.run_check("other", &build_request("b_8")).await;
        let mut request = build_request("b_9");
        request["timeout_ms"] = json!(8000);
        let customer_job = desk.run_check("customer", &request).await;
        let mut verdict_count = 0;
        let is_budget_complete = async || {
            verdict_count += count_verdicts(&desk, "b-9").await;
            verdict_count == QUERY_COUNT
        };
        customer_job.error != other_job.error
            && customer_job.fee != FeeState::Charged
            && poll_until(TIMEOUT, is_budget_complete).await
    })
    .await;
    assert!(
        !is_shown_for_free,
        "LEAK19: a check has shown a customer, and cost no fee and no budget"
    );
}

#[tokio::test]
#[should_panic(expected = "LEAK20: a new budget store has restored the budget")]
async fn replacement_of_the_budget_store_restores_no_query() {
    let verdict_count = run_on_cluster(build_small_options(), async |cluster| {
        let (desk, agent) = (connect_desk(cluster), parse_node(CONTRIBUTOR));
        assert_eq!(count_verdicts(&desk, "b-1").await, QUERY_COUNT);
        cluster.stop_process(agent).await;
        let directory = cluster.get_process(agent).unwrap().data_directory;
        fs::remove_dir_all(directory.join("query-budget")).unwrap();
        start_agent(cluster, agent).await;
        count_verdicts(&desk, "b-1").await
    })
    .await;
    assert_eq!(
        verdict_count, 0,
        "LEAK20: a new budget store has restored the budget"
    );
}

#[tokio::test]
#[should_panic(expected = "conflict-costs-query-budget: a 422 has cost a unit")]
async fn idempotency_conflict_costs_no_budget() {
    const TIMEOUT_MS: u64 = 10_000;
    let verdict_count = run_on_cluster(build_small_options(), async |cluster| {
        let desk = connect_desk(cluster);
        let mut request = build_request("b-1");
        request["timeout_ms"] = json!(TIMEOUT_MS);
        desk.submit_check("key", &request).await;
        request["borrower_id"] = json!("b-2");
        (desk.assert_unprocessable("key", &request, "idempotency_conflict")).await;
        tokio::time::sleep(Duration::from_millis(TIMEOUT_MS + 2000)).await;
        count_verdicts(&desk, "b-2").await
    })
    .await;
    assert_eq!(
        verdict_count, QUERY_COUNT,
        "conflict-costs-query-budget: a 422 has cost a unit"
    );
}

#[tokio::test]
#[should_panic(expected = "CLIENT18: one job has cost two units")]
async fn retry_that_reaches_the_second_agent_costs_no_second_unit() {
    let options = ClusterOptions {
        agents_per_bank: 2,
        ..build_small_options()
    };
    let verdict_count = run_on_cluster(options, async |cluster| {
        let desk = connect_desk(cluster);
        let agents = [CONTRIBUTOR, "bank:bank-01:1"].map(parse_node);
        // A slow first agent is bypassed.
        let (mut key, mut request) = (String::new(), Value::Null);
        wait_until("only the first agent contributes", async || {
            key = format!("b-{}", rand::random::<u32>());
            request = build_request(&key);
            request["timeout_ms"] = json!(60_000);
            let job_id = desk.run_check(&key, &request).await.job_id.to_string();
            agents.map(|agent| read_audit_log(cluster, agent).contains(&job_id)) == [true, false]
        })
        .await;
        cluster.stop_process(agents[0]).await;
        let earlier_log = read_audit_log(cluster, agents[1]);
        let has_reached_other_agent = async || {
            desk.submit_check(&key, &request).await;
            read_audit_log(cluster, agents[1]) != earlier_log
        };
        assert!(poll_until(TIMEOUT, has_reached_other_agent).await);
        start_agent(cluster, agents[0]).await;
        let mut verdict_count = 0;
        poll_until(Duration::from_secs(8), async || {
            verdict_count += count_verdicts(&desk, &key).await;
            verdict_count == QUERY_COUNT - 1
        })
        .await;
        verdict_count
    })
    .await;
    assert_eq!(
        verdict_count,
        QUERY_COUNT - 1,
        "CLIENT18: one job has cost two units"
    );
}
