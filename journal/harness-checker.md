# Checking promises from the client side

**Problem.** A benchmark that counts callbacks cannot tell a fast service from a wrong one. Every answer has to be checked, at up
to 10,000 jobs/s and on several load machines, without the check adding latency and without false alarms under faults.

## Decisions

**Record first, check afterwards.** The webhook stores the headers, the body and the time, and nothing else. The check is a pure
function of the history, so each rule has a unit test that edits one correct history and asserts that exactly that rule fires.

**No general linearizability search.** A job's visible state only moves forward (absent, queued, leased, terminal), and so do an
account's counters. A read is therefore correct if it is at least as new as everything that any client had received before the read
started. That is one sort for each job. The first version allowed `leased` followed by `queued`, bounded in total by the ledger's
lost leases; the ledger shows a job as leased until it ends, so the rule became strict and local.

**A late success is caught twice.** `decided_at` comes from the system under test, which could backdate it. So every job without a
callback at its deadline is read 2 ms later, and a live answer followed by a success is a violation by the client's own clock.

**Unknown outcomes.** After a 503 or a lost response, a later 4xx proves nothing, and the client cannot compute the job ID. Options:

| Option | Verdict |
|---|---|
| Allow as many unexplained jobs as there are unknown submissions | Leaves those verdicts unchecked, and hides a saved refusal |
| Submit every unknown submission again at the end | Creates jobs that the run never had |
| Submit them again only if the bank's account has more jobs than were acknowledged | Chosen. It can still create some jobs, which count as late or expired. |

**Several machines.** Every rule about a job or an account concerns one submitting bank, so each machine checks its own banks and
keeps about 25 bytes for each job. Only distinct job IDs, equal key sets and the ledger's totals need the merge. A run on one machine
is a merge of one part, so both modes share all code.

## Planted bugs

| Patch | Result in the 20 jobs/s test |
|---|---|
| `bench-late-success` | 8 `no_late_success` |
| `bench-stale-read` | 161 `linearizable_read` |
| `bench-charge-expired-job` | 6 `correct_fee`, and 41 account reads without their refunds |
| `bench-drop-failed-callback` | 14 `durable_job` |
| `bench-omit-variable-balance` | 4 `correct_verdict` in 43 jobs |

The last is the weakest: an input that is dropped changes a verdict only when the job is near a limit. That is why the generator
draws the income from the borrower's debts instead of independently.

## What went wrong

- **A false alarm.** A starved run with 4,402 unanswered submissions reported held fees. The audit had one timeout for all of its
  steps, spent it on submitting them again, and then read the account while its own jobs were live. Each step now has its own timeout.
- **The checker finds no liveness bug.** After 0.5 s of a full disk an agent refused every contribution for the rest of the run, which
  failed 56% of all jobs. Refusals break no promise, so the run passed; it showed only in `per_second`. Scenarios now also require that
  every job of the last 3 s is on time, and the agent reopens its store.
- **The audit's own submissions counted as latency.** One run reported a write outage of 87 s: the time from a job's arrival to the
  202 that the audit got for it. Those jobs still count as misses, but no longer give a latency sample.

## The deadline race depends on the machine

The scenario needs jobs that take about as long as the time to their cut-off, so its disk delays and rate were retuned four times
(250, then 150, then 225 jobs/s per group), and its worker pauses were removed. Its targets never changed. Earlier settings gave 24 to
212 successes per second near the cut-off. On an 8-core VM, which cannot carry the rate, it gave 14 and 2, with about 24,000 expiries,
matching fee totals and no violation.
