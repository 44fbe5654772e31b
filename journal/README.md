# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry describes the code at the time of
its decision, and [the manual](../docs/README.md) describes today's. [`bugs/`](bugs/README.md) has the cause and the fix of each bug.

## Start here

- [Where the time goes on 400 workers](where-the-time-goes.md)
- [The batch as the unit of work](batch-protocol.md)
- [The leader's scheduler](admission-scheduler.md)
- [Batches on the slice](slice-runs.md)
- [Batches on 400 workers](full-scale-runs.md)
- [Holds](holds.md)
- [One signed record of the cluster](cluster-record.md)
- [One contract and one index for every book](book-contract.md)
- [Generating triples](mpc-generation.md)
- [Runs on separate machines after 28eb9ef9](speed-runs.md)
- [The state of each known bug of 28eb9ef9](state-of-known-bugs.md)
- [Runs of the reproduction scripts, the fault matrix and the planted bugs](script-runs.md)
- [The check of 8fa2157b, and of its fixes](check-of-8fa2157b.md)
- [The check of cbfbf599, and of its fixes](check-of-cbfbf599.md)
- [The check of d71265b5, and of its fixes](check-of-d71265b5.md)
- [The 26 contradictions in the manual of 28eb9ef9](contradictions.md)

## Batches and admission

- [Recovery of the windows after a stall or beside a slow bank](admission-recovery.md)
- [The leader's collection](batch-collection.md)
- [An agent's answer to a batch](batch-contributions.md)
- [A degree proof instead of the consistency round](batch-degree-proof.md)
- [Batch leases in the ledger](batch-leases.md)
- [Review of the batch protocol: faults and changes](batch-review-faults.md)
- [Review of the batch protocol: privacy and right answers](batch-review-privacy.md)
- [Sealing and evaluating a batch](batch-sealing.md)
- [Collect a job again, or copy its inputs to the replicas](collect-again-or-copy.md)
- [One admission rule](admission-credits.md), since replaced by [admission-scheduler](admission-scheduler.md)
- [One window instead of five controllers](admission-one-window.md), since replaced by [admission-scheduler](admission-scheduler.md)
- [Admission control](ledger-admission.md), since replaced by [admission-scheduler](admission-scheduler.md)
- [Consortium-wide checks and missing banks](consortium-checks.md)
- [The hops of one job on a slow network](job-hops.md)
- [Overload of a shared host](host-saturation.md)
- [Portfolio reviews](portfolio-reviews.md)
- [Leads in admission control](leads-admission.md)
- [Telling latency from a queue](admission-latency-and-queue.md)
- [One rule for a slow bank](slow-banks.md)
- [The cost of a starved agent machine](cost-of-a-starved-agent.md)
- [One sync before a vote](one-sync.md)
- [The wait for a bank's second agent](two-agents-latency.md)
- [Figures of 28eb9ef9 against 1ae7cd0](figures-of-28eb9ef9.md)

## Workers, MPC and signing

- [Batch leases at the workers](worker-batch-leases.md)
- [One rule for a slow seat, and trials instead of probes](worker-lateness.md)
- [Suspicion and the choice of the coordinator](worker-liveness.md)
- [Window, pool, pacing and readiness on distant networks](worker-pipeline.md)
- [Who leads a lease, and in how many hops](worker-plans.md)
- [Evicting slow members](worker-slow-members.md)
- [Keeping a group in stock](worker-stock.md)
- [The workers on a processor without AVX-512](workers-without-avx512.md)
- [The workers against 1ae7cd0, on one machine](workers-against-1ae7cd0.md)
- [Kings for the members with spare capacity](king-balancing.md), built and not in the product
- [Generation in tiles, with fused kernels](generation-tiles.md)
- [Fewer bytes for the same workload](mpc-bytes.md)
- [Review of generation against cheating workers](mpc-cheating-review-generation.md)
- [Review of the online phase against cheating workers](mpc-cheating-review-online.md)
- [The argument for privacy against two cheating workers](mpc-cheating-workers.md)
- [The same loan check in MP-SPDZ](mpc-comparison-with-mp-spdz.md)
- [Openings that are harmless when they are false](mpc-false-openings.md)
- [Two faults of inputs that depended on trust in a challenge](mpc-hashed-challenges.md)
- [Testing privacy](mpc-privacy-tests.md)
- [Range checks of positions](mpc-range-proofs.md)
- [The sign test](mpc-sign-test.md)
- [A MAC for each worker instead of a signature on each input](protocol-input-macs.md), since replaced by [batch-sealing](batch-sealing.md)
- [Review of range proofs, incomplete checks, guests' rings and adopted leases](protocol-review.md)
- [Sealing inputs](protocol-sealing.md)
- [Positions without seeds](protocol-seed-tables.md)
- [The public-key operations of one job](signing-cpu.md)
- [Threshold signatures: FROST, and how a group gets its key](signing-scheme.md)
- [The online phase: five trade-offs on real machines](tradeoff-online-phase.md)
- [Spare workers](deploy-spare-workers.md)
- [Leads in the workers and in sealing](leads-workers.md)
- [Releasing a verdict only after its commit (not built)](verdict-after-commit.md)
- [A lease and the replacement of its triples](deferred-replacement.md)
- [The plan timeout follows measured leases](measured-plan-timeout.md)
- [Telling one slow link from five full ones](uniformly-full-links.md)
- [What is left of the workers' CPU time](worker-cpu-limits.md)

## Books and borrower IDs

- [Agents agree on a book by `as_of`](book-agreement.md)
- [CSV books that are whole and current](csv-books.md)
- [A CSV book needs evidence](csv-evidence.md)
- [Mirroring a PostgreSQL relation](postgresql-mirror.md)
- [ID schemes are finite templates](id-templates.md)
- [One canonical borrower ID](borrower-ids.md), since replaced by [id-templates](id-templates.md)
- [Second attempts at three ways to hide debt](hidden-debt-second-attempts.md)
- [Reading positions](agent-positions.md), since replaced by [book-contract](book-contract.md)
- [PostgreSQL as banks run it](agent-postgresql.md), since replaced by [postgresql-mirror](postgresql-mirror.md)
- [Leads in books and queries](leads-books.md)
- [Leads on privacy](leads-privacy.md)
- [Leads on holds at the limits](leads-holds.md)
- [Third attempts at hidden debt (KW2, KW7 to KW9)](hidden-debt-third-attempts.md)
- [Following only what is recognized](postgresql-recognized-objects.md)

## Loans, receipts and the API

- [Joint checks, and a budget that carries a mortgage](joint-checks-and-the-grid.md)
- [One revision of the request and the receipt](request-and-receipt-formats.md)
- [Binding a receipt to its loan](receipts-binding.md)
- [Waiting, slow checks and tokens](integrators.md)
- [Finding a job by the bank's own reference](job-references.md)
- [A default policy without a redundant scenario](policy-default.md)
- [Statements from sums](statements.md)
- [The order of a hold's changes](hold-changes.md)

## Agents, budgets and callbacks

- [Batching an agent's contributions](agent-batching.md), since replaced by [batch-contributions](batch-contributions.md)
- [One unit of budget, one query](agent-budget-refunds.md)
- [A budget store that damage and clocks cannot reset](agent-budget-store.md), since replaced by [agent-journal](agent-journal.md)
- [Which agent delivers a callback](agent-callback-lease.md)
- [Retrying callbacks](agent-callbacks.md)
- [The agents' CPU per job](agent-cpu.md)
- [One journal in place of the budget store and the audit log](agent-journal.md)
- [Refusing cheaply under overload](agent-overload.md)
- [The query budget and the audit log under power loss](agent-power-loss.md), since replaced by [agent-journal](agent-journal.md)
- [The query budget](agent-query-budget.md)
- [Jobs that wait for a silent contributor](agent-silent-contributor.md), since replaced by [batch-collection](batch-collection.md)
- [One budget for a bank's agents](sibling-budgets.md)
- [Several agents per bank: identity, failover and the query budget](several-agents.md)
- [The size of the audit log](audit-log-size.md), since replaced by [agent-journal](agent-journal.md)
- [The agent's speed as a submitter](submitter-speed.md)
- [The CPU time outside the workers](cost-outside-the-workers.md)
- [A shard with a long history](full-shard.md)
- [Threads for the API](agent-api-threads.md)
- [An agent's cost with many shards](batches-of-many-shards.md)
- [Which root secret an earlier release's job belongs to](root-secret-evidence.md)

## The ledger and its replication

- [What else goes back in time with a forced recovery](ledger-forced-recovery.md), since replaced by [declared-recovery](declared-recovery.md)
- [Sealed inputs off the leader](ledger-input-holders.md), since replaced by [collect-again-or-copy](collect-again-or-copy.md)
- [Sealed inputs apart from the log](ledger-inputs.md), since replaced by [collect-again-or-copy](collect-again-or-copy.md)
- [The ledger's state machine](ledger-state-machine.md)
- [Stored formats apart from wire and domain types](ledger-stored-formats.md)
- [The terminal store](ledger-terminal-store.md)
- [The cost of a job in the ledger](ledger-throughput.md)
- [Ledger time exists only while three running clocks agree](ledger-time-needs-three-clocks.md)
- [Leases that expire on their way to the coordinator](ledger-undelivered-leases.md)
- [Entries and messages per second](consensus-batching.md)
- [Recovering four replicas without the fifth](consensus-exclusion.md)
- [Failover within 500 ms](consensus-failover.md)
- [Fuzzing the peer protocol](consensus-fuzzing.md)
- [The durable log](consensus-log.md)
- [Recovery from a disk that forgot](consensus-recovery.md)
- [A deterministic simulator without compiler flags](consensus-simulator.md)
- [Replacing a leader that is slow instead of dead](consensus-slow-leader.md)
- [Backing up and restoring a shard](backup-and-restore.md), since replaced by [declared-recovery](declared-recovery.md)
- [A recovery is declared](declared-recovery.md)
- [A continuous archive](continuous-archive.md)
- [Leads on backups, callbacks and statements](leads-ledger-and-callbacks.md)
- [Leads in the ledger of 28eb9ef9](leads-ledger.md)
- [Leads in replication and the terminal store](leads-replication.md)
- [Deadlines and expiries need two clocks](expiry-clock.md)
- [No ballot is used twice](unique-ballots.md)
- [A full link changes no leader](consensus-full-links.md)

## Membership, shards and operations

- [Adding shards to a running cluster](shard-growth.md), since replaced by [slot-table](slot-table.md)
- [Lending through a shard's outage](shard-outage.md)
- [Removing a shard](shard-removal.md)
- [A slot table with its history](slot-table.md)
- [Keys that outlive a restore, a restart and one dishonest member](keys-in-the-record.md)
- [The record names the policies in force](policy-activation.md)
- [One policy version in force](policy-in-force.md), since replaced by [policy-activation](policy-activation.md)
- [The policy of a new process](policy-of-a-new-process.md)
- [Processes with different revisions](revision-agreement.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Rotation of keys, certificates and secrets](rotation.md)
- [One provisioning path, with keys generated by their operators](deploy-identities.md)
- [A cluster of real processes on one machine](deploy-local-cluster.md)
- [A dashboard and alerts that agree with the clients](dashboard.md)
- [Outages by kind of fault](outages.md)
- [Leads from the seeded rollouts](leads-rollouts.md)

## Transport

- [Connections between processes](transport-connections.md)
- [A transport for lossy, distant links](transport-loss.md)
- [One transport mechanism for every channel](transport-mechanism.md)
- [The connections and small messages of batches](transport-messages.md)
- [TLS records without rustls's buffers](transport-records.md)
- [Idle connections](node-idle-connections.md)

## Measurements of the whole system

- [The baseline](baseline.md)
- [Capacity and CPU time against earlier commits](capacity-and-cpu.md)
- [What the correctness fixes cost](cost-of-correctness-fixes.md)
- [The whole cluster on one machine](one-machine.md)
- [Carrying the peak with all banks](peak-with-all-banks.md)
- [From one group to 400 machines](scale-400-machines.md)
- [The figures before batches](figures-before-batches.md)
- [The wide-area series](wide-area-series.md)

## Model reviews and independent checks

- [Model review: batches on real processes](review-batches-on-processes.md)
- [Review of sealed input 4, shared budgets, recovery and changed tests](review-inputs-and-budgets.md)
- [Review of plans, input holders, shard growth, restore and rotation](review-plans-growth-rotation.md)
- [Review of shard removal, the archive, statements and tokens](review-shard-removal-and-archive.md)
- [Model review: TLS records, unsafe code and relays](review-records-and-relays.md)
- [Review of the tests that changed with batches](review-test-successors.md)
- [The independent promise check](promise-check.md)
- [The promise check after added shards, rotations and inputs without the leader](promise-check-growth-and-rotation.md)
- [The promise check after batches, holds, declared recoveries and shard removal](promise-check-batches-and-holds.md)
- [The promise check after separate inputs, several agents, credits and seed tables](promise-check-inputs-and-agents.md)
- [The promise check after slow members, exclusion and P11](promise-check-networks-and-books.md)
- [Review of inputs, receipts, budgets and planned leases](input-review.md)
- [The fixes of the bugs of 28eb9ef9, and their checks](check-of-28eb9ef9.md)
- [Tests that were weakened, and are restored](restored-tests.md)
- [Review of the tests that the speed work changed](review-of-changed-tests.md)
- [Second review of changed tests](second-review-of-changed-tests.md)
- [Third review of changed tests](third-review-of-changed-tests.md)

## Successors of removed tests

- [Tests that changed with the scheduler and with the deletion of the input store](test-successors-admission.md)
- [Tests that went with the older wire versions](test-successors-base.md)
- [Process tests on batches](test-successors-batches.md)
- [Successors of the CSV book tests of 1ae7cd0](test-successors-books.md)
- [Test successors: the end of a claim](test-successors-claims.md)
- [Successors of 1ae7cd0's tests of ledger time](test-successors-clock.md)
- [Successors of the tests of contributions](test-successors-contributions.md)
- [Tests that changed with the second copy of a claim](test-successors-holds.md)
- [Successors of the tests of ID patterns and book stamps](test-successors-ids.md)
- [Successors of the tests of the budget store and the audit log](test-successors-journal.md)
- [Changed tests of the request and the receipt](test-successors-loans.md)
- [Test successors: outages](test-successors-outages.md)
- [Successors of the PostgreSQL tests](test-successors-postgres.md)
- [Successors of the tests of declared keys](test-successors-postgresql-keys.md)
- [Tests that the cluster record and explicit membership changed](test-successors-record.md)
- [Successors of the tests of forced recoveries and restores](test-successors-recovery.md)
- [Successors of the tests of forwarding rules and of inferred policy versions](test-successors-routing.md)
- [Changed tests of sealing and the evaluator](test-successors-sealing.md)
- [Tests that changed with the work on shards](test-successors-shards.md)
- [The simulator's tests on batches](test-successors-simulator.md)
- [The 61 removed tests that no other entry named](test-successors-unnamed.md)
- [The worker's tests on batch leases](test-successors-workers.md)

## Tests and tools

- [Checking promises from the client side](harness-checker.md)
- [Injecting faults into real processes](harness-faults.md)
- [An open-loop generator that shares its machine](harness-load-generator.md)
- [The shard simulator](simulator-design.md)
- [Simulating changes of the whole cluster](cluster-simulation.md)
- [CI runs its suites side by side](ci-side-by-side.md)
- [Tests that failed by chance, or passed without checking](test-reliability.md)
- [Second agents under CPU contention](second-agents-under-cpu-contention.md)
