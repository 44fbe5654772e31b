//! Random edits of encoded messages, for fuzzing.

use crate::Random;

/// Varints that are large as a length, an index or an operand.
const LARGE_VARINTS: [&[u8]; 4] = [
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

/// Returns `original` with one to three random edits, most of them near its start or end, where
/// the structured fields are.
pub fn corrupt_bytes(random: &Random, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.pick_from(&[1, 1, 1, 2, 3]) {
        let Some(last_index) = bytes.len().checked_sub(1) else {
            break;
        };
        let distance = random
            .draw_in(0..=last_index.min(random.pick_from(&[8, 40, 200, usize::MAX])) as u64)
            as usize;
        let index = random.pick_from(&[distance, distance, last_index - distance]);
        match random.draw_in(0..=9) {
            0 => bytes.truncate(index),
            1 => _ = bytes.remove(index),
            2..=4 => {
                _ = bytes.splice(
                    index..=index,
                    random.pick_from(&LARGE_VARINTS).iter().copied(),
                )
            }
            5..=7 => bytes[index] = random.draw_in(0..=8) as u8,
            _ => bytes[index] = random.draw_in(0..=255) as u8,
        }
    }
    bytes
}
