//! The chain of cluster records, as the authority publishes it and operators install it.
#![allow(clippy::unwrap_used)]

use std::{path::Path, process::Command};

use bulwark_deploy::{Authority, ClusterOptions, LocalCluster, ProcessDirectory};
use bulwark_transport::RecordStore;
use bulwark_types::{
    ids::{BankId, GroupId, NodeId},
    record::MemberRole,
};

fn create_cluster(directory: &Path) -> (Authority, [ProcessDirectory; 2]) {
    let cluster = LocalCluster::create(directory, &ClusterOptions::default()).unwrap();
    let get_directory = |bank| cluster.get_process_directory(NodeId::Agent(BankId(bank).into()));
    let authority = Authority::open(&directory.join("authority")).unwrap();
    (authority, [0, 1].map(get_directory))
}

#[test]
fn rolled_back_authority_is_refused_until_it_resyncs() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [current_agent, late_agent]) = create_cluster(directory.path());
    let mut copy = Command::new("cp");
    copy.args(["-a", "authority", "backup"])
        .current_dir(&directory);
    assert!(copy.status().unwrap().success());
    authority.deactivate_bank(BankId(5)).unwrap();
    authority.bundle.install_into(&current_agent).unwrap();

    let restored = Authority::open(&directory.path().join("backup")).unwrap();
    for is_draining in [true, false] {
        restored
            .set_group_draining(GroupId(1), is_draining)
            .unwrap();
        let error = restored.bundle.install_into(&current_agent).unwrap_err();
        assert!(error.to_string().contains("authority resync"), "{error}");
    }
    restored.bundle.install_into(&late_agent).unwrap();

    restored.resync_bundle(&authority.bundle).unwrap();
    for agent in [current_agent, late_agent] {
        restored.bundle.install_into(&agent).unwrap();
    }
    let record = restored.bundle.read_record().unwrap();
    assert_eq!(*record.get_role(BankId(5)), MemberRole::Inactive);
    assert!(restored.resync_bundle(&authority.bundle).is_err());
}

#[test]
fn records_stay_fetchable_throughout_a_ca_rotation() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, _) = create_cluster(directory.path());
    let read_record = || authority.bundle.read_record().unwrap();
    let (first, store) = (read_record(), RecordStore::new(read_record()));
    let begin_rotation = |authority: &Authority| authority.begin_rotation(&[], true);
    for take_step in [
        begin_rotation,
        Authority::switch_rotation,
        Authority::finish_rotation,
    ] {
        take_step(&authority).unwrap();
        store.offer_record(&read_record()).unwrap();
        store.install_record(read_record()).unwrap();
    }
    assert!(
        read_record()
            .authority_keys
            .is_disjoint(&first.authority_keys)
    );
}
