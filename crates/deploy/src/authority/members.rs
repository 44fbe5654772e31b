//! The authority's part in a bank's membership. `docs/operators/revisions.md` says when each change takes effect.

use bulwark_types::{
    ids::BankId,
    record::{ClusterRecord, MemberRole, NoBookStatement},
};

use super::{Authority, record::Certificates};
use crate::DeployError;

fn set_role(record: &mut ClusterRecord, bank: BankId, role: MemberRole) -> Result<(), DeployError> {
    record.set_role(bank, role);
    match (record.members.values()).any(|member| member.role == MemberRole::Lender) {
        true => Ok(()),
        false => Err(DeployError::Invalid(format!("{bank} is the last lender"))),
    }
}

impl Authority {
    /// Publishes a revision in which `bank` is a lender, or with its `statement` an inquiry-only member.
    pub fn activate_bank(
        &self,
        bank: BankId,
        statement: Option<NoBookStatement>,
    ) -> Result<(), DeployError> {
        let keys = Vec::from_iter(self.bundle.read_topology()?.list_verifying_keys(bank));
        if keys.is_empty() {
            return Err(DeployError::Invalid(format!(
                "the topology has no agent of {bank}; run `bulwark authority add` first"
            )));
        }
        self.revise_record(|record| match statement {
            None => set_role(record, bank, MemberRole::Lender),
            Some(statement) if keys.iter().any(|key| statement.is_valid(record, bank, key)) => {
                set_role(record, bank, MemberRole::InquiryOnly(statement))
            }
            Some(_) => Err(DeployError::Invalid(format!(
                "the statement is not signed by {bank} for this cluster with its current key, or precedes its last \
                 activation as a lender; the bank must install the newest revision and repeat `bulwark declare-no-book`"
            ))),
        })
    }

    /// Publishes a revision in which `bank` is no member. Its agents stay connected, and can read its jobs.
    pub fn deactivate_bank(&self, bank: BankId) -> Result<(), DeployError> {
        self.revise_record(|record| match record.get_role(bank) {
            MemberRole::Inactive => Err(DeployError::Invalid(format!("{bank} is not a member"))),
            _ => set_role(record, bank, MemberRole::Inactive),
        })
    }

    /// Like [`Self::deactivate_bank`], and also takes the bank's agents out of the topology.
    pub fn remove_bank(&self, bank: BankId) -> Result<(), DeployError> {
        self.publish_revision(|topology, record| {
            let verifying_keys = topology.list_verifying_keys(bank).collect();
            let entry = (topology.banks.remove(&bank))
                .ok_or_else(|| DeployError::Invalid(format!("{bank} is not a member")))?;
            topology.removed_banks.insert(bank, verifying_keys);
            topology.removed_entries.insert(bank, entry);
            set_role(record, bank, MemberRole::Inactive).map(|()| Certificates::new())
        })
    }
}
