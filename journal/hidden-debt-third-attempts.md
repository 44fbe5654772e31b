# Third attempts at hidden debt (KW2, KW7 to KW9)

## A plain rename at one agent (KW2): nearly closed while that agent runs

The earlier attempts looked only at a paused agent. I first measured the case without a fault: two agents, a new debtor renamed over one book, and one check. These are approvals of that debtor, of 10, in a development build on three busy cores:

| The rename is at | The check follows after | Before | After |
|---|---|---|---|
| The agent that the leader asks | 0 or 50 ms | 0 | 0 |
| Its sibling | 0 ms | 10 | 1 |
| Its sibling | 50 ms | 10 | 0 |

An agent that no check asks looked at its file once a second. It now waits on its existing inotify descriptor, so the gap is one report to the shards. `rename_is_published_without_a_lookup_or_a_health_check` shows that. The cost is one thread.

| Option | Decision |
|---|---|
| A second inotify instance for renames | Rejected: a local cluster of 120 agents would exceed the default of 128. |
| The sibling looks at its file in the budget's exchange, which each contribution awaits anyway | Not built. A bank's own checks have no such exchange, and a sibling that takes 250 ms is passed over. |

No design closes the rest. A paused agent with a new file and one without send the same messages, which are none, and so does one that another host's rename has not reached. The expected failure stays.

## Faulty files that equal correct ones (KW7 to KW9): no fix

Each expected failure in `csv_book/contract_tests.rs` builds a faulty file that is byte for byte a correct book, so any rule that refuses it refuses that book too. I looked for evidence outside the file instead:

| Case | Evidence | Why it fails |
|---|---|---|
| KW7: omitted loans under the export's own totals | A loan of the previous book has gone | So has every repaid loan. A new loan that was never exported leaves no trace. |
| KW7: stale rows under a new `as_of` | The same loans as a replaced book | This part was decidable, and had a gap that is [now closed](bugs/as-of-column-hides-replaced-rows.md). Rows of the current book are also those of a day without bookings. |
| KW7: a future `as_of` that has passed | A sibling that saw the file earlier | Decidable only if one did. Not built: the shards would store each refused file. |
| KW8: a typing error | A check digit | It exists, and only the consortium knows whether its IDs have one. |
| KW8: a short and a long ID under two schemes | A row whose ID ends the requested one | Under Russian or Brazilian IDs those are two borrowers, who would get signed failures. Under one scheme the short form was padded, which is [fixed](bugs/short-id-is-zero-padded.md). |
| KW9: a plain book that is cut at a line's end | It is a prefix of the previous file | A cut of a new export is not, and the repayment of the last loan is. A loss of over a tenth already needs a confirmation. |
| KW9 | Trial clusters require the contract | That removes plain books, on which the documented trial relies. A deployment refuses them. |

## A model review of these arguments

A model that had written none of them read each argument against its test and the code. It ran only what it fixed.

| Row | Verdict |
|---|---|
| KW2, a paused agent | Holds. The test's first check needs the sibling to answer while the first agent is silent, and its second needs it not to, on the same messages. |
| KW2, a running agent | A cost, and no proof. Asking the sibling before each contribution would close the last request's gap, at a round trip for every check. A timeout would reopen it, and `book switch` closes it already. |
| KW5 | Holds, but equal databases do not prove it: a follower also sees the log. The logs are equal too, since a job that stops after `DELETE` and one `INSERT` writes what a job does whose other loans were repaid. An agent that has seen the relation empty could wait for most of its former rows. That has no sign of the load's end, so it only narrows the fault, and was not built. |
| KW6, the index | Did not hold. It was rejected because logging the `ctid` would not cover every case, although it covers each written row. [That is fixed](bugs/postgresql-damaged-index.md), and an unchanged row remains. |
| KW6, the drill | Holds while a failover needs no operator: the primary is unreachable in both, and the promoted host is the same. |
| KW7, KW8, KW9 | Hold: each faulty file is a correct book. The claim for a followed book's earlier export, that only an agent which never read the later one is misled, [did not](bugs/postgresql-followed-book-earlier-export.md#a-control-row-for-each-loan), and is fixed. |
| SOURCE11 | Did not hold. A role without privileges cannot tell branches apart, but it can refuse, and a sum can be divided. [Fixed](bugs/postgresql-unit-of-one-branch.md#one-invariant-for-every-shape). |
| SOURCE14 | Holds. The same row is a correct ID and a rounded one, so a nearby check either fails or can hide debt. Refusing the book gives no wrong answer, but 20 million random IDs have about 20 such rows. `has_exact_ids` supplies the missing fact. |
