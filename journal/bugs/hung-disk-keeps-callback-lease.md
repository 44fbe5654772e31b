# STALL3: an agent whose fsync hung kept the callback lease

**Found by** an independent model tester.

**Symptom.** Its healthy sibling delivered nothing for as long as the disk hung, and reads of terminal jobs at the faulty agent never ended.

**Cause.** Each page of the outbox waits for the sync of the seen-entry file, without a timeout. The lease was renewed by another future, and counted only failed attempts at the webhook.

**Fix.** The writer of that file publishes its progress, and the lease, the callers and the readiness all follow it. After one lease period (500 ms) or an error, the agent stops claiming an exclusive lease. After the request timeout (3 s), callers get 503 and `/readyz` names the fault. A slow sync counts until a prompt one follows: otherwise two equally slow agents would take the lease from each other before either had a page. They now act as two agents with a failing endpoint do, as holder and fallback.

**Test.** `test_sibling_delivers_while_the_holders_disk_hangs`, which fails on 28eb9ef9. In the tester's script the latest of 14 verdicts arrived after 0.7 s.

**Cost.** An agent whose every sync takes over 3 s returns no result; it did before, late. An agent that cannot write the file is no longer ready.
