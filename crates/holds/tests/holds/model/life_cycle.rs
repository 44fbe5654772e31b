//! Checks, repeats, fundings, deletions, their delayed copies and bookings, which race for the same holds under
//! the model's faults. Each claim has a borrower of its own, so a vote shows exactly which ones it counts.
//!
//! In a sequential run a claim is live, then deleted or funded, and then closed. The checks require that each
//! answer and each vote fits that order at some instant between its start and its end.

use std::{
    cell::RefCell,
    rc::{Rc, Weak},
    time::Duration,
};

use bulwark_holds::{HoldError, HoldKeeper, HoldState, JobOutcome};
use bulwark_types::{borrower_id::PositionQuery, ids::JobId, time::Timestamp};
use tokio::{task::spawn_local, time::timeout};

use super::{Model, STEP_COUNT, read_seeds};
use crate::support::*;

/// A new hold ID is used after this many steps.
const STEPS_PER_HOLD: usize = 60;
/// The end of a request without an answer, which can take effect at any time.
const NO_TICK: u64 = u64::MAX;

/// The submissions of one idempotency key.
struct Check {
    hold_index: usize,
    ttl_ms: u64,
    started_at: u64,
    /// Of the submission that is admitted.
    job: Option<Job>,
    submission_count: usize,
    has_counted_repeat: bool,
    /// The key stays in this shard until that is retired.
    shard: u16,
    /// The agent's run, the job and the history of each placed claim.
    placements: Vec<(Weak<HoldKeeper>, JobId, (u16, u64))>,
}

#[derive(Clone, Copy)]
struct Job {
    id: JobId,
    started_at: u64,
    submitted_at: u64,
    expires_at: Timestamp,
    is_approved: bool,
    ended_at: u64,
}

#[derive(Clone, PartialEq)]
enum ChangeKind {
    /// It has the funded jobs once it is confirmed.
    Funding(Vec<JobId>),
    Deletion,
    ForcedDeletion,
}

struct Change {
    hold_index: usize,
    kind: ChangeKind,
    started_at: u64,
    /// It affects only the checks that have started before this tick.
    read_at: u64,
    ended_at: u64,
    result: Option<Result<(), HoldError>>,
}

struct Vote {
    started_at: u64,
    ended_at: u64,
    end_time: Timestamp,
    /// Each check's index, whether the vote counts its claim, and whether the book has its hold's loan.
    rows: Vec<(usize, bool, bool)>,
}

#[derive(Default)]
struct History {
    checks: Vec<Check>,
    changes: Vec<Change>,
    votes: Vec<Vote>,
    /// The hold's index and the tick of each booking.
    bookings: Vec<(usize, u64)>,
}

#[derive(Clone)]
struct LifeCycle {
    model: Model,
    history: Rc<RefCell<History>>,
}

fn format_borrower_id(check_index: usize) -> String {
    format!("b-{check_index}")
}

impl LifeCycle {
    /// Submits a new key, or one of the hold's again.
    async fn run_check(self, process: Process, hold_index: usize) {
        let (world, started_at) = (&process.world, self.model.take_tick());
        let (index, ttl_ms, shard) = {
            let checks = &mut self.history.borrow_mut().checks;
            let index = checks
                .iter()
                .rposition(|check| check.hold_index == hold_index && check.job.is_none());
            let index = index
                .filter(|_| world.draw_below(2) == 0)
                .unwrap_or_else(|| {
                    checks.push(Check {
                        hold_index,
                        ttl_ms: [TIMEOUT_MS, HOUR_MS][world.draw_below(2)],
                        started_at,
                        job: None,
                        submission_count: 0,
                        has_counted_repeat: false,
                        shard: self.model.draw_shard(),
                        placements: Vec::new(),
                    });
                    checks.len() - 1
                });
            checks[index].submission_count += 1;
            let check = &mut checks[index];
            if world.shards.borrow()[usize::from(check.shard)]
                .heir
                .is_some()
            {
                check.shard = self.model.draw_shard();
            }
            (index, check.ttl_ms, check.shard)
        };
        let request = Request {
            hold_id: &hold_index.to_string(),
            borrower_ids: &[&format_borrower_id(index)],
            cents: 1,
            shard,
            ttl_ms,
            request_id: Some(index as u64),
        };
        let expires_at = world.get_time().add_ms(ttl_ms);
        let Ok(submission) = process.place_claim(request).await else {
            return;
        };
        let (run, submitted_at) = (self.clone(), self.model.take_tick());
        let (claim_id, job_id) = (submission.claim_id, submission.job_id);
        let history = (shard, submission.write.recovery_id);
        (self.history.borrow_mut().checks[index].placements).push((
            Rc::downgrade(&process.keeper),
            job_id,
            history,
        ));
        // The job goes on if its agent crashes.
        let admission = spawn_local(async move {
            let world = &run.model.world;
            sleep_ms(world.draw_below(200) as u64).await;
            if run.history.borrow().checks[index].job.is_some() || !world.admit_job(&submission) {
                return false;
            }
            let mut job = Job {
                id: job_id,
                started_at,
                submitted_at,
                expires_at,
                is_approved: world.draw_below(3) > 0,
                ended_at: NO_TICK,
            };
            run.history.borrow_mut().checks[index].job = Some(job);
            sleep_ms(world.draw_below(200) as u64).await;
            job.ended_at = run.model.take_tick();
            run.history.borrow_mut().checks[index].job = Some(job);
            world.end_job(
                &submission,
                if job.is_approved {
                    JobOutcome::Approved
                } else {
                    JobOutcome::Declined
                },
            );
            true
        });
        if admission.await.unwrap() {
            self.show_outcome(&process, index, history).await;
        } else if world.draw_below(2) == 0 {
            process
                .keeper
                .release_refused_claim(&process, claim_id)
                .await
                .ok();
        }
    }

