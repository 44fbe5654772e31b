//! An agent of bank 0, and the requests of a leader.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    sync::Arc,
    time::Duration,
};

use bulwark_contributor::{
    Contributor, GroupReaders, Host, JournalUnavailable, Positions, Refusal,
};
use bulwark_journal::{
    Files, HostTime, Journal, JournalError, Limits, Settings, Uptime, export_audit_lines,
};
use bulwark_messages::{
    agent_api::ContributionFailureReason,
    batch_api::{MemberMessage, PositionRequest, RowFailure, Vote},
    ledger_api::{ContributionSpan, ContributionUse, HistoryBounds},
};
use bulwark_sealing::{Sealer, testing::TestCluster};
use bulwark_types::{
    batch::{BatchHeader, BatchPolicy, BatchRow, WrappedKey},
    book::BookClaim,
    borrower_id::{BorrowerId, IdSchemes, PositionQuery},
    ids::{BankId, Digest, GroupId, JobId, NodeId, ShardId, WorkerId},
    keys::RootSecret,
    policy::{Policy, PolicyFile, PositionGrid},
    subject::BorrowerSalt,
    time::Timestamp,
    topology::Topology,
    wire,
};
use bytes::Bytes;
use rand::{CryptoRng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tokio::time::{Instant, sleep, sleep_until};

pub const BANK: BankId = BankId(0);
pub const SHARD: ShardId = ShardId(0);
pub const TIMEOUT: Duration = Duration::from_secs(3);
pub const SYNC_TIME: Duration = Duration::from_millis(2);
pub const LEDGER_ROUND_TRIP: Duration = Duration::from_millis(20);
pub const LEDGER_TIMEOUT: Duration = Duration::from_secs(1);
/// The time in which one of the three units is restored.
pub const UNIT_TIME: Duration = Duration::from_secs(10 * 24 * 3600);
const GRID_STEP: u32 = 10_000;
const GRID_POLICY_DIGEST: Digest = Digest([2; 32]);
const START_TIME: Timestamp = Timestamp(1_000_000_000);
const BOOK_CLAIM: BookClaim = BookClaim {
    as_of: START_TIME,
    digest: [4; 6],
};

/// One row of a request by bank 1.
#[derive(Clone, Copy)]
pub struct Check {
    pub borrower: u64,
    pub co_borrower: Option<u64>,
    /// Whether it has the policy with a grid.
    pub is_on_grid: bool,
    /// Each byte of the submission ID.
    pub job: u8,
    pub attempt: u8,
    pub deadline: Timestamp,
}

impl Check {
    pub fn with_co_borrower(self, borrower: u64) -> Self {
        Self {
            co_borrower: Some(borrower),
            ..self
        }
    }

    pub fn with_grid(self) -> Self {
        Self {
            is_on_grid: true,
            ..self
        }
    }

    fn compute_position(&self) -> [u64; 3] {
        let amounts = get_amounts(self.borrower + self.co_borrower.unwrap_or(0));
        match self.is_on_grid {
            true => amounts.map(|cents| cents.next_multiple_of(GRID_STEP.into())),
            false => amounts,
        }
    }

    pub fn with_attempt(self, attempt: u8) -> Self {
        Self { attempt, ..self }
    }
}

/// A vote's answer for one row, without the detail.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    Contributed,
    Refused(ContributionFailureReason),
    Unavailable(ContributionFailureReason),
    UnusableGroup,
    UnknownKey,
    Deferred,
}

pub const EXHAUSTED: Answer = Answer::Refused(ContributionFailureReason::BudgetExhausted);

pub type Request = (PositionRequest, Vec<WrappedKey>);

/// Borrower 0 has no debt, and the position of borrower 99 is unusable.
fn get_amounts(borrower: u64) -> [u64; 3] {
    match borrower {
        99 => [u64::MAX; 3],
        _ => [300, 200, 100].map(|cents| cents * borrower),
    }
}

pub fn find_failure(vote: &Vote, row_index: usize) -> Option<&RowFailure> {
    let mut failures = (vote.failures.iter()).filter(|(rows, _)| rows.contains(row_index));
    let failure = failures.next().map(|(_, failure)| failure);
    assert!(
        failures.next().is_none(),
        "row {row_index} has two failures"
    );
    failure
}

