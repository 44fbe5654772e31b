//! The contents of generated blocks.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use super::layout::*;
use super::{BlockBatch, GeneratorError};
use crate::field::{Fp, raise_to_mersenne_power};
use crate::shamir::Polynomial;
use crate::simd::LEVEL;
use crate::testing::{
    LocalCommittee, finish_evaluation, list_levels, run_at_each_level, share_inputs,
    start_evaluators,
};
use crate::{Outcome, circuit::CircuitBuilder};

/// Reconstructs every column of `block`, and asserts that all five shares lie on one polynomial.
fn open_block(batches: &[Arc<BlockBatch>; 5], block: usize) -> Vec<Fp> {
    let open_column = |column: usize| {
        let shares = batches
            .each_ref()
            .map(|batch| batch.get_share(block, column));
        let polynomial =
            Polynomial::interpolate([0, 1, 2].map(|member| (member, shares[member]))).unwrap();
        assert_eq!(
            [3, 4].map(|member| polynomial.get_share(member)),
            shares[3..]
        );
        assert_ne!(polynomial.0[2], Fp::ZERO, "the sharing has full degree");
        polynomial.get_secret()
    };
    (0..STORED_COLUMN_COUNT).map(open_column).collect()
}

#[test]
fn blocks_are_well_formed_unbiased_and_never_repeat() {
    let mut committee = LocalCommittee::new(1, 203);
    let (mut random_values, mut one_counts) = (HashSet::new(), [0; 61]);
    for batches in [(); 5].map(|()| committee.generate_batch()) {
        for values in (0..203).map(|block| open_block(&batches, block)) {
            let mask = values[MASK].value();
            assert_eq!(values[TOP_BIT].value(), mask >> 60);
            for (index, step) in values[..TOP_BIT].iter().enumerate() {
                let digit = (mask >> (index / STEP_COUNT * CHUNK_BIT_COUNT)) as usize & STEP_COUNT;
                assert_eq!(step.value(), u64::from(digit > index % STEP_COUNT));
            }
            let mut product = if mask % 2 == 0 { Fp::ONE } else { -Fp::ONE };
            for (factor, scores) in FACTOR_SCORES.into_iter().enumerate() {
                let monomials = &values[get_factor_column(factor)..get_factor_column(factor + 1)];
                let masks = &values[SCORE_MASKS..][scores];
                assert_eq!(monomials.len(), [3, 9][masks.len() - 1]);
                for (index, monomial) in (0..).zip(monomials) {
                    let powers = masks[0].pow(index % 3) * masks[masks.len() - 1].pow(index / 3);
                    assert_eq!(*monomial, monomials[0] * powers);
                }
                product *= monomials[0];
            }
            assert_eq!(values[SIGN], product.pow(Fp::MODULUS / 2));
            assert!(
                values[SCORE_MASKS..]
                    .iter()
                    .chain([&values[MASK]])
                    .all(|value| random_values.insert(*value))
            );
            one_counts
                .iter_mut()
                .enumerate()
                .for_each(|(bit, count)| *count += mask >> bit & 1);
        }
    }
    assert!(
        one_counts.iter().all(|count| (430..585).contains(count)),
        "{one_counts:?}"
    );
}

#[test]
fn the_last_opening_is_blinded_by_a_square_and_a_sign_that_nothing_else_uses() {
    let mut factors: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
    for gate in LEVELS
        .iter()
        .flat_map(|level| &level.products)
        .chain(&LEVELS[3].openings)
    {
        let operands = [gate.left, gate.right]
            .map(|column| factors.get(&column).cloned().unwrap_or(vec![column]));
        factors.insert(gate.target, operands.concat());
    }
    let mut opened = factors.remove(&SIGN).unwrap();
    opened.sort_unstable();
    let expected: Vec<usize> = [SIGN]
        .into_iter()
        .chain((0..FACTOR_COUNT).map(get_factor_column))
        .chain([PARITY, BLINDING, BLINDING])
        .collect();
    assert_eq!(opened, expected);
    assert!(
        factors
            .range(..STORED_COLUMN_COUNT)
            .all(|(_, factors)| !factors.contains(&SIGN) && !factors.contains(&BLINDING))
    );
}

