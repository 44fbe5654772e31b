//! Seed tables through restarts, lost files and changes of the topology.

use super::{CONTRIBUTOR, Fixture, GROUP, get_worker};
use crate::{
    SeedExchange, UnsealError, Unsealer, compute_table_id, seed_prefix::SeedPrefix,
    testing::deliver_seed_requests,
};
use bulwark_types::{
    GROUP_SIZE,
    ids::{BankId, NodeId},
    keys::RootSecret,
};

impl Fixture {
    fn restart_member(&mut self, member: usize, file: Option<&[u8]>) {
        let worker = get_worker(member);
        let secret = &self.cluster.secrets[&NodeId::Worker(worker)];
        self.exchanges[member] = SeedExchange::new(worker, secret, &self.cluster.topology, file);
        self.unsealers[member] = Unsealer::new(worker, secret);
    }

    /// Gives `member` of group 0 a new secret in the topology, without starting it.
    pub(super) fn replace_member(&mut self, member: usize) {
        let secret = RootSecret::generate(&mut self.rng);
        let group = self.cluster.topology.groups.get_mut(&GROUP).unwrap();
        group.members[member].sealing_key = secret.derive_sealing_key();
        (self.cluster.secrets).insert(NodeId::Worker(get_worker(member)), secret);
    }

    fn reload_topology(&mut self) {
        for exchange in &mut self.exchanges {
            exchange.set_topology(&self.cluster.topology);
        }
    }

    fn exchange_seeds(&mut self, live_members: &[u8]) {
        deliver_seed_requests(&mut self.exchanges, live_members, &mut self.rng);
    }
}

#[test]
fn a_job_is_readable_after_all_members_restart_without_any_message() {
    let mut fixture = Fixture::new(1, true);
    let input = fixture.seal_position();
    for member in 0..GROUP_SIZE {
        let file = fixture.exchanges[member].encode_file(&mut fixture.rng);
        let table = &fixture.exchanges[member].get_tables().0[0];
        assert!(!file.windows(32).any(|bytes| bytes == table.columns[0][0]));
        fixture.restart_member(member, Some(&file));
        assert!(fixture.exchanges[member].get_table_id().is_some());
    }
    fixture.assert_readable(&input, [0, 1, 2]);
    fixture.assert_readable(&input, [0, 3, 4]);
    // One comparison with the other holders ends the requests.
    fixture.exchange_seeds(&[0, 1, 2, 3, 4]);
    for exchange in &fixture.exchanges {
        assert!(exchange.list_requests().is_empty() && exchange.get_table_id().is_some());
    }
}

#[test]
fn any_three_members_replace_a_lost_or_damaged_file() {
    let mut fixture = Fixture::new(2, true);
    let input = fixture.seal_position();
    for member in 0..GROUP_SIZE {
        let file = fixture.exchanges[member].encode_file(&mut fixture.rng);
        let flip_bit = |index: usize| {
            let mut file = file.clone();
            file[index] ^= 1;
            Some(file)
        };
        let files = [
            None,
            Some(Vec::new()),
            flip_bit(0),
            flip_bit(file.len() / 2),
        ];
        for (offset, file) in (1..).zip(files) {
            fixture.restart_member(member, file.as_deref());
            let result = fixture.unseal_position(member, &input);
            assert_eq!(result.err(), Some(UnsealError::MissingTable(CONTRIBUTOR)));
            let live_members =
                Vec::from_iter((0..5).filter(|other| usize::from(*other) != (member + offset) % 5));
            fixture.exchange_seeds(&live_members);
            fixture.assert_readable(&input, [0, 1, 2].map(|offset| (member + offset) % 5));
        }
    }
}

#[test]
fn jobs_are_readable_at_every_step_of_a_replacement() {
    let mut fixture = Fixture::new(3, true);
    let old_input = fixture.seal_position();
    let old_file = fixture.exchanges[2].encode_file(&mut fixture.rng);
    fixture.replace_member(2);
    // The banks have the new topology first. The former member knows the reported table.
    let input = fixture.seal_position();
    assert_eq!(
        SeedPrefix::parse(&input.get_input().0).unwrap().0.table_id,
        None
    );
    fixture.assert_readable(&input, [0, 1, 3]);
    fixture.reload_topology();
    fixture.exchange_seeds(&[0, 1, 2, 3, 4]);
    assert!(
        (fixture.exchanges.iter())
            .filter_map(SeedExchange::get_table_id)
            .count()
            < 3
    );
    fixture.assert_readable(&input, [1, 3, 4]);

    fixture.restart_member(2, Some(&old_file));
    fixture.assert_readable(&input, [2, 3, 4]);
    fixture.exchange_seeds(&[0, 1, 2, 3, 4]);
    let id = compute_table_id(&fixture.cluster.topology, GROUP);
    assert!((fixture.exchanges.iter()).all(|exchange| exchange.get_table_id() == Some(id)));
    fixture.cluster.table_ids.insert(GROUP, id);
    let new_input = fixture.seal_position();
    assert_eq!(new_input.get_input().0.len(), old_input.get_input().0.len());
    fixture.assert_readable(&new_input, [1, 2, 3]);
    let file = fixture.exchanges[0].encode_file(&mut fixture.rng);
    fixture.restart_member(0, Some(&file));
    fixture.assert_readable(&old_input, [0, 1, 4]);
}

#[test]
fn a_change_to_another_bank_keeps_earlier_jobs_readable_and_gives_a_new_table() {
    let mut fixture = Fixture::new(4, true);
    let old_input = fixture.seal_position();
    let entry = fixture.cluster.topology.banks.get_mut(&BankId(5)).unwrap();
    // A key of small order must not hold up the other banks' rows.
    entry.verifying_key = Default::default();
    let input = fixture.seal_position();
    assert_eq!(input.get_input().0.len(), old_input.get_input().0.len());
    fixture.reload_topology();
    fixture.exchange_seeds(&[0, 1, 2, 3, 4]);
    let id = fixture.exchanges[0].get_table_id().unwrap();
    assert_ne!(fixture.cluster.table_ids.insert(GROUP, id), Some(id));
    for input in [old_input, input, fixture.seal_position()] {
        fixture.assert_readable(&input, [0, 2, 4]);
    }
}

#[test]
fn seeds_go_only_to_the_listed_members_of_their_set() {
    let mut fixture = Fixture::new(5, true);
    fixture.restart_member(0, None);
    let Fixture { exchanges, rng, .. } = &mut fixture;
    for (holder, request) in exchanges[0].list_requests() {
        let responses = Vec::from_iter((0..5).filter(|peer| *peer != holder).filter_map(|peer| {
            let holder = &mut exchanges[usize::from(holder)];
            Some((peer, holder.handle_message(peer, request.clone(), rng)?))
        }));
        assert_eq!(responses.len(), 2, "a set has two other members");
        // A response that is encrypted for the other member is useless.
        for (_, response) in responses.into_iter().filter(|entry| entry.0 != 0) {
            exchanges[0].handle_message(holder, response, rng);
        }
    }
    assert_eq!(exchanges[0].list_requests().len(), 8);
}
