# The simulator's checker did not count restored files as durable

Found by seed 150 of `--retention`.

**Symptom.** "P6: lease was reported as committed before a majority had it on disk", just after a declared recovery.

**Cause.** The lease was in a surviving log that only a minority had. The recovery copied it to the founders' disks, and the checker searched only the writes to a log's segments. The product was right.

**Fix.** The checker also searches each disk's durable files. It still requires three disks.

**Test.** Seeds 150 and 273 failed so on cbfbf599, and pass there with this change alone.
