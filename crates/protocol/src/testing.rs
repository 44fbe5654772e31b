//! A cluster description with all of its secrets, for tests and simulators.

use std::collections::BTreeMap;

use rand::CryptoRng;

use crate::{
    GROUP_SIZE,
    document::Application,
    ids::{BankId, Digest, GroupId, JobId, NodeId, SeedTableId, ShardId, WorkerId},
    job::{Job, JobHeader},
    keys::RootSecret,
    policy::Policy,
    sealing::{SealError, Sealer, SeedExchange, VALUE_COUNT},
    subject::{BorrowerSalt, JobSubject},
    time::Timestamp,
    topology::{
        BankEntry, ClusterSettings, Endpoint, GroupEntry, TOPOLOGY_FORMAT_VERSION, Topology,
        WorkerEntry,
    },
};

/// The borrower of every test job.
pub const BORROWER_ID: &str = "b-1";

/// A topology of one shard, whose endpoints are placeholders.
pub struct TestCluster {
    /// The public description.
    pub topology: Topology,
    /// The root secret of every agent and worker.
    pub secrets: BTreeMap<NodeId, RootSecret>,
    /// The sealer of every bank.
    pub sealers: BTreeMap<BankId, Sealer>,
    /// The tables that [`Self::seal_job`] takes as reported. Other groups get their seeds in each position.
    pub table_ids: BTreeMap<GroupId, SeedTableId>,
}

fn build_endpoint() -> Endpoint {
    Endpoint {
        address: "127.0.0.1:1".to_owned(),
        tls_key_digest: Digest::default(),
    }
}

/// Returns a subject under `policy` that commits to [`BORROWER_ID`] with the default salt, and to
/// no application.
pub fn build_subject(policy: &Policy) -> JobSubject {
    JobSubject {
        policy: policy.get_id(),
        borrower_commitment: BorrowerSalt::default().commit_to_borrower(BORROWER_ID),
        application_commitment: Digest::default(),
        consortium_wide: false,
        missing_contributors: Vec::new(),
    }
}

/// Returns the application with `amounts` in circuit order. An omitted amount is 0.
pub fn build_application(amounts: &[u64]) -> Application {
    let get_amount = |index| amounts.get(index).copied().unwrap_or_default();
    Application {
        monthly_income_cents: get_amount(0),
        requested_amount_cents: get_amount(1),
        monthly_payment_cents: get_amount(2),
        variable_rate_amount_cents: get_amount(3),
    }
}

/// Delivers one round of requests and responses among the `live_members`.
pub fn deliver_seed_requests(
    exchanges: &mut [SeedExchange; GROUP_SIZE],
    live_members: &[u8],
    rng: &mut impl CryptoRng,
) {
    for &member in live_members {
        for (peer, request) in exchanges[usize::from(member)].list_requests() {
            if live_members.contains(&peer)
                && let Some(seeds) =
                    exchanges[usize::from(peer)].handle_message(member, request, rng)
            {
                exchanges[usize::from(member)].handle_message(peer, seeds, rng);
            }
        }
    }
}

impl TestCluster {
    /// Creates `bank_count` banks (at least 5), which operate the workers of `group_count` groups in turn.
    pub fn new(bank_count: u16, group_count: u16, rng: &mut impl CryptoRng) -> Self {
        let mut secrets = BTreeMap::new();
        let mut sealers = BTreeMap::new();
        let mut banks = BTreeMap::new();
        for bank in (0..bank_count).map(BankId) {
            let secret = RootSecret::generate(rng);
            banks.insert(
                bank,
                BankEntry {
                    endpoint: build_endpoint(),
                    further_endpoints: Vec::new(),
                    first_added_index: None,
                    secret_lost_at: None,
                    verifying_key: secret.derive_verifying_key(),
                },
            );
            sealers.insert(bank, Sealer::new(bank, &secret));
            secrets.insert(NodeId::Agent(bank.into()), secret);
        }
        let mut groups = BTreeMap::new();
        for group in (0..group_count).map(GroupId) {
            let members = std::array::from_fn(|member| {
                let secret = RootSecret::generate(rng);
                let sealing_key = secret.derive_sealing_key();
                secrets.insert(
                    NodeId::Worker(WorkerId {
                        group,
                        member: member as u8,
                    }),
                    secret,
                );
                let operator = BankId((group.0 * GROUP_SIZE as u16 + member as u16) % bank_count);
                WorkerEntry {
                    endpoint: build_endpoint(),
                    operator,
                    sealing_key,
                }
            });
            groups.insert(
                group,
                GroupEntry {
                    shard: ShardId(0),
                    is_draining: false,
                    key_generation: 0,
                    members,
                },
            );
        }
        let topology = Topology {
            format_version: TOPOLOGY_FORMAT_VERSION,
            revision: 1,
            settings: ClusterSettings::default(),
            banks,
            shards: BTreeMap::from([(ShardId(0), std::array::from_fn(|_| build_endpoint()))]),
            groups,
            spares: BTreeMap::new(),
            shard_table: vec![ShardId(0)],
            rotation: None,
            removed_banks: Default::default(),
            removed_entries: Default::default(),
            retired_keys: Default::default(),
            revoked_keys: Default::default(),
            replacement_revisions: Default::default(),
        };
        Self {
            topology,
            secrets,
            sealers,
            table_ids: BTreeMap::new(),
        }
    }

