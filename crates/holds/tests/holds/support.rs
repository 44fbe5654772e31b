//! A bank's agents, their disks, the shards, and a network with seeded delays.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    io,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use bulwark_holds::{
    BookedLoans, BootTime, ClaimId, FileWrite, FundedLoan, HoldError, HoldKeeper, Host, JobOutcome,
    NewClaim,
};
use bulwark_types::{
    book::BookOrigin,
    borrower_id::{BorrowerId, IdSchemes, PositionQuery},
    expiry_clock::ExpiryClock,
    hold_table::{ClaimWrite, HoldEntry, HoldPage, HoldSync, HoldTable},
    ids::{JobId, ShardId},
    keys::RootSecret,
    time::Timestamp,
};
use bytes::Bytes;
use rand::{CryptoRng, Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{
    task::{AbortHandle, JoinHandle, LocalSet, spawn_local},
    time::{Instant, sleep},
};

pub const TIMEOUT_MS: u64 = 3000;
pub const HOUR_MS: u64 = 3_600_000;
const START_TIME: Timestamp = Timestamp(1_800_000_000_000);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Agent(u8),
    Shard(u16),
}

#[derive(Clone, Default)]
pub struct TestShard {
    pub table: HoldTable,
    pub recovery_id: u64,
    pub is_down: bool,
    /// Whether it stores no entry that would enlarge its table.
    pub is_full: bool,
    /// How many requests have had entries.
    pub write_count: usize,
    /// Has the table and the jobs of a retired shard, which stays down.
    pub heir: Option<ShardId>,
    pub jobs: BTreeMap<JobId, JobOutcome>,
    /// An interval that has elapsed, and that its replicas have not measured.
    pub clock_gap: Option<(Timestamp, Timestamp)>,
    /// The ledger time that agents have read last, while it is stopped.
    pub stopped_at: Option<Timestamp>,
    pub lost_ms: u64,
    /// By how much only this shard's clocks have stepped back.
    pub lead_ms: u64,
}

#[derive(Default)]
pub struct TestAgent {
    pub file: Vec<u8>,
    pub is_disk_full: bool,
    pub sync_delay_ms: u64,
    /// Whether a restart keeps the host's monotonic clock.
    pub keeps_boot: bool,
    boot_id: u128,
    keeper: Option<Rc<HoldKeeper>>,
    tasks: Vec<AbortHandle>,
}

pub struct World {
    pub rng: RefCell<ChaCha8Rng>,
    pub secret: RefCell<Arc<RootSecret>>,
    pub has_lost_secret: Cell<bool>,
    pub inquiry_only_revision: Cell<Option<u64>>,
    /// The index of the agent that has a book.
    pub book_agent: Cell<Option<u8>>,
    /// How long a request waits between its arrival and its claim.
    pub lookup_ms: Cell<Option<u64>>,
    clock_steps: RefCell<Vec<(Timestamp, Timestamp)>>,
    /// By how much the replicas' clocks have stepped back.
    pub clock_lead_ms: Cell<u64>,
    /// An agent's index, and a shard whose directory it has not read since its start.
    pub unknown_clock: Cell<Option<(u8, ShardId)>>,
    /// Whether the bank has become a lender after all recoveries.
    pub is_bank_new: Cell<bool>,
    pub schemes: RefCell<IdSchemes>,
    pub shards: RefCell<Vec<TestShard>>,
    pub agents: RefCell<Vec<TestAgent>>,
    /// The pairs that cannot reach each other. An agent comes first.
    pub cut_links: RefCell<BTreeSet<(Node, Node)>>,
    /// The callers and the callees of the agents' calls that are lost in one direction only.
    pub blocked_calls: RefCell<BTreeSet<(u8, Node)>>,
    /// The time of each loan's booking.
    pub booked_loans: RefCell<BTreeMap<String, Timestamp>>,
    /// The only holder of every loan. `None` matches any borrower.
    pub loan_holder: Cell<Option<&'static str>>,
    /// `None` while the agents follow a current book.
    pub book_as_of: Cell<Option<Timestamp>>,
    pub book_origin: Cell<BookOrigin>,
    /// Whether some messages take most of a second.
    pub has_long_delays: Cell<bool>,
    /// What a starting agent knows.
    first_shard_count: u16,
    started_at: Instant,
    skipped_ms: Cell<i64>,
}

