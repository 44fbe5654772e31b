# A key share was never repaired over a slow link

**Bug.** HANG20, found by an independent model tester.

**How it showed.** A member with a round trip of 340 ms to its peers had no share after 40 s.

**Cause.** A repair takes three hops, and every retry, after 250 ms, replaced its session.

**Fix.** Sessions last 1, 2, 1, 4, 1, 2, 1, 8, ... retry intervals, up to 8 s. Generation and refresh keep their timeout of 3 s, within which they
repeat their messages; a network too slow for that finishes no job either.

**Rejected or failed.** Plain doubling: helpers are random, so with one member down three of four sessions can fail, whatever their timeout.

**Test.** `key_share_is_repaired_on_a_distant_network`.

**Cost.** A repair that needs many attempts takes longer.
