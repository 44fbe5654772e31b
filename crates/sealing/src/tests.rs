//! Tests that need a worker's share keys or the envelope's layout.

mod known_bugs;
mod privacy;
mod seed_tables;

use std::collections::HashSet;

use bulwark_mpc::{
    degree_proof::prove_degree,
    field::Fp,
    range_proof,
    shamir::{Polynomial, reconstruct},
};
use bulwark_programs::loan::{LOAN_AMOUNT_COUNT, VERDICT_MASK_INDEX};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    InputShares, SeedExchange, UnsealError, Unsealer,
    application::{ApplicationView, BLINDING_OFFSET, CandidateShares, encode_application},
    envelope::Binding,
    position::{Section, append_section},
    seed_prefix::{SeedSource, get_prefix_length},
    share_keys::{KeyContext, MAC_LENGTH, ShareKeys},
    trim_job,
};
use crate::testing::TestCluster;
use bulwark_types::{
    GROUP_SIZE,
    ids::{BankId, GroupId, JobId, NodeId, WorkerId},
    job::{Job, JobHeader, MAX_SEALED_INPUT_BYTES},
    keys::RootSecret,
    policy::{Policy, PolicyFile},
    salted_shares::{SaltedShares, combine_digests},
    salted_shares::{append_elements, read_elements},
    testing::build_application,
    time::Timestamp,
};

const CONTRIBUTOR: BankId = BankId(1);
const GROUP: GroupId = GroupId(0);

/// Two groups whose members have their seed tables.
struct Fixture {
    rng: ChaCha8Rng,
    cluster: TestCluster,
    /// By group and member.
    exchanges: [[SeedExchange; GROUP_SIZE]; 2],
    unsealers: [[Unsealer; GROUP_SIZE]; 2],
}

fn get_worker(group: usize, member: usize) -> WorkerId {
    WorkerId {
        group: GroupId(group as u16),
        member: member as u8,
    }
}

impl Fixture {
    /// Positions carry their seeds unless `are_tables_reported`.
    fn new(seed: u64, are_tables_reported: bool) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = TestCluster::new(6, 2, &mut rng);
        let exchanges = [0, 1].map(|group| cluster.exchange_seeds(GroupId(group), &mut rng));
        cluster.table_ids.retain(|_, _| are_tables_reported);
        let unsealers = [0, 1].map(|group| {
            std::array::from_fn(|member| {
                let worker = get_worker(group, member);
                Unsealer::new(worker, &cluster.secrets[&NodeId::Worker(worker)])
            })
        });
        Self {
            rng,
            cluster,
            exchanges,
            unsealers,
        }
    }

    fn build_header(&self) -> JobHeader {
        let policy = Policy::new(PolicyFile::default()).unwrap();
        (self.cluster).build_header(JobId([7; 16]), &policy, Timestamp(5000), 2)
    }

    fn seal_job_with_header(&mut self, header: JobHeader) -> Job {
        let policy = Policy::new(PolicyFile::default()).unwrap();
        (self
            .cluster
            .seal_job(header, &policy, [1; 3], &[[2; 3]; 2], &mut self.rng))
        .unwrap()
    }

    fn seal_job(&mut self) -> Job {
        self.seal_job_with_header(self.build_header())
    }

    fn unseal_job(
        &mut self,
        group: usize,
        member: usize,
        job: &Job,
    ) -> Result<InputShares, UnsealError> {
        let tables = self.exchanges[group][member].get_tables();
        self.unsealers[group][member].unseal_job(&self.cluster.topology, tables, job, 0)
    }

    fn get_share_keys(&mut self, member: usize, bank: BankId) -> &ShareKeys {
        (self.unsealers[0][member]
            .get_share_keys(bank, self.cluster.topology.banks[&bank].verifying_key))
        .unwrap()
    }
}

/// Returns the offset of `part`, which is a slice of `envelope`.
fn locate_part(envelope: &[u8], part: &[u8]) -> usize {
    part.as_ptr().addr() - envelope.as_ptr().addr()
}