    /// Shows the end of the job of the check with `index`, which `history` has admitted, and reads its hold.
    async fn show_outcome(&self, process: &Process, index: usize, history: (u16, u64)) {
        let (job, hold_id, repeat_ids) = {
            let check = &self.history.borrow().checks[index];
            let job = check.job.unwrap();
            let repeats = check.placements.iter().filter(|(keeper, id, other)| {
                keeper.as_ptr() == Rc::as_ptr(&process.keeper) && *id != job.id && *other == history
            });
            (
                job,
                check.hold_index.to_string(),
                Vec::from_iter(repeats.map(|repeat| repeat.1)),
            )
        };
        let outcome = if job.is_approved {
            JobOutcome::Approved
        } else {
            JobOutcome::Declined
        };
        process
            .keeper
            .settle_jobs(process, [(job.id, outcome)])
            .await;
        if !repeat_ids.is_empty()
            && self.model.backups.is_none()
            && let Ok(hold) = process.keeper.get_hold(process, &hold_id).await
            && hold.state <= HoldState::Approved
        {
            self.history.borrow_mut().checks[index].has_counted_repeat |=
                hold.job_ids.iter().any(|id| repeat_ids.contains(id));
        }
    }

    /// Adds faults that leave the processes running to those of the model.
    fn inject_fault(&self) {
        let (world, index, other) = (
            &self.model.world,
            self.model.draw_agent(),
            self.model.draw_agent(),
        );
        match world.draw_below(12) {
            0 => world.agents.borrow_mut()[usize::from(index)].sync_delay_ms ^= 300,
            1 if self.model.backups.is_none() => {
                world.agents.borrow_mut()[usize::from(index)].file.clear()
            }
            2 => *world.blocked_calls.borrow_mut() = [(index, Node::Agent(other))].into(),
            3 => world.blocked_calls.borrow_mut().clear(),
            _ => self.model.inject_fault(),
        }
    }

    async fn send_change(
        &self,
        process: &Process,
        hold_index: usize,
        kind: &mut ChangeKind,
        revision: Option<&str>,
    ) -> Result<(), HoldError> {
        let (keeper, id) = (&process.keeper, &hold_index.to_string());
        match kind {
            ChangeKind::Funding(job_ids) => {
                let hold = keeper.fund_hold(process, id, None, revision).await?;
                assert!(matches!(hold.state, HoldState::Funded(_)));
                *job_ids = hold.job_ids;
                Ok(())
            }
            kind => {
                (keeper.delete_hold(process, id, *kind == ChangeKind::ForcedDeletion, revision))
                    .await
            }
        }
    }

