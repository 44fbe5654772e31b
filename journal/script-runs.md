# Runs of the reproduction scripts, the fault matrix and the planted bugs

All ran on a shared, saturated 32-core host. Each script and cell ran once on each build, and a repetition after a failure is named.

| Run | Commit | Result | Duration |
|---|---|---|---|
| The scripts below, without SOURCE and LOAD | cbfbf599 | 109 of 110 | 1,128 s on four cores |
| The same | 21fdfdde | 109 of 110 | 1,096 s on four cores |
| All scripts | 92b5db4c, and 5d3cd908 for those that need four cores | 145 of 147. LEDGER14's set-up missed its 700 ms, and passed on idle cores. | 749 s on 8 and 12 cores |
| All scripts | 848b9e0b | 145 of 147 | 622 s on 12 cores |
| All scripts | b6d68b0b | 146 of 147, all but STALL13 | 675 s on 12 cores |
| SOURCE on PostgreSQL 15 and 18 | The final product code, as a development build | 28 of 28, and 29 of 29 | |
| SOURCE on PostgreSQL 15 | 848b9e0b | 28 of 28. SOURCE6 needs version 18. | |
| The holds' model, in its four modes | ff2958e7 | 10,000 of 10,000 seeds | 6 min on 20 to 32 cores |
| `scripts/test-fault-matrix --jobs 8` | 5d3cd908 | 85 of 85 | 11 min on ten cores |
| `scripts/test-fault-matrix --jobs 3` | cbfbf599 | 85 of 85 | 26 min on four cores |
| Its cells `agent.*` | 21fdfdde | 24 of 24 | 8 min on four cores |
| `scripts/test-mutations`, in parts | cbfbf599 to 50d3a8f0 | Each of the 137 patches of 50d3a8f0 was caught | 83 min for the longest part, at the lowest priority |
| `scripts/test-release` | a5e1126f | Passed | 42 min at a low priority |

- STALL13's script fails on every build, and is [open](bugs/group-restart-during-bank-outage.md). One of DEPLOY14's failed on 848b9e0b, and then [passed four times on four cores](bugs/rebalance-makes-healthy-banks-missing.md).
- LOAD3's script ran with its default case only. With `kd2` it still [refuses a third of the checks](../docs/known-issues.md#needless-refusals), and `kd1` and LOAD9 fail in some runs.
- The mutations never ran whole on one commit: 100 ran on the product code of cbfbf599, and 16 of those again at a01e370b. Those of holds and books ran at ad69d82d, 71bd1a26 or 50d3a8f0. Two patches of holds had become stale, and were rewritten.
- Two patches fail their test indirectly. `no-fencing` panics in the ledger's own lookup, and `hold-unsynced-claim` makes a shard refuse the next claim.
- `scripts/test-release` used existing release builds of 28eb9ef9 and 1ae7cd0. With `CARGO_TARGET_DIR` set, `cargo install` reused the archive's build, so it did not compile from an empty directory.
- The matrix's [earlier failures](check-of-d71265b5.md#not-done), `agent.stalled-reads`, `agent.crash-loop` and `agent.stalled-log`, passed in both runs. Their records no longer exist, so their cause is unknown. The first two failed in the same 12 s in separate clusters, which suggests the host.

## The scripts

Independent model testers wrote them for [the bugs of 28eb9ef9](state-of-known-bugs.md), and they are not in this repository. The table has the results on b6d68b0b, with PostgreSQL 18. Two small repairs followed it.

