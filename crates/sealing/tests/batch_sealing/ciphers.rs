//! Who can read a row's borrower and its request.

use std::collections::HashSet;

use bulwark_sealing::{
    BorrowerCipher, DecryptError, RequestSecrets, decrypt_request, decrypt_row_request,
    encrypt_request,
};
use bulwark_types::{
    batch::{BatchHeader, EncryptedBorrower, EncryptedRequest, VerdictNonce, WrappedKey},
    ids::compute_sha256,
    job::JobHeader,
    options::{CheckOptions, HoldRequest, Priority},
    testing::{BORROWER_ID, build_application},
    topology::Rotation,
};

use super::*;

const SUBMITTER: BankId = BankId(0);

/// Changes of a field that is the same in every batch of a job.
const ROW_CHANGES: [fn(&mut BatchHeader); 7] = [
    |header| header.rows[0].job_id.0[0] ^= 1,
    |header| header.rows[0].deadline.0 += 1,
    |header| header.rows[0].borrower_commitment.0[0] ^= 1,
    |header| header.rows[0].named_contributors = Some(vec![CONTRIBUTOR]),
    |header| header.rows[0].named_contributors = Some(header.lenders.clone()),
    |header| header.rows[0].policy_index = 1,
    |header| header.policies[0].digest.0[0] ^= 1,
];

/// One consortium-wide check, as its submitter and its batch have it.
struct Submission {
    fixture: Fixture,
    job_header: JobHeader,
    header: BatchHeader,
    request: RequestSecrets,
}

impl Submission {
    fn new(borrower_ids: &[&str]) -> Self {
        let fixture = Fixture::new(1, true);
        let mut submission = Self {
            job_header: fixture.lease.build_job_header(0).unwrap(),
            header: fixture.lease.header.clone(),
            request: RequestSecrets {
                borrower_ids: borrower_ids.iter().map(|&id| id.to_owned()).collect(),
                application: build_application(&[650_000, 2_500_000, 48_000, 7, 900, 80, 70]),
                options: Default::default(),
            },
            fixture,
        };
        submission.derive_headers(&submission.fixture.get_secret(SUBMITTER).clone());
        submission
    }

    /// Sets the request digest and the borrower commitment of a submitter with `secret`.
    fn derive_headers(&mut self, secret: &RootSecret) {
        let row = &mut self.fixture.lease.header.rows[0];
        row.request_digest = secret.derive_request_digest(row.job_id, b"request");
        let salt = secret
            .get_row_secret(row)
            .derive_request_key()
            .derive_salt(self.request.options.get_hold_id());
        let ids =
            Vec::from_iter(self.request.borrower_ids.iter().map(String::as_bytes)).join(&0xff);
        row.borrower_commitment = compute_sha256(&[&salt.0, &ids[..]].concat());
        self.job_header = self.fixture.lease.build_job_header(0).unwrap();
        self.header = self.fixture.lease.header.clone();
    }

    fn build_cipher(&self, bank: BankId) -> BorrowerCipher {
        BorrowerCipher::new(bank, self.fixture.get_secret(bank))
    }

    fn encrypt_borrowers(
        &mut self,
        mut cipher: BorrowerCipher,
    ) -> (EncryptedBorrower, Vec<WrappedKey>) {
        let Fixture { cluster, rng, .. } = &mut self.fixture;
        cipher.encrypt_borrowers(
            &cluster.topology,
            &self.job_header,
            &self.request.borrower_ids,
            self.request.options.get_hold_id(),
            rng,
        )
    }

    fn decrypt_borrowers(
        &self,
        bank: BankId,
        borrower: &EncryptedBorrower,
        key: &WrappedKey,
    ) -> Result<Vec<String>, DecryptError> {
        let (topology, row) = (&self.fixture.cluster.topology, &self.header.rows[0]);
        let ids = self.build_cipher(bank).decrypt_borrowers(
            topology,
            &self.header,
            row,
            borrower,
            key,
        )?;
        Ok(ids.to_vec())
    }

    fn encrypt_request(&mut self, secret: &RootSecret) -> EncryptedRequest {
        encrypt_request(
            secret,
            &self.job_header,
            &self.request,
            &mut self.fixture.rng,
        )
    }

