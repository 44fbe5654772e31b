# A fenced agent approved a check under a funded hold

CLAIM2, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** An agent that was paused during a funding accepted a new check under that `id`, which excluded the funded loan.

**Cause.** The 409 depended on one agent's memory, and a vote excluded every claim of the check's hold.

**Fix.** A sibling that stores a claim replies with the hold's funded claims, and the submitter tests again. A vote excludes a funded claim only if the check's own claim was funded with it.

**Test.** `agent_that_has_missed_a_funding_refuses_a_check_under_that_hold`, and the model.

**Cost.** None.
