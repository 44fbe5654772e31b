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
