//! The `[agent]` table of an agent's configuration file.

mod postgresql;

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
    num::{NonZeroU16, NonZeroU64, NonZeroUsize},
    path::PathBuf,
};

use anyhow::{Context, bail, ensure};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use bulwark_messages::ledger_api::WebhookSetting;
use bulwark_types::policy::DEFAULT_GRID_MULTIPLIER;
use hyper::Uri;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

pub use self::postgresql::{ExpectedMeans, PostgresqlConfig, PostgresqlMode};

const DEFAULT_MAX_AGE_SECONDS: u64 = 7 * 24 * 3600;
/// Starts a Standard Webhooks secret.
pub const WEBHOOK_SECRET_PREFIX: &str = "whsec_";

/// The settings of one bank's agent. Relative paths are relative to the configuration file.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgentConfig {
    /// Where the HTTP API listens. Without `tls` it must be a loopback address.
    pub http_address: SocketAddr,
    /// The bearer token of the HTTP API that has every scope.
    pub api_token: SecretString,
    /// Also accepted, while clients change to `api_token`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_api_token: Option<SecretString>,
    /// Further bearer tokens, each for one system and with only the scopes that it needs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<TokenConfig>,
    /// The Standard Webhooks signing secret: `whsec_` and 24 to 64 bytes in base64.
    pub webhook_secret: SecretString,
    /// Adds a second signature, while the receiver changes to `webhook_secret`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_webhook_secret: Option<SecretString>,
    /// Receives each terminal job document: an `https` URL, or an `http` URL on loopback.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub callback_url: Option<String>,
    /// Confirms that `callback_url` was removed on purpose. It is off by default so that an omission
    /// loses no callback; set it when the bank changes to polling (journal/bugs/agent-without-url-discards-callbacks.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_callbacks: bool,
    /// The CA certificates (PEM) that verify `callback_url`, instead of the system's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub callback_ca_file: Option<PathBuf>,
    /// Serves the HTTP API over TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsConfig>,
    /// Where the bank's positions come from. It has no default, since a default would be zero debt.
    pub positions: PositionSourceConfig,
    /// Limits how often one bank can ask about one borrower.
    #[serde(default)]
    pub query_budget: QueryBudgetConfig,
    /// How many dates the audit log keeps before its newest one. It is off by default because a
    /// record cannot be restored; set it where the disk would fill (journal/audit-log-size.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub audit_retention_days: Option<NonZeroUsize>,
}

impl AgentConfig {
    /// Returns a configuration with new random secrets, no callback URL and the default query budget.
    pub fn generate(
        http_address: SocketAddr,
        positions: PositionSourceConfig,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let mut generate_bytes = || {
            let mut bytes = [0; 32];
            rng.fill_bytes(&mut bytes);
            bytes
        };
        Self {
            http_address,
            api_token: hex::encode(generate_bytes()).into(),
            webhook_secret: format!("{WEBHOOK_SECRET_PREFIX}{}", BASE64.encode(generate_bytes()))
                .into(),
            previous_api_token: None,
            tokens: Vec::new(),
            previous_webhook_secret: None,
            callback_url: None,
            discard_callbacks: false,
            callback_ca_file: None,
            tls: None,
            positions,
            query_budget: QueryBudgetConfig::default(),
            audit_retention_days: None,
        }
    }

    /// Returns what the agent reports about callbacks. Fails if the settings contradict each other.
    pub fn get_webhook_setting(&self) -> anyhow::Result<WebhookSetting> {
        Ok(match (&self.callback_url, self.discard_callbacks) {
            (Some(_), true) => anyhow::bail!(
                "agent.discard_callbacks cannot be set together with agent.callback_url"
            ),
            (Some(_), false) => WebhookSetting::Present,
            (None, false) => WebhookSetting::Absent,
            (None, true) => WebhookSetting::Disabled,
        })
    }
}

/// A named bearer token.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenConfig {
    /// Names the caller in the log. Two tokens can share it during a rotation.
    pub name: String,
    /// The secret.
    pub token: SecretString,
    /// The routes that it may use.
    pub scopes: Vec<Scope>,
}

/// A set of routes of the HTTP API.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Submits checks, and reads and redelivers single jobs.
    Checks,
    /// Lists, funds and deletes holds.
    Holds,
    /// Lists and exports jobs, and reads fees.
    History,
    /// Resolves the digests of the audit log.
    Audit,
}

impl Scope {
    /// Every scope.
    pub const ALL: [Self; 4] = [Self::Checks, Self::Holds, Self::History, Self::Audit];

    /// Returns the name in `node.toml`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Checks => "checks",
            Self::Holds => "holds",
            Self::History => "history",
            Self::Audit => "audit",
        }
    }
}

/// The certificate of the HTTP API.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate chain (PEM), leaf first.
    pub certificate_file: PathBuf,
    /// The private key (PEM).
    pub key_file: PathBuf,
}

/// The source of a bank's positions.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(tag = "source", rename_all = "snake_case", deny_unknown_fields)]
pub enum PositionSourceConfig {
    /// The bank has no positions, and contributes zeros. serde would let a unit variant have any keys.
    None {},
    /// A CSV file, which the agent reloads when it is replaced.
    Csv(CsvConfig),
    /// A relation in the bank's PostgreSQL server.
    Postgresql(PostgresqlConfig),
}

/// The default of `max_row_count`.
pub const DEFAULT_MAX_ROW_COUNT: usize = 20_000_000;

