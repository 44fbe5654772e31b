//! Parses a libpq connection string or URL into the settings of each host.
//!
//! `tokio_postgres` rejects libpq's TLS options and cannot split a list of hosts, so the text is
//! split into options here. Errors never quote a value, since any of them can be part of a password.

use std::{collections::BTreeMap, iter::Peekable, str::Chars};

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use tokio_postgres::Config;

/// The options that `tokio_postgres` interprets, with the defaults that differ from its own.
const DRIVER_OPTIONS: [(&str, Option<&str>); 13] = [
    ("application_name", Some("bulwark")),
    ("channel_binding", None),
    ("connect_timeout", Some("2")),
    ("dbname", None),
    ("keepalives", None),
    ("keepalives_idle", Some("30")),
    ("keepalives_interval", Some("5")),
    ("keepalives_retries", None),
    ("options", None),
    ("password", None),
    ("sslnegotiation", None),
    ("tcp_user_timeout", Some("10000")),
    ("user", None),
];
const ALIASES: [(&str, &str); 2] = [
    ("fallback_application_name", "application_name"),
    ("keepalives_count", "keepalives_retries"),
];
/// Options without an effect on a lookup.
const IGNORED_OPTIONS: [&str; 3] = ["client_encoding", "sslcompression", "sslsni"];
/// The other options of libpq. An unknown name is not repeated, since it can be part of a password.
const UNSUPPORTED_OPTIONS: [&str; 13] = [
    "gssdelegation",
    "gsslib",
    "krbsrvname",
    "passfile",
    "replication",
    "require_auth",
    "requirepeer",
    "requiressl",
    "service",
    "ssl_max_protocol_version",
    "sslcertmode",
    "sslcrldir",
    "sslpassword",
];

/// One entry of the lists `host`, `hostaddr` and `port`.
#[derive(Debug, PartialEq, Eq)]
pub struct HostAddress {
    /// A name, an IP address, or the directory of a Unix socket.
    pub name: String,
    pub ip_address: Option<String>,
    pub port: u16,
    /// Whether the name and the port can be part of a password.
    pub may_be_secret: bool,
}

impl HostAddress {
    /// Returns the host's name in logs and errors. `index` is its position in the connection string.
    pub fn build_label(&self, index: usize) -> String {
        match self.may_be_secret {
            true => format!(
                "host {} (to show its name, write each @ in the URL's password and parameters as %40)",
                index + 1
            ),
            false => format!("{}:{}", self.name, self.port),
        }
    }
}

/// The options of a connection string. Each part of the source takes those that it interprets.
pub struct ConnectionOptions {
    values: BTreeMap<String, String>,
    /// Whether it is a URL whose password can also end at an `@` in what was read as its parameters.
    is_ambiguous: bool,
}

