//! What a loan desk and an operator see when a bank's CSV book is damaged, respelled or replaced.

use std::{
    fs,
    io::Write,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use bulwark_deploy::{Authority, ClusterOptions, LocalCluster, Signal};
use bulwark_messages::document::JobDocument;
use bulwark_node::agent_config::PositionSourceConfig;
use serde_json::{Value, json};

use crate::agents::start_agent;
use crate::support::{
    CSV_HEADER, TIMEOUT, Workspace, assert_refused, build_client, build_small_options,
    connect_desk,
    desk::{Desk, build_request},
    fetch_metric,
    load::Load,
    parse_node, run_command, run_successfully,
    up::Up,
    wait_until,
};

const AGENT: &str = "bank:bank-01";
const SECOND_AGENT: &str = "bank:bank-01:1";
/// The amounts of a borrower who must be declined.
pub const DEBT: &str = "40000000,0,300000";

#[derive(Debug, PartialEq)]
pub enum Outcome {
    Approved,
    Declined,
    /// The signed failure `input_out_of_range`.
    Failed,
    Refused(u16),
}

use Outcome::*;

/// A cluster in which the test writes the book of `bank-01`.
pub struct Fixture {
    pub cluster: LocalCluster,
    path: PathBuf,
    pub workspace: Workspace,
}

impl Fixture {
    pub async fn start(options: ClusterOptions) -> Self {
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

    /// Starts two agents with the default budget, of which the second reads a later copy, `second.csv`.
    async fn start_with_two_agents() -> Self {
        let options = ClusterOptions {
            agents_per_bank: 2,
            ..build_small_options()
        };
        let fixture = Self::start(options).await;
        let second_path = fixture.workspace.join("second.csv");
        fs::copy(&fixture.path, &second_path).unwrap();
        for (name, path) in [(AGENT, fixture.path.clone()), (SECOND_AGENT, second_path)] {
            let directory = fixture.cluster.get_process_directory(parse_node(name));
            let mut config = directory.read_config().unwrap();
            let agent = config.agent.as_mut().unwrap();
            agent.query_budget = Default::default();
            if let PositionSourceConfig::Csv(config) = &mut agent.positions {
                config.path = path;
            }
            fixture.cluster.stop_process(parse_node(name)).await;
            directory.write_config(&config).unwrap();
            start_agent(&fixture.cluster, parse_node(name)).await;
        }
        fixture
    }

    async fn switch_book(&self, agent: &str) {
        let process = self.cluster.get_process(parse_node(agent)).unwrap();
        let command = format!("book switch --config {}", process.config_file.display());
        run_successfully(&self.workspace, &command).await;
    }

    async fn confirm_book(&self, file_name: &str) {
        let output = run_command(&self.workspace, &format!("book check {file_name}")).await;
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let path = self.workspace.join("bank-01.csv.confirm");
        fs::write(path, report["fingerprint"].as_str().unwrap()).unwrap();
    }

    fn stage_debtor(&self, file_name: &str, borrower_id: &str) {
        let path = self.workspace.join(format!("{file_name}.next"));
        fs::write(path, format!("{CSV_HEADER}{borrower_id},{DEBT}\n")).unwrap();
    }

    pub fn replace_book(&self, text: &str) {
        let temporary_path = self.path.with_extension("new");
        fs::write(&temporary_path, text).unwrap();
        fs::rename(temporary_path, &self.path).unwrap();
    }

    fn replace_rows(&self, rows: &str) {
        self.replace_book(&format!("{CSV_HEADER}{rows}\n"));
    }

    pub fn get_config_file(&self) -> PathBuf {
        self.cluster
            .get_process(parse_node(AGENT))
            .unwrap()
            .config_file
    }

    /// Restarts the agent with the TOML `settings` added to `[agent.positions]`.
    pub async fn add_settings(&self, settings: &str) {
        let (path, source) = (self.get_config_file(), "source = \"csv\"");
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace(source, &format!("{source}\n{settings}"))).unwrap();
        self.cluster.kill_process(parse_node(AGENT)).unwrap();
        self.cluster.spawn_process(parse_node(AGENT)).unwrap();
        self.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    }

    pub async fn run_check(&self, borrower_id: &str) -> Outcome {
        let (desk, request) = (connect_desk(&self.cluster), build_request(borrower_id));
        let key = rand::random::<u64>().to_string();
        let response = desk.build_submission(&key, &request).send().await.unwrap();
        if let status @ (422 | 424) = response.status().as_u16() {
            return Refused(status);
        }
        // A needless retry can cost a unit of the query budget if the bank has two agents.
        let document: JobDocument = match response.status().is_success() {
            true => response.json().await.unwrap(),
            false => desk.submit_check(&key, &request).await,
        };
        let document = desk.wait_until_terminal(document.job_id).await;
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

    pub async fn wait_for_readiness(&self, status: u16, expected: &str) {
        self.wait_for_agent_readiness(AGENT, status, expected).await;
    }

    async fn wait_for_agent_readiness(&self, agent: &str, status: u16, expected: &str) {
        let url = self
            .cluster
            .get_process(parse_node(agent))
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

    pub async fn wait_for_metric(&self, name: &str, is_expected: impl Fn(f64) -> bool) {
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
            "row 3: the row has 1 fields",
        ),
        (
            format!("{header}\nb-1,1,0,1\nSqlcmd: Error: the link failed.\n(1 rows affected)\n"),
            "footer_prefixes",
        ),
        (
            format!("{header}\nb-1,1,0,1\nMsg 1205, Level 13, State 51, Line 1\n"),
            "row 3: unknown text follows the rows",
        ),
        (
            format!("ERROR:  canceling statement\n{header}\nb-1,1,0,1\n"),
            "title_prefixes",
        ),
        (
            format!("{header}\nb-1,1,0,1ERROR:  canceling statement\n"),
            "row 2: unknown text follows the rows",
        ),
        (
            format!("{header}\nb-1,1,0,1\nTRL,2\n"),
            "the row count is not 1",
        ),
        (format!("{header}\nb-1;b-2,{DEBT}\n"), "several IDs"),
        (
            format!("{header},co_borrower_id\nb-1,{DEBT},b-2\n"),
            "row 1, column 5: the column may name a further borrower",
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
    let file = fs::File::open(&fixture.path).unwrap();
    file.set_modified(SystemTime::now() + age).unwrap();
    fixture.assert_book_refused("in the future").await;
    file.set_modified(SystemTime::now() - age).unwrap();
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
        .assert_book_refused("the row count is 46% of the previous")
        .await;
    fixture.confirm_book("bank-01.csv").await;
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
        "\n(1 rows affected)",
        "TRL,1",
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
    fixture.replace_rows(&format!("079927398713,{DEBT}"));
    for (requested, expected) in [
        ("0799-2739-8713", Declined),
        ("79927398813", Refused(422)),
        ("b-2", Refused(422)),
        ("18", Refused(422)),
        ("000000000018", Approved),
    ] {
        assert_eq!(fixture.run_check(requested).await, expected, "{requested}");
    }
    fixture.replace_rows(&format!("loan-1,{DEBT}"));
    assert_eq!(fixture.run_check("000000000018").await, Refused(424));
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn declared_ids_can_end_in_zeros() {
    let mut options = build_small_options();
    options.settings.borrower_id_format =
        serde_json::from_value(json!({"pattern": "[0-9]{22}"})).unwrap();
    let fixture = Fixture::start(options).await;
    let build_id = |index| format!("0{index}23456789012000000000");
    fixture.replace_rows(&String::from_iter(
        (1..7).map(|index| format!("{},{DEBT}\n", build_id(index))),
    ));
    fixture
        .wait_for_readiness(503, "allow_trailing_zero_ids")
        .await;
    fixture.add_settings("allow_trailing_zero_ids = true").await;
    assert_eq!(fixture.run_check(&build_id(1)).await, Declined);
    assert_eq!(fixture.run_check(&build_id(7)).await, Approved);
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

    let config_file = fixture.get_config_file();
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
async fn check_switch_and_rename_ask_to_confirm_the_same_books() {
    let fixture = Fixture::start(build_small_options()).await;
    let rows = format!("{}b-2,{DEBT}\n", build_rows(999));
    fixture.replace_rows(&rows);
    assert_eq!(fixture.run_check("b-2").await, Declined);
    let config = format!("--config {}", fixture.get_config_file().display());
    let commands = ["check bank-01.csv.next", "switch"].map(|name| format!("book {name} {config}"));
    let staged_path = fixture.workspace.join("bank-01.csv.next");
    for (rows, cause) in [
        ("Total,0,0,0\n".into(), "the row count is 0%"),
        (build_rows(510), "the row count is 51%"),
        (
            rows.replace(",100,", ",1,").replace(DEBT, "400000,0,3000"),
            "the sum of balance_cents is below 90%",
        ),
        (rows.replace('-', "-x"), "the number of remaining IDs is 0%"),
        (
            rows.replace(",100,", ",,"),
            "the share of usable borrowers is 0%",
        ),
    ] {
        fs::write(&staged_path, format!("{CSV_HEADER}{rows}")).unwrap();
        for command in &commands {
            assert_refused(&fixture.workspace, command, &[cause]).await;
        }
        fs::rename(&staged_path, &fixture.path).unwrap();
        fixture.assert_book_refused(cause).await;
    }
    fs::write(&staged_path, format!("{CSV_HEADER}{}", build_rows(510))).unwrap();
    assert_refused(&fixture.workspace, &commands[1], &["write 510-"]).await;
    fixture.confirm_book("bank-01.csv.next").await;
    for command in &commands {
        run_successfully(&fixture.workspace, command).await;
    }
    assert_eq!(fixture.run_check("b-2").await, Approved);
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn unfinished_or_blocked_file_never_approves() {
    let fixture = Fixture::start(build_small_options()).await;
    let exported_at = SystemTime::now();
    fs::remove_file(&fixture.path).unwrap();
    let mut writer = fs::File::create(&fixture.path).unwrap();
    for text in [
        CSV_HEADER.to_owned() + &build_rows(20),
        format!("b-2,{DEBT}\n"),
    ] {
        writer.write_all(text.as_bytes()).unwrap();
        fixture.assert_book_refused("written in place").await;
    }
    // `mv` ends a copy to another file system like this.
    writer.set_modified(exported_at).unwrap();
    drop(writer);
    assert_eq!(fixture.run_check("b-2").await, Declined);

    // Opening a FIFO blocks until it has a writer, as any call on a mount that hangs does.
    let fifo_path = fixture.workspace.join("fifo");
    assert!(
        std::process::Command::new("mkfifo")
            .arg(&fifo_path)
            .status()
            .unwrap()
            .success()
    );
    fs::remove_file(&fixture.path).unwrap();
    fs::hard_link(&fifo_path, &fixture.path).unwrap();
    fixture
        .wait_for_readiness(503, "its file system does not answer")
        .await;
    assert_eq!(fixture.run_check("b-2").await, Refused(424));
    fixture.replace_rows(&format!("b-2,{DEBT}"));
    let _writer = (fs::File::options().read(true).write(true).open(fifo_path)).unwrap();
    assert_eq!(fixture.run_check("b-2").await, Declined);
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn settings_resolve_ambiguous_files_and_limit_the_rows() {
    let fixture = Fixture::start(build_small_options()).await;
    fixture.replace_rows("---,---,---,---\nb-2,40000000.0,0.0,300000.0\n(1 rows affected)");
    assert_eq!(fixture.run_check("b-2").await, Declined);
    let settings = "co_borrower_columns = ['co_borrower_id']\nfooter_prefixes = ['-- end']\n\
                    allow_missing_line_break = true\nallow_zero_decimals = true\nmax_row_count = 5";
    fixture.add_settings(settings).await;
    let header = format!("{},co_borrower_id\n", CSV_HEADER.trim_end());
    for rows in [
        format!("b-1,{DEBT},b-2\n-- end of report --\n"),
        "b-2,40000000.00,0.00,300000.00,".into(),
    ] {
        fixture.replace_book(&format!("{header}{rows}"));
        assert_eq!(fixture.run_check("b-2").await, Declined, "{rows}");
    }

    let rows = "b-1,1,0,0,\n".repeat(6);
    fs::write(
        fixture.workspace.join("bank-01.csv.next"),
        format!("{header}{rows}"),
    )
    .unwrap();
    let command = format!(
        "book switch --config {}",
        fixture.get_config_file().display()
    );
    assert_refused(&fixture.workspace, &command, &["max_row_count, which is 5"]).await;
    assert_eq!(fixture.run_check("b-2").await, Declined);
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn book_check_lists_the_ids_that_collide() {
    let directory = tempfile::tempdir().unwrap();
    let rows = ["007", "b-1", "7", "b-1", "ab-2", "AB2", "7"].map(|id| format!("{id},1,0,0\n"));
    fs::write(
        directory.path().join("book.csv"),
        CSV_HEADER.to_owned() + &rows.concat(),
    )
    .unwrap();
    let output = run_command(directory.path(), "book check book.csv").await;
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        report["conflicting_ids"],
        json!([["007", "7"], ["AB2", "ab-2"]])
    );
    assert_eq!(output.status.code(), Some(1));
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

#[tokio::test]
async fn second_agent_never_answers_from_a_replaced_book_and_a_rollout_fails_no_check() {
    let fixture = Fixture::start_with_two_agents().await;
    let (cluster, agents) = (&fixture.cluster, [AGENT, SECOND_AGENT].map(parse_node));
    // The third query of a borrower goes to the second agent.
    fixture.stage_debtor("bank-01.csv", "b-2");
    fixture.stage_debtor("second.csv", "b-2");
    fixture.switch_book(AGENT).await;
    for _ in 0..3 {
        assert_eq!(fixture.run_check("b-2").await, Declined);
    }
    fixture.switch_book(SECOND_AGENT).await;
    for _ in 0..3 {
        assert_eq!(fixture.run_check("b-1").await, Approved);
    }

    fixture.stage_debtor("second.csv", "b-3");
    fixture.switch_book(SECOND_AGENT).await;
    for agent in agents {
        cluster.kill_process(agent).unwrap();
    }
    start_agent(cluster, agents[0]).await;
    fixture
        .wait_for_readiness(503, "older than another book")
        .await;
    assert_eq!(fixture.run_check("b-3").await, Refused(424));
    fixture.replace_rows(&format!("b-3,{DEBT}"));
    fixture.wait_for_readiness(200, "ready").await;
    assert_eq!(fixture.run_check("b-3").await, Declined);

    // An agent that was down during a switch asks at its start.
    fixture.stage_debtor("bank-01.csv", "b-4");
    fixture.switch_book(AGENT).await;
    cluster.spawn_process(agents[1]).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    for _ in 0..3 {
        assert_ne!(fixture.run_check("b-4").await, Approved);
    }
    cluster.stop().await;
}

#[tokio::test]
async fn agent_that_has_not_reached_its_sibling_since_a_switch_approves_no_debtor() {
    let fixture = Fixture::start_with_two_agents().await;
    let (cluster, agents) = (&fixture.cluster, [AGENT, SECOND_AGENT].map(parse_node));
    cluster.stop_process(agents[1]).await;
    fixture.stage_debtor("bank-01.csv", "b-2");
    fixture.switch_book(AGENT).await;
    cluster.stop_process(agents[0]).await;
    start_agent(cluster, agents[1]).await;
    assert_eq!(fixture.run_check("b-2").await, Refused(424));
    fixture.stage_debtor("second.csv", "b-2");
    assert_eq!(fixture.run_check("b-2").await, Declined);

    start_agent(cluster, agents[0]).await;
    cluster.pause_process(agents[1]).unwrap();
    fixture.stage_debtor("bank-01.csv", "b-3");
    fixture.switch_book(AGENT).await;
    cluster.kill_process(agents[0]).unwrap();
    cluster.signal_process(agents[1], Signal::CONT).unwrap();
    assert_eq!(fixture.run_check("b-3").await, Refused(424));
    cluster.stop().await;
}

/// The second agent must answer while the first is paused, and gets the same messages before and after a
/// rename that only the first could see.
#[tokio::test]
#[should_panic(expected = "BOOK2: the second agent has approved a debtor")]
async fn second_agent_approves_no_debtor_after_a_plain_rename_at_the_first() {
    let fixture = Fixture::start_with_two_agents().await;
    fixture
        .wait_for_agent_readiness(SECOND_AGENT, 200, "ready")
        .await;
    fixture.cluster.pause_process(parse_node(AGENT)).unwrap();
    assert_eq!(fixture.run_check("b-1").await, Approved);
    fixture.replace_rows(&format!("b-2,{DEBT}"));
    let outcome = fixture.run_check("b-2").await;
    drop(fixture);
    assert_ne!(
        outcome, Approved,
        "BOOK2: the second agent has approved a debtor"
    );
}

#[tokio::test]
async fn book_check_does_not_skip_the_comparison_silently() {
    let fixture = Fixture::start(build_small_options()).await;
    fixture.stage_debtor("bank-01.csv", "b-2");
    let config_file = fixture.get_config_file();
    let command = format!(
        "book check bank-01.csv.next --config {}",
        config_file.display()
    );
    run_successfully(&fixture.workspace, &command).await;
    let command = command + " --data-directory other";
    assert_refused(&fixture.workspace, &command, &["is not compared"]).await;
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn second_agent_approves_no_debtor_while_the_first_refuses_a_newer_book() {
    let fixture = Fixture::start_with_two_agents().await;
    fixture.replace_rows(&format!("b-2,{DEBT}\nb-3,1"));
    fixture.wait_for_readiness(503, "row 3").await;
    fixture
        .wait_for_agent_readiness(SECOND_AGENT, 503, "or has refused one")
        .await;
    assert_eq!(fixture.run_check("b-2").await, Refused(424));
    fixture.stage_debtor("second.csv", "b-2");
    fixture.switch_book(SECOND_AGENT).await;
    assert_eq!(fixture.run_check("b-2").await, Declined);
    fixture.cluster.stop().await;
}

#[tokio::test]
async fn new_copy_of_a_book_that_a_sibling_has_replaced_needs_a_confirmation() {
    let fixture = Fixture::start_with_two_agents().await;
    fixture.stage_debtor("second.csv", "b-2");
    fixture.switch_book(SECOND_AGENT).await;
    fixture.replace_book(&fs::read_to_string(&fixture.path).unwrap());
    assert_eq!(fixture.run_check("b-2").await, Declined);
    fixture
        .wait_for_readiness(503, "older than another book")
        .await;
    fixture.confirm_book("bank-01.csv").await;
    fixture.wait_for_readiness(200, "ready").await;
    assert_eq!(fixture.run_check("b-2").await, Approved);
    fixture.cluster.stop().await;
}
