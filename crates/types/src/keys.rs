//! A process's root secret, and the keys that derive from it.

use std::{fmt, str::FromStr};

use aws_lc_rs::{
    agreement::{self, X25519},
    digest::{SHA512, digest},
    signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey},
};
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    batch::{BatchRow, VerdictNonce},
    ids::{Digest, JobId, PublicKey, compute_sha256},
    job::JobHeader,
    reference::SealedReference,
    subject::RequestKey,
    time::Timestamp,
    verdict::VerdictKey,
};

const REFERENCE_KEY_PURPOSE: &str = "bulwark v4 reference key";

/// The secret from which all of a process's keys derive, except its TLS key and its FROST share.
///
/// A bank that loses its root secret can no longer read its verdicts or find its jobs by
/// idempotency key. A rotation therefore adds a version, and keeps the former ones for their jobs.
/// The file has a line for each version, from the oldest.
#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop)]
pub struct RootSecret {
    versions: Vec<[u8; 32]>,
    /// Whether the last version is not in use yet. Another agent of the bank may already use it.
    has_next_version: bool,
}

/// Starts the line of a version that is not in use yet.
const NEXT_VERSION_PREFIX: &str = "next ";
/// A rotation draws a *chained* version: this many random bytes, a marker, and a checksum of all former
/// versions. Earlier releases drew 32 random bytes, and read a chained version as such.
const CHAINED_SEED_LENGTH: usize = 20;
/// The marker derives from the random bytes alone. An unchained version has it with probability 2^-48.
const CHAINED_MARKER_END: usize = CHAINED_SEED_LENGTH + 6;
/// The end of a request digest, which tells the version that derived it.
const VERSION_TAG_LENGTH: usize = 12;

impl fmt::Debug for RootSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RootSecret(..)")
    }
}

/// The text of a root secret is malformed.
#[derive(Debug, thiserror::Error)]
#[error(
    "each line must have 64 hexadecimal digits, and one that a rotation added needs all lines before it, unchanged"
)]
pub struct ParseRootSecretError;

impl FromStr for RootSecret {
    type Err = ParseRootSecretError;

    fn from_str(text: &str) -> Result<Self, ParseRootSecretError> {
        let mut secret = Self {
            versions: Vec::new(),
            has_next_version: false,
        };
        for line in text.trim().lines().map(str::trim) {
            if secret.has_next_version {
                return Err(ParseRootSecretError);
            }
            let next_version = line.strip_prefix(NEXT_VERSION_PREFIX);
            secret.has_next_version = next_version.is_some();
            let version: [u8; 32] = hex::FromHex::from_hex(next_version.unwrap_or(line))
                .map_err(|_| ParseRootSecretError)?;
            if is_chained(version) && version != chain_version(version, &secret.versions) {
                return Err(ParseRootSecretError);
            }
            secret.versions.push(version);
        }
        match secret.versions.len() > secret.has_next_version.into() {
            true => Ok(secret),
            false => Err(ParseRootSecretError),
        }
    }
}

fn draw_version(rng: &mut impl CryptoRng) -> [u8; 32] {
    let mut version = [0; 32];
    rng.fill_bytes(&mut version);
    version
}

/// Replaces the end of `version` with the marker, and the checksum of `former_versions`.
fn chain_version(mut version: [u8; 32], former_versions: &[[u8; 32]]) -> [u8; 32] {
    for (start, input) in [
        (CHAINED_SEED_LENGTH, &[][..]),
        (CHAINED_MARKER_END, former_versions.as_flattened()),
    ] {
        version[start..].fill(0);
        let tag = evaluate_prf(&version, "bulwark v5 chained version", input);
        version[start..].copy_from_slice(&tag[start..]);
    }
    version
}

fn is_chained(version: [u8; 32]) -> bool {
    version.starts_with(&chain_version(version, &[])[..CHAINED_MARKER_END])
}

/// The PRF of one version for one purpose.
#[derive(ZeroizeOnDrop)]
pub struct PrfKey([u8; 32]);

