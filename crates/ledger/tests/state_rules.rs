//! One scenario for each rule of the state machine.

use bulwark_consensus::RecoveryMark;
use bulwark_ledger::{
    command::{Command, CommandResult, LoggedReport},
    state::{Event, JobKey, LedgerState, LoggedRecord, Parameters, TerminalEntry},
    testing::{
        JOB_BLOCK_COUNT, LoggedLease, TestLog, build_job, build_job_id, build_report, build_result,
        wrap_report,
    },
};
use bulwark_messages::ledger_api::{JobState, ReleaseReason};
use bulwark_types::{
    MAX_ATTEMPT_COUNT,
    ids::{BankId, FencingToken, GroupId, ShardId},
    job::{FailureReason, Outcome},
    policy::DEFAULT_POLICY_NAME,
    record::{ActivePolicy, ClusterRecord},
    slot_table::ForwardingRule,
    testing::{build_first_record, generate_topology, revise_record},
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const BANK: BankId = BankId(0);
const GROUPS: [GroupId; 2] = [GroupId(0), GroupId(1)];
const AMPLE_STOCK: u64 = 1 << 30;

/// Two groups with a coordinator and no offer.
struct Scenario(TestLog);

impl Scenario {
    fn new() -> Self {
        let mut log = TestLog::default();
        log.append_entry(0, &GROUPS.map(|group| log.build_claim(group)));
        Self(log)
    }

    fn report(&mut self, group: GroupId, edit: impl FnOnce(&mut LoggedReport)) -> CommandResult {
        let term = self.0.state.get_group_term(group);
        let mut report = build_report(term, self.0.index, AMPLE_STOCK, 8).into();
        edit(&mut report);
        self.0
            .append_entry(1, &[wrap_report(group, report)])
            .remove(0)
    }

    fn offer_stock(&mut self, group: GroupId) {
        self.report(group, |_| {});
    }

    fn complete_lease(&mut self, lease: &LoggedLease) {
        self.report(lease.group, |report| {
            report.completions = vec![(lease.token, build_result(lease))]
        });
    }

    fn build_submit(&self, number: u64, timeout_ms: u64) -> Command {
        let job = build_job(number, BANK, &GROUPS, self.0.now.add_ms(timeout_ms), 8);
        Command::Submit(self.0.build_submission(job))
    }

    fn submit_job(&mut self, number: u64, timeout_ms: u64) -> CommandResult {
        self.0
            .append_entry(0, &[self.build_submit(number, timeout_ms)])
            .remove(0)
    }

    /// Logs the next revision of the record, with `change`.
    fn log_record(&mut self, delay_ms: u64, change: impl FnOnce(&mut ClusterRecord)) {
        let previous = self.0.state.get_record().cloned().unwrap_or_else(|| {
            build_first_record(&generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).0)
        });
        let logged = LoggedRecord {
            record: revise_record(&previous, change),
            approved_revision: 0,
            asked_banks: previous.members.keys().copied().collect(),
        };
        self.0
            .append_entry(delay_ms, &[Command::SetRecord(logged.into())]);
    }

    fn move_all_slots(&mut self, delay_ms: u64, target: ShardId) {
        self.log_record(delay_ms, |record| {
            let result = (record.slots).rebalance_slots(
                &[(target, 1)].into(),
                &[target].into(),
                record.revision,
            );
            result.expect("a valid move");
        });
    }

    fn list_leases(&self, group: GroupId) -> Vec<LoggedLease> {
        self.0.state.list_leases(group, FencingToken(0)).collect()
    }

    /// Appends entries at the leader's tick interval, with reports of `reporting_groups`.
    fn advance_time(&mut self, duration_ms: u64, reporting_groups: &[GroupId]) {
        for _ in 0..duration_ms / 100 {
            self.0.append_entry(100, &[]);
            reporting_groups
                .iter()
                .for_each(|&group| self.offer_stock(group));
        }
    }

    /// Appends an empty entry, and returns the terminal states that it decides.
    fn append_tick(&mut self, delay_ms: u64) -> Vec<JobState> {
        self.0.append_entry(delay_ms, &[]);
        let get_state = |event: &Event| match event {
            Event::Terminal(entry) => Some(entry.record.state.clone()),
            _ => None,
        };
        self.0.events.iter().filter_map(get_state).collect()
    }

    /// Returns a scenario with one job, leased to group 0.
    fn start_lease(timeout_ms: u64) -> (Self, LoggedLease) {
        let mut scenario = Self::new();
        scenario.offer_stock(GROUPS[0]);
        assert_eq!(scenario.submit_job(0, timeout_ms), CommandResult::Admitted);
        let lease = scenario.list_leases(GROUPS[0]).remove(0);
        (scenario, lease)
    }
}

#[test]
fn result_is_issued_only_by_a_certifying_entry() {
    let (mut scenario, lease) = Scenario::start_lease(3000);
    scenario.complete_lease(&lease);
    scenario.0.commit_lag = 1;
    assert_eq!(scenario.append_tick(1), []);
    let expected = JobState::Completed {
        decided_at: scenario.0.now.add_ms(1),
        result: build_result(&lease),
    };
    assert_eq!(scenario.append_tick(1), [expected]);
    assert_eq!(scenario.0.state.get_account(BANK).charged_count, 1);
    assert_eq!(scenario.0.state.get_tick_time(), None);
}