    /// Lets the members of `group` complete their seed tables, and records the table as reported.
    ///
    /// # Panics
    /// If the cluster does not have `group`.
    pub fn exchange_seeds(
        &mut self,
        group: GroupId,
        rng: &mut impl CryptoRng,
    ) -> [SeedExchange; GROUP_SIZE] {
        let mut exchanges = std::array::from_fn(|member| {
            let worker = WorkerId {
                group,
                member: member as u8,
            };
            SeedExchange::new(
                worker,
                &self.secrets[&NodeId::Worker(worker)],
                &self.topology,
                None,
            )
        });
        deliver_seed_requests(&mut exchanges, &[0, 1, 2, 3, 4], rng);
        let id = exchanges[0].get_table_id().expect("all members answered");
        self.table_ids.insert(group, id);
        exchanges
    }

    /// Returns a header for bank 0 with the first `contributor_count` banks and the first two groups.
    pub fn build_header(
        &self,
        job_id: JobId,
        policy: &Policy,
        deadline: Timestamp,
        contributor_count: u16,
    ) -> JobHeader {
        JobHeader {
            document_revision: crate::document::DOCUMENT_REVISION,
            reference: None,
            job_id,
            submitter: BankId(0),
            request_digest: Digest::default(),
            policy_digest: policy.digest,
            deadline,
            contributors: (0..contributor_count).map(BankId).collect(),
            candidates: self.topology.groups.keys().copied().take(2).collect(),
            subject: Some(build_subject(policy).into()),
        }
    }

    /// Commits `header` to `application`, and seals that and one of `positions` for each of the header's contributors.
    ///
    /// # Panics
    /// If the header names a bank that the cluster does not have.
    pub fn seal_job(
        &mut self,
        mut header: JobHeader,
        policy: &Policy,
        application: impl AsRef<[u64]>,
        positions: &[[u64; VALUE_COUNT]],
        rng: &mut impl CryptoRng,
    ) -> Result<Job, SealError> {
        const UNKNOWN_BANK: &str = "the header names banks of the cluster";
        let secret = &self.secrets[&NodeId::Agent(header.submitter.into())];
        let application = build_application(application.as_ref());
        header.subject = Some(secret.derive_request_key(&header).build_subject(
            policy.get_id(),
            BORROWER_ID,
            &application,
            &header.candidates,
        ));
        let sealer = self.sealers.get_mut(&header.submitter).expect(UNKNOWN_BANK);
        let get_table_id = |group| self.table_ids.get(&group).copied();
        let application = sealer.seal_application(
            &self.topology,
            &header,
            &application,
            secret,
            get_table_id,
            rng,
        )?;
        let contributions = (header.contributors.iter().zip(positions))
            .map(|(bank, &position)| {
                self.sealers
                    .get_mut(bank)
                    .expect(UNKNOWN_BANK)
                    .seal_position(&self.topology, &header, position, get_table_id, rng)
            })
            .collect::<Result<_, _>>()?;
        Ok(Job {
            block_count: policy.count_blocks(),
            header,
            application,
            contributions,
        })
    }
}
