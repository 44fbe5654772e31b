# An agent without a source ignored its sibling's book (SOURCE8)

**Found by** an independent model tester.

**Symptom.** An agent that still had `source = "none"` contributed zeros after its sibling's `book switch`.

**Cause.** That source had no version, so it sealed no claim, and a shard took it for a follower of PostgreSQL.

**Fix.** It is now the empty book with `as_of` 0, under the same agreement as any other. So it counts while the bank has no book, or while the newest has the same rows, which are none.
A bank's only agent claims nothing, as it reports no refused file, so it still changes its source freely.

**Cost.** Such an agent keeps an exchange open with each shard. A bank with several agents that gives up its book must first switch to an empty one.

**Test.** `agent_without_a_source_contributes_only_while_the_newest_book_is_empty`. I did not run that with the fix disabled. The tester's reproduction now passes.