#[test]
fn result_certified_at_the_cutoff_expires() {
    for (delay_ms, expected_refund_count) in [(98, 0), (99, 1)] {
        let (mut scenario, lease) = Scenario::start_lease(200);
        scenario.complete_lease(&lease);
        assert_eq!(scenario.append_tick(delay_ms).len(), 1);
        assert_eq!(
            scenario.0.state.get_account(BANK).refunded_count,
            expected_refund_count
        );
    }
}

#[test]
fn queued_jobs_are_leased_in_deadline_order() {
    let mut scenario = Scenario::new();
    for (number, timeout_ms) in [(0, 3000), (1, 1000), (2, 2000)] {
        scenario.submit_job(number, timeout_ms);
    }
    scenario.report(GROUPS[1], |report| {
        report.offer.ranges[0].end = 3 * JOB_BLOCK_COUNT - 1
    });
    let leases = scenario.list_leases(GROUPS[1]);
    let job_ids: Vec<_> = leases.iter().map(|lease| lease.job.header.job_id).collect();
    assert_eq!(job_ids, [1, 2].map(build_job_id));
}

#[test]
fn oversized_job_does_not_block_the_queue() {
    let mut scenario = Scenario::new();
    let mut job = build_job(0, BANK, &GROUPS, scenario.0.now.add_ms(1000), 8);
    job.block_count = 2 * AMPLE_STOCK;
    scenario
        .0
        .append_entry(0, &[Command::Submit(scenario.0.build_submission(job))]);
    scenario.submit_job(1, 3000);
    scenario.offer_stock(GROUPS[0]);
    assert_eq!(scenario.list_leases(GROUPS[0]).len(), 1);
}

#[test]
fn stale_and_withdrawn_offers_are_not_used() {
    let mut scenario = Scenario::new();
    scenario.offer_stock(GROUPS[0]);
    scenario.advance_time(500, &[GROUPS[1]]);
    scenario
        .0
        .append_entry(0, &[scenario.0.build_claim(GROUPS[1])]);
    scenario.submit_job(0, 3000);
    assert_eq!(scenario.0.state.get_totals().lease_count, 0);
}

#[test]
fn expired_lease_moves_to_the_other_candidate_and_is_fenced() {
    let (mut scenario, first) = Scenario::start_lease(3000);
    scenario.advance_time(800, &GROUPS);
    let second = scenario.list_leases(GROUPS[1]).remove(0);
    assert!(second.token > first.token);
    let renewal = scenario.report(GROUPS[0], |report| report.renewals = vec![first.token]);
    assert_eq!(
        renewal,
        CommandResult::Reported {
            live_rows: Vec::new()
        }
    );
    scenario.complete_lease(&first);
    assert_eq!(scenario.append_tick(1), []);
    scenario.complete_lease(&second);
    assert_eq!(scenario.append_tick(1).len(), 1);
}

#[test]
fn expired_lease_completes_until_it_is_replaced() {
    let (mut scenario, lease) = Scenario::start_lease(3000);
    scenario.advance_time(1000, &[]);
    assert_eq!(scenario.list_leases(GROUPS[0]), []);
    scenario.complete_lease(&lease);
    assert!(matches!(
        scenario.append_tick(1)[..],
        [JobState::Completed { .. }]
    ));
    assert_eq!(scenario.0.state.get_totals().lease_count, 1);
}

#[test]
fn election_extends_live_leases() {
    let (mut scenario, lease) = Scenario::start_lease(3000);
    scenario.advance_time(700, &[]);
    scenario.0.is_new_term = true;
    scenario.append_tick(300);
    scenario.advance_time(700, &[]);
    assert_eq!(scenario.list_leases(GROUPS[0]), [lease]);
}

#[test]
fn commit_stall_without_an_election_extends_live_leases() {
    let (mut scenario, lease) = Scenario::start_lease(3000);
    for commit_lag in 0..15 {
        scenario.0.commit_lag = commit_lag;
        scenario.append_tick(100);
    }
    assert_eq!(scenario.list_leases(GROUPS[0]), [lease]);
}

#[test]
fn attempts_are_limited() {
    for (reason, expected_count) in [
        (ReleaseReason::TriplesLost, MAX_ATTEMPT_COUNT),
        (ReleaseReason::Unsupported, 1),
    ] {
        let (mut scenario, _) = Scenario::start_lease(3000);
        let mut attempts = Vec::new();
        while let Some(lease) = scenario.list_leases(GROUPS[0]).pop() {
            attempts.push(usize::from(lease.attempt));
            scenario.report(GROUPS[0], |report| {
                report.releases = vec![(lease.token, reason)]
            });
        }
        assert_eq!(attempts, Vec::from_iter(0..expected_count));
    }
}

#[test]
fn delayed_submission_of_a_terminal_job_has_no_effect() {
    let mut scenario = Scenario::new();
    let delayed = [scenario.build_submit(0, 60_000)];
    scenario.submit_job(0, 200);
    assert_eq!(
        scenario.0.append_entry(0, &delayed),
        [CommandResult::PossibleDuplicate]
    );
    assert_eq!(
        scenario.0.append_entry(100, &delayed),
        [CommandResult::PossibleDuplicate]
    );
    // More terminal jobs than the state has keys for.
    let others: Vec<_> = (1..20_000)
        .map(|number| scenario.build_submit(number, 200))
        .collect();
    scenario.0.append_entry(0, &others);
    assert_eq!(
        scenario.0.append_entry(100, &delayed),
        [CommandResult::PossibleDuplicate]
    );
}

