# Errors in `node.toml` quoted values

**Bug.** LEAK15, found by an independent model tester.

**How it showed.** A database URL under the key `source`, a negative amount, or a borrower ID as a key appeared in the log.

**Cause.** Only serde's `invalid type` was shortened. `invalid value`, `unknown variant` and `unknown field` quote the input too.

**Fix.** All four lose the input. An unknown field stays only if it consists of lowercase letters and underscores. The top-level table passes through
the same function.

**Test.** `a_toml_error_quotes_no_value`.

**Cost.** A misspelled variant is no longer quoted; the key and the valid variants are.
