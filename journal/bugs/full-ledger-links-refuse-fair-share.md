# With full ledger links, a bank within its fair share was refused

**Found by** `overload_of_the_ledger_links_is_refused`, which passed at b509b2b, and failed for 2 of 36 seeds later.

**Symptom.** At four times the capacity, the bank that offers half of its share got one refusal.

**Causes.**

- Its random arrivals exceeded its share for a second or two. It then got the short wait for a credit that is meant for banks with a lasting queue.
  The exception for small banks applied only to a shortage of triples, used the rate of the last 500 ms, and divided the throughput among idle banks too.
- In the queueing model, the leader also refused its jobs for the backlog. The large banks keep that at its bound, and a held job loses to newer ones, which have more time.

**Fix.** A bank is within its share if the throughput would suffice with no bank offering more than its 5 s mean and its queue. Under overload, such a bank waits for a credit
until 1.5 times the delay remains, and its job may wait in the ledger for all of its remaining time.

**Failed attempt.** The mean alone lags at a cold start, so a large bank counted as small. Its jobs waited too long, and 2 of 40 seeds had under 90% of the goodput.

**Tests.** The simulator's test is again as at b509b2b. `small_bank_of_a_small_overloaded_shard_is_served` failed before.

| Seeds in which the small bank lost a job | Before | After |
|---|---|---|
| Simulator | 2 of 36 | 0 of 40 |
| Queueing model, 24 jobs/s | 26 of 100 | 3 of 100 |

**Cost.** When the model's overloaded shard loses three quarters of its capacity, 2.8% of the admitted jobs expire instead of 2.4% (60 seeds). With shares of the peak throughput
it was 3.0%, so the leader also bounds them by 1.5 times the current rate. The simulator's goodput is about 93% of the capacity before and after. One of the 40 seeds had 88%, since a cold start wastes some collections.
At 12 jobs/s, the model still refuses small banks in the first seconds of an overload.
