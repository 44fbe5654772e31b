//! The chain of cluster records, as the authority publishes it and operators install it.
#![allow(clippy::unwrap_used)]

use std::{fs, path::Path, process::Command};

use bulwark_deploy::{Authority, ClusterOptions, LocalCluster, ProcessDirectory, ProcessPlan};
use bulwark_transport::RecordStore;
use bulwark_types::{
    ids::{BankId, GroupId, NodeId, ShardId},
    record::{AdoptedRecovery, LoggedFacts, MemberRole, RECORD_FILE},
    slot_table::ForwardingRule,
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
    let restored = back_up_authority(directory.path());
    authority.deactivate_bank(BankId(5)).unwrap();
    authority.bundle.install_into(&current_agent).unwrap();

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
fn rollback_of_a_change_of_the_topology_alone_is_refused_until_the_authority_resyncs() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [current_agent, late_agent]) = create_cluster(directory.path());
    let restored = back_up_authority(directory.path());
    let move_worker = |authority: &Authority, worker: &str, address: &str| {
        let addresses = [(worker.parse().unwrap(), address.to_owned())].into();
        authority.move_processes(&addresses).unwrap();
    };
    move_worker(&authority, "worker:0:0", "127.0.0.1:1");
    authority.bundle.install_into(&current_agent).unwrap();

    for address in ["127.0.0.1:2", "127.0.0.1:3"] {
        move_worker(&restored, "worker:0:1", address);
        let error = restored.bundle.install_into(&current_agent).unwrap_err();
        assert!(error.to_string().contains("authority resync"), "{error}");
    }
    restored.bundle.install_into(&late_agent).unwrap();

    restored.resync_bundle(&authority.bundle).unwrap();
    for agent in [current_agent, late_agent] {
        restored.bundle.install_into(&agent).unwrap();
    }
    let read_groups = |authority: &Authority| authority.bundle.read_topology().unwrap().groups;
    assert_eq!(read_groups(&restored), read_groups(&authority));
    assert!(restored.resync_bundle(&restored.bundle).is_err());
}

#[test]
fn published_record_has_only_the_members_of_release_28eb9ef9() {
    const MEMBERS: &str = "format_version cluster_id is_adopted revision ancestors abandoned_records authority_keys settings \
        draining_groups members recoveries slots policies group_keys key_retirements secret_fingerprints";
    let directory = tempfile::tempdir().unwrap();
    let (authority, _) = create_cluster(directory.path());
    authority.refresh_key_shares(&[]).unwrap();
    let record = serde_json::to_value(&*authority.bundle.read_record().unwrap()).unwrap();
    for name in record.as_object().unwrap().keys() {
        assert!(MEMBERS.split(' ').any(|member| member == name), "{name}");
    }
}

/// Returns the authority, its rolled-back copy and an agent that has installed the former's revision. Both
/// authorities have one record for different topologies, as release 28eb9ef9 published them.
fn fork_under_one_record(directory: &Path) -> (Authority, Authority, ProcessDirectory) {
    let (authority, [agent, _]) = create_cluster(directory);
    let restored = back_up_authority(directory);
    for (authority, address) in [(&authority, "127.0.0.1:1"), (&restored, "127.0.0.1:2")] {
        let addresses = [("worker:0:0".parse().unwrap(), address.to_owned())].into();
        authority.move_processes(&addresses).unwrap();
    }
    let [source, destination] =
        [&authority, &restored].map(|authority| authority.bundle.path.join(RECORD_FILE));
    fs::copy(source, destination).unwrap();
    authority.bundle.install_into(&agent).unwrap();
    (authority, restored, agent)
}

#[test]
fn resync_repairs_a_fork_of_release_28eb9ef9() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, restored, agent) = fork_under_one_record(directory.path());
    let error = restored.bundle.install_into(&agent).unwrap_err();
    assert!(error.to_string().contains("authority resync"), "{error}");
    restored.resync_bundle(&authority.bundle).unwrap();
    restored.bundle.install_into(&agent).unwrap();
    let read_groups = |authority: &Authority| authority.bundle.read_topology().unwrap().groups;
    assert_eq!(read_groups(&restored), read_groups(&authority));
}

/// See `journal/bugs/rolled-back-authority-readmits-replaced-process.md`.
#[test]
#[should_panic(expected = "the successor of a fork of 28eb9ef9 is installed")]
fn successor_of_a_fork_of_release_28eb9ef9_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (_, restored, agent) = fork_under_one_record(directory.path());
    restored.refresh_key_shares(&[]).unwrap();
    assert!(
        restored.bundle.install_into(&agent).is_err(),
        "the successor of a fork of 28eb9ef9 is installed"
    );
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

fn back_up_authority(directory: &Path) -> Authority {
    let mut copy = Command::new("cp");
    copy.args(["-a", "authority", "backup"])
        .current_dir(directory);
    assert!(copy.status().unwrap().success());
    Authority::open(&directory.join("backup")).unwrap()
}

fn read_ca_file(authority: &Authority) -> String {
    fs::read_to_string(authority.bundle.path.join("ca.pem")).unwrap()
}

