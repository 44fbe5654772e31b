# Bugs

Each entry has one bug's symptom, cause, attempts and fix, as of the time when it was written; a later redesign has removed the mechanism behind many.
[Known issues](../../docs/known-issues.md) lists those that are still open.

## Holds

- [The copy of a claim without a job counted for a second after a join](late-copy-counts-after-join.md)
- [A failover that lost a booking dropped its hold too](failover-drops-booked-hold.md)
- [A claim from around a recovery outlasted its declined retry](claim-outlasts-retry-after-recovery.md)
- [A step of three clocks deleted jobs and holds](clock-step-deletes-jobs-and-holds.md)
- [TOOL8 to TOOL10: the dashboard claimed what it had not seen](dashboard-claims-too-much.md)
- [A day's deleted holds stalled the shard at midnight](deleted-holds-stall-shard.md)
- [An earlier export counted neither a hold nor its loan](earlier-export-drops-booked-hold.md)
- [A backup from before an agent's first join hid its holds](early-backup-hides-lost-holds.md)
- [A hold file that was emptied at run time lost holds](emptied-hold-file-loses-holds.md)
- [An export showed a decline while its claim counted](export-shows-decline-early.md)
- [A fenced agent approved a check under a funded hold](fenced-agent-checks-under-funded-hold.md)
- [A followed book ended a funded top-up before its booking](followed-book-ends-hold-early.md)
- [A funding and a deletion both succeeded](funding-and-deletion-both-succeed.md)
- [A funding kept an increase that was then declined](funding-keeps-declined-increase.md)
- [A funding just before the expiry left a gap](funding-near-expiry-leaves-gap.md)
- [A shard's restart or restore revived expired holds](gap-revives-expired-holds.md)
- [A hold outlasts its end, and causes wrong declines](hold-outlasts-its-end.md)
- [A hung write of the hold file left the agent ready](hung-hold-file-leaves-agent-ready.md)
- [A bank became inquiry-only while it had holds](inquiry-only-bank-drops-holds.md)
- [A delayed copy of a deletion released the next hold](late-delete-releases-new-hold.md)
- [A declined claim counted at an agent that had lost its file](lost-file-revives-declined-claim.md)
- [Another borrower's loan ended a funded hold](other-borrowers-loan-ends-hold.md)
- [A padded `loan_id` counted its loan twice](padded-loan-id-counts-twice.md)
- [A read showed a change that a sibling lacked](read-shows-uncommitted-hold-change.md)
- [A refused claim counted at a cut sibling](refused-claim-counts-at-cut-sibling.md)
- [A hold counted for nobody after its template was removed](removed-template-hides-hold.md)
- [A smaller renewal could not be funded after a stop](renewed-hold-unfundable-after-stop.md)
- [A repeat of a finished key made its claim count again](repeat-revives-declined-claim.md)
- [A restart during a shard's outage forgot a fence](restart-forgets-hold-fence.md)
- [A restart forgot the last second's declines](restart-forgets-hold-outcome.md)
- [STALL10: a restart of one of a policy's three holders expired checks](restart-of-third-policy-holder.md)
- [An agent that returned after nine days revived a deleted hold](returning-agent-revives-closed-hold.md)
- [The removal of a shard failed the lookups in flight](shard-removal-fails-lookups.md)
- [A refused claim returned after a recovery](refused-claim-returns-after-recovery.md)
- [A vote missed a hold, because one copy was trusted](single-copy-misses-hold.md)
- [A vote honoured a deletion that was then undone](undone-deletion-leaves-gap.md)

## Tests

- [The simulator's checker did not count restored files as durable](simulator-ignores-restored-files.md)
- [What the simulator found in batches](batch-simulation.md)
- [TEST5: the harness did not wait for a pause to take effect](harness-pause-not-awaited.md)
- [TEST2: the simulated overload tests omit a failing case](overload-simulation-exemptions.md)
- [TEST1: no test of real processes requires the default timeout](p8-untested-at-default-timeout.md)
- [TEST4: other seeds break two replication tests](replication-tests-fail-with-other-seeds.md)
- [A test could pass where a release aborts](tests-hide-panics.md)
- [A shard test hung while it stopped a replica](tests-stop-replica-deadlock.md)
- [A test of a rollback assumed that a worker had seen a lost entry](tests-worker-saw-no-lost-entry.md)
- [TEST6: CI never ran the rolling upgrade](upgrade-not-in-ci.md)
- [TEST3: two tests no longer checked a verdict or killed the leader](worker-and-holder-tests-weakened.md)

## Callbacks

- [An added shard discarded the callbacks of an agent that omitted its `callback_url`](added-shard-discards-callbacks.md)
- [LOSS12: an agent without `callback_url` discarded its bank's callbacks](agent-without-url-discards-callbacks.md)
- [An agent delivered the callback of a job that a restore had removed](callback-of-lost-job.md)
- [CLIENT3: delivered callbacks stayed in the outbox](delivered-callbacks-block-retention.md)
- [STALL3: an agent whose fsync hung kept the callback lease](hung-disk-keeps-callback-lease.md)
- [CLIENT6: after a `Retry-After` pause, new callbacks wait behind old ones](new-callback-waits-after-retry-after.md)
- [After an endpoint had hung, new callbacks waited behind those of the stall](new-callbacks-wait-after-stall.md)
- [CLIENT1: bulk redelivery made statements, exports and the feed answer 503](redeliveries-block-history.md)
- [RESULT8: a redelivered callback outlived its job](redelivery-outlives-its-job.md)
- [LOSS1: one redelivery and a restart lost a whole shard](redelivery-then-restart-loses-shard.md)
- [Beside 16,384 rejected callbacks, another one's retry waited for 5 minutes](rejected-callbacks-delay-other-retries.md)
- [CLIENT16: one rejected callback makes both agents deliver the later ones](rejected-callback-doubles-others.md)
- [Retention deleted imported jobs whose callbacks were undelivered](removal-deletes-job-with-undelivered-callback.md)
- [A restart of a bank's agents ended a `Retry-After` pause](restart-forgets-retry-after.md)
- [After a restore, the callbacks of new jobs were discarded](restore-discards-callbacks.md)
- [A retry got 422 after a contributor was removed](retry-after-bank-removal.md)
- [A bank's other agent ignored a 410 or `Retry-After` pause](sibling-ignores-callback-pause.md)
- [CLIENT15: SIGTERM of one of two agents repeated the last 5 s of callbacks](sigterm-repeats-callbacks.md)
- [CLIENT4: one bank's undelivered callback kept the disk space of all later jobs](undelivered-callback-keeps-disk-space.md)
- [Variable latency slows a callback backlog](variable-latency-throttles-backlog.md)

## Query budgets and the audit log

- [KS3 and KO5: a job's attempts cost units beyond the budget](attempts-exceed-budget.md)
- [LEAK12: after the audit files are removed, the rest of the day has no audit lines](audit-lines-lost-after-removal.md)
- [After a backward clock step, retention deletes the open audit file](audit-retention-deletes-open-file.md)
- [LEAK26: an audit search misses checks under another punctuation](audit-search-misses-punctuation.md)
- [The baseline had unkeyed hashes of borrowers (BUDGET5)](baseline-has-unkeyed-hashes.md)
- [A rebuild of the budget store restored or lost budget, and blocked the agent](budget-rebuild-miscounts.md)
- [LEAK20: replacing a damaged budget store restores every budget](budget-store-deletion-restores-budgets.md)
- [A changed budget key voided a fence](changed-budget-key-voids-fence.md)
- [A change of literals restores the budgets of 28eb9ef9 at a new agent](former-budget-lost-after-template-change.md)
- [One down agent failed all checks after an added shard and a recovery](added-shard-hides-fence.md)
- [A restore from before an added agent voided the fences against it](restore-drops-fence-of-added-agent.md)
- [An idempotency conflict costs a unit of query budget](conflict-costs-query-budget.md)
- [A request that got 422 was charged later](conflict-is-charged-later.md)
- [BUDGET12: a refused check keeps its unit beside a conflicting request](conflicting-request-keeps-unit.md)
- [A restart into a higher uptime restores every query budget](container-uptime-restores-budgets.md)
- [A damaged row put its ID and amounts into the log (BUDGET1)](damaged-row-is-logged.md)
- [BUDGET8: a slower bank has no audit line for a refused request](deferred-request-has-no-audit-line.md)
- [BUDGET10: after the head is deleted, a full disk exhausts every budget](deleted-head-exhausts-budgets.md)
- [BUDGET7: the audit export omits whole segments, and exits with 0](export-omits-segments.md)
- [An agent that refused every contribution was ready](failed-budget-store-looks-healthy.md)
- [LEAK11: changing the ID format restores query budgets](format-change-resets-budgets.md)
- [A persistent error of the index added a segment at each retry](index-error-adds-segments.md)
- [Moderate load doubled a slow bank's disk delay](large-journal-frame-needs-second-sync.md)
- [BUDGET4: late retries of refused checks double the burst](late-retries-double-the-burst.md)
- [KH5 and KD20: an agent that may lack charges refuses unused budgets](lost-charges-refuse-unused-budgets.md)
- [KL7: the export names no gap after the loss or restore of `data/`](lost-directory-hides-audit-gap.md)
- [CLIENT18: with several agents, one job can cost two units of budget](one-job-costs-two-units.md)
- [LEAK18: one unit of budget could buy two verdicts](one-unit-buys-two-verdicts.md)
- [A rebuild while the wall clock is ahead restores budgets](rebuild-during-clock-step-restores-budgets.md)
- [BUDGET3: a rebuilt index or deleted journal files restore queries](rebuilt-journal-restores-queries.md)
- [A refund request links one borrower's jobs](refund-request-links-jobs.md)
- [LEAK18: a refunded job can yield a verdict (open)](refunded-job-yields-verdict.md)
- [BUDGET6: the time of a free refusal shows a customer with many loans](refusal-time-shows-loans.md)
- [Declaring a format lost the budget of an ID with required zeros](required-zeros-lose-budget.md)
- [A recovery from a backup that precedes a bank's second agent restores queries](restore-forgets-added-agent.md)
- [A restore refunded the budget of jobs that had given verdicts](restore-refunds-used-units.md)
- [A retirement makes an intact journal report a gap](retirement-reports-false-audit-gap.md)
- [A retry holds a budget unit at a contributor that still runs b509b2b](retry-costs-budget-at-released-contributor.md)
- [A change of templates restored or doubled budgets (BUDGET2)](template-change-restores-budgets.md)
- [BUDGET9: one unreadable block of the index keeps the bank missing](unreadable-index-keeps-bank-missing.md)
- [BUDGET11: a process that has never run cuts the budget, or stops all checks](unstarted-process-cuts-budget.md)
- [S26: a check that fails as `input_out_of_range` costs a unit of budget](unusable-row-costs-one-unit.md)
- [Failed checks of an unusable row cost up to the whole budget](unusable-row-exhausts-budget.md)
- [The upgrade restored the query budget of a padded ID](upgrade-restores-padded-id-budget.md)
- [An added agent that waits for a stopped sibling fences a restarted agent](waiting-added-agent-fences-sibling.md)
- [BUDGET13: `Retry-After` of an exhausted budget is absent, or ten days too early](wrong-retry-after-of-budget.md)

## Recoveries and backups

- [After a recovery with `--not-rolled-back`, a bank waits for all its agents](lossless-recovery-keeps-bank-missing.md)
- [An abandoned forced recovery dropped jobs that had survived the outage](abandoned-force-drops-earlier-jobs.md)
- [An abandoned forced recovery dropped a healthy shard's jobs](abandoned-force-drops-later-jobs.md)
- [The return of a replica that was forced alone started a history](abandoned-force-starts-late-history.md)
- [A shard that started during a rollout put the unapproved version in force](added-shard-enforces-unapproved-policy.md)
- [KW17: a backup that an early release had abandoned counted as usable](backup-before-early-restore.md)
- [LOSS10: a damaged backup destroyed the restored shard](backup-of-damaged-store.md)
- [A backup called an undamaged store corrupt after a crash during a snapshot](backup-refuses-interrupted-snapshot.md)
- [LOSS11: a restore printed a later time than its contents](backup-time-too-late.md)
- [KL2 and KL3: jobs that no surviving disk has](copy-lacks-later-jobs.md)
- [LEDGER3: an ended epoch went on acknowledging jobs](ended-epoch-acknowledges-jobs.md)
- [An export or a statement that spanned a restore was truncated, and looked complete](export-spans-restore.md)
- [KS16: a false report of a lost entry removes fees](false-loss-report-gets-refunds.md)
- [LOSS19: root's force marker put the replicas into a crash loop](force-marker-unreadable.md)
- [LOSS18: a replica that waited for a lost log could not be forced](force-recovery-ignored-after-floor.md)
- [LOSS17: forcing three of five running replicas left the shard down](force-three-of-five-hangs.md)
- [LOSS29: the first use of a recovered shard invalidated every cursor](forced-new-shard-invalidates-cursors.md)
- [After a forced recovery, a running group's key was missing from the key set](forced-recovery-drops-group-key.md)
- [LOSS28: `recovery_id` changed only at a later election](forced-recovery-id-unchanged.md)
- [A disk of a former epoch did not rejoin after a founder's key had changed](former-disk-ignores-recovery.md)
- [A shard that was once restored refused every check during an upgrade](former-recovery-stops-mixed-shard.md)
- [LOSS5: a replica from before a restore erased the restored shard](former-replica-erases-restore.md)
- [An heir whose ledger time was ahead deleted a removed shard's jobs early](heir-ahead-deletes-imported-jobs.md)
- [LEDGER10: a recovery from intact logs lost every live job](intact-recovery-loses-live-jobs.md)
- [LEAK6: triples could be leased before a recovery was logged](lease-before-recovery-is-logged.md)
- [LEDGER16: a reported loss was never withdrawn](loss-report-never-withdrawn.md)
- [A replica without its identity file exited at every start](missing-identity-file-stops-replica.md)
- [A recovery during the upgrade expired a delivered success](mixed-recovery-expires-success.md)
- [A mixed shard elected no leader if it restarted soon after a restore](mixed-restart-after-restore.md)
- [The restore of a backup from before the upgrade gave one job ID two results](old-backup-reuses-job-ids.md)
- [After any earlier recovery, a rollout skipped a bank that was down](old-recovery-skips-policy-approval.md)
- [A new leader turned off the version that a recovery had turned on](parameters-lower-recovered-version.md)
- [LOSS4: a short pause during a forced recovery lost jobs](pause-during-forced-recovery.md)
- [A pending force command started a second history](pending-force-starts-second-history.md)
- [A policy version came into force before a running agent had it](policy-in-force-before-second-agent.md)
- [An overwritten file on the leader put a policy version in force](policy-in-force-without-approval.md)
- [A shard that was once restored gave an ordinary rollout no grace period](recovered-shard-skips-grace-period.md)
- [A recovery from rolled-back disks gave one job a success and an expiry](recovery-of-rollback-expires-success.md)
- [A restore from backups of b509b2b lost a forwarding rule, and one key had two jobs](released-backup-loses-forwarding-rule.md)
- [RESULT18: a cursor of 1cbca2c skipped jobs after a restore](released-cursor-skips-after-restore.md)
- [LEDGER5: a repeated restore started a used epoch again](repeated-restore-restarts-epoch.md)
- [A request that outlasted a recovery gave its job ID a second result](request-outlasts-recovery.md)
- [LEDGER4: a restarted survivor of a rollback overwrote the only copy](restarted-survivor-overwritten.md)
- [RESULT2: a restore gave a group a new public key](restore-changes-group-key.md)
- [RESULT10: a restore expired and refunded a delivered success](restore-expires-success.md)
- [A restored job hides the later job of its key in an added shard](restore-hides-forwarded-job.md)
- [DEPLOY11: `inspect` and `restore` succeeded on the wrong directory](restore-into-wrong-directory.md)
- [RESULT11: after a restore that lost a forwarding rule, one key had two jobs](restore-loses-forwarding-rule.md)
- [After a restore, a replaced policy version decided checks](restore-lowers-policy-version.md)
- [After a restore, a check approved a debtor without asking a member bank](restore-omits-member-bank.md)
- [`restore` refused a new volume, and ran under a running replica](restore-refuses-new-volume.md)
- [LOSS26: a restore lowered the groups' coordinator terms](restore-replays-coordinator-terms.md)
- [LOSS24: after a restore, every check gets 422 while one bank is down](restore-revives-deleted-policy.md)
- [A restore put a policy version in force that no bank had approved](restore-skips-policy-approval.md)
- [LEDGER8: a restored heir lost the removed shard without notice](restored-heir-loses-removed-shard.md)
- [LEDGER9: the recovery of a retired shard discarded its complete import](retired-shard-recovery-discards-import.md)
- [A removed bank could not return with its backup](returning-bank-backup-refused.md)
- [A recovery announced a rollback from too late a time](rollback-announced-too-late.md)
- [LEDGER11: after a rollback, one job had a signed success and an expiry](rollback-gives-success-and-expiry.md)
- [LEDGER12: a backup from a rollback's lost timeline counted as usable](rolled-back-backup-not-abandoned.md)
- [The backup that a rotation asks for could not restore the agent](root-secret-backup-unusable.md)
- [A replica never recovered at round trips above 100 ms (RESULT31)](round-trip-above-skew-bound-blocks-recovery.md)
- [A second recovery from one copy needed no witnesses](second-recovery-drops-witnesses.md)
- [A second forced recovery hid the loss of the first](second-recovery-hides-loss.md)
- [DEPLOY15: restored founders refused a second recovery from the same copy](second-recovery-refuses-same-copy.md)
- [Restoring a newer backup after an older one gives a key two jobs](second-restore-duplicates-keys.md)
- [LOSS27: after a restore, a running spare ignored its epochs](spare-ignores-epochs-after-restore.md)

## PostgreSQL

- [A reload that attached a partition hid debt](attached-partition-hides-debt.md)
- [Two UNION branches of one table share a mean (SOURCE11)](branches-of-one-table-share-a-mean.md)
- [A cancel request crashed PgBouncer](cancel-crashes-pooler.md)
- [Behind PgBouncer, a `citext` column was compared as `text`](citext-behind-pooler.md)
- [Behind a WITH query, a column's name gives a borrower another's debt](column-name-in-with-query.md)
- [A comment after a query's semicolon was a syntax error](comment-after-semicolon.md)
- [Connections outlived a move of the database's address](connection-outlives-endpoint.md)
- [A correct UNION book was refused for rows that its branch omits](correct-union-book-refused.md)
- [A view with a deep plan was refused](deep-plan-refuses-book.md)
- [A table that was emptied after the probes approved debtors](delete-after-probes.md)
- [`DISTINCT` counted two equal loans as one](distinct-merges-equal-loans.md)
- [Dropping an unrelated table caused an outage](dropped-table-causes-outage.md)
- [A table that only excludes loans needed a probe](exclusion-union-needs-probe.md)
- [A host that could not run the query was never bypassed](failing-host-not-bypassed.md)
- [The agent returned to a restarted former primary](former-primary-preferred.md)
- [Each write to a former table counted as a damaged index](former-table-forces-snapshots.md)
- [A function in the argument of a built-in one was accepted](function-argument-passes-inspection.md)
- [A function in a condition passed the query inspection](function-in-condition-passes-inspection.md)
- [The health check of a correct PostgreSQL source timed out](health-check-exceeds-documented-limit.md)
- [`$1::text` lost leading zeros after `$1::bigint`](inferred-integer-drops-zeros.md)
- [A followed book compared `citext` case-sensitively](inlined-view-loses-operator.md)
- [A joined UNION hid a wrong unit (SOURCE11)](joined-union-hides-unit.md)
- [An unprobed `UNION` branch below a join was accepted](joined-union-needs-no-probe.md)
- [Only the first value of `lag_query` counted](lag-query-reads-first-row.md)
- [A query with `LIMIT 1` or `max()` approved debtors](limit-or-max-drops-loans.md)
- [With a `UNION`, a lock on any partition caused an outage](locked-partition-causes-outage.md)
- [The limit on lookups refused an honest desk while connections were idle](lookup-limit-refuses-busy-desk.md)
- [Each snapshot stopped the submissions on a slow disk](lookups-wait-for-manifest.md)
- [A search in the text of a number hid debt](number-text-search-hides-debt.md)
- [The aliases t1 and t2 hid a debt](numbered-alias-hides-debt.md)
- [A numeric column that was compared as text hid the debt of IDs with leading zeros](numeric-column-as-text-hides-debt.md)
- [A numeric type moved debt to another valid ID](numeric-type-hides-debt.md)
- [A pattern with optional zeros overloaded PostgreSQL](optional-zeros-overload-database.md)
- [A mistyped database URL made the password part of a host name](password-in-host-name.md)
- [One bad amount refused the whole book](postgresql-bad-amount-refuses-book.md)
- [A column with a table's qualified name broke the printed SQL](postgresql-column-named-like-table.md)
- [A damaged index hid a changed loan](postgresql-damaged-index.md)
- [A database from a template went unnoticed](postgresql-database-created-again.md)
- [A default argument read the clock](postgresql-default-argument-reads-clock.md)
- [A joint loan that the view divided passed its control row](postgresql-divided-joint-loan.md)
- [A new agent never used the promoted standby](postgresql-first-start-without-primary.md)
- [A quick switchover was recorded as two primaries](postgresql-switchover-within-health-check.md)
- [A followed book returned to an earlier export](postgresql-followed-book-earlier-export.md)
- [Each fractional posting discarded the book](postgresql-fraction-forces-reload.md)
- [A function's own midnight caused no reload](postgresql-function-time-zone.md)
- [A grouped join made reads fall behind](postgresql-grouped-join-reads.md)
- [A hung host kept a snapshot for ten minutes](postgresql-host-hangs-during-snapshot.md)
- [A lagging standby displaced a newer snapshot](postgresql-lagging-standby.md)
- [A row without a loan_id caused a snapshot](postgresql-null-loan-id-forces-reload.md)
- [A numeric ID that was cast to text moved debt](postgresql-numeric-id-cast-to-text.md)
- [Reads of a table with many partitions fall behind](postgresql-partitioned-reads.md)
- [Pruning stalled the bank's logical replication](postgresql-pruning-stalls-replication.md)
- [An indexed subquery made the snapshot quadratic](postgresql-quadratic-snapshot.md)
- [A second installation by a superuser broke every read](postgresql-reinstall-by-superuser.md)
- [A reload makes a PostgreSQL bank missing](postgresql-reload-makes-bank-missing.md)
- [psql misread the printed SQL in a LATIN1 database](postgresql-script-encoding.md)
- [A host's second address was never tried](postgresql-second-address.md)
- [A serializable default barred every standby](postgresql-serializable-standby.md)
- [Open sessions logged a replaced column](postgresql-trigger-reads-former-column.md)
- [A wrong unit in one branch hid debt](postgresql-unit-of-one-branch.md)
- [Changes that the PostgreSQL change log did not name](postgresql-unnamed-changes.md)
- [A virtual column's new expression went unnoticed](postgresql-virtual-column-expression.md)
- [A silent preferred standby took the bank out](prefer-standby-silent-outage.md)
- [A probe's second account caused an outage](probe-account-causes-outage.md)
- [A probe's ID appeared in `/readyz` and the log](probe-id-in-readyz.md)
- [Probes kept the former ID format](probes-keep-former-id-format.md)
- [A standby that was promoted for a drill replaced a current one](promoted-copy-replaces-standby.md)
- [A reachable bank that could not ask for a probe was missing](reachable-bank-cannot-request-probe.md)
- [PostgreSQL's notices were logged with IDs and amounts](server-notice-logged.md)
- [A `WITH` query that `UNION` branches share caused an outage](shared-with-query-causes-outage.md)
- [An agent that had missed a failover used the former primary](sibling-follows-earlier-timeline.md)
- [A slow source gave valid borrowers a signed failure](slow-source-fails-valid-jobs.md)
- [A small UNION branch of a large table missed the sample (SOURCE11)](small-branch-misses-sample.md)
- [A `SUM` in the query hid debt](sum-in-query.md)
- [A `SUM` over a `UNION ALL` needed a probe that cannot exist](summed-union-needs-impossible-probe.md)
- [A transactional `TRUNCATE; INSERT` approved debtors](truncate-reload-approves.md)
- [A `UNION` branch passed without a probe's debt](union-branch-without-debt.md)
- [A join with a UNION ALL view hid a debt](union-view-join-hides-debt.md)
- [Faults in rows that no probe reads counted as zero or a hundredth](unprobed-rows.md)
- [A function with the name of a built-in one caused an outage](unrelated-function-causes-outage.md)
- [A view in another schema caused an outage](unrelated-view-causes-outage.md)
- [A use of `$1` without a type became text, and missed co-borrowers](untyped-parameter-becomes-text.md)
- [A join with the ID of a `WITH` query hid debt](with-query-join-hides-debt.md)
- [A probe's account without debt caused an outage](zero-balance-account-causes-outage.md)

## Books and borrower IDs

- [A database client's row count misses the loss of a joint holder's row](client-count-misses-joint-holder.md)
- [A padded or suffixed ID was another borrower's](padded-or-suffixed-id-is-another-borrower.md)
- [The repeat of a `book switch` that was killed after its renames failed](completed-switch-cannot-be-repeated.md)
- [An agent without a source ignored its sibling's book (SOURCE8)](agent-without-source-ignores-switch.md)
- [A hyphen that only an alternation makes optional can split a borrower](alternation-splits-borrower.md)
- [An ambiguous ID showed a customer after the budget was exhausted](ambiguous-id-shows-customer.md)
- [A borrower's amount appeared in `/readyz` and the log](amount-in-readyz.md)
- [An `as_of` column let a replaced book's loans return (SOURCE9)](as-of-column-hides-replaced-rows.md)
- [An address that balances two copies refused most checks](balanced-copies-refused.md)
- [An agent kept an unlinked book behind a bind mount](bind-mounted-book-stale.md)
- [`book check` passed books that failed (SOURCE27)](book-check-passes-failing-books.md)
- [`book check --config` silently omitted the comparison](check-skips-missing-baseline.md)
- [A column with a name outside ASCII counted as another (SOURCE10)](column-name-counts-as-unnamed.md)
- [A column's name gave a borrower another's debt](column-name-gives-other-borrowers-debt.md)
- [A successor of 90 to 99 rows was not compared by its sums](comparison-skipped-below-100-rows.md)
- [The confirmation of a staged book put the refused one in force](confirmation-accepts-other-book.md)
- [Cut, unfinished and shrinking CSV books approved debtors](csv-losses-approve.md)
- [Equal spellings missed debt, and distinct IDs shared it](equivalent-spellings-miss-debt.md)
- [Floats were rounded to six digits, or failed their borrower](float-amounts.md)
- [A check during a change of the ID format missed debt in a CSV book](format-change-misses-csv-debt.md)
- [A list or a masked ID became another borrower's ID](format-joins-id-list.md)
- [An agent that lacked a used shard failed other banks' checks](growth-with-restarting-agent.md)
- [A half-overwritten book took the new `as_of` (SOURCE22)](half-overwritten-book-takes-new-as-of.md)
- [An undeclared list of account holders hid a joint debtor](holder-list-hides-co-borrower.md)
- [A list of IDs was taken for a merge of loans](id-list-taken-for-merge.md)
- [Without a format, other spellings and junk IDs have no debt](ids-without-format.md)
- [An interval counted as a value computed from the ID](interval-counts-as-borrower-id.md)
- [A last group of zeros was read as a fraction](last-digit-group-read-as-fraction.md)
- [A book in dollars with long decimals was read as cents](long-decimals-not-counted.md)
- [A truncated book that ended in `Killed` was accepted](one-word-error-ends-book.md)
- [An optional field made one borrower of two](optional-field-merges-borrowers.md)
- [Ordinary forms of a book failed their borrower](ordinary-amounts-refused.md)
- [A half-overwritten book was accepted by the former book's controls](overwrite-matches-former-row-count.md)
- [An optional zero before punctuation split a borrower](padded-field-splits-borrower.md)
- [A table that pads its IDs with optional zeros hid debt](padded-rows-miss-debt.md)
- [`cp -p` over a book took all of a bank's agents out](preserved-times-block-agents.md)
- [A new copy of a replaced book displaced the newer one](recopied-book-supersedes-newer.md)
- [A second agent answered from the former book while the first refused a newer one](refused-book-leaves-sibling-in-use.md)
- [A required zero was removed after an optional slash](required-zero-merges-borrowers.md)
- [LEAK13: the response time of retries shows another bank's customers](response-time-reveals-customers.md)
- [Reversed signs hid debt](reversed-signs-in-csv.md)
- [One round ID failed the checks of 500 million others (SOURCE14, KW16)](round-id-fails-nearby-ids.md)
- [An exact row hid a rounded one](rounded-id-found-first.md)
- [A borrower's row was read as the row count](row-read-as-row-count.md)
- [Spaces, and separators that are optional only together, split a borrower](separator-sets-split-borrower.md)
- [A short form of an ID was padded into another borrower's (SOURCE1)](short-id-is-zero-padded.md)
- [The documented ID formats approved short and padded IDs](short-id-passes-luhn.md)
- [`source = "none"` ignored a configured book](source-none-ignores-path.md)
- [An agent answered from a staged book that had been corrected](staged-book-outlives-correction.md)
- [A stopped logical replica or materialized view approved new debtors](stale-copy-approves.md)
- [Two stray quotes hid a debtor's row](stray-quotes-hide-row.md)
- [`book switch` installed a book that the agent refused](switch-accepts-unreadable-confirmation.md)
- [`book switch` replaced a book with an older one](switch-installs-older-book.md)
- [A power failure brought back the former book](switch-lost-in-power-failure.md)
- [`book switch` renamed a file that nobody had validated](switch-renames-unchecked-file.md)
- [Renewing the watch of a CSV book lost events](renewed-watch-loses-events.md)
- [`book switch` waited for a file that the agent could not open](switch-waits-for-unreadable-book.md)
- [An unfinished book behind a new symbolic link counted as finished](symlink-event-finishes-book.md)
- [A join of two text columns was refused](text-id-join-refused.md)
- [Totals missed the loss of rows without amounts](totals-miss-truncated-rows.md)
- [A totals row became a borrower's debt](totals-row-read-as-borrower.md)
- [`touch` had no effect behind a symbolic link](touch-ignored-behind-symlink.md)
- [A bank's second agent approved debtors from a replaced book](two-agents-different-books.md)
- [Two revisions of the schemes read one ID as two borrowers (SOURCE13)](two-revisions-read-two-borrowers.md)
- [A new book that could not be opened was not reported (SOURCE7)](unopened-book-is-not-reported.md)
- [LEAK19: an unusable row shows a customer at no cost](unusable-row-shows-customer.md)
- [A restart of `up` dropped a bank's absent book](up-restart-drops-missing-book.md)
- [The upgrade forgot the newest book (DEPLOY2)](upgrade-forgets-newest-book.md)
- [A book that arrived during an upgrade was not compared by its sums](upgrade-skips-book-comparison.md)
- [A zeroed sector in a UTF-16 book was not detected](utf16-zero-sector.md)

## Keys, secrets and certificates

- [A dishonest authority can substitute the workers' keys (KS5, open)](authority-substitutes-worker-keys.md)
- [A damaged `cluster.json` put the leading digits of a token into an error](damaged-manifest-quotes-token-digits.md)
- [DEPLOY7 and KO7: a revoked token kept working at a ready agent](failed-reload-keeps-revoked-token.md)
- [KS7: a stored request opens to a root secret that is stolen later](stored-request-outlasts-its-job.md)
- [KW18: the fee and the time of a decision are not signed](unsigned-fee-and-time.md)
- [LEAK27: a bank's first root secret stays useful to its thief](first-root-secret-stays-useful.md)
- [Nothing checked the former lines of a root secret](former-root-secret-line-unchecked.md)
- [A key change with one member down made three workers unready](healthy-workers-unready-after-key-change.md)
- [CLIENT12: `install` overwrites a good certificate with an unusable one](install-accepts-unusable-certificate.md)
- [Removals and rotations by an earlier release had no protection](key-changes-before-upgrade.md)
- [A key share was never repaired over a slow link](key-repair-livelock.md)
- [An agent's key set omitted a new group](key-set-omits-new-group.md)
- [A flipped bit in the version of a key file stopped the worker](key-share-version-bit-stops-worker.md)
- [LOSS14: a missing journal file lost later jobs](missing-journal-loses-reused-keys.md)
- [LEAK7: a new group registered another group's key](new-group-registers-former-key.md)
- [RESULT23: after the loss of a root secret, listings answered 500 and a callback changed](new-root-secret-breaks-history.md)
- [A key file without line breaks was written to the log](private-key-in-log.md)
- [DEPLOY6: after `resync`, a retired key was accepted again](resync-readmits-retired-key.md)
- [A slow read of a process's own files stopped its main thread](file-reload-blocks-main-thread.md)
- [A running agent reloaded a retired root secret](retired-root-secret-reloaded.md)
- [`rotate` made a group-readable file unreadable](rotate-drops-group-access.md)
- [A root-secret rotation during an upgrade made every check expire](rotated-secret-stops-earlier-agent.md)
- [A rotation switched to a secret that a replaced machine held](rotation-reuses-exposed-secret.md)
- [A bank's other agent rotated to a secret that a replaced agent held](second-agent-keeps-exposed-secret.md)
- [An `install` closed every connection that was older than a renewal](second-renewal-closes-connections.md)
- [An old request readmitted the key of a replaced process](stale-rotation-request-readmits-replaced-key.md)
- [DEPLOY3, DEPLOY5 and DEPLOY15: the CA's key did not follow the rotation's phase](switch-overwrites-ca-key.md)
- [LEAK10: `rotate api-token` gives several banks the same token](token-shared-between-banks.md)
- [Errors in `node.toml` quoted values](toml-error-quotes-secret.md)
- [CLIENT10: a bank with two agents cannot replace a lost root secret](two-agents-cannot-change-secret.md)
- [The upgrade's last step added no `key-history.json`](upgrade-step-adds-no-key-history.md)

## Clients and commands

- [`bulwark batch` paid again for incomplete rows while a bank's book was refused](batch-repeats-incomplete-rows.md)
- [TOOL4: `bulwark batch` aborted if its output pipe was closed](batch-aborts-on-closed-pipe.md)
- [TOOL1: `bulwark batch` approved a loan on 480 cents for `480,000`](batch-approves-shifted-cells.md)
- [At the connection limit, a check waited for seconds without an answer](new-connections-starve-at-limit.md)
- [The commands ignored options, and the API omitted a `field`](commands-ignore-options.md)
- [TOOL2: `bulwark batch` dropped rows after a stray quote, and results after a blank line](batch-drops-rows-and-results.md)
- [TOOL3: `bulwark batch` gave up on rows during a short outage](batch-gives-up-on-rows.md)
- [`check-upgrade` misjudged the processes of 28eb9ef9](check-upgrade-misjudges-cluster-with-record.md)
- [CLIENT8: clients stayed with a paused or unavailable agent](clients-wait-at-paused-agent.md)
- [An export of a period that had ended omitted jobs of that period](closed-period-omits-charged-jobs.md)
- [CLIENT9: the commands never tried the second agent after a 503](commands-ignore-second-agent-after-503.md)
- [Under the systemd unit, `install` accepted a forked bundle](commands-miss-overridden-data-directory.md)
- [CLIENT11: of two concurrent `authority` commands, one change is lost](concurrent-authority-commands.md)
- [CLIENT20: the dashboard showed wrong states and figures](dashboard-wrong-figures.md)
- [A second agent kept a book whose header was corrected](digest-ignores-header.md)
- [The output of the documented export query was refused](documented-export-refused.md)
- [RESULT17: a failed export looked complete over HTTP/1.0](export-truncated-over-http-1-0.md)
- [`decided_before=9999-12-31T23:59:59Z` got 400](extreme-period-bounds-refused.md)
- [A borrower ID was quoted as a column's name](header-cell-in-readyz.md)
- [CLIENT19: `install` stops at a removed bank's directory](install-stops-at-removed-bank.md)
- [RESULT16: a non-ASCII idempotency key got two jobs, or none in a lookup](non-ascii-idempotency-key.md)
- [RESULT21: period bounds with microseconds were rounded down](period-bounds-rounded-down.md)
- [Python verified a job whose policy was `false`](python-accepts-false-policy.md)
- [`submit_check` raised `ApiError` for a job that it had saved](python-api-error-after-saved-attempt.md)
- [CLIENT7: a slow 424 blocked `submit_check` and was never reported](python-hides-slow-refusal.md)
- [With 100 calls at a paused agent, the Python client did not ask the next one](python-pool-blocks-failover.md)
- [The Python client's HTTP timeout was below a long check's](python-timeout-below-check-timeout.md)
- [A retry with a quoted idempotency key got another key's job](quoted-key-changes-job.md)
- [CLIENT5: four stalled export readers blocked all statements and exports](stalled-exports-hold-permits.md)
- [`bulwark submit` checked the last of two borrowers](submit-drops-repeated-member.md)
- [`bulwark verify` failed a true export that had an unreadable job](unreadable-job-fails-export.md)
- [TOOL6: `bulwark verify` accepted a repeated member, and the verifiers raised undocumented errors](verifiers-accept-or-raise.md)
- [RESULT22: the verifiers accepted additions that they did not name](verify-accepts-added-verdict-members.md)
- [CLIENT14: `bulwark verify` failed an empty export, and aborted under a closed pipe](verify-fails-true-exports.md)
- [`bulwark verify` read a whole export into memory](verify-reads-whole-export.md)

## Policies, membership and shards

- [An unused no-book statement took a lender out of the checks](unused-statement-hides-lender.md)
- [A 129th bank made every consortium-wide check fail](129th-bank-refuses-checks.md)
- [An added agent turned its bank's outage into a refusal of every check](added-agent-turns-outage-into-refusal.md)
- [A process was ready without the policy version in force](added-shard-skips-policy-check.md)
- [A bank that is added during the upgrade expires jobs](bank-addition-during-upgrade.md)
- [Removing a bank failed or expired the other banks' checks](bank-removal-signs-input-invalid.md)
- [Retention kept the last jobs of a bank that an earlier release had removed](bank-removed-before-upgrade-keeps-jobs.md)
- [HANG25: a cold shard of low capacity admits more than it finishes](cold-shard-admits-too-much.md)
- [A drained group got new jobs while the other groups were down](drained-group-gets-new-jobs.md)
- [LEDGER15: a heir stalled if only its leader had installed an early removal](early-removal-stalls-heir.md)
- [LOSS25: empty replicas waited for a retired policy](empty-replica-awaits-retired-policy.md)
- [`activate-policy --status` refused the first version of a policy for ever](first-policy-version-cannot-be-activated.md)
- [LEDGER17: a forced removal lost the shard's group keys](forced-removal-loses-group-keys.md)
- [A heir refused all checks after it had imported a shard whose time led](heir-refuses-checks-after-import-with-lead.md)
- [DEPLOY9: an interrupted authority command could be neither repeated nor installed](interrupted-authority-command.md)
- [Adding several banks refused every check](joining-banks-refuse-all-checks.md)
- [A recovery that lost the move of a retained job also lost the job's index rows](lost-move-removes-index.md)
- [A restored leader with an old topology did not read its forwarding rule back](outdated-leader-loses-forwarding-rule.md)
- [A replaced process's unused rotation request readmitted it](pending-request-of-replaced-process.md)
- [Agents were ready while all their checks failed](ready-agent-without-peer-revision.md)
- [Healthy banks were missing for a second after a rebalance](rebalance-makes-healthy-banks-missing.md)
- [A shard's removal dropped a pending redelivery (KO4)](removal-drops-redelivery.md)
- [A shard's removal left needless lookups, and drops its counters (KO8, partly open)](removal-leaves-lookups-and-drops-counters.md)
- [A shard's removal brought back jobs that its recovery had lost](removal-revives-lost-jobs.md)
- [CLIENT2: removing a bank stopped the reclamation of disk space](removed-bank-stops-retention.md)
- [DEPLOY4: a repeated `adopt` routed keys to a removed shard](repeated-adoption-undoes-retirement.md)
- [An agent with a new root secret failed valid checks](replaced-agent-fails-valid-checks.md)
- [LOSS8: a replaced replica counted beside its replacement](replaced-replica-still-counts.md)
- [DEPLOY8: after `resync`, the shards asked a removed bank again](resync-asks-removed-bank.md)
- [A returning bank lost the record of its lost secret and of its agents](returning-bank-loses-history.md)
- [A new bank inherited a removed bank's account](reused-bank-number.md)
- [A bank's removal during an upgrade stopped processes of the earlier release](revision-stops-earlier-release.md)
- [A rolled-back authority readmitted a replaced process](rolled-back-authority-readmits-replaced-process.md)
- [Two runbooks failed around an upgrade](runbooks-fail-around-upgrade.md)
- [DEPLOY1: a repeated upgrade omitted a bank that had joined between](second-adoption-omits-lender.md)
- [An idle shard refused a small burst with short timeouts](short-timeouts-refused-on-idle-shard.md)
- [One outdated agent failed every bank's checks](stale-agent-refuses-new-group-and-shard.md)
- [`activate --status` accepted a bank whose agent was down](status-accepts-stopped-agent.md)
- [`--status` accepted a shard or a bank without a policy in force](status-ignores-policies-of-joining-processes.md)
- [Removing a stopped bank refused other banks' checks](stopped-bank-removal-refuses-checks.md)
- [During a rollout, a submitter could choose whether a bank counted](submitter-omits-joining-bank.md)
- [A slot move of a rolled-back authority cannot be abandoned (KL9, partly open)](taken-slot-move-cannot-be-abandoned.md)
- [A replica without ledger time stopped its shard](unconfirmed-gap-stops-shard.md)
- [The upgrade's preparations broke the running agent of b509b2b](upgrade-steps-break-running-agent.md)
- [CLIENT13: with `clock_skew_bound_ms = 0`, no replica can restart](zero-skew-bound-stops-shard.md)

## Workers and privacy

- [Adding a bank failed valid checks](bank-addition-signs-input-invalid.md)
- [With slow commits, a blocked lease never moved to the other candidate](blocked-lease-never-lapses.md)
- [A coordinator that could open no connection stopped its group](coordinator-cannot-reconnect.md)
- [A coordinator with a slow link to the ledger kept its term](coordinator-with-slow-ledger-link.md)
- [A coordinator that could not form a committee stopped its group](coordinator-without-committee.md)
- [A coordinator that could not fetch inputs kept its role](coordinator-without-inputs-keeps-role.md)
- [LOSS23: a replica without a leader kept inputs and slowed checks](cut-off-replica-keeps-inputs.md)
- [A member that ran twice stopped its group](duplicate-member-stops-group.md)
- [`ledger init` refused a directory whose replica had started too early](early-start-blocks-init.md)
- [Three running replicas serve nothing if one was excluded (HANG10, partly open)](excluded-replica-blocks-majority.md)
- [LOSS22: a disk that inputs had filled stayed full](expired-inputs-keep-disk-full.md)
- [LEAK21: a coordinator does not compare fetched inputs with the lease's digest](fetched-inputs-unverified.md)
- [One flapping worker stopped its group for good](flapping-member-stops-group.md)
- [STALL9: two members that were once slow kept a third, slow one seated](former-slow-members-block-eviction.md)
- [A valid job uses up its leases, and expires (partly open)](job-uses-up-its-leases.md)
- [HANG29: on a lossy network, a lossier member keeps its seat](lossy-member-keeps-seat.md)
- [Jobs whose inputs were lost filled their group's lease slots](lost-inputs-fill-lease-slots.md)
- [A coordinator that had marked itself slow started thousands of epochs](marked-coordinator-restarts-epochs.md)
- [A member that could not connect to guests stopped generation](member-without-guest-links-stops-generation.md)
- [LEAK22: members sign `input_invalid` without a finding of their own](members-sign-unfounded-rejection.md)
- [An invalid job expired when another member lacked its blocks](missing-blocks-expire-invalid-job.md)
- [`cp -p` of an older file at one agent took all of a bank's agents out](older-copy-blocks-agents.md)
- [A one-way block between two members stopped generation](one-way-block-stalls-generation.md)
- [LOSS21: retention made a snapshot uninstallable](pruned-snapshot-blocks-catch-up.md)
- [Refusals while a group restarts its generation](refusals-while-generation-restarts.md)
- [LEAK24: nothing binds a repaired master seed](repaired-seed-unbound.md)
- [While no group ran, retention and the deletion of inputs stopped](retention-stops-without-workers.md)
- [The documented rolling restart emptied the stock](rolling-restart-empties-stock.md)
- [With slow commits, a dead group's leases never expired (HANG11)](slow-commits-keep-leases.md)
- [A slow link between the leader and one agent refused every bank's checks](slow-link-to-one-agent-refuses-all.md)
- [One agent's hung write of `jwks.json` refused every bank's checks](hung-key-set-stops-shard.md)
- [An agent stayed ready for 10 s while its book's loader hung](hung-book-load-leaves-agent-ready.md)
- [An agent that no replica could reach stayed ready for 18 s](unreachable-agent-stays-ready.md)
- [One congested link collapsed the production of a group](slow-link-collapses-generation.md)
- [STALL8: a slow spare kept a recovered member unseated](slow-spare-keeps-member-unseated.md)
- [HANG24: with every worker's link at 100 Mbit/s, admitted jobs expire](slow-worker-links-expire-jobs.md)
- [STALL12: after one small check, each pause discarded the pool](small-remainders-displace-pool.md)
- [An agent that had missed worker replacements failed other banks' checks](stale-contributor-signs-input-invalid.md)
- [LEAK23: any worker of a shard can stop another group's generation](uninvited-guest-stops-generation.md)
- [LEAK25: two plans of one lease can open different masked verdicts](verdict-mask-unproven.md)

## Admission and overload

- [The admitted checks of a burst can expire (open)](burst-expires-admitted-checks.md)
- [On a long round trip, an overload refuses a small bank's checks (open)](small-bank-refused-on-long-round-trip.md)
- [On a slow shard, refusals outlasted their backlog](refusals-outlast-their-backlog.md)
- [HANG26: a dead, paused or slow bank costs checks below the capacity](absent-bank-expires-jobs.md)
- [One bank's backlog cost small banks their checks with short timeouts (LOAD9, LOAD10)](backlog-refuses-short-timeouts.md)
- [One bank's batch with long timeouts makes other banks' checks get 429, or expire](batch-refuses-other-banks-checks.md)
- [The leader's byte limit was below an agent's pending checks](caller-byte-limit-below-pending-checks.md)
- [HANG28: a sudden loss of capacity expires admitted jobs](capacity-loss-expires-jobs.md)
- [A cold shard with slow disks refused nearly every check (LOAD1, LOAD5)](cold-shard-with-slow-disks.md)
- [`bulwark submit` reported a refusal of a check that was saved and charged](command-reports-refusal-of-saved-check.md)
- [One delayed response shortened the next deadlines (RESULT20)](delayed-response-shortens-deadlines.md)
- [Draining a group refused checks until the last agent had the revision](drain-refuses-checks.md)
- [A bank that only one other bank reaches fails the remaining banks' checks](early-replacement-refuses-checks.md)
- [An expired `sslcrl` was accepted](expired-crl-accepted.md)
- [An invalid job expired when only one or two members could see its error](few-findings-expire-invalid-job.md)
- [A leader whose clocks had stopped issued successes after their deadlines](frozen-leader-extends-deadlines.md)
- [Full ledger links expire admitted checks](full-ledger-links-expire-checks.md)
- [With full ledger links, a bank within its fair share was refused](full-ledger-links-refuse-fair-share.md)
- [A lasting rise of the latency made the leader refuse nine checks in ten](higher-latency-collapses-window.md)
- [After the replicas' disks slow down, checks that cannot finish are admitted](slower-disks-expire-admitted-checks.md)
- [STALL11: jobs expired or were refused beside an idle group](jobs-stay-at-group-that-cannot-finish.md)
- [A bank within its share was refused during a cold start](light-bank-refused-in-cold-start.md)
- [CLIENT17: one long timeout extends every later job's retention](long-timeout-extends-retention.md)
- [STALL1: two policy sizes made the leader loop for ever](mixed-sizes-hang-the-leader.md)
- [A network that became slow caused refusals below the capacity](outdated-round-trip-refuses-jobs.md)
- [A short pause could discard the whole sequencer](pause-discards-sequencer.md)
- [A refused check blocked its client while one agent was paused](refusal-waits-for-paused-agent.md)
- [Checks that ended with 424 kept an idle shard overloaded](refused-checks-keep-shard-overloaded.md)
- [A repeat inherited the refusal that the first request's deadline had caused](repeat-inherits-timeout.md)
- [The checks that had waited for a silent bank delayed each other](resumed-batches-delay-each-other.md)
- [A burst during another bank's outage shut all other banks out (LOAD2)](resumed-burst-bypasses-fair-queue.md)
- [A review drained its only permitted group (LOAD8)](review-drains-its-only-group.md)
- [A slow agent caused refusals, and verdicts that lacked a running bank](running-banks-named-missing.md)
- [Checks failed for 2 s when a busy or just paused agent stopped](saturated-agent-stops.md)
- [A saturated leader answered 424 and named healthy banks](saturated-leader-blames-banks.md)
- [A burst with long timeouts was refused after a second (LOAD6)](short-forecast-refuses-long-timeouts.md)
- [A burst from many banks was admitted at many times the window](simultaneous-burst.md)
- [A slow disk at both agents of a bank made an idle shard refuse checks](slow-bank-disk-causes-refusals.md)
- [One bank's slow disk made an idle shard refuse other banks' checks](slow-disk-refuses-other-banks.md)
- [A stale refusal could panic the leader](stale-refusal-panics-leader.md)
- [An overloaded shard refused a bank within its share after a gap of 400 ms](stall-refuses-small-bank.md)
- [HANG27: on a starved agent or host, admitted jobs miss their deadlines](starved-host-misses-deadlines.md)
- [A suspended agent shortened deadlines](suspended-agent-shortens-deadlines.md)
- [Two slow clocks kept jobs live after their deadlines (RESULT19)](two-slow-clocks-extend-deadlines.md)
- [Jobs in flight expire when the leader becomes unreachable](unreachable-leader-expires-jobs.md)
- [A row that waited while 16,384 jobs ended was collected again](waiting-row-is-collected-again.md)

## The ledger and its clocks

- [The leader encoded its whole snapshot for each page of an archive](archive-page-encodes-snapshot.md)
- [A step of one replica's clocks stopped ledger time (RESULT1)](clock-step-freezes-ledger-time.md)
- [Corrected clocks left a shard frozen](corrected-clocks-freeze-shard.md)
- [KL8: after a power loss, damage to the last frame loses it without notice](damaged-last-frame-is-undetected.md)
- [A job that had read as 404 was returned again](deleted-job-reappears.md)
- [A deposed leader returned a deleted job](deposed-leader-returns-deleted-job.md)
- [KS17: eight clients could fill a follower's relay link](eight-clients-fill-relay-link.md)
- [Two candidates blocked each other after an exclusion](election-duel-after-exclusion.md)
- [A request to an excluded replica kept the leader from purging its log](excluded-replica-delays-purge.md)
- [A leader excluded the follower that its commits needed](exclusion-counts-stalled-followers.md)
- [A process that learned of a recovery exited before it had stored the record](exit-before-record-is-stored.md)
- [One follower's fast clock moved ledger time](fast-follower-moves-ledger-time.md)
- [With two replicas down, a leader's fast clock moved ledger time](fast-leader-moves-ledger-time.md)
- [LOSS6: a former replica rejoined with other jobs than its peers](former-replica-keeps-lost-jobs.md)
- [A snapshot with a future `as_of` superseded its correction](future-snapshot-supersedes-correction.md)
- [A saved check ends incomplete if its group restarts while a bank is down](group-restart-during-bank-outage.md)
- [After all connections had been dropped, a starved agent machine did not recover](handshake-storm-sustains-itself.md)
- [A replica with a hung disk blocked the restarts of others](hung-disk-is-never-excluded.md)
- [An idle shard took its idle time for a job's delay](idle-time-counts-as-delay.md)
- [An interrupted catch-up forgot a key](interrupted-catch-up-forgets-a-key.md)
- [A live job that a recovery keeps expires if it had its budget's last unit](kept-job-is-charged-as-new-query.md)
- [Every check expires after the stop of a shard whose clocks have stepped back (open)](lagging-ledger-time-expires-checks.md)
- [Hung disk reads at the leader stopped the shard (HANG9)](leader-with-stalled-reads.md)
- [A leader that could commit nothing kept leading](leader-without-commits-keeps-leading.md)
- [LEAK16: `ledger init` leaves a replica's data readable by every local user](ledger-init-data-world-readable.md)
- [A recovery that lost nothing cut a bank's budgets to a fixed share](lossless-recovery-cuts-budgets.md)
- [LOSS15: a flipped bit in a manifest aborted every start](manifest-bit-aborts-process.md)
- [LOSS2: a flipped bit in a manifest hid finished jobs](manifest-bit-flip-loses-jobs.md)
- [A new leader overfilled its window, and refused a small bank (partly open)](new-leader-overfills-its-window.md)
- [RESULT9: after retention, one job ID got a second signed result](one-job-id-two-results.md)
- [No metric counted the 503s of an agent that had started during an outage](outage-503-is-not-counted.md)
- [Pauses on a saturated host put ledger time ahead](pauses-advance-ledger-time.md)
- [A power loss dropped the terminal store](power-loss-drops-terminal-store.md)
- [LOSS7: a rebuilt replica declared itself corrupt](pruned-gap-destroys-survivor.md)
- [LOSS3: one replica on another shard's directory overwrote all five](replica-accepts-foreign-data.md)
- [Deadlines were too long after the restart of a shard whose time is ahead](restart-with-lead-lengthens-deadlines.md)
- [An agent stopped answering for one shard](seen-entry-lock-stops-agent.md)
- [While a rollback was reported, a sibling gave a lost job's key a second job](sibling-repeats-lost-job-despite-report.md)
- [The correction of a leader's clock moved ledger time](slewed-leader-moves-ledger-time.md)
- [On slow disks, the loss of the leader repeated elections for up to 9 s](slow-disks-repeat-elections.md)
- [A leader with a slow outbound link handed over late](slow-leader-hands-over-late.md)
- [A leader that had missed a revision deleted jobs](stale-leader-deletes-retained-jobs.md)
- [LOSS16: clients never found the leader of a recovered shard](stale-leader-hint.md)
- [STALL2: a stalled reader of the leader's log stopped the shard](stalled-log-reader-stops-shard.md)
- [LOSS13: three successive disk losses destroyed an acknowledged job's inputs](successive-disk-losses.md)
- [Two superseded replicas blocked each other's recovery](superseded-replicas-deadlock.md)
- [A recovery from a cut-off leader gave a job a second result](uncommitted-tail-changes-result.md)
- [One bank's stalled or slow storage failed all banks' checks](unmeasured-storage-waits.md)
- [A leader that nobody could connect to kept leading (HANG8)](unreachable-leader-keeps-leading.md)
- [LOSS20: an unreadable block was never rebuilt](unreadable-block-is-never-rebuilt.md)
- [One unreadable block of a segment keeps the bank missing, and ends the audit export](unreadable-segment-block.md)
- [A charge that waits through a sibling's loss exceeds the budget](waiting-charge-outlasts-a-loss.md)
- [A leader never checked the workers' entries while every agent reported the rollback](worker-report-is-never-logged.md)

## Agents and absent banks

- [Load that filled one bank's uplink made it missing](full-uplink-makes-bank-missing.md)
- [One bank's silent nameservers make the other banks' checks incomplete](dead-nameserver-stalls-contributions.md)
- [LEAK17: one submitter can flood a bank's lookups](flood-excludes-bank.md)
- [SIBLING1 and SIBLING2: one agent's fault stops its sibling](one-agent-stops-its-sibling.md)
- [Other banks made working agents unready](other-banks-make-agents-unready.md)
- [A paused submitter blamed a bank that had answered](paused-submitter-blames-healthy-bank.md)
- [STALL6: pending checks made an agent take a healthy shard for down](pending-checks-fill-link.md)
- [A bank that every other bank reached was missing from all checks](reachable-bank-is-isolated.md)
- [A retry that was sent after a 202 got 424](retry-of-saved-job-gets-424.md)
- [A slow disk kept a bank's last agent out](slow-disk-keeps-agents-fenced.md)
- [One bank that no agent could connect to stopped all checks](unreachable-bank.md)
