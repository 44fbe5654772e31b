//! `bulwark batch`: runs a file of checks in the background, and can be killed at any time.
//!
//! Invariant: a check's idempotency keys follow from its request and from a run ID that is on disk before the
//! first submission. So a later run repeats the same keys, and no check has a fee after its complete verdict.

mod input;
mod output;

use std::{
    cell::Cell,
    collections::BTreeMap,
    convert::identity,
    path::PathBuf,
    pin::pin,
    process::ExitCode,
    time::{Duration, Instant},
};

use anstream::{eprintln, println};
use anyhow::{Context, bail, ensure};
use bulwark_messages::document::{CheckRequest, ClusterStatus, DocumentState, JobDocument};
use bulwark_types::ids::NodeId;
use futures::{StreamExt, stream};
use indicatif::{HumanCount, HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};
use rand::Rng;
use reqwest::StatusCode;
use serde_json::{Map, Value, value::RawValue};

use self::output::{OutputDirectory, Summary};
use crate::{
    agent_client::{AgentArguments, AgentClient},
    runtime::listen_for_termination,
};

/// The exit code of a finished run in which some check has no complete verdict, as for `bulwark submit`.
const NO_VERDICT_EXIT_CODE: u8 = 3;
/// The jobs of one check in one run, of which all but the last have expired and cost no fee.
const MAX_JOB_COUNT: u32 = 3;
/// The reasons of a 424 that end with a contributor's outage.
const OUTAGE_REASONS: [&str; 4] = [
    "no_answer",
    "source_unavailable",
    "storage_failed",
    "deadline_passed",
];
/// The interval between syncs of the results, and the mean delay before a retry.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between lines of progress without a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(
    after_help = "Run the same command again to resume. Exits with 3 if a check has no complete verdict."
)]
pub struct BatchArguments {
    /// A CSV file with a header, or a body of POST /v1/checks on each line.
    file: PathBuf,
    /// The directory of the results and of the run's ID [default: FILE.results].
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// The policy of the checks that name none.
    #[arg(long, value_name = "NAME")]
    policy: Option<String>,
    /// The most checks in flight.
    #[arg(long, value_name = "N", default_value_t = 512, value_parser = clap::value_parser!(u16).range(1..=8192))]
    concurrency: u16,
    /// Stops if a check gets only errors, status 503 or the outage of a bank for this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    retry_seconds: u64,
    #[command(flatten)]
    agent: AgentArguments,
}

/// Identifies a request within a run. The order of these random values is the order of submission.
type CheckId = [u8; 16];

struct Check {
    id: CheckId,
    line_number: u64,
    request: Box<RawValue>,
    /// Earlier runs have the results of the lower numbers.
    first_job_number: u32,
}

impl Check {
    /// The outage of a named contributor must not hold up the checks that name others.
    fn is_consortium_wide(&self) -> bool {
        serde_json::from_str::<CheckRequest>(self.request.get())
            .is_ok_and(|request| request.contributors.is_none())
    }
}

/// The agent's last word on a check.
enum Answer {
    /// The number in the job's key, and its terminal document, parsed and as it was received.
    Job(u32, Box<JobDocument>, Map<String, Value>),
    /// A problem document. Nothing was saved.
    Refusal(Value),
}

/// Sends to one of the bank's agents until it fails.
struct Sender {
    clients: Vec<AgentClient>,
    client_index: Cell<usize>,
    retry_timeout: Duration,
}

pub async fn run_batch(arguments: BatchArguments) -> anyhow::Result<ExitCode> {
    let client = arguments.agent.build_client()?;
    let requests = input::read_requests(&arguments.file, arguments.policy.as_deref())
        .with_context(|| format!("nothing was submitted: {}", arguments.file.display()))?;
    let directory = (arguments.output).unwrap_or(arguments.file.with_added_extension("results"));
    let mut output = OutputDirectory::open(&directory)
        .with_context(|| format!("--output {}", directory.display()))?;

    let row_count = requests.len();
    let mut checks = BTreeMap::new();
    for (line_number, request) in requests {
        let id = output.derive_check_id(&request);
        checks.entry(id).or_insert(Check {
            id,
            line_number,
            request,
            first_job_number: 1,
        });
    }
    let check_count = checks.len();
    if check_count < row_count {
        let repeated_count = row_count - check_count;
        eprintln!("skipping the rows that repeat an earlier row: {repeated_count}");
    }
    let can_complete =
        (client.fetch_json("/v1/cluster").await).is_ok_and(|status| has_all_banks(&status));
    let mut summary = (output.resume_checks(&mut checks, can_complete))
        .with_context(|| format!("--output {}", directory.display()))?;
    let finished_count = check_count - checks.len();
    if summary.has_incomplete() {
        eprintln!(
            "keeping the incomplete results, since GET /v1/cluster does not show that every bank is back"
        );
    }
    if checks.is_empty() {
        eprintln!("every check already has a result; for a new review, pass another --output");
    } else {
        if finished_count > 0 {
            eprintln!("resuming: {finished_count} of {check_count} checks have a result");
        }
        // A wrong URL or token must not be retried for `--retry-seconds`.
        (client.fetch_json::<Value>("/v1/policies").await).context("cannot use the agent")?;
        let sender = Sender {
            clients: client.split_by_agent().collect(),
            client_index: Cell::new(0),
            retry_timeout: Duration::from_secs(arguments.retry_seconds),
        };
        let answers = stream::iter(checks.into_values())
            .map(async |check| Ok((sender.run_check(&check).await?, check)))
            .buffer_unordered(arguments.concurrency.into());
        let progress = create_progress_bar(finished_count, check_count)?;
        let result = record_answers(answers, &mut output, &mut summary, progress).await;
        (result.and(output.sync_files())).context("stopped; run the same command to resume")?;
    }
    println!("{summary}\n{}", output.describe_files(&summary));
    Ok(match summary.has_all_verdicts() {
        true => ExitCode::SUCCESS,
        false => NO_VERDICT_EXIT_CODE.into(),
    })
}

