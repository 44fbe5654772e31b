//! A single Ed25519 key in place of a group's threshold key. Its signatures verify alike.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bulwark_ledger::testing::build_result;
use bulwark_messages::ledger_api::GroupKey;
use bulwark_types::{
    ids::{FencingToken, PublicKey},
    job::{Lease, SignedResult},
    receipt::build_signing_input,
};

pub struct Signer(Ed25519KeyPair);

impl Signer {
    pub fn new(seed: u8) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).expect("a 32-byte seed"))
    }

    pub fn get_group_key(&self) -> GroupKey {
        GroupKey {
            public_key: PublicKey(self.0.public_key().as_ref().try_into().expect("32 bytes")),
            public_key_package: Default::default(),
        }
    }

    pub fn complete_lease(&self, lease: &Lease) -> (FencingToken, SignedResult) {
        let mut result = build_result(lease);
        let message = build_signing_input(
            &lease.job.header,
            lease.group,
            lease.attempt,
            &result.outcome,
        );
        result.signature = self.0.sign(message.as_bytes()).as_ref().to_vec().into();
        (lease.token, result)
    }
}
