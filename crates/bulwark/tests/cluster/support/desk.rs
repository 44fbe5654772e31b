//! A loan desk that retries as the API prescribes.

use std::time::{Duration, Instant};

use bulwark_deploy::BankManifest;
use bulwark_messages::{
    document::{DocumentState, JobDocument},
    issued_key::IssuedKey,
};
use bulwark_types::{
    ids::{GroupId, JobId},
    receipt::Jwks,
};
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{TIMEOUT, build_client};

#[derive(Clone)]
pub struct Desk {
    client: reqwest::Client,
    bank: BankManifest,
}

/// Returns a check that is approved if no contributor has a position.
pub fn build_request(borrower_id: &str) -> Value {
    json!({
        "borrower_id": borrower_id,
        "contributors": ["bank-01", "bank-02"],
        "timeout_ms": 20_000,
        "application": {
            "monthly_income_cents": 650_000,
            "requested_amount_cents": 2_500_000,
            "monthly_payment_cents": 48_000,
        },
    })
}

/// Checks that `document` is a verified approval, and returns the group that signed it.
pub fn assert_approved(document: &JobDocument, jwks: &Jwks) -> GroupId {
    assert_eq!(document.state, DocumentState::Succeeded, "{document:?}");
    assert!(document.verdict.unwrap().approved);
    document.verify(jwks).unwrap().group
}

impl Desk {
    pub fn new(bank: &BankManifest) -> Self {
        Self {
            client: build_client(),
            bank: bank.clone(),
        }
    }

    pub fn build_submission(
        &self,
        idempotency_key: &(impl AsRef<[u8]> + ?Sized),
        request: &Value,
    ) -> RequestBuilder {
        (self.client.post(format!("{}/v1/checks", self.bank.url)))
            .bearer_auth(self.bank.api_token.expose())
            .header("Idempotency-Key", idempotency_key.as_ref())
            .json(request)
    }

    pub async fn submit_check(
        &self,
        idempotency_key: &(impl AsRef<[u8]> + ?Sized),
        request: &Value,
    ) -> JobDocument {
        send_with_retries(self.build_submission(idempotency_key, request)).await
    }

    pub async fn run_check(&self, idempotency_key: &str, request: &Value) -> JobDocument {
        let job_id = self.submit_check(idempotency_key, request).await.job_id;
        self.wait_until_terminal(job_id).await
    }

    pub async fn wait_until_terminal(&self, job_id: JobId) -> JobDocument {
        let document: JobDocument = self
            .fetch_json(&format!("/v1/checks/{job_id}?wait_ms=30000"))
            .await;
        assert!(document.state.is_terminal(), "{document:?}");
        document
    }

    /// Asserts that the submission gets a 422 whose body contains `expected_text`.
    pub async fn assert_unprocessable(
        &self,
        idempotency_key: &str,
        request: &Value,
        expected_text: &str,
    ) {
        let submission = self.build_submission(idempotency_key, request);
        let refusal = submission.send().await.unwrap();
        assert_eq!(refusal.status(), 422);
        let body = refusal.text().await.unwrap();
        assert!(body.contains(expected_text), "{body}");
    }

    pub async fn redeliver_callback(&self, job_id: JobId) {
        let request = (self.client).post(format!("{}/v1/checks/{job_id}/redeliver", self.bank.url));
        send_with_retries::<JobDocument>(request.bearer_auth(self.bank.api_token.expose())).await;
    }

    pub async fn issue_key(&self) -> String {
        let request = (self.client).post(format!("{}/v1/idempotency-keys", self.bank.url));
        let request = request.bearer_auth(self.bank.api_token.expose());
        send_with_retries::<IssuedKey>(request)
            .await
            .idempotency_key
    }

    pub async fn fetch_jwks(&self) -> Jwks {
        self.fetch_json("/.well-known/jwks.json").await
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> T {
        send_with_retries(self.build_read(path)).await
    }

    pub fn build_redelivery(&self, job_id: JobId) -> RequestBuilder {
        let url = format!("{}/v1/checks/{job_id}/redeliver", self.bank.url);
        self.client
            .post(url)
            .bearer_auth(self.bank.api_token.expose())
    }

    pub fn build_read(&self, path: &str) -> RequestBuilder {
        self.build_call(Method::GET, path)
    }

    pub fn build_call(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self
            .client
            .request(method, format!("{}{path}", self.bank.url));
        request.bearer_auth(self.bank.api_token.expose())
    }
}

/// Sends `request` until it is answered with neither 429 nor 503, and expects success.
async fn send_with_retries<T: DeserializeOwned>(request: RequestBuilder) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let response = request.try_clone().unwrap().send().await.unwrap();
        let status = response.status();
        let body = response.text().await.unwrap();
        if status.is_success() {
            return serde_json::from_str(&body).unwrap();
        }
        assert!(
            matches!(status.as_u16(), 429 | 503) && Instant::now() < deadline,
            "{status}: {body}"
        );
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
