//! Seeded random logs, checked against an independent record of what the state machine emitted.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_ledger::{
    command::{Command, CommandResult, LoggedReport},
    state::{Event, JobKey, LedgerState},
    store::TerminalEntry,
    testing::{
        FEE_CENTS, LoggedLease, TestLog, build_job, build_report, build_result, wrap_report,
    },
};
use bulwark_messages::ledger_api::{Account, JobState, ReleaseReason};
use bulwark_types::{
    MAX_ATTEMPT_COUNT,
    ids::{BankId, EpochId, FencingToken, GroupId},
    job::{BlockRange, FailureReason, Outcome, SignedResult},
    time::Timestamp,
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const BANK_COUNT: u16 = 3;
const GROUP_COUNT: u16 = 3;

#[derive(Default)]
struct History {
    cutoffs: BTreeMap<JobKey, Timestamp>,
    terminal_jobs: BTreeSet<JobKey>,
    accounts: BTreeMap<BankId, Account>,
    outboxes: BTreeMap<BankId, BTreeSet<u64>>,
    leases: Vec<LoggedLease>,
    newest_token: FencingToken,
    newest_tokens: BTreeMap<JobKey, FencingToken>,
    /// The first entry that reported each token.
    completion_indexes: BTreeMap<FencingToken, u64>,
    used_blocks: BTreeSet<(GroupId, EpochId, u64)>,
    used_masks: BTreeSet<(JobKey, GroupId, u8)>,
    entry_count: u64,
}

struct Simulation {
    rng: ChaCha8Rng,
    log: TestLog,
    history: History,
    /// Every command so far. Any of them can be appended again.
    commands: Vec<Command>,
}

impl Simulation {
    fn generate_submit(&mut self) -> Command {
        let rng = &mut self.rng;
        let first = rng.random_range(0..GROUP_COUNT);
        let candidates = [GroupId(first), GroupId((first + 1) % GROUP_COUNT)];
        let mut job = build_job(
            self.commands.len() as u64,
            BankId(rng.random_range(0..BANK_COUNT)),
            &candidates[..rng.random_range(1..=2)],
            self.log.now.add_ms(rng.random_range(50..3000)),
            4,
        );
        job.block_count = rng.random_range(1..5);
        Command::Submit(self.log.build_submission(job))
    }

    /// The offer ignores what has been leased, and the tokens are any recent ones of any group.
    fn generate_report(&mut self) -> Command {
        let rng = &mut self.rng;
        let group = GroupId(rng.random_range(0..GROUP_COUNT));
        let term = self.log.state.get_group_term(group);
        let mut report = LoggedReport::from(build_report(
            term,
            self.log.index,
            0,
            rng.random_range(0..6),
        ));
        report.offer.ranges = (0..rng.random_range(0..4))
            .map(|_| BlockRange {
                epoch: EpochId {
                    term: rng.random_range(term.saturating_sub(1)..=term + 1),
                    sequence: rng.random_range(0..=self.log.index as u32 / 8),
                },
                start: rng.random_range(0..4),
                end: rng.random_range(4..16),
            })
            .collect();
        for lease in self.history.leases.iter().rev().take(12) {
            let mut result = build_result(lease);
            match rng.random_range(0..16) {
                0 | 1 => report.completions.push((lease.token, result)),
                2 => {
                    result.outcome = Outcome::Failed(FailureReason::InputInvalid);
                    result.signature = lease.token.0.to_le_bytes().to_vec().into();
                    report.completions.push((lease.token, result));
                }
                3 | 4 => report
                    .releases
                    .push((lease.token, ReleaseReason::TriplesLost)),
                5 => report
                    .releases
                    .push((lease.token, ReleaseReason::Unsupported)),
                6 => report.renewals.push(lease.token),
                _ => {}
            }
        }
        wrap_report(group, report)
    }

    fn generate_command(&mut self) -> Command {
        let command = match self.rng.random_range(0..100) {
            0..30 => self.generate_submit(),
            30..75 => self.generate_report(),
            75 => (self.log).build_claim(GroupId(self.rng.random_range(0..GROUP_COUNT))),
            76..85 => Command::AcknowledgeCallbacks {
                bank: BankId(self.rng.random_range(0..BANK_COUNT)),
                sequences: (0..4).map(|_| self.rng.random_range(0..100)).collect(),
            },
            _ => (self.commands.choose(&mut self.rng).cloned())
                .unwrap_or_else(|| self.generate_submit()),
        };
        self.commands.push(command.clone());
        command
    }

    fn run_step(&mut self) {
        let command_count = self.rng.random_range(0..2);
        let commands: Vec<_> = (0..command_count)
            .map(|_| self.generate_command())
            .collect();
        self.log.commit_lag = self.rng.random_range(0..3);
        self.log.is_new_term = self.rng.random_ratio(1, 300);
        let max_delay_ms = if self.rng.random_ratio(1, 100) {
            1000
        } else {
            40
        };
        let delay_ms = self.rng.random_range(0..max_delay_ms);
        let restored = self.rng.random_ratio(1, 20).then(|| TestLog {
            state: LedgerState::decode(&self.log.state.encode()).expect("a valid snapshot"),
            ..self.log.clone()
        });
        let results = self.log.append_entry(delay_ms, &commands);
        if let Some(mut restored) = restored {
            assert_eq!(restored.append_entry(delay_ms, &commands), results);
            assert_eq!(
                (&restored.state, &restored.events),
                (&self.log.state, &self.log.events)
            );
        }
        self.history
            .check_entry(&self.log, commands.first().zip(results.first()));
    }
}

impl History {
    fn check_entry(&mut self, log: &TestLog, applied: Option<(&Command, &CommandResult)>) {
        for event in &log.events {
            if let Event::Terminal(entry) = event {
                self.check_terminal_entry(log, entry);
            }
        }
        if let Some((command, result)) = applied {
            self.record_command(log, command, result);
        }
        let mut leases: Vec<_> = (0..GROUP_COUNT)
            .flat_map(|group| log.state.list_leases(GroupId(group), FencingToken(0)))
            .collect();
        let leased_jobs: BTreeSet<_> = leases
            .iter()
            .map(|lease| JobKey::from(&lease.job.header))
            .collect();
        assert_eq!(leased_jobs.len(), leases.len(), "a job has two live leases");
        leases.retain(|lease| lease.token > self.newest_token);
        leases.sort_by_key(|lease| lease.token);
        leases.into_iter().for_each(|lease| self.check_lease(lease));
        for (key, &cutoff) in &self.cutoffs {
            let is_terminal = self.terminal_jobs.contains(key);
            assert_ne!(log.state.is_live(*key), is_terminal, "P2: {key:?}");
            assert!(
                is_terminal || log.now < cutoff,
                "P2: {key:?} is live after its cut-off"
            );
        }
        for bank in (0..BANK_COUNT).map(BankId) {
            assert_eq!(
                log.state.get_account(bank),
                *self.accounts.entry(bank).or_default(),
                "P9"
            );
            let outbox = self.outboxes.entry(bank).or_default();
            assert!(
                log.state
                    .list_callbacks(bank, 1..u64::MAX)
                    .eq(outbox.iter().copied())
            );
        }
    }

    fn record_command(&mut self, log: &TestLog, command: &Command, result: &CommandResult) {
        match command {
            Command::Submit(submission) if *result == CommandResult::Admitted => {
                let key = JobKey::from(&submission.job.header);
                assert_eq!(
                    self.cutoffs.insert(key, submission.cutoff),
                    None,
                    "admitted twice"
                );
                let account = self.accounts.entry(key.bank).or_default();
                account.held_count += 1;
                account.held_cents += FEE_CENTS;
            }
            Command::AcknowledgeCallbacks { bank, sequences } => {
                (self.outboxes.entry(*bank).or_default())
                    .retain(|sequence| !sequences.contains(sequence));
            }
            Command::Report { report, .. } => {
                for (token, _) in &report.completions {
                    self.completion_indexes.entry(*token).or_insert(log.index);
                }
            }
            _ => {}
        }
    }

    fn check_lease(&mut self, lease: LoggedLease) {
        let key = JobKey::from(&lease.job.header);
        let BlockRange { epoch, start, end } = lease.blocks;
        assert_eq!(end - start, lease.job.block_count);
        for block in start..end {
            assert!(
                self.used_blocks.insert((lease.group, epoch, block)),
                "P10: {lease:?}"
            );
        }
        assert!(
            self.used_masks.insert((key, lease.group, lease.attempt)),
            "a mask is reused"
        );
        assert!(usize::from(lease.attempt) < MAX_ATTEMPT_COUNT);
        assert!(lease.job.header.candidates.contains(&lease.group));
        self.newest_token = lease.token;
        self.newest_tokens.insert(key, lease.token);
        self.leases.push(lease);
    }

    /// Each result of this test holds its token.
    fn extract_token(result: &SignedResult) -> FencingToken {
        FencingToken(match result.outcome {
            Outcome::Succeeded { masked_verdict, .. } => masked_verdict,
            Outcome::Failed(_) => bytes::Buf::get_u64_le(&mut result.signature.clone()),
        })
    }

    fn check_terminal_entry(&mut self, log: &TestLog, entry: &TerminalEntry) {
        let key = JobKey::from(&entry.record.header);
        assert_eq!(entry.sequence, self.entry_count);
        self.entry_count += 1;
        assert!(self.terminal_jobs.insert(key), "P2: {key:?} ended twice");
        assert!(
            self.outboxes
                .entry(key.bank)
                .or_default()
                .insert(entry.bank_sequence)
        );
        let is_success = match &entry.record.state {
            JobState::Completed { decided_at, result } => {
                let token = Self::extract_token(result);
                assert!(
                    *decided_at == log.now && log.now < self.cutoffs[&key],
                    "P3: {entry:?}"
                );
                assert!(
                    self.completion_indexes[&token] + log.commit_lag < log.index,
                    "P3: uncertified"
                );
                assert_eq!(
                    token, self.newest_tokens[&key],
                    "a fenced token completed the job"
                );
                matches!(result.outcome, Outcome::Succeeded { .. })
            }
            JobState::Expired { decided_at } => {
                assert!(*decided_at >= self.cutoffs[&key], "{key:?} expired early");
                false
            }
            state => panic!("{state:?} is not terminal"),
        };
        let account = self.accounts.entry(key.bank).or_default();
        account.held_count -= 1;
        account.held_cents -= FEE_CENTS;
        account.charged_count += u64::from(is_success);
        account.refunded_count += u64::from(!is_success);
        account.charged_cents = account.charged_count * FEE_CENTS;
        account.refunded_cents = account.refunded_count * FEE_CENTS;
    }
}

#[test]
fn random_logs_keep_the_invariants() {
    let (mut succeeded_count, mut expired_count, mut evicting_group_count) = (0, 0, 0);
    for seed in 0..40 {
        println!("seed {seed}");
        let mut simulation = Simulation {
            rng: ChaCha8Rng::seed_from_u64(seed),
            log: TestLog::default(),
            history: History::default(),
            commands: Vec::new(),
        };
        (0..2500).for_each(|_| simulation.run_step());
        let Simulation { log, history, .. } = &mut simulation;
        log.append_entry(3000, &[]);
        history.check_entry(log, None);
        assert_eq!(log.state.measure_live_bytes(BankId(0)), (0, 0));
        assert_eq!(history.terminal_jobs.len(), history.cutoffs.len());
        succeeded_count += log.state.get_totals().succeeded_count;
        expired_count += log.state.get_totals().expired_count;
        let oldest_epoch = log.state.build_group_record(GroupId(0)).oldest_epoch;
        evicting_group_count += u64::from(oldest_epoch != EpochId::default());
    }
    assert!(
        succeeded_count > 1000 && expired_count > 1000 && evicting_group_count > 10,
        "the logs cover too little: {succeeded_count} {expired_count} {evicting_group_count}"
    );
}
