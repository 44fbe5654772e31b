# LEAK24: nothing binds a repaired master seed

**Found by** a model's review of the code.

**Symptom.** A member that has lost its seed table stores a wrong seed that one peer sends. By reading, that bank's positions then fail for as long as the table
lasts.

**Cause.** `SeedExchange` takes the first answer for each set, and has no commitment to compare it with.

**Fix.** A member asks both other holders of each set until they have sent its own seeds, also after a restart. While one has sent others, it announces
no table, so the group withdraws its report and positions carry their seeds.

**Rejected.** Waiting for both holders: a repair would need all four peers, and it must work with any three. So a wrong seed goes unnoticed until the set's
third holder answers, and jobs that were sealed for the table until then can fail. Only the bank could tell which of two seeds is right.

**Test.** `repair_accepts_no_wrong_master_seed_from_one_member` in `crates/protocol/src/sealing/seed_exchange.rs`.

**Cost.** Eight requests at each start of a worker.
