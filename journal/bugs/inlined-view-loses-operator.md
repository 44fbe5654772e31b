# A followed book compared `citext` case-sensitively

**Found by** an independent model tester, in a change that was never released.

**Symptom.** A view had a grouped subquery and `CASE status WHEN 'active'` on a `citext` column. A loan with the status `Active` counted as 0 until the next snapshot, so its debtor was approved.

**Cause.** Changed loans were read through a copy of the views' text, with only `pg_catalog` in the `search_path`. `pg_get_viewdef` cannot write the schema of the operator of a simple `CASE`, `IS DISTINCT FROM`, `NULLIF` or `USING`, so `=` became that of `text`.

**Fix.** Views whose stored trees have any operator outside `pg_catalog` are not copied, and are read as they are.

**Cost.** Such a view with a grouped subquery can need a scan after each change, which `check-database` notes.

**Test.** `read_keeps_the_operators_of_an_extension`, which I saw fail without the fix.
