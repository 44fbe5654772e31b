# The leader's byte limit was below an agent's pending checks

**Found by** an independent model tester, as a lead: the leader drops a caller's requests beyond 32 MiB.

**Symptom, from the code.** Such a call is not left waiting: the transport ends it as unanswered, and the agent repeats it after 20 ms. But its outcome then counts as unknown, so a later 429 or 422 becomes a 503.

**Cause.** An agent can have 12,288 pending checks. A submission to 128 banks has up to 4,631 bytes, so the byte limit could come first, at about 7,200.

**Fix.** The limit is 5 KiB for each call that a link can have in progress. That leaves each of the 12,288 checks about 2 KiB for a hold's entry, whose own limit is 4 KiB. Larger entries are not covered.

**Test.** `byte_limit_of_a_caller_holds_the_longest_submission_for_each_call` fails without the fix. The 503 was not reproduced on processes.

**Cost.** One caller can have 80 MiB of requests in progress at a replica.
