# A half-overwritten book took the new `as_of` (SOURCE22)

**Found by** an independent model tester.

**Symptom.** While a book with `as_of` above its header was overwritten in place, the agent reported the former rows under the new `as_of`. It then refused the finished file as a conflict.

**Cause.** A file of the former length counted as whole if its rows were unchanged, although its start had changed.

**Fix.** Any change before the last row, `as_of` included, needs the evidence that the writer has finished. A new `as_of` below the rows is such evidence for unchanged rows, as before.

**Cost.** An export in place with unchanged rows and a leading `as_of` needs the `touch` that the manual already asks for.

**Test.** `former_rows_under_the_as_of_of_an_unfinished_overwrite_are_not_used`. I saw the new test fail with the fix disabled.
