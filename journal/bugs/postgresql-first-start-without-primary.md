# A new agent never used the promoted standby

Found by an independent model tester.

**How it showed.** An agent first started while the primary was down. After the promotion it said that the former primary was not listed, until its file was deleted.

**Cause.** It had seen no primary on the former timeline, and took that for an unlisted one.

**Fix.** In the mode `follow` a working setup lists its primary, so a listed host that is silent counts as the former one. With snapshots alone, a list of standbys is ordinary, and the promotion can be a drill, so the manual step stays.

**Test.** `failover::agent_that_first_starts_without_the_primary_follows_the_promoted_standby`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** None.
