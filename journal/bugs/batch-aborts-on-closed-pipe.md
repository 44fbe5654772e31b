# TOOL4: `bulwark batch` aborted if its output pipe was closed

**Found by** an independent model tester.

**Symptom.** Ctrl-C in `bulwark batch … | tee` ended with SIGABRT.

**Cause.** `println!` panics on a write error.

**Fix.** The command, and every command's last error, print through `anstream`, which ignores a closed pipe. Other commands' output does not, since that library also strips control characters from data.

**Test.** `test_closed_output_pipe_does_not_abort_the_command`.
