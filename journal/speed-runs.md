# Runs on separate machines after 28eb9ef9

Each series names the question that one 32-core machine could not answer, written before its machines were started.

## First series: one shard

**Question.** What bounds one shard on separate machines: at the peak with a 20 ms round trip, under overload, with one agent machine held to a third of its CPU time, and with two agents for each bank?
On one machine all roles share the same cores, so a starved agent cannot be told from a starved worker, and there is no tunnel.