/// Returns whether every bank that checks ask has an agent that answers in time, and reports no fault.
fn has_all_banks(status: &ClusterStatus) -> bool {
    let view = &status.agent_view;
    let mut has_working_agent = BTreeMap::new();
    for &(node, delay_ms) in &view.agent_delays_ms {
        if let NodeId::Agent(agent) = node
            && !view.unasked_banks.contains(&agent.bank)
        {
            let has_fault = (view.agent_reports.values())
                .any(|reports| reports.get(&node).is_some_and(|report| report.has_fault));
            *has_working_agent.entry(agent.bank).or_default() |= delay_ms == 0 && !has_fault;
        }
    }
    status.shards.values().any(Option::is_some) && has_working_agent.into_values().all(identity)
}

fn create_progress_bar(finished_count: usize, check_count: usize) -> anyhow::Result<ProgressBar> {
    let template = "{bar:30} {human_pos}/{human_len} checks, {per_sec:0}, {eta} left: {wide_msg}";
    let progress = ProgressBar::new(check_count as u64)
        .with_style(ProgressStyle::with_template(template)?)
        .with_position(finished_count as u64)
        .with_finish(ProgressFinish::AndClear);
    progress.reset_eta();
    Ok(progress)
}

async fn record_answers(
    answers: impl futures::Stream<Item = anyhow::Result<(Answer, Check)>>,
    output: &mut OutputDirectory,
    summary: &mut Summary,
    progress: ProgressBar,
) -> anyhow::Result<()> {
    let (mut answers, mut termination) = (pin!(answers), pin!(listen_for_termination()?));
    let (mut ticks, mut logged_at) = (tokio::time::interval(TICK_INTERVAL), Instant::now());
    loop {
        tokio::select! {
            answer = answers.next() => {
                let Some((answer, check)) = answer.transpose()? else {
                    return Ok(());
                };
                summary.count_answer(&answer);
                output.append_answer(&check, answer)?;
                progress.inc(1);
            }
            _ = ticks.tick() => {
                output.sync_files()?;
                progress.set_message(summary.to_string());
                if progress.is_hidden() && logged_at.elapsed() >= LOG_INTERVAL {
                    logged_at = Instant::now();
                    let [finished, total] = [progress.position(), progress.length().unwrap_or(0)].map(HumanCount);
                    eprintln!("{finished}/{total} checks, {} left: {summary}", HumanDuration(progress.eta()));
                }
            }
            () = &mut termination => bail!("received SIGINT or SIGTERM"),
        }
    }
}

impl Sender {
    async fn run_check(&self, check: &Check) -> anyhow::Result<Answer> {
        let (mut job_number, mut expired_count) = (check.first_job_number, 0);
        loop {
            let answer = (self.run_job(check, job_number).await)
                .with_context(|| format!("line {}", check.line_number))?;
            let needs_next_job = match &answer {
                Answer::Job(_, job, _) if job.state == DocumentState::Expired => {
                    expired_count += 1;
                    expired_count < MAX_JOB_COUNT
                }
                Answer::Job(..) => false,
                Answer::Refusal(problem) => problem["code"] == "outcome_lost",
            };
            if !needs_next_job {
                return Ok(answer);
            }
            job_number = job_number.saturating_add(1);
        }
    }

    /// Repeats `check` under one key until its job is terminal or it is refused for good.
    async fn run_job(&self, check: &Check, job_number: u32) -> anyhow::Result<Answer> {
        let key = format!("batch-{}-{job_number}", hex::encode(check.id));
        let mut failing_since = None;
        loop {
            let index = self.client_index.get();
            let cause = match self.clients[index]
                .submit_and_wait(&key, &check.request)
                .await
            {
                Ok((StatusCode::ACCEPTED, members)) => {
                    let document: JobDocument = serde_json::from_value(members.clone().into())
                        .context("the agent's job document is malformed")?;
                    if document.state.is_terminal() {
                        return Ok(Answer::Job(job_number, document.into(), members));
                    }
                    None
                }
                Ok((StatusCode::TOO_MANY_REQUESTS, _)) => None,
                Ok((status, problem)) => {
                    let detail = problem.get("detail").and_then(Value::as_str);
                    let cause = format!(
                        "the agent answers {status}: {}",
                        detail.unwrap_or("no detail").escape_debug()
                    );
                    let reason = problem.get("reason").and_then(Value::as_str);
                    match status.as_u16() {
                        424 if reason.is_some_and(|reason| OUTAGE_REASONS.contains(&reason))
                            && check.is_consortium_wide() =>
                        {
                            Some(cause)
                        }
                        400 | 409 | 410 | 413 | 422 | 424 => {
                            return Ok(Answer::Refusal(problem.into()));
                        }
                        408 | 500.. => Some(cause),
                        _ => bail!(cause),
                    }
                }
                Err(error) => Some(format!("{error:#}")),
            };
            match cause {
                Some(cause) => {
                    let started_at = failing_since.get_or_insert_with(Instant::now);
                    ensure!(started_at.elapsed() < self.retry_timeout, cause);
                    self.client_index.set((index + 1) % self.clients.len());
                }
                None => failing_since = None,
            }
            let delay = TICK_INTERVAL.mul_f64(rand::rng().random_range(0.5..1.5));
            tokio::time::sleep(delay).await;
        }
    }
}
