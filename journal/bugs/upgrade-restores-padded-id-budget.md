# The upgrade restored the query budget of a padded ID

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{7,8}-[0-9K]`, a desk exhausted `01234567-4` at b509b2b. After the upgrade, `1234567-4` got three more verdicts.

**Cause.** b509b2b counted under the padded key. Former keys were searched only after a change of the format.

**Fix.** An agent whose store is from b509b2b also inherits the highest level among the ID's spellings under the current format.

**Test.** `queries_under_a_padded_id_count_after_the_upgrade` in `crates/bulwark/tests/cluster/upgrade/budget.rs`.

**Cost.** Such an agent lists the spellings for each check, and reads their buckets until the borrower's first charge.

## Padded IDs with optional punctuation

**Found by** a second independent model tester.

**Symptom.** The upgrade still restored the budget of `B012-34567` under `B([0-9]{3}-)?[0-9]{4,8}`, and that of `07.654.321-6` if its points are optional.

**Cause.** The first ID's former key is marked as an ambiguous spelling, and those were skipped. The second's kept the points, and only the reduced ID was padded.

**Fix.** The former pattern is also searched under an unchanged format, for the texts that have the ID's search key.

**Rejected.** Without that filter, `1-23` would inherit the queries of `12-3`. The list of paddings stays, since a search finds at most 16 keys.

**Test.** `former_keys_under_an_unchanged_format_are_the_other_spellings_of_the_borrower`.

**Cost.** An agent whose store is from b509b2b runs the bounded search for each check.
