//! A sealed input, which each process hashes once.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{Digest, compute_joined_sha256, compute_sha256};

/// Most bytes of one [`BatchInput`].
pub const MAX_BATCH_INPUT_BYTES: usize = 128 * 1024;

/// One bank's positions or applications for some rows of a batch. All five members get the same bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchInput(pub Bytes);

impl BatchInput {
    /// Returns the digest by which a vote and a lease name the input.
    pub fn compute_digest(&self) -> Digest {
        HashedInput::new(self.clone()).digest
    }
}

/// An input with its digest. The input's *tail*, which is the end of its proof and its MACs, depends on the
/// hash of its *head*. The digest is built on the same hash, so that one pass over the bytes serves all three.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HashedInput {
    input: BatchInput,
    head_digest: Digest,
    digest: Digest,
}

impl HashedInput {
    /// The length of an input's tail.
    pub const TAIL_LENGTH: usize = 182;

    /// Hashes `input`, which may be malformed.
    pub fn new(input: BatchInput) -> Self {
        let head_digest = compute_sha256(split_tail(&input.0).0);
        Self::with_head_digest(input, head_digest)
    }

    /// Returns the input that is `head`, followed by `build_tail(head_digest)`.
    pub fn append_tail(
        mut head: Vec<u8>,
        build_tail: impl FnOnce(&Digest) -> [u8; Self::TAIL_LENGTH],
    ) -> Self {
        let head_digest = compute_sha256(&head);
        head.extend_from_slice(&build_tail(&head_digest));
        Self::with_head_digest(BatchInput(head.into()), head_digest)
    }

    fn with_head_digest(input: BatchInput, head_digest: Digest) -> Self {
        Self {
            digest: compute_joined_sha256([&head_digest.0, split_tail(&input.0).1]),
            input,
            head_digest,
        }
    }

    /// Returns the input.
    pub fn get_input(&self) -> &BatchInput {
        &self.input
    }

    /// Returns the digest by which a vote and a lease name the input.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns the head, its digest, and the tail.
    pub fn split_parts(&self) -> (&[u8], &Digest, &[u8]) {
        let (head, tail) = split_tail(&self.input.0);
        (head, &self.head_digest, tail)
    }
}

fn split_tail(bytes: &[u8]) -> (&[u8], &[u8]) {
    bytes.split_at(bytes.len().saturating_sub(HashedInput::TAIL_LENGTH))
}