    /// Returns whether the row's request is the submitted one.
    fn decrypt_request(
        &self,
        secret: &RootSecret,
        request: &EncryptedRequest,
    ) -> Result<bool, DecryptError> {
        Ok(
            decrypt_row_request(secret, &self.header, &self.header.rows[0], request)?
                == self.request,
        )
    }
}

fn flip_bit(bytes: &[u8], offset: usize) -> bytes::Bytes {
    let mut bytes = bytes.to_vec();
    bytes[offset] ^= 1 << (offset % 8);
    bytes.into()
}

#[test]
fn ids_round_trip_and_only_their_padded_length_shows() {
    let (long_id, longest_id) = ("7".repeat(64), "𝄞".repeat(128));
    for (ids, expected_length) in [
        (&["1"][..], 100),
        (&[&long_id], 100),
        (&["b-1", "é\0", "b-3"], 100),
        (&[&long_id, "1"], 164),
        (&[&longest_id], EncryptedBorrower::MAX_LENGTH),
    ] {
        let mut submission = Submission::new(ids);
        let (borrower, keys) = submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
        assert_eq!(
            (borrower.0.len(), keys.len()),
            (expected_length, BANK_COUNT.into())
        );
        for (bank, key) in (0..).zip(&keys) {
            assert_eq!(
                submission
                    .decrypt_borrowers(BankId(bank), &borrower, key)
                    .unwrap(),
                ids
            );
        }
        let secret = &submission.fixture.get_secret(SUBMITTER).clone();
        let request = submission.encrypt_request(secret);
        assert_eq!(request.0.len(), EncryptedRequest::LENGTH);
        assert_eq!(submission.decrypt_request(secret, &request), Ok(true));
    }
}

#[test]
fn ciphertexts_serve_a_later_batch_with_a_missing_bank() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let secret = &submission.fixture.get_secret(SUBMITTER).clone();
    let request = submission.encrypt_request(secret);
    submission
        .job_header
        .set_missing_contributors(vec![BankId(1)]);
    assert!(
        decrypt_request(secret, &submission.job_header, &request).unwrap() == submission.request
    );
    let (borrower, keys) = submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
    let header = &mut submission.header;
    (header.id.term, header.group, header.rows[0].attempt) = (9, GroupId(1), 1);
    assert_eq!(submission.decrypt_request(secret, &request), Ok(true));
    for bank in 0..BANK_COUNT {
        assert!(
            submission
                .decrypt_borrowers(BankId(bank), &borrower, &keys[usize::from(bank)])
                .is_ok()
        );
    }
}

#[test]
fn bank_reads_no_borrower_with_another_key_and_cannot_submit_a_copied_one() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let (borrower, keys) = submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
    let renamed_key = WrappedKey {
        key_id: keys[2].key_id,
        ..keys[3]
    };
    for (key, expected) in [
        (keys[3], DecryptError::UnknownKey),
        (WrappedKey::ABSENT, DecryptError::UnknownKey),
        (renamed_key, DecryptError::Invalid),
    ] {
        assert_eq!(
            submission.decrypt_borrowers(BankId(2), &borrower, &key),
            Err(expected)
        );
    }

    // Bank 3 sends the envelope as its own, also back to the submitter.
    submission.header.rows[0].submitter = CONTRIBUTOR;
    let (_, own_keys) = submission.encrypt_borrowers(submission.build_cipher(CONTRIBUTOR));
    for (reader, copied_key) in [(4, keys[4]), (0, keys[3])] {
        let key = WrappedKey {
            key_id: own_keys[usize::from(reader)].key_id,
            ..copied_key
        };
        assert_eq!(
            submission.decrypt_borrowers(BankId(reader), &borrower, &key),
            Err(DecryptError::Invalid)
        );
    }
}

/// An asked bank knows the row's key, and so every other bank's pad of that envelope.
#[test]
fn no_pad_repeats_between_banks_or_envelopes_of_one_row() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let mut differences = HashSet::from([0]);
    for _ in 0..3 {
        let (_, keys) = submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
        let mut words = keys.iter().map(|key| u128::from_le_bytes(key.ciphertext));
        let first_word = words.next().unwrap();
        assert!(words.all(|word| differences.insert(word ^ first_word)));
    }
}