pub struct TestAgent {
    pub contributor: Contributor,
    pub cluster: TestCluster,
    policy: Policy,
    secret: Arc<RootSecret>,
    started_at: Instant,
    directory: TempDir,
    pub journal: RefCell<Journal>,
    rng_count: Cell<u64>,
    pub is_isolated: bool,
    pub secret_result: Result<(), Refusal>,
    pub readers_result: Result<(), Refusal>,
    pub book_result: Result<(), Refusal>,
    pub sync_result: Result<(), JournalUnavailable>,
    pub recovery_id: u64,
    pub complete_since: Timestamp,
    /// By job and attempt. The ledger does not answer a call about any other.
    pub uses: BTreeMap<(u8, u8), ContributionUse>,
    pub asked_spans: RefCell<Vec<ContributionSpan>>,
    pub lookup_count: Cell<usize>,
    /// The number of each borrower whose position has been read.
    pub read_borrowers: RefCell<Vec<u64>>,
    pub sent_inputs: RefCell<Vec<(Instant, WorkerId, Digest)>>,
}

impl TestAgent {
    pub fn start() -> Self {
        Self::start_sibling(0, 1)
    }

    pub fn start_sibling(agent_index: u8, agent_count: u8) -> Self {
        let cluster = TestCluster::new(5, 1, &mut ChaCha8Rng::seed_from_u64(1));
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let settings = Settings {
            limits: Limits {
                max_query_count: 3,
                window_seconds: 3 * UNIT_TIME.as_secs() as u32,
                agent_index,
                agent_count,
            },
            is_added_agent: false,
            key_fingerprint: 1,
            retention_days: None,
        };
        let mut journal =
            Journal::open(directory.path(), settings, build_host_time(START_TIME)).unwrap();
        journal.add_shards([SHARD]);
        Self {
            contributor: Contributor::new(BANK, None),
            secret: cluster.secrets[&NodeId::Agent(BANK.into())].clone().into(),
            cluster,
            policy: Policy::new(PolicyFile::default()).unwrap(),
            started_at: Instant::now(),
            directory,
            journal: journal.into(),
            rng_count: Cell::default(),
            is_isolated: false,
            secret_result: Ok(()),
            readers_result: Ok(()),
            book_result: Ok(()),
            sync_result: Ok(()),
            recovery_id: 0,
            complete_since: Timestamp(0),
            uses: BTreeMap::new(),
            asked_spans: RefCell::default(),
            lookup_count: Cell::default(),
            read_borrowers: RefCell::default(),
            sent_inputs: RefCell::default(),
        }
    }

    /// Installs a revision with one scheme. Without `templates`, IDs are free-form.
    pub fn declare_templates(&mut self, templates: &[&str]) {
        self.cluster.topology.settings.borrower_id_schemes = match templates {
            [] => IdSchemes::default(),
            _ => IdSchemes::from_templates(templates).unwrap(),
        };
    }

    pub fn get_time(&self) -> Timestamp {
        START_TIME.add_ms(self.started_at.elapsed().as_millis() as u64)
    }

    pub fn build_check(&self, borrower: u64, job: u8) -> Check {
        let deadline = self.get_time().add_ms(TIMEOUT.as_millis() as u64);
        Check {
            borrower,
            co_borrower: None,
            is_on_grid: false,
            job,
            attempt: 0,
            deadline,
        }
    }

    /// `edit_row` can change a row, and its committed and its encrypted ID, before the encryption.
    pub fn build_request(
        &self,
        checks: &[Check],
        edit_row: impl Fn(usize, &mut BatchRow, &mut [String; 2]),
    ) -> Request {
        let mut header = (self.cluster).build_batch_header(GroupId(0), &self.policy, &[]);
        header.id.recovery_id = self.recovery_id;
        // The bank has not approved the second policy.
        header.policies.push(BatchPolicy {
            digest: Digest::default(),
            ..header.policies[0].clone()
        });
        header.policies.push(BatchPolicy {
            digest: GRID_POLICY_DIGEST,
            ..header.policies[0].clone()
        });
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        let add_row = |(index, check): (usize, &Check)| {
            let mut row = BatchRow {
                job_id: JobId([check.job; 16]),
                submitter: BankId(1),
                request_digest: Digest::default(),
                deadline: check.deadline,
                borrower_commitment: Digest::default(),
                policy_index: 2 * u8::from(check.is_on_grid),
                named_contributors: None,
                attempt: check.attempt,
            };
            // The mask between a submission ID and a job ID is its own inverse.
            row.job_id = row.get_submission_id();
            let mut ids = [(); 2].map(|()| match check.co_borrower {
                Some(other) => format!("b-{}+b-{other}", check.borrower),
                None => format!("b-{}", check.borrower),
            });
            edit_row(index, &mut row, &mut ids);
            header.rows.push(row);
            (self.cluster).encrypt_row_borrower(&mut header, index, [&ids[0], &ids[1]], BANK, rng)
        };
        let (borrowers, keys) = checks.iter().enumerate().map(add_row).unzip();
        let request = PositionRequest {
            header,
            member_mask: 0b10101,
            ledger_time: self.get_time(),
            history_complete_since: self.complete_since,
            retention_ms: None,
            may_wait: false,
            borrowers,
        };
        (request, keys)
    }