#[test]
fn shares_replaced_under_two_members_keys_are_invalid_at_the_other_three() {
    for has_table in [false, true] {
        let mut fixture = Fixture::new(1, has_table);
        let original_job = fixture.seal_job();
        let original = &original_job.contributions[1].0;
        let section = Section::find(original, 0).unwrap();
        let mut envelope = original.to_vec();
        // The first record, or without records the first correction.
        envelope[get_prefix_length(true)] ^= 1;
        let binding = Binding::for_position(&original_job.header);
        let body_digest = binding.compute_digest(&envelope[..section.get_body().len()]);
        for member in 0..2 {
            let mac = fixture
                .get_share_keys(member, CONTRIBUTOR)
                .compute_mac(&body_digest);
            envelope[locate_part(original, section.get_mac(member))..][..MAC_LENGTH]
                .copy_from_slice(&mac);
        }
        let mut job = original_job.clone();
        job.contributions[1].0 = envelope.into();

        for member in 0..2 {
            let [shares, original_shares] =
                [&job, &original_job].map(|job| fixture.unseal_job(0, member, job).unwrap().shares);
            // The last input is the proof's weight, which must depend on every member's seeds.
            assert_ne!(shares.last(), original_shares.last());
        }
        for member in 2..GROUP_SIZE {
            let result = fixture.unseal_job(0, member, &job);
            assert_eq!(result.err(), Some(UnsealError::Invalid(CONTRIBUTOR)));
        }
    }
}

#[test]
fn application_share_other_than_its_digest_is_invalid() {
    let mut fixture = Fixture::new(4, true);
    let job = fixture.seal_job();
    let (original, binding) = (&job.application.0, Binding::for_application(&job.header));
    let view = ApplicationView::parse(original, 2, 0, 0).unwrap();
    // The offset of each amount's share, after the salt. The submitter has the member's keys.
    for (offset, change) in [(16, 0), (16, 1), (24, 1), (32, 1), (40, 1)] {
        let mut envelope = original.to_vec();
        envelope[locate_part(original, view.ciphertext) + offset] ^= change;
        // A new degree proof fits the changed shares, so only the digest can refuse them.
        let keys = fixture.get_share_keys(0, BankId(0));
        let mut plaintext = view.decrypt_shares(keys, &binding).unwrap();
        plaintext[offset] ^= change;
        let shares: [Fp; LOAN_AMOUNT_COUNT] = read_elements(&plaintext[16..]);
        let blinding = [read_elements(&plaintext[BLINDING_OFFSET..]); GROUP_SIZE];
        let context = binding.compute_digest(&envelope[..view.prefix.len()]);
        let mut proof = Vec::new();
        for polynomial in prove_degree([&shares[..]; GROUP_SIZE], &blinding, &context.0) {
            append_elements(&mut proof, &polynomial.0);
        }
        envelope[locate_part(original, view.proof)..][..proof.len()].copy_from_slice(&proof);
        let mac = keys.compute_mac(&binding.compute_digest(&envelope[..view.body.len()]));
        envelope[locate_part(original, view.mac)..][..MAC_LENGTH].copy_from_slice(&mac);
        let mut changed_job = job.clone();
        changed_job.application.0 = envelope.into();
        assert_eq!(
            fixture.unseal_job(0, 0, &changed_job).err(),
            (change != 0).then_some(UnsealError::Invalid(BankId(0)))
        );
    }
}

/// Otherwise two leases with different quorums would give two verdicts for one unit of query budget.
#[test]
fn no_two_quorums_accept_different_applications() {
    let mut fixture = Fixture::new(12, true);
    let header = JobHeader {
        candidates: vec![GROUP],
        ..fixture.build_header()
    };
    let mut job = fixture.seal_job_with_header(header);
    let secret = fixture.cluster.secrets[&NodeId::Agent(BankId(0).into())].clone();
    let member_keys = Vec::from_iter((0..GROUP_SIZE).map(|member| {
        let worker = get_worker(0, member);
        let context = KeyContext {
            bank: BankId(0),
            verifying_key: secret.derive_verifying_key(),
            worker,
            sealing_key: fixture
                .cluster
                .topology
                .get_worker(worker)
                .unwrap()
                .sealing_key,
        };
        context
            .agree_as_bank(&secret.derive_bank_agreement_key())
            .unwrap()
    }));
    (job.header.contributors, job.contributions) = Default::default();
    for wrong_member in 0..GROUP_SIZE {
        for index in 0..LOAN_AMOUNT_COUNT {
            let request_key = secret.derive_request_key(&job.header);
            let mut amounts = request_key.share_amounts(&build_application(&[5; 4]), GROUP);
            amounts[wrong_member].shares[index] += Fp::ONE;
            job.header.subject.as_mut().unwrap().application_commitment =
                combine_digests(amounts.iter().map(SaltedShares::compute_digest));
            let verdict_key = secret.derive_verdict_key(&job.header);
            let candidate = CandidateShares {
                member_keys: &member_keys,
                amounts,
                masks: [0, 1, 2].map(|attempt| verdict_key.derive_mask(GROUP, attempt)),
            };
            let binding = Binding::for_application(&job.header);
            let range_proofs = [(); 2].map(|()| {
                let (mut bytes, source) = (Vec::new(), SeedSource::Records(&|_, seed| seed));
                let (binding, nonce) =
                    (Binding::for_range_proof(&job.header), fixture.rng.random());
                append_section(&mut bytes, &member_keys, source, &binding, &nonce, [5; 3]);
                bytes
            });
            job.application = encode_application(
                &binding,
                &[candidate],
                &range_proofs.concat(),
                &mut fixture.rng,
            );
            let shares = Vec::from_iter((0..GROUP_SIZE).filter_map(|member| {
                Some((
                    member,
                    fixture.unseal_job(0, member, &job).ok()?.shares[index],
                ))
            }));
            let polynomial = Polynomial::interpolate([shares[0], shares[1], shares[2]]).unwrap();
            for (member, share) in shares {
                assert_eq!(
                    polynomial.get_share(member),
                    share,
                    "wrong member {wrong_member}"
                );
            }
        }
    }
}