/// Runs `test` in virtual time, once all agents have joined.
pub fn run_world<T>(
    seed: u64,
    agent_count: u8,
    shard_count: u16,
    test: impl AsyncFnOnce(&Rc<World>) -> T,
) -> T {
    let runtime = (tokio::runtime::Builder::new_current_thread().enable_time())
        .start_paused(true)
        .build()
        .unwrap();
    LocalSet::new().block_on(&runtime, async {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let world = Rc::new(World {
            secret: Arc::new(RootSecret::generate(&mut rng)).into(),
            rng: rng.into(),
            has_lost_secret: false.into(),
            inquiry_only_revision: None.into(),
            book_agent: None.into(),
            lookup_ms: None.into(),
            clock_steps: RefCell::default(),
            clock_lead_ms: 0.into(),
            unknown_clock: None.into(),
            is_bank_new: false.into(),
            schemes: Default::default(),
            shards: vec![TestShard::default(); shard_count.into()].into(),
            agents: Vec::from_iter((0..agent_count).map(|_| TestAgent::default())).into(),
            cut_links: Default::default(),
            blocked_calls: Default::default(),
            booked_loans: Default::default(),
            loan_holder: None.into(),
            book_as_of: None.into(),
            book_origin: Default::default(),
            has_long_delays: false.into(),
            first_shard_count: shard_count,
            started_at: Instant::now(),
            skipped_ms: 0.into(),
        });
        (0..agent_count).for_each(|index| world.restart_agent(index));
        sleep_ms(1000).await;
        test(&world).await
    })
}

pub async fn sleep_ms(duration_ms: u64) {
    sleep(Duration::from_millis(duration_ms)).await
}

/// A claim whose job can be submitted.
pub struct Submission {
    pub claim_id: ClaimId,
    pub job_id: JobId,
    pub shard: u16,
    pub deadline: Timestamp,
    pub write: ClaimWrite,
}

/// The parts of a claim that a test chooses. Its amounts are `[cents, cents / 100, 0]`.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub hold_id: &'a str,
    pub borrower_ids: &'a [&'a str],
    pub cents: u64,
    pub shard: u16,
    pub ttl_ms: u64,
    /// `None` for a new idempotency key.
    pub request_id: Option<u64>,
}

pub fn build_request(hold_id: &str, cents: u64) -> Request<'_> {
    Request {
        hold_id,
        borrower_ids: &["b-1"],
        cents,
        shard: 0,
        ttl_ms: HOUR_MS,
        request_id: None,
    }
}

/// Returns `table` without what only the bank's root secret distinguishes: the ciphertexts of the outcomes.
pub fn mask_outcomes(table: &HoldTable) -> HoldTable {
    let mut masked = table.clone();
    for (&number, (time, entry)) in table.entries.iter().filter(|entry| entry.1.1.version == 1) {
        let ciphertext = vec![0; entry.ciphertext.len()].into();
        (masked.entries).insert_mut(
            number,
            (
                *time,
                HoldEntry {
                    ciphertext,
                    ..*entry
                },
            ),
        );
    }
    masked
}

impl World {
    pub fn get_time(&self) -> Timestamp {
        let time = START_TIME.add_ms(self.started_at.elapsed().as_millis() as u64);
        Timestamp(time.0.saturating_add_signed(self.skipped_ms.get()))
    }

    fn read_boot_time(&self, agent: &TestAgent) -> BootTime {
        BootTime {
            boot_id: agent.boot_id,
            elapsed_ms: self.started_at.elapsed().as_millis() as u64,
        }
    }

    /// Continues ledger time from the earlier `time`, as a stopped shard does if its wall clocks are behind that.
    pub fn resume_time(&self, time: Timestamp) {
        let lost_ms = self.get_time().get_ms_since(time);
        self.skipped_ms.set(self.skipped_ms.get() - lost_ms as i64);
    }

    /// Like [`Self::skip_time`], for a step of the replicas' clocks that no monotonic clock confirms.
    pub fn step_clocks(&self, duration_ms: u64) {
        let start = self.get_time();
        self.skip_time(duration_ms);
        self.clock_steps.borrow_mut().push((start, self.get_time()));
    }

    /// Advances ledger time without running the periodic tasks.
    pub fn skip_time(&self, duration_ms: u64) {
        self.skipped_ms
            .set(self.skipped_ms.get() + duration_ms as i64);
    }

