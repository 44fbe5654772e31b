# RESULT17: a failed export looked complete over HTTP/1.0

**Found by** an independent model tester.

**Symptom.** Behind a default nginx, an export during a ledger outage ended cleanly with 500 of 3,000 jobs.

**Cause.** A failure shows only as a missing final chunk. HTTP/1.0 has no chunks, and a closed connection ends its body.

**Fix.** The route answers HTTP/1.0 with 400, and names the proxy setting. A last line with a count would break readers that take each line for a job,
and a `Content-Length` would need the whole export in memory.

**Test.** `an_export_is_refused_over_http_1_0` in `crates/bulwark/tests/cluster/history.rs`.

**Cost.** A proxy must use HTTP/1.1 for exports.