#[test]
fn options_round_trip_in_one_length_and_a_hold_changes_the_borrowers_commitment() {
    let mut submission = Submission::new(&["b-1", "b-2"]);
    let secret = &submission.fixture.get_secret(SUBMITTER).clone();
    let plain_commitment = submission.header.rows[0].borrower_commitment;
    submission.request.options = CheckOptions {
        hold: Some(HoldRequest {
            id: "é".repeat(64),
            ttl_seconds: 259_200,
        }),
        priority: Priority::Background,
        has_callback: false,
    };
    submission.derive_headers(secret);
    assert_ne!(
        submission.header.rows[0].borrower_commitment,
        plain_commitment
    );
    let request = submission.encrypt_request(secret);
    assert_eq!(request.0.len(), EncryptedRequest::LENGTH);
    assert_eq!(submission.decrypt_request(secret, &request), Ok(true));
    // A contributor gets the salt and the applicants, and nothing of the hold.
    let (borrower, keys) = submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
    assert_eq!(
        submission
            .decrypt_borrowers(CONTRIBUTOR, &borrower, &keys[3])
            .unwrap(),
        ["b-1", "b-2"]
    );
}

#[test]
fn borrower_other_than_the_committed_one_is_invalid() {
    for (committed_ids, ids) in [
        (&["b-1"][..], &["b-2"][..]),
        (&["b-1"], &["b-1", "b-2"]),
        (&["b-1", "b-2"], &["b-1"]),
        (&["b-1", ""], &["b-1", ""]),
        (&[], &[]),
    ] {
        let mut submission = Submission::new(committed_ids);
        submission.request.borrower_ids = ids.iter().map(|&id| id.to_owned()).collect();
        let (borrower, keys) = submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
        assert_eq!(
            submission.decrypt_borrowers(CONTRIBUTOR, &borrower, &keys[3]),
            Err(DecryptError::Invalid)
        );
    }
}

#[test]
fn row_that_the_leader_changes_gets_no_borrower_and_no_application() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let secret = &submission.fixture.get_secret(SUBMITTER).clone();
    let request = submission.encrypt_request(secret);
    let (borrower, keys) = submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
    for change in ROW_CHANGES {
        submission.header = submission.fixture.lease.header.clone();
        change(&mut submission.header);
        assert_eq!(
            submission.decrypt_request(secret, &request),
            Err(DecryptError::Invalid)
        );
        assert_eq!(
            submission.decrypt_borrowers(CONTRIBUTOR, &borrower, &keys[3]),
            Err(DecryptError::Invalid)
        );
    }
}

#[test]
fn ciphertext_with_a_flipped_bit_or_another_length_is_invalid() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let secret = &submission.fixture.get_secret(SUBMITTER).clone();
    let request = submission.encrypt_request(secret).0;
    let (EncryptedBorrower(borrower), keys) =
        submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
    let list_changes = |bytes: bytes::Bytes| {
        (0..bytes.len()).flat_map(move |offset| {
            [
                flip_bit(&bytes, offset),
                bytes.slice(..offset),
                bytes.repeat(2 + offset % 8).into(),
            ]
        })
    };
    for request in list_changes(request).map(EncryptedRequest) {
        assert_eq!(
            submission.decrypt_request(secret, &request),
            Err(DecryptError::Invalid)
        );
    }
    for borrower in list_changes(borrower).map(EncryptedBorrower) {
        assert_eq!(
            submission.decrypt_borrowers(CONTRIBUTOR, &borrower, &keys[3]),
            Err(DecryptError::Invalid)
        );
    }
}

