//! What two operators see of a batch. `bulwark_mpc` has the rank test of the range proof.

use std::collections::{BTreeMap, HashSet};

use bulwark_mpc::{
    field::{Fp, decode_elements, encode_elements},
    shamir::get_member_point,
    testing::{
        block_masks::{BlockChange, change_blocks, draw_block_change, list_block_masks},
        rank::{find_hidden_seed, find_unmasked_steps, list_pairs, subtract_vectors},
    },
};
use bulwark_sealing::{RoundShares, Sealer};

use super::*;

/// By member, row and round.
type ShareTable = BTreeMap<(u8, u8, u8), Vec<Fp>>;

/// A finished evaluation at all five members.
struct Transcript {
    shares: ShareTable,
    proof_values: Vec<(u16, [Fp; 2])>,
}

impl Transcript {
    fn record_run(fixture: &mut Fixture) -> Self {
        let mut run = fixture.evaluate_lease(FIRST_PLAN);
        run.start_plan(0b11001, fixture.lease.rows);
        run.deliver_all();
        let mut transcript = Self {
            shares: ShareTable::new(),
            proof_values: Vec::new(),
        };
        for (sender, _, message) in run.messages {
            transcript.proof_values.extend(message.proof_values);
            for RoundShares {
                row_index,
                round,
                shares,
            } in message.rounds
            {
                transcript.shares.insert(
                    (sender, row_index, round),
                    decode_elements(&shares).unwrap(),
                );
            }
        }
        transcript
    }

    /// Returns all members' shares of each round with `blocks` and the fixture's present seeds, if every
    /// member opens the values of this transcript.
    fn replay_rounds(
        &self,
        fixture: &mut Fixture,
        blocks: &[Arc<BlockBatch>; GROUP_SIZE],
    ) -> Vec<Vec<Fp>> {
        let (lease, mut view) = (
            Arc::new(fixture.lease.clone()),
            BTreeMap::<u8, Vec<Fp>>::new(),
        );
        for ((index, member), blocks) in (0..).zip(&mut fixture.members).zip(blocks) {
            let peers = [1, 2].map(|offset| (index + offset) % GROUP_SIZE as u8);
            let mut evaluation = member.start_evaluation(&lease, vec![blocks.clone()]);
            member.read_inputs(&mut evaluation, &fixture.inputs);
            evaluation.admit_rows(lease.rows);
            evaluation.start_plan(1 << index | 1 << peers[0] | 1 << peers[1], lease.rows);
            let proof_values = self.proof_values.clone();
            evaluation.handle_message(
                peers[0],
                RoundMessage {
                    proof_values,
                    ..RoundMessage::default()
                },
            );
            let scale = get_member_point(index.into()).invert().unwrap();
            while let Some((_, message)) = evaluation.poll_messages().pop() {
                for RoundShares {
                    row_index,
                    round,
                    shares,
                } in message.rounds
                {
                    let shares = decode_elements(&shares).unwrap();
                    let changes =
                        subtract_vectors(&shares, &self.shares[&(index, row_index, round)]);
                    view.entry(round).or_default().extend(shares);
                    // The peers' shares change along a line through zero, so the secrets stay the same.
                    for peer in peers {
                        let slope = get_member_point(peer.into()) * scale;
                        let shares = self.shares[&(peer, row_index, round)].iter().zip(&changes);
                        let shares = encode_elements(&Vec::from_iter(
                            shares.map(|(share, change)| *share + *change * slope),
                        ));
                        let rounds = vec![RoundShares {
                            row_index,
                            round,
                            shares,
                        }];
                        evaluation.handle_message(
                            peer,
                            RoundMessage {
                                rounds,
                                ..RoundMessage::default()
                            },
                        );
                    }
                }
            }
        }
        view.into_values().collect()
    }
}

