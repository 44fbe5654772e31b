//! Spellings of an `Idempotency-Key`, and retries.

use crate::support::{
    Workspace, build_small_options, connect_desk,
    desk::build_request,
    parse_node,
    paused_workers::{is_worker, list_nodes},
    wait_until,
};

#[tokio::test]
async fn retry_returns_its_job_while_new_checks_are_refused() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, mut request) = (connect_desk(&cluster), build_request("b-1"));
    let job_id = desk.run_check("saved", &request).await.job_id;
    request["timeout_ms"] = 1000.into();
    let contributor = vec![parse_node("bank:bank-01")];
    for (nodes, expected) in [(contributor, 424), (list_nodes(&cluster, is_worker), 429)] {
        (nodes.iter()).for_each(|&node| cluster.kill_process(node).unwrap());
        wait_until("a new check is refused", async || {
            let response = desk.build_submission("new", &request).send().await;
            response.unwrap().status() == expected
        })
        .await;
        let response = desk.build_submission("saved", &request).send().await;
        let document: serde_json::Value = response.unwrap().json().await.unwrap();
        assert_eq!(document["job_id"], job_id.to_string(), "{document}");
    }
}

#[tokio::test]
async fn quoted_key_names_the_job_of_its_content() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    for (first_key, second_key, is_one_job) in [
        (r#""k1""#, "k1", true),
        ("k2", r#""k2""#, true),
        (r#""k\"3""#, r#"k"3"#, true),
        (r#""k"4""#, r#"k"4"#, false),
        (r#""\"k5\"""#, r#""k5""#, false),
    ] {
        let request = build_request(&format!("b-{}", hex::encode(second_key)));
        let first_job = desk.submit_check(first_key, &request).await;
        let second_job = desk.submit_check(second_key, &request).await;
        assert_eq!(
            first_job.job_id == second_job.job_id,
            is_one_job,
            "{first_key}"
        );
    }
}

#[tokio::test]
async fn every_spelling_of_a_non_ascii_key_names_one_job() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, request) = (connect_desk(&cluster), build_request("b-1"));
    let job_id = desk.submit_check(b"pr\xeat 1", &request).await.job_id;
    for key in ["prêt 1", "\"prêt 1\""] {
        assert_eq!(desk.submit_check(key, &request).await.job_id, job_id);
    }
    for key in ["pr%EAt+1", "pr%C3%AAt%201"] {
        let page: serde_json::Value = desk
            .fetch_json(&format!("/v1/checks?idempotency_key={key}"))
            .await;
        assert_eq!(page["jobs"][0]["job_id"], job_id.to_string(), "{key}");
    }
    let lookup = desk.build_read("/v1/checks?reference=%FF");
    assert_eq!(lookup.send().await.unwrap().status(), 400);
}

#[tokio::test]
async fn header_that_a_proxy_has_combined_names_the_job_of_its_key() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (desk, long_key) = (connect_desk(&cluster), "k".repeat(255));
    let cases = [
        ("k1", "k1, k1", true),
        (r#""k2""#, r#""k2", "k2""#, true),
        ("k3,k3,k3", "k3", true),
        ("branch,4", "branch,4, branch,4", true),
        (&long_key, &format!("{long_key}, {long_key}"), true),
        ("k5", "k5, k6", false),
        ("k7", "k7, k77", false),
    ];
    for (index, (first_key, second_key, is_one_job)) in cases.into_iter().enumerate() {
        let request = build_request(&format!("b-{index}"));
        let first_id = desk.submit_check(first_key, &request).await.job_id;
        let second_id = desk.submit_check(second_key, &request).await.job_id;
        assert_eq!(first_id == second_id, is_one_job, "{second_key}");
    }
}
