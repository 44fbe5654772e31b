//! What two operators and the ledger see of positions. `tests/batch_sealing` has the rank test of the rounds.

use std::{cell::RefCell, collections::HashSet};

use bulwark_mpc::{
    batch_proof::{COEFFICIENTS_LENGTH, get_digits_length},
    field::{Fp, decode_elements},
    seeded_sharing::{SEED_COUNT, list_seed_indexes},
    testing::rank::{Span, list_pairs, subtract_vectors},
};
use rand::Rng;

use super::{CONTRIBUTOR, Fixture, POSITION, SHAPE};
use crate::{
    batch_input::InputWriter,
    envelope::{Binding, Nonce},
    seed_prefix::SeedSource,
    seed_table::MasterSeed,
};
use bulwark_types::{
    GROUP_SIZE,
    batch::RowSet,
    ids::{GroupId, JobId, SeedTableId},
};

/// Returns the master seeds of the contributor that `members` of group 0 hold, by set.
fn collect_master_seeds(fixture: &Fixture, members: &[usize]) -> [Option<MasterSeed>; SEED_COUNT] {
    let mut seeds = [None; SEED_COUNT];
    for &member in members {
        let table = &fixture.exchanges[member].get_tables().0[0];
        for (index, column) in list_seed_indexes(member).into_iter().zip(&table.columns) {
            let seed = column[usize::from(CONTRIBUTOR.0)];
            assert_eq!(*seeds[index].get_or_insert(seed), seed);
        }
    }
    seeds
}

/// Returns whether the master seed that `pair` lacks spans the effect of a change of the amounts in
/// the last of the inputs with `contexts`, on the corrections of all of them.
fn is_hidden(fixture: &mut Fixture, pair: [usize; 2], contexts: &[(Binding, Nonce)]) -> bool {
    let known_seeds = collect_master_seeds(fixture, &pair);
    assert_eq!(known_seeds.iter().flatten().count(), SEED_COUNT - 1);
    let get_view = |hidden_seed: MasterSeed, last_amounts: [u64; 3]| -> Vec<Fp> {
        let seeds = known_seeds.map(|seed| seed.unwrap_or(hidden_seed));
        let seal_input = |(index, (binding, nonce)): (usize, &(Binding, Nonce))| {
            let amounts = if index + 1 == contexts.len() {
                last_amounts
            } else {
                [0; 3]
            };
            let writer = InputWriter {
                shape: SHAPE,
                binding: *binding,
                member_keys: &[],
                source: SeedSource::Table(SeedTableId(1), &seeds),
                nonce: *nonce,
                refused_rows: RowSet::default(),
            };
            let input = writer.seal_positions(&[Some(amounts)]);
            let (head, _, tail) = input.split_parts();
            [
                &head[head.len() - get_digits_length(1)..],
                &tail[..COEFFICIENTS_LENGTH],
            ]
            .map(|bytes| decode_elements(bytes).unwrap())
            .concat()
        };
        contexts.iter().enumerate().flat_map(seal_input).collect()
    };
    let hidden_seed = fixture.rng.random();
    let view = get_view(hidden_seed, [0; 3]);
    let span = Span::from_iter(
        (0..view.len()).map(|_| subtract_vectors(&get_view(fixture.rng.random(), [0; 3]), &view)),
    );
    [[18_000_000, 5000, 120_000], [u64::MAX; 3]]
        .iter()
        .all(|amounts| span.contains(&subtract_vectors(&get_view(hidden_seed, *amounts), &view)))
}

#[test]
fn one_master_seed_hides_the_amounts_of_other_jobs_and_of_retries_together() {
    let mut fixture = Fixture::new(1, true);
    let [binding, other_binding] = [7, 8].map(|byte| {
        fixture.header.rows[0].job_id = JobId([byte; 16]);
        fixture.get_binding()
    });
    let contexts = [
        (other_binding, [1; 16]),
        (binding, [2; 16]),
        (binding, [1; 16]),
    ];
    for pair in list_pairs(GROUP_SIZE) {
        assert!(is_hidden(&mut fixture, pair, &contexts), "pair {pair:?}");
    }
    // A retry with the same nonce would reveal the difference of the amounts.
    assert!(!is_hidden(&mut fixture, [0, 3], &[contexts[2]; 2]));
}

#[test]
fn no_master_seed_repeats_between_sets_banks_groups_and_topologies() {
    let mut fixture = Fixture::new(2, true);
    let mut seeds = HashSet::<MasterSeed>::new();
    let mut insert_seeds = |exchanges: &[_; GROUP_SIZE]| {
        let tables = exchanges
            .iter()
            .map(|exchange: &super::SeedExchange| &exchange.get_tables().0[0]);
        seeds.extend(tables.flat_map(|table| table.columns.iter().flatten()));
    };
    insert_seeds(&fixture.exchanges);
    insert_seeds(&fixture.cluster.exchange_seeds(GroupId(1), &mut fixture.rng));
    // The holder of a replaced member's secret must not keep the seeds that the others derive.
    fixture.replace_member(2);
    insert_seeds(
        &fixture
            .cluster
            .exchange_seeds(super::GROUP, &mut fixture.rng),
    );
    assert_eq!(
        seeds.len(),
        3 * fixture.cluster.topology.banks.len() * SEED_COUNT
    );
}

#[test]
fn no_seed_in_a_record_repeats_between_inputs() {
    let mut fixture = Fixture::new(8, false);
    let Fixture {
        cluster,
        header,
        rng,
        ..
    } = &mut fixture;
    let sealer = cluster.sealers.get_mut(&CONTRIBUTOR).unwrap();
    let seeds = RefCell::new(HashSet::new());
    let record_seed = |_, seed| {
        seeds.borrow_mut().insert(seed);
        seed
    };
    for _ in 0..3 {
        (sealer.seal_positions_with_seeds(
            &cluster.topology,
            header,
            &[Some(POSITION)],
            rng,
            record_seed,
        ))
        .unwrap();
    }
    assert_eq!(seeds.borrow().len(), 3 * SEED_COUNT);
}
