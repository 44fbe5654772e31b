//! Linear algebra for the privacy tests.
//!
//! A view that is affine in uniform masks is uniform on a coset of the span of the masks' columns.
//! It is independent of a secret exactly if changing the secret moves the view within that span.

use crate::field::Fp;
use crate::seeded_sharing::{SEED_COUNT, list_seed_indexes};

/// A subspace, as a basis in echelon form with each vector's pivot index.
#[derive(Default)]
pub struct Span(Vec<(usize, Vec<Fp>)>);

impl Span {
    /// Returns whether `vector` is in the subspace.
    pub fn contains(&self, vector: &[Fp]) -> bool {
        self.reduce(vector.to_vec())
            .iter()
            .all(|entry| *entry == Fp::ZERO)
    }

    fn reduce(&self, mut vector: Vec<Fp>) -> Vec<Fp> {
        for (pivot, basis) in &self.0 {
            let scale = vector[*pivot];
            if scale != Fp::ZERO {
                vector
                    .iter_mut()
                    .zip(basis)
                    .for_each(|(entry, basis)| *entry -= scale * *basis);
            }
        }
        vector
    }
}

impl FromIterator<Vec<Fp>> for Span {
    fn from_iter<I: IntoIterator<Item = Vec<Fp>>>(vectors: I) -> Self {
        let mut span = Self::default();
        for vector in vectors {
            let vector = span.reduce(vector);
            if let Some((pivot, scale)) = vector
                .iter()
                .enumerate()
                .find_map(|(index, entry)| Some((index, entry.invert()?)))
            {
                span.0.push((
                    pivot,
                    vector.into_iter().map(|entry| entry * scale).collect(),
                ));
            }
        }
        span
    }
}

/// Returns the steps of `view` at which the change to `secret_view` is not spanned by masks that no earlier
/// step depends on. Each of `masked_views` is the view after a change of one mask.
pub fn find_unmasked_steps(
    view: &[Vec<Fp>],
    masked_views: &[Vec<Vec<Fp>>],
    secret_view: &[Vec<Fp>],
) -> Vec<usize> {
    let is_unmasked = |&step: &usize| {
        let fresh_columns = (masked_views.iter())
            .filter(|other| other[..step] == view[..step])
            .map(|other| subtract_vectors(&other[step], &view[step]));
        !Span::from_iter(fresh_columns).contains(&subtract_vectors(&secret_view[step], &view[step]))
    };
    (0..view.len()).filter(is_unmasked).collect()
}

/// Returns the index of the only seed that the members of `pair` lack.
pub fn find_hidden_seed(pair: [usize; 2]) -> usize {
    let known_indexes = pair.map(list_seed_indexes).concat();
    (0..SEED_COUNT)
        .find(|index| !known_indexes.contains(index))
        .expect("the other three members have a seed")
}

/// Returns `left - right`.
pub fn subtract_vectors(left: &[Fp], right: &[Fp]) -> Vec<Fp> {
    assert_eq!(left.len(), right.len());
    left.iter()
        .zip(right)
        .map(|(left, right)| *left - *right)
        .collect()
}

/// Returns the sharing of 1 that is zero at both points of `pair`. Adding a multiple of it changes a
/// secret without changing that pair's shares.
pub fn share_hidden_one(points: [Fp; 5], pair: [Fp; 2]) -> [Fp; 5] {
    let scale = (pair[0] * pair[1])
        .invert()
        .expect("the points are not zero");
    points.map(|point| (point - pair[0]) * (point - pair[1]) * scale)
}

/// Returns every pair of indexes below `count`.
pub fn list_pairs(count: usize) -> impl Iterator<Item = [usize; 2]> {
    (0..count).flat_map(|second| (0..second).map(move |first| [first, second]))
}