/// The rank test of the production evaluation, for two rows with common inputs. With the inputs' bytes and the
/// openings fixed, each share is affine in the blocks and in the stream of the seed that a pair lacks, which
/// determines the digits, the flags and the proofs' errors. Both rows are invalid, so the test also shows that
/// the two validities reveal nothing else, alone or together.
#[test]
fn fresh_masks_of_each_round_span_the_effect_of_all_secrets_of_two_rows() {
    for pair in list_pairs(GROUP_SIZE) {
        let fixture = &mut Fixture::with_checks(2, true, |checks| {
            for check in checks {
                (check.positions, check.is_consortium_wide) =
                    (vec![(CONTRIBUTOR, [u64::MAX; 3])], false);
            }
        });
        let transcript = Transcript::record_run(fixture);
        let block_count = 2 * POLICY.count_blocks() as usize;
        let replay_rounds = |fixture: &mut Fixture, change: &BlockChange| {
            transcript.replay_rounds(fixture, &change_blocks(&BLOCKS, block_count, change, pair))
        };
        let view = replay_rounds(fixture, &BlockChange::new());
        assert_eq!(
            get_opening_kind(view.len() as u8 - 1),
            OpeningKind::Validity
        );
        let masks = list_block_masks(&BLOCKS, block_count);
        let masked_views = Vec::from_iter(
            masks
                .iter()
                .map(|(_, change)| replay_rounds(fixture, change)),
        );

        for member in &mut fixture.members {
            member.change_master_seeds(find_hidden_seed(pair));
        }
        let change = draw_block_change(block_count, &mut fixture.rng);
        let secret_view = replay_rounds(fixture, &change);
        assert_eq!(
            find_unmasked_steps(&view, &masked_views, &secret_view),
            [0; 0],
            "pair {pair:?}"
        );

        // The first row's masks do not hide the second row's inputs.
        let secret_view = replay_rounds(fixture, &BlockChange::new());
        assert!(
            find_unmasked_steps(&view, &masked_views[..masks.len() / 2], &secret_view).contains(&0)
        );
    }
}

#[test]
fn another_lease_or_plan_opens_the_same_masked_digits() {
    let mut fixture = Fixture::new(2, true);
    let mut sent_shares = BTreeMap::new();
    let mut message_count = 0;
    for plan in [FIRST_PLAN, 0b01110, 0b11001] {
        fixture.lease.challenge.0 = fixture.rng.random();
        fixture.lease.token.0 += 1;
        for (sender, _, message) in fixture.evaluate_lease(plan).messages {
            for (index, shares) in message.masked_digits {
                assert_eq!(
                    *sent_shares.entry((sender, index)).or_insert(shares.clone()),
                    shares
                );
                message_count += 1;
            }
        }
    }
    // Two members of each plan send their shares to the third.
    assert_eq!(message_count, 3 * 2 * fixture.inputs.len());
    assert!(sent_shares.len() < message_count);
}

/// Each input is from a new sealer, as after a restore or from another agent of the bank.
#[test]
fn inputs_for_one_header_have_one_length_and_repeat_no_correction() {
    for has_table in [true, false] {
        let mut fixture = Fixture::new(2, has_table);
        let (mut lengths, mut words) = (HashSet::new(), HashSet::new());
        for position in [
            Some([0; 3]),
            Some([0; 3]),
            Some([5; 3]),
            Some([u64::MAX; 3]),
            None,
        ] {
            let sealer = Sealer::new(CONTRIBUTOR, fixture.get_secret(CONTRIBUTOR));
            fixture.cluster.sealers.insert(CONTRIBUTOR, sealer);
            let input = fixture.seal_positions(&[position; 2]);
            let bytes = &input.get_input().0;
            lengths.insert(bytes.len());
            let length = bulwark_mpc::batch_proof::get_digits_length(2) + HashedInput::TAIL_LENGTH;
            let mut corrections = bytes[bytes.len() - length..].windows(8);
            assert!(
                corrections.all(|word| words.insert(word.to_vec())),
                "a correction repeats"
            );
        }
        assert_eq!(lengths.len(), 1);
    }
}

#[test]
fn every_sealing_of_a_row_has_another_mask_and_the_same_commitment() {
    let mut fixture = Fixture::with_checks(2, true, |checks| checks[1] = checks[0].clone());
    let (mut outcomes, mut commitments) = (HashSet::new(), HashSet::new());
    for _ in 0..2 {
        let Fixture {
            cluster,
            checks,
            rng,
            ..
        } = &mut fixture;
        (fixture.lease, fixture.inputs) =
            cluster.seal_batch(GROUP, &POLICY, checks, EpochId::default(), 0, rng);
        let run = fixture.evaluate_lease(FIRST_PLAN);
        for index in 0..2 {
            fixture.assert_verdict(&run, 0, index);
            outcomes.insert(format!("{:?}", run.list_states(index)[0]));
            commitments.insert(fixture.lease.applications[index].commitment);
        }
    }
    assert_eq!((outcomes.len(), commitments.len()), (4, 1));
}
