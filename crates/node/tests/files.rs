//! Loading and reloading of a process's files.
#![allow(clippy::unwrap_used)]

use std::{
    fs,
    time::{Duration, SystemTime},
};

use bulwark_node::{
    ConfigFile, NodeContext, Readiness, convert_toml, parse_toml, reload_on_change,
};
use bulwark_sealing::testing::TestCluster;
use bulwark_transport::{
    certificates::{Authority, compute_key_digest, generate_key_and_request},
    testing::TestNetwork,
};
use bulwark_types::{
    config::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE, ROOT_SECRET_FILE, TLS_KEY_FILE},
    ids::{AgentId, BankId, ClusterId, Digest, NodeId},
    keys::RootSecret,
    policy::PolicyFile,
    record::RECORD_FILE,
    testing::{build_first_record, revise_record},
    topology::Topology,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const NODE: NodeId = NodeId::Agent(AgentId {
    bank: BankId(0),
    index: 0,
});
const CONFIG: &str = r#"
format_version = 1
node = "bank:bank-00"
listen_address = "127.0.0.1:0"
admin_address = "127.0.0.1:0"
topology_file = "topology.json"
identity_directory = "."
policy_directory = "policies"
data_directory = "data"
[agent]
key = 7
"#;

struct Installation {
    directory: TempDir,
    topology: Topology,
}

impl Installation {
    fn create() -> Self {
        let cluster = TestCluster::new(5, 1, &mut ChaCha8Rng::seed_from_u64(1));
        let network = TestNetwork::new(cluster.topology);
        let key = generate_key_and_request(NODE).unwrap();
        let certificate = network
            .authority
            .sign_request(NODE, &key.request_pem)
            .unwrap();
        let mut topology = Topology::clone(&network.topology.borrow());
        topology.get_endpoint_mut(NODE).unwrap().tls_key_digest =
            compute_key_digest(&certificate).unwrap();
        let installation = Self {
            directory: TempDir::new().unwrap(),
            topology,
        };
        fs::create_dir(installation.directory.path().join("policies")).unwrap();
        installation.replace_file("node.toml", CONFIG);
        installation.replace_file(CA_CERTIFICATE_FILE, &network.authority.certificate_pem);
        installation.replace_file(CERTIFICATE_FILE, &certificate);
        installation.replace_file(TLS_KEY_FILE, &key.key_pem);
        installation.replace_file(ROOT_SECRET_FILE, &cluster.secrets[&NODE].to_hex());
        installation.write_topology(5, 25);
        installation.replace_file(
            RECORD_FILE,
            &build_first_record(&installation.topology).to_json(),
        );
        installation
    }

    fn replace_file(&self, name: &str, content: &str) {
        let temporary_path = self.directory.path().join("new");
        fs::write(&temporary_path, content).unwrap();
        fs::rename(temporary_path, self.directory.path().join(name)).unwrap();
    }

    fn write_topology(&self, revision: u64, fee_cents: u64) {
        let mut topology = self.topology.clone();
        (topology.revision, topology.settings.fee_cents) = (revision, fee_cents);
        self.replace_file("topology.json", &serde_json::to_string(&topology).unwrap());
    }

    fn open_context(&self) -> anyhow::Result<NodeContext> {
        NodeContext::open(ConfigFile::load(&self.directory.path().join("node.toml"))?)
    }
}

