# A pattern with optional zeros overloaded PostgreSQL

A regression from [looking up every padding](padded-rows-miss-debt.md), found by an independent model tester.

**Symptom.** Under `b-[0-9]+`, the pattern of b509b2b's example plan, a check took 40 to 45 ms of the server's CPU instead of 1.9 ms. That was at 100 checks
per second, on an indexed table of 200,000 rows and four cores of a busy host.

**Cause.** Each statement had a copy of the query for each of over 120 spellings, and the server parsed and planned every one.

**Fix.** All spellings but the first are rows of a `VALUES` list, with one `LATERAL` copy of the query. The same check takes 3.9 ms.

**Test.** `test_padded_spellings_share_one_copy_of_the_query`, in `clients/python/tests/test_borrower_id_format.py`.

**Cost.** That copy is planned without the ID, so it locks every partition, and cannot use an index that needs a constant, as for `LIKE`.
A table without an index is still scanned once for each spelling.
