//! AES-128-GCM for records, from the library that is faster on this processor.
//!
//! AWS-LC uses VAES only together with AVX-512, and `ring` only with 256 bits. A worker encrypts or
//! decrypts over a megabyte for each job. See `journal/workers-without-avx512.md`.
//!
//! Invariant: both give the same bytes, so the two ends of a connection need not agree.

use aws_lc_rs::aead as aws;
use ring::aead;

const NONCE_LENGTH: usize = 12;

/// A key is too long or too short, or a record is not authentic.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct CipherError;

pub(super) enum Cipher {
    AwsLc(aws::LessSafeKey),
    Ring(Box<aead::LessSafeKey>),
}

/// Returns whether the processor has VAES without AVX-512, as AMD's Zen 3 does.
fn is_ring_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes")
        && is_x86_feature_detected!("vpclmulqdq")
        && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

impl Cipher {
    pub(super) fn new(key: &[u8]) -> Result<Self, CipherError> {
        Self::select_library(key, is_ring_faster())
    }

    fn select_library(key: &[u8], uses_ring: bool) -> Result<Self, CipherError> {
        Ok(if uses_ring {
            let key = aead::UnboundKey::new(&aead::AES_128_GCM, key).or(Err(CipherError))?;
            Self::Ring(aead::LessSafeKey::new(key).into())
        } else {
            let key = aws::UnboundKey::new(&aws::AES_128_GCM, key).or(Err(CipherError))?;
            Self::AwsLc(aws::LessSafeKey::new(key))
        })
    }

    /// Appends the ciphertext of the concatenation of `parts` and `suffix` to `output`, and then the tag.
    pub(super) fn seal_parts<'a>(
        &self,
        nonce: [u8; NONCE_LENGTH],
        header: &[u8],
        parts: impl Iterator<Item = &'a [u8]>,
        suffix: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), CipherError> {
        let (start, mut parts) = (output.len(), parts.peekable());
        let first_part = parts.next().unwrap_or_default();
        if let (Self::AwsLc(key), None) = (self, parts.peek()) {
            let nonce = aws::Nonce::assume_unique_for_key(nonce);
            return (key.seal_out_of_place_append(
                nonce,
                aws::Aad::from(header),
                first_part,
                suffix,
                output,
            ))
            .or(Err(CipherError));
        }
        output.extend_from_slice(first_part);
        parts.for_each(|part| output.extend_from_slice(part));
        output.extend_from_slice(suffix);
        let content = &mut output[start..];
        match self {
            Self::AwsLc(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce);
                let tag = key.seal_in_place_separate_tag(nonce, aws::Aad::from(header), content);
                output.extend_from_slice(tag.or(Err(CipherError))?.as_ref());
            }
            Self::Ring(key) => {
                let nonce = aead::Nonce::assume_unique_for_key(nonce);
                let tag = key.seal_in_place_separate_tag(nonce, aead::Aad::from(header), content);
                output.extend_from_slice(tag.or(Err(CipherError))?.as_ref());
            }
        }
        Ok(())
    }

    /// Authenticates `body`, which ends with the tag, and returns the plaintext at its start.
    pub(super) fn open_in_place<'a>(
        &self,
        nonce: [u8; NONCE_LENGTH],
        header: &[u8],
        body: &'a mut [u8],
    ) -> Result<&'a mut [u8], CipherError> {
        match self {
            Self::AwsLc(key) => key
                .open_in_place(
                    aws::Nonce::assume_unique_for_key(nonce),
                    aws::Aad::from(header),
                    body,
                )
                .or(Err(CipherError)),
            Self::Ring(key) => key
                .open_in_place(
                    aead::Nonce::assume_unique_for_key(nonce),
                    aead::Aad::from(header),
                    body,
                )
                .or(Err(CipherError)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_seal_the_same_records_and_refuse_altered_ones() {
        let ciphers =
            [false, true].map(|uses_ring| Cipher::select_library(&[7; 16], uses_ring).unwrap());
        for length in (0..300).chain([1 << 14]) {
            let (content, nonce) = (
                Vec::from_iter((0..length).map(|index| index as u8)),
                [length as u8; NONCE_LENGTH],
            );
            let mut records = Vec::new();
            for (cipher, part_length) in ciphers
                .iter()
                .flat_map(|cipher| [(cipher, 9), (cipher, 1 << 14)])
            {
                let mut record = b"header".to_vec();
                (cipher.seal_parts(
                    nonce,
                    b"header",
                    content.chunks(part_length),
                    &[23],
                    &mut record,
                ))
                .unwrap();
                records.push(record.split_off(6));
            }
            assert!(
                records.iter().all(|record| *record == records[0]),
                "length {length}"
            );
            for cipher in &ciphers {
                let open_record = |header: &[u8], mut record: Vec<u8>| {
                    cipher
                        .open_in_place(nonce, header, &mut record)
                        .map(|plaintext| plaintext.to_vec())
                };
                assert_eq!(
                    open_record(b"header", records[0].clone()),
                    Ok([&content[..], &[23]].concat())
                );
                assert_eq!(open_record(b"other", records[0].clone()), Err(CipherError));
                let mut record = records[0].clone();
                record[length / 2] ^= 1;
                assert_eq!(open_record(b"header", record), Err(CipherError));
            }
        }
    }
}
