# A replaced process's unused rotation request readmitted it

**Bug.** A variant of [an old request's readmission](stale-rotation-request-readmits-replaced-key.md) and of LEAK9, found by an independent model tester.

**How it showed.** An agent made its rotation requests, and was replaced before `rotate begin`. The authority accepted them, although only the former
machine had their keys.

**Cause.** Only keys that had been in a topology counted as retired.

**Fix.** The key history has the revision that last replaced each process, and a request must name it. The former machine cannot install that revision.
Naming the current key in every request would have made an authority of b509b2b refuse all of them.

**Test.** `no_rotation_uses_a_pending_request_of_a_replaced_process`.

**Cost.** A process that this release has replaced needs this release's `install` and `rotate` for its requests.
