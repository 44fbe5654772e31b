//! Relates IDs that differ only in punctuation beside a letter.

use std::hint::select_unpredictable;

const IS_PUNCTUATION: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0);
    while byte < table.len() {
        table[byte] = (byte as u8).is_ascii_punctuation();
        byte += 1;
    }
    table
};

/// Returns `canonical` without its punctuation, except for a hyphen between digits, in `buffer`.
///
/// `ab123` is probably a spelling of `ab-123`. So it must not appear to have no debt, and must share
/// that ID's query budget, which stores a hash of the result.
pub fn build_search_key<'a>(canonical: &str, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    let bytes = canonical.as_bytes();
    buffer.resize(bytes.len(), 0);
    let mut length = 0;
    // Without branches on the bytes, which the digits and letters of a UUID would mispredict.
    let mut is_after_digit = false;
    for (index, &byte) in bytes.iter().enumerate() {
        let is_before_digit = bytes.get(index + 1).is_some_and(u8::is_ascii_digit);
        let is_punctuation = IS_PUNCTUATION[usize::from(byte)];
        buffer[length] = select_unpredictable(is_punctuation, b'-', byte);
        length += usize::from(!is_punctuation | (is_after_digit & is_before_digit));
        is_after_digit = byte.is_ascii_digit();
    }
    &buffer[..length]
}