    /// Asserts that the voted input has been sent, and has the position of exactly the rows without a failure.
    /// Its vote must name the book.
    pub async fn request_vote(&self, checks: &[Check], (request, keys): &Request) -> Vote {
        let vote = self.contributor.seal_positions(self, request, keys).await;
        let positions = Vec::from_iter(checks.iter().enumerate().map(|(index, check)| {
            (find_failure(&vote, index).is_none()).then(|| check.compute_position())
        }));
        let expected_input = positions.iter().any(Option::is_some).then(|| {
            // Each retry delay has drawn a generator after the input.
            let causes = vote
                .failures
                .iter()
                .filter_map(|(_, failure)| failure.get_cause());
            let delay_count = causes.filter(|cause| cause.retry_delay.is_some()).count() as u64;
            let rng = &mut ChaCha8Rng::seed_from_u64(self.rng_count.get() - delay_count);
            let mut sealer = Sealer::new(BANK, &self.secret);
            let input = sealer.seal_positions(
                &self.cluster.topology,
                &request.header,
                None,
                &positions,
                rng,
            );
            input.unwrap().get_input().clone()
        });
        let input =
            (vote.input_digest).map(|digest| self.contributor.find_input(SHARD, digest).unwrap());
        assert!(input == expected_input, "the input contradicts {vote:?}");
        assert!(
            input.is_none() || vote.book_claim == Some(BOOK_CLAIM),
            "the vote lacks the claim of its book"
        );
        let sent_inputs = self.sent_inputs.borrow();
        let recipients =
            (sent_inputs.iter()).filter(|(_, _, digest)| Some(*digest) == vote.input_digest);
        assert!(input.is_none() || recipients.map(|(_, worker, _)| worker.member).eq([0, 2, 4]));
        vote
    }

    pub async fn request_answers(&self, checks: &[Check], request: &Request) -> Vec<Answer> {
        let vote = self.request_vote(checks, request).await;
        let answers = (0..checks.len()).map(|index| match find_failure(&vote, index) {
            None => Answer::Contributed,
            Some(RowFailure::Refused(failure)) => Answer::Refused(failure.reason),
            Some(RowFailure::Unavailable(failure)) => Answer::Unavailable(failure.reason),
            Some(RowFailure::UnusableGroup(_)) => Answer::UnusableGroup,
            Some(RowFailure::UnknownKey(_)) => Answer::UnknownKey,
            Some(RowFailure::Deferred) => Answer::Deferred,
        });
        answers.collect()
    }

    pub async fn collect_rows(&self, checks: &[Check]) -> Vec<Answer> {
        let request = self.build_request(checks, |_, _, _| {});
        self.request_answers(checks, &request).await
    }

    pub async fn collect_deferred_rows(&self, checks: &[Check]) -> Vec<Answer> {
        let mut request = self.build_request(checks, |_, _, _| {});
        request.0.may_wait = true;
        self.request_answers(checks, &request).await
    }

    /// Returns the seconds after which the refused `check` may be retried, as its submitter reads them.
    pub async fn fetch_retry_delay(&self, check: Check) -> Option<u32> {
        let request = self.build_request(&[check], |_, _, _| {});
        let vote = self.request_vote(&[check], &request).await;
        let row = &request.0.header.rows[0];
        let secret = &self.cluster.secrets[&NodeId::Agent(row.submitter.into())];
        let salt = secret
            .get_row_secret(row)
            .derive_request_key()
            .derive_salt(None);
        let delay = find_failure(&vote, 0)?.get_cause()?.retry_delay?;
        assert_eq!(BorrowerSalt::default().open_retry_delay(delay), None);
        salt.open_retry_delay(delay)
    }

    /// Charges three jobs about `borrower`, from `first_job` on.
    pub async fn exhaust_budget(&self, borrower: u64, first_job: u8) -> [Check; 3] {
        let checks = [0, 1, 2].map(|offset| self.build_check(borrower, first_job + offset));
        assert_eq!(self.collect_rows(&checks).await, [Answer::Contributed; 3]);
        checks
    }

