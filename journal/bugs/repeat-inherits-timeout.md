# A repeat inherited the refusal that the first request's deadline had caused

LOAD7, found by an independent model tester.

**Symptom.** A named contributor pauses for 2.6 s. A repeat that arrives after 1.7 s gets 424 or 429 only 0.3 s later, although the bank is back within 0.9 s of its 2 s.

**Cause.** The leader gave each repeat the refusal of the key's pending row.

**Fix.** A repeat shares a refusal only if its deadline is no later than the first request's, or if it has waited for its own collection time. Otherwise it becomes the key's next row.

**Tests.** `test_repeat_gets_its_own_time_for_a_slow_bank` was an expected failure. `repeat_shares_an_error_only_once_it_has_had_as_much_time_as_the_first_request` has the rule.

**Cost.** A concurrent repeat of a refused check is collected again, as a later repeat always was. That costs no further budget. Its own refusal can come as late as its deadline.