    pub fn draw_below(&self, end: usize) -> usize {
        self.rng.borrow_mut().random_range(0..end)
    }

    pub async fn delay_message(&self) {
        let is_long = self.has_long_delays.get() && self.draw_below(40) == 0;
        sleep_ms(1 + self.draw_below(if is_long { 900 } else { 15 }) as u64).await
    }

    pub fn can_reach(&self, index: u8, node: Node) -> bool {
        let is_running = match node {
            Node::Agent(other) => self.agents.borrow()[usize::from(other)].keeper.is_some(),
            Node::Shard(shard) => !self.shards.borrow()[usize::from(shard)].is_down,
        };
        let link = (Node::Agent(index).min(node), Node::Agent(index).max(node));
        is_running
            && !self.cut_links.borrow().contains(&link)
            && !self.blocked_calls.borrow().contains(&(index, node))
    }

    pub fn book_loan(&self, loan_id: &str) {
        (self.booked_loans.borrow_mut().entry(loan_id.into())).or_insert(self.get_time());
    }

    /// Returns whether the book in use has `loan_id`.
    pub fn has_loan(&self, loan_id: &str) -> bool {
        let as_of = self.book_as_of.get().unwrap_or(self.get_time());
        (self.booked_loans.borrow().get(loan_id)).is_some_and(|&time| time <= as_of)
    }

    pub fn read_book<'a>(&self, loans: impl IntoIterator<Item = &'a FundedLoan>) -> BookedLoans {
        let as_of = self.book_as_of.get();
        let is_booked = |loan: &FundedLoan| {
            self.has_loan(&loan.funding.loan_id)
                && as_of.is_none_or(|as_of| as_of >= loan.funding.funded_at)
                && (self.loan_holder.get()).is_none_or(|id| loan.borrower_ids.contains(&id.into()))
        };
        BookedLoans {
            is_booked: loans.into_iter().map(is_booked).collect(),
            as_of,
            origin: self.book_origin.get(),
        }
    }

    pub fn set_shard_down(&self, shard: usize, is_down: bool) {
        let shard = &mut self.shards.borrow_mut()[shard];
        shard.is_down = is_down || shard.heir.is_some();
    }

    /// Replaces `shard` with `backup`, under a new recovery ID.
    pub fn recover_shard(&self, shard: usize, backup: &TestShard) {
        // An import that follows the backup is abandoned.
        for (id, other) in (0..).zip(self.shards.borrow_mut().iter_mut()) {
            let is_imported = (backup.table.register.retired_shards).contains(&ShardId(id));
            if other.heir == Some(ShardId(shard as u16)) && !is_imported {
                other.recovery_id = self.rng.borrow_mut().random();
            }
        }
        self.shards.borrow_mut()[shard] = TestShard {
            recovery_id: self.rng.borrow_mut().random(),
            is_down: false,
            ..backup.clone()
        };
        (self.shards.borrow_mut()[shard].table).end_history(backup.recovery_id);
    }

    /// Removes a shard whose table and jobs are lost.
    pub fn abandon_shard(&self, id: u16, heir_id: u16) {
        self.recover_shard(id.into(), &TestShard::default());
        self.retire_shard(id, heir_id);
    }

    pub fn read_file(&self, index: u8) -> Vec<u8> {
        self.agents.borrow()[usize::from(index)].file.clone()
    }

    pub fn retire_shard(&self, id: u16, heir_id: u16) {
        let mut shards = self.shards.borrow_mut();
        let [heir, shard] = shards
            .get_disjoint_mut([heir_id, id].map(usize::from))
            .unwrap();
        (shard.is_down, shard.heir) = (true, Some(ShardId(heir_id)));
        heir.table.absorb_table(
            &shard.table,
            ShardId(id),
            (ShardId(heir_id), heir.recovery_id),
        );
        heir.jobs.extend(&shard.jobs);
    }

    pub fn find_process(self: &Rc<Self>, index: u8) -> Option<Process> {
        Some(Process {
            keeper: self.agents.borrow()[usize::from(index)].keeper.clone()?,
            world: self.clone(),
            index,
        })
    }

    pub fn get_process(self: &Rc<Self>, index: u8) -> Process {
        self.find_process(index).unwrap()
    }

    /// Runs `task` until the agent with `index` crashes.
    pub fn spawn_task(&self, index: u8, task: impl Future<Output = ()> + 'static) {
        let tasks = &mut self.agents.borrow_mut()[usize::from(index)].tasks;
        tasks.retain(|task| !task.is_finished());
        tasks.push(spawn_local(task).abort_handle());
    }

    pub fn crash_agent(&self, index: u8) {
        let agent = &mut self.agents.borrow_mut()[usize::from(index)];
        agent.keeper = None;
        agent.tasks.drain(..).for_each(|task| task.abort());
    }

    pub fn restart_agent(self: &Rc<Self>, index: u8) {
        self.crash_agent(index);
        {
            let agent = &mut self.agents.borrow_mut()[usize::from(index)];
            agent.boot_id += u128::from(!agent.keeps_boot);
            let now = self.read_boot_time(agent);
            let keeper = HoldKeeper::new(index, &self.secret.borrow(), &agent.file, now);
            keeper.add_shards((0..self.first_shard_count).map(ShardId));
            agent.keeper = Some(keeper.into());
        }
        let process = self.get_process(index);
        self.spawn_task(
            index,
            async move { process.keeper.run_tasks(&process).await },
        );
    }

    /// Restarts the agent with `index` from `file`.
    pub fn replace_file(self: &Rc<Self>, index: u8, file: Vec<u8>) {
        self.agents.borrow_mut()[usize::from(index)].file = file;
        self.restart_agent(index);
    }

    /// Applies the ledger's rule to `submission`, and returns whether its job is admitted.
    pub fn admit_job(&self, submission: &Submission) -> bool {
        let shard = &mut self.shards.borrow_mut()[usize::from(submission.shard)];
        let is_admitted = !shard.is_down
            && self.get_time() < submission.deadline
            && (shard.table).admits_claim(&submission.write, shard.recovery_id);
        if is_admitted {
            (shard.table).write_entry(&submission.write.entry, self.get_time(), self.get_time());
            shard.jobs.insert(submission.job_id, JobOutcome::Live);
        }
        is_admitted
    }

    pub fn end_job(&self, submission: &Submission, outcome: JobOutcome) {
        let shard = &mut self.shards.borrow_mut()[usize::from(submission.shard)];
        shard.jobs.insert(submission.job_id, outcome);
    }
}

