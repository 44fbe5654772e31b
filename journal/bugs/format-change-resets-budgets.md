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

**Cost.** One more record for each check. An inherited level is not refundable, and can be that of a similar ID.

**Queries that b509b2b counted** have no such record. At its first start on such a store, the agent saves the format in `query-budget/former-format`. Under another format, it walks
the former pattern's automaton to list the keys that differ from an ID only in separators and leading zeros, and inherits the highest of their buckets. Tests:
`former_search_keys_have_the_separators_and_zeros_of_the_former_pattern` and `budget_continues_from_a_former_bucket_without_a_peak_level`.

After a change of the format, that costs two searches for each request, of at most 1,024 prefixes and 16 keys each. So under a pattern that allows punctuation anywhere, it finds only the spellings with the fewest separators.
A format that was replaced before the agent's upgrade is recorded nowhere.

**Failed attempt.** A model tester found that the first version took up to 4 ms for a check, since it built the automaton's states each time and searched without a former
format too, and that a damaged file stopped the agent. Another found that an added agent's copy of the store lacked the file while it was beside the store.
`upgraded_budget_store_contains_its_id_format` checks its location.
