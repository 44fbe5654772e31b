# Reads of a table with many partitions fall behind

Found by an independent model tester. It is open, and release 28eb9ef9 has it too.

**How it shows.** With 240 monthly partitions and 1,000 updated loans a second, over nine in ten checks were incomplete on PostgreSQL 15, on four shared cores. The tester saw no failure at 300 a second, with 60 partitions, or on version 18.

**Cause.** A `loan_id` does not name its partition, so a read searches every partition's index for each changed loan, in both relations. That takes 0.9 ms a loan, about the interval between two commits, so each read has more changes than the previous one.

**Attempts.** These are the least of three runs on version 15, in milliseconds, for 240,000 loans.

| Query | 1 changed loan | 100 | 1,000 |
|---|---|---|---|
| `read_changes`, for each loan | 14 | 138 | 889 |
| `read_changes`, for all loans at once | 95 | 143 | 621 |
| `loan_id = ANY (array)` on one of the two relations, without the check of the indexes | 8 | 34 | 180 |

The last would about double the rate at which reads fall behind, but still searches each index for each loan. Where no index serves it, the server compares every row with every ID. It was not installed.
A snapshot instead of a slow read makes the bank missing too, and is followed by the same reads. A fix needs the partition in the log, and a copy of the views that reads only that one.

**Test.** `plans::read_searches_only_the_partitions_of_the_changed_loans` is the expected failure. It counts index scans, and measures no time.
