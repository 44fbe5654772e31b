# Which root secret an earlier release's job belongs to

Two known issues had one cause: releases up to 1ae7cd0 did not always record a job's secret, or a secret's earlier lines. Model reviews found both, and neither had a test.
The tests are now in `crates/agent/tests/root_secret.rs`, with a real agent and a scripted shard.

## Damaged lines

Job IDs and query budgets derive from the file's first line, and the topology has only the key of the last. A fingerprint or a checksum protects whatever the file held when it was computed, damage included.
The agent now compares the file with the bank's retained jobs, from the oldest:

| Job | Shows |
|---|---|
| A success that no line unmasks | A line is missing or damaged, whether the first or a later one |
| A reference that opens, with another digest | The first line differs. This survives the retention of all jobs of that line. |
| A job without a unique ID that has the first line's tag | That line was not the first: b509b2b tagged only under later lines |

| Option | Result |
|---|---|
| Compare with known verifying keys | b509b2b overwrote the only copy of a retired key |
| Read only the oldest success | Misses a middle line, whose jobs' retries would get 422 |
| Check only files that need a fingerprint | The first design. It misses a file that has lost all earlier lines, and one that 1ae7cd0 rotated after the damage. |
| Every agent waits for every shard | One shard's outage would keep all agents from starting |
| Bisect the history for each line's jobs, at each start | Logarithmic, but it cannot find the first job with a reference, and each start needs every shard |
| **Scan until the first line and the last rotation of b509b2b are seen, and record that in `data/`** | Chosen for files with such a line. Any other file stops at the first job that shows a secret, and a request waits only for its own shard. |

A bank that ran with a damaged line and then restored the file has jobs under both first lines. So the oldest evidence decides in a shard, and a shard that confirms the first line overrides another's reference digests.

**Costs.** Each start makes one scan of one job for each shard. A file that b509b2b rotated can need the bank's whole retained history once, during which the agent is not ready; that was not timed.
A bank whose lost secret b509b2b replaced, and that skipped the upgrade step of 1ae7cd0, now gets 503 instead of 500 for listings alone: its file is that of a bank that has lost its first line.
If a shard answers its directory but fails the scan, an agent without a line of b509b2b serves and keeps trying, since one unreadable old block must not stop a bank.

**What no agent can detect.** Take the files `A B` and `A' B`, where b509b2b drew all lines at random, and a bank that has only jobs of `B` without references, because retention deleted the others.
Whichever file is the original, the topology has the key of `B`, and every stored value derives from `B`, except the job IDs. Those are a PRF of idempotency keys that the agent does not have.
So an agent with `A' B` sees the same in the history where that file is intact and in the one where it is damaged, and it must start in the first. The same holds for a job that is covered by a recorded loss:
a success that does not unmask is what both a lost secret and a damaged line leave.

## Failures after a lost secret

A failure's document has a `request_key`, and nothing in an untagged failure without a reference verifies that key: both commitments also need the request.

| Option | Result |
|---|---|
| Assume the present secret | A wrong `request_key` for the lost secret's failures, which was [RESULT23](bugs/new-root-secret-breaks-history.md) |
| Send the callback without `request_key`, since a failure has no verdict | Needs no input, but an earlier attempt may have arrived, and a callback must repeat identically. The bank would still lose a key that it has. |
| Infer the time from the present secret's first success | A former agent can still submit after it, and a failure can precede it |
| **`--lost-secret-used-until`** | Chosen. It is required if the secret stays the same, so no default loses a callback, and refused otherwise, since a new secret has no untagged jobs. |

Two cases need no input, and are now readable: a job that is found by its idempotency key, whose ID derives from the present secret, and a failure without a subject, which has no `request_key`.
A time that is too early shows if a success of the lost secret follows it before any job that shows the present one: the agent then refuses to serve.

**Why the input is needed.** In one history, secret `L` submits a failure at 09:00 and is replaced by `P` at 10:00. In another, `P` replaces `L` at 08:00 and submits that failure. b509b2b recorded neither time, and each
differing byte of the job is a PRF of a request that the agent lacks. The key that `P` derives is wrong in the first history and right in the second.

**What remains.** Let the last agent of `L` stop at time T. It can submit at T with a timeout of 60 s, and an agent of `P` can submit at T + 57 s with one of 3 s. Both jobs have the deadline T + 60 s, and can be decided at
the same time. So a failure up to that deadline stays `unreadable` unless it is read by its key.

## Changed tests

`loss_of_a_root_secret_can_be_recorded_after_its_replacement` and `recording_a_lost_secret_leaves_the_jobs_of_the_present_one_readable` pass the new option, and keep their assertions.
