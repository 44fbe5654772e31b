# A comment after a query's semicolon was a syntax error

**Found by** an independent model tester.

**Symptom.** A PostgreSQL source whose `query` ended with `; -- open loans` was unavailable.

**Cause.** The query becomes a subquery, and only a semicolon at its very end was removed.

**Fix.** The tokenizer removes a semicolon that only comments and whitespace follow.

**Test.** `only_the_final_semicolon_is_removed`.

**Cost.** None.
