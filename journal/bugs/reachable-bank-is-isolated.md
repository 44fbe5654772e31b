# A bank that every other bank reached was missing from all checks

**Found by** an independent model tester.

**Symptom.** A firewall dropped one agent's outbound connections to the other agents. It still received their requests, but 40 of 40 checks were incomplete.

**Cause.** [Isolation](early-replacement-refuses-checks.md) counted only outbound connections, and contribution requests arrive on inbound ones.

**Fix.** A connection in either direction counts. The agent is still not ready, since its own checks need the outbound connections.

**Test.** `agent_with_inbound_connections_from_half_of_the_banks_is_not_isolated`.
