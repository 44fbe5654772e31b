//! Rank tests of the production gates: what a pair of seats sees is independent of the operands.

use std::array;
use std::collections::HashSet;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::BlockBatch;
use super::gates::Seat;
use super::keys::{ALL_SEATS, EpochKeys, Label, SeatSet, SharedRandomness};
use super::message::{Header, parse_message};
use super::ring::{Rings, SEEDED_SEAT_COUNT};
use super::run::{BatchRun, Outbox};
use super::tile::Scratch;
use crate::field::{Fp, Word};
use crate::shamir::{Polynomial, get_member_point};
use crate::testing::rank::{Span, list_pairs, share_hidden_one, subtract_vectors};

const LABEL: Label = Label {
    batch_index: 0,
    index: 0,
};
const COMMITTEES: [[u64; 5]; 3] = [[1, 2, 3, 4, 5], [1, 2, 9, 4, 5], [17, 2, 5, 4, 401]];

/// One value for each set's stream.
type Masks = [Fp; ALL_SEATS];

struct FixedRandomness {
    seat: usize,
    masks: Masks,
}

impl SharedRandomness for FixedRandomness {
    fn fill(&mut self, holders: SeatSet, _: Label, words: &mut [Word]) {
        assert!(
            holders >> self.seat & 1 == 1,
            "a seat reads only its own keys"
        );
        words.fill(self.masks[holders].to_word());
    }
}

#[derive(Clone, Copy)]
struct Case {
    points: [Fp; 5],
    rings: Rings,
    king: usize,
    pair: [usize; 2],
    is_opening: bool,
}

/// Iterates over the rings of every valid set of light seats.
fn list_rings() -> impl Iterator<Item = Rings> {
    (0..=ALL_SEATS).filter_map(|set| Rings::new(array::from_fn(|seat| set >> seat & 1 == 1)))
}

fn list_cases(is_opening: bool) -> impl Iterator<Item = Case> {
    let committees = list_rings().flat_map(|rings| COMMITTEES.map(|points| (points, rings)));
    committees.flat_map(move |(points, rings)| {
        (0..5).flat_map(move |king| {
            list_pairs(5).map(move |pair| Case {
                points: points.map(Fp::new),
                rings,
                king,
                pair,
                is_opening,
            })
        })
    })
}

impl Case {
    fn create_seats(self, masks: Masks) -> [Seat<FixedRandomness>; 5] {
        array::from_fn(|seat| {
            Seat::new(
                seat,
                self.points,
                self.rings,
                1,
                FixedRandomness { seat, masks },
            )
            .unwrap()
        })
    }

    /// Runs one gate, and returns every message that the pair receives and its shares of the result.
    fn get_view(self, operands: [[Fp; 5]; 2], masks: Masks) -> Vec<Fp> {
        let mut seats = self.create_seats(masks);
        let get_operands = |seat: usize| operands.each_ref().map(|shares| &shares[seat..=seat]);
        let (mut shares, mut received) = ([[Fp::ZERO]; 5], [const { Vec::new() }; 5]);
        let contributions: [[Fp; 1]; 4] = array::from_fn(|position| {
            let (seat, mut message) = (self.rings.get_seat(self.king, position), [Fp::ZERO]);
            if self.is_opening {
                seats[seat].contribute_opening(self.king, LABEL, get_operands(seat), &mut message);
            } else {
                seats[seat].contribute_product(
                    self.king,
                    LABEL,
                    get_operands(seat),
                    &mut message,
                    &mut shares[seat],
                );
            }
            received[self.king].push(message[0]);
            message
        });
        seats[self.king].open_product(
            get_operands(self.king),
            &[contributions.iter().map(|[message]| message.value()).sum()],
            &mut shares[self.king],
        );
        if !self.is_opening {
            let mut replies = [[Fp::ZERO]; 2];
            seats[self.king].reshare(
                LABEL,
                &mut shares[self.king],
                replies.each_mut().map(|words| &mut words[..]),
            );
            for (position, [reply]) in (SEEDED_SEAT_COUNT..).zip(replies) {
                received[self.rings.get_seat(self.king, position)].push(reply);
            }
        }
        self.pair
            .iter()
            .flat_map(|seat| received[*seat].iter().chain(&shares[*seat]))
            .copied()
            .collect()
    }

    /// Returns whether the view is independent of the operands, apart from an opened product, if the
    /// streams of the sets that `is_removed` selects are constant.
    fn is_private(self, is_removed: impl Fn(SeatSet) -> bool) -> bool {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut draw = || Fp::random(&mut rng);
        let masks: Masks = array::from_fn(|_| draw());
        let polynomials = [(); 2].map(|()| Polynomial([draw(), draw(), draw()]));
        let operands =
            polynomials.map(|polynomial| self.points.map(|point| polynomial.evaluate(point)));
        let view = self.get_view(operands, masks);

        let is_hidden =
            |set: &SeatSet| self.pair.iter().all(|seat| set >> seat & 1 == 0) && !is_removed(*set);
        let get_column = |set: SeatSet| {
            let mut masks = masks;
            masks[set] += Fp::ONE;
            subtract_vectors(&self.get_view(operands, masks), &view)
        };
        let span: Span = (0..ALL_SEATS).filter(is_hidden).map(get_column).collect();

        let hidden_one = share_hidden_one(self.points, self.pair.map(|seat| self.points[seat]));
        let secrets = polynomials.map(|polynomial| polynomial.get_secret());
        (0..4).all(|_| {
            let left = draw();
            let right = if self.is_opening {
                secrets[0] * secrets[1] * left.invert().unwrap()
            } else {
                draw()
            };
            let changes = [left - secrets[0], right - secrets[1]];
            let other_operands = array::from_fn(|side| {
                array::from_fn(|seat| operands[side][seat] + changes[side] * hidden_one[seat])
            });
            // Drawing the hidden masks again also checks that the view is affine in them.
            let other_masks =
                array::from_fn(|set| if is_hidden(&set) { draw() } else { masks[set] });
            span.contains(&subtract_vectors(
                &self.get_view(other_operands, other_masks),
                &view,
            ))
        })
    }
}

