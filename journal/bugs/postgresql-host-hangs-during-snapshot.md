# A hung host kept a snapshot for ten minutes

SOURCE15, found by an independent model tester.

**How it showed.** A host stopped during a snapshot. The bank stayed missing for over ten minutes, although another listed host was healthy.

**Cause.** A load did not watch the health checks, and the delay after its failure was as long as the load, whichever hosts were healthy by then.

**Fix.** A load leaves a host as soon as only others are healthy. While none is, it goes on, since a busy server can miss a health check. The delay after a failure applies only to the hosts that were tried.

**Test.** `failover::host_that_hangs_during_a_snapshot_is_left_for_the_promoted_one`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** A standby that misses one health check during a snapshot loses that snapshot to the next host.
