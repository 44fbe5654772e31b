//! What two operators and the ledger see of positions. `bulwark_mpc` has the rank test of the rounds.

use std::{array, cell::RefCell, collections::HashSet};

use bulwark_mpc::{
    field::Fp,
    seeded_sharing::{SEED_COUNT, list_seed_indexes},
    testing::rank::{Span, list_pairs, subtract_vectors},
};
use rand::Rng;

use super::{CONTRIBUTOR, Fixture};
use crate::{
    Sealer,
    envelope::{Binding, Nonce, PREAMBLE_LENGTH},
    position::{Section, append_section},
    seed_prefix::SeedSource,
    seed_table::MasterSeed,
};
use bulwark_types::{
    GROUP_SIZE,
    ids::{JobId, SeedTableId},
    job::JobHeader,
};

/// Returns the master seeds of the contributor that `members` of group 0 hold, by set.
fn collect_master_seeds(fixture: &Fixture, members: &[usize]) -> [Option<MasterSeed>; SEED_COUNT] {
    let mut seeds = [None; SEED_COUNT];
    for &member in members {
        let table = &fixture.exchanges[0][member].get_tables().0[0];
        for (index, column) in list_seed_indexes(member).into_iter().zip(&table.columns) {
            let seed = column[usize::from(CONTRIBUTOR.0)];
            assert_eq!(*seeds[index].get_or_insert(seed), seed);
        }
    }
    seeds
}

/// Returns whether the master seed that `pair` lacks spans the effect of a change of the amounts in
/// the last of the sections with `contexts`, on the corrections of all of them.
fn is_hidden(fixture: &mut Fixture, pair: [usize; 2], contexts: &[(Binding, Nonce)]) -> bool {
    let known_seeds = collect_master_seeds(fixture, &pair);
    assert_eq!(known_seeds.iter().flatten().count(), SEED_COUNT - 1);
    let get_view = |hidden_seed: MasterSeed, last_amounts: [u64; 3]| -> Vec<Fp> {
        let seeds = known_seeds.map(|seed| seed.unwrap_or(hidden_seed));
        let seal_section = |(index, (binding, nonce)): (usize, &(Binding, Nonce))| {
            let amounts = if index + 1 == contexts.len() {
                last_amounts
            } else {
                [0; 3]
            };
            let (mut bytes, source) = (Vec::new(), SeedSource::Table(SeedTableId(1), &seeds));
            let keys = &[];
            append_section(&mut bytes, keys, source, binding, nonce, amounts);
            // Room for the MACs, which depend only on public bytes.
            bytes.resize(crate::position::get_section_length(true), 0);
            Section::find(&bytes, 0)
                .unwrap()
                .read_corrections()
                .unwrap()
        };
        contexts.iter().enumerate().flat_map(seal_section).collect()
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
        Binding::for_position(&JobHeader {
            job_id: JobId([byte; 16]),
            ..fixture.build_header()
        })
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
    fixture.exchanges.iter().for_each(&mut insert_seeds);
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

/// Each position is from a new sealer, as after a restart or from another agent of the bank.
#[test]
fn retries_have_one_length_and_repeat_no_correction() {
    for has_table in [false, true] {
        let mut fixture = Fixture::new(8, has_table);
        let job = fixture.seal_job();
        let Fixture { cluster, rng, .. } = &mut fixture;
        let secret = &cluster.secrets[&bulwark_types::ids::NodeId::Agent(CONTRIBUTOR.into())];
        let mut words = HashSet::new();
        for values in [[0; 3], [0; 3], [5; 3], [u64::MAX; 3]] {
            let get_table_id = |group| cluster.table_ids.get(&group).copied();
            let input = Sealer::new(CONTRIBUTOR, secret).seal_position(
                &cluster.topology,
                &job.header,
                values,
                get_table_id,
                rng,
            );
            let envelope = input.unwrap().0;
            assert_eq!(envelope.len(), job.contributions[0].0.len());
            let sections: [_; 2] = array::from_fn(|index| Section::find(&envelope, index).unwrap());
            for section in sections {
                let bytes = &section.bytes[PREAMBLE_LENGTH + size_of::<SeedTableId>()..];
                assert!(bytes.windows(8).all(|word| words.insert(word.to_vec())));
            }
        }
    }
}

#[test]
fn no_seed_in_a_record_repeats_between_positions_and_candidates() {
    let mut fixture = Fixture::new(8, false);
    let header = fixture.build_header();
    let Fixture { cluster, rng, .. } = &mut fixture;
    let sealer = cluster.sealers.get_mut(&CONTRIBUTOR).unwrap();
    let seeds = RefCell::new(HashSet::new());
    let record_seed = |_, seed| {
        seeds.borrow_mut().insert(seed);
        seed
    };
    for _ in 0..3 {
        (sealer.seal_position_with_seeds(&cluster.topology, &header, [0; 3], rng, record_seed))
            .unwrap();
    }
    assert_eq!(seeds.borrow().len(), 3 * 2 * SEED_COUNT);
}
