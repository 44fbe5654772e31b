//! The policy with which a process starts.
#![allow(clippy::unwrap_used)]

use std::{fs, path::Path};

use bulwark_deploy::{Authority, Plan, ProcessDirectory, files, initialize_cluster};
use bulwark_types::policy::PolicyFile;

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn read_shipped_policy(version: u32) -> PolicyFile {
    files::read_json(&Path::new(DEPLOY_DIRECTORY).join(format!("policies/default-v{version}.json")))
        .unwrap()
}

fn read_installed_policy(directory: &ProcessDirectory) -> PolicyFile {
    files::read_json(&directory.path.join("policies/default.json")).unwrap()
}

/// Returns the example plan with `first_line`, as if its file were in `directory`.
fn load_plan(directory: &Path, first_line: &str) -> Plan {
    let text = fs::read_to_string(Path::new(DEPLOY_DIRECTORY).join("plan.toml")).unwrap();
    fs::write(directory.join("plan.toml"), format!("{first_line}\n{text}")).unwrap();
    Plan::load(&directory.join("plan.toml")).unwrap()
}

#[test]
fn plan_selects_the_initial_policy() {
    let directory = tempfile::tempdir().unwrap();
    let policy_file = directory.path().join("control.json");
    files::write_json(&policy_file, &read_shipped_policy(1), files::Access::Public).unwrap();
    for (first_line, version) in [("", 2), ("policy_file = 'control.json'", 1)] {
        let plan = load_plan(directory.path(), first_line);
        let output_directory = directory.path().join(version.to_string());
        initialize_cluster(&plan, &output_directory).unwrap();
        for process in &plan.processes {
            let process_directory = ProcessDirectory::new(&output_directory, process.name);
            assert_eq!(
                read_installed_policy(&process_directory),
                read_shipped_policy(version)
            );
        }
    }
    let plan = load_plan(directory.path(), "policy_file = 'absent.json'");
    let error = initialize_cluster(&plan, &directory.path().join("none")).unwrap_err();
    assert!(error.to_string().contains("absent.json"), "{error}");
}

#[test]
fn process_that_joins_a_released_cluster_gets_version_1_once() {
    let directory = tempfile::tempdir().unwrap();
    let plan = load_plan(directory.path(), "");
    initialize_cluster(&plan, directory.path()).unwrap();
    let authority = Authority::open(&directory.path().join("authority")).unwrap();
    fs::remove_file(authority.bundle.path.join("initial-policy.json")).unwrap();

    let process = &plan.processes[0];
    let replacement = ProcessDirectory::new(&directory.path().join("replacement"), process.name);
    authority
        .replace_process(&replacement.create(process, None).unwrap())
        .unwrap();
    authority.bundle.install_into(&replacement).unwrap();
    assert_eq!(read_installed_policy(&replacement), read_shipped_policy(1));

    // A later installation does not restore an approval that the operator has withdrawn.
    let policy_file = replacement.path.join("policies/default.json");
    fs::remove_file(&policy_file).unwrap();
    authority.bundle.install_into(&replacement).unwrap();
    assert!(!policy_file.exists());
}
