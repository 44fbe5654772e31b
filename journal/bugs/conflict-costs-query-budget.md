# An idempotency conflict costs a unit of query budget

**Found by** an independent model tester.

**Symptom.** A desk reuses a key for another borrower before the first job's deadline, and gets 422. After three such requests, that borrower's first valid
check gets `budget_exhausted`.

**Cause.** Contributions are collected before the conflict is known. The ledger counts one as used if any job with its ID has a deadline in its span.

**Fix.** A charge records the earliest deadline of its contributions, and the contributor asks the ledger only about jobs from that deadline on. It then
checks itself that the history is complete from the first contribution. The deadline is in a record beside the bucket, so b509b2b can still read the store.

Looking for the saved job before every collection was rejected: it adds a linearizable read to each check.

**Tests.** `idempotency_conflict_costs_no_budget`, `answer_about_a_later_first_deadline_refunds_nothing`.

**Cost.** One more record for each check, and one more read of the ledger for each refund. Conflicts under one key still cost one unit if their deadlines
enclose the saved job's.

**Open.** `charge_covers_no_deadline_between_those_of_its_contributions` is expected to fail. A charge would have to list its deadlines, which has not been tried.

[The journal](../agent-journal.md) has since replaced this mechanism.