/// One run of an agent.
#[derive(Clone)]
pub struct Process {
    pub keeper: Rc<HoldKeeper>,
    pub world: Rc<World>,
    pub index: u8,
}

impl Process {
    pub fn parse_ids(&self, ids: &[&str]) -> Vec<BorrowerId> {
        let schemes = self.world.schemes.borrow();
        Vec::from_iter(ids.iter().map(|id| schemes.parse_request(id).unwrap()))
    }

    pub async fn place_claim(&self, request: Request<'_>) -> Result<Submission, HoldError> {
        let job_id = JobId(self.create_rng().random()).with_shard(ShardId(request.shard));
        let deadline = self.world.get_time().add_ms(TIMEOUT_MS);
        self.place_job_claim(request, job_id, deadline).await
    }

    pub async fn place_job_claim(
        &self,
        request: Request<'_>,
        job_id: JobId,
        deadline: Timestamp,
    ) -> Result<Submission, HoldError> {
        let claim = NewClaim {
            arrived_at: Instant::now(),
            hold_id: request.hold_id.into(),
            request_id: (request.request_id)
                .unwrap_or(u64::from_le_bytes(*job_id.0.first_chunk().unwrap())),
            applicants: self.parse_ids(request.borrower_ids),
            amounts: [request.cents, request.cents / 100, 0],
            job_id,
            shard: ShardId(request.shard),
            deadline,
            timeout_ms: TIMEOUT_MS as u32,
            ttl_ms: request.ttl_ms,
        };
        if let Some(duration_ms) = self.world.lookup_ms.get() {
            sleep_ms(duration_ms).await;
        }
        let (claim_id, write) = self.keeper.place_claim(self, claim).await?;
        Ok(Submission {
            claim_id,
            job_id,
            shard: request.shard,
            deadline,
            write,
        })
    }

    /// Runs a check of `request` to its `outcome`.
    pub async fn run_check(&self, request: Request<'_>, outcome: JobOutcome) -> JobId {
        let submission = self.place_claim(request).await.unwrap();
        assert!(self.world.admit_job(&submission));
        self.world.end_job(&submission, outcome);
        self.keeper.follow_job(self, submission.job_id, 0).await;
        submission.job_id
    }

