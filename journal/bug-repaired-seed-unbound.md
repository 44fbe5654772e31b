# LEAK24: nothing binds a repaired master seed

**Found by** a model's review of the code.

**Symptom.** A member that has lost its seed table stores a wrong seed that one peer sends. By reading, that bank's positions then fail for as long as the table
lasts.

**Cause.** `SeedExchange` takes the first answer for each set, and has no commitment to compare it with.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `repair_accepts_no_wrong_master_seed_from_one_member` in `crates/protocol/src/sealing/seed_exchange.rs` is expected to fail.
