# CLIENT12: `install` overwrites a good certificate with an unusable one

**Found by** an independent model tester.

**Symptom.** With a truncated certificate in the bundle, `install` succeeds, and the process's next start fails.

**Cause.** `install` copies the certificate without reading it, and the fingerprint covers only the topology.

**Fix.** Before it writes anything, `install` verifies the bundle's certificate as the process does at its start, and requires the key that the topology
puts in use. A missing or cut `initial-policy.json` is refused too: the authority now always publishes one. A stale `ca.pem` that still verifies the certificate
is not detected, since the topology names no CA; the next step's `install` replaces or refuses it.

**Test.** `install_refuses_a_damaged_bundle` and `install_refuses_a_bundle_without_its_initial_policy` in `crates/bulwark/tests/cluster/commands.rs`.

**Cost.** An expired certificate cannot be installed. The first version also refused one that was already installed, and failed
`released_authority_accepts_a_released_join_request`.