#[test]
fn only_a_single_lease_with_an_input_out_of_range_opens_no_verdict() {
    for (lease_count, reason, expected) in [
        (1, FailureReason::InputOutOfRange, true),
        (2, FailureReason::InputOutOfRange, false),
        (1, FailureReason::InputInvalid, false),
    ] {
        let (mut scenario, mut lease) = Scenario::start_lease(3000);
        if lease_count == 2 {
            scenario.report(lease.group, |report| {
                report.releases = vec![(lease.token, ReleaseReason::TriplesLost)]
            });
            lease = scenario.list_leases(lease.group).remove(0);
        }
        let mut result = build_result(&lease);
        result.outcome = Outcome::Failed(reason);
        scenario.report(lease.group, |report| {
            report.completions = vec![(lease.token, result)]
        });
        scenario.append_tick(1);
        let [Event::Terminal(entry), ..] = &scenario.0.events[..] else {
            panic!("the job is not terminal: {:?}", scenario.0.events);
        };
        assert!(matches!(entry.record.state, JobState::Completed { .. }));
        assert_eq!(
            entry.has_no_opened_verdict, expected,
            "{lease_count} leases, {reason:?}"
        );
    }
}

#[test]
fn banks_do_not_share_job_ids() {
    let (mut scenario, lease) = Scenario::start_lease(3000);
    let job = build_job(0, BankId(1), &GROUPS, lease.job.header.deadline, 8);
    assert_eq!(job.header.job_id, lease.job.header.job_id);
    let key = JobKey::from(&job.header);
    scenario
        .0
        .append_entry(0, &[Command::Submit(scenario.0.build_submission(job))]);
    assert!(scenario.0.state.is_live(key));
    assert_eq!(scenario.0.state.count_live_jobs(), 2);
}

#[test]
fn undelivered_callbacks_do_not_grow_the_state() {
    let mut scenario = Scenario::new();
    let mut sizes = Vec::new();
    for round in 0..2 {
        let numbers = round * 20_000..(round + 1) * 20_000;
        let commands: Vec<_> = numbers
            .map(|number| scenario.build_submit(number, 200))
            .collect();
        scenario.0.append_entry(0, &commands);
        scenario.append_tick(100);
        sizes.push(scenario.0.state.encode().len());
    }
    assert_eq!(scenario.0.state.count_callbacks(), 40_000);
    assert!(sizes[1] < sizes[0] + 64, "snapshot sizes {sizes:?}");
}

#[test]
fn logged_parameters_decide_offers_and_leases_also_after_a_snapshot() {
    // Returns the lease counts after the offer, and then the lease, have aged.
    let count_leases = |parameters| {
        let mut scenario = Scenario::new();
        (scenario.0).append_entry(0, &[Command::SetParameters(parameters)]);
        scenario.0.state = LedgerState::decode(&scenario.0.state.encode()).unwrap();
        scenario.offer_stock(GROUPS[0]);
        scenario.advance_time(1000, &[]);
        scenario.submit_job(0, 60_000);
        let granted_count = scenario.list_leases(GROUPS[0]).len();
        scenario.advance_time(1500, &[]);
        [granted_count, scenario.list_leases(GROUPS[0]).len()]
    };
    for (offer_lifetime_ms, lease_duration_ms, expected) in [
        (500, 2000, [0, 0]),
        (1200, 800, [1, 0]),
        (1200, 2000, [1, 1]),
    ] {
        let parameters = Parameters {
            offer_lifetime_ms,
            lease_duration_ms,
            ..Parameters::INITIAL
        };
        assert_eq!(count_leases(parameters), expected, "{parameters:?}");
    }
}

#[test]
fn a_replayed_forwarding_rule_refuses_its_keys_until_the_first_record() {
    let mut scenario = Scenario::new();
    let rule = ForwardingRule {
        target: ShardId(1),
        share_ppm: 1_000_000,
    };
    scenario
        .0
        .append_entry(0, &[Command::AddForwardingRule(rule)]);
    assert_eq!(
        scenario.submit_job(1, 3000),
        CommandResult::PossibleDuplicate
    );
    scenario.log_record(0, |_| {});
    assert_eq!(scenario.submit_job(1, 3000), CommandResult::Admitted);
}

#[test]
fn a_moved_key_is_admitted_only_after_its_return_and_under_that_revision() {
    let mut scenario = Scenario::new();
    for (target, route_revision, expected) in [
        (1, 0, CommandResult::PossibleDuplicate),
        (1, 2, CommandResult::PossibleDuplicate),
        (0, 0, CommandResult::PossibleDuplicate),
        (0, 4, CommandResult::Admitted),
    ] {
        scenario.move_all_slots(0, ShardId(target));
        let job = build_job(1, BANK, &GROUPS, scenario.0.now.add_ms(3000), 8);
        let mut submission = scenario.0.build_submission(job);
        submission.route_revision = route_revision;
        assert_eq!(
            scenario.0.append_entry(0, &[Command::Submit(submission)]),
            [expected]
        );
    }
}

#[test]
fn jobs_from_before_a_slot_move_count_until_they_are_pruned() {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.submit_job(1, 3000), CommandResult::Admitted);
    scenario.move_all_slots(0, ShardId(1));
    let mut prune = |delay_ms, first_sequence| {
        let command = Command::Prune {
            first_sequence,
            first_bank_sequences: Vec::new(),
            limit: scenario.0.now,
        };
        scenario.0.append_entry(delay_ms, &[command]);
        scenario.0.state =
            LedgerState::decode(&scenario.0.state.encode()).expect("a snapshot decodes");
        scenario.0.state.get_min_slot_revision()
    };
    // The job is live, then terminal, then pruned.
    assert_eq!([prune(1000, 1), prune(10_000, 0), prune(0, 1)], [0, 0, 2]);
}

