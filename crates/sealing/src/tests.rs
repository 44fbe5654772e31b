//! Tests that need a worker's share keys, its seed tables or an input's layout.

mod privacy;
mod seed_tables;

use bulwark_mpc::{field::Fp, shamir::Polynomial};
use bulwark_types::{
    GROUP_SIZE,
    batch::{BatchHeader, BatchInput, HashedInput, InputKind},
    ids::{BankId, GroupId, JobId, NodeId, WorkerId},
    keys::RootSecret,
    policy::{Policy, PolicyFile},
    time::Timestamp,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    Sealer, SeedExchange, UnsealError, Unsealer,
    batch_input::{InputView, Shape, UnsealedInput},
    envelope::Binding,
    seed_prefix::get_prefix_length,
    share_keys::MAC_LENGTH,
};
use crate::testing::{TestCheck, TestCluster};

const CONTRIBUTOR: BankId = BankId(1);
const GROUP: GroupId = GroupId(0);
const POSITION: [u64; 3] = [2; 3];
const SHAPE: Shape = Shape {
    kind: InputKind::Positions,
    row_count: 1,
};

/// A batch of one row for [`GROUP`], whose members have their seed tables.
struct Fixture {
    rng: ChaCha8Rng,
    cluster: TestCluster,
    header: BatchHeader,
    /// By member.
    exchanges: [SeedExchange; GROUP_SIZE],
    unsealers: [Unsealer; GROUP_SIZE],
}

fn get_worker(member: usize) -> WorkerId {
    WorkerId {
        group: GROUP,
        member: member as u8,
    }
}

impl Fixture {
    /// Inputs carry their seeds unless `is_table_reported`.
    fn new(seed: u64, is_table_reported: bool) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = TestCluster::new(6, 2, &mut rng);
        let exchanges = cluster.exchange_seeds(GROUP, &mut rng);
        cluster.table_ids.retain(|_, _| is_table_reported);
        let check = TestCheck {
            job_id: JobId([7; 16]),
            submitter: BankId(0),
            deadline: Timestamp(5000),
            application: [1; 4],
            positions: vec![(CONTRIBUTOR, POSITION)],
            is_consortium_wide: false,
        };
        let policy = Policy::new(PolicyFile::default()).unwrap();
        Self {
            header: cluster.build_batch_header(GROUP, &policy, &[check]),
            unsealers: std::array::from_fn(|member| {
                let worker = get_worker(member);
                Unsealer::new(worker, &cluster.secrets[&NodeId::Worker(worker)])
            }),
            rng,
            cluster,
            exchanges,
        }
    }

    fn get_binding(&self) -> Binding {
        Binding::for_batch(&self.header.compute_digest(), SHAPE.kind)
    }

    fn seal_position(&mut self) -> HashedInput {
        let Self {
            cluster,
            header,
            rng,
            ..
        } = self;
        let table_id = cluster.table_ids.get(&GROUP).copied();
        (cluster.sealers.get_mut(&CONTRIBUTOR).unwrap())
            .seal_positions(&cluster.topology, header, table_id, &[Some(POSITION)], rng)
            .unwrap()
    }

    fn unseal_position(
        &mut self,
        member: usize,
        input: &HashedInput,
    ) -> Result<UnsealedInput, UnsealError> {
        let binding = self.get_binding();
        let view = InputView::parse(input, SHAPE, &binding, member).unwrap();
        let (tables, request) = (
            self.exchanges[member].get_tables(),
            view.build_seed_request(CONTRIBUTOR),
        );
        let seeds =
            self.unsealers[member].read_seeds(&self.cluster.topology, tables, u64::MAX, request)?;
        view.read_shares(&seeds)
            .ok_or(UnsealError::Invalid(CONTRIBUTOR))
    }

    /// Asserts that `members` have shares of the position's balance.
    #[track_caller]
    fn assert_readable(&mut self, input: &HashedInput, members: [usize; 3]) {
        let shares = members.map(|member| {
            let input = self.unseal_position(member, input).unwrap();
            (member, input.entries.get_entry(0).0[0])
        });
        assert_eq!(
            Polynomial::interpolate(shares).unwrap().get_secret(),
            Fp::new(POSITION[0])
        );
    }
}

#[test]
fn shares_replaced_under_two_members_keys_are_invalid_at_the_other_three() {
    for has_table in [false, true] {
        let mut fixture = Fixture::new(1, has_table);
        let mut bytes = fixture.seal_position().get_input().0.to_vec();
        // The last member's record, or without records the first correction.
        bytes[if has_table {
            get_prefix_length(true) + 8
        } else {
            get_prefix_length(false) - 5
        }] ^= 1;
        let (binding, changed_input) = (
            fixture.get_binding(),
            HashedInput::new(BatchInput(bytes.clone().into())),
        );
        let view = InputView::parse(&changed_input, SHAPE, &binding, 0).unwrap();
        let body_digest = view.build_seed_request(CONTRIBUTOR).body_digest;
        let key = fixture.cluster.topology.banks[&CONTRIBUTOR].verifying_key;
        for member in 0..2 {
            let keys = fixture.unsealers[member]
                .get_share_keys(CONTRIBUTOR, key)
                .unwrap();
            let offset = bytes.len() - (GROUP_SIZE - member) * MAC_LENGTH;
            bytes[offset..][..MAC_LENGTH].copy_from_slice(&keys.compute_mac(&body_digest));
        }
        let input = HashedInput::new(BatchInput(bytes.into()));
        for member in 0..GROUP_SIZE {
            // With records, the degree proof fails at the first two as well.
            let expected = (member >= 2 || !has_table).then_some(UnsealError::Invalid(CONTRIBUTOR));
            assert_eq!(fixture.unseal_position(member, &input).err(), expected);
        }
    }
}

#[test]
fn a_position_for_another_sealing_key_is_unreadable_at_that_member_only() {
    let mut fixture = Fixture::new(7, true);
    let topology = fixture.cluster.topology.clone();
    fixture
        .cluster
        .topology
        .groups
        .get_mut(&GROUP)
        .unwrap()
        .members[2]
        .sealing_key = RootSecret::generate(&mut fixture.rng).derive_sealing_key();
    let input = fixture.seal_position();
    fixture.cluster.topology = topology;
    for member in 0..GROUP_SIZE {
        let expected = (member == 2).then_some(UnsealError::Unreadable(CONTRIBUTOR));
        assert_eq!(fixture.unseal_position(member, &input).err(), expected);
    }
}

#[test]
fn a_position_under_another_banks_key_is_readable_by_no_member() {
    let mut fixture = Fixture::new(1, false);
    let secret = &fixture.cluster.secrets[&NodeId::Agent(BankId(0).into())];
    (fixture.cluster.sealers).insert(CONTRIBUTOR, Sealer::new(CONTRIBUTOR, secret));
    let input = fixture.seal_position();
    for member in 0..GROUP_SIZE {
        let result = fixture.unseal_position(member, &input);
        assert_eq!(result.err(), Some(UnsealError::Unreadable(CONTRIBUTOR)));
    }
}

#[test]
fn another_sealing_key_reads_nothing() {
    let mut fixture = Fixture::new(1, false);
    let input = fixture.seal_position();
    fixture.unsealers[1] = Unsealer::new(get_worker(1), &RootSecret::generate(&mut fixture.rng));
    assert_eq!(
        fixture.unseal_position(1, &input).err(),
        Some(UnsealError::Unreadable(CONTRIBUTOR))
    );
}
