//! The revisions that record groups' keys and root secrets' fingerprints.

use bulwark_types::ids::{BankId, Digest, NodeId};

use super::{Authority, record::Certificates};
use crate::DeployError;

impl Authority {
    /// Publishes the `fingerprint` of the root secret that `bank` uses.
    pub fn pin_root_secret(&self, bank: BankId, fingerprint: Digest) -> Result<(), DeployError> {
        self.publish_revision(|topology, record| {
            let entry = topology
                .banks
                .get(&bank)
                .ok_or(DeployError::UnknownProcess(NodeId::Agent(bank.into())))?;
            record
                .secret_fingerprints
                .insert(entry.verifying_key, fingerprint);
            Ok(Certificates::new())
        })
    }
}
