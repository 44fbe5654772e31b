# At the connection limit, a check waited for seconds without an answer

**Found by** an independent model tester, as a lead: checks with a timeout of 3 s took 9 s, and got no 429.

**Cause.** Only a connection that had been idle for 500 ms made room. Clients that reused theirs at once kept every slot, and new connections waited in the kernel's queue.

**Fix.** While a connection waits for a slot, each response closes its own connection.

**Test.** `reused_connections_do_not_keep_a_new_one_waiting`, which was not run without the fix. With 240 clients at an agent with a limit of 200, the slowest request took 11.9 s before, and 0.1 s after.

**Cost.** Beyond the limit, clients reconnect for each request. A new connection still waits for the next response if every slot has a long poll.
