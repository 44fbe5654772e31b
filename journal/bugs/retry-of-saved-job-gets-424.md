# A retry that was sent after a 202 got 424

**Bug.** RESULT13, found by an independent model tester.

**How it showed.** A request failed at one agent while the ledger's responses were delayed, and the bank's other agent saved the job. A further retry
at the first agent got 424.

**Cause.** The retry joined the submission in progress and took its error, whose linearizable read had begun before the retry arrived.

**Fix.** A joined request reads the job itself after every definite error, as it did after a success.

**Test.** `joined_request_does_not_inherit_a_refusal_whose_read_predates_it`.

**Cost.** One more ledger read for a joined request that is refused.
