# The upgrade's preparations broke the running agent of b509b2b

**Found by** an independent model tester.

**Symptom.** A bank followed the changelog before it upgraded its agent. With a new setting such as `allow_distinct_by_loan` in `node.toml`, b509b2b ignored later
changes, so a replaced API token stayed valid, and it could not restart. It also refused some exports with control totals that the new `book check` accepted.

**Cause.** The steps changed the files of the running release, and checked them only with the new one. b509b2b refuses unknown settings.

**Fix.** The steps prepare a copy of `node.toml`, which is installed with the binary, and check a changed export with both binaries. No code of this release
runs in the failing process.

**Test.** The tester's script, changed to the new steps, passes with the real b509b2b binary. CI has none.

**Cost.** One more file and one more command for each bank.
