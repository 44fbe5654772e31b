//! Collects every contributor's sealed position in parallel, and decides which banks are missing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bulwark_admission::{Credit, NoCredit};
use bulwark_messages::{
    agent_api::{
        ContributionFailure, ContributionFailureReason, ContributionRequest, ContributionResponse,
    },
    heartbeat::HEARTBEAT_INTERVAL_MS,
};
use bulwark_transport::Channel;
use bulwark_types::{
    MAX_CANDIDATE_COUNT,
    ids::{BankId, GroupId, NodeId},
    job::{JobHeader, SealedInput},
    outage::{OutageStatement, get_max_missing_count},
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

use super::{SubmitError, request::SharedRequest};
use crate::{agent::Agent, readers::ALL_MEMBERS_MASK, shard::Shard};

const MAX_DETAIL_LENGTH: usize = 300;
/// Once the others have answered, a late bank gets as long again as they took, within these bounds.
/// So a bank that has just recovered, or that only the ledger cannot hear, still contributes.
const MIN_LATE_BANK_WAIT: Duration = Duration::from_millis(10);
const MAX_LATE_BANK_WAIT: Duration = Duration::from_millis(50);
/// How often a job checks whether the banks that it waits for have become late.
const LATENESS_CHECK_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS / 2);
/// A bank whose absence the ledger does not confirm gets this fraction of the collection time on top.
const EXTENSION_DIVISOR: u32 = 6;
/// How long the answers are read after a pause of this agent has outlasted the collection time.
const MAX_PAUSE_EXTENSION: Duration = Duration::from_millis(100);
/// The wait before a bank is asked again, times the number of earlier repeats. Its agents learn of a new
/// book at about the same time as this one learns that the former is refused.
const OUTDATED_BOOK_DELAY: Duration = Duration::from_millis(50);

/// The contribution requests of one job. Dropping it cancels the open ones.
pub struct Collection<'a> {
    agent: &'a Agent,
    header: &'a JobHeader,
    shard: &'a Shard,
    request: Arc<SharedRequest>,
    /// How often each bank has been asked again, since its book was outdated.
    repeat_counts: BTreeMap<BankId, u32>,
    requests: FuturesUnordered<BoxFuture<'a, (BankId, ContributionResponse)>>,
    /// From the check's credit to the end of the wait.
    period: Range<Instant>,
    is_extended: bool,
    /// For how long this agent was itself paused when the period ended.
    own_pause: Option<Duration>,
    /// When the requests leave, if they wait for a batch.
    send_time: Option<Instant>,
    /// The banks without an answer.
    open_banks: BTreeSet<BankId>,
    /// Those of `open_banks` that are not known to be late.
    awaited_banks: BTreeSet<BankId>,
    contributions: BTreeMap<BankId, SealedInput>,
    /// For each candidate, the members that can read all of `contributions`.
    reader_masks: [u8; MAX_CANDIDATE_COUNT],
    failures: BTreeMap<BankId, ContributionFailure>,
    statements: BTreeMap<BankId, OutageStatement>,
    /// The first bank whose refusal is no outage.
    refusing_bank: Option<BankId>,
    refused_candidates: BTreeMap<BankId, GroupId>,
}

