# TEST6: CI never ran the rolling upgrade

**Found by** a model's review of the tests.

**Symptom.** A change could break the upgrade from the previous release, and still pass CI.

**Cause.** The tests need a second build, so they are ignored by default, and nothing called `scripts/test-upgrade`.

**Fix.** `.ci/run` calls it. A shallow clone lacks the release's commit, and says that it skips the script.

**Test.** The ignored tests of `crates/bulwark/tests/cluster/upgrade.rs`.

**Cost.** CI builds b509b2b too.