#[test]
fn resync_during_a_rotation_still_ends_the_former_ca() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [agent, _]) = create_cluster(directory.path());
    let (restored, former_ca) = (
        back_up_authority(directory.path()),
        read_ca_file(&authority),
    );
    authority.begin_rotation(&[], true).unwrap();
    authority.bundle.install_into(&agent).unwrap();
    restored.resync_bundle(&authority.bundle).unwrap();
    let store = RecordStore::new(restored.bundle.read_record().unwrap());
    restored.switch_rotation().unwrap();
    store
        .offer_record(&restored.bundle.read_record().unwrap())
        .unwrap();
    restored.finish_rotation().unwrap();
    restored.bundle.install_into(&agent).unwrap();
    assert!(!read_ca_file(&restored).contains(former_ca.trim()));
    assert_eq!(
        restored.bundle.read_record().unwrap().authority_keys.len(),
        1
    );
}

#[test]
fn resync_after_a_switch_needs_the_newest_ca_key_and_nothing_else() {
    for is_finished in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (authority, [agent, _]) = create_cluster(directory.path());
        let restored = back_up_authority(directory.path());
        authority.begin_rotation(&[], true).unwrap();
        authority.switch_rotation().unwrap();
        if is_finished {
            authority.finish_rotation().unwrap();
        }
        let error = restored.resync_bundle(&authority.bundle).unwrap_err();
        assert!(error.to_string().contains("newest ca-key.pem"), "{error}");
        let [source, target] = ["authority", "backup"].map(|name| directory.path().join(name));
        fs::copy(source.join("ca-key.pem"), target.join("ca-key.pem")).unwrap();
        let restored = Authority::open(&target).unwrap();
        restored.resync_bundle(&authority.bundle).unwrap();
        restored.bundle.install_into(&agent).unwrap();
        assert_eq!(read_ca_file(&restored), read_ca_file(&authority));
    }
}

#[test]
fn resync_keeps_the_date_of_a_removal_that_no_branch_contradicts() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, _) = create_cluster(directory.path());
    let restored = back_up_authority(directory.path());
    authority.deactivate_bank(BankId(5)).unwrap();
    restored.resync_bundle(&authority.bundle).unwrap();
    let [newest, record] =
        [authority, restored].map(|authority| authority.bundle.read_record().unwrap());
    assert_eq!(record.members, newest.members);
}

#[test]
fn copy_from_before_the_adoption_resyncs_only_onto_its_own_cluster() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [(authority, [agent, _]), (foreign, _)] = directories
        .each_ref()
        .map(|directory| create_cluster(directory.path()));
    let restored = back_up_authority(directories[0].path());
    fs::remove_file(restored.bundle.path.join(RECORD_FILE)).unwrap();
    authority.deactivate_bank(BankId(5)).unwrap();
    authority.bundle.install_into(&agent).unwrap();

    assert!(restored.resync_bundle(&foreign.bundle).is_err());
    restored.resync_bundle(&authority.bundle).unwrap();
    restored.bundle.install_into(&agent).unwrap();
    let [newest, record] =
        [authority, restored].map(|authority| authority.bundle.read_record().unwrap());
    assert!(record.includes_record(newest.get_id()) && record.members == newest.members);
}

#[test]
fn adoption_during_a_ca_rotation_lists_both_keys() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, _) = create_cluster(directory.path());
    authority.begin_rotation(&[], true).unwrap();
    fs::remove_file(authority.bundle.path.join(RECORD_FILE)).unwrap();
    authority
        .adopt_cluster(&[(ShardId(0), LoggedFacts::default())].into())
        .unwrap();
    let store = RecordStore::new(authority.bundle.read_record().unwrap());
    authority.switch_rotation().unwrap();
    store
        .offer_record(&authority.bundle.read_record().unwrap())
        .unwrap();
    authority.finish_rotation().unwrap();
}

#[test]
fn record_from_before_the_topologys_revision_is_never_continued() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, _) = create_cluster(directory.path());
    let (path, facts) = (
        authority.bundle.path.join(RECORD_FILE),
        [(ShardId(0), LoggedFacts::default())].into(),
    );
    fs::remove_file(&path).unwrap();
    authority.adopt_cluster(&facts).unwrap();
    // A release without records publishes the topology alone.
    let record = fs::read(&path).unwrap();
    authority.refresh_key_shares(&[]).unwrap();
    fs::write(&path, record).unwrap();
    for result in [
        authority.adopt_cluster(&facts),
        authority.refresh_key_shares(&[]),
        LocalCluster::open(directory.path()).map(drop),
    ] {
        assert!(result.unwrap_err().to_string().contains("taken back"));
    }
    fs::remove_file(&path).unwrap();
    authority.adopt_cluster(&facts).unwrap();
}