impl<'a> Collection<'a> {
    /// Asks all of `header.contributors`, including the `late_banks`.
    pub fn start(
        agent: &'a Agent,
        header: &'a JobHeader,
        borrower_id: &str,
        mut period: Range<Instant>,
        late_banks: Vec<BankId>,
    ) -> Self {
        let now = Instant::now();
        let send_delay = (agent.batch_schedule).get_send_delay(header, now, SystemTime::now());
        period.end += send_delay;
        let request = ContributionRequest {
            header: header.clone(),
            borrower_id: borrower_id.to_owned(),
            borrower_salt: (agent.get_secret().derive_request_key(header)).derive_borrower_salt(),
        };
        let request = Arc::new(SharedRequest::new(request, period.end));
        let ask_bank = |&bank: &BankId| {
            let request = request.clone();
            async move { (bank, request.ask_bank(agent, bank).await) }.boxed()
        };
        let open_banks = BTreeSet::from_iter(header.contributors.iter().copied());
        Self {
            agent,
            header,
            shard: agent.get_job_shard(header.job_id),
            requests: header.contributors.iter().map(ask_bank).collect(),
            request,
            repeat_counts: BTreeMap::new(),
            period,
            is_extended: false,
            own_pause: None,
            send_time: (!send_delay.is_zero()).then(|| now + send_delay),
            awaited_banks: &open_banks - &BTreeSet::from_iter(late_banks),
            open_banks,
            contributions: BTreeMap::new(),
            reader_masks: [ALL_MEMBERS_MASK; MAX_CANDIDATE_COUNT],
            failures: BTreeMap::new(),
            statements: BTreeMap::new(),
            refusing_bank: None,
            refused_candidates: BTreeMap::new(),
        }
    }

    /// Waits until the job can be submitted, or fails as soon as it cannot. Under overload, a timeout
    /// at a bank that is not late is a refusal, and names no bank. Nor does a timeout that this agent's
    /// own pause explains.
    pub async fn wait_for_answers(&mut self, credit: &mut Credit<'_>) -> Result<(), SubmitError> {
        let result = self.receive_answers(credit).await;
        let is_overdue = Instant::now() >= self.period.end;
        let silent_banks = self.awaited_banks.iter().filter(|_| is_overdue);
        let expired_banks = (self.failures.iter())
            .filter_map(|(bank, failure)| failure.reason.may_be_lateness().then_some(bank));
        let mut timed_out_banks = silent_banks.chain(expired_banks).copied().peekable();
        match timed_out_banks.peek().is_some()
            && self.shard.credits.is_shard_overloaded()
            && !self.are_all_late(timed_out_banks)
        {
            true => Err(NoCredit.into()),
            false => result,
        }
    }

    /// While the job waits for late banks alone it suspends its `credit`, so that their delay is not
    /// taken for overload.
    async fn receive_answers(&mut self, credit: &mut Credit<'_>) -> Result<(), SubmitError> {
        // No request is sent before it is polled.
        if let Some(time) = self.send_time.take() {
            sleep_until(time).await;
        }
        while !self.awaited_banks.is_empty() && Instant::now() < self.period.end {
            if !self.is_waiting_for_late_banks() {
                let deadline = self
                    .period
                    .end
                    .min(Instant::now() + LATENESS_CHECK_INTERVAL);
                let is_done = |this: &Self| this.is_waiting_for_late_banks();
                self.receive_until(deadline, is_done).await?;
            } else if credit.try_suspend() {
                self.receive_until(self.period.end, |this| this.awaited_banks.is_empty())
                    .await?;
            } else {
                let bank = *self.awaited_banks.first().expect("a bank is awaited");
                return Err(self.build_error(bank, "; no more checks can wait for it"));
            }
        }
        for &bank in &self.awaited_banks {
            self.shard
                .late_agents
                .record_timeout(bank, self.period.start);
        }
        let now = Instant::now();
        let wait = (now - self.period.start).clamp(MIN_LATE_BANK_WAIT, MAX_LATE_BANK_WAIT);
        let deadline = self.period.end.min(now + wait);
        self.receive_until(deadline, |this| this.open_banks.is_empty())
            .await?;
        self.check_missing_count(self.failures.len() + self.open_banks.len())
    }

    /// Returns whether each bank that the job still waits for is late. It is true if there is none.
    fn is_waiting_for_late_banks(&self) -> bool {
        self.are_all_late(self.awaited_banks.iter().copied())
    }

