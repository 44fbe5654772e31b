//! The directory of one run of `bulwark batch`: its ID, its results and its refusals.
//!
//! Invariant: the run ID is durable before any result exists, and one process uses the directory at a time. A lost
//! result costs only a repeated request, and no line leaves the results before it is durable in another file.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File, TryLockError},
    io::{BufWriter, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use bulwark_messages::document::{DocumentState, JobDocument};
use bulwark_storage::{create_directory, replace_private_file};
use hex::FromHex;
use serde::Deserialize;
use serde_json::{Map, value::RawValue};

use super::{Answer, Check, CheckId, MAX_JOB_COUNT};

const RUN_ID_FILE: &str = "run-id";
const RESULTS_FILE: &str = "results.jsonl";
const REPLACED_FILE: &str = "replaced.jsonl";
const REFUSALS_FILE: &str = "refusals.jsonl";

pub struct OutputDirectory {
    path: PathBuf,
    run_id: [u8; 32],
    /// The directory itself, which is locked.
    _lock: File,
    results: BufWriter<File>,
    /// Those of this process, since each one repeats the refused checks.
    refusals: BufWriter<File>,
}

/// The counts of the outcomes.
#[derive(Default)]
pub struct Summary {
    approved: u64,
    declined: u64,
    incomplete: u64,
    failed: u64,
    expired: u64,
    refused: u64,
}

/// A line of the results.
struct SavedResult {
    id: CheckId,
    job_number: u32,
    document: JobDocument,
}

fn has_complete_verdict(document: &JobDocument) -> bool {
    (document.verdict.as_ref()).is_some_and(|verdict| verdict.complete != Some(false))
}

/// Splits `bytes` into lines without their outer whitespace, and omits the empty ones.
fn split_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let lines = bytes.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
    lines.filter(|line| !line.is_empty())
}

fn open_private_file(path: &Path) -> anyhow::Result<File> {
    let mut options = File::options();
    options.read(true).append(true).create(true).mode(0o600);
    (options.open(path)).with_context(|| path.display().to_string())
}

