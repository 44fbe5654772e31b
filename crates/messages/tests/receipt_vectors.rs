//! Generates the published test vectors of receipts, and runs the Rust verifier on them.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::{env, fs};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bulwark_messages::{
    document::{CheckRequest, JobDocument},
    ledger_api::{JobRecord, JobState},
};
use bulwark_mpc::{field::Fp, shamir::Polynomial};
use bulwark_types::{
    ids::{BankId, Digest, GroupId, JobId, PublicKey},
    job::{FailureReason, JobHeader, Outcome, SignedResult, VerdictNonce},
    keys::RootSecret,
    policy::Policy,
    receipt::{Jwks, build_signing_input},
    salted_shares::combine_digests,
    subject::JobSubject,
    time::Timestamp,
};
use serde_json::{Value, json};

const VECTOR_FILE: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../clients/test-vectors/receipts.json"
);
const POLICY_TEXT: &str = include_str!("../../../deploy/policies/mortgage-v1.json");
/// Above 255, so that its byte order matters.
const GROUP: GroupId = GroupId(258);
const DEADLINE: Timestamp = Timestamp(1_800_000_003_000);

fn build_signing_key() -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[2; 32]).unwrap()
}

/// Returns `base` with the members of `patch`, which a null removes (RFC 7396).
fn merge_patch(base: &Value, patch: Value) -> Value {
    let (Some(base), Value::Object(members)) = (base.as_object(), &patch) else {
        return patch;
    };
    let mut merged = base.clone();
    for (name, value) in members {
        match value {
            Value::Null => merged.remove(name),
            _ => merged.insert(
                name.clone(),
                merge_patch(base.get(name).unwrap_or(&Value::Null), value.clone()),
            ),
        };
    }
    merged.into()
}

/// Returns the document that a group signs for `request`, whether or not an agent would accept that. `value` is the
/// unmasked verdict, or `None` for a failure.
fn sign_job(request: &Value, value: Option<u64>, change_header: fn(&mut JobHeader)) -> Value {
    let request: CheckRequest = serde_json::from_value(request.clone()).unwrap();
    let (secret, options) = (
        "01".repeat(32).parse::<RootSecret>().unwrap(),
        request.get_options(),
    );
    let policy = Policy::new(serde_json::from_str(POLICY_TEXT).unwrap()).unwrap();
    let job_id = JobId([0x5f; 16]);
    let mut header = JobHeader {
        job_id,
        submitter: BankId(0),
        request_digest: secret.derive_request_digest(job_id, b"request"),
        policy_digest: policy.digest,
        deadline: DEADLINE,
        contributors: request
            .contributors
            .clone()
            .unwrap_or((0..3).map(BankId).collect()),
        candidates: vec![GROUP],
        subject: None,
        document_revision: 2,
        reference: None,
    };
    let key = secret.derive_request_key(&header);
    header.subject = Some(Box::new(JobSubject {
        policy: policy.get_id(),
        borrower_commitment: (key.derive_salt(options.get_hold_id()))
            .commit_to_applicants(&request.list_applicant_ids()),
        application_commitment: Digest::default(),
        consortium_wide: request.contributors.is_none(),
        missing_contributors: Vec::new(),
        options_commitment: Some(key.commit_to_options(&options)),
    }));
    change_header(&mut header);
    header.subject.as_mut().unwrap().application_commitment =
        key.commit_to_application(&request.application, &header.candidates);
    let (attempt, nonce) = (1, VerdictNonce([3; 16]));
    let mask = secret
        .derive_batch_verdict_key(&header, nonce)
        .derive_mask(GROUP, attempt);
    let polynomial =
        Polynomial::interpolate([0, 1, 2].map(|member| (member, mask.sharing[member].shares[0])));
    let outcome = value.map_or(Outcome::Failed(FailureReason::InputOutOfRange), |value| {
        Outcome::Succeeded {
            masked_verdict: (polynomial.unwrap().get_secret() + Fp::new(value)).value(),
            mask_commitment: combine_digests(
                mask.sharing.iter().map(|shares| shares.compute_digest()),
            ),
        }
    });
    let signature =
        build_signing_key().sign(build_signing_input(&header, GROUP, attempt, &outcome).as_bytes());
    let result = SignedResult {
        group: GROUP,
        attempt,
        outcome,
        signature: signature.as_ref().to_vec().into(),
        verdict_nonce: Some(nonce),
    };
    let state = JobState::Completed {
        decided_at: DEADLINE.subtract_ms(2980),
        result,
    };
    json!(
        JobDocument::build(
            &JobRecord {
                header,
                fee_cents: 25,
                state
            },
            &secret
        )
        .unwrap()
    )
}

