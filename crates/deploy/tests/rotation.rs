//! The files of a rotation, without running processes.
#![allow(clippy::unwrap_used)]

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    time::Duration,
};

use bulwark_deploy::{
    Authority, ClusterOptions, JoinRequest, LocalCluster, ProcessDirectory, ProcessPlan,
    files::{self, Access},
};
use bulwark_node::load_topology;
use bulwark_transport::Identity;
use bulwark_types::{
    ids::{BankId, NodeId, PublicKey},
    topology::Rotation,
};
use serde_json::Value;

const BANK: BankId = BankId(1);

/// Creates a cluster in `directory`, and returns its authority and the directory of `BANK`.
fn create_cluster(directory: &Path) -> (Authority, [ProcessDirectory; 1]) {
    let cluster = LocalCluster::create(directory, &ClusterOptions::default()).unwrap();
    let agent = cluster.get_process_directory(NodeId::Agent(BANK.into()));
    (
        Authority::open(&directory.join("authority")).unwrap(),
        [agent],
    )
}

fn begin_rotation(authority: &Authority, agents: &[ProcessDirectory; 1]) {
    let requests = [
        agents[0].prepare_tls_key(),
        ProcessDirectory::prepare_root_secret(agents),
    ];
    (authority.begin_rotation(&requests.map(Result::unwrap), true)).unwrap();
}

fn read_identity_file(agent: &ProcessDirectory, name: &str) -> String {
    fs::read_to_string(agent.path.join("identity").join(name)).unwrap()
}

#[test]
fn a_process_that_missed_every_step_installs_the_last() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    begin_rotation(&authority, &agents);
    // A switch that ends before it has written the topology is repeated.
    let topology_file = authority.bundle.path.join("topology.json");
    let topology = fs::read(&topology_file).unwrap();
    authority.switch_rotation().unwrap();
    fs::write(&topology_file, topology).unwrap();
    authority.switch_rotation().unwrap();
    authority.finish_rotation().unwrap();

    authority.bundle.install_into(&agents[0]).unwrap();
    let node = NodeId::Agent(BANK.into());
    let identity = Identity::load(node, &agents[0].path.join("identity")).unwrap();
    let secret = read_identity_file(&agents[0], "root-secret")
        .parse()
        .unwrap();
    let topology = authority.bundle.read_topology().unwrap();
    assert!(topology.lists_keys(node, identity.get_key_digest(), &secret));
    for name in ["ca.pem", "tls-key.pem"] {
        assert_eq!(
            read_identity_file(&agents[0], name)
                .matches("BEGIN")
                .count(),
            1
        );
    }
}

#[test]
fn an_operator_refuses_a_second_key_that_it_does_not_hold() {
    for name in ["tls-key.pem", "root-secret"] {
        let directory = tempfile::tempdir().unwrap();
        let (authority, agents) = create_cluster(directory.path());
        let text = read_identity_file(&agents[0], name);
        begin_rotation(&authority, &agents);
        fs::write(agents[0].path.join("identity").join(name), text).unwrap();
        let error = authority.bundle.install_into(&agents[0]).unwrap_err();
        assert!(error.to_string().contains("other keys"), "{error}");
    }
}

#[test]
fn a_bank_that_leaves_takes_its_second_keys_with_it() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    begin_rotation(&authority, &agents);
    authority.remove_bank(BANK).unwrap();
    assert_eq!(
        authority.bundle.read_topology().unwrap().rotation,
        Some(Rotation::default())
    );
}

#[test]
fn a_local_cluster_renews_expired_certificates() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [agent]) = create_cluster(directory.path());
    authority.renew_certificates(Duration::ZERO).unwrap();
    // `install` refuses the certificate from the next full second on.
    let certificate_file = authority.bundle.path.join("certificates/bank-01.pem");
    fs::copy(
        certificate_file,
        agent.path.join("identity/certificate.pem"),
    )
    .unwrap();
    let expired_certificate = read_identity_file(&agent, "certificate.pem");
    LocalCluster::open(directory.path()).unwrap();
    assert_ne!(
        read_identity_file(&agent, "certificate.pem"),
        expired_certificate
    );
    Identity::load(NodeId::Agent(BANK.into()), &agent.path.join("identity")).unwrap();
}

