//! The wire encoding of elements: one little-endian integer with 61 bits for each, the first being the lowest.
//!
//! Eight elements fill 61 bytes, so each such *group* is a few shifts of one vector.

use bytes::Bytes;
use fearless_simd::{Simd, SimdBase, dispatch, u64x8};

use super::{DecodeError, ELEMENT_BIT_COUNT, ELEMENT_LENGTH, Fp, P};
use crate::simd::get_level;

const GROUP_LENGTH: usize = 8;
const GROUP_BYTE_COUNT: usize = ELEMENT_BIT_COUNT;
/// A group's bytes, and the first three of the next group.
type Window = [u8; GROUP_LENGTH * ELEMENT_LENGTH];

/// Returns the length of the encoding of `element_count` elements.
pub const fn count_encoded_bytes(element_count: usize) -> usize {
    (element_count * ELEMENT_BIT_COUNT).div_ceil(8)
}

/// Encodes `elements`.
pub fn encode_elements(elements: &[Fp]) -> Bytes {
    let length = count_encoded_bytes(elements.len());
    let mut bytes = vec![0; length + size_of::<Window>()];
    dispatch!(get_level(), simd => encode_groups(simd, elements, &mut bytes));
    bytes.truncate(length);
    bytes.into()
}

/// Decodes the output of [`encode_elements`], and refuses all other bytes.
pub fn decode_elements(bytes: &[u8]) -> Result<Vec<Fp>, DecodeError> {
    let element_count = 8 * bytes.len() / ELEMENT_BIT_COUNT;
    if count_encoded_bytes(element_count) != bytes.len() {
        return Err(DecodeError::Length(bytes.len()));
    }
    let mut elements = vec![Fp::ZERO; element_count.next_multiple_of(GROUP_LENGTH)];
    let is_reduced = dispatch!(get_level(), simd => decode_groups(simd, bytes, &mut elements));
    let has_zero_padding = elements.drain(element_count..).all(|rest| rest == Fp::ZERO);
    (is_reduced && has_zero_padding)
        .then_some(elements)
        .ok_or(DecodeError::NotCanonical)
}

/// Returns `values`, which are at most `N`, followed by zeros.
#[inline(always)]
fn pad_values<T: Copy + Default, const N: usize>(values: &[T]) -> [T; N] {
    let mut padded_values = [T::default(); N];
    padded_values[..values.len()].copy_from_slice(values);
    padded_values
}

#[inline(always)]
fn encode_groups<S: Simd>(simd: S, elements: &[Fp], bytes: &mut [u8]) {
    let shifts = u64x8::from_fn(simd, |lane| 3 * lane as u64);
    let next_shifts = u64x8::splat(simd, ELEMENT_BIT_COUNT as u64) - shifts;
    for index in 0..elements.len().div_ceil(GROUP_LENGTH) {
        let rest = &elements[index * GROUP_LENGTH..];
        let group: &[Fp; GROUP_LENGTH + 1] = match rest.first_chunk() {
            Some(group) => group,
            None => &pad_values(rest),
        };
        let words = u64x8::from_fn(simd, |lane| group[lane].0) >> shifts
            | u64x8::from_fn(simd, |lane| group[lane + 1].0) << next_shifts;
        let window = &mut bytes[index * GROUP_BYTE_COUNT..][..size_of::<Window>()];
        for (bytes, word) in window.as_chunks_mut().0.iter_mut().zip(words.as_slice()) {
            *bytes = word.to_le_bytes();
        }
    }
}

/// Returns whether no element is `p`.
#[inline(always)]
fn decode_groups<S: Simd>(simd: S, bytes: &[u8], elements: &mut [Fp]) -> bool {
    let shifts = u64x8::from_fn(simd, |lane| 3 * lane as u64);
    let previous_shifts = u64x8::splat(simd, 63) - shifts;
    let mut carries = u64x8::splat(simd, 0);
    for (index, group) in elements
        .as_chunks_mut::<GROUP_LENGTH>()
        .0
        .iter_mut()
        .enumerate()
    {
        let rest = &bytes[index * GROUP_BYTE_COUNT..];
        let window: &Window = match rest.first_chunk() {
            Some(window) => window,
            None => &pad_values(rest),
        };
        let words = u64x8::from_fn(simd, |lane| u64::from_le_bytes(window.as_chunks().0[lane]));
        let previous_words = words.slide::<7>(words);
        let values = (words << shifts | previous_words >> 1 >> previous_shifts) & P;
        carries |= values + 1;
        for (element, value) in group.iter_mut().zip(values.as_slice()) {
            element.0 = *value;
        }
    }
    carries.as_slice().iter().all(|&bits| bits <= P)
}
