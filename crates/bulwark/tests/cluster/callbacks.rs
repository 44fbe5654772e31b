//! What a webhook endpoint can ask of the agent.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{
    Router,
    http::{HeaderMap, StatusCode, header},
    routing::post,
};
use tokio::net::TcpListener;

use crate::agents::{connect_desks, start_agent};
use crate::support::{
    Workspace, build_small_options, connect_desk, desk::build_request, parse_node, wait_until,
};

#[tokio::test]
async fn callback_has_a_user_agent_and_is_repeated_only_after_retry_after() {
    let workspace = Workspace::acquire().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = build_small_options();
    options.set_callback_url(&format!("http://{}/", listener.local_addr().unwrap()));
    let requests = Arc::new(Mutex::new(Vec::new()));
    let recorded_requests = requests.clone();
    let refuse_first_request = async move |headers: HeaderMap, body: String| {
        let mut requests = recorded_requests.lock().unwrap();
        requests.push((Instant::now(), headers, body));
        let status = match requests.len() {
            1 => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::OK,
        };
        (status, [(header::RETRY_AFTER, "2")])
    };
    let router = Router::new().route("/", post(refuse_first_request));
    tokio::spawn(axum::serve(listener, router).into_future());
    let cluster = workspace.start_cluster(options).await;
    connect_desk(&cluster)
        .run_check("key", &build_request("b-1"))
        .await;
    wait_until("the callback is repeated", async || {
        requests.lock().unwrap().len() >= 2
    })
    .await;

    let requests = requests.lock().unwrap();
    let ((refused_at, headers, body), (repeated_at, _, repeated_body)) =
        (&requests[0], &requests[1]);
    assert!(
        headers[header::USER_AGENT]
            .as_bytes()
            .starts_with(b"Bulwark/")
    );
    assert!(*repeated_at >= *refused_at + Duration::from_secs(2));
    assert_eq!(repeated_body, body);
}

#[tokio::test]
async fn endpoint_that_answers_after_15_seconds_gets_one_attempt() {
    let workspace = Workspace::acquire().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = build_small_options();
    options.set_callback_url(&format!("http://{}/", listener.local_addr().unwrap()));
    let events = Arc::new(Mutex::new(Vec::new()));
    let recorded_events = events.clone();
    let answer_slowly = async move || {
        recorded_events.lock().unwrap().push("request");
        tokio::time::sleep(Duration::from_secs(15)).await;
        recorded_events.lock().unwrap().push("response");
    };
    let router = Router::new().route("/", post(answer_slowly));
    tokio::spawn(axum::serve(listener, router).into_future());
    let cluster = workspace.start_cluster(options).await;
    (connect_desk(&cluster).run_check("key", &build_request("b-1"))).await;
    wait_until("the attempt has ended", async || {
        events.lock().unwrap().len() >= 2
    })
    .await;
    assert_eq!(*events.lock().unwrap(), ["request", "response"]);
}

#[tokio::test]
async fn pause_outlasts_a_restart_of_the_agent() {
    let pause = Duration::from_secs(5);
    assert!(measure_pause_across_a_stop(pause, 1).await >= pause);
}

#[tokio::test]
async fn pause_reaches_a_sibling_that_was_stopped() {
    let pause = Duration::from_secs(15);
    assert!(measure_pause_across_a_stop(pause, 2).await >= pause);
}

/// Stops the first agent during a `pause`, and starts the last. Returns the time between two attempts.
async fn measure_pause_across_a_stop(pause: Duration, agents_per_bank: u8) -> Duration {
    let workspace = Workspace::acquire().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = build_small_options();
    options.agents_per_bank = agents_per_bank;
    options.set_callback_url(&format!("http://{}/", listener.local_addr().unwrap()));
    let times = Arc::new(Mutex::new(Vec::new()));
    let recorded_times = times.clone();
    let refuse_request = async move || {
        recorded_times.lock().unwrap().push(Instant::now());
        let headers = [(header::RETRY_AFTER, pause.as_secs().to_string())];
        (StatusCode::TOO_MANY_REQUESTS, headers)
    };
    let router = Router::new().route("/", post(refuse_request));
    tokio::spawn(axum::serve(listener, router).into_future());
    let cluster = workspace.start_cluster(options).await;
    let agents = ["bank:bank-00", "bank:bank-00:1"].map(parse_node);
    let (agent, last_agent) = (agents[0], agents[usize::from(agents_per_bank) - 1]);
    if last_agent != agent {
        cluster.stop_process(last_agent).await;
    }
    let desk = connect_desk(&cluster);
    desk.run_check("key", &build_request("b-1")).await;
    let data_directory = cluster.get_process(agent).unwrap().data_directory;
    wait_until("the pause is saved", async || {
        data_directory.join("callback-pause.json").exists()
    })
    .await;
    cluster.stop_process(agent).await;
    start_agent(&cluster, last_agent).await;
    wait_until("the callback is repeated", async || {
        times.lock().unwrap().len() >= 2
    })
    .await;
    let times = times.lock().unwrap();
    times[1] - times[0]
}

