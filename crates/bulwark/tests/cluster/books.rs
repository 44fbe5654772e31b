//! What a loan desk and an operator see when a bank's CSV book is damaged, respelled or replaced.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use bulwark_deploy::{Authority, ClusterOptions, LocalCluster, Signal};
use serde_json::{Value, json};

use crate::support::{
    CSV_HEADER, TIMEOUT, Workspace, assert_refused, build_client, build_small_options,
    connect_desk,
    desk::{Desk, build_request},
    fetch_metric,
    load::Load,
    parse_node, run_successfully,
    up::Up,
    wait_until,
};

const AGENT: &str = "bank:bank-01";
/// The amounts of a borrower who must be declined.
const DEBT: &str = "40000000,0,300000";

#[derive(Debug, PartialEq)]
enum Outcome {
    Approved,
    Declined,
    /// The signed failure `input_out_of_range`.
    Failed,
    Refused(u16),
}

use Outcome::*;

/// A cluster in which the test writes the book of `bank-01`.
struct Fixture {
    cluster: LocalCluster,
    path: PathBuf,
    workspace: Workspace,
}

impl Fixture {
    async fn start(options: ClusterOptions) -> Self {
        let workspace = Workspace::acquire().await;
        let path = workspace.join("bank-01.csv");
        fs::write(&path, format!("{CSV_HEADER}Total,0,0,0\n")).unwrap();
        let options = ClusterOptions {
            positions_directory: Some(workspace.to_owned()),
            max_query_count: Some(1000),
            ..options
        };
        let cluster = workspace.start_cluster(options).await;
        Self {
            cluster,
            path,
            workspace,
        }
    }

    fn replace_book(&self, text: &str) {
        let temporary_path = self.path.with_extension("new");
        fs::write(&temporary_path, text).unwrap();
        fs::rename(temporary_path, &self.path).unwrap();
    }

    fn replace_rows(&self, rows: &str) {
        self.replace_book(&format!("{CSV_HEADER}{rows}\n"));
    }

    async fn run_check(&self, borrower_id: &str) -> Outcome {
        let (desk, request) = (connect_desk(&self.cluster), build_request(borrower_id));
        let key = rand::random::<u64>().to_string();
        let response = desk.build_submission(&key, &request).send().await.unwrap();
        if let status @ (422 | 424) = response.status().as_u16() {
            return Refused(status);
        }
        let document = desk.run_check(&key, &request).await;
        document.verify(&desk.fetch_jwks().await).unwrap();
        match document.verdict {
            Some(verdict) if verdict.approved => Approved,
            Some(_) => Declined,
            None => {
                let document = serde_json::to_value(document).unwrap();
                assert_eq!(document["error"], "input_out_of_range");
                Failed
            }
        }
    }

    async fn wait_for_readiness(&self, status: u16, expected: &str) {
        let url = self
            .cluster
            .get_process(parse_node(AGENT))
            .unwrap()
            .admin_url
            + "/readyz";
        wait_until(&format!("/readyz has {expected:?}"), async || {
            let response = build_client().get(&url).send().await.unwrap();
            response.status() == status && response.text().await.unwrap().contains(expected)
        })
        .await;
    }

    async fn assert_book_refused(&self, cause: &str) {
        assert_eq!(self.run_check("b-2").await, Refused(424), "{cause}");
        self.wait_for_readiness(503, cause).await;
    }

    async fn wait_for_metric(&self, name: &str, is_expected: impl Fn(f64) -> bool) {
        let has_value =
            async || is_expected(fetch_metric(&self.cluster, parse_node(AGENT), name).await);
        wait_until(name, has_value).await;
    }
}

fn build_rows(count: usize) -> String {
    (0..count)
        .map(|index| format!("customer-{index},100,0,10\n"))
        .collect()
}