    async fn change_hold(self, process: Process, hold_index: usize, mut kind: ChangeKind) {
        let (world, started_at) = (&process.world, self.model.take_tick());
        let mut revision = None;
        if world.draw_below(3) == 0 {
            let hold = process
                .keeper
                .get_hold(&process, &hold_index.to_string())
                .await;
            revision = Some(hold.map_or("none".into(), |hold| hold.revision));
        }
        let read_at = revision
            .as_ref()
            .map_or(NO_TICK, |_| self.model.take_tick());
        let add_change = move |run: &Self, kind| {
            let changes = &mut run.history.borrow_mut().changes;
            changes.push(Change {
                hold_index,
                kind,
                started_at,
                read_at,
                ended_at: NO_TICK,
                result: None,
            });
            changes.len() - 1
        };
        let index = add_change(&self, kind.clone());
        if let Some(revision) = revision.clone() {
            add_change(&self, kind.clone());
            let (run, mut kind) = (self.clone(), kind.clone());
            spawn_local(async move {
                let (world, index) = (run.model.world.clone(), run.model.draw_agent());
                sleep_ms(world.draw_below(1500) as u64).await;
                if let Some(process) = world.find_process(index) {
                    world.spawn_task(index, async move {
                        run.send_change(&process, hold_index, &mut kind, Some(&revision))
                            .await
                            .ok();
                    });
                }
            });
        }
        let timeout_ms = [world.draw_below(100) as u64, HOUR_MS][world.draw_below(4).min(1)];
        let change = self.send_change(&process, hold_index, &mut kind, revision.as_deref());
        let Ok(result) = timeout(Duration::from_millis(timeout_ms), change).await else {
            return self.read_hold(process, hold_index).await;
        };
        if matches!(
            result,
            Ok(()) | Err(HoldError::NotFound | HoldError::Funded | HoldError::Changed)
        ) {
            let (ended_at, change) = (
                self.model.take_tick(),
                &mut self.history.borrow_mut().changes[index],
            );
            (change.kind, change.ended_at, change.result) = (kind, ended_at, Some(result));
        }
    }

    /// A read that shows a funding confirms it.
    async fn read_hold(self, process: Process, hold_index: usize) {
        let (started_at, id) = (self.model.take_tick(), hold_index.to_string());
        if let Ok(hold) = process.keeper.get_hold(&process, &id).await
            && matches!(hold.state, HoldState::Funded(_))
            && hold.job_ids.len() == 1
        {
            let change = Change {
                hold_index,
                kind: ChangeKind::Funding(hold.job_ids),
                started_at,
                read_at: NO_TICK,
                ended_at: self.model.take_tick(),
                result: Some(Ok(())),
            };
            self.history.borrow_mut().changes.push(change);
        }
    }

    /// Books the loan of a hold whose funding is confirmed, or changes the book to an earlier or the current one.
    fn change_book(&self) {
        let (world, history) = (&self.model.world, &mut *self.history.borrow_mut());
        let is_funding = |change: &&Change| {
            matches!(change.kind, ChangeKind::Funding(_)) && change.result == Some(Ok(()))
        };
        match (
            world.draw_below(4),
            history.changes.iter().rfind(is_funding),
        ) {
            (0, _) => (world.book_as_of).set(Some(
                world.get_time().subtract_ms(world.draw_below(5000) as u64),
            )),
            (1, Some(change)) => {
                world.book_loan(&change.hold_index.to_string());
                history
                    .bookings
                    .push((change.hold_index, self.model.take_tick()));
            }
            _ => world.book_as_of.set(None),
        }
    }

    /// Votes on the last `count` checks. Returns whether the vote is admitted.
    async fn cast_vote(&self, process: &Process, count: usize) -> bool {
        let (world, started_at, end) = (
            &process.world,
            self.model.take_tick(),
            self.history.borrow().checks.len(),
        );
        let indexes = end.saturating_sub(count)..end;
        let ids = Vec::from_iter(
            indexes
                .clone()
                .map(|index| process.parse_ids(&[&format_borrower_id(index)])),
        );
        let rows = Vec::from_iter(ids.iter().map(|applicants| PositionQuery {
            applicants,
            own_job_id: None,
        }));
        let read_book = || {
            let checks = &self.history.borrow().checks[indexes.clone()];
            Vec::from_iter(
                checks
                    .iter()
                    .map(|check| world.has_loan(&check.hold_index.to_string())),
            )
        };
        let Some((amounts, has_loans)) = process
            .cast_votes(self.model.draw_shard(), &rows, read_book)
            .await
        else {
            return false;
        };
        let is_counted = |row| amounts.iter().any(|entry| entry.0 == row);
        let vote = Vote {
            started_at,
            ended_at: self.model.take_tick(),
            end_time: world.get_time(),
            rows: Vec::from_iter(
                (indexes.zip(has_loans).enumerate())
                    .map(|(row, (index, has_loan))| (index, is_counted(row), has_loan)),
            ),
        };
        self.history.borrow_mut().votes.push(vote);
        true
    }
}