| Bug | Script | Result |
|---|---|---|
| LEDGER1 | `recovery/removal-deletes-job-with-undelivered-callback` | PASS |
| LEDGER2 | `ledger/interrupted-catch-up-forgets-a-key` | PASS |
| LEDGER3 | `recovery/ended-epoch-keeps-acknowledging-jobs` | PASS |
| LEDGER4 | `recovery/restarted-survivor-of-rollback-is-overwritten` | PASS |
| LEDGER5 | `recovery/repeated-restore-overwrites-surviving-replicas` | PASS |
| LEDGER6 | `ledger/power-loss-drops-terminal-store-directories` | PASS |
| LEDGER7 | `ledger/clock-jump-deletes-holds-and-jobs` | PASS |
| LEDGER8 | `recovery/known-kl4-restored-heir-loses-removed-shard` | PASS |
| LEDGER9 | `recovery/recovery-of-retired-shard-discards-import` | PASS |
| LEDGER10 | `recovery/known-kl1-recovery-from-intact-logs-loses-live-jobs` | PASS |
| LEDGER11 | `recovery/known-kw1-rollback-gives-success-and-expiry` | PASS |
| LEDGER12 | `recovery/backup-from-before-a-rollback-is-not-abandoned` | PASS |
| LEDGER13 | `ledger/request-refused-with-422-is-charged-later` | PASS |
| LEDGER14 | `ledger/deposed-leader-answers-from-a-deleted-job` | PASS |
| LEDGER15 | `recovery/early-removal-stalls-if-the-heirs-leader-installs-it` | PASS |
| LEDGER16 | `recovery/rehearsal-file-blocks-retirement-for-good` | PASS |
| LEDGER17 | `recovery/forced-removal-loses-group-keys` | PASS |
| LEDGER18 | `ledger/missing-identity-file-stops-replica` | PASS |
| CLAIM1 | `holds/followed-book-releases-hold-before-booking` | PASS |
| CLAIM2 | `holds/fenced-agent-approves-check-under-funded-hold` | PASS |
| CLAIM3 | `clients/python-late-delete-releases-new-hold` | PASS |
| CLAIM4 | `holds/scheme-change-drops-approved-hold` | PASS |
| CLAIM5 | `holds/mistyped-loan-id-closes-hold-for-good` | PASS |
| CLAIM6 | `holds/fallback-from-follow-drops-booked-hold` | PASS |
| CLAIM7 | `holds/truncated-hold-file-loses-approved-holds` | PASS |
| CLAIM8 | `holds/inquiry-only-bank-drops-funded-hold` | PASS |
| CLAIM9 | `holds/funding-just-before-expiry-leaves-gap` | PASS |
| CLAIM10 | `holds/replayed-key-revives-declined-claim` | PASS |
| CLAIM11 | `history/retry-during-failover-revives-declined-claim` | PASS |
| CLAIM12 | `holds/concurrent-fund-and-delete-both-succeed` | PASS |
| CLAIM13 | `holds/padded-loan-id-counts-loan-twice` | PASS |
| CLAIM14 | `holds/funding-keeps-declined-increase` | PASS |
| CLAIM15 | `holds/agent-back-after-a-week-revives-closed-hold` | PASS |
| CLAIM16 | `history/export-shows-decline-while-its-claim-counts` | PASS |
| CLAIM17 | `holds/kw10-claim-under-former-recovery-id-stays` | PASS |
| CLAIM17 | `holds/kw11-claim-from-outage-stays-after-recovery` | PASS |
| CLAIM18 | `holds/kw12-refused-claim-counts-at-cut-sibling` | PASS |
| CLAIM19 | `holds/kw13-declined-claim-counts-after-lost-file` | PASS |
| CLAIM20 | `holds/slow-disk-keeps-fenced-agent-out` | PASS |
| CLAIM20 | `limits/slow-disks-make-two-agents-fence-each-other` | PASS |
| CLAIM21 | `holds/one-way-cut-refuses-holds-at-ready-agent` | PASS |
| CLAIM22 | `holds/restart-forgets-fence-during-shard-outage` | PASS |
| CLAIM23 | `limits/deleted-holds-stall-the-shard-at-midnight` | PASS |
| SOURCE1 | `books/short-personal-number-is-zero-padded` | PASS |
| SOURCE2 | `books/replaced-join-column-hides-writes` | PASS |
| SOURCE3 | `books/database-restored-from-template` | PASS |
| SOURCE4 | `books/default-argument-reads-clock` | PASS |
| SOURCE5 | `books/function-time-zone-misses-midnight` | PASS |
| SOURCE6 | `books/virtual-column-expression-changes` | PASS |
| SOURCE7 | `books/unreadable-new-book-is-not-reported` | PASS |
| SOURCE8 | `books/sibling-without-source-ignores-switch` | PASS |
| SOURCE9 | `books/as-of-column-disables-replaced-book-guard` | PASS |
| SOURCE10 | `books/non-ascii-column-name-counts-as-unnamed` | PASS |
| SOURCE11 | `books/kw4-wrong-unit-in-one-branch` | PASS |
| SOURCE12 | `books/kw4-numeric-id-cast-to-text` | PASS |
| SOURCE13 | `books/scheme-rollout-reads-other-borrower` | PASS |
| SOURCE14 | `books/kw16-round-id-fails-nearby-ids` | PASS |
| SOURCE15 | `oldbooks/host-hangs-during-snapshot` | PASS |
| SOURCE16 | `books/correlated-subquery-never-loads` | PASS |
| SOURCE17 | `books/grouped-join-makes-reads-fall-behind` | PASS |
| SOURCE18 | `books/unnumbered-application-forces-reloads` | PASS |
| SOURCE19 | `books/nan-amount-refuses-book` | PASS |
| SOURCE19 | `books/joint-loan-with-fractional-cent` | PASS |
| SOURCE20 | `books/fractional-cent-change-forces-reload` | PASS |
| SOURCE21 | `books/lagging-standby-displaces-newer-snapshot` | PASS |
| SOURCE22 | `books/half-overwritten-book-takes-new-as-of` | PASS |
| SOURCE23 | `books/first-address-of-host-drops-packets` | PASS |
| SOURCE24 | `books/serializable-default-bars-standby` | PASS |
| SOURCE25 | `books/change-log-reinstalled-by-superuser` | PASS |
| SOURCE26 | `books/pruning-stalls-logical-replication` | PASS |
| SOURCE27 | `books/book-check-misses-failing-borrowers` | PASS |
| SOURCE27 | `books/book-check-passes-superseded-book` | PASS |
| DEPLOY1 | `upgrade/second-adoption-omits-added-lender` | PASS |
| DEPLOY2 | `upgrade/upgrade-revives-replaced-book` | PASS |
| DEPLOY3 | `upgrade/upgrade-during-ca-rotation-disables-authority` | PASS |
| DEPLOY4 | `upgrade/repeated-adoption-routes-keys-to-removed-shard` | PASS |
| DEPLOY5 | `upgrade/resync-during-rotation-keeps-former-ca` | PASS |
| DEPLOY6 | `upgrade/resync-readmits-retired-key` | PASS |
| DEPLOY7 | `holds/failed-reload-is-never-repeated` | PASS |
| DEPLOY7 | `holds/ko7-invalid-entry-keeps-revoked-token` | PASS |
| DEPLOY8 | `recovery/resync-asks-a-removed-bank-again` | PASS |
| DEPLOY9 | `upgrade/interrupted-authority-command-cannot-be-repeated` | PASS |
| DEPLOY9 | `recovery/interrupted-recover-shard-cannot-be-repeated` | PASS |
| DEPLOY10 | `recovery/install-accepts-fork-under-systemd-layout` | PASS |
| DEPLOY11 | `recovery/restore-without-data-directory-succeeds` | PASS |
| DEPLOY12 | `upgrade/activate-accepts-bank-whose-agent-is-down` | PASS |
| DEPLOY13 | `upgrade/status-checks-ignore-policy-of-added-shard` | PASS |
| DEPLOY13 | `upgrade/activated-bank-without-second-policy-fails-its-checks` | PASS |
| DEPLOY14 | `upgrade/rebalance-fails-checks-of-healthy-banks` | PASS |
| DEPLOY14 | `recovery/rebalance-fails-checks-of-healthy-banks` | PASS |
| DEPLOY15 | `upgrade/resync-runbook-fails-after-ca-rotation` | PASS |
| DEPLOY15 | `recovery/second-recovery-refuses-the-same-copy` | PASS |
| BUDGET1 | `privacy/damaged-book-row-is-logged-in-plaintext` | PASS |
| BUDGET2 | `privacy/siblings-on-two-revisions-double-the-budget` | PASS |
| BUDGET2 | `privacy/removed-template-restores-budgets` | PASS |
| BUDGET2 | `upgrade/upgrade-restores-budgets-of-padded-ids` | PASS |
| BUDGET3 | `privacy/index-rebuild-restores-queries` | PASS |
| BUDGET3 | `privacy/deleted-journal-files-restore-budgets` | PASS |
| BUDGET4 | `privacy/retries-of-refused-checks-double-the-burst` | PASS |
| BUDGET5 | `privacy/book-baseline-has-unkeyed-borrower-hashes` | PASS |
| BUDGET6 | `privacy/refusal-time-shows-number-of-loans` | PASS |
| BUDGET7 | `privacy/export-hides-segments-lost-to-retention` | PASS |
| BUDGET7 | `clients/journal-export-omits-first-segment` | PASS |
| BUDGET8 | `privacy/refused-request-has-no-audit-line` | PASS |
| BUDGET9 | `privacy/unreadable-index-block-keeps-bank-missing` | PASS |
| BUDGET10 | `privacy/deleted-head-turns-full-disk-into-lost-records` | PASS |
| BUDGET11 | `privacy/unstarted-sibling-cuts-query-budget` | PASS |
| BUDGET11 | `recovery/added-shard-cuts-query-budget` | PASS |
| BUDGET11 | `recovery/retirement-refuses-checks-with-a-unit-left` | PASS |
| BUDGET12 | `history/refused-check-keeps-unit-beside-conflicting-request` | PASS |
| BUDGET13 | `history/concurrent-repeat-lacks-retry-after` | PASS |
| BUDGET13 | `privacy/retry-after-of-fenced-budget-is-too-early` | PASS |
| STALL1 | `limits/mixed-policy-sizes-hang-the-leader` | PASS |
| STALL2 | `limits/stalled-log-reader-at-the-leader-stops-the-shard` | PASS |
| STALL3 | `limits/hung-fsync-at-one-agent-stops-callbacks` | PASS |
| STALL3 | `history/hung-disk-of-one-agent-stops-all-callbacks` | PASS |
| STALL4 | `ledger/stalled-replica-is-never-excluded` | PASS |
| STALL5 | `ledger/corrected-clocks-leave-shard-frozen` | PASS |
| STALL6 | `limits/pending-checks-make-agent-declare-shard-down` | PASS |
| STALL7 | `limits/hung-hold-file-leaves-agent-ready` | PASS |
| STALL8 | `workers/slow-spare-keeps-recovered-member-unseated` | PASS |
| STALL9 | `workers/former-slow-members-block-eviction-of-slow-member` | PASS |
| STALL10 | `workers/restart-of-third-policy-holder-expires-checks` | PASS |
| STALL11 | `workers/group-without-three-connected-members-keeps-its-jobs` | PASS |
| STALL11 | `ledger/job-released-as-unsupported-gets-no-other-group` | PASS |
| STALL11 | `ledger/group-without-triples-blocks-the-other-group` | PASS |
| STALL12 | `workers/small-policy-makes-pauses-discard-the-pool` | PASS |
| STALL13 | `workers/kw15-group-restart-during-bank-outage` | FAIL: BUG: the running bank's job is {'state': 'succeeded', 'complete': False, 'fee': 'charged'}, and the other bank's job is {'state': 'expired', 'complete': None, 'fee': 'refunded'} |
| LOAD1 | `limits/known-kh3-cold-shard-with-slow-disks` | PASS |
| LOAD2 | `limits/burst-during-bank-outage-starves-other-banks` | PASS |
| LOAD3 | `limits/known-kd1-kd2-kw14-slow-agent-machine` | PASS |
| LOAD4 | `regressions/slow-bank-disk-refuses-other-banks-checks` | PASS |
| LOAD5 | None | |
| LOAD6 | `limits/burst-with-long-timeout-is-refused` | PASS |
| LOAD7 | `history/repeat-inherits-timeout-of-first-request` | PASS |
| LOAD8 | `clients/review-drains-live-reserve` | PASS |
| LOAD9 | `limits/backlog-with-long-timeouts-refuses-small-banks` | PASS |
| LOAD10 | None | |
| TOOL1 | `clients/batch-shifted-cells-approve` | PASS |
| TOOL2 | `clients/batch-stray-quote-drops-rows` | PASS |
| TOOL2 | `clients/batch-blank-line-deletes-later-results` | PASS |
| TOOL3 | `clients/batch-refuses-rows-in-short-outage` | PASS |
| TOOL3 | `clients/batch-stops-before-retry-seconds` | PASS |
| TOOL3 | `clients/batch-keeps-incomplete-verdicts` | PASS |
| TOOL3 | `recovery/batch-row-with-lost-outcome-never-gets-verdict` | PASS |
| TOOL4 | `clients/batch-aborts-on-closed-pipe` | PASS |
| TOOL5 | `clients/new-callbacks-wait-after-stall` | PASS |
| TOOL6 | `clients/verify-accepts-repeated-member` | PASS |
| TOOL6 | `clients/python-verifier-raises-other-exceptions` | PASS |
| TOOL7 | None | |
| TOOL8 | None | |
| TOOL9 | None | |
| TOOL10 | None | |
