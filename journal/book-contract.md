# One contract and one index for every book

## Problem

At 1ae7cd0 a CSV book under the default settings could still approve a debtor. Each case had an expected-failure test: a joint holder in an undeclared
column (`joint200000001`, `see 2024`, an ID without a digit), debt with a reversed sign, and an old export with a new modification time. The scan that
looked for further holders also refused correct books (`10 of 30`, `LN-200000001`). Each repair of one direction opened the other, because the two files were
the same text. A row that a join had doubled counted twice, and nothing could tell it from two equal loans.

The missing facts are known only to the bank, so the file must state them: which loan a row is, what each column means, whether credits exist, and when
the data was current.

## The contract

| Question | Chosen | Rejected |
|---|---|---|
| What do the totals sum, with a row for each holder? | Loans or rows, the same in all three columns. A general ledger has loans; existing exports sum rows. | Only loans breaks those exports, and only rows rules out independent totals. |
| What does the count count? | Rows | With loans in both the count and the totals, a lost second holder is undetectable. |
| Rows of one loan with different amounts | Refused | Counting each: a `loan_id` that is unique only within a customer would merge loans in a joint position. |
| `as_of` without a UTC offset | Refused | Assuming UTC or the agent's zone misorders books by hours. |
| An unattributed loan counts with | Its largest amount | The balance alone admits any number of payments without a balance. |
| Several things are missing | One error lists all, after a whole pass | Refusing at the header would take up to five exports to get right. |

Plain books keep the scan of undeclared cells, in `plain_columns.rs`. Trial clusters must read their files unchanged, extra columns included, and must still
refuse what they refused. Refusing the columns breaks the first, and dropping the scan the second.

A wrong guess: that a plain book should never have its `loan_id` checked. A trial of a real export, and `book check` without a configuration, then accepted a
doubled loan. A file with an `as_of` line, which no earlier release read, is now checked in either mode.

## The index

It must find a borrower's loans, replace one loan for the PostgreSQL source, count a shared loan once for several applicants, and fit 64 bytes for each loan.

- A holding has the 16-byte borrower key, 80 bits of the loan ID's hash and three signed 36-bit amounts: 40 bytes, sorted by loan. A link has 32 bits of
  the borrower's hash and the loan's key: 14 bytes, sorted by borrower. The holding confirms the link, so a collision of links costs only time.
- Two of 20 million loans share a key with a probability of 2 in 10^10, and the seed changes at each start. To name a repeated loan, the source is read again.
- Both are 1,024 sorted vectors, and a change moves the entries of one. Not built: an immutable array with an overlay of changes, which grows until the next
  load; and two hash tables, whose empty slots exceed the budget at most load factors.

The first version (c2d0a1dc) kept the vectors on the heap. Its entries took 56.7 bytes for each loan of the benchmark, which has 1.05 holders for each. The process took more:

| Storage | Resident bytes for each loan after a load | After a switch | Peak of the first load |
|---|---|---|---|
| Heap, 100 lookups/s, 10 million loans | 147 | 215 | 147 |
| Heap, 50,000 lookups/s | 70 | 84 | 149 |
| Heap, with mimalloc's purge delay at 0 | 59 | 59 | 108 |
| Heap, reserved from the file's size, and a forced collection after each load and drop | 67 | 75 | 101 |
| **A mapping for each large vector, reserved from the file's size** | **58** | **59 to 61** | **81** |

The heap rows are single runs. mimalloc purges only during later allocator activity, and nodes set its delay to 30 s for the sake of workers, so a delay of 0 was
no option. The forced collection was expected to equal it, and did not; the cause was not found. A real agent with 20 million sole loans has 57.5 bytes for each, before
and after a switch.

## Cost

- A load takes about twice the CPU time: `book check` of 5 million plain rows took 3.5 to 3.8 s, against 1.8 to 2.3 s at 1ae7cd0 (development builds, three
  alternating runs, three busy cores). There are two tables to scatter and sort, and each row is hashed for its loan and for the digest. A profile has 15% in adding
  a row, mostly stalls at those two hashes. Smaller batches and a cheaper content hash gained nothing beyond the noise of that host.
- Lookups wait about half a second after the rename of a switch, while the agent hashes the 1 GB file, as at 1ae7cd0. On a real cluster of six banks, 451 of 451
  checks at 20/s were complete and right during the switch of 20 million loans.

## Joint checks and funded loans

A lookup takes the applicants of several checks and the funded loans together, and answers from one book. With two calls, a switch in between could report a loan as booked beside a position that lacks it.
The index is unchanged, at 54 bytes for each pair of a loan and a holder.

Equal rows of two holders under one `loan_id` counted once in any book. In a plain book that numbers each borrower's loans from 1, that undercounted a couple with equal loans. Now one repeated `loan_id` anywhere
makes every row count, and no funded loan is found. Counting every row of every plain book was rejected, since a trial cluster could then show no shared loan.
