//! What a row's two ciphertexts have in common: the fields to which they are bound, and a padded list of IDs.

use bulwark_types::{
    batch::{BatchHeader, BatchRow, MAX_BORROWER_LIST_BYTES},
    ids::{BankId, Digest, JobId},
    job::JobHeader,
    subject::ID_SEPARATOR_BYTE,
    time::Timestamp,
};
use zeroize::Zeroizing;

/// Like [`ID_SEPARATOR_BYTE`], it occurs in no UTF-8 text.
const PADDING_BYTE: u8 = 0xfe;

/// Why an agent cannot read a row's borrower or request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DecryptError {
    /// The sender used another key than this agent has, as while a revision is being installed.
    #[error("the row is encrypted under a key that this agent does not have")]
    UnknownKey,
    /// The ciphertext is malformed or altered, belongs to another row, or contradicts the row.
    #[error("the row's ciphertext does not match its fields and its borrower_commitment")]
    Invalid,
}

/// The fields of a row that are the same in every batch of its job.
pub(crate) struct RowFields<'a> {
    job_id: JobId,
    submitter: BankId,
    request_digest: Digest,
    deadline: Timestamp,
    policy_digest: Digest,
    borrower_commitment: Digest,
    named_contributors: Option<&'a [BankId]>,
}

impl<'a> RowFields<'a> {
    pub(crate) fn from_job(header: &'a JobHeader) -> Result<Self, DecryptError> {
        let subject = header.subject.as_ref().ok_or(DecryptError::Invalid)?;
        Ok(Self {
            job_id: header.job_id,
            submitter: header.submitter,
            request_digest: header.request_digest,
            deadline: header.deadline,
            policy_digest: header.policy_digest,
            borrower_commitment: subject.borrower_commitment,
            named_contributors: (!subject.consortium_wide).then_some(&header.contributors),
        })
    }

    pub(crate) fn from_row(header: &BatchHeader, row: &'a BatchRow) -> Result<Self, DecryptError> {
        Ok(Self {
            job_id: row.job_id,
            submitter: row.submitter,
            request_digest: row.request_digest,
            deadline: row.deadline,
            policy_digest: header.get_policy(row).ok_or(DecryptError::Invalid)?.digest,
            borrower_commitment: row.borrower_commitment,
            named_contributors: row.named_contributors.as_deref(),
        })
    }

    /// Returns an encoding that is no prefix of another. The ledger stores requests, so it must not change.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(256);
        bytes.extend_from_slice(&self.job_id.0);
        bytes.extend_from_slice(&self.submitter.0.to_le_bytes());
        bytes.extend_from_slice(&self.request_digest.0);
        bytes.extend_from_slice(&self.deadline.0.to_le_bytes());
        bytes.extend_from_slice(&self.policy_digest.0);
        bytes.extend_from_slice(&self.borrower_commitment.0);
        let bank_count = (self.named_contributors).map_or(u32::MAX, |banks| banks.len() as u32);
        bytes.extend_from_slice(&bank_count.to_le_bytes());
        for bank in self.named_contributors.unwrap_or_default() {
            bytes.extend_from_slice(&bank.0.to_le_bytes());
        }
        bytes
    }
}

/// Returns the bytes of `ids`, with one between each two.
pub(crate) fn count_list_bytes<'a>(ids: impl Iterator<Item = &'a str>) -> usize {
    (ids.map(|id| id.len() + 1).sum::<usize>()).saturating_sub(1)
}

/// Returns `prefix`, followed by `ids` joined and padded to a multiple of `padding_step` bytes.
///
/// # Panics
/// If the joined IDs exceed [`MAX_BORROWER_LIST_BYTES`].
pub(crate) fn build_plaintext<'a>(
    prefix: &[u8],
    ids: impl Iterator<Item = &'a str> + Clone,
    padding_step: usize,
) -> Vec<u8> {
    let list_length = count_list_bytes(ids.clone());
    assert!(
        list_length <= MAX_BORROWER_LIST_BYTES,
        "ids exceed {MAX_BORROWER_LIST_BYTES} bytes"
    );
    let length = prefix.len() + list_length.max(1).next_multiple_of(padding_step);
    // The capacity is exact, so no reallocation leaves a copy behind.
    let mut plaintext = Vec::with_capacity(length);
    plaintext.extend_from_slice(prefix);
    for (index, id) in ids.enumerate() {
        plaintext.extend((index > 0).then_some(ID_SEPARATOR_BYTE));
        plaintext.extend_from_slice(id.as_bytes());
    }
    plaintext.resize(length, PADDING_BYTE);
    plaintext
}

/// Returns the joined IDs in `padded_list`.
pub(crate) fn strip_padding(padded_list: &[u8]) -> &[u8] {
    let last_index = padded_list.iter().rposition(|&byte| byte != PADDING_BYTE);
    &padded_list[..last_index.map_or(0, |index| index + 1)]
}

/// Splits the result of [`strip_padding`]. Each ID must be UTF-8, and not empty.
pub(crate) fn split_ids(list: &[u8]) -> Result<Zeroizing<Vec<String>>, DecryptError> {
    let mut ids = Zeroizing::new(Vec::with_capacity(1));
    for bytes in list.split(|&byte| byte == ID_SEPARATOR_BYTE) {
        let id = str::from_utf8(bytes).ok().filter(|id| !id.is_empty());
        ids.push(id.ok_or(DecryptError::Invalid)?.to_owned());
    }
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_with_invalid_utf8_or_inner_padding_is_refused() {
        assert_eq!(
            *split_ids(strip_padding(b"a\xffb\xfe\xfe")).unwrap(),
            ["a", "b"]
        );
        for list in [&b"a\xfeb"[..], b"a\xc3", b"a\xff", b"\xfe"] {
            assert_eq!(split_ids(strip_padding(list)), Err(DecryptError::Invalid));
        }
    }
}