impl ConnectionOptions {
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim();
        let url = (text.strip_prefix("postgresql://")).or_else(|| text.strip_prefix("postgres://"));
        let mut options = url.map_or_else(|| parse_keywords(text), parse_url)?;
        options.retain(|key, value| !value.is_empty() && !IGNORED_OPTIONS.contains(&key.as_str()));
        for (alias, key) in ALIASES {
            if let Some(value) = options.remove(alias) {
                options.entry(key.to_owned()).or_insert(value);
            }
        }
        let credentials = url
            .and_then(|url| url.rsplit_once('@'))
            .map_or("", |(text, _)| text);
        let is_ambiguous = credentials.contains(':') && has_parameters(credentials);
        Ok(Self {
            values: options,
            is_ambiguous,
        })
    }

    pub fn take_text(&mut self, key: &str) -> Option<String> {
        self.values.remove(key)
    }

    /// Takes an option whose value is one of the names in `choices`.
    pub fn take_choice<T: Copy>(&mut self, key: &str, choices: &[(&str, T)]) -> Result<Option<T>> {
        let Some(value) = self.take_text(key) else {
            return Ok(None);
        };
        let names = Vec::from_iter(choices.iter().map(|&(name, _)| name));
        let (_, choice) = (choices.iter().find(|(name, _)| *name == value))
            .with_context(|| format!("{key} must be one of {}", names.join(", ")))?;
        Ok(Some(*choice))
    }

    pub fn take_hosts(&mut self) -> Result<Vec<HostAddress>> {
        let [names, ip_addresses, ports] = ["host", "hostaddr", "port"].map(|key| {
            (self.take_text(key).iter())
                .flat_map(|list| list.split(',').map(|item| item.trim().to_owned()))
                .collect::<Vec<_>>()
        });
        let host_count = names.len().max(ip_addresses.len());
        ensure!(host_count > 0, "host is missing");
        ensure!(
            [0, host_count].contains(&names.len())
                && [0, host_count].contains(&ip_addresses.len())
                && [0, 1, host_count].contains(&ports.len()),
            "the lists host, hostaddr and port differ in length"
        );
        let get_item = |list: &[String], index: usize| {
            (list.get(index).or(list.first()).cloned()).filter(|item| !item.is_empty())
        };
        let build_host = |index| {
            let ip_address = get_item(&ip_addresses, index);
            Ok(HostAddress {
                name: (get_item(&names, index).or_else(|| ip_address.clone()))
                    .context("the list host has an empty entry")?,
                ip_address,
                port: (get_item(&ports, index).map_or(Ok(5432), |port| port.parse()))
                    .context("port is not a number from 0 to 65535")?,
                may_be_secret: self.is_ambiguous,
            })
        };
        (0..host_count).map(build_host).collect()
    }

    /// Returns the driver's settings, without a host. Fails if an option is left that nothing interprets.
    pub fn into_driver_config(mut self) -> Result<Config> {
        self.take_choice("gssencmode", &[("disable", ()), ("prefer", ())])?;
        let mut text = String::new();
        for (key, default) in DRIVER_OPTIONS {
            if let Some(value) = self.take_text(key).as_deref().or(default) {
                let value = value.replace('\\', r"\\").replace('\'', r"\'");
                text += &format!("{key}='{value}' ");
            }
        }
        if let Some(key) = (UNSUPPORTED_OPTIONS.iter()).find(|&&key| self.values.contains_key(key))
        {
            bail!("the option {key} is not supported");
        }
        ensure!(
            self.values.is_empty(),
            "an option is not one of libpq's; check the spelling, and quote or percent-encode the password"
        );
        Ok(text.parse()?)
    }
}

fn parse_keywords(text: &str) -> Result<BTreeMap<String, String>> {
    let mut options = BTreeMap::new();
    let mut rest = text.to_owned();
    while !rest.trim().is_empty() {
        let (key, tail) = (rest.split_once('='))
            .context("expected key=value pairs, or a URL that starts with postgresql://")?;
        let mut characters = tail.trim_start().chars().peekable();
        options.insert(key.trim().to_owned(), read_value(&mut characters)?);
        rest = characters.collect();
    }
    Ok(options)
}

fn read_value(characters: &mut Peekable<Chars>) -> Result<String> {
    let is_quoted = characters.next_if_eq(&'\'').is_some();
    let mut value = String::new();
    while let Some(character) = characters.next() {
        match character {
            '\\' => value.extend(characters.next()),
            '\'' if is_quoted => return Ok(value),
            _ if !is_quoted && character.is_whitespace() => break,
            _ => value.push(character),
        }
    }
    ensure!(!is_quoted, "a quoted value has no closing quote");
    Ok(value)
}

fn has_parameters(url: &str) -> bool {
    url.split_once('?')
        .is_some_and(|(_, tail)| tail.contains('='))
}