/// A CSV file of positions.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CsvConfig {
    /// The file, which must exist when the agent starts.
    pub path: PathBuf,
    /// How long after its `as_of`, or a plain book's last modification, the file is used. The default is 7 days.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_age_seconds: Option<NonZeroU64>,
    /// Refuses a file with more rows. The default is 20 million, which take 1.1 GB of memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_row_count: Option<NonZeroU64>,
    /// Refuses a file unless it has a `loan_id`, a control record and no undeclared column, which is the
    /// default. With `false`, a file that is cut at the end of a line looks whole (journal/book-contract.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub require_totals: Option<bool>,
    /// Refuses a file unless the consortium declares an ID format. The default is `require_totals`. With
    /// `false`, a mistyped ID has no debt (journal/bugs/ids-without-format.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub require_id_format: Option<bool>,
    /// Reads a negative balance as no debt. It is off by default, unless `require_totals` is, because debt
    /// with a reversed sign looks the same; set it if loans can be overpaid (journal/book-contract.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allow_credit_balances: Option<bool>,
    /// Reads a file whose last row has no line break. It is off by default because a truncated file
    /// looks the same; set it if the export always ends so (journal/csv-books.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_missing_line_break: bool,
    /// Reads `1200.00` as 1200 cents. It is off by default because such a column usually has whole
    /// currency units; set it if the export gives cents a decimal type (journal/csv-books.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_zero_decimals: bool,
    /// Reads IDs of a declared format that have only zeros after 15 digits. It is off by default because
    /// a spreadsheet rounds IDs so; set it if they are issued so (journal/bugs/rounded-id-found-first.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_trailing_zero_ids: bool,
    /// States that no ID has passed through a numeric type, so that no check fails for a row under its ID
    /// without zeros or rounded. It is off by default because such a row would hide debt; set it if IDs are
    /// text from booking to export (journal/bugs/numeric-type-hides-debt.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_exact_ids: bool,
    /// Needed only if a character of the file can contain the delimiter's byte.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<CsvEncoding>,
    /// How the lines of text start that the export writes above the header.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub title_prefixes: Vec<String>,
    /// How the lines of text start that the export writes below the rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub footer_prefixes: Vec<String>,
    /// Columns with the ID of a further borrower, who owes the row's amounts in full.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub co_borrower_columns: Vec<String>,
    /// Columns that never name a further borrower.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignored_columns: Vec<String>,
}

impl CsvConfig {
    /// Returns `require_totals` or its default.
    pub fn requires_totals(&self) -> bool {
        self.require_totals.unwrap_or(true)
    }

    /// Returns `require_id_format` or its default.
    pub fn requires_id_format(&self) -> bool {
        self.require_id_format.unwrap_or(self.requires_totals())
    }

    /// Returns `allow_credit_balances` or its default.
    pub fn allows_credit_balances(&self) -> bool {
        self.allow_credit_balances
            .unwrap_or(!self.requires_totals())
    }

    /// Returns `max_age_seconds` or its default.
    pub fn get_max_age_seconds(&self) -> u64 {
        self.max_age_seconds
            .map_or(DEFAULT_MAX_AGE_SECONDS, NonZeroU64::get)
    }

    /// Returns `max_row_count` or its default.
    pub fn get_max_row_count(&self) -> usize {
        (self.max_row_count).map_or(DEFAULT_MAX_ROW_COUNT, |count| count.get() as usize)
    }
}

/// An encoding in which the second byte of a character can be that of a pipe.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CsvEncoding {
    /// Japanese.
    ShiftJis,
    /// Simplified Chinese, including GB 18030.
    Gbk,
    /// Traditional Chinese.
    Big5,
}

/// How many contributions one submitter gets for one borrower, from all of the bank's agents together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryBudgetConfig {
    /// The most checks in a burst, and the number that one window restores.
    /// Each check can divide the range in which the submitter knows a payment to lie by three.
    pub max_query_count: u32,
    /// The time in which an exhausted budget is fully restored, at a constant rate.
    pub window_seconds: u32,
    /// The size of the second budget, for policies with a `position_grid`, as a multiple of `max_query_count`.
    pub grid_multiplier: NonZeroU16,
    /// Has no effect, since every charge is synced. The files of 1ae7cd0 and earlier releases can have it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reserved_query_count: Option<u32>,
}

impl QueryBudgetConfig {
    /// Fails if the settings contradict each other.
    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.window_seconds > 0,
            "agent.query_budget.window_seconds must be at least 1"
        );
        Ok(())
    }
}

impl Default for QueryBudgetConfig {
    fn default() -> Self {
        Self {
            max_query_count: 3,
            window_seconds: 30 * 24 * 3600,
            grid_multiplier: DEFAULT_GRID_MULTIPLIER,
            reserved_query_count: None,
        }
    }
}

/// Parses a callback URL: `https`, or `http` on loopback.
pub fn parse_callback_url(text: &str) -> anyhow::Result<Uri> {
    let url: Uri = text.parse().context("the callback URL is malformed")?;
    ensure!(
        url.authority()
            .is_none_or(|authority| !authority.as_str().contains('@')),
        "the callback URL must not have a user name or password; the signature authenticates a callback"
    );
    match (url.scheme_str(), url.host()) {
        (Some("https"), Some(_)) => Ok(url),
        (Some("http"), Some(host)) if is_loopback_host(host) => Ok(url),
        _ => bail!("the callback URL must use https, or http with a loopback host"),
    }
}

/// Returns whether `host`, a name or an IP address, is this machine.
pub fn is_loopback_host(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

/// A string that `Debug` does not reveal, and that is zeroized on drop.
#[derive(Clone, Serialize, Deserialize, ZeroizeOnDrop)]
#[serde(transparent)]
pub struct SecretString(String);

impl SecretString {
    /// Returns the secret.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl From<String> for SecretString {
    fn from(secret: String) -> Self {
        Self(secret)
    }
}

impl fmt::Debug for SecretString {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretString(..)")
    }
}
