# The plan timeout follows measured leases

**Problem.** A plan got 100 ms, seven round trips and 1 ms for each row. On 400 workers at 6,000 checks/s that was 170 ms for leases that took 360. Every second lease got a further plan,
whose two newcomers fetched every input and evaluated every row again.

**Decision.** The last part is twice the mean time for a block in the recent leases that their first plan finished, and at most 32 µs.
