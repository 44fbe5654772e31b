//! The field and Shamir sharing against 128-bit integer arithmetic.

use bulwark_mpc::field::{DecodeError, Fp, decode_elements, encode_elements};
use bulwark_mpc::shamir::{self, Polynomial, ShamirError};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const P: u64 = Fp::MODULUS;

fn generate_element() -> impl Strategy<Value = Fp> {
    prop_oneof![
        0..4u64,
        P - 4..P,
        (0..61u32, 0..2u64).prop_map(|(bit, less)| (1 << bit) - less),
        0..P
    ]
    .prop_map(Fp::new)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, cases: 1000, ..Default::default() })]

    #[test]
    fn operations_match_integer_arithmetic(left in generate_element(), right in generate_element(), integer: u64) {
        let (a, b, p) = (u128::from(left.value()), u128::from(right.value()), u128::from(P));
        prop_assert_eq!(u128::from((left + right).value()), (a + b) % p);
        prop_assert_eq!(u128::from((left - right).value()), (a + p - b) % p);
        prop_assert_eq!(u128::from((left * right).value()), a * b % p);
        prop_assert_eq!(u128::from((-left).value()), (p - a) % p);
        prop_assert_eq!(left.invert().map(|inverse| inverse * left), (a != 0).then_some(Fp::ONE));
        prop_assert_eq!(Fp::new(integer).value(), integer % P);
        prop_assert_eq!(Fp::from_signed(integer as i64).value() as i64, (integer as i64).rem_euclid(P as i64));
    }

    #[test]
    fn any_three_members_in_any_order_reconstruct(
        coefficients in prop::array::uniform3(generate_element()),
        order in Just([0, 1, 2, 3, 4]).prop_shuffle(),
        length in 0..40usize,
    ) {
        let shares = shamir::share(coefficients[0], [coefficients[1], coefficients[2]]);
        let members = [order[0], order[1], order[2]];
        prop_assert_eq!(Polynomial::interpolate(members.map(|member| (member, shares[member]))), Ok(Polynomial(coefficients)));
        let vectors = shares.map(|share| vec![share; length]);
        let secrets = shamir::reconstruct(members.map(|member| (member, &vectors[member][..])));
        prop_assert_eq!(secrets, Ok(vec![coefficients[0]; length]));
    }

    #[test]
    fn encoding_round_trips(elements in prop::collection::vec(generate_element(), 0..40)) {
        prop_assert_eq!(decode_elements(&encode_elements(&elements)), Ok(elements));
    }
}

#[test]
fn unreduced_and_truncated_encodings_are_refused() {
    assert_eq!(decode_elements(&[0; 9]), Err(DecodeError::Length(9)));
    for index in [0, 31, 40] {
        let mut elements = [Fp::ZERO; 41];
        elements[index] = -Fp::ONE;
        let encoding = encode_elements(&elements);
        assert_eq!(encoding.len(), 313);
        // The lowest bit of the element makes it `p`, and the last three bits are padding.
        for bit in [61 * index, 61 * 41, 8 * 313 - 1] {
            let mut bytes = encoding.to_vec();
            bytes[bit / 8] |= 1 << (bit % 8);
            assert_eq!(decode_elements(&bytes), Err(DecodeError::NotCanonical));
        }
    }
    for integer in [P, P + 1, u64::MAX] {
        assert!(postcard::from_bytes::<Fp>(&postcard::to_stdvec(&integer).unwrap()).is_err());
    }
    assert_eq!(
        postcard::from_bytes::<Fp>(&postcard::to_stdvec(&(P - 1)).unwrap()),
        Ok(-Fp::ONE)
    );
}

#[test]
fn bad_members_and_lengths_are_refused() {
    for members in [[0, 0, 1], [1, 2, 1], [0, 1, 5], [usize::MAX, 1, 2]] {
        assert_eq!(
            Polynomial::interpolate(members.map(|member| (member, Fp::ONE))),
            Err(ShamirError::Members(members))
        );
    }
    let result = shamir::reconstruct([(0, &[Fp::ONE]), (1, &[]), (2, &[Fp::ONE])]);
    assert_eq!(result, Err(ShamirError::Lengths([1, 0, 1])));
}

#[test]
fn debug_output_hides_the_value() {
    assert!(!format!("{:?}", Polynomial([Fp::new(123_456); 3])).contains("123"));
}

#[test]
fn encoding_has_the_elements_bits_in_order_under_every_instruction_set() {
    let rng = &mut <rand_chacha::ChaCha8Rng as rand::SeedableRng>::seed_from_u64(1);
    bulwark_mpc::testing::run_at_each_level(|| {
        for count in 0..35 {
            let elements = Vec::from_iter((0..count).map(|_| Fp::random(rng)));
            let mut expected = vec![0; (61 * elements.len()).div_ceil(8)];
            for bit in 0..61 * count {
                expected[bit / 8] |=
                    ((elements[bit / 61].value() >> (bit % 61)) as u8 & 1) << (bit % 8);
            }
            assert_eq!(encode_elements(&elements), expected);
            assert_eq!(decode_elements(&expected), Ok(elements));
            for index in 0..count {
                let mut bytes = expected.clone();
                (61 * index..61 * (index + 1)).for_each(|bit| bytes[bit / 8] |= 1 << (bit % 8));
                assert_eq!(decode_elements(&bytes), Err(DecodeError::NotCanonical));
            }
        }
    });
}