    /// Returns the first amount of each hold in a vote, or `None` unless `shard` admits the vote.
    pub async fn cast_vote(
        &self,
        shard: u16,
        borrower_ids: &[&str],
        own_job_id: Option<JobId>,
    ) -> Option<Vec<u64>> {
        let ids = self.parse_ids(borrower_ids);
        let rows = [PositionQuery {
            applicants: &ids,
            own_job_id,
        }];
        let (amounts, ()) = self.cast_votes(shard, &rows, || ()).await?;
        Some(amounts.into_iter().map(|(_, cents)| cents).collect())
    }

    /// Like [`Self::cast_vote`], with each hold's row index. It calls `read_book` with the book that it uses.
    pub async fn cast_votes<T>(
        &self,
        shard: u16,
        rows: &[PositionQuery<'_>],
        read_book: impl FnOnce() -> T,
    ) -> Option<(Vec<(usize, u64)>, T)> {
        let (world, schemes) = (&self.world, self.world.schemes.borrow().clone());
        let history = (
            ShardId(shard),
            world.shards.borrow()[usize::from(shard)].recovery_id,
        );
        let claims = (self.keeper).find_held_claims(self, history, rows, &schemes);
        let claims = claims.await.ok()?;
        let (book, epoch) = (world.read_book(claims.list_loans()), claims.epoch);
        let (amounts, output) = (claims.list_amounts(&book).ok()?.into_iter(), read_book());
        world.delay_message().await;
        let shard = &world.shards.borrow()[usize::from(shard)];
        // A recovery ends every batch.
        (!shard.is_down
            && shard.recovery_id == history.1
            && shard.table.register.admits_vote(self.index, epoch))
        .then(|| {
            (
                amounts
                    .map(|(index, amounts)| (index, amounts[0]))
                    .collect(),
                output,
            )
        })
    }

    /// Returns what a vote in `shard` adds to the balance of borrower `b-1`.
    pub async fn count_cents(&self, shard: u16) -> Option<u64> {
        Some(self.cast_vote(shard, &["b-1"], None).await?.iter().sum())
    }

    /// Delivers a request to `node` even if this agent crashes. A lost message takes the call's timeout.
    async fn call_node<T: 'static>(
        &self,
        node: Node,
        handle_request: impl FnOnce(Rc<World>) -> JoinHandle<Option<T>> + 'static,
    ) -> Option<T> {
        let (world, index) = (self.world.clone(), self.index);
        let call = spawn_local(async move {
            world.delay_message().await;
            if world.can_reach(index, node) {
                let response = handle_request(world.clone()).await.ok()?;
                world.delay_message().await;
                if world.can_reach(index, node) {
                    return response;
                }
            }
            let is_refused =
                matches!(node, Node::Agent(other) if world.find_process(other).is_none());
            sleep_ms(if is_refused { 0 } else { TIMEOUT_MS }).await;
            None
        });
        call.await.unwrap()
    }
}

impl Host for Process {
    fn get_secret(&self) -> Arc<RootSecret> {
        self.world.secret.borrow().clone()
    }

    fn has_lost_secret_of(&self, _: Timestamp) -> bool {
        self.world.has_lost_secret.get()
    }

    fn was_lender_before_recovery(&self, shard: ShardId) -> bool {
        self.world.shards.borrow()[usize::from(shard.0)].recovery_id != 0
            && !self.world.is_bank_new.get()
    }

    fn get_agent_count(&self) -> u8 {
        self.world.agents.borrow().len() as u8
    }

    fn get_inquiry_only_revision(&self) -> Option<u64> {
        self.world.inquiry_only_revision.get()
    }

    fn has_book(&self) -> bool {
        self.world.book_agent.get() == Some(self.index)
    }

    fn create_rng(&self) -> impl CryptoRng {
        ChaCha8Rng::from_rng(&mut *self.world.rng.borrow_mut())
    }

    fn get_ledger_time(&self, shard: ShardId) -> Option<Timestamp> {
        (self.world.unknown_clock.get() != Some((self.index, shard))).then(|| self.world.get_time())
    }

