//! The generator under reordering, duplication and malformed messages.

use std::sync::Arc;

use bulwark_mpc::Outcome;
use bulwark_mpc::circuit::CircuitBuilder;
use bulwark_mpc::field::Fp;
use bulwark_mpc::preprocessing::{
    Generator, GeneratorConfig, GeneratorError, MAX_BATCH_BLOCK_COUNT, MAX_BATCHES_IN_FLIGHT,
};
use bulwark_mpc::testing::{LocalCommittee, finish_evaluation, share_inputs, start_evaluators};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Returns each queued message with its sender and recipient.
fn take_messages(generators: &mut [Generator; 5]) -> Vec<(usize, usize, Bytes)> {
    let mut messages = Vec::new();
    for (sender, generator) in generators.iter_mut().enumerate() {
        messages.extend(
            std::iter::from_fn(|| generator.poll_message())
                .map(|(recipient, message)| (sender, recipient, message)),
        );
    }
    messages
}

/// Returns an epoch whose keys are dealt, and seat 1's first message to the king of batch 0.
fn start_epoch(batch_block_count: usize) -> ([Generator; 5], Vec<u8>) {
    let mut generators = LocalCommittee::new(1, batch_block_count).generators;
    for (sender, recipient, message) in take_messages(&mut generators) {
        assert_eq!(
            generators[recipient].handle_message(sender, message),
            Ok(())
        );
    }
    assert_eq!(generators[1].start_batch(0), Ok(()));
    let message = take_messages(&mut generators).remove(0).2.into();
    (generators, message)
}

#[test]
fn reordered_duplicated_and_early_messages_give_each_batch_once() {
    const INDEXES: [u64; 6] = [0, 1, 2, 13, 14, u64::MAX];
    let mut builder = CircuitBuilder::new();
    let input = builder.add_input();
    let outputs: Vec<_> = (0..17)
        .map(|bound| builder.test_nonnegative(&[(1, input)], -bound))
        .collect();
    let circuit = Arc::new(builder.build(&outputs));
    for seed in 0..50 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut generators = LocalCommittee::new(seed, 3).generators;
        let (mut messages, mut started_counts) = (take_messages(&mut generators), [0; 5]);
        while !messages.is_empty() || started_counts != [INDEXES.len(); 5] {
            let seat = rng.random_range(0..5);
            if let Some(index) = INDEXES
                .get(started_counts[seat])
                .filter(|_| rng.random_bool(0.3))
            {
                generators[seat].start_batch(*index).unwrap();
                started_counts[seat] += 1;
            } else if !messages.is_empty() {
                let index = rng.random_range(0..messages.len());
                let (sender, recipient, message) = if rng.random_bool(0.3) {
                    messages[index].clone()
                } else {
                    messages.swap_remove(index)
                };
                generators[recipient]
                    .handle_message(sender, message)
                    .unwrap();
            }
            messages.extend(take_messages(&mut generators));
        }
        let seat_batches = generators.map(|mut generator| {
            let mut batches: Vec<_> = std::iter::from_fn(|| generator.poll_batch())
                .map(|(index, batch)| (index, Arc::new(batch)))
                .collect();
            batches.sort_by_key(|(index, _)| *index);
            assert!(batches.iter().map(|(index, _)| index).eq(&INDEXES));
            batches
        });
        let batches: Vec<_> = (0..INDEXES.len())
            .map(|index| {
                seat_batches
                    .each_ref()
                    .map(|batches| Arc::clone(&batches[index].1))
            })
            .collect();
        let mut evaluators = start_evaluators(
            &circuit,
            &share_inputs(&[Fp::new(8)], &mut rng),
            &batches,
            0,
        );
        let expected = (0..17).map(|bound| Fp::new((bound <= 8).into())).collect();
        assert_eq!(
            finish_evaluation(&mut evaluators, [0, 2, 3]),
            Outcome::Valid(expected)
        );
    }
}

#[test]
fn malformed_messages_name_their_fault() {
    let (mut generators, message) = start_epoch(2);
    let mut deliver = |sender: usize, recipient: usize, change: fn(&mut Vec<u8>)| {
        let mut message = message.clone();
        change(&mut message);
        generators[recipient].handle_message(sender, message.into())
    };
    let build_error = |field| Err(GeneratorError::Message { seat: 1, field });
    assert_eq!(
        deliver(1, 0, |message| message.truncate(15)),
        build_error("length")
    );
    assert_eq!(
        deliver(1, 0, |message| message.push(0)),
        build_error("length")
    );
    assert_eq!(
        deliver(1, 0, |message| message[0] = 1),
        build_error("version")
    );
    assert_eq!(
        deliver(1, 0, |message| message[1] = 4),
        build_error("level")
    );
    assert_eq!(
        deliver(1, 0, |message| message[1] = 255),
        build_error("sender")
    );
    assert_eq!(deliver(1, 2, |_| ()), build_error("sender"));
    assert_eq!(deliver(0, 0, |_| ()), Err(GeneratorError::Seat(0)));
    assert_eq!(deliver(5, 0, |_| ()), Err(GeneratorError::Seat(5)));
    assert_eq!(deliver(1, 0, |_| ()), Ok(()));
}

