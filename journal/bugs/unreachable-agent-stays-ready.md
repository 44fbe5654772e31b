# An agent that no replica could reach stayed ready for 18 s

**Found by** the fault matrix's cells `agent.inbound` and `agent.large-packets`, in one of their first runs each.

**Symptom.** The agent's own checks got 503 and its bank was missing, while `/readyz` answered `ready` for 18 and 21 s.

**Cause.** An agent counts as reachable while a replica has a connection to it. Unless a vote was in flight at the fault's start, its ends of the dropped connections sent nothing, and so stayed open until the keepalive after 15 s.

**Fix.** At each heartbeat, the agent probes a shard's connections if none of them has had a write for 0.4 s.

**Test.** `checking_an_idle_inbound_connection_shows_that_it_is_dropped`, which tests a new function, and both cells.

**Cost.** While a shard is idle, each replica gets two probes a second from each agent. That was not measured at full size.
