//! An agent keeps no state of a check, so the ledger stores its request, which only the submitter's bank can read.
//!
//! The bytes are a version, a random nonce, and the amounts, options and padded IDs under AES-256-GCM. The key is the
//! job's own, from the version of the root secret that the tag of its request digest names. The row's
//! fields are associated data, so a row that the bank has not submitted gets no application.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bulwark_mpc::SecretBuffer;
use bulwark_programs::loan::APPLICATION_AMOUNT_COUNT;
use bulwark_types::{
    application::Application,
    batch::{BatchHeader, BatchRow, EncryptedRequest, MAX_BORROWER_LIST_BYTES},
    ids::Digest,
    job::JobHeader,
    keys::{JobSecret, RootSecret},
    options::CheckOptions,
};
use rand::{CryptoRng, Rng};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::row_plaintext::{
    DecryptError, RowFields, build_plaintext, count_list_bytes, split_ids, strip_padding,
};

const REQUEST_VERSION: u8 = 1;

/// What a submitter needs to seal a check again.
#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop)]
pub struct RequestSecrets {
    /// The borrower and then its co-borrowers, as they were submitted.
    pub borrower_ids: Vec<String>,
    /// The amounts.
    pub application: Application,
    /// The hold, the priority and the callback.
    pub options: CheckOptions,
}

impl RequestSecrets {
    /// A hold's ID shares the padded list, since the ledger logs every byte of every request.
    fn list_ids(&self) -> impl Iterator<Item = &str> + Clone {
        (self.borrower_ids.iter().map(String::as_str)).chain(self.options.get_hold_id())
    }

    /// Returns whether the joined IDs of the applicants and the hold fit [`MAX_BORROWER_LIST_BYTES`].
    pub fn has_valid_length(&self) -> bool {
        count_list_bytes(self.list_ids()) <= MAX_BORROWER_LIST_BYTES
    }
}

fn build_cipher(secret: &JobSecret) -> LessSafeKey {
    let key = secret.derive_bytes("bulwark v6 stored request key");
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("the key has 32 bytes"))
}

/// Encrypts the `request` of the bank's job `header`, in [`EncryptedRequest::LENGTH`] bytes.
///
/// # Panics
/// If `header` has no subject, or [`RequestSecrets::has_valid_length`] is false.
pub fn encrypt_request(
    secret: &RootSecret,
    header: &JobHeader,
    request: &RequestSecrets,
    rng: &mut impl CryptoRng,
) -> EncryptedRequest {
    let fields = RowFields::from_job(header).expect("a new job has a subject");
    let amounts = Zeroizing::new(request.application.list_amounts().map(u64::to_le_bytes));
    let options = request.options.encode_fixed_part();
    let prefix = Zeroizing::new([amounts.as_flattened(), &options].concat());
    let mut buffer = build_plaintext(&prefix, request.list_ids(), MAX_BORROWER_LIST_BYTES);
    let nonce: [u8; NONCE_LEN] = rng.random();
    let tag = build_cipher(&secret.get_job_secret(header))
        .seal_in_place_separate_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(fields.encode()),
            &mut buffer,
        )
        .expect("a request is shorter than AES-GCM's limit");
    EncryptedRequest(
        [&[REQUEST_VERSION], &nonce[..], &buffer, tag.as_ref()]
            .concat()
            .into(),
    )
}

/// Decrypts the `request` of the bank's job `header`.
pub fn decrypt_request(
    secret: &RootSecret,
    header: &JobHeader,
    request: &EncryptedRequest,
) -> Result<RequestSecrets, DecryptError> {
    let fields = RowFields::from_job(header)?;
    open_request(&secret.get_job_secret(header), &fields, request)
        .ok_or_else(|| classify_failure(secret, header.request_digest))
}

/// Decrypts the `request` of the bank's job in `row` of `header`.
pub fn decrypt_row_request(
    secret: &RootSecret,
    header: &BatchHeader,
    row: &BatchRow,
    request: &EncryptedRequest,
) -> Result<RequestSecrets, DecryptError> {
    let fields = RowFields::from_row(header, row)?;
    open_request(&secret.get_row_secret(row), &fields, request)
        .ok_or_else(|| classify_failure(secret, row.request_digest))
}

fn classify_failure(secret: &RootSecret, request_digest: Digest) -> DecryptError {
    match secret.find_tagged_version(request_digest) {
        Some(_) => DecryptError::Invalid,
        None => DecryptError::UnknownKey,
    }
}

fn open_request(
    secret: &JobSecret,
    fields: &RowFields,
    request: &EncryptedRequest,
) -> Option<RequestSecrets> {
    let bytes: &[u8; EncryptedRequest::LENGTH] = request.0[..].try_into().ok()?;
    let (&nonce, ciphertext) = bytes
        .strip_prefix(&[REQUEST_VERSION])?
        .split_first_chunk()?;
    let mut buffer = SecretBuffer::new(ciphertext.len());
    buffer.copy_from_slice(ciphertext);
    let (nonce, fields) = (
        Nonce::assume_unique_for_key(nonce),
        Aad::from(fields.encode()),
    );
    let plaintext = build_cipher(secret)
        .open_in_place(nonce, fields, &mut buffer)
        .ok()?;
    let (amounts, rest) = plaintext.split_at(APPLICATION_AMOUNT_COUNT * size_of::<u64>());
    let (&options, padded_list) = rest.split_first_chunk()?;
    let read_amount = |index: usize| u64::from_le_bytes(amounts.as_chunks().0[index]);
    let mut ids = split_ids(strip_padding(padded_list)).ok()?;
    Some(RequestSecrets {
        options: CheckOptions::decode(options, || ids.pop())?,
        borrower_ids: std::mem::take(&mut *ids),
        application: Application::from_amounts(std::array::from_fn(read_amount)),
    })
}
