//! A consortium has no more banks than one check can ask.

use bulwark_deploy::{Authority, ClusterOptions, LocalCluster, ProcessDirectory, ProcessPlan};
use bulwark_types::MAX_CONTRIBUTOR_COUNT;

#[test]
fn authority_refuses_a_bank_beyond_the_contributor_limit() {
    let directory = tempfile::tempdir().unwrap();
    LocalCluster::create(directory.path(), &ClusterOptions::default()).unwrap();
    let authority = Authority::open(&directory.path().join("authority")).unwrap();
    let count_banks = || authority.bundle.read_topology().unwrap().banks.len();
    let generate_request = |number: usize| {
        let plan: ProcessPlan = toml::from_str(&format!(
            "name = 'bank:bank-{number:02}'\naddress = '127.0.0.1:{number}'\nagent.positions = {{ source = 'none' }}"
        ))
        .unwrap();
        let agent = ProcessDirectory::new(directory.path(), plan.name);
        agent.create(&plan, None).unwrap()
    };
    let requests = Vec::from_iter((count_banks()..MAX_CONTRIBUTOR_COUNT).map(generate_request));
    authority.add_processes(&requests).unwrap();
    let result = authority.add_processes(&[generate_request(MAX_CONTRIBUTOR_COUNT)]);
    assert!(result.unwrap_err().to_string().contains("129 banks"));
    assert_eq!(count_banks(), MAX_CONTRIBUTOR_COUNT);
}