#[test]
fn a_replaced_policy_version_is_admitted_while_a_collection_can_be_in_progress() {
    let mut scenario = Scenario::new();
    scenario.log_record(0, |_| {});
    scenario.log_record(100_000, |record| {
        let policy = ActivePolicy {
            version: 3,
            revision: record.revision,
        };
        (record.policies)
            .extend([DEFAULT_POLICY_NAME, "unnamed"].map(|name| (name.into(), policy)));
    });
    // Another revision does not prolong the grace period.
    let activated_at = scenario.0.now;
    scenario.log_record(10_000, |_| {});
    for (name, former_version) in [(DEFAULT_POLICY_NAME, 2), ("unnamed", 0)] {
        let policy = scenario.0.state.get_policy(name).expect("a logged policy");
        for (is_consortium_wide, grace_ms) in [(false, 15_000), (true, 55_000)] {
            let versions = [grace_ms - 1, grace_ms].map(|delay_ms| {
                policy.get_min_version(activated_at.add_ms(delay_ms), is_consortium_wide)
            });
            assert_eq!(versions, [former_version, 3]);
        }
    }
}

#[test]
fn jobs_with_one_submission_id_exclude_each_other_while_one_is_live_or_unchecked() {
    let mut log = TestLog::default();
    let [first, retry] = [3000, 60_000].map(|timeout_ms| {
        let mut job = build_job(1, BANK, &GROUPS, log.now.add_ms(timeout_ms), 8);
        job.header.assign_unique_id();
        [Command::Submit(log.build_submission(job))]
    });
    assert_eq!(log.append_entry(0, &first), [CommandResult::Admitted]);
    for (delay_ms, expected_live_count) in [(0, 1), (5000, 0)] {
        log.append_entry(delay_ms, &[]);
        log.state = LedgerState::decode(&log.state.encode()).expect("a snapshot decodes");
        assert_eq!(
            log.append_entry(0, &retry),
            [CommandResult::PossibleDuplicate]
        );
        assert_eq!(log.state.count_live_jobs(), expected_live_count);
    }
}

#[test]
fn a_recovery_that_may_have_lost_results_ends_no_live_job_a_second_time() {
    for (is_lossy, expected_count) in [(true, 0), (false, 3)] {
        let mut scenario = Scenario::new();
        scenario.report(GROUPS[0], |report| report.offer.max_lease_count = 1);
        for number in 0..3 {
            scenario.submit_job(number, 3000);
        }
        // One job has an uncertified result, one a lease, and one is queued.
        scenario.complete_lease(&scenario.list_leases(GROUPS[0])[0]);
        let time_ms = scenario.0.now.0 + 1;
        scenario.0.recovery = Some(RecoveryMark {
            id: 1,
            is_lossy,
            time_ms,
        });
        scenario.0.append_entry(60_000, &[]);
        let state = &scenario.0.state;
        let account = state.get_account(BANK);
        assert_eq!(state.count_callbacks(), expected_count);
        assert_eq!(
            (account.held_cents, account.refunded_count),
            (0, expected_count)
        );
        assert_eq!(state.measure_live_bytes(BANK), (0, 0));
        assert!(!GROUPS.into_iter().any(|group| state.has_jobs(group)));
    }
}

#[test]
fn a_recovery_that_may_have_lost_results_withdraws_the_uncertified_decisions() {
    for (is_lossy, is_certified, kept_count) in
        [(true, false, 0), (true, true, 1), (false, false, 1)]
    {
        let (mut scenario, lease) = Scenario::start_lease(3000);
        let parameters = Parameters {
            version: 5,
            ..scenario.0.state.get_parameters()
        };
        (scenario.0).append_entry(1, &[Command::SetParameters(parameters)]);
        scenario.complete_lease(&lease);
        assert_eq!(scenario.append_tick(1).len(), 1);
        let decided_at = Some(scenario.0.now);
        assert_eq!(scenario.0.state.get_tick_time(), decided_at);
        assert_eq!(scenario.0.state.find_withdrawal_time(0), decided_at);
        if is_certified {
            scenario.append_tick(1);
        }
        scenario.0.recovery = Some(RecoveryMark {
            id: 1,
            is_lossy,
            time_ms: scenario.0.now.0 + 1,
        });
        scenario.append_tick(60_000);
        let state = &scenario.0.state;
        assert_eq!(state.count_callbacks(), kept_count);
        assert_eq!(state.get_account(BANK).charged_count, kept_count);
        assert_eq!(state.get_tick_time(), None);
    }
}

#[test]
fn a_recovery_keeps_the_jobs_that_were_admitted_after_it_began() {
    let mut scenario = Scenario::new();
    scenario.submit_job(0, 3000);
    // No entry logs a commit after the recovery began.
    scenario.0.commit_lag = 2;
    scenario.append_tick(1);
    scenario.submit_job(1, 3000);
    scenario.0.recovery = Some(RecoveryMark {
        id: 1,
        is_lossy: true,
        time_ms: scenario.0.now.0,
    });
    scenario.append_tick(1);
    assert_eq!(scenario.0.state.count_live_jobs(), 1);
    assert_eq!(scenario.submit_job(0, 3000), CommandResult::Admitted);
}

