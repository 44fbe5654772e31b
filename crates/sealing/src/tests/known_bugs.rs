//! Open bugs. Each test asserts the promised behaviour, and is expected to fail at that assertion.

use super::*;

/// Returns a job without contributors, in which candidate `index` gets `amounts[index]` as every
/// amount. `mask_error` is added to member 0's share of the first mask.
fn seal_application(fixture: &mut Fixture, amounts: [u64; 2], mask_error: Fp) -> Job {
    let mut job = fixture.seal_job();
    (job.header.contributors, job.contributions) = Default::default();
    let secret = &fixture.cluster.secrets[&NodeId::Agent(job.header.submitter.into())];
    let member_keys = [0, 1].map(|group| {
        Vec::from_iter((0..GROUP_SIZE).map(|member| {
            let worker = get_worker(group, member);
            let context = KeyContext {
                bank: job.header.submitter,
                verifying_key: secret.derive_verifying_key(),
                worker,
                sealing_key: fixture.cluster.secrets[&NodeId::Worker(worker)].derive_sealing_key(),
            };
            (context.agree_as_bank(&secret.derive_bank_agreement_key())).unwrap()
        }))
    });
    let request_key = secret.derive_request_key(&job.header);
    let verdict_key = secret.derive_verdict_key(&job.header);
    let candidates = [0, 1].map(|index| {
        let group = GroupId(index as u16);
        let mut masks = [0, 1, 2].map(|attempt| verdict_key.derive_mask(group, attempt));
        masks[0].sharing[0].shares[0] += mask_error;
        CandidateShares {
            member_keys: &member_keys[index],
            amounts: request_key.share_amounts(&build_application(&[amounts[index]; 4]), group),
            masks,
        }
    });
    let shares = candidates
        .iter()
        .flat_map(|candidate| candidate.amounts.iter());
    job.header.subject.as_mut().unwrap().application_commitment =
        combine_digests(shares.map(SaltedShares::compute_digest));
    let (mut range_proofs, binding) = (Vec::new(), Binding::for_range_proof(&job.header));
    for index in [0, 1, 0, 1] {
        let (source, nonce) = (SeedSource::Records(&|_, seed| seed), fixture.rng.random());
        let (keys, values) = (&member_keys[index], [amounts[index]; 3]);
        append_section(&mut range_proofs, keys, source, &binding, &nonce, values);
    }
    let binding = Binding::for_application(&job.header);
    job.application = encode_application(&binding, &candidates, &range_proofs, &mut fixture.rng);
    job
}

/// Returns the input `index` that the three members from `first_member` on would use, unless one refuses `job`.
fn open_input(
    fixture: &mut Fixture,
    job: &Job,
    group: usize,
    first_member: usize,
    index: usize,
) -> Option<Fp> {
    let [first, second, third] = [0, 1, 2].map(|offset| {
        let member = first_member + offset;
        Some((
            member,
            fixture.unseal_job(group, member, job).ok()?.shares[index],
        ))
    });
    Some(
        Polynomial::interpolate([first?, second?, third?])
            .unwrap()
            .get_secret(),
    )
}

#[test]
#[should_panic(expected = "LEAK18: the candidates accept different applications")]
fn both_candidates_evaluate_the_same_application() {
    let fixture = &mut Fixture::new(1, false);
    let mut open_amounts = |amounts| {
        let job = seal_application(fixture, amounts, Fp::ZERO);
        [0, 1].map(|group| open_input(fixture, &job, group, 0, 0).map(|amount| amount.value()))
    };
    assert_eq!(open_amounts([5, 5]), [Some(5); 2]);
    assert_ne!(
        open_amounts([5, 6]),
        [Some(5), Some(6)],
        "LEAK18: the candidates accept different applications"
    );
}

#[test]
#[should_panic(expected = "LEAK25: two plans use different masks")]
fn any_three_members_use_the_same_verdict_mask() {
    let fixture = &mut Fixture::new(1, false);
    let mut has_two_masks = |mask_error| {
        let job = seal_application(fixture, [5, 5], mask_error);
        let masks = [0, 1].map(|member| open_input(fixture, &job, 0, member, VERDICT_MASK_INDEX));
        matches!(masks, [Some(first), Some(second)] if first != second)
    };
    assert!(!has_two_masks(Fp::ZERO));
    assert!(
        !has_two_masks(Fp::ONE),
        "LEAK25: two plans use different masks"
    );
}