#[test]
fn a_member_refuses_a_change_to_any_byte_except_another_members_mac() {
    let mut fixture = Fixture::new(2, true);
    let job = fixture.seal_job();
    let original = &job.application.0;
    for member in 0..GROUP_SIZE {
        let view = ApplicationView::parse(original, 2, 0, member).unwrap();
        for (index, byte) in original.iter().enumerate() {
            let mut envelope = original.to_vec();
            envelope[index] ^= 1;
            let mut changed_job = job.clone();
            changed_job.application.0 = envelope.into();
            let is_covered =
                index < view.body.len() || view.mac.as_ptr_range().contains(&(byte as *const u8));
            let result = fixture.unseal_job(0, member, &changed_job);
            assert_eq!(result.is_err(), is_covered, "member {member}, byte {index}");
        }
    }
}

#[test]
fn a_member_refuses_a_change_to_any_byte_of_its_section_except_another_members_mac() {
    for (has_table, group, member) in [(false, 0, 0), (false, 1, 3), (true, 0, 4), (true, 1, 1)] {
        let mut fixture = Fixture::new(5, has_table);
        let job = trim_job(&fixture.seal_job(), GroupId(group as u16));
        let original = &job.contributions[1].0;
        let own_mac = Section::find(original, group)
            .unwrap()
            .get_mac(member)
            .as_ptr_range();
        for (index, byte) in original.iter().enumerate() {
            let mut envelope = original.to_vec();
            envelope[index] ^= 1;
            let mut changed_job = job.clone();
            changed_job.contributions[1].0 = envelope.into();
            let is_covered = index < original.len() - GROUP_SIZE * MAC_LENGTH
                || own_mac.contains(&(byte as *const u8));
            let result = fixture.unseal_job(group, member, &changed_job);
            assert_eq!(result.is_err(), is_covered, "member {member}, byte {index}");
        }
    }
}

#[test]
fn an_application_has_range_proofs_of_its_amounts_that_are_no_positions() {
    for (has_table, length) in [(true, 4841), (false, 6201)] {
        let mut fixture = Fixture::new(13, has_table);
        let (header, policy) = (
            fixture.build_header(),
            Policy::new(PolicyFile::default()).unwrap(),
        );
        let Fixture { cluster, rng, .. } = &mut fixture;
        let job = (cluster.seal_job(header, &policy, [9, 7, 1, 3], &[[2; 3]; 2], rng)).unwrap();
        assert_eq!(job.application.0.len(), length);
        assert!(length <= MAX_SEALED_INPUT_BYTES);
        let shares =
            [0, 2, 4].map(|member| (member, fixture.unseal_job(1, member, &job).unwrap().shares));
        let inputs = reconstruct(
            shares
                .each_ref()
                .map(|(member, shares)| (*member, &shares[..])),
        )
        .unwrap();
        let proofs = inputs[VERDICT_MASK_INDEX + 1..].chunks(range_proof::INPUT_COUNT);
        let values =
            Vec::from_iter(proofs.map(|inputs| [0, 1, 2].map(|index| inputs[index].value())));
        assert_eq!(values, [[9, 7, 1], [3, 4, 0], [2; 3], [2; 3]]);

        let view = ApplicationView::parse(&job.application.0, 2, 0, 0).unwrap();
        let mut changed_job = job.clone();
        changed_job.contributions[0].0 = view.range_proofs[1].to_vec().into();
        assert!(fixture.unseal_job(0, 0, &changed_job).is_err());
        for length in 0..length {
            changed_job = job.clone();
            changed_job.application.0.truncate(length);
            assert!(fixture.unseal_job(0, 0, &changed_job).is_err());
        }
    }
}

