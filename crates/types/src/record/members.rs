//! Which banks may submit checks, and which of them a consortium-wide check asks.
//!
//! Invariant: a bank that has been a lender is asked until it has signed that it has no book, or until a
//! majority of the shard's operators have installed a revision in which it is no lender.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::ClusterRecord;
use crate::{
    ids::{BankId, ClusterId, PublicKey},
    keys::{RootSecret, is_valid_signature},
    topology::Topology,
    wire,
};

const STATEMENT_LABEL: &[u8] = b"bulwark v1 no-book statement";

/// A bank that the authority has activated.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// What the bank does now.
    pub role: MemberRole,
    /// The revision that last made the bank a lender, or 0.
    pub lender_from: u64,
    /// The revision that last ended that role, or 0.
    pub lender_until: u64,
}

/// What a bank does in the consortium.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    /// It submits checks, and every consortium-wide check asks it.
    Lender,
    /// It submits checks, and none asks it.
    InquiryOnly(NoBookStatement),
    /// It is no member.
    #[default]
    Inactive,
}

/// A bank's signed statement that it has no loans, so that no check needs to ask it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoBookStatement {
    /// The bank's cluster.
    pub cluster_id: ClusterId,
    /// The bank.
    pub bank: BankId,
    /// The revision of the bank's record when it signed. A later activation as a lender voids the statement.
    pub revision: u64,
    /// In hexadecimal.
    signature: String,
}

fn build_message(cluster_id: ClusterId, bank: BankId, revision: u64) -> Vec<u8> {
    [
        STATEMENT_LABEL,
        &wire::encode(&(cluster_id, bank, revision)),
    ]
    .concat()
}

impl NoBookStatement {
    /// Signs the statement of `bank`, which has `secret` and holds `record`.
    pub fn sign(record: &ClusterRecord, bank: BankId, secret: &RootSecret) -> Self {
        let (cluster_id, revision) = (record.cluster_id, record.revision);
        let message = build_message(cluster_id, bank, revision);
        Self {
            cluster_id,
            bank,
            revision,
            signature: hex::encode(secret.derive_signing_key().sign(&message)),
        }
    }

    /// Returns whether `bank` has signed this with `key` since `record` last made it a lender.
    pub fn is_valid(&self, record: &ClusterRecord, bank: BankId, key: &PublicKey) -> bool {
        let lender_from = (record.members.get(&bank)).map_or(0, |member| member.lender_from);
        let message = build_message(record.cluster_id, bank, self.revision);
        let signature = hex::decode(&self.signature).unwrap_or_default();
        (lender_from..=record.revision).contains(&self.revision)
            && is_valid_signature(key, &message, &signature)
    }
}

impl Member {
    /// Returns whether this entry can follow `previous`, from a record with `previous_revision`. A change of
    /// role must be dated after that revision, or an earlier approval or statement would count for it.
    pub fn is_successor(&self, previous: &Self, previous_revision: u64) -> bool {
        let is_change_dated = match (
            previous.role == MemberRole::Lender,
            self.role == MemberRole::Lender,
        ) {
            (true, false) => self.lender_until > previous_revision,
            (false, true) => self.lender_from > previous_revision,
            _ => true,
        };
        is_change_dated
            && self.lender_from >= previous.lender_from
            && self.lender_until >= previous.lender_until
    }
}

impl ClusterRecord {
    /// Returns the role of `bank`, which is `Inactive` until the authority activates it.
    pub fn get_role(&self, bank: BankId) -> &MemberRole {
        (self.members.get(&bank)).map_or(&MemberRole::Inactive, |member| &member.role)
    }

    /// If `bank` is inquiry-only, returns the revision that has ended its role as a lender, or 0 if it has never been one.
    pub fn get_inquiry_only_revision(&self, bank: BankId) -> Option<u64> {
        let member = self.members.get(&bank)?;
        matches!(member.role, MemberRole::InquiryOnly(_)).then_some(member.lender_until)
    }

    /// Gives `bank` that `role` from this revision on.
    pub fn set_role(&mut self, bank: BankId, role: MemberRole) {
        let member = self.members.entry(bank).or_default();
        match (
            member.role == MemberRole::Lender,
            role == MemberRole::Lender,
        ) {
            (false, true) => member.lender_from = self.revision,
            (true, false) => member.lender_until = self.revision,
            _ => {}
        }
        member.role = role;
    }

    /// Returns the banks whose books a consortium-wide check asks in a shard. A majority of its operators have
    /// installed `approved_revision` or a later one, and its leader's operator has installed `topology`.
    pub fn list_asked_banks(
        &self,
        approved_revision: u64,
        topology: &Topology,
    ) -> BTreeSet<BankId> {
        let is_asked = |bank, member: &Member| match &member.role {
            MemberRole::Lender => true,
            _ if member.lender_until <= approved_revision => false,
            MemberRole::InquiryOnly(statement) => !(topology.list_verifying_keys(bank))
                .any(|key| statement.is_valid(self, bank, &key)),
            MemberRole::Inactive => true,
        };
        let members = self.members.iter();
        (members.filter_map(|(&bank, member)| is_asked(bank, member).then_some(bank))).collect()
    }
}
