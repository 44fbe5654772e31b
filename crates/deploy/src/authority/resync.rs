//! Continues after the authority's directory was rolled back.
//!
//! Invariant: the next record follows the newest published one, and names every record that only this directory has as abandoned.

use std::fs;

use bulwark_types::{
    config::CA_CERTIFICATE_FILE,
    record::{MemberRole, RecordId},
};

use super::{Authority, record::Certificates};
use crate::{
    DeployError, PublicBundle,
    error::WithPath,
    files::{self, Access},
};

impl Authority {
    /// Publishes the successor of `newest`, an operator's copy of a bundle that this directory has lost.
    pub fn resync_bundle(&self, newest: &PublicBundle) -> Result<(), DeployError> {
        let (own_record, newest_record) = (self.bundle.read_record()?, newest.read_record()?);
        newest_record.check_cluster(&own_record)?;
        if own_record.select_newer(&newest_record) == Ok(&own_record) {
            let revision = newest_record.revision;
            return Err(format!(
                "the authority already continues from its revision {revision}"
            ))
            .with_path(&newest.path);
        }
        self.publish_successor(newest, |topology, record| {
            topology.revision = topology.revision.max(own_record.revision + 1);
            record.revision = topology.revision;
            for (revision, digest) in own_record.build_successor(record.revision).ancestors {
                if !newest_record.includes_record(RecordId { revision, digest }) {
                    record.abandoned_records.insert(digest);
                }
            }
            // An operator who has installed only the abandoned branch has approved no change of the other.
            for (bank, member) in &mut record.members {
                if let Some(own) = own_record.members.get(bank).filter(|&own| own != member) {
                    (member.lender_from, member.lender_until) = match member.role {
                        MemberRole::Lender => {
                            (topology.revision, own.lender_until.max(member.lender_until))
                        }
                        _ => (own.lender_from.max(member.lender_from), topology.revision),
                    };
                }
            }
            for (&bank, member) in &own_record.members {
                // The abandoned branch has activated the bank, and no successor may forget a member.
                if !record.members.contains_key(&bank) {
                    record.members.extend([(bank, member.clone())]);
                    record.set_role(bank, MemberRole::Inactive);
                }
            }
            let read_certificate = |(node, _)| {
                let path = newest.get_certificate_file(node);
                Ok((node, fs::read_to_string(&path).with_path(&path)?))
            };
            let certificates = topology.list_endpoints().map(read_certificate);
            certificates.collect::<Result<Certificates, DeployError>>()
        })?;
        let ca_certificates = files::read_text(&newest.path.join(CA_CERTIFICATE_FILE))?;
        let path = self.bundle.path.join(CA_CERTIFICATE_FILE);
        files::write_file(&path, &ca_certificates, Access::Public)
    }
}