/// What the history says about the claim of one admitted job.
struct ClaimFacts {
    /// The start of the first request that can have released it.
    deletable_from: u64,
    /// The same, if it is funded.
    forcible_from: u64,
    /// The end of the first confirmed deletion that must have released it.
    deleted_at: u64,
    /// The end of the first confirmed funding that has it.
    funded_at: u64,
    /// The first booking of its hold's loan.
    booked_at: u64,
}

impl History {
    fn list_changes(&self, hold_index: usize) -> impl Iterator<Item = &Change> {
        (self.changes.iter()).filter(move |change| change.hold_index == hold_index)
    }

    fn collect_facts(&self, check: &Check, job: Job) -> ClaimFacts {
        let find_first = |get_tick: &dyn Fn(&Change) -> Option<u64>| {
            self.list_changes(check.hold_index)
                .filter_map(get_tick)
                .min()
                .unwrap_or(NO_TICK)
        };
        let may_delete = |change: &Change| {
            !matches!(change.kind, ChangeKind::Funding(_))
                && change.result.is_none_or(|result| result.is_ok())
                && check.started_at < change.read_at.min(change.ended_at)
        };
        let bookings = self
            .bookings
            .iter()
            .filter(|booking| booking.0 == check.hold_index);
        ClaimFacts {
            deletable_from: find_first(&|change| may_delete(change).then_some(change.started_at)),
            forcible_from: find_first(&|change| {
                (may_delete(change) && change.kind == ChangeKind::ForcedDeletion)
                    .then_some(change.started_at)
            }),
            deleted_at: find_first(&|change| {
                (may_delete(change) && job.submitted_at < change.started_at)
                    .then_some(change.ended_at)
            }),
            funded_at: find_first(&|change| {
                matches!(&change.kind, ChangeKind::Funding(ids) if ids.contains(&job.id))
                    .then_some(change.ended_at)
            }),
            booked_at: bookings.map(|booking| booking.1).min().unwrap_or(NO_TICK),
        }
    }

    /// Returns the first answer that no sequential order gives, or else the number of required counts.
    fn check_order(&self, healed_at: u64, has_recoveries: bool) -> Result<usize, String> {
        let mut required_count = 0;
        let mut rows = vec![Vec::new(); self.checks.len()];
        for vote in &self.votes {
            (vote.rows.iter()).for_each(|&(index, is_counted, has_loan)| {
                rows[index].push((vote, is_counted, has_loan))
            });
        }
        for (index, check) in self.checks.iter().enumerate() {
            let require = |condition: bool, rule: &str| {
                condition
                    .then_some(())
                    .ok_or_else(|| format!("check {index} of hold {}: {rule}", check.hold_index))
            };
            let is_approved = check.job.is_some_and(|job| job.is_approved);
            let is_ever_counted = rows[index]
                .iter()
                .any(|row| row.1 && row.0.started_at > healed_at);
            require(
                is_approved || has_recoveries || !is_ever_counted,
                "a claim outlasts its decline or refusal",
            )?;
            require(
                !check.has_counted_repeat,
                "the claim of a repeat outlasts the job of its key",
            )?;
            let Some(job) = check.job else {
                continue;
            };
            let facts = self.collect_facts(check, job);
            let is_funded = facts.funded_at != NO_TICK;
            require(
                !is_funded || job.is_approved || has_recoveries,
                "a declined claim is funded",
            )?;
            let closable_from = facts.forcible_from.min(facts.booked_at);
            require(
                !is_funded || facts.deleted_at == NO_TICK || closable_from < facts.deleted_at,
                "a funding and a deletion have both succeeded",
            )?;
            for other in self
                .checks
                .iter()
                .filter(|other| other.hold_index == check.hold_index)
            {
                let is_late = |other: Job| {
                    facts.funded_at < other.started_at && other.submitted_at < closable_from
                };
                require(
                    !other.job.is_some_and(is_late),
                    "a check under its funded hold is submitted",
                )?;
            }
            for &(vote, is_counted, has_loan) in &rows[index] {
                let is_live = match is_funded {
                    true => vote.ended_at < facts.forcible_from,
                    false => {
                        vote.ended_at < facts.deletable_from && vote.end_time <= job.expires_at
                    }
                };
                if job.submitted_at < vote.started_at
                    && is_live
                    && (job.is_approved || vote.ended_at < job.ended_at)
                {
                    required_count += 1;
                    require(
                        is_counted || has_loan,
                        "a vote counts neither its claim nor its loan",
                    )?;
                }
                // Another submission of the key has a claim of its own until its deadline.
                let is_settled = vote.started_at > healed_at && !has_recoveries;
                let is_deleted = job.is_approved
                    && facts.deleted_at < vote.started_at
                    && facts.deleted_at < facts.booked_at;
                let is_sole = check.submission_count == 1;
                require(
                    !(is_counted && is_deleted && (is_settled || is_sole)),
                    "a vote counts it after its deletion",
                )?;
                require(
                    !(is_counted && has_loan && is_funded && is_settled),
                    "a vote counts both its claim and its loan",
                )?;
            }
        }
        Ok(required_count)
    }
}