#[test]
fn repeated_adoption_moves_no_key_to_a_retired_shard() {
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        shard_count: Some(2),
        ..ClusterOptions::default()
    };
    LocalCluster::create(directory.path(), &options).unwrap();
    let authority = Authority::open(&directory.path().join("authority")).unwrap();
    fs::remove_file(authority.bundle.path.join(RECORD_FILE)).unwrap();
    let build_facts = |share_ppm| {
        let forwarding_rules = vec![ForwardingRule {
            target: ShardId(1),
            share_ppm,
        }];
        let facts = LoggedFacts {
            forwarding_rules,
            ..LoggedFacts::default()
        };
        [(ShardId(0), facts), (ShardId(1), LoggedFacts::default())].into()
    };
    authority.adopt_cluster(&build_facts(500_000)).unwrap();
    authority.retire_shard(ShardId(1), None).unwrap();
    let slots = authority.bundle.read_record().unwrap().slots.clone();
    authority.adopt_cluster(&build_facts(500_000)).unwrap();
    assert!(authority.adopt_cluster(&build_facts(600_000)).is_err());
    assert_eq!(authority.bundle.read_record().unwrap().slots, slots);
}

#[test]
fn repeated_adoption_of_an_older_copy_forgets_no_recovery() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, _) = create_cluster(directory.path());
    fs::remove_file(authority.bundle.path.join(RECORD_FILE)).unwrap();
    let recovery = AdoptedRecovery {
        last_kept: Default::default(),
        next_term: 7,
    };
    for recoveries in [vec![recovery], Vec::new()] {
        let facts = LoggedFacts {
            recoveries,
            ..LoggedFacts::default()
        };
        authority
            .adopt_cluster(&[(ShardId(0), facts)].into())
            .unwrap();
        let record = authority.bundle.read_record().unwrap();
        assert_eq!(record.adopted_recoveries[&ShardId(0)], [recovery]);
    }
}

/// Returns a rolled-back authority that has retired shard 1, and the holders of its record and of the one
/// after `change_original`. It has resynced onto the original branch, and then onto its own.
fn resync_onto_own_slot_move(
    directory: &Path,
    change_original: fn(&Authority),
) -> (Authority, [RecordStore; 2]) {
    let options = ClusterOptions {
        shard_count: Some(2),
        ..ClusterOptions::default()
    };
    LocalCluster::create(directory, &options).unwrap();
    let original = Authority::open(&directory.join("authority")).unwrap();
    let restored = back_up_authority(directory);
    change_original(&original);
    restored.retire_shard(ShardId(1), None).unwrap();
    let holders = [&restored, &original]
        .map(|authority| RecordStore::new(authority.bundle.read_record().unwrap()));
    let mut copy = Command::new("cp");
    copy.args(["-a", "backup/public", "moved"])
        .current_dir(directory);
    assert!(copy.status().unwrap().success());

    restored.resync_bundle(&original.bundle).unwrap();
    holders[1]
        .offer_record(&restored.bundle.read_record().unwrap())
        .unwrap();
    assert!(
        holders[0]
            .offer_record(&restored.bundle.read_record().unwrap())
            .is_err()
    );
    let path = directory.join("moved");
    restored
        .resync_bundle(&bulwark_deploy::PublicBundle { path })
        .unwrap();
    (restored, holders)
}

#[test]
fn second_resync_keeps_a_slot_move_that_a_process_has_taken() {
    let directory = tempfile::tempdir().unwrap();
    let (restored, holders) = resync_onto_own_slot_move(directory.path(), |original| {
        original.deactivate_bank(BankId(5)).unwrap()
    });
    for holder in holders {
        holder
            .offer_record(&restored.bundle.read_record().unwrap())
            .unwrap();
    }
}

#[test]
#[should_panic(expected = "two branches with slot moves stay apart")]
fn resync_joins_two_branches_that_have_each_moved_slots() {
    let directory = tempfile::tempdir().unwrap();
    let (restored, holders) = resync_onto_own_slot_move(directory.path(), |original| {
        original.retire_shard(ShardId(0), None).unwrap()
    });
    let record = restored.bundle.read_record().unwrap();
    assert!(
        holders
            .iter()
            .all(|holder| holder.offer_record(&record).is_ok()),
        "two branches with slot moves stay apart"
    );
}

/// See `journal/bugs/authority-substitutes-worker-keys.md`.
#[test]
#[should_panic(expected = "KS5: a bank installs keys that their operators have never had")]
fn bank_installs_no_worker_keys_that_the_authority_has_generated() {
    let directory = tempfile::tempdir().unwrap();
    let (authority, [agent, _]) = create_cluster(directory.path());
    let topology = authority.bundle.read_topology().unwrap();
    for index in 0..3 {
        let name: NodeId = format!("worker:0:{index}").parse().unwrap();
        let NodeId::Worker(id) = name else {
            unreachable!()
        };
        let plan = ProcessPlan {
            name,
            address: topology.get_endpoint(name).unwrap().address.clone(),
            listen_address: None,
            admin_address: None,
            operator: Some(topology.get_worker(id).unwrap().operator),
            shard: ShardId(0),
            agent: None,
        };
        let keys = ProcessDirectory::new(&directory.path().join("authority-keys"), name);
        (authority.replace_process(&keys.create(&plan, None).unwrap())).unwrap();
    }
    assert!(
        authority.bundle.install_into(&agent).is_err(),
        "KS5: a bank installs keys that their operators have never had"
    );
}