fn build_vectors() -> Value {
    let policy: Value = serde_json::from_str(POLICY_TEXT).unwrap();
    let (mut jobs, mut cases) = (serde_json::Map::new(), Vec::new());
    let plain = json!({
        "borrower_id": "Müller-123",
        "policy": "mortgage",
        "application": {"monthly_income_cents": 800_000, "requested_amount_cents": 32_000_000, "monthly_payment_cents": 205_000, "variable_rate_amount_cents": 1_000_000},
    });
    let change_request = |patch| merge_patch(&plain, patch);
    let payoff = json!({"payoff_balance_cents": 17_179_869_183_u64, "payoff_monthly_payment_cents": 240_000, "payoff_variable_rate_cents": 8_000_000});
    let refinance = change_request(json!({"application": payoff}));
    let change_refinance =
        |application| merge_patch(&refinance, json!({"application": application}));
    let joint = change_request(json!({"co_borrower_ids": ["b-2", "𝄞-3"]}));
    let hold = change_request(json!({"hold": {"id": "loan-8841-é", "ttl_seconds": 259_200}}));
    let review = change_request(json!({"priority": "background", "callback": false}));
    let named = change_request(json!({"contributors": ["bank-01", "bank-02"]}));
    let keep_header: fn(&mut JobHeader) = |_| {};
    let mut add_job = |name: &str, request: &Value, value, change_header, is_valid: bool| {
        jobs.insert(name.into(), sign_job(request, value, change_header));
        cases.push(json!({"name": name, "job": jobs[name], "request": request, "policy": policy, "is_valid": is_valid}));
    };
    add_job("approved", &plain, Some(7), keep_header, true);
    add_job("declined", &plain, Some(2), keep_header, true);
    add_job("failed", &plain, None, keep_header, true);
    add_job(
        "incomplete",
        &plain,
        Some(15),
        |header| header.set_missing_contributors(vec![BankId(1)]),
        true,
    );
    add_job("named contributors", &named, Some(7), keep_header, true);
    let downgrade_header: fn(&mut JobHeader) = |header| {
        header.candidates.insert(0, GroupId(7));
        header.subject.as_mut().unwrap().options_commitment = None;
    };
    add_job("revision 2", &plain, Some(7), downgrade_header, true);
    add_job("joint", &joint, Some(7), keep_header, true);
    add_job("refinance", &refinance, Some(7), keep_header, true);
    add_job(
        "only a payment is paid off",
        &change_request(json!({"application": {"payoff_monthly_payment_cents": 1}})),
        Some(7),
        keep_header,
        true,
    );
    add_job("hold", &hold, Some(7), keep_header, true);
    add_job("review", &review, Some(5), keep_header, true);
    for (name, application, is_valid) in [
        (
            "new loan is at the limit of dti_ok",
            json!({"monthly_payment_cents": 344_000}),
            true,
        ),
        (
            "new loan alone fails dti_ok",
            json!({"monthly_payment_cents": 344_001}),
            false,
        ),
        (
            "new loan alone fails exposure_ok",
            json!({"requested_amount_cents": 48_000_001}),
            false,
        ),
        (
            "new loan alone fails stress_ok",
            json!({"monthly_payment_cents": 340_000, "variable_rate_amount_cents": 32_000_000}),
            false,
        ),
    ] {
        add_job(
            name,
            &change_refinance(application),
            Some(7),
            keep_header,
            is_valid,
        );
    }

    let mut add_variant = |name: &str, base_name: &str, patch: Value, is_valid: bool| {
        let base = cases.iter().find(|case| case["name"] == base_name).unwrap();
        let case = merge_patch(
            &merge_patch(base, patch),
            json!({"name": name, "is_valid": is_valid}),
        );
        cases.push(case);
    };
    add_variant(
        "no request",
        "refinance",
        json!({"request": null, "policy": null, "job": {"request_key": null}}),
        true,
    );
    add_variant("no policy", "approved", json!({"policy": null}), true);
    add_variant(
        "explicit defaults",
        "approved",
        json!({"request": {"co_borrower_ids": [], "priority": "live", "callback": true, "timeout_ms": 5000, "application": {"payoff_balance_cents": 0}}}),
        true,
    );
    add_variant(
        "contributors in another order",
        "named contributors",
        json!({"request": {"contributors": ["bank-02", "bank-01"]}}),
        true,
    );
    let receipts = ["approved", "declined"].map(|name| {
        jobs[name]["receipt"]
            .as_str()
            .unwrap()
            .rsplit_once('.')
            .unwrap()
    });
    for (name, base_name, patch) in [
        (
            "signature of another payload",
            "approved",
            json!({"job": {"receipt": format!("{}.{}", receipts[0].0, receipts[1].1)}}),
        ),
        (
            "decline shown as an approval",
            "declined",
            json!({"job": {"verdict": jobs["approved"]["verdict"]}}),
        ),
        (
            "incomplete check shown as an approval",
            "incomplete",
            json!({"job": {"verdict": {"approved": true}}}),
        ),
        (
            "missing bank is omitted",
            "incomplete",
            json!({"job": {"missing_contributors": []}}),
        ),
        (
            "failure shown with a verdict",
            "failed",
            json!({"job": {"verdict": jobs["approved"]["verdict"]}}),
        ),
        (
            "other verdict_key",
            "approved",
            json!({"job": {"verdict_key": "00".repeat(32)}}),
        ),
        (
            "other request_key",
            "approved",
            json!({"job": {"request_key": "00".repeat(32)}}),
        ),
        (
            "other job_id",
            "approved",
            json!({"job": {"job_id": "00".repeat(16)}}),
        ),
        (
            "other policy version",
            "approved",
            json!({"job": {"policy": {"version": 2}}}),
        ),
        ("other fee", "failed", json!({"job": {"fee": "charged"}})),
        (
            "decided after the deadline",
            "approved",
            json!({"job": {"decided_at": DEADLINE.add_ms(1)}}),
        ),
        (
            "named check shown as consortium-wide",
            "named contributors",
            json!({"job": {"consortium_wide": true}}),
        ),
        (
            "contributors are removed from the request",
            "named contributors",
            json!({"request": {"contributors": null}}),
        ),
        (
            "other spelling of the borrower",
            "approved",
            json!({"request": {"borrower_id": "müller-123"}}),
        ),
        (
            "other income",
            "approved",
            json!({"request": {"application": {"monthly_income_cents": 800_001}}}),
        ),
        (
            "income plus the modulus",
            "approved",
            json!({"request": {"application": {"monthly_income_cents": 800_000 + Fp::MODULUS}}}),
        ),
        (
            "other policy name",
            "approved",
            json!({"request": {"policy": null}}),
        ),
        (
            "unknown member of the request",
            "approved",
            json!({"request": {"guarantor_id": "b-2"}}),
        ),
        (
            "unknown member of the application",
            "approved",
            json!({"request": {"application": {"rent_cents": 1}}}),
        ),
        (
            "co-borrower is added",
            "approved",
            json!({"request": {"co_borrower_ids": ["b-2"]}}),
        ),
        (
            "co-borrowers are removed",
            "joint",
            json!({"request": {"co_borrower_ids": null}}),
        ),
        (
            "co-borrowers in another order",
            "joint",
            json!({"request": {"co_borrower_ids": ["𝄞-3", "b-2"]}}),
        ),
        (
            "payoff is removed",
            "only a payment is paid off",
            json!({"request": {"application": {"payoff_monthly_payment_cents": null}}}),
        ),
        (
            "other payoff",
            "refinance",
            json!({"request": {"application": {"payoff_variable_rate_cents": 8_000_001}}}),
        ),
        (
            "payoff without the policy",
            "refinance",
            json!({"policy": null}),
        ),
        (
            "payoff with laxer rules",
            "new loan alone fails dti_ok",
            json!({"policy": {"rules": {"max_dti_bps": 9000}}}),
        ),
        (
            "hold is removed",
            "hold",
            json!({"request": {"hold": null}}),
        ),
        (
            "other ttl_seconds",
            "hold",
            json!({"request": {"hold": {"ttl_seconds": 259_201}}}),
        ),
        (
            "empty hold is added",
            "approved",
            json!({"request": {"hold": {"id": "", "ttl_seconds": 0}}}),
        ),
        (
            "priority is removed",
            "review",
            json!({"request": {"priority": null}}),
        ),
        (
            "callback is removed",
            "review",
            json!({"request": {"callback": null}}),
        ),
        (
            "priority is added to revision 2",
            "revision 2",
            json!({"request": {"priority": "background"}}),
        ),
    ] {
        add_variant(name, base_name, patch, false);
    }
    let public_key = PublicKey(
        build_signing_key()
            .public_key()
            .as_ref()
            .try_into()
            .unwrap(),
    );
    json!({"format_version": 1, "jwks": Jwks::new([(GROUP, public_key)]), "cases": cases})
}

