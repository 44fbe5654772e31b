//! Continues after the authority's directory was rolled back.
//!
//! Invariant: the next record follows the newest published one, and names every record that only this directory has as abandoned.

use std::fs;

use bulwark_types::record::{MemberRole, RecordId};

use super::{
    Authority,
    issuer::{find_next_ca, read_matching_key},
    record::Certificates,
};
use crate::{DeployError, PublicBundle, error::WithPath};

impl Authority {
    /// Publishes the successor of `newest`, an operator's copy of a bundle that this directory has lost. It
    /// announces another CA if the directory has also lost the key of one that is not in use yet.
    pub fn resync_bundle(&self, newest: &PublicBundle) -> Result<(), DeployError> {
        // A copy from before the cluster's adoption has no record to abandon. Its CA's key shows whose bundle `newest` is.
        let has_record = self.bundle.has_record();
        let own_bundle = if has_record { &self.bundle } else { newest };
        let (own_record, newest_record) = (own_bundle.read_record()?, newest.read_record()?);
        newest_record.check_cluster(&own_record)?;
        // Two branches of release 28eb9ef9 can have equal records.
        let is_same_revision = has_record
            && own_record.get_id() == newest_record.get_id()
            && (self.bundle.read_topology()?).has_same_file(&newest.read_topology()?);
        // The holder of an abandoned slot move or recovery accepts no record that lacks it.
        if is_same_revision || own_record.check_successor(&newest_record).is_ok() {
            let revision = newest_record.revision;
            return Err(format!(
                "the authority already continues from its revision {revision}"
            ))
            .with_path(&newest.path);
        }
        self.publish_successor(newest, |topology, record, ca_certificates| {
            if let Some(certificate) = find_next_ca(ca_certificates, topology)
                && read_matching_key(&self.get_next_key_file(), certificate)?.is_none()
            {
                self.select_ca(ca_certificates, topology)?;
                ca_certificates[1] = self.create_next_ca()?;
            }
            topology.revision = topology.revision.max(own_record.revision + 1);
            record.revision = topology.revision;
            for (revision, digest) in own_record.build_successor(record.revision).ancestors {
                if !newest_record.includes_record(RecordId { revision, digest }) {
                    record.abandoned_records.insert(digest);
                }
            }
            let is_continued = |digest| record.ancestors.values().any(|other| other == digest);
            let still_abandoned = Vec::from_iter(
                (own_record.abandoned_records.iter()).filter(|&digest| !is_continued(digest)),
            );
            record.abandoned_records.extend(still_abandoned);
            // An operator who has installed only the abandoned branch has approved no change of the other,
            // and must not seem to by its revision's number.
            let is_ancestor = newest_record.includes_record(own_record.get_id());
            for (bank, member) in record.members.iter_mut().filter(|_| !is_ancestor) {
                if let Some(own) = own_record.members.get(bank).filter(|&own| own != member)
                    && !(member.is_successor(own, own_record.revision)
                        && member.lender_from.max(member.lender_until) > own_record.revision)
                {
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
        })
    }
}