#[test]
fn a_recovery_keeps_every_job_if_the_shard_committed_an_entry_after_it_began() {
    // A cut-off leader appends entries that it cannot commit.
    for (commit_lag, expected_count) in [(0, 1), (2, 0)] {
        let mut scenario = Scenario::new();
        scenario.submit_job(0, 3000);
        let time_ms = scenario.0.now.0 + 1;
        scenario.0.commit_lag = commit_lag;
        scenario.append_tick(1);
        scenario.append_tick(1);
        scenario.0.commit_lag = 0;
        scenario.0.recovery = Some(RecoveryMark {
            id: 1,
            is_lossy: true,
            time_ms,
        });
        scenario.append_tick(1);
        assert_eq!(scenario.0.state.count_live_jobs(), expected_count);
    }
}

/// Before version 5, the retry of a lost key would get the lost job's ID.
#[test]
fn a_recovery_that_may_have_lost_jobs_turns_on_unique_ids_without_a_live_job() {
    for (is_lossy, expected_version) in [(true, 5), (false, 4)] {
        let mut log = TestLog::default();
        let parameters = Parameters {
            version: 4,
            ..log.state.get_parameters()
        };
        log.append_entry(1, &[Command::SetParameters(parameters)]);
        log.recovery = Some(RecoveryMark {
            id: 1,
            is_lossy,
            time_ms: log.now.0 + 1,
        });
        log.append_entry(1, &[]);
        assert_eq!(log.state.get_parameters().version, expected_version);
    }
}

#[test]
fn a_recovery_that_may_have_lost_a_webhook_forgets_which_agents_had_none() {
    for (is_lossy, expected) in [(true, &[(1, true)][..]), (false, &[(0, false), (1, true)])] {
        let mut log = TestLog::default();
        let commands = [0, 1].map(|agent_index| Command::SetWebhook {
            bank: BANK,
            agent_index,
            has_webhook: agent_index == 1,
        });
        log.append_entry(1, &commands);
        log.recovery = Some(RecoveryMark {
            id: 1,
            is_lossy,
            time_ms: log.now.0 + 1,
        });
        log.append_entry(1, &[]);
        assert_eq!(Vec::from_iter(log.state.get_webhooks(BANK)), expected);
    }
}

/// A read of the store can return an entry that is pruned meanwhile.
#[test]
fn an_expired_entry_stays_withdrawn_once_it_is_pruned() {
    let (mut scenario, lease) = Scenario::start_lease(3000);
    scenario.complete_lease(&lease);
    scenario.append_tick(1);
    let entry = (scenario.0.events.iter()).find_map(|event| match event {
        Event::Terminal(entry) => Some(entry.clone()),
        _ => None,
    });
    let entry = entry.expect("the job has ended");
    let sequences = vec![entry.bank_sequence];
    let expiry = [
        Command::AcknowledgeCallbacks {
            bank: BANK,
            sequences: sequences.clone(),
        },
        Command::ExpireEntries {
            bank: BANK,
            sequences,
        },
    ];
    let prune = Command::Prune {
        first_sequence: entry.sequence + 1,
        first_bank_sequences: vec![(BANK, entry.bank_sequence + 1)],
        limit: scenario.0.now,
    };
    assert!(!scenario.0.state.is_withdrawn(&entry));
    for commands in [&expiry[..], &[prune]] {
        scenario.0.append_entry(1, commands);
        assert!(scenario.0.state.is_withdrawn(&entry));
    }
}

#[test]
fn parameters_that_were_chosen_before_a_recovery_do_not_lower_its_version() {
    let mut scenario = Scenario::new();
    let mut parameters = scenario.0.state.get_parameters();
    parameters.version = 4;
    let commands = [Command::SetParameters(parameters)];
    scenario.0.append_entry(1, &commands);
    scenario.submit_job(0, 3000);
    assert_eq!(scenario.0.state.get_parameters().version, 4);
    scenario.0.recovery = Some(RecoveryMark {
        id: 1,
        is_lossy: true,
        time_ms: scenario.0.now.0 + 1,
    });
    scenario.0.append_entry(1, &commands);
    assert_eq!(scenario.0.state.get_parameters().version, 5);
}

#[test]
fn the_first_coordinator_term_after_a_restore_exceeds_the_lost_ones() {
    let mut log = TestLog::default();
    let parameters = Parameters {
        version: 5,
        ..Parameters::INITIAL
    };
    log.append_entry(0, &[Command::SetParameters(parameters)]);
    let backup = log.state.clone();
    for id in 1..=2 {
        for _ in 0..70 {
            log.append_entry(250, &[log.build_claim(GROUPS[0])]);
        }
        let lost_term = log.state.get_group_term(GROUPS[0]);
        log.state = backup.clone();
        log.recovery = Some(RecoveryMark {
            id,
            is_lossy: true,
            time_ms: log.now.0,
        });
        log.append_entry(1000, &[log.build_claim(GROUPS[0])]);
        assert!(log.state.get_group_term(GROUPS[0]) > lost_term);
    }
}

#[test]
fn a_moved_entry_is_emitted_once_and_still_precedes_its_slot_move() {
    let mut scenario = Scenario::new();
    scenario.submit_job(1, 3000);
    scenario.move_all_slots(5000, ShardId(1));
    let log = &mut scenario.0;
    let Some(Event::Terminal(entry)) = log.events.pop() else {
        panic!("expected the job's terminal entry");
    };
    let command = Command::MoveEntries {
        first_sequence: 1,
        entries: vec![entry.clone()],
    };
    log.append_entry(0, &[command.clone(), command]);
    let moved_entry = TerminalEntry {
        sequence: 1,
        ..TerminalEntry::clone(&entry)
    };
    assert_eq!(log.events, [Event::Terminal(moved_entry.into())]);
    assert_eq!(log.state.get_retained_sequences(), 1..2);
    assert_eq!(log.state.count_callbacks(), 1);
    assert_eq!(log.state.get_min_slot_revision(), 0);
}

