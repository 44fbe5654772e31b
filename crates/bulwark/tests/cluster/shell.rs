//! `bulwark submit`, `status` and `verify`.

use std::{fs, io::Write, process::Stdio};

use bulwark_deploy::Signal;
use bulwark_messages::document::JobDocument;
use serde_json::json;

use crate::support::{
    TIMEOUT, Workspace, assert_refused, build_command, build_small_options, connect_desk,
    desk::build_request, run_successfully,
};

#[tokio::test]
async fn a_check_is_submitted_read_and_verified_from_the_shell() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let write_json = |name, value: &serde_json::Value| {
        fs::write(workspace.join(name), value.to_string()).unwrap()
    };
    write_json("request.json", &build_request("b-1"));
    let mut jwks = json!(connect_desk(&cluster).fetch_jwks().await);
    let rsa_key = json!({"kty": "RSA", "n": "AQAB", "e": "AQAB"});
    jwks["keys"].as_array_mut().unwrap().insert(0, rsa_key);
    write_json("jwks.json", &jwks);
    for process in &cluster.get_manifest().processes {
        cluster.signal_process(process.name, Signal::HUP).unwrap();
    }

    let submit = "submit request.json --directory cluster --idempotency-key key --wait";
    let result = run_successfully(&workspace, submit).await;
    let job_id = serde_json::from_str::<JobDocument>(&result).unwrap().job_id;
    let path = workspace.join("bom.json");
    fs::write(&path, format!("\u{feff}{}", build_request("b-1"))).unwrap();
    let mut retry = build_command(&workspace, &submit.replace("request.json", "-"));
    let child = (retry
        .stdin(fs::File::open(path).unwrap())
        .stdout(Stdio::piped()))
    .spawn();
    let output = child.unwrap().wait_with_output().await.unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), result);
    let bank = &cluster.get_manifest().banks[0];
    let mut status = build_command(&workspace, &format!("status {job_id} --url {}", bank.url));
    let output = status
        .env("BULWARK_API_TOKEN", bank.api_token.expose())
        .output()
        .await
        .unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), result);
    assert_refused(
        &workspace,
        &format!("status {job_id} --directory cluster --bank bank-01"),
        &["404"],
    )
    .await;
    write_json(
        "request.json",
        &json!({"borrower_id": "b-1", "contributors": ["bank-01"]}),
    );
    assert_refused(&workspace, submit, &["application"]).await;
    let two_borrowers = r#"{"borrower_id": "b-1", "borrower_id": "b-2"}"#;
    fs::write(workspace.join("request.json"), two_borrowers).unwrap();
    assert_refused(&workspace, submit, &["duplicate field `borrower_id`"]).await;
    drop(cluster);

    let verify = "verify --jwks jwks.json result.json";
    let document: serde_json::Value = serde_json::from_str(&result).unwrap();
    write_json("result.json", &document);
    let output = run_successfully(&workspace, verify).await;
    assert!(output.contains("approved"), "{output}");
    assert!(
        output.contains("contributors: only bank-01, bank-02;"),
        "{output}"
    );
    let mut forged_document = document.clone();
    forged_document["verdict"]["stress_ok"] = json!(false);
    write_json("result.json", &forged_document);
    assert_refused(&workspace, verify, &["verdict contradicts its receipt"]).await;

    let two_verdicts = format!(
        "{{\"verdict\": {}, {}",
        forged_document["verdict"],
        &document.to_string()[1..]
    );
    fs::write(workspace.join("result.json"), two_verdicts).unwrap();
    assert_refused(&workspace, verify, &["duplicate field `verdict`"]).await;

    let mut expired_document = document.clone();
    expired_document["state"] = json!("expired");
    for name in ["verdict", "receipt"] {
        expired_document.as_object_mut().unwrap().remove(name);
    }
    fs::write(
        workspace.join("result.json"),
        format!("{document}\n{expired_document}\n"),
    )
    .unwrap();
    assert_refused(&workspace, verify, &["must be refunded"]).await;
    expired_document["fee"] = json!("refunded");
    for export in [String::new(), expired_document.to_string()] {
        fs::write(workspace.join("export.jsonl"), export).unwrap();
        run_successfully(&workspace, "verify --jwks jwks.json export.jsonl").await;
    }
    let export = format!("{document}\n{expired_document}\n{document}\n");
    fs::write(workspace.join("result.json"), &export).unwrap();
    let output = run_successfully(&workspace, verify).await;
    assert_eq!(output.matches("valid: group").count(), 2, "{output}");
    assert!(output.contains("expired, and has no receipt"), "{output}");
    for last_line in [forged_document.to_string(), "{\"job_id\"".into()] {
        fs::write(workspace.join("result.json"), export.clone() + &last_line).unwrap();
        assert_refused(&workspace, verify, &["result.json, document 4"]).await;
    }

    // The input has no end, so it must not be read whole.
    let (reader, mut writer) = std::io::pipe().unwrap();
    let output = build_command(&workspace, "verify --jwks jwks.json -")
        .stdin(reader)
        .output();
    writeln!(writer, "\u{feff}{document}\n{forged_document}").unwrap();
    let output = tokio::time::timeout(TIMEOUT, output).await;
    let error =
        String::from_utf8(output.expect("verify waits for the end").unwrap().stderr).unwrap();
    assert!(error.contains("document 2"), "{error}");

    let mut unreadable_document = document.clone();
    unreadable_document["unreadable"] = json!(true);
    for name in ["verdict", "verdict_key", "request_key"] {
        unreadable_document.as_object_mut().unwrap().remove(name);
    }
    let export = format!("{unreadable_document}\n{document}\n");
    fs::write(workspace.join("result.json"), &export).unwrap();
    let output = run_successfully(&workspace, verify).await;
    assert!(output.contains("its verdict is unreadable"), "{output}");
    for (name, value) in [
        ("verdict", &document["verdict"]),
        ("fee", &json!("refunded")),
    ] {
        let mut altered_document = unreadable_document.clone();
        altered_document[name] = value.clone();
        fs::write(
            workspace.join("result.json"),
            format!("{export}{altered_document}"),
        )
        .unwrap();
        assert_refused(
            &workspace,
            verify,
            &["document 3", "contradicts its receipt"],
        )
        .await;
    }
    write_json("result.json", &unreadable_document);
    assert_refused(&workspace, verify, &["has no verdict_key"]).await;

    write_json("result.json", &document);
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let mut command = build_command(&workspace, verify);
    let status = command.stdout(closed_pipe).stderr(Stdio::null()).status();
    assert!(matches!(status.await.unwrap().code(), Some(0 | 1)));
    write_json("jwks.json", &json!({"keys": []}));
    assert_refused(&workspace, verify, &["no Ed25519 key"]).await;
}