/// Generates the first agent of `BANK` in a new directory, from `secret_text` if there is one.
fn generate_agent(parent: &Path, secret_text: Option<&str>) -> (ProcessDirectory, JoinRequest) {
    let plan: ProcessPlan = toml::from_str(
        "name = 'bank:bank-01'\naddress = '127.0.0.1:1'\nagent.positions = { source = 'none' }",
    )
    .unwrap();
    let agent = ProcessDirectory::new(&parent.join(rand::random::<u64>().to_string()), plan.name);
    let request = agent.create(&plan, secret_text.map(|text| text.parse().unwrap()));
    (agent, request.unwrap())
}

fn read_verifying_key(authority: &Authority) -> PublicKey {
    authority.bundle.read_topology().unwrap().banks[&BANK].verifying_key
}

#[test]
fn a_backup_from_before_the_switch_restores_an_agent_with_the_new_secret() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    begin_rotation(&authority, &agents);
    let backup = read_identity_file(&agents[0], "root-secret");
    authority.switch_rotation().unwrap();
    authority.finish_rotation().unwrap();
    let verifying_key = read_verifying_key(&authority);
    let (agent, request) = generate_agent(directory.path(), Some(&backup));
    authority.replace_process(&request).unwrap();
    assert_eq!(read_verifying_key(&authority), verifying_key);
    authority.bundle.install_into(&agent).unwrap();
}

#[test]
fn no_rotation_uses_a_next_secret_that_a_replaced_agent_held() {
    for has_begun in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (authority, agents) = create_cluster(directory.path());
        let exposed_requests = [ProcessDirectory::prepare_root_secret(&agents).unwrap()];
        if has_begun {
            authority.begin_rotation(&exposed_requests, false).unwrap();
        }
        let exposed_text = read_identity_file(&agents[0], "root-secret");
        let (agent, request) = generate_agent(directory.path(), Some(&exposed_text));
        authority.replace_process(&request).unwrap();
        if has_begun {
            authority.switch_rotation().unwrap();
            authority.finish_rotation().unwrap();
        }
        authority.bundle.install_into(&agent).unwrap();
        assert!(authority.begin_rotation(&exposed_requests, false).is_err());
        let agents = [agent];
        begin_rotation(&authority, &agents);
        let text = read_identity_file(&agents[0], "root-secret");
        assert!(!exposed_text.contains(text.lines().last().unwrap()));
    }
}

#[test]
fn only_the_removed_bank_itself_gets_its_number_again() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [agent]) = create_cluster(directory.path());
    authority.remove_bank(BANK).unwrap();
    let (_, request) = generate_agent(directory.path(), None);
    let error = authority.add_processes(&[request]).unwrap_err();
    assert!(error.to_string().contains("removed bank"), "{error}");
    let secret_text = read_identity_file(&agent, "root-secret");
    let (_, request) = generate_agent(directory.path(), Some(&secret_text));
    authority.add_processes(&[request]).unwrap();
}

#[test]
fn the_error_for_a_malformed_key_file_has_no_part_of_the_key() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [agent]) = create_cluster(directory.path());
    let text = read_identity_file(&agent, "tls-key.pem");
    // The parser takes what precedes an empty line for a header.
    let malformed_text = text.replace("-----END", "\n-----END");
    fs::write(agent.path.join("identity/tls-key.pem"), malformed_text).unwrap();
    let error = authority.bundle.install_into(&agent).unwrap_err();
    assert!(!format!("{error:?}").contains(text.lines().nth(1).unwrap()));
}

fn complete_rotation(authority: &Authority, agent: &ProcessDirectory) {
    authority.switch_rotation().unwrap();
    authority.finish_rotation().unwrap();
    authority.bundle.install_into(agent).unwrap();
}

