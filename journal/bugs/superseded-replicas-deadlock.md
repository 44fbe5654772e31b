# Two superseded replicas blocked each other's recovery

**Found by** two independent model testers, in the unreleased fix for [two machines with one key](replaced-replica-still-counts.md).

**Symptom.** Two replicas had once booted with a fast clock. They restarted beside one running peer, and reported another process with their key. No forced recovery helped.

**Cause.** Their new incarnations were below the former ones. Each needed the probes of two peers to take a higher one, and the probe of a superseded peer was refused before it was counted.

**Fix.** Such a probe counts: it shows that the peer's calls reach this process. A boot also starts above the incarnation on its own disk, so it is rarely superseded at all.

**Tests.** `two_superseded_replicas_reclaim_their_indexes_beside_one_peer` and `a_boot_with_a_fast_clock_supersedes_no_later_boot_on_the_same_disk` in the replication simulator.

**Cost.** None.