    /// Returns whether less load would shorten the wait for none of `banks`. A request to a bank
    /// without a connection is in no queue.
    fn are_all_late(&self, mut banks: impl Iterator<Item = BankId>) -> bool {
        let (network, topology) = (&self.agent.network, self.agent.get_topology());
        let is_connected =
            |agent| network.has_outbound_connection(NodeId::Agent(agent), Channel::Agent);
        banks.all(|bank| {
            self.shard.late_agents.is_late(bank)
                || (bank != self.agent.bank && !topology.list_bank_agents(bank).any(is_connected))
        })
    }

    /// Runs `task`. The open requests must progress meanwhile, since this bank's own can hold a lock.
    pub async fn continue_during<T>(&mut self, task: impl Future<Output = T>) -> T {
        let mut task = pin!(task);
        loop {
            tokio::select! {
                biased;
                output = &mut task => return output,
                Some((bank, response)) = self.requests.next() => self.record_answer(bank, response),
            }
        }
    }

    /// Makes the next wait one for `banks`, whose absence the ledger has not confirmed. Fails if one of
    /// them can no longer contribute.
    pub fn require_banks(&mut self, banks: &[BankId]) -> Result<(), SubmitError> {
        let is_overdue = Instant::now() >= self.period.end;
        let has_no_time = is_overdue && self.is_extended;
        let has_failed = |bank: &&BankId| {
            self.failures.contains_key(bank) || (has_no_time && self.open_banks.contains(bank))
        };
        if let Some(&bank) = banks.iter().find(has_failed) {
            return Err(self.build_error(bank, ""));
        }
        if is_overdue && !self.is_extended {
            self.period.end += (self.period.end - self.period.start) / EXTENSION_DIVISOR;
            self.is_extended = true;
        }
        self.awaited_banks = &self.open_banks & &BTreeSet::from_iter(banks.iter().copied());
        Ok(())
    }

    /// Discards the contributions of `banks`, whose books the ledger has refused, and makes the next wait
    /// one for their new answers. A repeated request costs no query budget.
    pub fn ask_again(&mut self, banks: &[BankId]) -> Result<(), SubmitError> {
        for &bank in banks {
            if self.contributions.remove(&bank).is_some() {
                let repeat_count = self.repeat_counts.entry(bank).or_default();
                let delay =
                    OUTDATED_BOOK_DELAY * std::mem::replace(repeat_count, *repeat_count + 1);
                let (agent, request) = (self.agent, self.request.clone());
                self.requests.push(Box::pin(async move {
                    tokio::time::sleep(delay).await;
                    (bank, request.ask_bank(agent, bank).await)
                }));
                self.open_banks.insert(bank);
            }
        }
        self.require_banks(banks)
    }

    /// Returns the banks without a contribution, in ascending order.
    pub fn list_missing_banks(&self) -> Vec<BankId> {
        let mut banks = self.header.contributors.clone();
        banks.retain(|bank| !self.contributions.contains_key(bank));
        banks
    }

    /// Returns the contributions in ascending order of their banks.
    pub fn get_contributions(&self) -> Vec<SealedInput> {
        self.contributions.values().cloned().collect()
    }

    pub fn get_reader_masks(&self) -> [u8; MAX_CANDIDATE_COUNT] {
        self.reader_masks
    }

    pub fn get_statements(&self) -> BTreeMap<BankId, OutageStatement> {
        self.statements.clone()
    }

    async fn receive_until(
        &mut self,
        deadline: Instant,
        is_done: fn(&Self) -> bool,
    ) -> Result<(), SubmitError> {
        let mut timer = pin!(sleep_until(deadline));
        let is_timer_pending = Instant::now() < deadline;
        loop {
            if let Some(bank) = self.refusing_bank {
                return Err(self.build_error(bank, ""));
            }
            self.check_missing_count(self.failures.len())?;
            if is_done(self) {
                return Ok(());
            }
            tokio::select! {
                biased;
                Some((bank, response)) = self.requests.next() => self.record_answer(bank, response),
                () = &mut timer => break,
            }
        }
        if is_timer_pending {
            self.record_timer_lateness(deadline.elapsed());
        }
        Ok(())
    }

