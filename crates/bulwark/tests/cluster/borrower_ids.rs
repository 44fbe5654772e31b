//! Which borrower a request's ID names, with and without a declared format.

use std::fs;

use bulwark_deploy::{Authority, ProcessDirectory, Signal};
use bulwark_node::agent_config::PositionSourceConfig;
use serde_json::{Value, json};

use crate::support::{
    CSV_HEADER, Workspace, assert_refused, desk::build_request, parse_node, up::Up,
};

const OPTIONS: &str = "--groups 1 --banks 3 --positions .";

/// Gives each of `ids` a debt at `bank-01` for which it must be declined.
fn write_book(workspace: &Workspace, ids: &[&str]) {
    let rows = String::from_iter(ids.iter().map(|id| format!("{id},40000000,0,300000\n")));
    fs::write(workspace.join("bank-01.csv"), format!("{CSV_HEADER}{rows}")).unwrap();
}

/// Runs a consortium-wide check. Returns its verdict or error, or the field or the reason of its refusal.
async fn run_check(up: &Up, borrower_id: &str) -> String {
    let (key, mut request) = (
        rand::random::<u64>().to_string(),
        build_request(borrower_id),
    );
    request["contributors"].take();
    let response = up
        .desk
        .build_submission(&key, &request)
        .send()
        .await
        .unwrap();
    if let 422 | 424 = response.status().as_u16() {
        let problem: Value = response.json().await.unwrap();
        return (problem["reason"].as_str().or(problem["field"].as_str()))
            .unwrap()
            .into();
    }
    let job = up.desk.run_check(&key, &request).await;
    let Some(verdict) = job.verdict else {
        return json!(job.error).as_str().unwrap().into();
    };
    assert_eq!(verdict.complete, Some(true));
    (if verdict.approved {
        "approved"
    } else {
        "declined"
    })
    .into()
}

/// Restarts the cluster with a format that has `pattern`.
async fn declare_format(workspace: &Workspace, up: Up, pattern: &str) -> Up {
    change_settings(
        workspace,
        up,
        json!({"borrower_id_format": {"pattern": pattern}}),
    )
    .await
}

async fn change_settings(workspace: &Workspace, up: Up, settings: Value) -> Up {
    let processes = up.manifest.processes.clone();
    assert!(up.end_with(Signal::TERM).await.success());

    let cluster_directory = workspace.join("cluster");
    let authority = Authority::open(&cluster_directory.join("authority")).unwrap();
    authority
        .change_settings(serde_json::from_value(settings).unwrap())
        .unwrap();
    for process in processes {
        let directory = ProcessDirectory::new(&cluster_directory, process.name);
        authority.bundle.install_into(&directory).unwrap();
    }
    Up::start(workspace, "").await
}

#[tokio::test]
async fn short_or_masked_id_is_refused_under_the_settings_of_a_deployment() {
    let workspace = Workspace::acquire().await;
    write_book(&workspace, &["123450006", "012345678"]);
    let settings = "[settings.borrower_id_format]\npattern = '[0-9]{9}'\nwidth = 9\n";
    fs::write(workspace.join("settings.toml"), settings).unwrap();
    let arguments = format!("{OPTIONS} --settings settings.toml");
    let up = Up::start(&workspace, &arguments).await;
    for id in ["0006", "12350006", "12345678", "XXX-XX-0006", "undefined"] {
        assert_eq!(run_check(&up, id).await, "borrower_id", "{id}");
    }
    for id in ["123-45-0006", "012345678"] {
        assert_eq!(run_check(&up, id).await, "declined", "{id}");
    }
    let named = up
        .desk
        .build_submission("named", &build_request("123450006"));
    assert_eq!(named.send().await.unwrap().status(), 422);
    assert!(up.end_with(Signal::TERM).await.success());
    fs::write(workspace.join("settings.toml"), settings.replace('9', "8")).unwrap();
    let restart = format!("up --directory cluster {arguments}");
    assert_refused(&workspace, &restart, &["other --settings"]).await;
}

#[tokio::test]
async fn placeholder_is_refused_and_grouped_id_is_found_without_a_format() {
    let workspace = Workspace::acquire().await;
    write_book(&workspace, &["mühle", "21.307.552-K"]);
    let up = Up::start(&workspace, OPTIONS).await;
    for id in [
        "undefined",
        "None",
        "N/A",
        "-",
        "XXX-XX-0006",
        "mÃ¼hle",
        "m?hle",
    ] {
        assert_eq!(run_check(&up, id).await, "borrower_id", "{id}");
    }
    assert_eq!(run_check(&up, "21307552-K").await, "declined");
}

