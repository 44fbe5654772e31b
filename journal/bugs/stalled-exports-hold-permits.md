# CLIENT5: four stalled export readers blocked all statements and exports

**Found by** an independent model tester.

**Symptom.** Four clients stopped reading their exports, and statements got 429 for as long as they stayed connected.

**Cause.** The response holds a scan permit, and a blocked write had no timeout.

**Fix.** Every HTTP connection has a `TCP_USER_TIMEOUT` of 120 s, which also covers a closed receive window.

**Test.** `writing_to_a_client_that_never_reads_fails` in `crates/node/src/http.rs`.

**Cost.** A reader that pauses for 120 s must start its export again.