impl OutputDirectory {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        create_directory(path)?;
        let lock = File::open(path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `bulwark batch` is using it"),
            result => result?,
        }
        let results = open_private_file(&path.join(RESULTS_FILE))?;
        let run_id = match fs::read_to_string(path.join(RUN_ID_FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure!(
                    results.metadata()?.len() == 0,
                    "it has results but no {RUN_ID_FILE}, so every check would have a second fee"
                );
                rand::random()
            }
            text => FromHex::from_hex(text?.trim())
                .with_context(|| format!("{RUN_ID_FILE} is malformed"))?,
        };
        // An earlier process may have crashed before it synced the directory.
        let text = hex::encode(run_id) + "\n";
        replace_private_file(&path.join(RUN_ID_FILE), text.as_bytes())?;
        let refusals = open_private_file(&path.join(REFUSALS_FILE))?;
        refusals.set_len(0)?;
        Ok(Self {
            path: path.to_owned(),
            run_id,
            _lock: lock,
            results: BufWriter::new(results),
            refusals: BufWriter::new(refusals),
        })
    }

    pub fn derive_check_id(&self, request: &RawValue) -> CheckId {
        let hash = blake3::keyed_hash(&self.run_id, request.get().as_bytes());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn parse_result(&self, line: &[u8]) -> Option<SavedResult> {
        #[derive(Deserialize)]
        struct SavedRequest<'a> {
            #[serde(borrow)]
            request: &'a RawValue,
            job_number: Option<u32>,
        }

        let saved: SavedRequest = serde_json::from_slice(line).ok()?;
        Some(SavedResult {
            id: self.derive_check_id(saved.request),
            // 28eb9ef9 stored no number, and used none above this one.
            job_number: saved.job_number.unwrap_or(MAX_JOB_COUNT),
            document: serde_json::from_slice(line).ok()?,
        })
    }

    /// Removes the `checks` that have a complete verdict, and counts them. The others get their next job number, and
    /// their results move to [`REPLACED_FILE`], as do damaged lines. An incomplete verdict stays unless a repeat, which
    /// costs a fee and a query, `can_complete`.
    pub fn resume_checks(
        &mut self,
        checks: &mut BTreeMap<CheckId, Check>,
        can_complete: bool,
    ) -> anyhow::Result<Summary> {
        let (results_path, replaced_path) =
            (self.path.join(RESULTS_FILE), self.path.join(REPLACED_FILE));
        let (results, mut summary) = (fs::read(&results_path)?, Summary::default());
        let mut replaced = match fs::read(&replaced_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            bytes => bytes?,
        };
        let (mut kept, replaced_length) = (Vec::new(), replaced.len());
        for line in split_lines(&results) {
            let is_kept = match self.parse_result(line) {
                Some(result)
                    if has_complete_verdict(&result.document)
                        || (result.document.verdict.is_some() && !can_complete) =>
                {
                    if checks.remove(&result.id).is_some() {
                        summary.count_job(&result.document);
                    }
                    true
                }
                Some(result) => !checks.contains_key(&result.id),
                None => {
                    anstream::eprintln!(
                        "moving a damaged line of {RESULTS_FILE} to {REPLACED_FILE}"
                    );
                    false
                }
            };
            let destination = if is_kept { &mut kept } else { &mut replaced };
            destination.extend(line.iter().chain(b"\n"));
        }
        for result in split_lines(&replaced).filter_map(|line| self.parse_result(line)) {
            // A complete verdict that an edit has put here is fetched again, without a fee.
            if let Some(check) = checks.get_mut(&result.id)
                && !has_complete_verdict(&result.document)
            {
                check.first_job_number = check
                    .first_job_number
                    .max(result.job_number.saturating_add(1));
            }
        }
        if replaced.len() > replaced_length {
            replace_private_file(&replaced_path, &replaced)?;
        }
        if kept != results {
            replace_private_file(&results_path, &kept)?;
            self.results = BufWriter::new(open_private_file(&results_path)?);
        }
        Ok(summary)
    }

    pub fn append_answer(&mut self, check: &Check, answer: Answer) -> anyhow::Result<()> {
        #[derive(serde::Serialize)]
        struct Line<'a> {
            line: u64,
            request: &'a RawValue,
            #[serde(skip_serializing_if = "Option::is_none")]
            job_number: Option<u32>,
            #[serde(flatten)]
            members: Map<String, serde_json::Value>,
        }

        let (writer, job_number, members) = match answer {
            Answer::Job(job_number, _, members) => (&mut self.results, Some(job_number), members),
            Answer::Refusal(problem) => (
                &mut self.refusals,
                None,
                Map::from_iter([("problem".into(), problem)]),
            ),
        };
        let mut bytes = serde_json::to_vec(&Line {
            line: check.line_number,
            request: &check.request,
            job_number,
            members,
        })?;
        bytes.push(b'\n');
        (writer.write_all(&bytes)).with_context(|| self.path.display().to_string())
    }

    pub fn sync_files(&mut self) -> anyhow::Result<()> {
        (self.refusals.flush())
            .and_then(|()| self.results.flush())
            .and_then(|()| self.results.get_ref().sync_data())
            .with_context(|| self.path.display().to_string())
    }

    pub fn describe_files(&self, summary: &Summary) -> String {
        let results = format!("results: {}", self.path.join(RESULTS_FILE).display());
        match summary.refused {
            0 => results,
            _ => format!(
                "{results}\nrefusals, which the same command tries again: {}",
                self.path.join(REFUSALS_FILE).display()
            ),
        }
    }
}

impl Summary {
    pub fn count_answer(&mut self, answer: &Answer) {
        match answer {
            Answer::Job(_, document, _) => self.count_job(document),
            Answer::Refusal(_) => self.refused += 1,
        }
    }

    fn count_job(&mut self, document: &JobDocument) {
        *match &document.verdict {
            Some(verdict) if verdict.approved => &mut self.approved,
            Some(verdict) if verdict.complete == Some(false) => &mut self.incomplete,
            Some(_) => &mut self.declined,
            None if document.state == DocumentState::Expired => &mut self.expired,
            None => &mut self.failed,
        } += 1;
    }

    pub fn has_incomplete(&self) -> bool {
        self.incomplete > 0
    }

    pub fn has_all_verdicts(&self) -> bool {
        self.incomplete + self.failed + self.expired + self.refused == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} approved, {} declined",
            self.approved, self.declined
        )?;
        let rare_counts = [
            (self.incomplete, "incomplete"),
            (self.failed, "failed"),
            (self.expired, "expired"),
            (self.refused, "refused"),
        ];
        (rare_counts.iter().filter(|(count, _)| *count > 0))
            .try_for_each(|(count, name)| write!(formatter, ", {count} {name}"))
    }
}