/// Parses `[user[:password]@][host[:port][,...]][/dbname][?key=value[&...]]`.
fn parse_url(text: &str) -> Result<BTreeMap<String, String>> {
    // An `@` in the parameters, as in `?user=name@server`, does not end the credentials.
    let (credentials, text) = (text.split_once('@'))
        .filter(|(credentials, _)| !has_parameters(credentials))
        .unwrap_or(("", text));
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (text, parameters) = text.split_once('?').unwrap_or((text, ""));
    let (authority, database) = text.split_once('/').unwrap_or((text, ""));
    // A host's name is logged, so no part of a password may become one.
    ensure!(
        !text.contains('@'),
        "the URL has a second @; write one in the password or the database name as %40"
    );
    ensure!(
        (authority.split(','))
            .all(|address| address.starts_with('[') || address.matches(':').count() <= 1),
        "the URL has no @ after its password, or an IPv6 address without brackets"
    );
    let (names, ports): (Vec<_>, Vec<_>) = (authority.split(','))
        .map(|address| match address.rsplit_once(':') {
            Some((name, port)) if !address.ends_with(']') => (name, port),
            _ => (address, ""),
        })
        .map(|(name, port)| (name.trim_matches(['[', ']']), port))
        .unzip();
    let (names, ports) = (names.join(","), ports.join(","));
    let mut pairs = vec![
        ("user", user),
        ("password", password),
        ("host", &names),
        ("port", &ports),
        ("dbname", database),
    ];
    for parameter in parameters.split('&').filter(|text| !text.is_empty()) {
        pairs.push((parameter.split_once('=')).context("a parameter of the URL has no =")?);
    }
    let decode = |text| {
        (percent_decode_str(text).decode_utf8().map(String::from))
            .context("a percent-encoded value is not UTF-8")
    };
    (pairs.into_iter())
        .map(|(key, value)| Ok((decode(key)?, decode(value)?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_all(text: &str) -> Result<(Vec<HostAddress>, Config)> {
        let mut options = ConnectionOptions::parse(text)?;
        Ok((options.take_hosts()?, options.into_driver_config()?))
    }

    #[test]
    fn keywords_and_urls_give_the_same_settings() {
        for text in [
            r"host=a.example,::1 port = 6432, user=u@s password='p \'@\\' dbname=d keepalives_count=3",
            "postgresql://u%40s:p%20'%40%5C@a.example:6432,[::1]/d?keepalives_count=3",
            "postgres:///d?host=a.example,::1&port=6432,5432&user=u@s&password=p%20'@%5C&keepalives_count=3\n",
        ] {
            let (hosts, config) = parse_all(text).unwrap();
            let hosts = Vec::from_iter(hosts.iter().map(|host| (host.name.as_str(), host.port)));
            assert_eq!(hosts, [("a.example", 6432), ("::1", 5432)]);
            assert_eq!(config.get_user(), Some("u@s"));
            assert_eq!(config.get_password(), Some(br"p '@\".as_slice()));
            assert_eq!(config.get_dbname(), Some("d"));
            assert_eq!(config.get_keepalives_retries(), Some(3));
        }
    }

    #[test]
    fn label_has_no_part_of_a_password() {
        for (text, expected) in [
            ("postgresql://u:x@SECRET?user=y@a/d", "host 1 ("),
            ("postgresql://u:1234/d?user=y@a/d", "host 1 ("),
            ("postgresql://u:x?y@a/d", "a:5432"),
            ("postgresql://u:x@a/d?user=u%40s", "a:5432"),
            ("postgresql://a/d?user=u@s", "a:5432"),
        ] {
            let label = parse_all(text).unwrap().0[0].build_label(0);
            assert!(label.starts_with(expected), "{label}");
        }
    }

    #[test]
    fn errors_name_the_cause_and_no_part_of_a_password() {
        for (text, expected) in [
            ("dbname=d", "host is missing"),
            ("host=a,b port=1,2,3", "differ in length"),
            ("host=a password='SECRET", "closing quote"),
            ("host=a password=x SECRET=y", "not one of libpq's"),
            ("host=a password=x SECRET", "key=value"),
            ("host=a passfile=SECRET", "passfile is not supported"),
            ("host=a gssencmode=require", "gssencmode must be one of"),
            ("host=a connect_timeout=SECRET", "connect_timeout"),
            ("postgresql://u:x@SECRET@a/d", "%40"),
            ("postgresql://u:x@SECRET/y@a/d", "%40"),
            ("postgresql://u:x@SECRET/y@a?dbname=d", "%40"),
            ("postgresql://u:SECRETa:5432/d", "no @"),
            ("postgresql://u:SECRET%40a:5432/d", "no @"),
            ("postgresql://u:SECRET/d", "port is not a number"),
        ] {
            let message = format!("{:#}", parse_all(text).unwrap_err());
            assert!(message.contains(expected), "{message}");
            assert!(!message.contains("SECRET"), "{message}");
        }
    }
}
