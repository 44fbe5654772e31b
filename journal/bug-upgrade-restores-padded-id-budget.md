# The upgrade restored the query budget of a padded ID

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{7,8}-[0-9K]`, a desk exhausted `01234567-4` at b509b2b. After the upgrade, `1234567-4` got three more verdicts.

**Cause.** b509b2b counted under the padded key. Former keys were searched only after a change of the format.

**Fix.** An agent whose store is from b509b2b also inherits the highest level among the ID's spellings under the current format.

**Test.** `queries_under_a_padded_id_count_after_the_upgrade` in `crates/bulwark/tests/cluster/upgrade/budget.rs`.

**Cost.** Such an agent lists the spellings for each check, and reads their buckets until the borrower's first charge.
