//! Seeded logs through the disk store, with snapshots, transfers and crashes.

use std::time::Duration;

use bulwark_consensus::{NetworkError, RecoveryMark};
use bulwark_types::wire;
use bytes::Bytes;
use futures::future::BoxFuture;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::*;
use crate::{
    peer::{PeerRequest, PeerResponse},
    store::DiskStore,
    testing::{TestLog, build_job},
};

/// Answers fetches from the store of a snapshot's sender.
struct Sender(Option<Arc<Shared>>);

impl Network for Sender {
    fn call(
        &self,
        _: ReplicaIndex,
        request: Bytes,
        _: Duration,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let shared = self.0.clone().unwrap();
        Box::pin(async move {
            let Ok(PeerRequest::FetchEntries(sequences)) = wire::decode(&request[1..]) else {
                panic!("expected FetchEntries");
            };
            let entries = shared.read_stored_entries(sequences).await.unwrap();
            let entries = entries.iter().map(|entry| entry.encode()).collect();
            Ok(wire::encode(&PeerResponse::Entries(entries)))
        })
    }
}

fn open_machine(directory: &TempDir) -> Machine {
    let shared = Shared::new(Arc::new(DiskStore::open(directory.path()).unwrap()));
    Machine::new(shared.into(), Arc::new(Sender(None)))
}

fn generate_commands(
    rng: &mut ChaCha8Rng,
    log: &TestLog,
    entries: &[Arc<TerminalEntry>],
) -> Vec<Command> {
    let retained = &entries[log.state.get_retained_sequences().start as usize..];
    match (rng.random_range(0..10), retained.choose(rng)) {
        (0..3, Some(entry)) => vec![Command::Redeliver(entry.record.clone())],
        (3, Some(last)) => vec![Command::Prune {
            first_sequence: last.sequence + 1,
            first_bank_sequences: (entries[..=last.sequence as usize].iter())
                .map(|entry| (entry.record.header.submitter, entry.bank_sequence + 1))
                .collect(),
            limit: last.appended_at,
        }],
        (4..6, _) => Vec::new(),
        _ => {
            let bank = BankId(rng.random_range(0..3));
            let job = build_job(log.index, bank, &[GroupId(0)], log.now.add_ms(1500), 0);
            vec![Command::Submit(log.build_submission(job))]
        }
    }
}

/// Checks that the store has each of `entries` that the state retains, under every key.
async fn check_entries(machine: &Machine, entries: &[Arc<TerminalEntry>]) {
    let retained = machine.shared.core.lock().state.get_retained_sequences();
    for entry in &entries[retained.start as usize..retained.end as usize] {
        let read = machine
            .shared
            .store
            .clone()
            .read_entries(entry.list_keys().collect());
        for stored_entry in read.await.unwrap() {
            assert!(
                stored_entry.as_ref() == Some(entry),
                "entry {} of {retained:?} is missing",
                entry.sequence
            );
        }
    }
}

