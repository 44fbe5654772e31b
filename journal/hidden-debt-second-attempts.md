# Second attempts at three ways to hide debt

## Rounded free-form IDs: fixed

A plain book was refused only if nine tenths of its long IDs ended in zeros, and the test of a request's rounded forms ran only under declared schemes. Nothing needs that condition: a free-form number has one canonical form.
So it is removed. The reading also found a gap under declared schemes. The cell `1.23457E+17` refuses a book, but a spreadsheet that opens that file and formats the column as a number writes `123457000000000000`,
which matches the template. The rounded forms now include those of 3 and 6 significant digits, for IDs of 12 or more digits.

| Option | Decision |
|---|---|
| Refuse any book with one long ID that ends in zeros | Rejected: a tenth of all 16-digit IDs do. |
| Test the request's rounded forms | Chosen. Only a borrower whose rounded form has a row is affected. |
| Test every number of significant digits | Rejected: with consecutive IDs, nearly every check would fail. |

The cost: a correct book with the ID `100000000000` fails the checks of the next 500 million IDs, until it sets `has_exact_ids`. A check of a long numeric ID has two more index lookups, which were not measured.

What stays: a loan of `123456789012` that is exported as `123456790000`, and a correct loan of the borrower `123456790000`, are the same bytes. So are a rounded row and a correct one for the check of the row's own ID, which counts the debt and hides none.

## A plain rename at a paused agent: stays

| Idea | Why it fails |
|---|---|
| Each agent needs a lease from its siblings | A dead agent and a paused one both renew none. Either the sibling stops for good, or it answers after the lease, from the former book. |
| An agent with siblings ignores a plain rename | Both agents then approve the debtor. |
| A second process watches the file | A paused host or a partition silences it too. |

The two inputs: agent 0 is paused and its file is replaced; agent 0 is paused and it is not. Agent 1 and the shards get no message in either, and in the second agent 1 must approve.
A rename has no acknowledgement that could be withheld, whereas `book switch` has. The expected failure BOOK2 shows both inputs.

## A damaged index between snapshots: one cause fixed

The server records the collation version under which its indexes were sorted, so an upgrade of the C library or ICU is decidable before any row is missed. Each snapshot of a followed relation now refuses such an index.
The cost: a bank must reindex after such an upgrade even if the order is unchanged, or use snapshots alone.

| Idea for other damage | Why it fails |
|---|---|
| The trigger logs the change of the row count | A view may filter the new row, as it does a closed loan, so the count says nothing about the view's rows. |
| The trigger logs the whole row | A join also needs unchanged rows, which it finds through an index. |
| A snapshot whenever a changed loan has fewer rows than before, or none | Each repayment and each filtered row would make the bank missing for a snapshot, which takes 15 s for 20 million loans. |

The two inputs: loan 4 is inserted and the index lacks it; loan 4 is inserted and deleted. `changes::periodic_snapshot_corrects_what_a_damaged_index_hides` asserts that both reads return the same bytes.
This is a limit of a read of changes, not of the agent: a scan of the table tells them apart, and `snapshot_interval_seconds` bounds the interval.
