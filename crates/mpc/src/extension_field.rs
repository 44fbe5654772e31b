//! The field of order `p^2`, as `Fp[i]` with `i^2 = -1`. It makes hashed challenges 122 bits long.

use std::ops::{Add, Mul, Sub};

use crate::field::{ELEMENT_LENGTH, Fp, sum_products};

/// The element `self.0[0] + self.0[1] * i`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Fp2(pub [Fp; 2]);

impl zeroize::DefaultIsZeroes for Fp2 {}

impl Fp2 {
    pub const ZERO: Self = Self([Fp::ZERO; 2]);
    /// Maps the first 16 bytes of `hash` to an element.
    pub fn from_hash(hash: &blake3::Hash) -> Self {
        let (words, _) = hash.as_bytes().as_chunks::<ELEMENT_LENGTH>();
        Self([words[0], words[1]].map(Fp::from_random_bytes))
    }

    /// Multiplies from 32-bit limbs. Unlike `*`, this vectorizes.
    #[inline(always)]
    pub fn multiply_limbs(self, other: Self) -> Self {
        let ([a, b], [c, d]) = (self.0, other.0);
        let (a, b, c, negated_d, d) = (a.value(), b.value(), c.value(), (-d).value(), d.value());
        Self([
            Fp::new(sum_products([(a, c), (b, negated_d)])),
            Fp::new(sum_products([(a, d), (b, c)])),
        ])
    }

    /// Iterates over the elements that consecutive pairs of `coordinates` form.
    pub fn read_all(
        coordinates: &[Fp],
    ) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator {
        coordinates.as_chunks().0.iter().copied().map(Self)
    }
}

impl Add for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self([self.0[0] + other.0[0], self.0[1] + other.0[1]])
    }
}

impl Add<Fp> for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Fp) -> Self {
        Self([self.0[0] + other, self.0[1]])
    }
}

impl Sub for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self([self.0[0] - other.0[0], self.0[1] - other.0[1]])
    }
}

impl Mul for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let ([a, b], [c, d]) = (self.0, other.0);
        Self([
            Fp::from_wide(a.multiply_wide(c) + b.multiply_wide(-d)),
            Fp::from_wide(a.multiply_wide(d) + b.multiply_wide(c)),
        ])
    }
}

impl Mul<Fp> for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Fp) -> Self {
        Self([self.0[0] * other, self.0[1] * other])
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn product_matches_the_definition() {
        // -1 is a non-square, so the ring is a field.
        assert_eq!((-Fp::ONE).pow(Fp::MODULUS / 2), -Fp::ONE);
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let values = [Fp::ZERO, Fp::ONE, -Fp::ONE, Fp::random(rng)];
        for index in 0..256 {
            let [a, b, c, d] = [0, 2, 4, 6].map(|shift| values[index >> shift & 3]);
            let expected = Fp2([a * c - b * d, a * d + b * c]);
            assert_eq!(Fp2([a, b]) * Fp2([c, d]), expected);
            assert_eq!(Fp2([a, b]).multiply_limbs(Fp2([c, d])), expected);
        }
    }
}