    /// After a pause of this agent, the timer fires before the answers in its sockets are read.
    fn record_timer_lateness(&mut self, lateness: Duration) {
        let end = Instant::now() + lateness.min(MAX_PAUSE_EXTENSION);
        if lateness > MAX_LATE_BANK_WAIT && end > self.period.end && self.own_pause.is_none() {
            (self.period.end, self.own_pause) = (end, Some(lateness));
        }
    }

    fn record_answer(&mut self, bank: BankId, response: ContributionResponse) {
        self.open_banks.remove(&bank);
        self.awaited_banks.remove(&bank);
        match response {
            ContributionResponse::Sealed(input) => {
                self.shard
                    .late_agents
                    .record_contribution(bank, self.period.start);
                self.contributions.insert(bank, input);
            }
            ContributionResponse::PartlyReadable(input, masks) => {
                for (reader_mask, mask) in self.reader_masks.iter_mut().zip(masks) {
                    *reader_mask &= mask;
                }
                self.record_answer(bank, ContributionResponse::Sealed(input));
            }
            ContributionResponse::Unavailable(failure, statement) => {
                self.failures.insert(bank, failure);
                self.statements.insert(bank, statement);
            }
            ContributionResponse::RefusedCandidate(failure, group) => {
                if self.header.candidates.contains(&group) {
                    self.refused_candidates.insert(bank, group);
                }
                self.record_answer(bank, ContributionResponse::Refused(failure));
            }
            ContributionResponse::Refused(failure) => {
                if !failure.reason.may_be_lateness() {
                    self.refusing_bank.get_or_insert(bank);
                }
                self.failures.insert(bank, failure);
            }
        }
    }

    fn check_missing_count(&self, count: usize) -> Result<(), SubmitError> {
        let is_consortium_wide = self.header.is_consortium_wide();
        let max_count = match is_consortium_wide {
            true => get_max_missing_count(self.header.contributors.len()),
            false => 0,
        };
        match self.failures.keys().chain(&self.open_banks).next() {
            Some(&bank) if count > max_count && is_consortium_wide => {
                let note = format!(
                    "; {count} banks cannot answer, and at most {max_count} may be missing"
                );
                Err(self.build_error(bank, &note))
            }
            Some(&bank) if count > max_count => Err(self.build_error(bank, "")),
            _ => Ok(()),
        }
    }

    /// Returns why `bank` has not contributed, followed by `note`.
    fn build_error(&self, bank: BankId, note: &str) -> SubmitError {
        let was_paused =
            (self.own_pause).is_some_and(|pause| 2 * pause > self.period.end - self.period.start);
        let (reason, cause) = match self.failures.get(&bank) {
            failure
                if was_paused && failure.is_none_or(|failure| failure.reason.may_be_lateness()) =>
            {
                return SubmitError::Unknown(
                    "this agent was paused for most of the collection time".into(),
                );
            }
            Some(failure) => {
                let detail = String::from_iter(failure.detail.chars().take(MAX_DETAIL_LENGTH));
                (failure.reason, format!("refused: {detail}"))
            }
            None if self.repeat_counts.contains_key(&bank)
                || (bank == self.agent.bank
                    && self.agent.is_waiting_for_book_record(self.shard.id)) =>
            {
                let shard = self.shard.id;
                return SubmitError::Unknown(format!(
                    "shard {shard} has yet to accept the book of {bank}"
                ));
            }
            None if bank == self.header.submitter => (
                ContributionFailureReason::SourceUnavailable,
                "did not read its position source in time".to_owned(),
            ),
            None => (
                ContributionFailureReason::NoAnswer,
                "did not answer in time".to_owned(),
            ),
        };
        SubmitError::Contributor {
            bank,
            reason,
            cause: cause + note,
            retry_after_seconds: None,
            refused_candidate: self.refused_candidates.get(&bank).copied(),
        }
    }
}