async fn wait_for_reload() {
    tokio::time::sleep(Duration::from_secs(3)).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_valid_newer_topology_is_reloaded() {
    let installation = Installation::create();
    let context = installation.open_context().unwrap();
    assert_eq!(context.agent_table.as_ref().unwrap()["key"], 7.into());
    installation.replace_file("topology.json", "{");
    wait_for_reload().await;
    for (revision, fee_cents, expected_fee_cents) in [(4, 1, 25), (5, 2, 25), (6, 3, 3)] {
        installation.write_topology(revision, fee_cents);
        wait_for_reload().await;
        assert_eq!(
            context.topology.borrow().settings.fee_cents,
            expected_fee_cents
        );
    }
}

#[tokio::test(start_paused = true)]
async fn failed_reload_is_a_fault_and_is_repeated_without_a_change() {
    let installation = Installation::create();
    let context = installation.open_context().unwrap();
    // The topology is read with this file, whose changes cause no reload.
    let history_file = installation.directory.path().join("key-history.json");
    fs::create_dir(&history_file).unwrap();
    installation.write_topology(6, 3);
    wait_for_reload().await;
    assert!(context.readiness.has_fault());
    fs::remove_dir(history_file).unwrap();
    wait_for_reload().await;
    assert_eq!(context.topology.borrow().revision, 6);
    assert!(!context.readiness.has_fault());
}

#[tokio::test(start_paused = true)]
async fn configuration_that_would_fail_a_start_is_a_fault() {
    let installation = Installation::create();
    let context = installation.open_context().unwrap();
    let misplaced = format!("api_token = 'x'{CONFIG}");
    for (text, expected_text, has_fault) in [
        (&*misplaced, &*misplaced, true),
        ("f\0o\0", &*misplaced, true),
        (CONFIG, CONFIG, false),
    ] {
        installation.replace_file("node.toml", text);
        wait_for_reload().await;
        assert_eq!(**context.config_text.borrow(), expected_text);
        assert_eq!(context.readiness.has_fault(), has_fault);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_policy_is_loaded_and_a_malformed_one_changes_nothing() {
    let installation = Installation::create();
    let context = installation.open_context().unwrap();
    for content in [&serde_json::to_string(&PolicyFile::default()).unwrap(), "{"] {
        installation.replace_file("policies/default.json", content);
        wait_for_reload().await;
        assert!(context.policies.borrow().get_by_name("default").is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_root_secret_is_reloaded_only_if_it_keeps_the_former_versions_and_is_listed() {
    let mut installation = Installation::create();
    let context = installation.open_context().unwrap();
    let get_secret_text = || context.root_secret.borrow().to_hex().to_string();
    let (first_line, second_line) = (get_secret_text(), "11".repeat(32));
    let rotated = format!("{first_line}\n{second_line}");
    for content in [&second_line, &rotated] {
        installation.replace_file(ROOT_SECRET_FILE, content);
        wait_for_reload().await;
        assert_eq!(get_secret_text(), first_line);
    }
    let entry = installation.topology.banks.get_mut(&BankId(0)).unwrap();
    entry.verifying_key = (rotated.parse::<RootSecret>().unwrap()).derive_verifying_key();
    installation.write_topology(6, 25);
    wait_for_reload().await;
    assert_eq!(get_secret_text(), rotated);

    let backup = format!("{first_line}\nnext {second_line}");
    for content in [&first_line, &second_line, &backup] {
        installation.replace_file(ROOT_SECRET_FILE, content);
        wait_for_reload().await;
        assert_eq!(get_secret_text(), rotated);
    }
    // `second_line` has no checksum, as b509b2b wrote it, so a start needs the file's fingerprint.
    let error = installation.open_context().err().unwrap();
    assert!(error.to_string().contains("pin-root-secret"), "{error}");
    let secret = rotated.parse::<RootSecret>().unwrap();
    let record = revise_record(&context.records.get_record(), |record| {
        let (key, fingerprint) = (secret.derive_verifying_key(), secret.compute_fingerprint());
        record.secret_fingerprints.insert(key, fingerprint);
    });
    installation.replace_file(RECORD_FILE, &record.to_json());
    let restarted = installation.open_context().unwrap();
    assert_eq!(*restarted.root_secret.borrow().to_hex(), rotated);
}

#[tokio::test(start_paused = true)]
async fn a_restart_needs_the_former_lines_of_a_secret_that_the_previous_release_rotated() {
    let parse_secret = |digits: &str| {
        let lines = Vec::from_iter(digits.chars().map(|digit| digit.to_string().repeat(64)));
        lines.join("\n").parse::<RootSecret>().unwrap()
    };
    // Each start has an empty data directory.
    let start_with_lines = |digits: &str| {
        let (mut installation, secret, pinned) = (
            Installation::create(),
            parse_secret(digits),
            parse_secret("345"),
        );
        installation.replace_file(ROOT_SECRET_FILE, &secret.to_hex());
        let entry = installation.topology.banks.get_mut(&BankId(0)).unwrap();
        entry.verifying_key = secret.derive_verifying_key();
        installation.write_topology(5, 25);
        let record = revise_record(&build_first_record(&installation.topology), |record| {
            record.secret_fingerprints =
                [(pinned.derive_verifying_key(), pinned.compute_fingerprint())].into();
        });
        installation.replace_file(RECORD_FILE, &record.to_json());
        installation
            .open_context()
            .map(drop)
            .map_err(|error| error.to_string())
    };
    // The second replaces a lost secret.
    for digits in ["345", "6"] {
        assert_eq!(start_with_lines(digits), Ok(()), "{digits}");
    }
    for digits in ["5", "45", "35", "645", "365", "435", "6345"] {
        let error = start_with_lines(digits).unwrap_err();
        assert!(error.contains("an earlier line of root-secret"), "{error}");
    }
    let error = start_with_lines("657").unwrap_err();
    let command = format!(
        "pin-root-secret bank-00 {}",
        parse_secret("657").compute_fingerprint()
    );
    assert!(error.contains(&command), "{error}");
}

#[tokio::test(start_paused = true)]
async fn an_unlisted_tls_key_is_not_reloaded_and_one_in_use_is_a_fault() {
    let mut installation = Installation::create();
    let context = installation.open_context().unwrap();
    context.readiness.set_ready(true);
    let key = generate_key_and_request(NODE).unwrap();
    let authority = Authority::create().unwrap();
    let certificate = authority.sign_request(NODE, &key.request_pem).unwrap();
    installation.replace_file(CA_CERTIFICATE_FILE, &authority.certificate_pem);
    installation.replace_file(CERTIFICATE_FILE, &certificate);
    installation.replace_file(TLS_KEY_FILE, &key.key_pem);
    wait_for_reload().await;
    let failure = context.readiness.describe_failure(false);
    assert!(
        failure.contains("certificate files: ") && !failure.contains("identity: "),
        "{failure}"
    );
    for (revision, digest, is_ready) in [
        (6, Digest([1; 32]), false),
        (7, compute_key_digest(&certificate).unwrap(), true),
    ] {
        (installation.topology.get_endpoint_mut(NODE).unwrap()).tls_key_digest = digest;
        installation.write_topology(revision, 25);
        wait_for_reload().await;
        assert_eq!(context.readiness.is_ready(), is_ready);
        let failure = context.readiness.describe_failure(false);
        assert_eq!(failure.contains("identity: "), !is_ready, "{failure}");
    }
}

#[tokio::test]
async fn the_error_for_a_key_without_line_breaks_has_no_part_of_the_key() {
    for separator in [" ", "\\n", ""] {
        for name in [TLS_KEY_FILE, CERTIFICATE_FILE, CA_CERTIFICATE_FILE] {
            let installation = Installation::create();
            let messages = [(); 2].map(|()| {
                let key = generate_key_and_request(NODE).unwrap().key_pem;
                installation.replace_file(name, &key.replace('\n', separator));
                format!("{:#}", installation.open_context().err().unwrap())
            });
            assert_eq!(messages[0], messages[1]);
            assert!(messages[0].contains("line breaks"), "{}", messages[0]);
        }
    }
}

#[test]
fn a_toml_error_quotes_no_value() {
    for (text, expected) in [
        (
            "source = 'postgresql://user:73519024@host'",
            "unknown variant",
        ),
        ("count = -73519024", "invalid value"),
        ("count = '73519024'", "invalid type"),
        ("b-73519024 = 1", "unknown field"),
        (
            "misspelled_key = 73519024",
            "unknown field `misspelled_key`",
        ),
    ] {
        #[derive(serde::Deserialize)]
        enum Source {
            Csv,
        }
        #[derive(serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        #[expect(dead_code, reason = "only the errors are examined")]
        struct Config {
            source: Option<Source>,
            count: Option<u64>,
        }
        let table: toml::Table = text.parse().unwrap();
        for result in [parse_toml::<Config>(text), convert_toml(table)] {
            let message = format!("{:#}", result.err().unwrap());
            assert!(message.contains(expected), "{message}");
            assert!(!message.contains("73519024"), "{message}");
        }
    }
}

#[tokio::test]
async fn an_expired_certificate_is_an_error_that_names_the_cause() {
    let installation = Installation::create();
    let authority = Authority {
        not_after: SystemTime::now() - Duration::from_secs(60),
        ..Authority::create().unwrap()
    };
    let key = generate_key_and_request(NODE).unwrap();
    installation.replace_file(CA_CERTIFICATE_FILE, &authority.certificate_pem);
    installation.replace_file(
        CERTIFICATE_FILE,
        &authority.sign_request(NODE, &key.request_pem).unwrap(),
    );
    installation.replace_file(TLS_KEY_FILE, &key.key_pem);
    let message = format!("{:#}", installation.open_context().err().unwrap());
    assert!(message.contains("certificate expired"), "{message}");
}

#[tokio::test]
async fn a_bad_file_is_an_error_that_names_the_cause() {
    for (name, content, expected) in [
        (
            "node.toml",
            CONFIG.replace("listen_address", "listen"),
            "unknown field `listen`",
        ),
        (
            "node.toml",
            CONFIG.replace("version = 1", "version = 2"),
            "format_version is 2",
        ),
        (
            "node.toml",
            CONFIG.replace("bank:bank-00", "worker:0:0"),
            "takes no [agent] table",
        ),
        ("topology.json", "[]".into(), "invalid topology file"),
        (
            TLS_KEY_FILE,
            String::new(),
            "no key that matches the certificate",
        ),
        (ROOT_SECRET_FILE, "00".repeat(32), "does not list the keys"),
    ] {
        let installation = Installation::create();
        installation.replace_file(name, &content);
        let message = format!("{:#}", installation.open_context().err().unwrap());
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn fetched_record_outlives_a_restart_and_an_installed_fork() {
    let installation = Installation::create();
    let context = installation.open_context().unwrap();
    let first = context.records.get_record();
    let fetched = revise_record(&first, |next| next.settings.fee_cents = 40);
    context.records.offer_record(&fetched).unwrap();
    wait_for_reload().await;
    assert_eq!(
        installation.open_context().unwrap().records.get_record(),
        fetched
    );

    let fork = revise_record(&revise_record(&first, |_| {}), |_| {});
    installation.replace_file(RECORD_FILE, &fork.to_json());
    wait_for_reload().await;
    assert!(context.readiness.has_fault() && installation.open_context().is_err());
    assert_eq!(context.records.get_record(), fetched);

    let successor = revise_record(&fetched, |_| {});
    installation.replace_file(RECORD_FILE, &successor.to_json());
    wait_for_reload().await;
    assert!(!context.readiness.has_fault());
    assert_eq!(context.records.get_record(), successor);
}

#[tokio::test]
async fn data_directory_of_another_cluster_is_refused() {
    let installation = Installation::create();
    let first = installation.open_context().unwrap().records.get_record();
    let foreign = revise_record(&first, |next| next.cluster_id = ClusterId([9; 16]));
    installation.replace_file(RECORD_FILE, &foreign.to_json());
    let error = installation.open_context().err().unwrap().to_string();
    assert!(
        error.contains("holds the data of another cluster"),
        "{error}"
    );
}

#[tokio::test]
async fn blocked_reload_stops_no_other_task() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    let (event_sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let (release_sender, releases) = std::sync::mpsc::channel();
    let changed_path = path.clone();
    let load_file = move || {
        if changed_path.exists() {
            event_sender.send("started")?;
            let release = releases.recv_timeout(Duration::from_secs(10));
            event_sender.send(release.unwrap_or("timed out"))?;
        }
        Ok(())
    };
    let report = Readiness::default().build_report("file");
    reload_on_change(vec![path.clone()], None, report, load_file, |(), ()| {}).unwrap();
    fs::write(path, "changed").unwrap();
    assert_eq!(events.recv().await, Some("started"));
    release_sender.send("released").unwrap();
    assert_eq!(events.recv().await, Some("released"));
}
