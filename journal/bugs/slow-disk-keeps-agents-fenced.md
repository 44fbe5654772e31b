# A slow disk kept a bank's last agent out

CLAIM20 and CLAIM21, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** With an fsync of 300 ms, a fenced agent never joined again. With a one-way cut it joined after each fence, which refused its sibling's claims.

**Cause.** It tested its own disk and its own calls, whether or not any sibling could fence it.

**Fix.** It asks each sibling that could fence it to store an empty claim list there, which is the very call that causes a fence. Without such a sibling it joins at once.

**Test.** `slow_disks_never_leave_a_bank_without_a_vote`, `agent_that_its_sibling_cannot_call_stays_fenced`, and the model with `hold-slow-disk-blocks-join.patch`.

**Cost.** None.
