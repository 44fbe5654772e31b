# An agent that had missed worker replacements failed other banks' checks

**Bug.** RESULT5, found by an independent model tester.

**How it showed.** After three replacements that one agent lacked, every check of another bank ended as `input_invalid`. After two, with a third
member down, they expired. The agent was ready.

**Cause.** It sealed to the former workers' keys, and nothing told it so.

**Fix.** It compares its sealing keys with those that the members report. With too few live readers it seals nothing, is missing, and is not ready.

**Test.** `an_agent_that_missed_worker_replacements_is_missing_and_says_why`.

**Cost.** See [the design](../revision-agreement.md).