async fn run_seed(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut log, mut log_tail, mut entries) = (TestLog::default(), Vec::new(), Vec::new());
    let mut directory = TempDir::new().unwrap();
    let mut machine = open_machine(&directory);
    let mut saved_snapshot = machine.build_snapshot().await.unwrap();
    for _ in 0..60 {
        let commands = generate_commands(&mut rng, &log, &entries);
        let entry = log.clone().build_next_entry(1000, &commands);
        log.append_entry(1000, &commands);
        entries.extend(log.events.iter().filter_map(|event| match event {
            Event::Terminal(entry) => Some(entry.clone()),
            _ => None,
        }));
        machine.apply(entry.clone()).await.unwrap();
        log_tail.push(entry);
        match rng.random_range(0..8) {
            0..3 => {
                saved_snapshot = machine.build_snapshot().await.unwrap();
                log_tail.clear();
            }
            // The crash below comes before this snapshot is saved.
            3 => drop(machine.build_snapshot().await.unwrap()),
            4 => {
                let new_directory = TempDir::new().unwrap();
                let mut receiver = open_machine(&new_directory);
                receiver.network = Arc::new(Sender(Some(machine.shared)));
                let source = RestoreSource::Peer {
                    snapshot: saved_snapshot.clone(),
                    replica_index: 0,
                };
                receiver.restore(source).await.unwrap();
                receiver.network = Arc::new(Sender(None));
                (machine, directory) = (receiver, new_directory);
            }
            _ => {}
        }
        drop(machine);
        machine = open_machine(&directory);
        let snapshot = saved_snapshot.clone();
        machine
            .restore(RestoreSource::Local { snapshot })
            .await
            .unwrap();
        check_entries(&machine, &entries).await;
        for entry in &log_tail {
            machine.apply(entry.clone()).await.unwrap();
        }
        assert!(machine.shared.core.lock().state == log.state);
        check_entries(&machine, &entries).await;
    }
    assert!(
        entries.len() > 20,
        "seed {seed} has {} entries",
        entries.len()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_undamaged_store_has_every_entry_of_its_snapshot() {
    let seeds = tokio::task::JoinSet::from_iter((0..8).map(run_seed));
    seeds.join_all().await;
}

/// Applies the submission and the expiry of job `number`, and returns its terminal entry.
async fn expire_job(machine: &mut Machine, log: &mut TestLog, number: u64) -> Arc<TerminalEntry> {
    let job = build_job(number, BankId(0), &[GroupId(0)], log.now.add_ms(1500), 0);
    for commands in [vec![Command::Submit(log.build_submission(job))], Vec::new()] {
        let entry = log.clone().build_next_entry(1000, &commands);
        log.append_entry(1000, &commands);
        machine.apply(entry).await.unwrap();
    }
    let entries = machine.shared.read_stored_entries(0..u64::MAX).await;
    entries.unwrap().pop().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_removes_the_stored_entries_that_it_has_lost() {
    for (is_from_snapshot, is_released) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let [directory, leader_directory] = [(); 2].map(|()| TempDir::new().unwrap());
        let mut machine = open_machine(&directory);
        let snapshot = machine.build_snapshot().await.unwrap();
        let lost = expire_job(&mut machine, &mut TestLog::default(), 1).await;
        // The crash comes before this snapshot is saved.
        machine.build_snapshot().await.unwrap();
        drop(machine);
        let mut machine = open_machine(&directory);
        machine
            .restore(RestoreSource::Local { snapshot })
            .await
            .unwrap();

        let (mut log, mut leader) = (TestLog::default(), open_machine(&leader_directory));
        let applier = if is_from_snapshot {
            &mut leader
        } else {
            &mut machine
        };
        let command = match is_released {
            true => Command::RecordForcedRecoveries(vec![7]),
            false => Command::StartEpoch {
                recovery_id: 7,
                keeps_live_jobs: false,
                needs_witnesses: false,
            },
        };
        let mut entry = log.build_next_entry(0, &[command]);
        entry.recovery = is_released.then_some(RecoveryMark {
            id: 7,
            is_lossy: true,
            time_ms: entry.time_ms,
        });
        applier.apply(entry).await.unwrap();
        let kept = expire_job(applier, &mut log, 2).await;
        if is_from_snapshot {
            let snapshot = leader.build_snapshot().await.unwrap();
            machine.network = Arc::new(Sender(Some(leader.shared)));
            let source = RestoreSource::Peer {
                snapshot,
                replica_index: 0,
            };
            machine.restore(source).await.unwrap();
        }
        check_entries(&machine, &[kept]).await;
        let key = EntryKey::Job(JobKey::from(&lost.record.header));
        assert!(
            machine
                .shared
                .store
                .read_entry(key)
                .await
                .unwrap()
                .is_none()
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_that_loses_the_move_of_an_entry_keeps_the_entry() {
    let directory = TempDir::new().unwrap();
    let (mut machine, mut log) = (open_machine(&directory), TestLog::default());
    let kept = expire_job(&mut machine, &mut log, 1).await;
    let snapshot = machine.build_snapshot().await.unwrap();
    let command = Command::MoveEntries {
        first_sequence: 1,
        entries: vec![kept.clone()],
    };
    let lost_entry = log.clone().build_next_entry(0, &[command]);
    machine.apply(lost_entry).await.unwrap();
    // The crash comes before this snapshot is saved.
    machine.build_snapshot().await.unwrap();
    for _ in 0..2 {
        drop(machine);
        machine = open_machine(&directory);
        let snapshot = snapshot.clone();
        (machine.restore(RestoreSource::Local { snapshot }).await).unwrap();
        let mut entry = log.clone().build_next_entry(0, &[]);
        entry.recovery = Some(RecoveryMark {
            id: 7,
            is_lossy: true,
            time_ms: entry.time_ms,
        });
        machine.apply(entry).await.unwrap();
        check_entries(&machine, std::slice::from_ref(&kept)).await;
    }
}

/// The snapshot of the first fetch is never installed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_fetches_the_entries_of_an_unfinished_transfer_again() {
    let directories = [(); 3].map(|()| TempDir::new().unwrap());
    let [mut machine, mut former_leader, mut leader] = directories.each_ref().map(open_machine);
    expire_job(&mut former_leader, &mut TestLog::default(), 1).await;
    machine.network = Arc::new(Sender(Some(former_leader.shared)));
    machine.fetch_missing_entries(0..1, 0).await.unwrap();

    let mut log = TestLog::default();
    let entry = log.build_next_entry(0, &[Command::RecordForcedRecoveries(vec![7])]);
    leader.apply(entry).await.unwrap();
    let kept = expire_job(&mut leader, &mut log, 2).await;
    let source = RestoreSource::Peer {
        snapshot: leader.build_snapshot().await.unwrap(),
        replica_index: 0,
    };
    machine.network = Arc::new(Sender(Some(leader.shared)));
    machine.restore(source).await.unwrap();
    check_entries(&machine, &[kept]).await;
}

/// Returns the log in which job 1 expires, is pruned and is submitted again, and the two jobs' entries.
fn build_reuse_log() -> (Vec<AppliedEntry>, [Arc<TerminalEntry>; 2]) {
    let (mut log, mut log_entries, mut entries) = (TestLog::default(), Vec::new(), Vec::new());
    for step in 0..5 {
        let job = build_job(1, BankId(0), &[GroupId(0)], log.now.add_ms(1500), 0);
        let commands = match step {
            0 | 3 => vec![Command::Submit(log.build_submission(job))],
            2 => vec![Command::Prune {
                first_sequence: 0,
                first_bank_sequences: vec![(BankId(0), 2)],
                limit: log.now,
            }],
            _ => Vec::new(),
        };
        log_entries.push(log.clone().build_next_entry(1000, &commands));
        log.append_entry(1000, &commands);
        entries.extend(log.events.drain(..).filter_map(|event| match event {
            Event::Terminal(entry) => Some(entry),
            _ => None,
        }));
    }
    (log_entries, entries.try_into().unwrap())
}

async fn apply_entries(machine: &mut Machine, log_entries: &[AppliedEntry]) {
    for entry in log_entries {
        machine.apply(entry.clone()).await.unwrap();
    }
}

async fn read_key(machine: &Machine, entry: &TerminalEntry) -> Option<Arc<TerminalEntry>> {
    let key = EntryKey::Job(JobKey::from(&entry.record.header));
    machine.shared.store.read_entry(key).await.unwrap()
}

/// An archive uses the same [`Machine`].
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reused_key_names_its_newest_job_after_a_transfer_a_replay_and_a_transfer() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [mut machine, mut leader] = directories.each_ref().map(open_machine);
    let (log_entries, [_, second]) = build_reuse_log();
    apply_entries(&mut leader, &log_entries).await;
    let source = RestoreSource::Peer {
        snapshot: leader.build_snapshot().await.unwrap(),
        replica_index: 0,
    };
    machine.network = Arc::new(Sender(Some(leader.shared)));
    machine.fetch_missing_entries(0..2, 0).await.unwrap();
    apply_entries(&mut machine, &log_entries[..2]).await;
    machine.restore(source).await.unwrap();
    assert_eq!(read_key(&machine, &second).await, Some(second));
}

/// The copy is that of a replica or an archive whose transfer was interrupted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_that_loses_the_second_job_of_a_key_gives_the_key_to_the_first() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [mut machine, mut leader] = directories.each_ref().map(open_machine);
    let (log_entries, [first, _]) = build_reuse_log();
    apply_entries(&mut leader, &log_entries).await;
    apply_entries(&mut machine, &log_entries[..2]).await;
    machine.network = Arc::new(Sender(Some(leader.shared)));
    machine.fetch_missing_entries(0..2, 0).await.unwrap();
    let epoch_start = AppliedEntry {
        commands: vec![
            Command::StartEpoch {
                recovery_id: 7,
                keeps_live_jobs: false,
                needs_witnesses: false,
            }
            .encode(),
        ],
        ..log_entries[2].clone()
    };
    machine.apply(epoch_start).await.unwrap();
    assert_eq!(read_key(&machine, &first).await, Some(first));
}
