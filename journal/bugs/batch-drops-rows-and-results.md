# TOOL2: `bulwark batch` dropped rows after a stray quote, and results after a blank line

**Found by** an independent model tester.

**Symptom.** An unclosed quote made the later rows part of one cell. A blank line in `results.jsonl` deleted every later result. Both runs exited with 0.

**Cause.** The command had its own reader, from the `csv` crate, which accepts every input. It took the first unparsable result for the torn end of a crash, and truncated there.

**Fix.** It uses the books' record reader, and refuses a line break in a cell. A line leaves the results only after it is durable in `replaced.jsonl`. The results are then replaced atomically, so the lock is now on the directory.

**Test.** `error_names_the_line_and_the_column` and `test_rerun_keeps_every_result_and_repeats_an_incomplete_one`.