/// Puts each case on a line of its own.
fn format_vectors(vectors: &Value) -> String {
    let cases = Vec::from_iter(
        vectors["cases"]
            .as_array()
            .unwrap()
            .iter()
            .map(Value::to_string),
    );
    let (version, jwks) = (&vectors["format_version"], &vectors["jwks"]);
    format!(
        "{{\"format_version\":{version},\"jwks\":{jwks},\"cases\":[\n{}\n]}}\n",
        cases.join(",\n")
    )
}

fn verify_case(case: &Value, jwks: &Jwks) -> Result<(), Box<dyn std::error::Error>> {
    let document: JobDocument = serde_json::from_value(case["job"].clone())?;
    let policy = serde_json::from_value::<Option<_>>(case["policy"].clone())?
        .map(Policy::new)
        .transpose()?;
    match serde_json::from_value(case["request"].clone())? {
        Some(request) => document.verify_with_request(jwks, &request, policy.as_ref())?,
        None => document.verify(jwks)?,
    };
    Ok(())
}

#[test]
fn published_receipt_vectors_are_current_and_verify_as_they_say() {
    let generated_vectors = build_vectors();
    if env::var_os("BULWARK_UPDATE_GOLDEN").is_some() {
        fs::write(VECTOR_FILE, format_vectors(&generated_vectors)).unwrap();
    }
    let vectors: Value = serde_json::from_str(&fs::read_to_string(VECTOR_FILE).unwrap()).unwrap();
    assert!(
        vectors == generated_vectors,
        "the vectors have changed; if only cases were added, run scripts/update-golden"
    );
    let jwks = serde_json::from_value(vectors["jwks"].clone()).unwrap();
    for case in vectors["cases"].as_array().unwrap() {
        let result = verify_case(case, &jwks);
        assert_eq!(
            case["is_valid"],
            result.is_ok(),
            "{}: {result:?}",
            case["name"]
        );
    }
}