async fn run_life_cycles(world: &Rc<World>, has_recoveries: bool) -> Result<usize, String> {
    let run = LifeCycle {
        model: Model::new(world, has_recoveries),
        history: Rc::default(),
    };
    world.has_long_delays.set(true);
    for step in 0..STEP_COUNT {
        sleep_ms(world.draw_below(100) as u64).await;
        let (index, task_run) = (run.model.draw_agent(), run.clone());
        let hold_index = step / STEPS_PER_HOLD + world.draw_below(3);
        let spawn_change = |index, kind| {
            if let Some(process) = world.find_process(index) {
                world.spawn_task(index, run.clone().change_hold(process, hold_index, kind));
            }
        };
        match (world.draw_below(100), world.find_process(index)) {
            (0..4, _) => run.inject_fault(),
            (4..7, _) => run.change_book(),
            (7..10, _) => spawn_change(index, ChangeKind::Funding(Vec::new())),
            (10..13, _) => spawn_change(index, ChangeKind::Deletion),
            (13..15, _) => spawn_change(index, ChangeKind::ForcedDeletion),
            (15..19, _) => {
                spawn_change(index, ChangeKind::Funding(Vec::new()));
                spawn_change(run.model.draw_agent(), ChangeKind::Deletion);
            }
            (_, None) => {}
            (19..40, Some(process)) => {
                world.spawn_task(index, task_run.run_check(process, hold_index))
            }
            (_, Some(process)) => {
                world.spawn_task(
                    index,
                    async move { _ = task_run.cast_vote(&process, 40).await },
                )
            }
        }
    }
    run.model.heal_faults();
    world.has_long_delays.set(false);
    world.book_as_of.set(None);
    world.blocked_calls.borrow_mut().clear();
    sleep_ms(15_000).await;
    let agent_count = world.agents.borrow().len() as u8;
    for index in 0..agent_count {
        world.agents.borrow_mut()[usize::from(index)].sync_delay_ms = 300;
        world.spawn_task(
            index,
            run.clone().run_check(world.get_process(index), STEP_COUNT),
        );
    }
    sleep_ms(10_000).await;
    let mut has_vote = false;
    for index in 0..agent_count {
        has_vote |= run.cast_vote(&world.get_process(index), 0).await;
    }
    if !has_vote {
        return Err("slow disks leave the bank without a vote".into());
    }
    (world.agents.borrow_mut().iter_mut()).for_each(|agent| agent.sync_delay_ms = 0);
    sleep_ms(5000).await;
    let healed_at = run.model.take_tick();
    for index in 0..agent_count {
        if !run.cast_vote(&world.get_process(index), usize::MAX).await {
            return Err(format!("agent {index} has no vote after the last fault"));
        }
    }
    run.history.borrow().check_order(healed_at, has_recoveries)
}

fn run_seeds(has_recoveries: bool) {
    let run_seed = |seed: u64| {
        let (agent_count, shard_count) = (1 + seed % 3, 1 + seed / 3 % 3);
        let test = async |world: &Rc<World>| run_life_cycles(world, has_recoveries).await;
        run_world(seed, agent_count as u8, shard_count as u16, test)
            .map_err(|error| format!("seed {seed}: {error}"))
    };
    let results = Vec::from_iter(read_seeds().map(run_seed));
    let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
    assert!(errors.is_empty(), "{errors:#?}");
    let required_count: usize = results.iter().flatten().sum();
    assert!(
        required_count > 500 * results.len(),
        "only {required_count} claims had to be counted"
    );
}

#[test]
fn every_answer_and_vote_fits_one_order_of_a_holds_changes() {
    run_seeds(false);
}

#[test]
fn no_recovery_of_a_shard_breaks_the_order_of_a_holds_changes() {
    run_seeds(true);
}