impl PrfKey {
    fn new(version: &[u8; 32], purpose: &'static str) -> Self {
        Self(blake3::derive_key(purpose, version))
    }

    /// Evaluates the PRF at `input`.
    pub fn derive_bytes(&self, input: &[u8]) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(blake3::keyed_hash(&self.0, input).into())
    }
}

fn evaluate_prf(version: &[u8; 32], purpose: &'static str, input: &[u8]) -> Zeroizing<[u8; 32]> {
    PrfKey::new(version, purpose).derive_bytes(input)
}

/// Replaces the end of `digest` with a MAC of its start, which nobody without `version` can recognize.
fn tag_digest(version: &[u8; 32], mut digest: Digest) -> Digest {
    let (start, tag) = digest
        .0
        .split_at_mut(size_of::<Digest>() - VERSION_TAG_LENGTH);
    tag.copy_from_slice(
        &evaluate_prf(version, "bulwark v4 version tag", start)[..VERSION_TAG_LENGTH],
    );
    digest
}

impl RootSecret {
    /// Draws a new secret.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self {
            versions: vec![draw_version(rng)],
            has_next_version: false,
        }
    }

    /// Returns the content of the root secret file.
    pub fn to_hex(&self) -> Zeroizing<String> {
        let mut lines = Zeroizing::new(Vec::from_iter(self.versions.iter().map(hex::encode)));
        if let Some(line) = lines.last_mut().filter(|_| self.has_next_version) {
            line.insert_str(0, NEXT_VERSION_PREFIX);
        }
        Zeroizing::new(lines.join("\n"))
    }

    /// Draws the next version unless there is one, and returns its verifying key.
    pub fn prepare_next_version(&mut self, rng: &mut impl CryptoRng) -> PublicKey {
        if !std::mem::replace(&mut self.has_next_version, true) {
            self.versions
                .push(chain_version(draw_version(rng), &self.versions));
        }
        self.derive_version_key(self.versions.len() - 1)
    }

    /// Returns the verifying key of the version that is not in use yet.
    pub fn derive_next_verifying_key(&self) -> Option<PublicKey> {
        (self.has_next_version).then(|| self.derive_version_key(self.versions.len() - 1))
    }

    /// Deletes the version that is not in use yet, if there is one.
    pub fn discard_next_version(&mut self) {
        self.versions.truncate(self.get_active_index() + 1);
        self.has_next_version = false;
    }

    /// Starts to use the next version, if `verifying_key` is its.
    pub fn activate_version(&mut self, verifying_key: PublicKey) {
        self.has_next_version &= self.list_verifying_keys().last() != Some(verifying_key);
    }

    /// Iterates over the verifying keys of all versions, from the oldest.
    pub fn list_verifying_keys(&self) -> impl Iterator<Item = PublicKey> {
        (0..self.versions.len()).map(|index| self.derive_version_key(index))
    }

    /// Returns the SHA-256 of the verifying keys of the versions up to the one in use.
    pub fn compute_fingerprint(&self) -> Digest {
        self.hash_verifying_keys(self.get_active_index() + 1)
    }

    /// Returns whether the version in use has no checksum of its former ones, since b509b2b added it.
    pub fn needs_fingerprint(&self) -> bool {
        let index = self.get_active_index();
        index > 0 && !is_chained(self.versions[index])
    }

    /// Returns how many versions precede the last one that b509b2b added. Their damage fails no checksum
    /// if it is older than the next rotation.
    pub fn count_unchecked_versions(&self) -> usize {
        let is_unchained = |&version: &[u8; 32]| !is_chained(version);
        (self.versions[..=self.get_active_index()]
            .iter()
            .rposition(is_unchained))
        .unwrap_or(0)
    }

    /// Like [`Self::compute_fingerprint`], up to the last version that b509b2b added, so no later rotation changes it.
    pub fn compute_unchecked_fingerprint(&self) -> Digest {
        self.hash_verifying_keys(self.count_unchecked_versions() + 1)
    }

    fn hash_verifying_keys(&self, version_count: usize) -> Digest {
        let keys = self.list_verifying_keys().take(version_count);
        compute_sha256(&Vec::from_iter(keys.flat_map(|key| key.0)))
    }

    fn derive_signing_seed(&self, index: usize) -> Zeroizing<[u8; 32]> {
        evaluate_prf(&self.versions[index], "bulwark v1 signing key", &[])
    }

    fn derive_key_pair(&self, index: usize) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&*self.derive_signing_seed(index))
            .expect("any 32 bytes are an Ed25519 seed")
    }

    fn derive_version_key(&self, index: usize) -> PublicKey {
        to_public_key(self.derive_key_pair(index).public_key().as_ref())
    }

    /// Returns whether this secret has all versions that `previous` has used, and so reads its jobs.
    pub fn is_successor_of(&self, previous: &Self) -> bool {
        (self.versions).starts_with(&previous.versions[..=previous.get_active_index()])
    }

    fn get_active_index(&self) -> usize {
        self.versions.len() - 1 - usize::from(self.has_next_version)
    }

    /// Evaluates the PRF for `purpose`, a constant that no other use shares, at `input`. It uses the
    /// first version, so job IDs and borrower digests stay the same after a rotation.
    pub fn derive_bytes(&self, purpose: &'static str, input: &[u8]) -> Zeroizing<[u8; 32]> {
        evaluate_prf(&self.versions[0], purpose, input)
    }

    /// Returns the key of [`Self::derive_bytes`] for `purpose`, which saves two of its three hashes.
    pub fn derive_prf_key(&self, purpose: &'static str) -> PrfKey {
        PrfKey::new(&self.versions[0], purpose)
    }

    /// Iterates over each version's PRF for `purpose` at `input`, from the version in use.
    pub fn list_version_keys(
        &self,
        purpose: &'static str,
        input: &[u8],
    ) -> impl Iterator<Item = Zeroizing<[u8; 32]>> {
        (self.list_version_indexes())
            .map(move |index| evaluate_prf(&self.versions[index], purpose, input))
    }

    /// Iterates over the indexes of all versions, from the one in use.
    fn list_version_indexes(&self) -> impl Iterator<Item = usize> {
        let next_index = self.get_active_index() + 1;
        (0..next_index).rev().chain(next_index..self.versions.len())
    }

    /// Returns the submission ID of the bank's job with `idempotency_key`.
    pub fn derive_job_id(&self, idempotency_key: &[u8]) -> JobId {
        let bytes = self.derive_bytes("bulwark v1 job id", idempotency_key);
        JobId(std::array::from_fn(|index| bytes[index]))
    }

    /// Returns the keyed digest of `canonical_request`. It includes `job_id`, so equal requests
    /// under different idempotency keys are unlinkable. It ends in the tag of the version in use.
    pub fn derive_request_digest(&self, job_id: JobId, canonical_request: &[u8]) -> Digest {
        let index = self.get_active_index();
        tag_digest(
            &self.versions[index],
            self.derive_version_digest(index, job_id, canonical_request),
        )
    }

    /// Returns the index of the version whose tag `request_digest` has.
    pub fn find_tagged_version(&self, request_digest: Digest) -> Option<usize> {
        (self.versions.iter())
            .rposition(|version| tag_digest(version, request_digest) == request_digest)
    }

    /// Returns the digests that a saved job of `canonical_request` can have.
    pub fn list_request_digests(&self, job_id: JobId, canonical_request: &[u8]) -> Vec<Digest> {
        let derive_digest = |index| self.derive_version_digest(index, job_id, canonical_request);
        (0..self.versions.len())
            .map(|index| tag_digest(&self.versions[index], derive_digest(index)))
            .chain([derive_digest(0)])
            .collect()
    }

    fn derive_version_digest(
        &self,
        index: usize,
        job_id: JobId,
        canonical_request: &[u8],
    ) -> Digest {
        let input = Zeroizing::new([&job_id.0, canonical_request].concat());
        let version = &self.versions[index];
        Digest(*evaluate_prf(version, "bulwark v1 request digest", &input))
    }

    /// Returns the index of the version that derived `request_digest`. Up to 1ae7cd0, the first one added no tag.
    fn find_version(&self, request_digest: Digest) -> usize {
        (1..self.versions.len())
            .rfind(|&index| tag_digest(&self.versions[index], request_digest) == request_digest)
            .unwrap_or(0)
    }

    /// Returns the key that unmasks the verdict of the bank's job `header`.
    ///
    /// It depends on the request and the deadline too, because a job ID can be used again once
    /// the ledger has pruned its job, and a mask must never be opened twice.
    pub fn derive_verdict_key(&self, header: &JobHeader) -> VerdictKey {
        VerdictKey::from_bytes(*self.derive_job_bytes("bulwark v1 verdict key", header))
    }

    /// Returns the key that opens the subject of the bank's job `header`. It does not depend on
    /// `header.subject`, which is built with it.
    pub fn derive_request_key(&self, header: &JobHeader) -> RequestKey {
        self.get_job_secret(header).derive_request_key()
    }

    /// Returns the `verdict_key` of a job of a batch. `nonce` is that of the lease whose result was issued.
    pub fn derive_batch_verdict_key(&self, header: &JobHeader, nonce: VerdictNonce) -> VerdictKey {
        self.get_job_secret(header).derive_verdict_key(nonce)
    }

    /// Returns the digest under which the ledger indexes the bank's jobs with `reference`.
    pub fn derive_reference_digest(&self, reference: &str) -> Digest {
        Digest(*self.derive_bytes("bulwark v4 reference digest", reference.as_bytes()))
    }

    /// Encrypts the `reference` of the bank's job `header`, whose request digest must cover it.
    pub fn seal_reference(&self, header: &JobHeader, reference: &str) -> SealedReference {
        let key = self.derive_job_bytes(REFERENCE_KEY_PURPOSE, header);
        SealedReference::seal(reference, self.derive_reference_digest(reference), &key)
    }

    /// Returns the reference of the bank's job `header`, if it has one that this secret sealed.
    pub fn open_reference(&self, header: &JobHeader) -> Option<String> {
        (header.reference.as_ref()?).open(&self.derive_job_bytes(REFERENCE_KEY_PURPOSE, header))
    }

    fn derive_job_bytes(&self, purpose: &'static str, header: &JobHeader) -> Zeroizing<[u8; 32]> {
        self.get_job_secret(header).derive_bytes(purpose)
    }

    /// Returns the secret of the bank's job `header`.
    pub fn get_job_secret(&self, header: &JobHeader) -> JobSecret<'_> {
        self.build_job_secret(header.job_id, header.request_digest, header.deadline)
    }

    /// Returns the secret of the bank's job in `row`.
    pub fn get_row_secret(&self, row: &BatchRow) -> JobSecret<'_> {
        self.build_job_secret(row.job_id, row.request_digest, row.deadline)
    }

    fn build_job_secret(
        &self,
        job_id: JobId,
        request_digest: Digest,
        deadline: Timestamp,
    ) -> JobSecret<'_> {
        JobSecret {
            version: &self.versions[self.find_version(request_digest)],
            identity: [&job_id.0[..], &request_digest.0, &deadline.0.to_be_bytes()].concat(),
        }
    }

    /// Returns a bank's `verifying_key` for the topology.
    pub fn derive_verifying_key(&self) -> PublicKey {
        self.derive_version_key(self.get_active_index())
    }

    /// Returns a worker's `sealing_key` for the topology.
    pub fn derive_sealing_key(&self) -> PublicKey {
        self.derive_agreement_key().public_key
    }

    pub(crate) fn derive_signing_key(&self) -> Ed25519KeyPair {
        self.derive_key_pair(self.get_active_index())
    }

    /// Returns a bank's signing key as an X25519 key, whose public key is [`convert_verifying_key`].
    pub fn derive_bank_agreement_key(&self) -> AgreementKey {
        self.derive_version_agreement_key(self.get_active_index())
    }

    /// Iterates over the verifying key and the agreement key of every version, the one in use first.
    pub fn list_bank_agreement_keys(&self) -> impl Iterator<Item = (PublicKey, AgreementKey)> {
        self.list_version_indexes().map(|index| {
            (
                self.derive_version_key(index),
                self.derive_version_agreement_key(index),
            )
        })
    }

    fn derive_version_agreement_key(&self, index: usize) -> AgreementKey {
        let hash = digest(&SHA512, &*self.derive_signing_seed(index));
        AgreementKey::from_seed(&Zeroizing::new(std::array::from_fn(|index| {
            hash.as_ref()[index]
        })))
    }

    /// Returns a worker's sealing key pair.
    pub fn derive_agreement_key(&self) -> AgreementKey {
        AgreementKey::from_seed(&self.derive_bytes("bulwark v1 sealing key", &[]))
    }
}