#[tokio::test]
async fn sigterm_during_a_slow_callback_repeats_no_delivered_one() {
    let workspace = Workspace::acquire().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = build_small_options();
    options.agents_per_bank = 2;
    options.set_callback_url(&format!("http://{}/", listener.local_addr().unwrap()));
    let bodies = Arc::new(Mutex::new(Vec::new()));
    let recorded_bodies = bodies.clone();
    let delay_slow_job = async move |body: String| {
        let is_first = !recorded_bodies.lock().unwrap().contains(&body);
        recorded_bodies.lock().unwrap().push(body.clone());
        if body.contains("slow job") && is_first {
            tokio::time::sleep(Duration::from_secs(8)).await;
        }
        match body.contains("failing") && is_first {
            true => StatusCode::INTERNAL_SERVER_ERROR,
            false => StatusCode::OK,
        }
    };
    let router = Router::new().route("/", post(delay_slow_job));
    tokio::spawn(axum::serve(listener, router).into_future());
    let cluster = workspace.start_cluster(options).await;
    let [holder, sibling] = ["bank:bank-00", "bank:bank-00:1"].map(parse_node);
    let desk = &connect_desks(&cluster, 0)[1];
    let count_callbacks = |reference: &str| {
        let bodies = bodies.lock().unwrap();
        bodies
            .iter()
            .filter(|body| body.contains(reference))
            .count()
    };
    let deliver_job = async |name: &str| {
        let id = rand::random::<u32>();
        let (reference, mut request) = (format!("{name} {id}"), build_request(&format!("b-{id}")));
        request["reference"] = reference.as_str().into();
        desk.run_check(&reference, &request).await;
        wait_until("the callback arrives", async || {
            count_callbacks(&reference) > 0
        })
        .await;
        reference
    };
    // A machine that stalls the holder for the length of its lease also causes a repeat.
    wait_until("a takeover repeats no delivered callback", async || {
        cluster.stop_process(sibling).await;
        start_agent(&cluster, sibling).await;
        let reference = deliver_job("delivered job").await;
        let (slow_reference, failing_reference) =
            tokio::join!(deliver_job("slow job"), deliver_job("failing slow job"));
        cluster.stop_process(holder).await;
        let stopped_at = Instant::now();
        wait_until("the failed attempt is repeated", async || {
            count_callbacks(&failing_reference) > 1
        })
        .await;
        let is_retry_timely = stopped_at.elapsed() < Duration::from_secs(1);
        deliver_job("later job").await;
        start_agent(&cluster, holder).await;
        is_retry_timely && count_callbacks(&reference) == 1 && count_callbacks(&slow_reference) == 1
    })
    .await;
}

#[tokio::test]
async fn two_agents_share_a_pause_and_a_rejected_callback_repeats_no_other() {
    const PAUSE: Duration = Duration::from_secs(5);
    let workspace = Workspace::acquire().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = build_small_options();
    options.agents_per_bank = 2;
    options.set_callback_url(&format!("http://{}/", listener.local_addr().unwrap()));
    let requests = Arc::new(Mutex::new(Vec::new()));
    let recorded_requests = requests.clone();
    let answer_request = async move |body: String| {
        let mut requests = recorded_requests.lock().unwrap();
        let status = match requests.len() {
            0 => StatusCode::TOO_MANY_REQUESTS,
            _ if body.contains("rejected job") => StatusCode::BAD_REQUEST,
            _ => StatusCode::OK,
        };
        requests.push((Instant::now(), body));
        (status, [(header::RETRY_AFTER, PAUSE.as_secs().to_string())])
    };
    let router = Router::new().route("/", post(answer_request));
    tokio::spawn(axum::serve(listener, router).into_future());
    let cluster = workspace.start_cluster(options).await;
    let [holder, sibling] = ["bank:bank-00", "bank:bank-00:1"].map(parse_node);
    let desk = &connect_desks(&cluster, 0)[1];
    let list_times = |reference: &str| {
        let requests = requests.lock().unwrap();
        let matches = requests.iter().filter(|(_, body)| body.contains(reference));
        Vec::from_iter(matches.map(|&(time, _)| time))
    };
    let run_job = async |name: &str| {
        let id = rand::random::<u32>();
        let (reference, mut request) = (format!("{name} {id}"), build_request(&format!("b-{id}")));
        request["reference"] = reference.as_str().into();
        desk.run_check(&reference, &request).await;
        wait_until("the callback arrives", async || {
            !list_times(&reference).is_empty()
        })
        .await;
        reference
    };
    cluster.stop_process(sibling).await;
    start_agent(&cluster, sibling).await;
    let reference = run_job("paused job").await;
    cluster.stop_process(holder).await;
    wait_until("the sibling repeats the callback", async || {
        list_times(&reference).len() > 1
    })
    .await;
    let times = list_times(&reference);
    assert!(times[1] >= times[0] + PAUSE, "{times:?}");

    start_agent(&cluster, holder).await;
    let reject_callbacks = async || {
        // With this many, the holder fails three times between a success and its next renewal.
        for _ in 0..6 {
            run_job("rejected job").await;
        }
        // Each agent probes ten times a second, so both have failed by then, and the fallback's delay is over.
        let expected_count = list_times("rejected job").len() + 50;
        wait_until("both agents fail", async || {
            list_times("rejected job").len() >= expected_count
        })
        .await;
    };
    let mut references = Vec::new();
    reject_callbacks().await;
    for _ in 0..10 {
        references.push(run_job("accepted job").await);
        reject_callbacks().await;
    }
    references.retain(|reference| list_times(reference).len() > 1);
    // A machine that stalls the holder during an attempt, for the length of its lease, causes a repeat.
    assert!(references.len() <= 1, "repeated callbacks: {references:?}");
}

