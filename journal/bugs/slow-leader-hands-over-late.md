# A leader with a slow outbound link handed over late

**Found by** an independent model tester. It was a regression of "Keep the leader under a load that fills any replica's link" ([design](../consensus-full-links.md)), and release 28eb9ef9 did not have it.

**Symptom.** At 50 checks/s, only the leader's outbound link dropped to 1 Mbit/s, with a queue of 1.1 s. It led for another 2.6 to over 8 s, and 64 to 96% of the checks failed. 28eb9ef9 took 1.2 to 2.1 s.

**Cause.** The handover waited for the link test, whose request waited in the leader's queue. The lease expired first, which discarded the detector and the test. The queued requests still arrived, with a queueing delay that extended the followers' timeouts, so nobody was elected and the leader resumed its term.

**Fix.** A leader that extends its followers' timeouts must end its term itself when its queue exceeds its lease.
- After half a second of slowness, a lease age of 500 ms starts the handover, unless the test has already found no faster link.
- A slow leader whose lease has expired transfers leadership at once.
- With a queueing delay of 250 ms or more, a handover does not wait for the accepted commands.

A first version waited for the detector's whole second and a median latency of 500 ms. It took 2.6 to 4.3 s on processes, since the transfer request also waits in the queue.

**Test.** `a_leader_whose_queue_exceeds_its_lease_is_replaced` takes up to 3.5 s without the fix, and 2.1 s with it, against a limit of 2.5 s. The tester's script measured 1.9 to 2.3 s on processes, with no failed check in six trials.

**Cost.** An overload of equal links changes the leader if the lease age reaches 500 ms before the test has a result. The handover is still about 0.5 s later than in 28eb9ef9, and a longer queue delays it further.