    pub fn list_audit_outcomes(&self) -> Vec<String> {
        let mut output = Vec::new();
        export_audit_lines(&[self.directory.path().into()], &mut output).unwrap();
        let lines = serde_json::Deserializer::from_slice(&output).into_iter::<serde_json::Value>();
        Vec::from_iter(lines.map(|line| line.unwrap()["outcome"].as_str().unwrap().to_owned()))
    }
}

fn build_host_time(time: Timestamp) -> HostTime {
    HostTime {
        wall_time: time,
        uptime: Uptime {
            boot_id: 1,
            elapsed_ms: time.0,
        },
    }
}

impl Host for TestAgent {
    type Storage = Files;

    fn get_topology(&self) -> Arc<Topology> {
        self.cluster.topology.clone().into()
    }

    fn get_secret(&self) -> Arc<RootSecret> {
        self.secret.clone()
    }

    fn create_rng(&self) -> impl CryptoRng {
        self.rng_count.update(|count| count + 1);
        ChaCha8Rng::seed_from_u64(self.rng_count.get())
    }

    fn get_ledger_time(&self, _: ShardId) -> Option<Timestamp> {
        Some(self.get_time())
    }

    fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    fn check_policy(&self, policy: &BatchPolicy) -> Result<Option<PositionGrid>, Refusal> {
        match policy.digest {
            GRID_POLICY_DIGEST => Ok(Some(PositionGrid {
                balance_cents: GRID_STEP,
                monthly_payment_cents: GRID_STEP,
            })),
            digest if digest == self.policy.digest => Ok(None),
            digest => Err(Refusal::PolicyNotApproved(digest)),
        }
    }

    async fn wait_for_verified_secret(&self, _: ShardId) -> Result<(), Refusal> {
        self.secret_result.clone()
    }

    async fn find_group_readers(&self, _: &BatchHeader) -> Result<GroupReaders, Refusal> {
        (self.readers_result.clone()).map(|()| GroupReaders {
            mask: 0b11111,
            table_id: None,
        })
    }

    async fn look_up_positions(
        &self,
        rows: &[PositionQuery<'_>],
        _: &PositionRequest,
    ) -> Result<Positions, Refusal> {
        self.lookup_count.update(|count| count + 1);
        self.book_result.clone()?;
        let get_number = |id: &BorrowerId| id.as_submitted()[2..].parse::<u64>().unwrap_or(0);
        (self.read_borrowers.borrow_mut())
            .extend(rows.iter().flat_map(|row| row.applicants).map(get_number));
        let amounts =
            (rows.iter()).map(|row| get_amounts(row.applicants.iter().map(get_number).sum()));
        Ok(Positions {
            amounts: Vec::from_iter(amounts).into(),
            book_claim: Some(BOOK_CLAIM),
            ..Positions::default()
        })
    }

    fn send_to_worker(&self, worker: WorkerId, message: Bytes) {
        let MemberMessage::Input { input, .. } = wire::decode(&message).unwrap() else {
            panic!("expected an input");
        };
        (self.sent_inputs.borrow_mut()).push((Instant::now(), worker, input.compute_digest()));
    }

    async fn run_journal<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Journal) -> Result<T, JournalError> + Send + 'static,
    ) -> Result<(T, impl Future<Output = Result<(), JournalUnavailable>>), JournalUnavailable> {
        let journal = &mut *self.journal.borrow_mut();
        journal.set_time(build_host_time(self.get_time()));
        let (output, synced_at) = (operation(journal).unwrap(), Instant::now() + SYNC_TIME);
        journal.sync_rows().unwrap();
        Ok((output, async move {
            sleep_until(synced_at).await;
            self.sync_result
        }))
    }

    async fn check_contributions(
        &self,
        _: ShardId,
        submitter: BankId,
        spans: &[ContributionSpan],
    ) -> Result<Vec<ContributionUse>, Refusal> {
        assert_eq!(submitter, BankId(1));
        self.asked_spans.borrow_mut().extend(spans);
        let uses: Option<_> = (spans.iter())
            .map(|span| self.uses.get(&(span.job_id.0[0], span.attempt)).copied())
            .collect();
        sleep(uses.as_ref().map_or(LEDGER_TIMEOUT, |_| LEDGER_ROUND_TRIP)).await;
        uses.ok_or(Refusal::LedgerUnavailable)
    }

    async fn get_history_bounds(&self, _: ShardId) -> Result<HistoryBounds, Refusal> {
        sleep(LEDGER_ROUND_TRIP).await;
        Ok(HistoryBounds {
            complete_since: self.complete_since,
            retention_ms: None,
        })
    }
}
