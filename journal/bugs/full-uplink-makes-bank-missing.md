# Load that fills one bank's uplink makes it missing (open)

Found by an independent model tester.

**Symptom.** One bank's link to all peers had an MTU of 1,500, a queue of 100 ms, and 0.3 to 1.0 times the rate that 60 checks/s need. In 10 of 15 phases of 900 checks, 5 to 208 were charged as incomplete instead of refused.

**Cause.** Not traced. Probably the drops stall TCP, and the leader takes the silence of both votes and heartbeats for the bank's [own delay](../slow-banks.md).

**No fix was tried**, and it has no test: the sequencer's model has no retransmissions.