#[test]
fn a_zero_square_fails_the_batch() {
    // The first run reads a square from the king's reply. The second subtracts it from a message.
    let run_first_level = |correction: Fp| {
        let mut generators = LocalCommittee::new(1, 1).generators;
        generators
            .iter_mut()
            .for_each(|generator| generator.start_batch(0).unwrap());
        for sender in 0..5 {
            while let Some((recipient, message)) = generators[sender].poll_message() {
                let mut message = message.to_vec();
                if (sender, recipient) == (4, 0) {
                    let word = &mut message.as_chunks_mut().0[2];
                    *word = (Fp::from_random_bytes(*word) + correction).to_word();
                }
                generators[recipient].handle_message(sender, message.into())?;
            }
        }
        Ok(Fp::from_random_bytes(
            generators[0].poll_message().unwrap().1.as_chunks().0[2],
        ))
    };
    let scale = run_first_level(Fp::ZERO).unwrap();
    assert_eq!(
        run_first_level(-(scale * scale).invert().unwrap()),
        Err(GeneratorError::ZeroValue(0))
    );
}

#[test]
fn every_instruction_set_gives_the_same_transcript() {
    let rng = &mut <rand_chacha::ChaCha8Rng as rand::SeedableRng>::seed_from_u64(1);
    let mut builder = CircuitBuilder::new();
    let value = builder.add_input();
    let results =
        Vec::from_iter((0..300).map(|limit| builder.test_nonnegative(&[(-1, value)], limit)));
    let output = builder.sum(&results);
    let circuit = Arc::new(builder.build(&[output]));
    let input_shares = share_inputs(&[Fp::new(100)], rng);
    let get_transcript = |level| {
        LEVEL.set(level);
        let mut committee = LocalCommittee::new(1, 191);
        let mut evaluators = start_evaluators(
            &circuit,
            &input_shares,
            &[(); 2].map(|()| committee.generate_batch()),
            13,
        );
        assert_eq!(
            finish_evaluation(&mut evaluators, [1, 2, 4]),
            Outcome::Valid(vec![Fp::new(200)]),
            "{level:?}"
        );
        evaluators[1].get_openings().to_vec()
    };
    assert_eq!(
        list_levels()
            .into_iter()
            .map(get_transcript)
            .collect::<HashSet<_>>()
            .len(),
        1
    );
}

/// Returns the messages and the shares of one batch under each king.
fn record_batches(points: [u64; 5], reuses_memory: bool) -> (Vec<bytes::Bytes>, Vec<Fp>) {
    const BLOCK_COUNT: usize = 2 * 176 + 3;
    let mut generators =
        LocalCommittee::with_points(1, points.map(Fp::new), BLOCK_COUNT).generators;
    let (mut messages, mut shares) = (Vec::new(), Vec::new());
    for index in 0..5 {
        (generators.iter_mut()).for_each(|generator| generator.start_batch(index).unwrap());
        while let Some((sender, (recipient, message))) =
            (0..5).find_map(|seat| Some((seat, generators[seat].poll_message()?)))
        {
            messages.push(message.clone());
            generators[recipient]
                .handle_message(sender, message)
                .unwrap();
        }
        for generator in &mut generators {
            let (_, mut batch) = generator.poll_batch().unwrap();
            batch.list_tiles().for_each(|tile| shares.extend(&*tile));
            if reuses_memory {
                generator.recycle_batch(batch);
            }
        }
    }
    (messages, shares)
}

/// The rank tests run on the portable gates. The last committee's weights do not suit the fused ones.
#[test]
fn every_instruction_set_and_reused_memory_give_the_same_messages_and_shares() {
    for points in [
        [1, 2, 3, 4, 5],
        [1, 2, 3, 8190, 5],
        [1, 65_541, 3, 4, 6],
        [1, 2, (1 << 20) - 1, 4, 5],
        [1 << 50, 2, 3, 4, 5],
    ] {
        let mut results = run_at_each_level(|| record_batches(points, false));
        results.push(record_batches(points, true));
        assert!(
            results.iter().all(|result| *result == results[0]),
            "points {points:?}"
        );
    }
}

#[test]
fn every_instruction_set_raises_extreme_elements_to_their_powers() {
    let bases = Vec::from_iter(
        (0..61)
            .flat_map(|bit| [1 << bit, (1 << bit) - 1])
            .flat_map(|value| [Fp::new(value), -Fp::new(value)]),
    );
    for bit_count in [1, 2, 59, 60] {
        let expected = Vec::from_iter(bases.iter().map(|base| base.pow((1 << bit_count) - 1)));
        run_at_each_level(|| {
            let mut powers = bases.clone();
            raise_to_mersenne_power(&mut powers, bit_count);
            assert_eq!(powers, expected, "bit_count {bit_count}");
        });
    }
}
