# Processes with different revisions

**Problem.** Each process decided from its own topology file. A member could not tell an input under keys that it lacks from a malformed one, so valid
jobs got a signed `input_invalid`, and a leader with an old file rolled the settings back. Independent model testers found ten forms of this.

| Option | Why or why not |
|---|---|
| Require equal revisions | The first operator to install would stop every check until the last one has. |
| Hand the topology out through the ledger | The file would no longer be its operator's approval, and replicas could substitute keys. |
| Name the keys in the header or in each sealed input | Exact, but it tells only after the 202, when the budget is spent, and either format needs two releases to change. |
| Never sign a failure for an unreadable input | Malformed inputs would expire instead, and valid ones too. |
| The leader compares each input's keys | About 45 bytes more for each input of every job, and a contributor still needs its own evidence before it may be missing. |
| **Workers report their keys, the leader relays them, and each agent compares its own** | Chosen. Nothing is added to a job while all keys agree. |

A contributor decides from the ledger's data and never from the submitter's, which could otherwise obtain an outage statement by lying. It returns the
members that can read its input, since three readers for each input are not three readers for all.

For the settings, an outdated replica could have been made unready. Then the first installer would make the other four unready. Logging the settings
themselves lets any replica lead correctly. It still hands over to a newer majority, since it cannot hear processes that its file lacks.

A new bank counts as a member at once, so that no check is approved without it. An outdated submitter cannot be told from one that wants to omit that
bank, so the bank [reports an outage itself](bugs/submitter-omits-joining-bank.md) until most banks have the revision.

**Wrong guess.** Three readers were taken to be enough. A test expired a job whose third reader had just been replaced, and lacked the older stock: all
three leases came from that stock, within 50 ms. Stock on which a lease has failed is now offered after stock that every member holds.

With three readers for each input, the test with random orders also got 503 for 46 of 862 checks: one agent lacked a replacement, and two other members
a new bank. A bank now contributes only if at most one live member cannot read it, so that takes three such differences, or two and a member that is down.

**Cost.** Wire version 5 and ledger format 4. One more request with each directory, one report per worker and replica every 10 s, and 16 small
requests per second between a shard's replicas. None of this was measured. One replica's file now changes the shard's settings without leading.

**What remains.** An agent that installs a removal before any replica refuses its own checks while the removed bank runs, since nothing proves the
removal to the ledger. A job that is live while its key is retired can expire.
Agents and workers of the previous release take no part in the comparison.
