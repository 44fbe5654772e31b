//! No data directory or log holds an input amount, and only agents may hold a borrower ID.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use aho_corasick::AhoCorasick;
use bulwark_deploy::{ClusterOptions, ProcessManifest};
use bulwark_messages::document::{DocumentState, JobDocument};
use bulwark_types::ids::NodeId;
use serde_json::json;

use crate::support::{
    CSV_HEADER, Workspace, build_small_options, connect_desk, desk::build_request,
};

const BORROWER_ID: &str = "borrower-Zq7xK2";
/// Amounts of 34 bits, so that random bytes are unlikely to match. Three for the application,
/// then three for each contributor.
const AMOUNTS: [u64; 9] = [
    16_923_847_561,
    9_182_736_451,
    8_765_912_347,
    15_381_927_463,
    11_472_839_157,
    8_918_273_649,
    14_657_382_911,
    10_293_847_567,
    9_574_631_823,
];

/// Returns `amount` in decimal, hexadecimal, both byte orders and LEB128 (the wire format).
fn encode_amount(amount: u64) -> [Vec<u8>; 5] {
    [
        amount.to_string().into_bytes(),
        format!("{amount:x}").into_bytes(),
        amount.to_le_bytes().to_vec(),
        amount.to_be_bytes().to_vec(),
        bulwark_types::wire::encode(&amount).to_vec(),
    ]
}

fn list_forbidden_patterns(node: NodeId) -> Vec<Vec<u8>> {
    let mut patterns = Vec::from_iter(AMOUNTS.into_iter().flat_map(encode_amount));
    if !matches!(node, NodeId::Agent(_)) {
        patterns.push(BORROWER_ID.into());
    }
    patterns
}

/// Returns the files of `process`, its log included, that contain one of `patterns`.
fn find_files(process: &ProcessManifest, patterns: &[Vec<u8>]) -> Vec<PathBuf> {
    let matcher = AhoCorasick::new(patterns).unwrap();
    [&process.data_directory, &process.log_file]
        .into_iter()
        .flat_map(walkdir::WalkDir::new)
        .map(|entry| entry.unwrap().into_path())
        .filter(|path| path.is_file() && matcher.is_match(&fs::read(path).unwrap()))
        .collect()
}

fn find_leaks(process: &ProcessManifest) -> Vec<PathBuf> {
    find_files(process, &list_forbidden_patterns(process.name))
}

/// Appends each forbidden pattern to `path` in turn, and checks that the scan reports it.
fn assert_planted_leaks_are_found(process: &ProcessManifest, path: &Path) {
    let mut file = File::options()
        .create(true)
        .append(true)
        .open(path)
        .unwrap();
    let length = file.metadata().unwrap().len();
    for pattern in list_forbidden_patterns(process.name) {
        file.write_all(&pattern).unwrap();
        assert_eq!(find_leaks(process), [path], "{pattern:?}");
        file.set_len(length).unwrap();
    }
}

#[tokio::test]
async fn storage_and_logs_hold_no_input() {
    let workspace = Workspace::acquire().await;
    for (bank, amounts) in [("bank-01", &AMOUNTS[3..6]), ("bank-02", &AMOUNTS[6..])] {
        let row = format!(
            "{BORROWER_ID},{},{},{}\n",
            amounts[0], amounts[1], amounts[2]
        );
        fs::write(
            workspace.join(format!("{bank}.csv")),
            CSV_HEADER.to_owned() + &row,
        )
        .unwrap();
    }
    let options = ClusterOptions {
        positions_directory: Some(workspace.to_path_buf()),
        ..build_small_options()
    };
    let cluster = workspace.start_cluster(options).await;
    let desk = connect_desk(&cluster);
    let mut request = build_request(BORROWER_ID);
    request["application"] = json!({
        "monthly_income_cents": AMOUNTS[0],
        "requested_amount_cents": AMOUNTS[1],
        "monthly_payment_cents": AMOUNTS[2],
    });
    let mut job_ids = Vec::new();
    for index in 0..5 {
        let document = desk.run_check(&format!("key-{index}"), &request).await;
        assert_eq!(document.state, DocumentState::Succeeded);
        job_ids.push(document.job_id.0.to_vec());
    }
    // Error paths must not log the request either.
    for (member, value) in [
        ("timeout_ms", json!(1)),
        ("policy", json!("absent")),
        ("contributors", json!(["bank-01"])),
    ] {
        let mut invalid_request = request.clone();
        invalid_request[member] = value;
        for key in ["unused-key", "key-0"] {
            let response = desk
                .build_submission(key, &invalid_request)
                .send()
                .await
                .unwrap();
            // A retry is not compared by its `timeout_ms`, so it returns the saved job.
            if (key, member) == ("key-0", "timeout_ms") {
                let document: JobDocument = response.json().await.unwrap();
                assert_eq!(job_ids[0], document.job_id.0);
            } else {
                assert!(response.status().is_client_error(), "{key}: {member}");
            }
        }
    }
    cluster.stop().await;

    let processes = cluster.get_manifest().processes;
    for process in &processes {
        assert_eq!(find_leaks(process), [] as [PathBuf; 0]);
    }
    // The scan can read the replicas' storage: it finds what they do hold.
    let holders = processes.iter().filter(|process| {
        let directory = process.data_directory.join("raft");
        (find_files(process, &job_ids).iter()).any(|path| path.starts_with(&directory))
    });
    assert!(holders.count() >= 3);
    let worker = processes
        .iter()
        .find(|process| matches!(process.name, NodeId::Worker(_)))
        .unwrap();
    assert_planted_leaks_are_found(worker, &worker.log_file);
    assert_planted_leaks_are_found(worker, &worker.data_directory.join("planted"));
}
