//! Seeded leaders and groups, whose commands are delayed, repeated and lost, against an independent record.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bulwark_ledger::{
    command::{Command, CommandResult},
    state::{JobKey, LedgerState, TerminalEntry},
    testing::{LENDER_COUNT, TestLog, build_completion, build_report, build_row, wrap_report},
};
use bulwark_messages::{
    lease_api::{ReleaseReason, RowRelease},
    ledger_api::{ContributionUse, JobState},
};
use bulwark_types::{
    batch::{BatchLease, BatchRow, RowSet},
    ids::{BankId, Digest, EpochId, FencingToken, GroupId},
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::support::{BANK, GROUPS, Scenario, get_key};

struct Grant {
    lease: Arc<BatchLease>,
    row_index: usize,
    is_proven_unopened: bool,
}

impl Grant {
    fn get_attempt(&self) -> u8 {
        self.lease.header.rows[self.row_index].attempt
    }
}

struct Simulation {
    rng: ChaCha8Rng,
    scenario: Scenario,
    rows: Vec<BatchRow>,
    proposals: VecDeque<Command>,
    logged_commands: Vec<Command>,
    committed_leases: Vec<Arc<BatchLease>>,
    grants: BTreeMap<JobKey, Vec<Grant>>,
    terminal_jobs: BTreeSet<JobKey>,
    /// The digest of the lease with which members have got each block.
    started_blocks: BTreeMap<(GroupId, EpochId, u64), Digest>,
    early_start_count: u64,
}

impl Simulation {
    fn record_start(&mut self, lease: &BatchLease) {
        let digest = lease.compute_digest();
        for block in lease.blocks.start..lease.blocks.end {
            let key = (lease.header.group, lease.blocks.epoch, block);
            let first_digest = *self.started_blocks.entry(key).or_insert(digest);
            assert_eq!(
                first_digest, digest,
                "P10: block {key:?} meets two sets of inputs"
            );
        }
    }

    /// The batch has new jobs, collectable ones, and at times any recent one with any attempt.
    fn propose_batch(&mut self) {
        let (rng, scenario) = (&mut self.rng, &mut self.scenario);
        let collectable_jobs = scenario.list_collectable_jobs();
        let mut rows = Vec::from_iter(
            (self.rows.iter().rev().take(150))
                .filter(|row| {
                    rng.random_bool(if collectable_jobs.contains(&get_key(row)) {
                        0.5
                    } else {
                        0.002
                    })
                })
                .take(20)
                .cloned(),
        );
        for _ in 0..rng.random_range(0..4) {
            let deadline = scenario.log.now.add_ms(rng.random_range(100..6000));
            rows.push(build_row(self.rows.len() as u64, BANK, deadline));
            self.rows.extend(rows.last().cloned());
        }
        let mut request = scenario.build_request(*GROUPS.choose(rng).unwrap(), &rows);
        request
            .rows
            .retain(|row| !self.terminal_jobs.contains(&get_key(&rows[row.row_index])));
        request.header.policies[0].block_count = 2;
        request.inputs[rng.random_range(0..LENDER_COUNT.into())]
            .0
            .used_rows
            .0 &= rng.random::<u64>();
        for row in &mut request.header.rows {
            if rng.random_ratio(1, 10) {
                row.attempt = rng.random_range(0..4);
            }
        }
        for proposal in scenario.assign_leases(request).proposals {
            if proposal.is_reserved {
                self.early_start_count += 1;
                self.record_start(&proposal.command.lease);
            }
            self.proposals
                .push_back(Command::GrantLease(proposal.command));
        }
    }

    /// The offer ignores what has been leased, and the rows are any.
    fn generate_report(&mut self) -> Command {
        let (rng, log) = (&mut self.rng, &self.scenario.log);
        let group = *GROUPS.choose(rng).unwrap();
        let mut report = build_report(
            log.state.get_group_term(group),
            log.index,
            log.index % 200 + 60,
            8,
        );
        report.offer.ranges[0].epoch.sequence = log.index as u32 / 200;
        let leases =
            (self.committed_leases.iter().rev()).filter(|lease| lease.header.group == group);
        for lease in leases.take(10) {
            let (token, rows) = (lease.token, RowSet(rng.random()));
            match rng.random_range(0..40) {
                0..3 => (report.batches.completions)
                    .extend(rows.iter().map(|index| build_completion(lease, index))),
                3..6 => report.batches.releases.push(RowRelease {
                    token,
                    rows,
                    reason: ReleaseReason::TriplesLost,
                    has_no_opened_verdict: rng.random(),
                }),
                6..8 => report.batches.renewals.push((token, rows)),
                _ => {}
            }
        }
        wrap_report(group, report)
    }

    fn run_step(&mut self) {
        let command = match self.rng.random_range(0..200) {
            0..35 => return self.propose_batch(),
            35..80 => Some(self.generate_report()),
            80 => Some((self.scenario.log).build_claim(*GROUPS.choose(&mut self.rng).unwrap())),
            81..85 => (self.logged_commands.rchunks(30).next())
                .and_then(|commands| commands.choose(&mut self.rng).cloned()),
            85..88 => {
                self.proposals.clear();
                return self.scenario.change_leader();
            }
            _ => {
                let delay_ms = self.rng.random_range(0..40);
                return self.commit_next_proposal(delay_ms);
            }
        };
        self.proposals.extend(command);
    }

    fn commit_next_proposal(&mut self, delay_ms: u64) {
        let (commands, log) = (
            Vec::from_iter(self.proposals.pop_front()),
            &mut self.scenario.log,
        );
        let restored = self.rng.random_ratio(1, 40).then(|| TestLog {
            state: LedgerState::decode(&log.state.encode()).unwrap(),
            ..log.clone()
        });
        let results = log.append_entry(delay_ms, &commands);
        if let Some(mut restored) = restored {
            assert_eq!(restored.append_entry(delay_ms, &commands), results);
            assert!(restored.state == log.state && restored.events == log.events);
        }
        for entry in self.scenario.list_terminal_entries() {
            self.check_terminal_entry(&entry);
        }
        for (command, result) in commands.iter().zip(results) {
            self.record_command(command, result);
        }
        self.logged_commands.extend(commands);

        let state = &self.scenario.log.state;
        let account = state.get_account(BANK);
        assert_eq!(
            [
                account.held_count,
                account.charged_count + account.refunded_count
            ],
            [
                self.grants.len() - self.terminal_jobs.len(),
                self.terminal_jobs.len()
            ]
            .map(|count| count as u64),
            "P9"
        );
        for polled in GROUPS
            .iter()
            .flat_map(|&group| state.list_batch_leases(group, FencingToken(0)))
        {
            for row_index in polled.admitted_rows.iter() {
                let grants = &self.grants[&get_key(&polled.lease.header.rows[row_index])];
                assert_eq!(
                    grants.last().unwrap().lease.challenge,
                    polled.lease.challenge,
                    "a poll has a fenced row"
                );
            }
        }
    }

    fn record_command(&mut self, command: &Command, result: CommandResult) {
        match (command, result) {
            (Command::GrantLease(command), CommandResult::Granted(results)) => {
                if results.iter().any(Result::is_ok) {
                    self.record_start(&command.lease);
                    self.committed_leases.push(command.lease.clone());
                }
                for (row_index, _) in
                    (command.lease.rows.iter().zip(results)).filter(|(_, result)| result.is_ok())
                {
                    self.record_grant(Grant {
                        lease: command.lease.clone(),
                        row_index,
                        is_proven_unopened: false,
                    });
                }
            }
            (Command::Report { worker, report }, _) => {
                for release in &report.batches.releases {
                    for grant in self.grants.values_mut().flatten() {
                        grant.is_proven_unopened |= release.has_no_opened_verdict
                            && (grant.lease.header.group, grant.lease.token)
                                == (worker.group, release.token)
                            && release.rows.contains(grant.row_index);
                    }
                }
            }
            _ => {}
        }
    }

    fn record_grant(&mut self, grant: Grant) {
        let key = get_key(&grant.lease.header.rows[grant.row_index]);
        assert!(
            !self.terminal_jobs.contains(&key),
            "P2: {key:?} is leased after its end"
        );
        let grants = self.grants.entry(key).or_default();
        assert!(
            (grants.iter())
                .all(|earlier| earlier.is_proven_unopened
                    || earlier.get_attempt() < grant.get_attempt()),
            "P6: one unit of {key:?} buys two verdicts"
        );
        assert!(grant.get_attempt() <= 2 && grants.len() < 6);
        grants.push(grant);
    }

    fn check_terminal_entry(&mut self, entry: &TerminalEntry) {
        let (header, now) = (&entry.record.header, self.scenario.log.now);
        assert!(
            self.terminal_jobs.insert(header.into()),
            "P2: {header:?} ended twice"
        );
        let grants = &self.grants[&header.into()];
        let Grant {
            lease, row_index, ..
        } = grants.last().unwrap();
        assert_eq!(lease.build_job_header(*row_index).as_ref(), Some(header));
        let is_on_time = now.add_ms(100) < header.deadline;
        match &entry.record.state {
            JobState::Completed { result, .. } => {
                assert!(is_on_time, "P3: {entry:?}");
                assert_eq!(
                    result.outcome,
                    build_completion(lease, *row_index).outcome,
                    "a fenced lease completed the job"
                );
                let application = lease.applications[lease.rows.count_rows_below(*row_index)];
                assert_eq!(result.verdict_nonce, Some(application.verdict_nonce));
            }
            _ => assert!(!is_on_time, "{header:?} expired early"),
        }
        for attempt in 0..4 {
            let counted_banks = BTreeSet::from_iter(
                (grants.iter().filter(|grant| grant.get_attempt() == attempt)).flat_map(|grant| {
                    grant
                        .lease
                        .build_job_header(grant.row_index)
                        .unwrap()
                        .contributors
                }),
            );
            for bank in (0..LENDER_COUNT).map(BankId) {
                let is_refunded =
                    entry.find_contribution_use(bank, attempt) == ContributionUse::Unused;
                assert_ne!(
                    is_refunded,
                    counted_banks.contains(&bank),
                    "{bank}, attempt {attempt}"
                );
            }
        }
    }
}

#[test]
fn random_batches_keep_the_invariants() {
    let mut coverage = [0; 4];
    for seed in 0..30 {
        println!("seed {seed}");
        let mut simulation = Simulation {
            rng: ChaCha8Rng::seed_from_u64(seed),
            scenario: Scenario::new(),
            rows: Vec::new(),
            proposals: VecDeque::new(),
            logged_commands: Vec::new(),
            committed_leases: Vec::new(),
            grants: BTreeMap::new(),
            terminal_jobs: BTreeSet::new(),
            started_blocks: BTreeMap::new(),
            early_start_count: 0,
        };
        (0..2000).for_each(|_| simulation.run_step());
        simulation.commit_next_proposal(6000);
        let state = &simulation.scenario.log.state;
        assert_eq!(simulation.terminal_jobs.len(), simulation.grants.len());
        assert_eq!(state.measure_live_bytes(BANK), (0, 0));
        assert!(!GROUPS.iter().any(|&group| state.has_jobs(group)));
        coverage[0] += state.get_totals().succeeded_count;
        coverage[1] += state.get_totals().expired_count;
        coverage[2] += simulation
            .grants
            .values()
            .filter(|grants| grants.len() >= 3)
            .count() as u64;
        coverage[3] += simulation.early_start_count;
    }
    assert!(
        coverage.iter().all(|&count| count > 1000),
        "the logs cover too little: {coverage:?}"
    );
}
