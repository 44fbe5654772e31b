//! Five key managers over a lossy in-memory network.
#![allow(clippy::unwrap_used)]

use bulwark_protocol::{keys::is_valid_signature, ledger_api::GroupKey};
use bulwark_signing::{KeyAction, KeyManager, KeyMessage, SigningError, SigningSession};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

struct TestGroup {
    managers: Vec<KeyManager>,
    key_files: Vec<Vec<u8>>,
    registered_key: Option<GroupKey>,
    in_flight: Vec<(u8, u8, KeyMessage)>,
    loss_probability: f64,
    down_member: Option<u8>,
    now_ms: u64,
    rng: ChaCha8Rng,
}

impl TestGroup {
    fn new(seed: u64, loss_probability: f64) -> Self {
        Self {
            managers: (0..5).map(KeyManager::new).collect(),
            key_files: vec![Vec::new(); 5],
            registered_key: None,
            in_flight: Vec::new(),
            loss_probability,
            down_member: None,
            now_ms: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn restart_member(&mut self, member: usize) -> Result<(), SigningError> {
        self.managers[member] = KeyManager::new(member as u8);
        self.managers[member].load_key_file(&self.key_files[member])
    }

    fn run_step(&mut self) {
        self.now_ms += 50;
        self.in_flight.shuffle(&mut self.rng);
        for (sender, recipient, message) in std::mem::take(&mut self.in_flight) {
            if !self.rng.random_bool(self.loss_probability) && Some(recipient) != self.down_member {
                // A restart in the middle of a session makes it fail; the managers start another.
                let _ = self.managers[usize::from(recipient)].handle_message(
                    sender,
                    message,
                    &mut self.rng,
                );
            }
        }
        for (member, manager) in self.managers.iter_mut().enumerate() {
            manager.handle_tick(self.now_ms, &mut self.rng).unwrap();
            while let Some(action) = manager.poll_action() {
                match action {
                    KeyAction::Send(peer, message) => {
                        self.in_flight.push((member as u8, peer, message))
                    }
                    KeyAction::Store(file) => self.key_files[member] = file.to_vec(),
                    KeyAction::FetchKey => {
                        manager.handle_registered_key(self.registered_key.as_ref())
                    }
                    KeyAction::Register(key) => {
                        manager.handle_registered_key(Some(self.registered_key.get_or_insert(key)))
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

    fn assert_can_sign(&mut self, signers: [u8; 3]) {
        let get_share = |member: u8| self.managers[usize::from(member)].get_key_share().unwrap();
        let nonces =
            signers.map(|member| (member, get_share(member).generate_nonces(&mut self.rng)));
        let commitments = nonces
            .each_ref()
            .map(|(member, nonces)| (*member, nonces.get_commitment()));
        let mut shares = nonces.map(|(member, nonces)| {
            let session =
                SigningSession::new(get_share(member), b"message", &commitments, Some(&nonces))
                    .unwrap();
            (member, session.sign(get_share(member), nonces).unwrap())
        });
        let session =
            SigningSession::new(get_share(signers[0]), b"message", &commitments, None).unwrap();
        let signature = session.aggregate(get_share(signers[0]), &shares).unwrap();
        assert!(is_valid_signature(
            &self.registered_key.as_ref().unwrap().public_key,
            b"message",
            &signature
        ));

        assert!(
            session
                .aggregate(get_share(signers[0]), &shares[..2])
                .is_err()
        );
        shares[2].1 = shares[1].1;
        assert!(session.aggregate(get_share(signers[0]), &shares).is_err());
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
