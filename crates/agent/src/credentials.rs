//! The API tokens and webhook secrets, which follow the changes of the configuration file.

use std::sync::Arc;

use anyhow::{Context, ensure};
use aws_lc_rs::{constant_time::verify_slices_are_equal, hmac};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use bulwark_node::{AgentTable, ConfigFile, FaultReport, convert_toml, list_toml_strings};
use bulwark_types::ids::{Digest, compute_sha256};
use parking_lot::RwLock;
use tokio::sync::watch;
use zeroize::Zeroizing;

use crate::config::{AgentConfig, Scope, SecretString, WEBHOOK_SECRET_PREFIX};

const MIN_TOKEN_LENGTH: usize = 16;
const MAX_NAME_LENGTH: usize = 64;

/// The current secrets, and during a rotation also the previous ones.
pub struct Credentials(RwLock<Secrets>);

/// Who has sent a request.
pub struct Caller {
    pub name: String,
    pub scopes: Vec<Scope>,
}

struct Secrets {
    /// By the digest of their tokens.
    callers: Vec<(Digest, Arc<Caller>)>,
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

/// Returns whether `text` can stand in a log line and a header as it is.
pub fn is_log_name(text: &str) -> bool {
    (1..=MAX_NAME_LENGTH).contains(&text.len())
        && (text.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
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
        let mut callers = Vec::new();
        let mut add_caller = |path: &str, token, name: &str, scopes: &[Scope]| {
            let digest = hash_token(path, token)?;
            let (name, scopes) = (name.to_owned(), scopes.to_vec());
            callers.push((digest, Arc::new(Caller { name, scopes })));
            anyhow::Ok(())
        };
        add_caller("api_token", &config.api_token, "api_token", &Scope::ALL)?;
        if let Some(token) = &config.previous_api_token {
            add_caller(
                "previous_api_token",
                token,
                "previous_api_token",
                &Scope::ALL,
            )?;
        }
        for (index, entry) in config.tokens.iter().enumerate() {
            ensure!(
                is_log_name(&entry.name),
                "agent.tokens[{index}].name must be 1 to {MAX_NAME_LENGTH} letters, digits, '-', '_' or '.'"
            );
            add_caller(
                &format!("tokens[{index}].token"),
                &entry.token,
                &entry.name,
                &entry.scopes,
            )?;
        }
        for (index, (digest, caller)) in callers
            .iter()
            .enumerate()
            .skip(callers.len() - config.tokens.len())
        {
            ensure!(
                callers[..index].iter().all(|(other, _)| other != digest),
                "the token of {:?} in agent.tokens equals another token",
                caller.name
            );
        }
        let mut webhook_keys = vec![parse_webhook_secret(
            "webhook_secret",
            &config.webhook_secret,
        )?];
        if let Some(secret) = &config.previous_webhook_secret {
            webhook_keys.push(parse_webhook_secret("previous_webhook_secret", secret)?);
        }
        Ok(Self {
            callers,
            webhook_keys,
        })
    }
}

impl Credentials {
    pub fn new(config: &AgentConfig) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self(Secrets::new(config)?.into())))
    }

    /// Applies each new `text` of the configuration file, and reports an invalid one.
    pub async fn follow_file(
        self: Arc<Self>,
        mut text: watch::Receiver<Arc<String>>,
        report: FaultReport,
    ) {
        // The file can have changed since the start read it.
        text.mark_changed();
        while text.changed().await.is_ok() {
            let result = self.apply_text(&text.borrow_and_update());
            report.set_cause(result.err().map(|error| format!("{error:#}")));
        }
    }

    /// Takes the secrets in `text`. An invalid text adds none, and still revokes the tokens that it lacks.
    fn apply_text(&self, text: &str) -> anyhow::Result<()> {
        let parse_secrets =
            || Secrets::new(&parse_agent_table(&ConfigFile::parse_agent_table(text)?)?);
        let secrets = parse_secrets().inspect_err(|_| {
            let strings = Zeroizing::new(list_toml_strings(text));
            let digests =
                Vec::from_iter(strings.iter().map(|text| compute_sha256(text.as_bytes())));
            (self.0.write().callers).retain(|(digest, _)| digests.contains(digest));
        })?;
        *self.0.write() = secrets;
        Ok(())
    }

    pub fn find_caller(&self, token: &str) -> Option<Arc<Caller>> {
        let digest = compute_sha256(token.as_bytes());
        (self.0.read().callers.iter())
            .find(|(expected, _)| verify_slices_are_equal(&digest.0, &expected.0).is_ok())
            .map(|(_, caller)| caller.clone())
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
    fn invalid_file_revokes_the_tokens_that_it_lacks_and_no_others() {
        let (address, former_token) = (([127, 0, 0, 1], 0).into(), "the-former-api-token");
        let config = AgentConfig {
            previous_api_token: Some(former_token.to_owned().into()),
            ..AgentConfig::generate(address, PositionSourceConfig::None {}, &mut rand::rng())
        };
        let table =
            toml::Table::from_iter([("agent".into(), toml::Value::try_from(&config).unwrap())]);
        let text = (table.to_string()).replace("previous_api_token", "# previous_api_token");
        let entry =
            "[[agent.tokens]]\nname = 'loan desk'\ntoken = 'the-new-desk-token'\nscopes = []\n";
        for text in [
            format!("{text}{entry}"),
            format!("name = \"unclosed\n{text}"),
            text.replace("[agent]", "[agent"),
        ] {
            let credentials = Credentials::new(&config).unwrap();
            assert!(credentials.apply_text(&text).is_err());
            let tokens = [
                config.api_token.expose(),
                former_token,
                "the-new-desk-token",
            ];
            let results = tokens.map(|token| credentials.find_caller(token).is_some());
            assert_eq!(results, [true, false, false], "{text}");
        }
    }

    #[tokio::test]
    async fn text_that_has_changed_during_the_start_is_applied() {
        let address = ([127, 0, 0, 1], 0).into();
        let [first, second] = [(); 2].map(|()| {
            AgentConfig::generate(address, PositionSourceConfig::None {}, &mut rand::rng())
        });
        let table =
            toml::Table::from_iter([("agent".into(), toml::Value::try_from(&second).unwrap())]);
        let (credentials, text) = (
            Credentials::new(&first).unwrap(),
            watch::channel(Arc::new(table.to_string())).1,
        );
        let report = bulwark_node::Readiness::default().build_report("configuration");
        credentials.clone().follow_file(text, report).await;
        let results = [first, second]
            .map(|config| credentials.find_caller(config.api_token.expose()).is_some());
        assert_eq!(results, [false, true]);
    }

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
