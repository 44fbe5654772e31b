//! `bulwark submit`, `status` and `verify`: a loan desk in the shell.

use std::{
    fs::File,
    io::{self, BufReader, Read, Write, stdout},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, bail, ensure};
use bulwark_deploy::files;
use bulwark_messages::document::{DocumentState, FeeState, JobDocument, VerifyError};
use bulwark_types::{
    ids::{BankId, JobId},
    policy::Policy,
    receipt::{Jwks, ReceiptPayload},
    verdict::Verdict,
};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json, value::RawValue};

use crate::agent_client::AgentArguments;

/// The exit code for a job that failed or expired. 1 is an error, and 2 is a usage error.
const NO_VERDICT_EXIT_CODE: u8 = 3;

#[derive(clap::Args)]
#[command(after_help = "Exits with 3 if the job failed or expired.")]
pub struct SubmitArguments {
    /// The body of POST /v1/checks, or - for standard input.
    #[arg(value_name = "REQUEST.json")]
    request_file: PathBuf,
    /// Repeating a key returns the same job [default: a new key from the agent].
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Waits for the terminal state.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    agent: AgentArguments,
}

#[derive(clap::Args)]
#[command(after_help = "Exits with 3 if the job failed or expired.")]
pub struct StatusArguments {
    /// The job_id of a job document.
    job_id: JobId,
    /// Waits for the terminal state.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    agent: AgentArguments,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The groups' public keys, from GET /.well-known/jwks.json.
    #[arg(long, value_name = "FILE")]
    jwks: PathBuf,
    /// The body of POST /v1/checks. Also verifies that the receipt is about that request.
    #[arg(long, value_name = "REQUEST.json")]
    request: Option<PathBuf>,
    /// The file of the job's policy, which a request with a payoff needs.
    #[arg(long, value_name = "POLICY.json", requires = "request")]
    policy: Option<PathBuf>,
    /// A terminal job document, the lines of GET /v1/export, or - for standard input.
    #[arg(value_name = "RESULT.json")]
    result_file: PathBuf,
}

pub async fn submit_check(arguments: SubmitArguments) -> anyhow::Result<ExitCode> {
    let client = arguments.agent.build_client()?;
    // The agent gets the text as it is, since a map would drop a repeated member.
    let request: Box<RawValue> = read_input(&arguments.request_file)?;
    let key = match arguments.idempotency_key {
        Some(key) => key,
        None => (client.fetch_new_key().await).context("nothing was submitted")?,
    };
    let mut document = (client.submit_check(&key, &request).await)
        .with_context(|| format!("the submission with --idempotency-key {key} failed"))?;
    if arguments.wait {
        let job_id = document.job_id;
        document = (client.wait_until_terminal(document).await)
            .with_context(|| format!("job {job_id} is saved, but waiting for it failed"))?;
    }
    print_document(&document)
}

pub async fn print_status(arguments: StatusArguments) -> anyhow::Result<ExitCode> {
    let client = arguments.agent.build_client()?;
    let mut document = client.fetch_job(arguments.job_id).await?;
    if arguments.wait {
        document = client.wait_until_terminal(document).await?;
    }
    print_document(&document)
}

pub fn verify_document(arguments: &VerifyArguments) -> anyhow::Result<()> {
    let path = &arguments.result_file;
    let jwks = files::read_json(&arguments.jwks)?;
    let mut documents = serde_json::Deserializer::from_reader(open_input(path)?)
        .into_iter::<Box<RawValue>>()
        .peekable();
    let is_json_lines = path
        .extension()
        .is_some_and(|extension| extension == "jsonl")
        && arguments.request.is_none();
    ensure!(
        is_json_lines || documents.peek().is_some(),
        "{} has no job document; the name of an export without jobs must end in .jsonl",
        path.display()
    );
    let mut document_count = 0;
    while let Some(text) = documents.next() {
        document_count += 1;
        let is_export = is_json_lines || document_count > 1 || documents.peek().is_some();
        ensure!(
            !is_export || arguments.request.is_none(),
            "--request needs one job document, and {} has more",
            path.display()
        );
        let verify = || {
            let text = text?;
            // The typed parser drops an unknown member.
            let document = serde_json::from_str(text.get())?;
            let members = serde_json::from_str(text.get())?;
            crate::unique_members::check_unique_members(&text)?;
            verify_members(arguments, &jwks, &document, &members, is_export)
        };
        verify().with_context(|| format!("{}, document {document_count}", path.display()))?;
    }
    Ok(())
}

/// Returns the paths of the members of `verdict` and `policy` that `document` does not have.
fn list_unknown_nested_members(
    document: &JobDocument,
    members: &Map<String, Value>,
) -> Vec<String> {
    let known_members = json!({"verdict": document.verdict, "policy": document.policy});
    let mut paths = Vec::new();
    for parent in ["policy", "verdict"] {
        let names =
            (members.get(parent).and_then(Value::as_object).into_iter()).flat_map(Map::keys);
        let unknown_names = names.filter(|name| known_members[parent].get(name).is_none());
        paths.extend(unknown_names.map(|name| format!("{parent}.{name}")));
    }
    paths
}