#[test]
fn a_step_of_the_clocks_ends_no_retention() {
    const DAY_MS: u64 = 86_400_000;
    let mut scenario = Scenario::new();
    scenario.turn_on_version(7);
    let (log, start) = (&mut scenario.0.clone(), scenario.0.now);
    log.append_entry(2 * DAY_MS, &[]);
    let step_end = log.now;
    log.append_entry(5000, &[]);
    log.append_entry(0, &[log.build_elapsed_time(step_end)]);
    assert_eq!(
        log.state.get_prune_limit(DAY_MS),
        start.subtract_ms(DAY_MS - 5000)
    );
    assert_eq!(log.state.get_expiry_time(), start.add_ms(5000));
    assert_eq!(log.state.get_prune_limit(1000), step_end.add_ms(4000));
    // Another shard's entries have the times of clocks that have not stepped.
    let (own_base, imported_base) = (0, 1 << 48);
    assert_eq!(
        log.state.get_retention_times(own_base, 1000),
        (step_end.add_ms(4000), step_end.add_ms(5000))
    );
    assert_eq!(
        log.state.get_retention_times(imported_base, 1000),
        (start.add_ms(4000), start.add_ms(5000))
    );
}

#[test]
fn long_timeout_extends_the_retention_of_no_later_job() {
    let mut scenario = Scenario::new();
    for (number, timeout_ms) in [(0, 60_000), (1, 3000)] {
        scenario.offer_stock(GROUPS[0]);
        assert_eq!(
            scenario.submit_job(number, timeout_ms),
            CommandResult::Admitted
        );
        scenario.advance_time(300_000, &[]);
    }
    assert_eq!(
        scenario.0.state.get_prune_limit(5000),
        scenario.0.now.subtract_ms(5000),
        "the retention exceeds 5000 ms"
    );
}

impl Scenario {
    fn turn_on_version(&mut self, version: u8) {
        let parameters = Parameters {
            version,
            ..self.0.state.get_parameters()
        };
        (self.0).append_entry(1, &[Command::SetParameters(parameters)]);
    }

    /// Applies the entry that a restore appends, to a decoded snapshot. Returns its terminal entries.
    fn start_epoch(&mut self) -> Vec<TerminalEntry> {
        self.apply_epoch_start(false, false)
    }

    fn apply_epoch_start(
        &mut self,
        keeps_live_jobs: bool,
        needs_witnesses: bool,
    ) -> Vec<TerminalEntry> {
        self.0.state = LedgerState::decode(&self.0.state.encode()).expect("a snapshot decodes");
        (self.0.commit_lag, self.0.is_new_term) = (u64::MAX, true);
        (self.0).append_entry(
            0,
            &[Command::StartEpoch {
                recovery_id: 7,
                keeps_live_jobs,
                needs_witnesses,
            }],
        );
        (self.0.commit_lag, self.0.is_new_term) = (0, true);
        self.list_terminal_entries()
    }

    fn decide_job(&mut self, delay_ms: u64) -> TerminalEntry {
        self.append_tick(delay_ms);
        self.list_terminal_entries().remove(0)
    }

    fn list_terminal_entries(&self) -> Vec<TerminalEntry> {
        Vec::from_iter(self.0.events.iter().filter_map(|event| match event {
            Event::Terminal(entry) => Some(TerminalEntry::clone(entry)),
            _ => None,
        }))
    }
}

#[test]
fn a_new_epoch_keeps_the_keys_of_live_jobs_without_a_fee_or_a_callback() {
    let mut scenario = Scenario::new();
    scenario.report(GROUPS[0], |report| report.offer.max_lease_count = 1);
    let retry = scenario.build_submit(2, 600_000);
    for number in 0..3 {
        scenario.submit_job(number, 3000);
    }
    // One job has an uncertified result, one a lease, and one is queued.
    scenario.complete_lease(&scenario.list_leases(GROUPS[0])[0]);
    let entries = scenario.start_epoch();
    assert_eq!(scenario.append_tick(60_000), []);
    assert_eq!(
        scenario.0.append_entry(0, &[retry]),
        [CommandResult::PossibleDuplicate]
    );
    let state = &scenario.0.state;
    assert_eq!(
        entries.iter().filter(|entry| state.is_lost(entry)).count(),
        3
    );
    assert_eq!((state.count_callbacks(), state.get_recovery_id()), (0, 7));
    assert_eq!(state.get_account(BANK), Default::default());
    assert_eq!(state.measure_live_bytes(BANK), (0, 0));
    assert!(!state.is_at_epoch_start() && !GROUPS.into_iter().any(|group| state.has_jobs(group)));
}

#[test]
fn a_new_epoch_leases_no_block_from_before_it() {
    let mut scenario = Scenario::new();
    scenario.turn_on_version(6);
    scenario.offer_stock(GROUPS[0]);
    scenario.start_epoch();
    scenario.submit_job(1, 3000);
    // This report was sent before the recovery.
    scenario.offer_stock(GROUPS[0]);
    assert_eq!(scenario.list_leases(GROUPS[0]).len(), 0);
    scenario
        .0
        .append_entry(0, &[scenario.0.build_claim(GROUPS[0])]);
    scenario.offer_stock(GROUPS[0]);
    assert_eq!(scenario.list_leases(GROUPS[0]).len(), 1);
}

