# The limit on lookups refused an honest desk while connections were idle

**Found by** an independent model tester.

**How it showed.** One desk sent 20 checks per second to a bank whose PostgreSQL query took 50 ms. 85 of 300 got 429, and none before the [limit](flood-excludes-bank.md).

**Cause.** A submitter could use only 4 of the 16 connections, even if no other submitter wanted one.

**Fix.** Each submitter keeps its 4 lookups, and all share 8 more.

**Test.** `busy_submitter_uses_idle_connections_and_blocks_no_other`.

**Cost.** Two submitters can occupy the pool, instead of four. That is [fixed too](flood-excludes-bank.md).
