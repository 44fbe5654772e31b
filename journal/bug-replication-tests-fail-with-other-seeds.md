# TEST4: other seeds break two replication tests

**Found by** a model's measurements.

**Symptom.** At a uniform loss of 5%, some seeds have an election. In about one seed of 40, a lossy replica leads again after its successor crashes. A third
test, of a saturated host, now passes seeds 0 to 99.

**Cause.** Not isolated for the first. In an earlier run of the second, an election deposed the lossy leader before it was demoted.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `a_uniform_loss_causes_no_election_with_any_seed` in `crates/consensus/tests/simulation/slow_replicas.rs` is expected to fail. So is
`a_lossy_leader_does_not_return_with_any_seed`.