#[test]
fn no_pair_learns_more_than_an_opened_product() {
    for case in list_cases(false).chain(list_cases(true)) {
        assert!(
            case.is_private(|_| false),
            "king {}, pair {:?}",
            case.king,
            case.pair
        );
    }
}

#[test]
fn removing_any_stream_of_a_degree_reduction_leaks() {
    let ring = [0b00110, 0b01100, 0b11000, 0b10010];
    let random_sharing = [0b11100, 0b11010, 0b10110, 0b01110];
    let resharing = [0b00011, 0b00101];
    for removed in ring.into_iter().chain(random_sharing).chain(resharing) {
        let mut cases = list_cases(false).filter(|case| case.king == 0);
        assert!(
            cases.any(|case| !case.is_private(|set| set == removed)),
            "set {removed:05b}"
        );
    }
}

#[test]
fn removing_the_ring_streams_of_an_opening_leaks() {
    for case in list_cases(true).filter(|case| case.pair.contains(&case.king)) {
        assert!(!case.is_private(|set| set.count_ones() == 2));
    }
}

#[test]
fn a_random_sharing_depends_on_a_key_that_the_pair_lacks() {
    for case in list_cases(false).filter(|case| case.king == 0) {
        let mut masks = [Fp::ZERO; ALL_SEATS];
        masks[ALL_SEATS ^ 1 << case.pair[0] ^ 1 << case.pair[1]] = Fp::ONE;
        let shares = case.create_seats(masks).map(|mut seat| {
            let mut share = [Fp::ZERO];
            seat.share_random(LABEL, &mut share);
            share[0]
        });
        let hidden_one = share_hidden_one(case.points, case.pair.map(|seat| case.points[seat]));
        assert!(Span::from_iter([shares.to_vec()]).contains(&hidden_one));
    }
}

/// Real keys, and every part of their streams that was read.
struct RecordingRandomness(EpochKeys, HashSet<Word>);

impl SharedRandomness for RecordingRandomness {
    fn fill(&mut self, holders: SeatSet, label: Label, words: &mut [Word]) {
        self.0.fill(holders, label, words);
        assert!(
            words.iter().all(|word| self.1.insert(*word)),
            "set {holders:05b} reuses {label:?}"
        );
    }
}

#[test]
fn no_seat_reads_a_pseudorandom_word_twice() {
    let word_counts = count_words_read(Rings::new([false; 5]).unwrap(), 5);
    assert!(word_counts.iter().all(|&count| count > 8 * 5 * 1000));
    let totals =
        Vec::<usize>::from_iter(list_rings().map(|rings| count_words_read(rings, 5).iter().sum()));
    assert_eq!(totals, [word_counts.iter().sum::<usize>(); 16]);
    // Two tiles.
    count_words_read(Rings::new([false; 5]).unwrap(), 177);
}

/// Returns how many pseudorandom words each seat reads in eight batches. Panics if it reads one twice.
fn count_words_read(rings: Rings, block_count: usize) -> [usize; 5] {
    let (mut rng, mut dealt_keys) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
    let mut seats: [_; 5] = array::from_fn(|seat| {
        let mut keys = EpochKeys::deal(seat, &mut rng, |recipient, keys| {
            dealt_keys.push((seat, recipient, keys.to_vec()))
        });
        for (dealer, _, payload) in dealt_keys
            .iter()
            .filter(|(_, recipient, _)| *recipient == seat)
        {
            keys.insert(*dealer, payload);
        }
        Seat::new(
            seat,
            array::from_fn(get_member_point),
            rings,
            block_count,
            RecordingRandomness(keys, HashSet::new()),
        )
        .unwrap()
    });
    for batch_index in (0..6).chain([1 << 32, 1 << 63]) {
        let mut runs = [(); 5].map(|()| {
            let mut run = BatchRun::new(batch_index);
            run.batch = Some(BlockBatch::new(block_count));
            Some(run)
        });
        while runs.iter().any(Option::is_some) {
            for (sender, seat) in seats.iter_mut().enumerate() {
                let mut outbox = Outbox::new();
                runs[sender].take_if(|run| {
                    run.compute_levels(seat, &mut Scratch::new(), &mut outbox)
                        .unwrap()
                        .is_some()
                });
                for (recipient, message) in outbox {
                    let (Header::Level { level, .. }, payload) =
                        parse_message(sender, &message).unwrap()
                    else {
                        panic!("a batch sends no keys");
                    };
                    runs[recipient]
                        .as_mut()
                        .unwrap()
                        .receive(level, sender, payload);
                }
            }
        }
    }
    seats.map(|seat| seat.randomness.1.len())
}
