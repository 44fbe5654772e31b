# A reachable bank that could not ask for a probe was missing

Found by an independent model tester, in the fix of `unreachable-bank.md`. No release has it.

## How it showed

A firewall dropped one agent's outbound connections to the other agents. Theirs to it worked, with a round trip of 40 ms. After about 40 idle seconds its `/readyz` said
"no other bank can connect to this agent", and five simultaneous checks went ahead without it, in two of two runs. Without the rule, and in b509b2b, all were complete.

## Cause

A request for a probe needs an outbound connection, and counted as unanswered although it was never sent. The other agents' requests hid that until one gap
reached 2 s, after which they no longer asked this agent.

## Fix

With each heartbeat an agent samples three agents, and sends a probe to those of other banks that are late and connected.

An open inbound connection was rejected as proof: it outlasts a partition by the 15 s of TCP keepalive.

## Tests

`late_agent_gets_a_probe_without_a_request`. On real processes the agent stayed ready for 78 s and contributed, in two of two runs.

## Cost

A late agent gets about 12 small messages a second for each shard. An idle agent that cannot ask is still late for moments, until a probe arrives.