#[test]
fn a_new_epoch_loses_exactly_the_uncertified_decisions() {
    for (version, is_certified) in [(5, false), (5, true), (6, false), (6, true)] {
        let (mut scenario, lease) = Scenario::start_lease(3000);
        scenario.turn_on_version(version);
        scenario.complete_lease(&lease);
        let entry = scenario.decide_job(1);
        if is_certified {
            scenario.append_tick(1);
        }
        assert_eq!(scenario.start_epoch(), []);
        let state = &scenario.0.state;
        assert_eq!(state.is_lost(&entry), !is_certified);
        assert_eq!(state.count_callbacks(), u64::from(is_certified));
        assert_eq!(
            state.get_account(BANK).charged_count,
            u64::from(is_certified)
        );
    }
}

/// A false report must not refund the jobs that were decided without an outage.
#[test]
fn a_reported_rollback_loses_only_the_decisions_of_jobs_that_were_live_across_an_outage() {
    for (reporter, lost_count) in [(BANK, 1), (BankId(1), 0)] {
        let (mut scenario, lease) = Scenario::start_lease(3000);
        scenario.turn_on_version(6);
        let time = scenario.0.now;
        scenario.complete_lease(&lease);
        let succeeded = scenario.decide_job(1);
        scenario.submit_job(100, 3000);
        scenario.0.is_new_term = true;
        let expired = scenario.decide_job(60_000);
        let report = scenario
            .0
            .state
            .build_loss_report(reporter.into(), time, None);
        scenario.0.append_entry(1, &[report]);
        assert!(!scenario.0.state.is_lost(&expired));
        scenario.start_epoch();
        let state = &scenario.0.state;
        assert_eq!(
            [&succeeded, &expired].map(|entry| state.is_lost(entry)),
            [false, lost_count == 1]
        );
        let account = state.get_account(BANK);
        assert_eq!(
            (account.charged_count, account.refunded_count),
            (1, 1 - lost_count)
        );
        assert_eq!(
            (state.count_callbacks(), state.get_lost_entry_time(reporter)),
            (2 - lost_count, None)
        );
    }
}

/// See `journal/bugs/false-loss-report-gets-refunds.md`.
#[test]
#[should_panic(expected = "KS16: a false report has removed a fee")]
fn false_report_removes_no_fee_of_a_job_that_was_live_across_an_outage() {
    let (mut scenario, lease) = Scenario::start_lease(30_000);
    scenario.turn_on_version(6);
    let time = scenario.0.now;
    scenario.0.is_new_term = true;
    scenario.append_tick(1000);
    scenario.complete_lease(&lease);
    scenario.decide_job(1);
    scenario.append_tick(1);
    assert_eq!(scenario.0.state.get_account(BANK).charged_count, 1);
    let report = scenario.0.state.build_loss_report(BANK.into(), time, None);
    scenario.0.append_entry(1, &[report]);
    scenario.start_epoch();
    let charged_count = scenario.0.state.get_account(BANK).charged_count;
    assert!(charged_count == 1, "KS16: a false report has removed a fee");
}

/// A new leader serves an agent before or after its own first entry.
#[test]
fn a_rollback_is_announced_from_the_last_kept_entry() {
    for (has_earlier_gap, is_gap_open) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut scenario = Scenario::new();
        scenario.turn_on_version(6);
        scenario.0.is_new_term = has_earlier_gap;
        scenario.append_tick(100);
        scenario.append_tick(100);
        let kept_time = scenario.0.now;
        if !is_gap_open {
            scenario.0.is_new_term = true;
            scenario.append_tick(60_000);
        }
        let state = &scenario.0.state;
        let open_gap_start = is_gap_open.then_some(kept_time);
        let report = state.build_loss_report(BANK.into(), kept_time.add_ms(500), open_gap_start);
        assert_eq!(state.find_rollback_time(&[report]), Some(kept_time));
    }
}

#[test]
fn a_late_report_loses_only_the_jobs_of_its_bank_that_were_live_at_its_time() {
    let mut scenario = Scenario::new();
    scenario.turn_on_version(6);
    let outages = [0, 1].map(|number| {
        scenario.append_tick(1);
        scenario.submit_job(number, 3000);
        scenario.0.is_new_term = true;
        (scenario.0.now, scenario.decide_job(60_000))
    });
    scenario.append_tick(1);
    scenario.start_epoch();
    let time = outages[0].0;
    for (bank, lost_count) in [(BankId(1), 0), (BANK, 1), (BANK, 1)] {
        (scenario.0).append_entry(1, &[Command::LoseFormerOutcomes { bank, time }]);
        let state = &scenario.0.state;
        let are_lost = outages.each_ref().map(|(_, entry)| state.is_lost(entry));
        assert_eq!(are_lost, [lost_count == 1, false]);
        assert_eq!(state.has_former_outcomes(BANK, time), lost_count == 0);
        assert_eq!(state.count_callbacks(), 2 - lost_count);
        assert_eq!(state.get_account(BANK).refunded_count, 2 - lost_count);
    }
}

