//! Secrets stay out of error messages and core dumps.

use std::{
    ffi::OsString,
    fs,
    os::unix::{ffi::OsStringExt, process::ExitStatusExt},
    process::Stdio,
};

use bulwark_deploy::{ClusterOptions, LocalCluster, Signal};
use tokio::process::Command;

use crate::support::{
    BINARY, Workspace, build_command, fetch_readiness, parse_node, up::send_signal, wait_until,
};

const SECRET: &str = "1234567890123456";

async fn assert_refused_without_secret(command: &mut Command, expected_part: &str) {
    let output = command.output().await.unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{error}");
    assert!(
        error.contains(expected_part) && !error.contains(SECRET),
        "{error}"
    );
}

#[tokio::test]
async fn a_malformed_token_or_url_is_named_without_its_value() {
    let directory = tempfile::tempdir().unwrap();
    let build_status_command = |url: &str, token: OsString| {
        let mut command = build_command(directory.path(), &format!("status {}", "0".repeat(32)));
        command
            .env("BULWARK_URL", url)
            .env("BULWARK_API_TOKEN", token);
        command
    };
    for suffix in [b"\n".as_slice(), b"\r", b" ", b"\xff"] {
        let token = OsString::from_vec([SECRET.as_bytes(), suffix].concat());
        let mut command = build_status_command("http://127.0.0.1:1", token);
        assert_refused_without_secret(&mut command, "BULWARK_API_TOKEN must be").await;
    }
    for url in [
        SECRET.to_owned(),
        format!("http://user:{SECRET}@127.0.0.1:1"),
    ] {
        let mut command = build_status_command(&url, "token".into());
        assert_refused_without_secret(&mut command, "--url").await;
        let help = command.arg("--help").output().await.unwrap().stdout;
        assert!(!String::from_utf8(help).unwrap().contains(SECRET));
    }
}

#[tokio::test]
async fn an_error_in_a_configuration_file_does_not_quote_its_secrets() {
    let workspace = Workspace::acquire().await;
    drop(LocalCluster::create(&workspace.join("cluster"), &ClusterOptions::default()).unwrap());
    let path = workspace.join("cluster/bank-00/node.toml");
    let text = fs::read_to_string(&path).unwrap();
    let token_line = text
        .lines()
        .find(|line| line.starts_with("api_token"))
        .unwrap();
    let node_command = "node --config cluster/bank-00/node.toml";
    for (value, expected_part) in [
        (format!("\"{SECRET}"), ", column "),
        (SECRET.to_owned(), "expected a string"),
    ] {
        let line = format!("api_token = {value}");
        fs::write(&path, text.replace(token_line, &line)).unwrap();
        let plan = format!(
            "[[process]]\nname = 'bank:bank-00'\naddress = '127.0.0.1:1'\n\
             [process.agent]\npositions = {{ source = 'none' }}\n{line}\n"
        );
        fs::write(workspace.join("plan.toml"), plan).unwrap();
        for arguments in [
            node_command,
            "up --directory cluster",
            "keygen --plan plan.toml --operator bank-00 --directory keys",
        ] {
            let mut command = build_command(&workspace, arguments);
            assert_refused_without_secret(&mut command, expected_part).await;
        }
    }
    let line = format!(r#"api_token = "{SECRET}\n""#);
    fs::write(&path, text.replace(token_line, &line)).unwrap();
    let mut command = build_command(&workspace, node_command);
    assert_refused_without_secret(&mut command, "no line break").await;
}

#[tokio::test]
async fn an_aborted_process_dumps_no_core_even_without_a_core_limit() {
    let workspace = Workspace::acquire().await;
    let cluster = LocalCluster::create(&workspace.join("cluster"), &ClusterOptions::default());
    let process = cluster
        .as_ref()
        .unwrap()
        .get_process(parse_node("worker:0:0"))
        .unwrap();
    let mut child = Command::new("sh")
        .args([
            "-c",
            "ulimit -Sc \"$(ulimit -Hc)\" && exec \"$@\"",
            "sh",
            BINARY,
        ])
        .args(&process.command[1..])
        .current_dir(&*workspace)
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_until("the worker listens", async || {
        fetch_readiness(&process.admin_url).await.is_some()
    })
    .await;
    send_signal(child.id().unwrap(), Signal::ABORT);
    let status = child.wait().await.unwrap();
    assert_eq!(status.signal(), Some(Signal::ABORT.as_raw()));
    assert!(!status.core_dumped());
}