#[test]
fn the_topology_lists_a_rotated_secret_only_with_all_of_its_former_lines() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    for _ in 0..2 {
        begin_rotation(&authority, &agents);
        complete_rotation(&authority, &agents[0]);
    }
    let topology = authority.bundle.read_topology().unwrap();
    let is_listed = |lines: &[&str]| {
        (lines.join("\n").parse())
            .is_ok_and(|secret| topology.lists_root_secret(NodeId::Agent(BANK.into()), &secret))
    };
    let text = read_identity_file(&agents[0], "root-secret");
    let [first, second, third] = Vec::from_iter(text.lines()).try_into().unwrap();
    assert!(is_listed(&[first, second, third]));
    assert!(!is_listed(&[&"11".repeat(32), second, third]));
    assert!(!is_listed(&[first, third]));
    assert!(!is_listed(&[third]));
    assert!(!is_listed(&[third.rsplit(' ').next().unwrap()]));
}

#[test]
fn no_old_request_readmits_a_retired_key() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [agent]) = create_cluster(directory.path());
    let replace_agent = |agent: &ProcessDirectory| {
        let secret_text = read_identity_file(agent, "root-secret");
        let (agent, request) = generate_agent(directory.path(), Some(&secret_text));
        authority.replace_process(&request).unwrap();
        authority.bundle.install_into(&agent).unwrap();
        (agent, request)
    };
    let (agent, first_request) = replace_agent(&agent);
    let rotation_requests = [agent.prepare_tls_key().unwrap()];
    authority.begin_rotation(&rotation_requests, false).unwrap();
    complete_rotation(&authority, &agent);
    let (_, second_request) = replace_agent(&agent);
    for (result, expected) in [
        (
            authority.begin_rotation(&rotation_requests, true),
            "retired",
        ),
        (authority.replace_process(&first_request), "retired"),
        (
            authority.replace_process(&second_request),
            "that is to be replaced",
        ),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(
            message.contains(expected) && message.contains("bank-01"),
            "{message}"
        );
    }
    let ca_text = fs::read_to_string(authority.bundle.path.join("ca.pem")).unwrap();
    assert_eq!(ca_text.matches("BEGIN").count(), 1);
}

#[test]
fn a_rotation_keeps_the_mode_and_the_symbolic_link_of_a_secret_file() {
    let directory = tempfile::tempdir().unwrap();
    let (_, agents) = create_cluster(directory.path());
    let (link, target) = (
        agents[0].path.join("identity/root-secret"),
        directory.path().join("secret"),
    );
    fs::rename(&link, &target).unwrap();
    symlink(&target, link).unwrap();
    fs::set_permissions(&target, fs::Permissions::from_mode(0o640)).unwrap();
    ProcessDirectory::prepare_root_secret(&agents).unwrap();
    assert_eq!(fs::read_to_string(&target).unwrap().lines().count(), 2);
    assert_eq!(
        target.metadata().unwrap().permissions().mode() & 0o777,
        0o640
    );
}

#[test]
fn the_topology_file_gains_no_member_that_the_previous_release_refuses() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    let list_members = |directory: &Path| {
        let topology: Value = files::read_json(&directory.join("topology.json")).unwrap();
        let banks = topology["banks"].as_object().unwrap().values();
        let objects = banks.chain([&topology]).filter_map(Value::as_object);
        BTreeSet::from_iter(objects.flat_map(|object| object.keys().cloned()))
    };
    let expected_members = list_members(&authority.bundle.path);
    authority.remove_bank(BankId(0)).unwrap();
    begin_rotation(&authority, &agents);
    let (agent, request) = generate_agent(directory.path(), None);
    authority.replace_process(&request).unwrap();
    complete_rotation(&authority, &agent);
    assert_eq!(list_members(&agent.path), expected_members);

    // The previous release's `install` copies no key history, and this one's adds it to the same revision.
    let topology_file = agent.path.join("topology.json");
    fs::remove_file(agent.path.join("key-history.json")).unwrap();
    let previous = load_topology(&topology_file, None).unwrap();
    authority.bundle.install_into(&agent).unwrap();
    let topology = load_topology(&topology_file, Some(&previous)).unwrap();
    assert!(topology.removed_banks.contains_key(&BankId(0)));
    assert_eq!(topology.revoked_keys.len(), 1);
    assert_eq!(topology.retired_keys[&BANK].len(), 2);
    assert!(topology.banks[&BANK].secret_lost_at.is_some());
}