#[test]
fn borrower_is_readable_at_adjacent_steps_of_a_rotation_of_both_banks() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let Fixture { cluster, rng, .. } = &mut submission.fixture;
    let mut rotation = Rotation::default();
    for bank in [SUBMITTER, CONTRIBUTOR] {
        let secret = cluster
            .secrets
            .get_mut(&NodeId::Agent(bank.into()))
            .unwrap();
        rotation
            .verifying_keys
            .insert(bank, secret.prepare_next_version(rng));
    }
    let mut topologies = [(); 4].map(|()| cluster.topology.clone());
    topologies[1].rotation = Some(rotation.clone());
    topologies[2..]
        .iter_mut()
        .for_each(|topology| topology.switch_keys(rotation.clone()));
    topologies[3].rotation = None;
    let secrets = cluster.secrets.clone();
    let get_secret = |bank: BankId, step: usize| {
        let mut secret = secrets[&NodeId::Agent(bank.into())].clone();
        topologies[step].activate_root_secret(bank, &mut secret);
        secret
    };
    for (step, reader_step) in (0..4).flat_map(|step| (0..4).map(move |other| (step, other))) {
        let secret = get_secret(SUBMITTER, step);
        submission.derive_headers(&secret);
        submission.fixture.cluster.topology = topologies[step].clone();
        let (borrower, keys) =
            submission.encrypt_borrowers(BorrowerCipher::new(SUBMITTER, &secret));
        let (mut cipher, header) = (
            BorrowerCipher::new(CONTRIBUTOR, &get_secret(CONTRIBUTOR, reader_step)),
            &submission.header,
        );
        let result = cipher.decrypt_borrowers(
            &topologies[reader_step],
            header,
            &header.rows[0],
            &borrower,
            &keys[3],
        );
        let is_listed = topologies[reader_step]
            .list_verifying_keys(SUBMITTER)
            .any(|key| key == secret.derive_verifying_key());
        assert!(is_listed || step.abs_diff(reader_step) > 1);
        assert_eq!(
            result.err(),
            (!is_listed).then_some(DecryptError::UnknownKey),
            "steps {step}, {reader_step}"
        );
    }
}

#[test]
fn bank_that_the_submitter_lacks_gets_no_key() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    submission
        .fixture
        .cluster
        .topology
        .banks
        .remove(&CONTRIBUTOR);
    let (_, keys) = submission.encrypt_borrowers(submission.build_cipher(SUBMITTER));
    assert!(
        keys.iter()
            .enumerate()
            .all(|(index, key)| (*key == WrappedKey::ABSENT) == (index == 3))
    );
}

#[test]
fn request_is_readable_with_any_secret_that_has_its_version() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let first = submission.fixture.get_secret(SUBMITTER).clone();
    let mut prepared = first.clone();
    let next_key = prepared.prepare_next_version(&mut submission.fixture.rng);
    let mut switched = prepared.clone();
    switched.activate_version(next_key);
    let unrelated = submission.fixture.get_secret(CONTRIBUTOR).clone();
    for (writer, reader, expected) in [
        (&first, &switched, Ok(true)),
        (&switched, &prepared, Ok(true)),
        (&switched, &first, Err(DecryptError::UnknownKey)),
        (&first, &unrelated, Err(DecryptError::UnknownKey)),
    ] {
        submission.derive_headers(writer);
        let request = submission.encrypt_request(writer);
        assert_eq!(submission.decrypt_request(reader, &request), expected);
    }
}

/// See `journal/bugs/stored-request-outlasts-its-job.md`.
#[test]
#[should_panic(expected = "KS7: a later root secret opens the stored request")]
fn root_secret_that_is_stolen_after_two_rotations_opens_no_earlier_request() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let mut secret = submission.fixture.get_secret(SUBMITTER).clone();
    let request = submission.encrypt_request(&secret);
    for _ in 0..2 {
        let next_key = secret.prepare_next_version(&mut submission.fixture.rng);
        secret.activate_version(next_key);
    }
    assert!(
        submission.decrypt_request(&secret, &request).is_err(),
        "KS7: a later root secret opens the stored request"
    );
}

/// The ledger stores requests and verdict nonces, so later versions must derive the same from them.
#[test]
fn stored_request_and_verdict_key_never_change() {
    let mut submission = Submission::new(&[BORROWER_ID]);
    let secret: RootSecret = "01".repeat(32).parse().unwrap();
    submission.fixture.lease.header.rows[0].job_id = JobId([2; 16]);
    submission.fixture.lease.header.policies[0].digest.0 = [3; 32];
    submission.fixture.rng = ChaCha8Rng::seed_from_u64(4);
    submission.derive_headers(&secret);
    let request_digest = compute_sha256(&submission.encrypt_request(&secret).0);
    let key = secret.derive_batch_verdict_key(&submission.job_header, VerdictNonce([5; 16]));
    assert_eq!(
        serde_json::json!([request_digest, key]),
        serde_json::json!([
            "2d0e4c53c4ce6280e4a6934a436e67960ba68b362414482723ec0d1c37fa2c70",
            "8bb0a807a9c924aec84ca5d8b4acae7f51718501d69835433c68921b3a889af0"
        ])
    );
}