    fn get_expiry_clock(&self, shard: ShardId) -> Option<ExpiryClock> {
        let (time, world) = (self.get_ledger_time(shard)?, &self.world);
        let shard = &world.shards.borrow()[usize::from(shard.0)];
        Some(ExpiryClock {
            time: shard.stopped_at.unwrap_or(time),
            lead_ms: world.clock_lead_ms.get() + shard.lead_ms,
            lost_ms: shard.lost_ms,
            gaps: Vec::from_iter(
                world
                    .clock_steps
                    .borrow()
                    .iter()
                    .copied()
                    .chain(shard.clock_gap),
            ),
        })
    }

    fn read_boot_time(&self) -> BootTime {
        (self.world).read_boot_time(&self.world.agents.borrow()[usize::from(self.index)])
    }

    async fn sync_shard(&self, id: ShardId, request: HoldSync) -> Option<HoldPage> {
        let apply_request = async move |world: Rc<World>| {
            let indexes = 0..world.agents.borrow().len() as u8;
            let is_late = |&index: &u8| {
                world.find_process(index).is_none() || !world.can_reach(index, Node::Shard(id.0))
            };
            let late_agent_mask = indexes.filter(is_late).map(|index| 1 << index).sum();
            let imported_histories: Vec<_> = ((0..).zip(world.shards.borrow().iter()))
                .filter(|(_, shard)| shard.heir == Some(id))
                .map(|(id, shard)| (ShardId(id), shard.recovery_id))
                .collect();
            let (shard, time) = (
                &mut world.shards.borrow_mut()[usize::from(id.0)],
                world.get_time(),
            );
            shard.table.remove_expired_entries(time, usize::MAX);
            shard.table.register.merge_register(&request.register);
            (shard.table.register.retired_shards).extend(imported_histories.iter().map(|h| h.0));
            shard.write_count += usize::from(!request.entries.is_empty());
            for entry in &request.entries {
                if !shard.is_full || shard.table.has_space_of(entry) {
                    shard.table.write_entry(entry, time, time);
                }
            }
            Some(HoldPage {
                late_agent_mask,
                imported_histories,
                ..shard
                    .table
                    .read_page(&request, shard.recovery_id, time, time)
            })
        };
        let handle_request = move |world| spawn_local(async move { apply_request(world).await });
        self.call_node(Node::Shard(id.0), handle_request).await
    }

    async fn fetch_outcome(&self, job_id: JobId, _: u32) -> Option<JobOutcome> {
        let shard_count = self.world.shards.borrow().len() as u16;
        let id = (0..shard_count)
            .map(ShardId)
            .find(|&id| job_id.with_shard(id) == job_id)?;
        let id = self.world.shards.borrow()[usize::from(id.0)]
            .heir
            .unwrap_or(id);
        let handle_request = move |world: Rc<World>| {
            let outcome = world.shards.borrow()[usize::from(id.0)]
                .jobs
                .get(&job_id)
                .copied();
            spawn_local(async move { Some(outcome.unwrap_or(JobOutcome::Unknown)) })
        };
        self.call_node(Node::Shard(id.0), handle_request).await
    }

    async fn call_sibling(&self, index: u8, message: Bytes) -> Option<Bytes> {
        let handle_request = move |world: Rc<World>| {
            let process = world.get_process(index);
            let task =
                spawn_local(async move { process.keeper.answer_sibling(&process, &message).await });
            (world.agents.borrow_mut()[usize::from(index)].tasks).push(task.abort_handle());
            task
        };
        self.call_node(Node::Agent(index), handle_request).await
    }

    async fn find_booked_loans(&self, loans: &[FundedLoan]) -> Option<BookedLoans> {
        Some(self.world.read_book(loans))
    }

    async fn write_file(&self, write: FileWrite) -> io::Result<()> {
        let get_agent = || {
            std::cell::RefMut::map(self.world.agents.borrow_mut(), |agents| {
                &mut agents[usize::from(self.index)]
            })
        };
        let (is_replacement, content) = (write.is_replacement, write.encode_content());
        let (head, tail) = content.split_at(self.world.draw_below(content.len()));
        if !is_replacement {
            get_agent().file.extend(head);
        }
        self.world.delay_message().await;
        let delay_ms = get_agent().sync_delay_ms;
        if delay_ms > 0 {
            sleep_ms(delay_ms).await;
        }
        if get_agent().is_disk_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        match is_replacement {
            true => get_agent().file = content.clone(),
            false => get_agent().file.extend(tail),
        }
        sleep_ms(1).await;
        Ok(())
    }
}