#[test]
fn a_rotated_secret_has_the_syntax_of_the_previous_release() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    begin_rotation(&authority, &agents);
    complete_rotation(&authority, &agents[0]);
    let text = read_identity_file(&agents[0], "root-secret");
    assert_eq!(Vec::from_iter(text.lines().map(str::len)), [64, 64]);
}

#[test]
fn no_rotation_uses_a_pending_request_of_a_replaced_process() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    let backup = read_identity_file(&agents[0], "root-secret");
    let pending_requests = [
        agents[0].prepare_tls_key().unwrap(),
        ProcessDirectory::prepare_root_secret(&agents).unwrap(),
    ];
    let (agent, request) = generate_agent(directory.path(), Some(&backup));
    authority.replace_process(&request).unwrap();
    for request in pending_requests {
        let error = authority.begin_rotation(&[request], false).unwrap_err();
        assert!(error.to_string().contains("revision 2"), "{error}");
    }
    authority.bundle.install_into(&agent).unwrap();
    begin_rotation(&authority, &[agent]);
}

#[test]
fn an_agent_that_is_first_installed_after_a_replacement_discards_its_next_secret() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents @ [_]) = create_cluster(directory.path());
    let backup = read_identity_file(&agents[0], "root-secret");
    ProcessDirectory::prepare_root_secret(&agents).unwrap();
    let exposed_text = read_identity_file(&agents[0], "root-secret");
    let second_agent = add_second_agent(directory.path(), &authority, &exposed_text);
    let (_, request) = generate_agent(directory.path(), Some(&backup));
    authority.replace_process(&request).unwrap();
    authority.bundle.install_into(&second_agent).unwrap();
    assert_eq!(read_identity_file(&second_agent, "root-secret"), backup);
}

fn add_second_agent(directory: &Path, authority: &Authority, secret: &str) -> ProcessDirectory {
    let plan: ProcessPlan = toml::from_str(
        "name = 'bank:bank-01:1'\naddress = '127.0.0.1:2'\nagent.positions = { source = 'none' }",
    )
    .unwrap();
    let agent = ProcessDirectory::new(directory, plan.name);
    let request = agent.create(&plan, Some(secret.parse().unwrap()));
    authority.add_processes(&[request.unwrap()]).unwrap();
    agent
}

#[test]
fn no_other_agent_rotates_to_a_next_secret_that_a_replaced_agent_held() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [first_agent]) = create_cluster(directory.path());
    let backup = read_identity_file(&first_agent, "root-secret");
    let second_agent = add_second_agent(directory.path(), &authority, &backup);
    authority.bundle.install_into(&second_agent).unwrap();
    let mut agents = [second_agent, first_agent];
    let exposed_requests = [ProcessDirectory::prepare_root_secret(&agents).unwrap()];
    let exposed_text = read_identity_file(&agents[1], "root-secret");

    let (replacement, request) = generate_agent(directory.path(), Some(&backup));
    authority.replace_process(&request).unwrap();
    agents[1] = replacement;
    let install_revision =
        || (agents.iter()).for_each(|agent| authority.bundle.install_into(agent).unwrap());
    install_revision();
    let error = (authority.begin_rotation(&exposed_requests, false)).unwrap_err();
    assert!(error.to_string().contains("revision 3"), "{error}");
    let requests = [ProcessDirectory::prepare_root_secret(&agents).unwrap()];
    assert_ne!(read_identity_file(&agents[0], "root-secret"), exposed_text);

    // The new secret survives a repeated `install`, and one that adds the key history after `begin`.
    install_revision();
    authority.begin_rotation(&requests, false).unwrap();
    fs::remove_file(agents[0].path.join("key-history.json")).unwrap();
    install_revision();
    complete_rotation(&authority, &agents[0]);
}

