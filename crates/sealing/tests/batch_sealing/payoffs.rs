//! Refinances and options, from the submitter's plaintext to the header that the members sign.

use bulwark_mpc::field::Fp;
use bulwark_sealing::{
    RequestSecrets,
    testing::{SectionChange, build_request},
};
use bulwark_types::{
    MAX_AMOUNT_CENTS,
    options::{CheckOptions, HoldRequest},
    testing::build_application,
};

use super::*;

const SUBMITTER: BankId = BankId(0);
const LOAN: [u64; 4] = [800_000, 32_000_000, 205_000, 0];

impl Fixture {
    /// Returns rows of one submitter, each of whose borrowers has one mortgage.
    fn with_requests(requests: &[RequestSecrets]) -> Self {
        let mut fixture = Self::with_checks(requests.len(), true, |checks| {
            for check in checks {
                (check.submitter, check.is_consortium_wide) = (SUBMITTER, false);
                check.positions = vec![(CONTRIBUTOR, [32_000_000, 8_000_000, 240_000])];
            }
        });
        let secret = fixture.get_secret(SUBMITTER).clone();
        let Self {
            cluster,
            lease,
            rng,
            ..
        } = &mut fixture;
        let requests = Vec::from_iter(requests.iter().cloned().map(Some));
        let table_id = cluster.table_ids.get(&GROUP).copied();
        let (input, facts) = (cluster.sealers.get_mut(&SUBMITTER).unwrap())
            .seal_applications(
                &cluster.topology,
                &lease.header,
                table_id,
                &requests,
                &secret,
                rng,
            )
            .unwrap();
        lease.applications = facts;
        fixture.replace_input(
            fixture.find_input(SUBMITTER, InputKind::Applications),
            input,
        );
        fixture
    }
}

fn build_refinance(payoff: [u64; 3]) -> RequestSecrets {
    build_request(&[&LOAN[..], &payoff].concat())
}

#[test]
fn payoff_is_subtracted_and_committed_beside_a_row_without_one() {
    let requests = [[0; 3], [32_000_000, 240_000, 8_000_000], [0, 240_000, 0]].map(build_refinance);
    let mut fixture = Fixture::with_requests(&requests);
    let run = fixture.evaluate_lease(FIRST_PLAN);
    let remaining_debts = [
        [32_000_000, 8_000_000, 240_000],
        [0; 3],
        [32_000_000, 8_000_000, 0],
    ];
    for (index, debt) in remaining_debts.into_iter().enumerate() {
        let check = &mut fixture.checks[index];
        (check.application, check.positions[0].1) = (LOAN, debt);
        assert_eq!(compute_verdict(check).approved, index == 1);
        fixture.assert_verdict(&run, 0, index);
        let header = run.evaluations[0].get_job_header(index).unwrap();
        let key = fixture.get_secret(SUBMITTER).derive_request_key(header);
        let commitment = header.subject.as_ref().unwrap().application_commitment;
        let is_committed = |request: &RequestSecrets| {
            key.commit_to_application(&request.application, &[GROUP]) == commitment
        };
        assert_eq!(
            requests.each_ref().map(is_committed),
            array::from_fn(|other| other == index)
        );
    }
}

#[test]
fn payoff_out_of_range_fails_only_its_row() {
    let negative = Fp::MODULUS - 1;
    let payoffs = [
        [MAX_AMOUNT_CENTS; 3],
        [MAX_AMOUNT_CENTS + 1, 0, 0],
        [0, MAX_AMOUNT_CENTS + 1, 0],
        [5, 0, 6],
        [negative, 0, 0],
        [0, negative, 0],
        [5, 0, negative],
    ];
    let run = Fixture::with_requests(&payoffs.map(build_refinance)).evaluate_lease(FIRST_PLAN);
    assert!(matches!(
        run.list_states(0)[0],
        RowState::Finished(Outcome::Succeeded { .. })
    ));
    for index in 1..payoffs.len() {
        assert_eq!(run.list_states(index)[0], OUT_OF_RANGE, "row {index}");
    }
}

#[test]
fn input_has_one_length_with_and_without_a_payoff() {
    let [first, second] = [[0; 3], [9, 9, 9]].map(|payoff| {
        let fixture = Fixture::with_requests(&[build_refinance(payoff)]);
        let index = fixture.find_input(SUBMITTER, InputKind::Applications);
        fixture.inputs[index].get_input().0.len()
    });
    assert_eq!(first, second);
}

/// A submitter proves and shares a payoff, and shows digests that a request without one would have.
#[test]
fn payoff_under_the_digests_of_a_plain_application_is_invalid() {
    let mut fixture = Fixture::with_requests(&[build_refinance([0; 3])]);
    let secret = fixture.get_secret(SUBMITTER).clone();
    let Fixture {
        cluster,
        lease,
        rng,
        ..
    } = &mut fixture;
    let key = secret
        .get_row_secret(&lease.header.rows[0])
        .derive_request_key();
    let plain_shares = key.share_application(&build_application(&LOAN), GROUP);
    let plain_digests = plain_shares
        .each_ref()
        .map(|shares| shares.compute_digest().0);
    let replace_digests =
        |section: &mut [u8]| section[48..208].copy_from_slice(plain_digests.as_flattened());
    let (input, facts) = (cluster.sealers.get_mut(&SUBMITTER).unwrap())
        .seal_changed_applications(
            &cluster.topology,
            &lease.header,
            &build_refinance([32_000_000, 240_000, 0]).application,
            &secret,
            SectionChange::Bytes(&replace_digests),
            rng,
        )
        .unwrap();
    lease.applications[0].options_commitment = facts[0].options_commitment;
    lease.applications[0].verdict_nonce = facts[0].verdict_nonce;
    fixture.replace_input(
        fixture.find_input(SUBMITTER, InputKind::Applications),
        input,
    );
    let invalid = RowState::Blocked(UnsealError::Invalid(SUBMITTER).into());
    assert_eq!(
        fixture.evaluate_lease(FIRST_PLAN).list_states(0),
        [invalid; GROUP_SIZE]
    );
}

#[test]
fn members_sign_only_the_options_that_the_submitter_sealed() {
    let mut request = build_refinance([0; 3]);
    request.options.hold = Some(HoldRequest {
        id: "loan-1".into(),
        ttl_seconds: 60,
    });
    let mut fixture = Fixture::with_requests(&[request.clone()]);
    let run = fixture.evaluate_lease(FIRST_PLAN);
    let header = run.evaluations[0].get_job_header(0).unwrap();
    let key = fixture.get_secret(SUBMITTER).derive_request_key(header);
    let commitment = header.subject.as_ref().unwrap().options_commitment;
    assert_eq!(commitment, Some(key.commit_to_options(&request.options)));

    fixture.lease.applications[0].options_commitment =
        key.commit_to_options(&CheckOptions::default());
    let invalid = RowState::Blocked(UnsealError::Invalid(SUBMITTER).into());
    assert_eq!(
        fixture.evaluate_lease(FIRST_PLAN).list_states(0),
        [invalid; GROUP_SIZE]
    );
}