#[tokio::test]
async fn damaged_or_stale_book_is_refused_with_its_cause() {
    let fixture = Fixture::start(build_small_options()).await;
    assert_eq!(fixture.run_check("b-2").await, Approved);
    let header = CSV_HEADER.trim_end();
    for (text, cause) in [
        (
            format!("{header},note\nb-1,100,0,10,\"Main St\nb-2,{DEBT},open\n"),
            "row 2: a quote is not closed",
        ),
        (
            format!("{header},status\nb-1,100,0,10,open\nb-2,200000,0,30"),
            "row 3: the row has 4 fields",
        ),
        (
            format!("{header},closed_on\nb-2,200000,0,300,000,\n"),
            "row 2: the row has 6 fields",
        ),
        (format!("{header}\n"), "the file has no rows"),
        (
            format!("{header}\nb-1,1,0,1\nORA-01555: snapshot too old\n"),
            "row 3: the row is an error message",
        ),
        (
            format!("{header}\nnull,{DEBT}\n"),
            "the ID is a placeholder",
        ),
        (
            format!("{header}\nb-1,1,0,1{}\n", "\0".repeat(4096)),
            "zero bytes",
        ),
        (
            format!("{header}\nb-2,200000,0,30"),
            "row 2: no line break ends the file",
        ),
        (
            format!("{header}\nTotal,{DEBT}\nb-1,0,0,0\n"),
            "the control total is not the sum",
        ),
    ] {
        fixture.replace_book(&text);
        fixture.assert_book_refused(cause).await;
    }
    fs::write(
        &fixture.path,
        format!("{header}\nb-1,0,0,0\nb-2,200000,0,3"),
    )
    .unwrap();
    fixture
        .assert_book_refused("row 3: no line break ends the file")
        .await;

    fixture.replace_rows(&format!("{}b-2,{DEBT}", build_rows(2999)));
    fixture.wait_for_readiness(200, "ready").await;
    fixture
        .wait_for_metric("bulwark_agent_book_rows", |count| count == 3000.0)
        .await;
    let age = Duration::from_hours(3 * 365 * 24);
    fs::File::open(&fixture.path)
        .unwrap()
        .set_modified(SystemTime::now() - age)
        .unwrap();
    fixture
        .assert_book_refused("older than max_age_seconds")
        .await;
    fixture
        .wait_for_metric("bulwark_agent_book_age_seconds", |seconds| {
            seconds >= age.as_secs_f64()
        })
        .await;

    let agent = parse_node(AGENT);
    fixture.cluster.kill_process(agent).unwrap();
    fixture.replace_rows(&build_rows(1400));
    fixture.cluster.spawn_process(agent).unwrap();
    fixture.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    fixture
        .assert_book_refused("shrank from 3000 to 1400 rows")
        .await;
    fs::write(fixture.workspace.join("bank-01.csv.confirm"), "1400\n").unwrap();
    assert_eq!(fixture.run_check("b-2").await, Approved);
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn debt_is_found_under_every_spelling_and_beside_credits_totals_and_bad_amounts() {
    let fixture = Fixture::start(build_small_options()).await;
    for (cell, requested) in [
        ("=\"001002\"", "001002"),
        ("1002.0", "1002"),
        ("\"1,002,003\"", "1002003"),
        ("b-2\u{200b}", "b-2"),
        (" \"b-2\"", "B-2"),
        ("12345678", "012345678"),
        (
            "6F1C2A9E-3B4D-4E5F-8A7B-0C1D2E3F4A5B",
            "6f1c2a9e-3b4d-4e5f-8a7b-0c1d2e3f4a5b",
        ),
        ("mu\u{308}hle-2", "mühle-2"),
    ] {
        fixture.replace_rows(&format!("{cell},{DEBT}"));
        assert_eq!(fixture.run_check(requested).await, Declined, "{cell}");
    }
    for requested in ["b-2\u{200b}", "\u{200e}b-2"] {
        assert_eq!(fixture.run_check(requested).await, Refused(422));
    }
    for other_rows in [
        "b-1,-2500,0,0\nb-2,-40000000,0,0",
        "b-1,9000000000,0,0\nb-3,9000000000,0,0\nTotal,18040000000,0,300000",
        ",40000000,0,300000",
        "-- end of report --",
        "b-1,-2500,0,0\nb-3,12.50,0,0\nb-4,1,0,0\nB-4,1,0,0",
    ] {
        fixture.replace_rows(&format!("b-2,{DEBT}\n{other_rows}"));
        assert_eq!(fixture.run_check("b-2").await, Declined, "{other_rows}");
    }
    for (requested, expected) in [("b-1", Approved), ("b-3", Failed), ("b-4", Failed)] {
        assert_eq!(fixture.run_check(requested).await, expected, "{requested}");
    }
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn declared_id_format_applies_to_requests_and_books() {
    let mut options = build_small_options();
    let format = json!({"pattern": "[0-9]+", "width": 12, "check_digit": "luhn"});
    options.settings.borrower_id_format = serde_json::from_value(format).unwrap();
    let fixture = Fixture::start(options).await;
    fixture.replace_rows(&format!("79927398713,{DEBT}"));
    for (requested, expected) in [
        ("0799-2739-8713", Declined),
        ("79927398813", Refused(422)),
        ("b-2", Refused(422)),
        ("18", Approved),
    ] {
        assert_eq!(fixture.run_check(requested).await, expected, "{requested}");
    }
    fixture.replace_rows(&format!("loan-1,{DEBT}"));
    assert_eq!(fixture.run_check("18").await, Refused(424));
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn retry_returns_its_job_although_a_later_format_refuses_the_id() {
    let fixture = Fixture::start(build_small_options()).await;
    let (cluster, request) = (&fixture.cluster, build_request("B-2"));
    let desk = connect_desk(cluster);
    let document = desk.run_check("earlier", &request).await;

    let authority = Authority::open(&cluster.get_directory().join("authority")).unwrap();
    let mut settings = cluster.get_topology().settings.clone();
    settings.borrower_id_format = serde_json::from_value(json!({"pattern": "[0-9]+"})).unwrap();
    authority.change_settings(settings).unwrap();
    let submitter = cluster.get_process_directory(parse_node("bank:bank-00"));
    authority.bundle.install_into(&submitter).unwrap();
    let is_refused = async |key: &str, request: &Value| {
        let response = desk.build_submission(key, request).send().await.unwrap();
        response.status() == 422
            && response.json::<Value>().await.unwrap()["field"] == "borrower_id"
    };
    let other_request = build_request("B-3");
    wait_until("the format applies", async || {
        is_refused("earlier", &other_request).await
    })
    .await;

    assert!(is_refused("later", &request).await);
    assert_eq!(desk.submit_check("earlier", &request).await, document);
    cluster.stop().await;
}

#[tokio::test]
async fn books_are_switched_under_load_and_the_old_one_is_never_used_again() {
    let fixture = Fixture::start(build_small_options()).await;
    let load = Load::start(Desk::new(&fixture.cluster.get_manifest().banks[2]));
    let rows = build_rows(1_000_000);
    fixture.replace_rows(&format!("{rows}b-2,{DEBT}"));
    assert_eq!(fixture.run_check("b-2").await, Declined);

    let config_file = fixture
        .cluster
        .get_process(parse_node(AGENT))
        .unwrap()
        .config_file;
    let command = format!("book switch --config {}", config_file.display());
    let staged_path = fixture.workspace.join("bank-01.csv.next");
    fs::write(&staged_path, format!("{CSV_HEADER}{rows}b-3,400")).unwrap();
    assert_refused(
        &fixture.workspace,
        &command,
        &["bank-01.csv.next", "row 1000002"],
    )
    .await;
    assert_eq!(fixture.run_check("b-2").await, Declined);

    fs::write(&staged_path, format!("{CSV_HEADER}{rows}b-3,{DEBT}\n")).unwrap();
    let output = run_successfully(&fixture.workspace, "book check bank-01.csv.next").await;
    assert_eq!(
        serde_json::from_str::<Value>(&output).unwrap()["row_count"],
        1_000_001
    );
    run_successfully(&fixture.workspace, &command).await;
    assert_eq!(fixture.run_check("b-3").await, Declined);
    assert_eq!(fixture.run_check("b-2").await, Approved);
    load.collect_groups(10).await;
    load.finish().await;
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn up_refuses_a_misnamed_book_and_names_the_bank_of_a_malformed_one() {
    let workspace = Workspace::acquire().await;
    let arguments = "--banks 3 --positions .";
    for name in ["bank-01.CSV", "bank-1.csv"] {
        fs::write(workspace.join(name), format!("{CSV_HEADER}b-2,{DEBT}\n")).unwrap();
        assert_refused(
            &workspace,
            &format!("up --directory cluster {arguments}"),
            &[name],
        )
        .await;
        fs::remove_file(workspace.join(name)).unwrap();
    }
    fs::write(
        workspace.join("bank-01.csv"),
        format!("{CSV_HEADER}b-2,1\n"),
    )
    .unwrap();
    let up = Up::start(&workspace, arguments).await;
    let warnings = Vec::from_iter(up.output.iter().filter(|line| line.starts_with("warning")));
    assert!(
        matches!(warnings[..], [line] if line.contains(AGENT) && line.contains("bank-01.csv: row 2")),
        "{warnings:?}"
    );
    up.end_with(Signal::TERM).await;
}