#[test]
fn a_removed_bank_returns_with_a_backup_from_before_the_switch() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    begin_rotation(&authority, &agents);
    let backup = read_identity_file(&agents[0], "root-secret");
    complete_rotation(&authority, &agents[0]);
    let verifying_key = read_verifying_key(&authority);
    authority.remove_bank(BANK).unwrap();
    let (agent, request) = generate_agent(directory.path(), Some(&backup));
    authority.add_processes(&[request]).unwrap();
    assert_eq!(read_verifying_key(&authority), verifying_key);
    authority.bundle.install_into(&agent).unwrap();
}

/// Deletes the authority's files that release b509b2b does not write.
fn delete_key_records(authority: &Authority) {
    for name in ["key-history.json", "retired-keys.json"] {
        drop(fs::remove_file(authority.bundle.path.join(name)));
    }
}

#[test]
fn no_other_bank_gets_a_number_that_the_previous_release_removed() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, _) = create_cluster(directory.path());
    let (_, own_request) = generate_agent(directory.path(), None);
    authority.replace_process(&own_request).unwrap();
    let mut topology = authority.bundle.read_topology().unwrap();
    topology.banks.remove(&BANK);
    let topology_file = authority.bundle.path.join("topology.json");
    files::write_json(&topology_file, &topology, Access::Public).unwrap();
    delete_key_records(&authority);
    let (_, other_request) = generate_agent(directory.path(), None);
    let error = authority.add_processes(&[other_request]).unwrap_err();
    assert!(error.to_string().contains("removed bank"), "{error}");
    authority.add_processes(&[own_request]).unwrap();
}

#[test]
fn no_old_request_readmits_a_key_that_the_previous_release_retired() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, agents) = create_cluster(directory.path());
    let requests = [ProcessDirectory::prepare_root_secret(&agents).unwrap()];
    for _ in 0..2 {
        begin_rotation(&authority, &agents);
        complete_rotation(&authority, &agents[0]);
    }
    delete_key_records(&authority);
    let result = authority.begin_rotation(&requests, false);
    assert!(result.is_err(), "a retired root secret is accepted again");
}

#[test]
fn a_secret_that_the_previous_release_rotated_needs_its_former_lines() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, _) = create_cluster(directory.path());
    let lines = ["11".repeat(32), "22".repeat(32)];
    let (_, request) = generate_agent(directory.path(), Some(&lines.join("\n")));
    authority.replace_process(&request).unwrap();
    let (_, request) = generate_agent(directory.path(), Some(&lines[1]));
    let error = (authority.replace_process(&request))
        .expect_err("a secret without its first line is accepted");
    assert!(error.to_string().contains("an earlier line"), "{error}");

    // The agent of a bank that records the line's loss can start.
    let used_until = Some(bulwark_types::time::Timestamp(1));
    authority.replace_processes(&[request], used_until).unwrap();
    let record = authority.bundle.read_record().unwrap();
    record
        .check_root_secret(BankId(0), &lines[1].parse().unwrap())
        .unwrap();
}

#[test]
fn resync_learns_the_keys_that_the_lost_revisions_have_retired() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [agent]) = create_cluster(directory.path());
    let secret = read_identity_file(&agent, "root-secret");
    let [former_request, request] = ["former", "next"]
        .map(|name| generate_agent(&directory.path().join(name), Some(&secret)).1);
    authority.replace_process(&former_request).unwrap();
    let mut copy = std::process::Command::new("cp");
    copy.args(["-a", "authority", "backup"])
        .current_dir(&directory);
    assert!(copy.status().unwrap().success());
    authority.replace_process(&request).unwrap();
    let restored = Authority::open(&directory.path().join("backup")).unwrap();
    restored.resync_bundle(&authority.bundle).unwrap();
    let error = restored.replace_process(&former_request).unwrap_err();
    assert!(error.to_string().contains("has retired"), "{error}");
}