/// The source of one job's keys: the version of the root secret that its request digest names, and its identity.
pub struct JobSecret<'a> {
    version: &'a [u8; 32],
    identity: Vec<u8>,
}

impl JobSecret<'_> {
    /// Evaluates the job's PRF for `purpose`, a constant that no other use shares.
    pub fn derive_bytes(&self, purpose: &'static str) -> Zeroizing<[u8; 32]> {
        evaluate_prf(self.version, purpose, &self.identity)
    }

    /// Returns the key that opens the job's subject. It is the same in every attempt.
    pub fn derive_request_key(&self) -> RequestKey {
        RequestKey(*self.derive_bytes("bulwark v2 request key"))
    }

    /// Returns the key of the verdict mask that the submitter sealed with `nonce`.
    pub fn derive_verdict_key(&self, nonce: VerdictNonce) -> VerdictKey {
        let input = [&self.identity[..], &nonce.0].concat();
        VerdictKey::from_bytes(*evaluate_prf(
            self.version,
            "bulwark v6 verdict key",
            &input,
        ))
    }
}

/// An X25519 key pair.
pub struct AgreementKey {
    /// The private key.
    pub private_key: agreement::PrivateKey,
    /// The public key.
    pub public_key: PublicKey,
}

impl AgreementKey {
    /// Returns the pair whose private key is `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let private_key = agreement::PrivateKey::from_private_key(&X25519, seed)
            .expect("any 32 bytes are an X25519 private key");
        let public_key = private_key
            .compute_public_key()
            .expect("an X25519 key has a public key");
        Self {
            public_key: to_public_key(public_key.as_ref()),
            private_key,
        }
    }

    /// Returns `None` if `peer_key` has small order.
    pub fn agree_on_secret(&self, peer_key: &PublicKey) -> Option<Zeroizing<[u8; 32]>> {
        let peer_key = agreement::UnparsedPublicKey::new(&X25519, &peer_key.0);
        agreement::agree(&self.private_key, peer_key, (), |secret| {
            secret.try_into().map(Zeroizing::new).map_err(drop)
        })
        .ok()
    }
}

/// Maps an Ed25519 key to the X25519 key with the same scalar, as in RFC 7748, section 4.1.
pub fn convert_verifying_key(key: &PublicKey) -> Option<PublicKey> {
    let point = CompressedEdwardsY(key.0).decompress()?;
    Some(PublicKey(point.to_montgomery().0))
}

fn to_public_key(bytes: &[u8]) -> PublicKey {
    PublicKey(
        bytes
            .try_into()
            .expect("Curve25519 public keys have 32 bytes"),
    )
}

/// Returns whether `signature` is an Ed25519 signature of `message` under `key`.
pub fn is_valid_signature(key: &PublicKey, message: &[u8], signature: &[u8]) -> bool {
    UnparsedPublicKey::new(&ED25519, &key.0)
        .verify(message, signature)
        .is_ok()
}
