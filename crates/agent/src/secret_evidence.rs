//! What the bank's retained jobs show about the lines of its root secret.
//!
//! The topology lists only the key of the line in use, and a line that b509b2b added has no checksum of
//! the earlier ones. Job IDs and query budgets derive from the first line, so its damage would reset both.
//!
//! Invariant: an agent uses no secret that a retained job contradicts. A file with a line of b509b2b is
//! compared with every used shard, once. Any other file waits only for the shard that a request needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use bulwark_messages::{document::JobDocument, ledger_api::JobRecord};
use bulwark_node::Readiness;
use bulwark_storage::replace_file;
use bulwark_types::{
    ids::{JobId, ShardId},
    keys::RootSecret,
    verdict::UnmaskError,
};
use tokio::{sync::watch, time::timeout};

/// Has the fingerprint of the lines that all shards' jobs were compared with.
const VERIFIED_SECRET_FILE: &str = "root-secret-verified";
/// Equals the timeout of the ledger request that would follow the wait.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(3);

/// The agent may not use its root secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SecretError {
    #[error("root-secret has yet to be compared with the bank's jobs in shard {0}: {1}")]
    Unverified(ShardId, String),
    #[error(
        "job {0} needs a line of root-secret that is missing or has changed, which would change job IDs and query budgets; \
         restore the file from a backup and restart, or have the authority record the loss with \
         `bulwark authority replace --accept-data-loss --lost-secret-used-until TIME`"
    )]
    Contradicted(JobId),
}

/// The result of comparing the secret with one shard's jobs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Finding {
    /// The shard does not answer, with the cause.
    Unavailable(String),
    /// The shard answers other requests, but not the scan, with the cause.
    ScanFailed(String),
    /// No job contradicts the secret, and none shows its first line.
    Consistent,
    /// No job contradicts the secret, and one shows its first line.
    FirstLineConfirmed,
    /// The job was submitted under another first line. Damage that has been repaired also leaves such jobs.
    OtherFirstLine(JobId),
    /// No line unmasks the job's verdict.
    MissingLine(JobId),
}

/// Compares a secret with one shard's jobs, from the oldest.
pub struct Comparison<'a> {
    secret: &'a RootSecret,
    pub finding: Finding,
}

impl<'a> Comparison<'a> {
    pub fn new(secret: &'a RootSecret) -> Self {
        let finding = Finding::Consistent;
        Self { secret, finding }
    }

    /// Adds the next job, and returns whether `finding` is final.
    pub fn add_job(&mut self, record: &JobRecord, may_have_lost_secret: bool) -> bool {
        let (secret, header) = (self.secret, &record.header);
        let document = match JobDocument::build(record, secret) {
            Ok(document) => document,
            Err(UnmaskError::WrongKey) if !may_have_lost_secret => {
                self.finding = Finding::MissingLine(header.job_id);
                return true;
            }
            Err(_) => return false,
        };
        let tagged_index = secret.find_tagged_version(header.request_digest);
        let Some(index) = tagged_index
            .or((document.verdict.is_some() || document.reference.is_some()).then_some(0))
        else {
            return false;
        };
        let has_same_first_line = match index {
            // A release without unique IDs added no tag under its first line.
            0 => Some(tagged_index.is_none() || header.has_unique_id()),
            _ => (header.reference.as_ref().zip(document.reference))
                .map(|(sealed, text)| sealed.digest == secret.derive_reference_digest(&text)),
        };
        match (&self.finding, has_same_first_line) {
            (Finding::Consistent, Some(true)) => self.finding = Finding::FirstLineConfirmed,
            (Finding::Consistent, Some(false)) => {
                self.finding = Finding::OtherFirstLine(header.job_id);
            }
            _ => {}
        }
        let unchecked_count = secret.count_unchecked_versions();
        unchecked_count == 0 || (index >= unchecked_count && self.finding != Finding::Consistent)
    }
}

struct Findings {
    by_shard: BTreeMap<ShardId, Finding>,
    /// The shards that every request waits for. Empty once the secret has been compared with all of them.
    required_shards: BTreeSet<ShardId>,
}

impl Findings {
    /// Checks the secret for a request that needs `needed_shard`, or else for any request.
    fn check_secret(&self, needed_shard: Option<ShardId>) -> Result<(), SecretError> {
        let mut other_first_line_job = None;
        for finding in self.by_shard.values() {
            match *finding {
                Finding::MissingLine(job_id) => return Err(SecretError::Contradicted(job_id)),
                Finding::OtherFirstLine(job_id) => other_first_line_job = Some(job_id),
                _ => {}
            }
        }
        for shard in self.required_shards.iter().copied().chain(needed_shard) {
            let cause = match self.by_shard.get(&shard) {
                None => "the shard has not answered",
                Some(Finding::Unavailable(cause)) => cause,
                Some(Finding::ScanFailed(cause)) if self.required_shards.contains(&shard) => cause,
                Some(_) => continue,
            };
            return Err(SecretError::Unverified(shard, cause.into()));
        }
        let is_confirmed =
            || (self.by_shard.values()).any(|finding| *finding == Finding::FirstLineConfirmed);
        match other_first_line_job {
            Some(job_id) if !is_confirmed() => Err(SecretError::Contradicted(job_id)),
            _ => Ok(()),
        }
    }
}

