# LEAK11: changing the ID format restores query budgets

**Found by** an independent model tester.

**Symptom.** After `authority configure` makes a pattern's hyphens optional, a submitter with an exhausted budget gets a whole new one for the same ID.

**Cause.** A bucket's key is the ID under the current format. A bucket inherits only from the keys without a format.

**Fix.** Beside the buckets, the store keeps the highest level among the IDs that differ only in punctuation and leading zeros, and the format of their newest
charge. Under another format, that level becomes the floor of each such bucket but the one that reached it.

| Rejected | Why |
|---|---|
| One key that no format changes | Two borrowers that a format separates would always share a budget. |
| Remember the former formats, and inherit from the ID's key under each | `123456789` has no key under a format that requires hyphens. |
| Exhaust all budgets at a change | No check would be approved for 10 days. |

**Tests.** `change_of_the_id_format_restores_no_query`, `budget_continues_across_formats_and_stays_separate_within_one`.

**Cost.** One more record for each check. An inherited level is not refundable, and can be that of a similar ID. Queries that b509b2b counted have no such
record, so only the first declaration of a format preserves them.
