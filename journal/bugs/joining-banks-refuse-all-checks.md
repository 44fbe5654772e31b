# Adding several banks refused every check

**Bug.** Joining banks could exceed the tenth that a check may lack. Found by an independent model tester.

**How it showed.** Two banks were added to eight. From the first replica's `install` until the new agents started, 30 of 30 checks got 424.

**Cause.** Every new bank became a member at once, and each counted as missing.

**Fix.** A shard has one joining bank at a time. It asks a further one once the first has joined, or once that one runs and most banks have its revision.
The limit itself stays, since contributors, workers and verifiers check it.

**Test.** `checks_go_ahead_while_more_banks_are_added_than_may_be_missing`.

**Cost.** A waiting bank is in neither list of a receipt. The joining bank keeps all checks but its own incomplete meanwhile.
