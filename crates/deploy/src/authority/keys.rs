//! The revisions that record groups' keys, and root secrets' fingerprints and losses.

use std::time::SystemTime;

use bulwark_types::{
    ids::{BankId, Digest, NodeId},
    record::ClusterRecord,
    time::Timestamp,
    topology::Topology,
};

use super::{Authority, record::Certificates};
use crate::{DeployError, JoinRequest, JoinRole};

/// Records a loss if `request` has another secret than its bank, or an earlier one was `used_until` a time.
pub(super) fn record_lost_secret(
    topology: &mut Topology,
    request: &JoinRequest,
    used_until: Option<Timestamp>,
) -> Result<(), DeployError> {
    let (name, now) = (request.name, Timestamp::from(SystemTime::now()));
    let has_other_secret = request.find_bank_with_other_secret(topology).is_some();
    if used_until.is_some() && (has_other_secret || !matches!(name, NodeId::Agent(_))) {
        return Err(DeployError::Invalid(format!(
            "--lost-secret-used-until needs an agent that keeps its bank's root secret, which {name} is not; omit it"
        )));
    }
    if let Some(time) = used_until.filter(|&time| time > now) {
        return Err(DeployError::Invalid(format!(
            "--lost-secret-used-until is {time}, expected a time before {now}"
        )));
    }
    if let NodeId::Agent(id) = name
        && (has_other_secret || used_until.is_some())
        && let Some(entry) = topology.banks.get_mut(&id.bank)
    {
        (entry.secret_lost_at, entry.lost_secret_used_until) = (Some(now), used_until);
    }
    Ok(())
}

/// Fails if the secret of `request` has other lines than `record` has pinned. Pins them instead if the secret is
/// new to its bank in `topology`, or the request `has_lost_secret`.
pub(super) fn check_secret_lines(
    topology: &Topology,
    record: &mut ClusterRecord,
    request: &JoinRequest,
    has_lost_secret: bool,
) -> Result<(), DeployError> {
    let JoinRole::Bank {
        verifying_key,
        secret_fingerprint: Some(fingerprint),
        ..
    } = request.role
    else {
        return Ok(());
    };
    match record.secret_fingerprints.get(&verifying_key) {
        Some(&pinned) if pinned != fingerprint && !has_lost_secret => {
            Err(DeployError::Invalid(format!(
                "an earlier line of the root secret of {} is missing or has changed, which would change job IDs and query budgets; \
             pass a backup of the file to `keygen --root-secret`, or record the loss with --accept-data-loss --lost-secret-used-until",
                request.name
            )))
        }
        None if request.find_bank_with_other_secret(topology).is_none() => Ok(()),
        _ => {
            record
                .secret_fingerprints
                .insert(verifying_key, fingerprint);
            Ok(())
        }
    }
}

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
