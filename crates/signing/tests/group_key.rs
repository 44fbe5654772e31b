//! Five key managers over a lossy in-memory network.
#![allow(clippy::unwrap_used)]

use bulwark_messages::ledger_api::GroupKey;
use bulwark_signing::{
    BatchCommitment, BatchNonces, KeyAction, KeyManager, KeyMessage, PartialSignature,
    SigningError, add_shares, testing::sign_message,
};
use bulwark_types::{keys::is_valid_signature, wire};
use frost_ed25519::{
    VerifyingKey,
    keys::{KeyPackage, reconstruct},
};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

struct TestGroup {
    managers: Vec<KeyManager>,
    key_files: Vec<Vec<u8>>,
    stored_registered_keys: [Option<GroupKey>; 5],
    registered_key: Option<GroupKey>,
    votes: [Option<GroupKey>; 5],
    in_flight: Vec<(u8, u8, KeyMessage)>,
    loss_probability: f64,
    /// Of a message waiting for a later step, and so being overtaken.
    delay_probability: f64,
    /// Of a restart before each action.
    crash_probability: f64,
    required_generations: [u32; 5],
    down_member: Option<u8>,
    now_ms: u64,
    rng: ChaCha8Rng,
}

impl TestGroup {
    fn new(seed: u64, loss_probability: f64) -> Self {
        Self {
            managers: (0..5).map(KeyManager::new).collect(),
            key_files: vec![Vec::new(); 5],
            stored_registered_keys: Default::default(),
            registered_key: None,
            votes: Default::default(),
            in_flight: Vec::new(),
            loss_probability,
            delay_probability: 0.0,
            crash_probability: 0.0,
            required_generations: [0; 5],
            down_member: None,
            now_ms: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn restart_member(&mut self, member: usize) -> Result<(), SigningError> {
        self.managers[member] = KeyManager::new(member as u8);
        self.managers[member].load_registered_key(self.stored_registered_keys[member].clone());
        self.managers[member].load_key_file(&self.key_files[member])
    }

    fn run_step(&mut self) {
        self.now_ms += 50;
        self.in_flight.shuffle(&mut self.rng);
        for (sender, recipient, message) in std::mem::take(&mut self.in_flight) {
            if self.rng.random_bool(self.delay_probability) {
                self.in_flight.push((sender, recipient, message));
            } else if !self.rng.random_bool(self.loss_probability)
                && Some(recipient) != self.down_member
            {
                // A restart in the middle of a session makes it fail; the managers start another.
                let _ = self.managers[usize::from(recipient)].handle_message(
                    sender,
                    message,
                    &mut self.rng,
                );
            }
        }
        for (member, manager) in self.managers.iter_mut().enumerate() {
            manager.set_required_generation(self.required_generations[member]);
            manager.handle_tick(self.now_ms, &mut self.rng).unwrap();
            while let Some(action) = manager.poll_action() {
                if self.rng.random_bool(self.crash_probability) {
                    *manager = KeyManager::new(member as u8);
                    manager.load_key_file(&self.key_files[member]).unwrap();
                    manager.handle_registered_key(self.registered_key.as_ref());
                    break;
                }
                match action {
                    KeyAction::Send(peer, message) => {
                        self.in_flight.push((member as u8, peer, message))
                    }
                    KeyAction::Store(file) => self.key_files[member] = file.to_vec(),
                    KeyAction::StoreRegisteredKey(key) => {
                        self.stored_registered_keys[member] = Some(key)
                    }
                    KeyAction::FetchKey => {
                        manager.handle_registered_key(self.registered_key.as_ref())
                    }
                    KeyAction::Register(key) => {
                        self.votes[member] = Some(key.clone());
                        if self
                            .votes
                            .iter()
                            .flatten()
                            .filter(|&vote| *vote == key)
                            .count()
                            >= 3
                        {
                            self.registered_key.get_or_insert(key);
                            self.votes = Default::default();
                        }
                        manager.handle_registered_key(self.registered_key.as_ref())
                    }
                }
            }
        }
    }

    fn run_until_all_have_shares(&mut self) {
        while self
            .managers
            .iter()
            .any(|manager| manager.get_key_share().is_none())
        {
            assert!(self.now_ms < 120_000, "a member has no share after 120 s");
            self.run_step();
        }
    }

    fn has_settled(&self, generation: u32) -> bool {
        let is_current = |manager: &KeyManager| {
            (manager.get_key_share()).is_some_and(|share| {
                share.get_generation() == generation
                    && Some(share.get_group_key())
                        == self.managers[0]
                            .get_key_share()
                            .map(|share| share.get_group_key())
            })
        };
        self.managers.iter().all(is_current)
    }

    fn run_until_generation(&mut self, generation: u32) {
        self.required_generations = [generation; 5];
        let deadline_ms = self.now_ms + 120_000;
        while !self.has_settled(generation) {
            assert!(self.now_ms < deadline_ms, "no refresh within 120 s");
            self.run_step();
        }
    }

    /// Returns the generation and the secret of each share in the key file of `member`.
    fn read_key_file(&self, member: usize) -> Vec<(u32, KeyPackage)> {
        let file = &self.key_files[member];
        let entries: Vec<(u32, Vec<u8>, Vec<u8>)> =
            wire::decode(&file[1..file.len() - 32]).unwrap();
        (entries.iter())
            .map(|(generation, secret, _)| (*generation, KeyPackage::deserialize(secret).unwrap()))
            .collect()
    }

    fn draw_nonces(&mut self, signers: [u8; 3]) -> [(u8, (BatchNonces, BatchCommitment)); 3] {
        signers.map(|member| {
            let share = self.managers[usize::from(member)].get_key_share().unwrap();
            (member, share.generate_batch_nonces(1, &mut self.rng))
        })
    }

    fn assert_can_sign(&mut self, signers: [u8; 3]) {
        let nonces = self.draw_nonces(signers);
        self.assert_nonces_sign(nonces);
    }

    fn is_valid_sum(&self, parts: &[PartialSignature]) -> bool {
        let shares = Vec::from_iter(parts.iter().map(|part| part.share));
        let signature = add_shares(parts[0].group_commitment, &shares).unwrap();
        let key = &self.registered_key.as_ref().unwrap().public_key;
        is_valid_signature(key, b"message", &signature)
    }

    fn assert_nonces_sign(&self, nonces: [(u8, (BatchNonces, BatchCommitment)); 3]) {
        let commitments =
            (nonces.each_ref()).map(|(member, (_, commitment))| (*member, commitment.clone()));
        let parts = nonces.map(|(member, (nonces, _))| {
            let key = self.managers[usize::from(member)].get_key_share().unwrap();
            sign_message((member, key), nonces, &commitments, b"message").unwrap()
        });
        assert!(self.is_valid_sum(&parts));
        assert!(!self.is_valid_sum(&parts[..2]));
        assert!(!self.is_valid_sum(&[parts[0], parts[1], parts[1]]));
    }
}

#[test]
fn every_three_members_sign() {
    let mut group = TestGroup::new(1, 0.0);
    group.run_until_all_have_shares();
    for first in 0..5 {
        for second in first + 1..5 {
            for third in second + 1..5 {
                group.assert_can_sign([first, second, third]);
            }
        }
    }
}

#[test]
fn generation_survives_loss_and_restarts() {
    for seed in 0..20 {
        let mut group = TestGroup::new(seed, 0.2);
        for _ in 0..2 {
            for _ in 0..group.rng.random_range(1..20) {
                group.run_step();
            }
            let member = group.rng.random_range(0..5);
            assert_eq!(
                group.restart_member(member).is_ok(),
                !group.key_files[member].is_empty()
            );
        }
        group.run_until_all_have_shares();
        group.assert_can_sign([0, 2, 4]);
        group.assert_can_sign([1, 3, 4]);
    }
}

#[test]
fn two_lost_shares_are_repaired_under_the_same_key() {
    let mut group = TestGroup::new(2, 0.1);
    group.run_until_all_have_shares();
    let key = group.registered_key.clone();
    group.key_files[0].clear();
    group.key_files[3][20] ^= 1;
    for member in [0, 3] {
        assert!(matches!(
            group.restart_member(member),
            Err(SigningError::CorruptKeyFile)
        ));
    }
    group.run_until_all_have_shares();
    assert_eq!(group.registered_key, key);
    group.assert_can_sign([0, 1, 3]);
}

#[test]
fn repair_works_with_one_member_down_and_is_stored() {
    let mut group = TestGroup::new(3, 0.0);
    group.run_until_all_have_shares();
    group.down_member = Some(1);
    group.key_files[2].clear();
    assert!(group.restart_member(2).is_err());
    group.run_until_all_have_shares();
    group.restart_member(2).unwrap();
    group.managers[2].handle_registered_key(group.registered_key.as_ref());
    group.assert_can_sign([2, 3, 4]);
}

fn create_group(seed: u64, loss_probability: f64) -> TestGroup {
    let mut group = TestGroup::new(seed, 0.0);
    group.run_until_all_have_shares();
    group.loss_probability = loss_probability;
    group
}

#[test]
fn an_old_share_and_two_new_ones_do_not_sign() {
    let mut group = create_group(4, 0.0);
    let key = group.registered_key.clone().unwrap();
    let old_share = group.managers[0].get_key_share().unwrap().clone();
    let (_, old_secret) = group.read_key_file(0).remove(0);
    group.run_until_generation(1);
    group.assert_can_sign([0, 1, 2]);

    // The files have the new shares only, and the old one is no point of their polynomial.
    let mut secrets = [0, 1, 2].map(|member| {
        let [(1, secret)] = &group.read_key_file(member)[..] else {
            panic!("member {member} has other shares than one of generation 1");
        };
        secret.clone()
    });
    let is_group_secret = |secrets: &[KeyPackage]| {
        let public_key = VerifyingKey::from(reconstruct(secrets).unwrap());
        public_key.serialize().unwrap() == key.public_key.0
    };
    assert!(is_group_secret(&secrets));
    secrets[0] = old_secret;
    assert!(!is_group_secret(&secrets));

    // The holder of the old share is not shown the others' version, so it signs with its own.
    let mut nonces = group.draw_nonces([0, 1, 2]);
    nonces[0].1 = old_share.generate_batch_nonces(1, &mut group.rng);
    let commitments =
        (nonces.each_ref()).map(|(member, (_, commitment))| (*member, commitment.clone()));
    let relabelled_commitments = commitments.clone().map(|(member, commitment)| {
        let mut relabelled = commitments[0].1.clone();
        relabelled.points = commitment.points;
        (member, relabelled)
    });
    let parts = nonces.map(|(member, (nonces, _))| {
        let (key, commitments) = match member {
            0 => (&old_share, &relabelled_commitments),
            _ => (
                group.managers[usize::from(member)].get_key_share().unwrap(),
                &commitments,
            ),
        };
        sign_message((member, key), nonces, commitments, b"message").unwrap()
    });
    assert!(
        parts
            .iter()
            .all(|part| part.group_commitment == parts[0].group_commitment)
    );
    assert!(!group.is_valid_sum(&parts));
}

#[test]
fn any_three_members_sign_throughout_refreshes_with_loss_and_crashes() {
    for seed in 0..30 {
        let mut group = create_group(seed, 0.1);
        group.delay_probability = 0.2;
        group.crash_probability = 0.004;
        for generation in 1..=2 {
            group.required_generations = [generation; 5];
            while !group.has_settled(generation) {
                assert!(group.now_ms < 600_000, "seed {seed}: no refresh");
                let mut members = [0, 1, 2, 3, 4];
                members.shuffle(&mut group.rng);
                let nonces = group.draw_nonces([members[0], members[1], members[2]]);
                group.run_step();
                group.assert_nonces_sign(nonces);
            }
        }
    }
}

#[test]
fn no_refresh_starts_before_every_member_requires_it() {
    let mut group = create_group(5, 0.0);
    let key_files = group.key_files.clone();
    group.required_generations = [1, 1, 1, 0, 1];
    (0..200).for_each(|_| group.run_step());
    assert_eq!(group.key_files, key_files);
    assert!(group.managers[0].is_refresh_pending());
    group.run_until_generation(1);
    assert!(!group.managers[0].is_refresh_pending());
}

#[test]
fn two_disks_are_lost_or_rolled_back_at_any_step_of_a_refresh() {
    for seed in 0..100 {
        let mut group = create_group(seed, 0.05);
        group.delay_probability = 0.2;
        let mut file_history = vec![vec![Vec::new(); 5], group.key_files.clone()];
        group.run_until_generation(1);
        group.required_generations = [2; 5];
        let mut members = [0, 1, 2, 3, 4];
        members.shuffle(&mut group.rng);
        for &member in &members[..2] {
            for _ in 0..group.rng.random_range(0..12) {
                file_history.push(group.key_files.clone());
                group.run_step();
            }
            let index = group.rng.random_range(0..file_history.len());
            group.key_files[member] = file_history[index][member].clone();
            assert_eq!(group.restart_member(member).is_ok(), index > 0);
        }
        group.run_until_generation(2);
        group.assert_can_sign([0, 1, 2]);
        group.assert_can_sign([2, 3, 4]);
    }
}

#[test]
fn three_disks_that_are_rolled_back_together_keep_the_key() {
    for members in [[0, 1, 2], [2, 3, 4]] {
        let mut group = create_group(6, 0.0);
        let old_files = group.key_files.clone();
        group.run_until_generation(1);
        for member in members {
            group.key_files[member] = old_files[member].clone();
            group.restart_member(member).unwrap();
        }
        group.run_until_generation(1);
        group.assert_can_sign([0, 2, 4]);
    }
}

#[test]
fn key_survives_the_loss_of_its_registration_and_of_two_disks() {
    for seed in 0..20 {
        let mut group = create_group(seed, 0.1);
        let expected_key = group.registered_key.take();
        let lost_members = [0, group.rng.random_range(1..5)];
        for member in 0..5 {
            let is_lost = lost_members.contains(&member);
            if is_lost {
                group.key_files[member].clear();
                group.stored_registered_keys[member] = None;
            }
            assert_eq!(group.restart_member(member).is_err(), is_lost);
        }
        group.run_until_all_have_shares();
        assert_eq!(group.registered_key, expected_key, "seed {seed}");
        group.assert_can_sign([0, 1, 2]);
    }
}

#[test]
fn any_running_member_repeats_a_lost_registration() {
    let mut group = create_group(7, 0.0);
    for member in 0..5 {
        let expected_key = group.registered_key.take();
        group.managers[member].handle_registered_key(None);
        (0..10).for_each(|_| group.run_step());
        assert_eq!(group.registered_key, expected_key, "member {member}");
    }
}