fn verify_members(
    arguments: &VerifyArguments,
    jwks: &Jwks,
    document: &JobDocument,
    members: &Map<String, Value>,
    is_export: bool,
) -> anyhow::Result<()> {
    let is_expired = document.state == DocumentState::Expired;
    if is_export && is_expired && document.verdict.is_none() && document.receipt.is_none() {
        ensure!(
            document.fee == FeeState::Refunded,
            "the fee of an expired job must be refunded"
        );
        writeln!(
            stdout(),
            "not verified: job {} expired, and has no receipt",
            document.job_id
        )?;
        return Ok(());
    }
    let payload = match &arguments.request {
        Some(path) => {
            let policy_file = arguments.policy.as_deref().map(read_input).transpose()?;
            let policy = policy_file.map(Policy::new).transpose()?;
            match document.verify_with_request(jwks, &read_input(path)?, policy.as_ref()) {
                Err(error @ VerifyError::PolicyRequired(_)) => {
                    bail!("{error}; pass it with --policy")
                }
                result => result?,
            }
        }
        None if is_export && document.unreadable => document.verify_without_verdict(jwks)?,
        None => document.verify(jwks)?,
    };
    let outcome = match &document.verdict {
        Some(verdict) => describe_verdict(verdict),
        None if document.error.is_none() => "succeeded, and its verdict is unreadable".into(),
        None => format!("failed with {}", serde_json::to_string(&document.error)?),
    };
    writeln!(
        stdout(),
        "valid: group {} signed job {} of {}: {outcome}",
        payload.group,
        payload.job_id,
        payload.submitter
    )?;
    writeln!(stdout(), "contributors: {}", describe_scope(&payload))?;
    let has_request = arguments.request.is_some();
    if let Some(binding) = &payload.binding {
        writeln!(stdout(), "policy: {}", binding.subject.policy)?;
    }
    let request_status = match (&payload.binding, has_request) {
        (Some(_), true) => "verified",
        (Some(_), false) => "not verified without --request",
        (None, _) => "not bound by a receipt of release 0.1",
    };
    writeln!(stdout(), "borrower and application: {request_status}")?;
    let is_verified = |name: &str| {
        JobDocument::SIGNED_MEMBERS.contains(&name) || (has_request && name == "request_key")
    };
    // A member's name comes from the file, and must not add a line of its own.
    let unsigned_names = (members.keys().filter(|name| !is_verified(name)).cloned())
        .chain(list_unknown_nested_members(document, members))
        .map(|name| name.escape_debug().to_string());
    writeln!(
        stdout(),
        "unsigned: {}",
        Vec::from_iter(unsigned_names).join(", ")
    )?;
    Ok(())
}

fn describe_scope(payload: &ReceiptPayload) -> String {
    let join_names =
        |banks: &[BankId]| Vec::from_iter(banks.iter().map(BankId::to_string)).join(", ");
    let subject = payload.binding.as_ref().map(|binding| &binding.subject);
    match subject.filter(|subject| subject.consortium_wide) {
        Some(subject) if subject.is_complete() => {
            format!("all {} banks", payload.contributors.len())
        }
        Some(subject) => format!(
            "all banks but {}",
            join_names(&subject.missing_contributors)
        ),
        None => format!(
            "only {}; debt at any other bank is not counted",
            join_names(&payload.contributors)
        ),
    }
}

pub fn describe_verdict(verdict: &Verdict) -> String {
    let Verdict {
        approved,
        complete,
        dti_ok,
        exposure_ok,
        stress_ok,
    } = verdict;
    let decision = match (approved, complete) {
        (true, _) => "approved",
        (false, Some(false)) => "incomplete",
        (false, _) => "declined",
    };
    format!("{decision} (dti_ok={dti_ok}, exposure_ok={exposure_ok}, stress_ok={stress_ok})")
}

/// Opens a file, or standard input for `-`, and skips its byte order mark.
fn open_input(path: &Path) -> anyhow::Result<impl Read> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    let open_reader = || {
        let mut reader: Box<dyn Read> = match path == Path::new("-") {
            true => Box::new(io::stdin()),
            false => Box::new(File::open(path)?),
        };
        let mut prefix = Vec::new();
        (reader.by_ref().take(BYTE_ORDER_MARK.len() as u64)).read_to_end(&mut prefix)?;
        if prefix == BYTE_ORDER_MARK {
            prefix.clear();
        }
        io::Result::Ok(BufReader::new(io::Cursor::new(prefix).chain(reader)))
    };
    open_reader().with_context(|| path.display().to_string())
}

fn read_input<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    match path == Path::new("-") {
        true => serde_json::from_reader(open_input(path)?).context("standard input"),
        false => Ok(files::read_json(path)?),
    }
}

fn print_document(document: &JobDocument) -> anyhow::Result<ExitCode> {
    writeln!(stdout(), "{}", serde_json::to_string_pretty(document)?)?;
    Ok(match document.state {
        DocumentState::Failed | DocumentState::Expired => NO_VERDICT_EXIT_CODE.into(),
        _ => ExitCode::SUCCESS,
    })
}