/// The findings of all shards.
pub struct SecretEvidence {
    findings: watch::Sender<Findings>,
    path: PathBuf,
    fingerprint: String,
    /// Whether an earlier process has compared the same lines with every shard.
    pub was_verified: bool,
}

impl SecretEvidence {
    pub fn load(
        data_directory: &Path,
        secret: &RootSecret,
        used_shards: BTreeSet<ShardId>,
    ) -> Self {
        let path = data_directory.join(VERIFIED_SECRET_FILE);
        let fingerprint = secret.compute_unchecked_fingerprint().to_string();
        let was_verified = fs::read_to_string(&path).is_ok_and(|text| text == fingerprint);
        let required_shards = match was_verified || secret.count_unchecked_versions() == 0 {
            true => BTreeSet::new(),
            false => used_shards,
        };
        Self {
            findings: watch::Sender::new(Findings {
                by_shard: BTreeMap::new(),
                required_shards,
            }),
            path,
            fingerprint,
            was_verified,
        }
    }

    /// Returns whether `finding` completes the comparison with the required shards.
    pub fn record_finding(&self, shard: ShardId, finding: Finding) -> bool {
        let mut is_completed = false;
        self.findings.send_modify(|findings| {
            findings.by_shard.insert(shard, finding);
            is_completed =
                !findings.required_shards.is_empty() && findings.check_secret(None).is_ok();
            if is_completed {
                findings.required_shards.clear();
            }
        });
        is_completed
    }

    /// Lets later processes skip the comparison. It blocks.
    pub fn save_fingerprint(&self) -> io::Result<()> {
        replace_file(&self.path, self.fingerprint.as_bytes())
    }

    /// Sets a fault if no request may use the secret, and clears it otherwise.
    pub fn report_fault(&self, readiness: &Readiness) {
        // Under the lock, so that no outdated fault overwrites another task's.
        let findings = self.findings.borrow();
        let error = findings.check_secret(None).err();
        readiness.set_fault("root secret", error.as_ref().map(SecretError::to_string));
    }

    /// Fails if no request may use the secret.
    pub fn check_secret(&self) -> Result<(), SecretError> {
        self.findings.borrow().check_secret(None)
    }

    /// Waits until a request that needs `shard` may use the secret.
    pub async fn wait_until_verified(&self, shard: ShardId) -> Result<(), SecretError> {
        let mut result = self.findings.borrow().check_secret(Some(shard));
        if result.is_err() {
            let mut receiver = self.findings.subscribe();
            let decision = receiver.wait_for(|findings| {
                result = findings.check_secret(Some(shard));
                !matches!(result, Err(SecretError::Unverified(..)))
            });
            drop(timeout(VERIFICATION_TIMEOUT, decision).await);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn job_of_the_first_line_overrides_only_another_first_line_in_another_shard() {
        let job_id = JobId([1; 16]);
        let error = Err(SecretError::Contradicted(job_id));
        for (first, second, expected) in [
            (
                Finding::FirstLineConfirmed,
                Finding::OtherFirstLine(job_id),
                Ok(()),
            ),
            (
                Finding::Consistent,
                Finding::OtherFirstLine(job_id),
                error.clone(),
            ),
            (
                Finding::FirstLineConfirmed,
                Finding::MissingLine(job_id),
                error,
            ),
        ] {
            let findings = Findings {
                by_shard: [(ShardId(0), first), (ShardId(1), second)].into(),
                required_shards: BTreeSet::new(),
            };
            assert_eq!(findings.check_secret(None), expected);
        }
    }

    #[test]
    fn only_a_required_shard_blocks_the_requests_for_another() {
        let mut findings = Findings {
            by_shard: [
                (ShardId(0), Finding::Consistent),
                (ShardId(1), Finding::Unavailable("timeout".into())),
                (ShardId(2), Finding::ScanFailed("timeout".into())),
            ]
            .into(),
            required_shards: BTreeSet::new(),
        };
        let list_results = |findings: &Findings| {
            [0, 1, 2].map(|shard| findings.check_secret(Some(ShardId(shard))).is_ok())
        };
        assert_eq!(list_results(&findings), [true, false, true]);
        for shard in [1, 2] {
            findings.required_shards = [ShardId(shard)].into();
            assert_eq!(list_results(&findings), [false; 3]);
        }
    }
}
