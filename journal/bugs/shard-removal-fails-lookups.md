# The removal of a shard failed the lookups in flight

Found by an independent model tester.

**Symptom.** At 150 checks/s, about one check for each `remove-shard` got 503 after 3 s.

**Cause.** A lookup at a key's previous owner selected that shard's holder once. The new topology then closed the connections to it.

**Fix.** The lookup of a key and the read of a job start again whenever the record names another holder. A listing or a redelivery in flight can still get 503.

**Test.** `call_to_a_shard_that_is_removed_continues_at_its_heir` tests a new function, so it was not run without the fix.

**Cost.** None measured.
