# LEAK20: replacing a damaged budget store restores every budget

**Found by** the promise check.

**Symptom.** The only remedy for damage is to delete `query-budget/`, after which every submitter has all its queries again. By reading, a power loss also drops
about 1 s of audit lines.

**Cause.** The store is not rebuilt from the audit log. A contribution within the reservation does not wait for a sync.

**Fix.** Every audit line is synced before its answer, and has the hash of its budget's key. A missing store is rebuilt from those lines. Operators
remove audit files, so `audit.index` lists every file that was written, and a missing one counts as if it had exhausted every budget. That also replaces
the special case for an added agent, whose history is missing from the start.

Starting every replaced store exhausted was rejected: the bank would be missing for 10 days, and no consortium-wide check could be approved meanwhile.

**Tests.** `replacement_of_the_budget_store_restores_no_query`, `new_store_counts_audited_contributions_and_is_exhausted_after_a_missing_file`, and
`no_contribution_leaves_before_its_audit_line_is_synced`, which stalls `fsync`. No real power loss was tried.

**Cost.** Every contribution waits for one `fsync`, which a batch shares. A bank with a stalled disk is now missing from first checks too. A rebuild reads all
audit files, and counts retries and refunded attempts as queries.

**A restored copy.** An old copy of the store looked like a current one, and deleting it under a running agent had no effect: an independent model tester got three
more verdicts. Each checkpoint now also goes to `query-budget.watermark`, outside the store and without a sync. A store below it is refused as damaged, so its
deletion starts a rebuild. Test: `outdated_copy_of_the_store_is_refused_until_it_is_deleted`.

A copy from before a rebuild still gave a model tester three more verdicts, since it had more commits than the rebuilt store. Its budget time must now reach the watermark's
too. Test: `copy_from_before_a_rebuild_is_refused`. A copy of an earlier rebuilt store can pass both conditions if no request came between the copy and the next rebuild.

**What remains.** An agent that has lost all of `data/` looks like a new one, and an old copy of all of it like the current one. Only the ledger could tell them apart,
with a replicated watermark for each agent, which is not built. `loss_of_the_data_directory_restores_no_query` is expected to fail. Damage inside an audit file
hides those queries from a rebuild.

Such a watermark would detect the loss, but cannot recover a count: the ledger must not be able to link two jobs of one borrower, so histories that differ only in their borrowers
look the same. The agent could only exhaust every budget, and then no consortium-wide check would be approved for 10 days after one bank's disk failure.

The loss of a root secret restores the budgets too, as an independent model tester found. The store and the audit log have only digests under that secret, so no count
can be recovered, and the same choice remains. `loss_of_the_root_secret_restores_no_query` is expected to fail.

[The journal](../agent-journal.md) has since replaced this mechanism.

**A second attempt (KS10).** A sole agent now has that watermark, and [reports the loss](lost-directory-hides-audit-gap.md). A build that also exhausted every budget when the watermark is ahead
passed the assertion of `loss_of_the_data_directory_restores_no_query`. It failed two fault tests in which a bank must contribute again after the loss of its disk:
`hold_counts_in_every_other_check_from_its_application_until_its_loan_is_booked` and `sole_agent_restarts_during_a_shard_outage_unless_its_disk_is_lost`.
The two promises conflict unless the charges have a copy outside the bank's disk, so the change was not kept. The watermark also lags by up to a second.