/// See `journal/bugs/rejected-callback-doubles-others.md`.
#[tokio::test]
#[should_panic(expected = "KO3: the slow callback has repeated")]
async fn slow_callback_beside_a_rejected_one_does_not_repeat() {
    const RESPONSE_DELAY: Duration = Duration::from_secs(8);
    let workspace = Workspace::acquire().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = build_small_options();
    options.agents_per_bank = 2;
    options.set_callback_url(&format!("http://{}/", listener.local_addr().unwrap()));
    let bodies = Arc::new(Mutex::new(Vec::new()));
    let recorded_bodies = bodies.clone();
    let answer_request = async move |body: String| {
        let is_rejected = body.contains("rejected job");
        recorded_bodies.lock().unwrap().push(body);
        if is_rejected {
            return StatusCode::BAD_REQUEST;
        }
        tokio::time::sleep(RESPONSE_DELAY).await;
        StatusCode::OK
    };
    let router = Router::new().route("/", post(answer_request));
    tokio::spawn(axum::serve(listener, router).into_future());
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let count_requests = |reference: &str| {
        let bodies = bodies.lock().unwrap();
        (bodies.iter().filter(|body| body.contains(reference))).count()
    };
    for (reference, numbers, expected_count) in [("rejected job", 0..6, 60), ("slow job", 6..9, 3)]
    {
        for number in numbers {
            let borrower = format!("b-{number}");
            let mut request = build_request(&borrower);
            request["reference"] = reference.into();
            desk.run_check(&borrower, &request).await;
        }
        let has_requests = async || count_requests(reference) >= expected_count;
        wait_until("the callbacks arrive", has_requests).await;
    }
    tokio::time::sleep(RESPONSE_DELAY).await;
    assert!(
        count_requests("slow job") == 3,
        "KO3: the slow callback has repeated"
    );
}

/// See `journal/bugs/sigterm-repeats-callbacks.md`.
#[tokio::test]
#[should_panic(expected = "KO3: the callback has repeated")]
async fn callback_that_is_answered_15_seconds_after_a_sigterm_does_not_repeat() {
    let workspace = Workspace::acquire().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = build_small_options();
    options.set_callback_url(&format!("http://{}/", listener.local_addr().unwrap()));
    let bodies = Arc::new(Mutex::new(Vec::new()));
    let recorded_bodies = bodies.clone();
    let delay_response = async move |body: String| {
        recorded_bodies.lock().unwrap().push(body);
        tokio::time::sleep(Duration::from_secs(15)).await;
    };
    tokio::spawn(
        axum::serve(listener, Router::new().route("/", post(delay_response))).into_future(),
    );
    let cluster = workspace.start_cluster(options).await;
    let (desk, agent) = (connect_desk(&cluster), parse_node("bank:bank-00"));
    let deliver_job = async |key: &str| {
        let job_id = desk
            .run_check(key, &build_request(key))
            .await
            .job_id
            .to_string();
        let has_callback = async || {
            bodies
                .lock()
                .unwrap()
                .iter()
                .any(|body| body.contains(&job_id))
        };
        wait_until("the callback arrives", has_callback).await;
    };
    deliver_job("b-1").await;
    cluster.stop_process(agent).await;
    start_agent(&cluster, agent).await;
    deliver_job("b-2").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let callback_count = bodies.lock().unwrap().len();
    assert!(callback_count == 2, "KO3: the callback has repeated");
}
