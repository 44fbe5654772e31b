# CLIENT12: `install` overwrites a good certificate with an unusable one

**Found by** an independent model tester.

**Symptom.** With a truncated certificate in the bundle, `install` succeeds, and the process's next start fails.

**Cause.** `install` copies the certificate without reading it, and the fingerprint covers only the topology.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `install_refuses_an_unusable_certificate` in `crates/bulwark/tests/cluster/known_bugs/commands.rs` is expected to fail.