#[tokio::test]
async fn ids_that_a_new_format_tells_apart_are_two_borrowers_and_keep_the_stored_budget() {
    let (debtor, other) = ("190702+4415", "190702-4415");
    let workspace = Workspace::acquire().await;
    write_book(&workspace, &[debtor]);
    let up = Up::start(&workspace, &format!("{OPTIONS} --query-budget 3")).await;
    assert_eq!(run_check(&up, debtor).await, "declined");
    let up = declare_format(&workspace, up, "[0-9]{6}[-+][0-9]{4}").await;
    for (id, verdict) in [(debtor, "declined"), (other, "approved")] {
        for expected in [verdict, verdict, "budget_exhausted"] {
            assert_eq!(run_check(&up, id).await, expected, "{id}");
        }
    }
}

/// `\d` also matches the digits of other scripts.
#[tokio::test]
async fn no_spelling_escapes_the_debt_or_the_stored_budget_under_a_new_format() {
    let workspace = Workspace::acquire().await;
    write_book(&workspace, &["21307552-K"]);
    let up = Up::start(&workspace, &format!("{OPTIONS} --query-budget 3")).await;
    assert_eq!(run_check(&up, "21307552-K").await, "declined");
    let up = declare_format(&workspace, up, r"\d{7,8}-[\dK]").await;
    for (id, expected) in [
        ("21.307.552-K", "declined"),
        ("２１３０７５５２-K", "declined"),
        ("21307552-K", "budget_exhausted"),
    ] {
        assert_eq!(run_check(&up, id).await, expected, "{id}");
    }
}

#[tokio::test]
async fn all_spellings_of_a_scheme_share_their_debt_and_a_budget_that_outlasts_a_change() {
    let workspace = Workspace::acquire().await;
    write_book(&workspace, &["112-04567", "AB1234", "198513401235"]);
    let settings = "[settings.borrower_id_schemes]\naccount.templates = ['999-9{5}']\n\
                    firm.templates = ['AA9{4}', 'AA-9{4}']\nperson.templates = ['9{12}', '9{8}-9999']";
    fs::write(workspace.join("settings.toml"), settings).unwrap();
    let up = Up::start(
        &workspace,
        &format!("{OPTIONS} --query-budget 3 --settings settings.toml"),
    )
    .await;
    for (id, expected) in [
        ("112-04567", "declined"),
        ("112-4567", "borrower_id"),
        ("ab-1234", "declined"),
        ("19851340-1235", "declined"),
        ("851340-1235", "borrower_id"),
        ("8513401235", "borrower_id"),
    ] {
        assert_eq!(run_check(&up, id).await, expected, "{id}");
    }
    let mut settings: Value = toml::from_str(settings).unwrap();
    settings["settings"]["borrower_id_schemes"]["account"]["templates"] =
        json!(["999-#{4,5}", "999#{4,5}"]);
    let up = change_settings(&workspace, up, settings["settings"].take()).await;
    for (id, expected) in [
        ("1124567", "declined"),
        ("112-4567", "declined"),
        ("11204567", "budget_exhausted"),
        // Without its leading zero, this ID is the debtor's.
        ("011-24567", "input_out_of_range"),
    ] {
        assert_eq!(run_check(&up, id).await, expected, "{id}");
    }
    assert!(up.end_with(Signal::TERM).await.success());
    let directory = ProcessDirectory::new(&workspace.join("cluster"), parse_node("bank:bank-01"));
    let mut config = directory.read_config().unwrap();
    if let PositionSourceConfig::Csv(config) = &mut config.agent.as_mut().unwrap().positions {
        config.has_exact_ids = true;
    }
    directory.write_config(&config).unwrap();
    let up = Up::start(&workspace, "").await;
    assert_eq!(run_check(&up, "011-24567").await, "approved");
}

#[tokio::test]
async fn declaration_that_can_split_a_borrower_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for (settings, cause) in [
        (
            "borrower_id_format.pattern = '(19|20)?[0-9]{6}-?[0-9]{4}'",
            "only the full form",
        ),
        (
            "borrower_id_format.pattern = '[0-9]{15}|[0-9]{17}[0-9X]'",
            "only the full form",
        ),
        (
            "borrower_id_schemes.id.templates = ['9{12}', '9{6}-9999']",
            "only the full form",
        ),
        (
            "borrower_id_schemes.id.templates = ['#{2,3}#{2,3}']",
            "\"99999\" has two readings",
        ),
    ] {
        fs::write(
            directory.path().join("settings.toml"),
            format!("[settings]\n{settings}"),
        )
        .unwrap();
        assert_refused(
            directory.path(),
            "up --directory cluster --settings settings.toml",
            &[cause],
        )
        .await;
    }
}
