//! The directory of one run of `bulwark batch`: its ID, its results and its refusals.
//!
//! Invariant: the run ID is durable before any result exists, and one process uses the directory at a time. A lost
//! result costs only a repeated request.

use std::{
    fmt,
    fs::{self, File, TryLockError},
    io::{BufRead, BufReader, BufWriter, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use bulwark_messages::document::{DocumentState, JobDocument};
use bulwark_storage::{create_directory, replace_private_file};
use hex::FromHex;
use serde::Deserialize;
use serde_json::{Map, value::RawValue};

use super::{Answer, Check, CheckId};

const RUN_ID_FILE: &str = "run-id";
const RESULTS_FILE: &str = "results.jsonl";
const REFUSALS_FILE: &str = "refusals.jsonl";

pub struct OutputDirectory {
    path: PathBuf,
    run_id: [u8; 32],
    /// Holds the lock.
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

fn open_private_file(path: &Path) -> anyhow::Result<File> {
    let mut options = File::options();
    options.read(true).append(true).create(true).mode(0o600);
    (options.open(path)).with_context(|| path.display().to_string())
}

impl OutputDirectory {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        create_directory(path)?;
        let results = open_private_file(&path.join(RESULTS_FILE))?;
        match results.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `bulwark batch` is using it"),
            result => result?,
        }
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
            results: BufWriter::new(results),
            refusals: BufWriter::new(refusals),
        })
    }

    pub fn derive_check_id(&self, request: &RawValue) -> CheckId {
        let hash = blake3::keyed_hash(&self.run_id, request.get().as_bytes());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// Counts the results that `is_in_input`, and truncates the file at the first line that a crash has damaged.
    pub fn read_results(
        &mut self,
        mut is_in_input: impl FnMut(&CheckId) -> bool,
    ) -> anyhow::Result<Summary> {
        #[derive(Deserialize)]
        struct SavedRequest<'a> {
            #[serde(borrow)]
            request: &'a RawValue,
        }

        let file = self.results.get_ref();
        let (mut reader, mut line) = (BufReader::new(file), Vec::new());
        let (mut summary, mut valid_length) = (Summary::default(), 0);
        while reader.read_until(b'\n', &mut line)? > 0
            && line.ends_with(b"\n")
            && let Ok(SavedRequest { request }) = serde_json::from_slice(&line)
            && let Ok(document) = serde_json::from_slice(&line)
        {
            if is_in_input(&self.derive_check_id(request)) {
                summary.count_job(&document);
            }
            valid_length += line.len() as u64;
            line.clear();
        }
        if !line.is_empty() {
            eprintln!(
                "{RESULTS_FILE} is damaged from byte {valid_length}; fetching those results again"
            );
            file.set_len(valid_length)?;
        }
        Ok(summary)
    }

    pub fn append_answer(&mut self, check: &Check, answer: Answer) -> anyhow::Result<()> {
        #[derive(serde::Serialize)]
        struct Line<'a> {
            line: u64,
            request: &'a RawValue,
            #[serde(flatten)]
            members: Map<String, serde_json::Value>,
        }

        let (writer, members) = match answer {
            Answer::Job(_, members) => (&mut self.results, members),
            Answer::Refusal(problem) => (
                &mut self.refusals,
                Map::from_iter([("problem".into(), problem)]),
            ),
        };
        let mut bytes = serde_json::to_vec(&Line {
            line: check.line_number,
            request: &check.request,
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
            Answer::Job(document, _) => self.count_job(document),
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

    pub fn has_all_verdicts(&self) -> bool {
        self.failed + self.expired + self.refused == 0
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
