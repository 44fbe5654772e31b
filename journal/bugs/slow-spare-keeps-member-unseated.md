# STALL8: a slow spare kept a recovered member unseated

**Found by** an independent model tester, on processes.

**Symptom.** A member is slow for 3 s, and the only spare has a slow link. From then on 75 to 100% of the checks get 429, with five healthy members.

**Cause.** Any guest, even one that had just stalled an epoch, was preferred to a member that had once been slow. The member could return only by a trial,
which each stall ended, and which each resignation of the coordinator put off by another 10 s.

**Fix.** After a stall, a seat goes to the member or guest that was found slow least recently. So the two alternate until one of them works.

**Test.** `recovered_member_takes_the_seat_of_a_guest_that_stalls`. It failed without the fix.

**Cost.** If a stall is wrongly blamed on the only guest, a slow member can have its seat back for up to 10 s.
