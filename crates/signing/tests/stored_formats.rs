//! Files that release 0.1.0 wrote, for a test key: three key files, the registered key and a receipt.
#![allow(clippy::unwrap_used)]

use bulwark_messages::ledger_api::GroupKey;
use bulwark_signing::{KeyManager, add_shares, testing::sign_message};
use bulwark_types::{
    ids::{BankId, Digest, GroupId, JobId},
    job::{JobHeader, Outcome, SignedResult},
    receipt::{Jwks, build_signing_input, verify_receipt},
    time::Timestamp,
    wire,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const KEY_FILES: [&[u8]; 3] = [
    include_bytes!("release_0_1_0/key-share-0"),
    include_bytes!("release_0_1_0/key-share-1"),
    include_bytes!("release_0_1_0/key-share-2"),
];
const GROUP_KEY: &[u8] = include_bytes!("release_0_1_0/group-key");
const RECEIPT: &str = include_str!("release_0_1_0/receipt.jws");
/// The seed of the nonces of [`RECEIPT`].
const NONCE_SEED: u64 = 1;

#[test]
fn stored_key_shares_reproduce_the_stored_receipt() {
    let group_key: GroupKey = wire::decode(GROUP_KEY).unwrap();
    let keys = [0, 1, 2].map(|member| {
        let mut manager = KeyManager::new(member);
        (manager.load_key_file(KEY_FILES[usize::from(member)])).unwrap();
        manager.handle_registered_key(Some(&group_key));
        (member, manager.get_key_share().unwrap().clone())
    });
    let (group, attempt) = (GroupId(6), 1);
    let header = JobHeader {
        document_revision: 0,
        reference: None,
        job_id: JobId([1; 16]),
        submitter: BankId(2),
        request_digest: Digest([3; 32]),
        policy_digest: Digest([4; 32]),
        deadline: Timestamp(1_799_000_000_000),
        contributors: vec![BankId(2), BankId(5)],
        candidates: vec![group],
        subject: None,
    };
    let outcome = Outcome::Succeeded {
        masked_verdict: 7,
        mask_commitment: Digest([8; 32]),
    };
    let message = build_signing_input(&header, group, attempt, &outcome);

    let rng = &mut ChaCha8Rng::seed_from_u64(NONCE_SEED);
    let nonces =
        (keys.each_ref()).map(|(member, key)| (*member, key, key.generate_batch_nonces(1, rng)));
    let commitments =
        (nonces.each_ref()).map(|(member, _, (_, commitment))| (*member, commitment.clone()));
    let parts = nonces.map(|(member, key, (nonces, _))| {
        sign_message((member, key), nonces, &commitments, message.as_bytes()).unwrap()
    });
    let result = SignedResult {
        verdict_nonce: None,
        group,
        attempt,
        outcome,
        signature: add_shares(parts[0].group_commitment, &parts.map(|part| part.share)).unwrap(),
    };

    assert_eq!(result.build_receipt(&header), RECEIPT);
    let jwks = Jwks::new([(group, group_key.public_key)]);
    assert_eq!(
        verify_receipt(RECEIPT, &jwks).unwrap().job_id,
        header.job_id
    );
}
