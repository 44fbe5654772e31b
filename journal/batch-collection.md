# The leader's collection

**Problem.** [Batches](batch-protocol.md) move the collection from 60 submitters to one leader. Its rules were written as futures for one check: a timer for each hedge, a retry loop for each bank.
At the leader, 250 batches wait for a bank that has just died, and one row's fault must not reach the other 63.

**Choice.** One state machine without I/O, driven by one task. Each poll derives the due calls from sets of rows (asked, called, failed, counted), so hedging, deferral, retries and collecting again
are one loop. The rejected options below were compared on paper, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Retries at a dead agent | For each batch: 250 batches, 6 banks and 8 kB frames would be about 48 MB/s | One rate for each agent and path. Its first response releases all batches. |
| The bound on open calls | A fixed 64, which limits an agent with 1 s of latency to half of 125 batches/s | 64 only while it is silent, and otherwise 1,024 |
| When to ask through a follower | With the sibling's hedge, which doubles the load of a bank that is only slow | After a failed call or 250 ms of silence, and not for a queue |
| The start of a bank's two thirds | The batch, so that a queued row would reach its cut-off first | The request's arrival, for leaving out a late bank. A timeout that a queue has shortened gives 429. |
| A bank that cannot use a group | Exclusions of the row alone: every row would try 20 groups, and a submitter could refuse the one that the bank can use | The leader remembers it for 5 s. The bank is missing only if it has itself refused all eligible groups. |
| A refusal after the 202 | The bank becomes missing, which a submitter could cause with a wrong key | Retried until the job expires |

**What failed.** Calls first ended with their rows. In a test where one agent became 150 times slower, its responses then came too late to be seen, it looked silent, and checks got 424.
Calls now stay open 10 s longer. An agent whose late responses keep arriving has a queue: its rows keep their capacity, and get 429.

**Cost.** One run of `shard_benchmark --rate 3000`, in the `simulation` profile under `perf`, with five replicas and the generator on four busy cores: the leader took 0.46 to 0.47 CPU-ms
for a check's whole life, against an aim of about 0.1. Three quarters were in its client threads. Of those, the kernel had 22%, signature checks about 11%, and the functions of `sequencer` 6% without
their allocations. Nothing has been tuned. Two leads:

- A batch decides every row again at each vote if all its open agents are late. That benchmark sends no heartbeats, so all are. `describe_absence`, `decide_progress` and probably much of the allocation are that case.
- Each call is a boxed future with a timer and a wake-up of its own, about 7%.

## Banks whose heartbeats arrive, and whose calls or inputs do not

The fault matrix's `agent.large-packets` had 21 of 271 checks on time, mostly with 424. The agent's heartbeats are small and pass, so the leader never confirmed that the bank was late.
That confirmation existed because a *submitter* cannot be trusted to say that a bank is silent. The leader makes the calls itself, so an exchange without any vote for the row's whole collection time now
confirms it too. A deferred row has had a vote, so a submitter cannot cause this. A count for the whole agent does not suffice: each new connection passes some small frames, and resets it.
For the same reason an agent has a queue only if it answers in order.

A bank could also vote and send no input. The members then released the rows, the bank voted again, and six leases later the job expired.

| Option | Why not |
|---|---|
| Members acknowledge each input before the lease | One more hop for every check, and 180 more messages for each batch |
| Leave the bank out after a release | One worker could make any bank missing |
| **After a failed fetch, the leader carries that bank's inputs** | Chosen. It costs that bank's batches one round trip, and a worker's false request no more than that. |
