//! The API tokens and webhook secrets, which follow the changes of the configuration file.

use std::sync::Arc;

use anyhow::{Context, ensure};
use aws_lc_rs::{constant_time::verify_slices_are_equal, hmac};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use bulwark_node::{AgentTable, convert_toml};
use bulwark_types::ids::{Digest, compute_sha256};
use parking_lot::RwLock;
use tokio::sync::watch;
use zeroize::Zeroizing;

use crate::config::{AgentConfig, SecretString, WEBHOOK_SECRET_PREFIX};

const MIN_TOKEN_LENGTH: usize = 16;

/// The current secrets, and during a rotation also the previous ones.
pub struct Credentials(RwLock<Secrets>);

struct Secrets {
    token_digests: Vec<Digest>,
    webhook_keys: Vec<hmac::Key>,
}

/// Parses the `[agent]` table.
pub fn parse_agent_table(table: &AgentTable) -> anyhow::Result<AgentConfig> {
    let table = table
        .clone()
        .context("the configuration has no [agent] table")?;
    convert_toml(table).context("invalid [agent] table")
}

/// Returns whether an `Authorization` header can carry `token` unchanged.
pub fn is_valid_token(token: &SecretString) -> bool {
    let token = token.expose();
    !token.is_empty() && token == token.trim() && token.chars().all(|c| matches!(c, ' '..='~'))
}

fn hash_token(name: &str, token: &SecretString) -> anyhow::Result<Digest> {
    ensure!(
        token.expose().len() >= MIN_TOKEN_LENGTH,
        "agent.{name} must have at least {MIN_TOKEN_LENGTH} characters"
    );
    ensure!(
        is_valid_token(token),
        "agent.{name} must be printable ASCII, with no line break and no space at either end"
    );
    Ok(compute_sha256(token.expose().as_bytes()))
}

fn parse_webhook_secret(name: &str, secret: &SecretString) -> anyhow::Result<hmac::Key> {
    (secret.expose().strip_prefix(WEBHOOK_SECRET_PREFIX))
        .and_then(|encoded| BASE64.decode(encoded).ok().map(Zeroizing::new))
        .filter(|bytes| (24..=64).contains(&bytes.len()))
        .map(|bytes| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
        .with_context(|| {
            format!("agent.{name} must be whsec_ followed by 24 to 64 bytes in base64")
        })
}

impl Secrets {
    fn new(config: &AgentConfig) -> anyhow::Result<Self> {
        let mut token_digests = vec![hash_token("api_token", &config.api_token)?];
        if let Some(token) = &config.previous_api_token {
            token_digests.push(hash_token("previous_api_token", token)?);
        }
        let mut webhook_keys = vec![parse_webhook_secret(
            "webhook_secret",
            &config.webhook_secret,
        )?];
        if let Some(secret) = &config.previous_webhook_secret {
            webhook_keys.push(parse_webhook_secret("previous_webhook_secret", secret)?);
        }
        Ok(Self {
            token_digests,
            webhook_keys,
        })
    }
}

impl Credentials {
    pub fn new(config: &AgentConfig) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self(Secrets::new(config)?.into())))
    }

    /// Takes the secrets of each new `[agent]` table, unless it is invalid.
    pub async fn follow_table(self: Arc<Self>, mut table: watch::Receiver<Arc<AgentTable>>) {
        while table.changed().await.is_ok() {
            match parse_agent_table(&table.borrow_and_update())
                .and_then(|config| Secrets::new(&config))
            {
                Ok(secrets) => *self.0.write() = secrets,
                Err(error) => {
                    tracing::error!(error = format!("{error:#}"), "ignored a changed file")
                }
            }
        }
    }

    pub fn accepts_token(&self, token: &str) -> bool {
        let digest = compute_sha256(token.as_bytes());
        (self.0.read().token_digests.iter())
            .any(|expected| verify_slices_are_equal(&digest.0, &expected.0).is_ok())
    }

    /// Returns the `webhook-signature` header of Standard Webhooks, with one signature for each secret.
    pub fn sign_webhook(&self, message_id: &str, seconds: u64, body: &[u8]) -> String {
        let sign_message = |key: &hmac::Key| {
            let mut context = hmac::Context::with_key(key);
            context.update(format!("{message_id}.{seconds}.").as_bytes());
            context.update(body);
            format!("v1,{}", BASE64.encode(context.sign()))
        };
        let secrets = self.0.read();
        Vec::from_iter(secrets.webhook_keys.iter().map(sign_message)).join(" ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::PositionSourceConfig;

    #[test]
    fn signature_matches_the_standard_webhooks_test_vector() {
        let address = ([127, 0, 0, 1], 0).into();
        let config = AgentConfig {
            webhook_secret: "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw".to_owned().into(),
            ..AgentConfig::generate(address, PositionSourceConfig::None {}, &mut rand::rng())
        };
        let (credentials, body) = (
            Credentials::new(&config).unwrap(),
            br#"{"test": 2432232314}"#,
        );
        assert_eq!(
            credentials.sign_webhook("msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, body),
            "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
        );
    }
}
