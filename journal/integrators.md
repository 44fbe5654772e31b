# Waiting, slow checks and tokens

**Problem.** A 17 ms answer took two calls. A check that waited 1.1 s for a paused bank appeared in no log, and nothing named the bank. One token submitted, exported everything, and resolved the audit log's digests, which
tell who of a bank's customers has applied elsewhere.

## `wait_ms` on a submission

The status stays 202, whether or not the job is terminal. With 200 for a result, a client would have two successes to handle, and a retry without `wait_ms` another status for the same job. A failure of the wait returns the saved job:
a 4xx or 503 would say that nothing, or perhaps nothing, was saved.

## Where a check waited

Only the leader knows the queue, the last bank and the commit, and its log belongs to another operator.

| Option | Why not |
|---|---|
| The times in every answer, and a `Server-Timing` header | Every check pays for them, and each client of the ledger gets a second form of "saved" |
| The times in the job's record | They would be stored for years, and replicated state would depend on a leader's clock readings |
| Infer them at the agent, from the leader's call for the application | That call can go to a sibling, and names no bank |
| **The leader keeps its last 1,024 slow rows, and the agent asks after a slow answer** | Chosen. A fast check costs one comparison at each end. |

Under overload every check is slow, so ten lines a second bound the log and the extra calls. Naming the last bank shows no customer: a book is in memory, and no wait depends on the borrower.
A client that disconnects gets no line, since its handler ends.

## Scopes

A scope for each method would let a desk that reads its own result export all jobs. So scopes follow what a route discloses: one job, the holds, all jobs, or the audit log's borrowers. A route that no rule names needs `history`.
`api_token` keeps every scope, since programs of 1ae7cd0 use it for everything.

## Times through the Python client

3dc42ecc in the development profile, `bulwark up` with 10 banks on four cores of a host at a load average above 100. One check at a time; each figure is the median of 40, in ms, for three interleaved runs.

| Call | Run 1 | 2 | 3 |
|---|---|---|---|
| Submit, then `wait_for_job` | 21.5 | 19.7 | 20.2 |
| Submit with `wait` | 20.6 | 19.7 | 20.7 |
| The same with three co-borrowers | 21.1 | 20.7 | 20.6 |
| With a payoff | 20.6 | 19.4 | 20.2 |
| Under `mortgage`, which has two scenarios | 20.5 | 18.6 | 19.1 |
| With a hold | 23.1 | 20.5 | 21.2 |
| `fund_hold` | 9.6 | 8.6 | 9.0 |
| `delete_hold` | 8.9 | 8.7 | 8.8 |
| `verify_job` with a payoff and the default policy | 3.3 | 3.3 | 3.5 |

I had expected `wait_ms` to save a millisecond or two. On loopback it saves nothing measurable, since the second call overlaps the evaluation. It saves a call, and time only where the client's round trip exceeds the evaluation.