#[test]
fn corrupted_messages_never_panic() {
    let mut error_count = 0;
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut generators = LocalCommittee::new(seed, 1).generators;
        generators
            .iter_mut()
            .for_each(|generator| generator.start_batch(seed).unwrap());
        let mut messages = take_messages(&mut generators);
        while let Some((sender, recipient, message)) = messages.pop() {
            let mut corrupted = message.to_vec();
            let index = rng.random_range(0..24);
            corrupted[index] = if rng.random() {
                rng.random_range(0..5)
            } else {
                rng.random()
            };
            error_count += usize::from(
                generators[rng.random_range(0..5)]
                    .handle_message(sender, corrupted.into())
                    .is_err(),
            );
            error_count += usize::from(
                generators[recipient]
                    .handle_message(sender, message)
                    .is_err(),
            );
            messages.extend(take_messages(&mut generators));
        }
    }
    assert!(error_count > 300);
}

#[test]
fn buffering_and_batches_in_flight_are_bounded() {
    let (mut generators, mut message) = start_epoch(1);
    for count in 0..=MAX_BATCHES_IN_FLIGHT {
        let expected = if count < MAX_BATCHES_IN_FLIGHT {
            Ok(())
        } else {
            Err(GeneratorError::TooManyBatches)
        };
        message[8..16].copy_from_slice(&(5 * count as u64).to_le_bytes());
        assert_eq!(
            generators[0].handle_message(1, message.clone().into()),
            expected
        );
        assert_eq!(generators[2].start_batch(count as u64), expected);
    }
}

#[test]
fn a_batch_index_is_never_started_twice() {
    let (mut generators, _) = start_epoch(1);
    generators[1].start_batch(7).unwrap();
    for index in [0, 6, 7] {
        assert_eq!(
            generators[1].start_batch(index),
            Err(GeneratorError::BatchOrder {
                index,
                last_index: 7
            })
        );
    }
}

#[test]
fn the_largest_message_is_below_4_mib() {
    assert!(start_epoch(MAX_BATCH_BLOCK_COUNT).1.len() < 4 << 20);
}

#[test]
fn bad_configurations_are_refused() {
    let get_error = |seat, points: [u64; 5], batch_block_count| {
        let config = GeneratorConfig {
            seat,
            points: points.map(Fp::new),
            is_light: points.map(|point| point > 5),
            batch_block_count,
        };
        Generator::new(config, &mut ChaCha8Rng::seed_from_u64(1)).unwrap_err()
    };
    assert_eq!(get_error(5, [1, 2, 3, 4, 5], 1), GeneratorError::Seat(5));
    assert_eq!(get_error(0, [1, 2, 3, 5, 5], 1), GeneratorError::Points);
    assert_eq!(get_error(0, [1, 2, 3, 4, 0], 1), GeneratorError::Points);
    assert_eq!(get_error(0, [1, 2, 6, 7, 8], 1), GeneratorError::LightSeats);
    for count in [0, MAX_BATCH_BLOCK_COUNT + 1] {
        assert_eq!(
            get_error(0, [1, 2, 3, 4, 5], count),
            GeneratorError::BatchBlockCount(count)
        );
    }
}

#[test]
fn light_seat_has_about_half_of_the_traffic() {
    let count_bytes_of_seat_2 = |points: [u64; 5]| {
        let mut generators = LocalCommittee::with_points(1, points.map(Fp::new), 176).generators;
        for generator in &mut generators {
            (0..20).for_each(|index| generator.start_batch(index).unwrap());
        }
        let mut byte_count = 0;
        while let messages = take_messages(&mut generators)
            && !messages.is_empty()
        {
            for (sender, recipient, message) in messages {
                byte_count += message.len() * usize::from(sender == 2 || recipient == 2);
                generators[recipient]
                    .handle_message(sender, message)
                    .unwrap();
            }
        }
        assert_eq!(
            std::iter::from_fn(|| generators[2].poll_batch()).count(),
            20
        );
        byte_count
    };
    let percent =
        100 * count_bytes_of_seat_2([1, 2, 9, 4, 5]) / count_bytes_of_seat_2([1, 2, 3, 4, 5]);
    assert_eq!(percent, 50);
}
