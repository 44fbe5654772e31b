//! Listings, exports and statements.

use std::fs;

use bulwark_deploy::ClusterOptions;
use bulwark_messages::document::{DocumentState, JobDocument};
use futures::{StreamExt, stream};
use serde_json::{Value, json};

use crate::{
    agents::start_agent,
    membership::{generate_keys, install_revision, plan_agent, revise_topology, run_authority},
    revisions::install_selectively,
    support::{
        CSV_HEADER, Workspace, build_small_options, connect_desk, desk::build_request, parse_node,
        run_successfully,
    },
};

#[tokio::test]
async fn a_bound_within_a_millisecond_follows_the_jobs_of_that_millisecond() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let job = desk.run_check("key", &build_request("b-1")).await;
    let bound = job.decided_at.unwrap().to_string().replace('Z', "999Z");
    for (name, expected_jobs) in [
        ("decided_before", json!([job])),
        ("decided_from", json!([])),
    ] {
        let page: Value = desk.fetch_json(&format!("/v1/checks?{name}={bound}")).await;
        assert_eq!(page["jobs"], expected_jobs, "{name}");
    }
    for (bound, expected_jobs) in [
        ("9999-12-31T23:59:59Z", json!([job])),
        ("0001-01-01T00:00:00Z", json!([])),
        (&bound.replace('Z', "%2B00:01"), json!([])),
    ] {
        let path = format!("/v1/checks?decided_before={bound}");
        assert_eq!(
            desk.fetch_json::<Value>(&path).await["jobs"],
            expected_jobs,
            "{bound}"
        );
    }
}

#[tokio::test]
async fn an_export_is_refused_over_http_1_0() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let request = connect_desk(&cluster).build_read("/v1/export");
    let response = request.version(reqwest::Version::HTTP_10).send().await;
    assert_eq!(response.unwrap().status(), 400);
}

#[tokio::test]
async fn a_cursor_passes_a_run_of_redeliveries_that_takes_several_ledger_requests() {
    const REDELIVERY_COUNT: usize = 9000;
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let desk = connect_desk(&cluster);
    let first_job = desk.run_check("first", &build_request("b-1")).await;
    let redeliver = async |_| desk.redeliver_callback(first_job.job_id).await;
    stream::iter(0..REDELIVERY_COUNT)
        .for_each_concurrent(200, redeliver)
        .await;
    let page: Value = desk.fetch_json("/v1/checks").await;
    let cursor = page["next_cursor"].as_str().unwrap();
    let sequence: usize = cursor.split(['-', '.']).nth(1).unwrap().parse().unwrap();
    assert!(sequence > REDELIVERY_COUNT, "{cursor}");

    let second_job = desk.run_check("second", &build_request("b-2")).await;
    let page: Value = desk
        .fetch_json(&format!("/v1/checks?cursor={cursor}"))
        .await;
    assert_eq!(page["jobs"], json!([second_job]));
    let page: Value = desk.fetch_json("/v1/checks").await;
    assert_eq!(page["jobs"], json!([first_job, second_job]));
}

#[tokio::test]
async fn jobs_of_a_lost_root_secret_are_listed_as_unreadable() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let earlier_job = connect_desk(&cluster)
        .run_check("earlier", &build_request("b-1"))
        .await;
    let agent = parse_node("bank:bank-00");
    cluster.stop_process(agent).await;
    std::fs::remove_dir_all(cluster.get_process_directory(agent).path).unwrap();
    let request = generate_keys(&cluster, vec![plan_agent(&cluster, agent)], "").await;
    revise_topology(&cluster, &format!("replace {request} --accept-data-loss")).await;
    start_agent(&cluster, agent).await;

    let desk = connect_desk(&cluster);
    let later_job = desk.run_check("later", &build_request("b-2")).await;
    let unreadable_job = JobDocument {
        verdict: None,
        verdict_key: None,
        request_key: None,
        unreadable: true,
        ..earlier_job
    };
    let page: Value = desk.fetch_json("/v1/checks").await;
    assert_eq!(page["jobs"], json!([unreadable_job, later_job]));
    assert!(!later_job.unreadable);
    let statement: Value = desk.fetch_json("/v1/statement").await;
    assert_eq!(statement["total"]["charged_count"], 2);
}

#[tokio::test]
async fn recording_a_lost_secret_leaves_the_jobs_of_the_present_one_readable() {
    let directory = tempfile::tempdir().unwrap();
    let book = format!("{CSV_HEADER}b-1,100,0,\nb-2,1,0,1\nb-3,1,0,1\n");
    fs::write(directory.path().join("bank-01.csv"), book).unwrap();
    let options = ClusterOptions {
        positions_directory: Some(directory.path().to_owned()),
        ..build_small_options()
    };
    let workspace = Workspace::acquire().await;
    let cluster = &workspace.start_cluster(options).await;
    let failure = connect_desk(cluster)
        .run_check("key", &build_request("b-1"))
        .await;
    assert_eq!(failure.state, DocumentState::Failed);

    let (directory, agent) = (cluster.get_directory(), parse_node("bank:bank-00"));
    cluster.stop_process(agent).await;
    fs::rename(directory.join("bank-00"), directory.join("former")).unwrap();
    let options = "--root-secret former/identity/root-secret";
    let request = generate_keys(cluster, vec![plan_agent(cluster, agent)], options).await;
    let now = bulwark_types::time::Timestamp::from(std::time::SystemTime::now());
    let command = format!("replace {request} --accept-data-loss --lost-secret-used-until {now}");
    revise_topology(cluster, &command).await;
    start_agent(cluster, agent).await;
    assert_eq!(
        connect_desk(cluster)
            .wait_until_terminal(failure.job_id)
            .await,
        failure
    );
}

#[tokio::test]
async fn failure_that_the_former_agent_gets_after_its_replacement_has_no_wrong_request_key() {
    let directory = tempfile::tempdir().unwrap();
    let book = format!("{CSV_HEADER}b-1,100,0,\nb-2,1,0,1\nb-3,1,0,1\n");
    fs::write(directory.path().join("bank-01.csv"), book).unwrap();
    let options = ClusterOptions {
        positions_directory: Some(directory.path().to_owned()),
        ..build_small_options()
    };
    let workspace = Workspace::acquire().await;
    let cluster = &workspace.start_cluster(options).await;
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
    assert!(
        reread.request_key.is_none() || reread.request_key == original.request_key,
        "the job has another request_key"
    );

    let desk = connect_desk(cluster);
    let later = desk.run_check("later", &build_request("b-1")).await;
    assert_eq!(later.state, DocumentState::Failed);
    assert!(!later.unreadable && later.request_key.is_some());
    assert_eq!(desk.run_check("later", &build_request("b-1")).await, later);
}
