# A failover that lost a booking dropped its hold too

Found by an independent model tester.

**Symptom.** A loan was booked on the primary, and its hold was closed. A standby without that commit was promoted. Neither the hold nor the loan counted, and a rival was approved.

**Cause.** A followed book counted as having every booking so far, so a loan that it lacked counted as repaid.

**Fix.** A booking has its book's timeline. A promoted server reports the time of its last replayed commit, and its book can lack any booking of an earlier timeline from then on. The hold counts beside such a book, unless that has the loan.

| Option that was not built | Why |
|---|---|
| Count every booked hold of an earlier timeline whose loan is absent | Each failover would decline the borrowers who have repaid a loan within its hold's time to live |
| Compare WAL positions | Only the timeline's history file has the fork's position after a restart, and the agent's role cannot read it |
| Make the hold funded again | That would last, and the desk could delete it. But a closure is final for every other rule of the holds, and its `id` may be in use again. |

**Tests.** `booked_hold_counts_again_only_if_a_failover_can_have_lost_its_loan`, `promoted_standby_names_the_bookings_that_it_can_lack`, and the tester's script. The mutation `hold-ignores-failover` reverts the fix.

**The first fix was incomplete.** A second independent model tester and a model review showed that a stored `as_of` precedes the commit, and that a standby or a server that has replayed no commit reports no time. A booking now has the ledger time of its observation, and a server without that time can lack every booking.

**Cost.** A hold counts again once its loan is repaid, for as long as its claim is stored, if the loan was booked after the last replayed commit or the server reports no such time. That includes a lost loan that was booked again. This regression stays, since it declines where the old bug approved.

**Open.** A crash or a second failover replaces the server's time with a later one, and a server whose clock is ahead reports a later one too. A claim is removed a week after its booking or at its expiry. A restore from a dump, or a crash without `synchronous_commit`, starts no timeline. The bank's book is then wrong in the same way as for any other lost loan.

**A third tester found three more cases.** Two lost loans whose holds had one `id` counted as the larger; booked claims are now grouped by their `loan_id` (`two_booked_loans_whose_holds_had_one_id_both_count_beside_an_earlier_book`).
A lost increase of an existing loan leaves a row that looks like its booking. Counting the hold beside every such row would count each recent loan twice after a failover, so that stays. So does the double count of a loan that is booked again under another `loan_id`.

The first tester also returned to an earlier CSV export under a later `as_of`, which drops the hold likewise. That `as_of` is untrue, and the manual now says so.

## A standby reports the former timeline (open)

Found by an independent model tester, on PostgreSQL 15 and 18.

**Symptom.** With `mode = "snapshots"`, a failover lost a booking, and a listed standby then followed a new primary that the agent did not reach. Rivals were approved until that standby's next restartpoint.

**Cause.** A standby's timeline comes from its control file, which can lag until a restartpoint. Its book then has the new primary's commits under the former timeline, so it counts as having the booking.

| Option that was not built | Why |
|---|---|
| Read `pg_stat_wal_receiver.received_tli` | It is NULL without `pg_read_all_stats` or a running receiver. It also precedes the replay, so a standby with the former primary's rows could pass as current. |
| Count every booked hold beside a standby | It would decline each borrower who repays within a hold's time to live, without any failover |

**Test.** The expected failure `standby_that_follows_a_promoted_server_names_the_bookings_that_it_can_lack`.
