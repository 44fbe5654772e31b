# Reading positions

## Problem

An unknown borrower contributes zeros, so every misread of a book fails silently toward approving a loan. The rule is that anything
doubtful is an error.

## CSV

44 variants of the example book, as spreadsheets and people save them: 28 gave the same positions, and 14 were refused with the row, the
column and the cause. Of the other two, a header without rows is an empty book, and a `Total` row became a borrower named `Total`, which changes
no real borrower's position.

| Input | Decision | Reason |
|---|---|---|
| `1234.00` | Refused | It can be formatted cents or dollars, a factor of 100 apart. |
| `1,234` | Accepted only if another amount has two commas | Otherwise the comma can be a decimal separator. |
| `9E+06` | Refused | A spreadsheet has usually dropped digits. |
| ID `1.23E+11` | Refused | No request would match it, so the borrower would have no debt. |
| Several rows above 2^34 - 1 in sum | Sealed as 2^34 | The circuit reports `input_out_of_range`. An unbounded sum could wrap around the field. |

## Reloading

Each lookup calls `stat`, so a replaced file applies to the very next request, which polling would not give. In a profile, all file
system work (this call, the audit line and the budget journal) was 3.5% of the agents' CPU.

The first version (`8c51d6b`) made every request wait for a reload, so a book that takes more than 2 s to parse would have failed all of
the bank's checks. Requests now wait 250 ms, and then use the previous book until the new one is ready. A *malformed* replacement does not
fall back, since nothing would bound how stale the old book gets.

## PostgreSQL

This was the first version; `agent-postgresql.md` has what replaced it.

The bank's query is wrapped in one that casts the three columns to text, and the agent parses digits. Casting to `bigint` would round
`2315.01` without a word, and reading `bigint` directly would refuse the `numeric` that `SUM` returns. A failed query is logged by its
SQLSTATE only, because the server's message can quote the borrower ID.