#[test]
fn later_outages_evict_no_resumed_decision_whose_callback_is_pending() {
    for is_pending in [true, false] {
        let mut scenario = Scenario::new();
        scenario.turn_on_version(6);
        let time = scenario.0.now;
        for numbers in [0..1, 1..16_385, 16_385..16_386] {
            for number in numbers {
                assert_eq!(scenario.submit_job(number, 3000), CommandResult::Admitted);
            }
            scenario.0.is_new_term = true;
            scenario.append_tick(60_000);
            let sequences = if is_pending { vec![] } else { vec![1] };
            (scenario.0).append_entry(
                1,
                &[Command::AcknowledgeCallbacks {
                    bank: BANK,
                    sequences,
                }],
            );
        }
        scenario.start_epoch();
        assert_eq!(scenario.0.state.has_former_outcomes(BANK, time), is_pending);
    }
}

#[test]
fn a_lost_entry_is_recognized_in_the_millisecond_of_the_last_kept_one() {
    let mut scenario = Scenario::new();
    scenario.turn_on_version(6);
    let (index, time) = (scenario.0.index, scenario.0.now);
    scenario.0.is_new_term = true;
    scenario.append_tick(1000);
    let state = &scenario.0.state;
    assert!(state.has_skipped_entry(index + 1, time));
    assert!(!state.has_skipped_entry(index, time));
    assert!(!state.has_skipped_entry(index + 1, scenario.0.now));
}

/// One job has an uncertified decision, one is decided in the new epoch, and one stays live.
#[test]
fn an_epoch_from_intact_logs_keeps_each_job_until_its_bank_names_a_lost_entry() {
    for (reporter, is_reported_early) in [
        (BankId(1), true),
        (BankId(1), false),
        (BANK, true),
        (BANK, false),
    ] {
        let (mut scenario, lease) = Scenario::start_lease(3000);
        scenario.turn_on_version(6);
        scenario.submit_job(100, 3000);
        scenario.submit_job(101, 600_000);
        let time = scenario.0.now.add_ms(500);
        if is_reported_early {
            let report = scenario
                .0
                .state
                .build_loss_report(reporter.into(), time, None);
            scenario.0.append_entry(1, &[report]);
        }
        scenario.complete_lease(&lease);
        let mut entries = vec![scenario.decide_job(1)];
        entries.extend(scenario.apply_epoch_start(true, false));
        scenario.append_tick(60_000);
        entries.extend(scenario.list_terminal_entries());
        scenario.submit_job(102, 3000);
        if !is_reported_early {
            assert!(scenario.0.state.has_former_outcomes(BANK, time));
            (scenario.0).append_entry(
                1,
                &[Command::LoseFormerOutcomes {
                    bank: reporter,
                    time,
                }],
            );
            entries.extend(scenario.list_terminal_entries());
        }
        let (state, account) = (&scenario.0.state, scenario.0.state.get_account(BANK));
        let lost_count = entries.iter().filter(|entry| state.is_lost(entry)).count();
        let counts = [
            lost_count as u64,
            state.count_callbacks(),
            account.charged_count,
            account.refunded_count,
            account.held_count,
        ];
        assert_eq!(
            counts,
            if reporter == BANK {
                [3, 0, 0, 0, 1]
            } else {
                [0, 2, 1, 1, 2]
            }
        );
    }
}

/// One job has an uncertified decision, and one is decided in the new epoch.
#[test]
fn kept_jobs_that_need_witnesses_are_lost_unless_the_first_resolution_confirms_them() {
    let build_resolution = |is_witnessed| Command::ResolveKeptJobs {
        bank: BANK,
        is_witnessed,
    };
    let next_epoch = Command::StartEpoch {
        recovery_id: 8,
        keeps_live_jobs: true,
        needs_witnesses: false,
    };
    for (commands, expected_count) in [
        (
            vec![
                build_resolution(true),
                build_resolution(false),
                Command::Seal,
            ],
            0,
        ),
        (vec![build_resolution(false), build_resolution(true)], 2),
        (vec![Command::Seal], 2),
        (vec![next_epoch], 2),
    ] {
        let (mut scenario, lease) = Scenario::start_lease(3000);
        scenario.turn_on_version(6);
        scenario.submit_job(100, 3000);
        let admitted_at = scenario.0.now;
        scenario.complete_lease(&lease);
        let mut entries = vec![scenario.decide_job(1)];
        assert_eq!(scenario.apply_epoch_start(true, true), []);
        entries.push(scenario.decide_job(60_000));
        scenario.append_tick(1);
        scenario.0.state = LedgerState::decode(&scenario.0.state.encode()).unwrap();
        assert_eq!(
            scenario.0.state.get_required_witness_start(BANK),
            Some(admitted_at)
        );
        assert_eq!(scenario.0.state.get_required_witness_start(BankId(1)), None);

        scenario.0.append_entry(1, &commands);
        let state = &scenario.0.state;
        let lost_count = entries.iter().filter(|entry| state.is_lost(entry)).count() as u64;
        assert_eq!(
            (lost_count, state.count_callbacks()),
            (expected_count, 2 - expected_count)
        );
        assert_eq!(state.get_required_witness_start(BANK), None);
    }
}

#[test]
fn a_shard_can_be_sealed_once_every_report_is_withdrawn() {
    let mut scenario = Scenario::new();
    scenario.turn_on_version(6);
    let agents = [0, 1].map(|index| bulwark_types::ids::AgentId { bank: BANK, index });
    let reports =
        agents.map(|agent| (scenario.0.state).build_loss_report(agent, scenario.0.now, None));
    scenario.0.append_entry(1, &reports);
    for agent in agents {
        assert!(!scenario.0.state.can_seal());
        (scenario.0).append_entry(1, &[Command::WithdrawLostEntry(agent)]);
    }
    assert!(scenario.0.state.can_seal());
    assert_eq!(scenario.0.state.find_rollback_time(&[]), None);
}
