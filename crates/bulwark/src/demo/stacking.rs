//! A borrower who applies at several banks before any loan is booked.

use anyhow::{Context, ensure};
use bulwark_deploy::ClusterManifest;
use bulwark_messages::document::{Application, CheckRequest, HoldRequest};
use bulwark_types::{ids::BankId, receipt::Jwks, verdict::Verdict};

use crate::agent_client::AgentClient;

pub const BORROWER_ID: &str = "frank";
pub const BANKS: [BankId; 3] = [BankId(1), BankId(2), BankId(4)];
const HOLD_TTL_SECONDS: u32 = 3 * 24 * 3600;

/// Returns a loan of which the default policy allows exactly one.
pub fn build_application() -> Application {
    Application {
        monthly_income_cents: 600_000,
        requested_amount_cents: 4_000_000,
        monthly_payment_cents: 150_000,
        ..Application::default()
    }
}

/// Applies at each of [`BANKS`] in turn, and returns the verified verdicts. With holds, only the first may approve.
pub async fn apply_at_banks(
    manifest: &ClusterManifest,
    has_holds: bool,
) -> anyhow::Result<Vec<Verdict>> {
    let request = CheckRequest {
        borrower_id: BORROWER_ID.to_owned(),
        application: build_application(),
        hold: has_holds.then(|| HoldRequest {
            id: "loan-1".to_owned(),
            ttl_seconds: HOLD_TTL_SECONDS,
        }),
        ..CheckRequest::default()
    };
    let mut verdicts = Vec::new();
    for bank in BANKS {
        let client = AgentClient::for_bank(manifest.get_bank(bank)?)?;
        let jwks: Jwks = client.fetch_json("/.well-known/jwks.json").await?;
        let document = client
            .submit_check(&format!("{BORROWER_ID}-{has_holds}"), &request)
            .await?;
        let document = client.wait_until_terminal(document).await?;
        document.verify_with_request(&jwks, &request, None)?;
        let verdict = document.verdict.context("the check has no verdict")?;
        let must_approve = !has_holds || verdicts.is_empty();
        ensure!(
            verdict.approved == must_approve && verdict.complete == Some(true),
            "the check of {BORROWER_ID} at {bank} has verdict {verdict:?}, expected approved={must_approve}"
        );
        verdicts.push(verdict);
    }
    Ok(verdicts)
}