#[test]
fn a_trimmed_lease_gives_the_same_shares_to_its_group_only() {
    // The candidates, those with a reported table, the whole length and each section's.
    let cases = [
        (&[0, 1][..], &[0, 1][..], 964, &[482, 482][..]),
        (&[0, 1], &[1], 1304, &[822, 482]),
        (&[1, 0], &[1], 1304, &[482, 822]),
        (&[0, 1], &[], 1644, &[822, 822]),
        (&[1], &[1], 482, &[482]),
        (&[1], &[], 822, &[822]),
    ];
    for (candidates, reported_groups, whole_length, section_lengths) in cases {
        let mut fixture = Fixture::new(6, true);
        (fixture.cluster.table_ids).retain(|group, _| reported_groups.contains(&group.0));
        let job = fixture.seal_job_with_header(JobHeader {
            candidates: candidates.iter().copied().map(GroupId).collect(),
            ..fixture.build_header()
        });
        assert_eq!(job.contributions[0].0.len(), whole_length);
        for (&recipient, &section_length) in candidates.iter().zip(section_lengths) {
            let trimmed_job = trim_job(&job, GroupId(recipient));
            assert_eq!(trim_job(&trimmed_job, GroupId(recipient)), trimmed_job);
            assert_eq!(trimmed_job.contributions[0].0.len(), section_length);
            for &group in candidates {
                for member in 0..GROUP_SIZE {
                    let [shares, trimmed_shares] = [&job, &trimmed_job].map(|job| {
                        Some(fixture.unseal_job(group.into(), member, job).ok()?.shares)
                    });
                    assert!(shares.is_some());
                    assert_eq!(trimmed_shares, shares.filter(|_| group == recipient));
                }
            }
        }
    }
}

#[test]
fn the_input_digest_is_the_same_for_all_members_and_changes_with_each_input() {
    let mut fixture = Fixture::new(10, true);
    let (job, other_job) = (fixture.seal_job(), fixture.seal_job());
    let mut jobs = [(); 4].map(|()| job.clone());
    jobs[1].application = other_job.application;
    jobs[2].contributions[0] = other_job.contributions[0].clone();
    jobs[3].contributions[1] = other_job.contributions[1].clone();
    let mut all_digests = HashSet::new();
    for job in &jobs {
        let forms = [job, &trim_job(job, GROUP)];
        let digests = HashSet::<_>::from_iter((0..GROUP_SIZE).map(|member| {
            let inputs = fixture.unseal_job(0, member, forms[member % 2]);
            inputs.unwrap().input_digest
        }));
        assert_eq!(digests.len(), 1);
        all_digests.extend(digests);
    }
    assert_eq!(all_digests.len(), jobs.len());
}

#[test]
fn a_position_of_any_other_length_is_refused_before_and_after_trimming() {
    for has_table in [false, true] {
        let mut fixture = Fixture::new(9, has_table);
        let mut job = fixture.seal_job();
        let original = job.contributions[1].0.clone();
        for length in 0..2 * original.len() + 1 {
            job.contributions[1].0 = original.iter().copied().cycle().take(length).collect();
            let is_whole = [original.len() / 2, original.len()].contains(&length);
            for job in [&job, &trim_job(&job, GROUP)] {
                assert_eq!(
                    fixture.unseal_job(0, 4, job).is_ok(),
                    is_whole,
                    "length {length}"
                );
            }
        }
    }
}

#[test]
fn a_position_for_another_sealing_key_is_unreadable_at_that_member_only() {
    let mut fixture = Fixture::new(7, true);
    let mut job = fixture.seal_job();
    let Fixture { cluster, rng, .. } = &mut fixture;
    let mut topology = cluster.topology.clone();
    topology.groups.get_mut(&GROUP).unwrap().members[2].sealing_key =
        RootSecret::generate(rng).derive_sealing_key();
    let sealer = cluster.sealers.get_mut(&CONTRIBUTOR).unwrap();
    let get_table_id = |group| cluster.table_ids.get(&group).copied();
    job.contributions[1] =
        (sealer.seal_position(&topology, &job.header, [2; 3], get_table_id, rng)).unwrap();
    for member in 0..GROUP_SIZE {
        let expected = (member == 2).then_some(UnsealError::Unreadable(CONTRIBUTOR));
        assert_eq!(fixture.unseal_job(0, member, &job).err(), expected);
    }
}

#[test]
fn a_position_under_another_key_or_of_another_job_is_invalid_with_a_table_too() {
    let mut fixture = Fixture::new(11, true);
    let job = fixture.seal_job();
    let other_job = fixture.seal_job_with_header(JobHeader {
        job_id: JobId([8; 16]),
        ..fixture.build_header()
    });
    for input in [&job.contributions[0], &other_job.contributions[1]] {
        let mut changed_job = job.clone();
        changed_job.contributions[1] = input.clone();
        for member in 0..GROUP_SIZE {
            let result = fixture.unseal_job(0, member, &changed_job);
            assert_eq!(result.err(), Some(UnsealError::Invalid(CONTRIBUTOR)));
        }
    }
}
