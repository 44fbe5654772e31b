# LEAK24: nothing binds a repaired master seed

**Found by** a model's review of the code.

**Symptom.** A member that has lost its seed table stores a wrong seed that one peer sends. By reading, that bank's positions then fail for as long as the table
lasts.

**Cause.** `SeedExchange` takes the first answer for each set, and has no commitment to compare it with.

**Fix.** A member asks both other holders of each set until they have sent its own seeds, also after a restart. While one has sent others, it announces
no table, so the group withdraws its report and positions carry their seeds.

**Rejected.** Waiting for both holders: a repair would need all four peers, and it must work with any three. So a wrong seed goes unnoticed until the set's
third holder answers, and jobs that were sealed for the table until then can fail. Only the bank could tell which of two seeds is right.

**Failed attempt.** A member used a repaired table, but announced it only once both holders had confirmed each set. While another member was down, a position then had
1,304 bytes instead of 964, and `a_member_without_its_files_serves_jobs_while_another_is_dead` and the sealing tests' exchange failed. It also left three gaps. Jobs that were already sealed still
used the wrong seed. A restart announced the table, since the file, which b509b2b must read, has no such flag. And a member can always send one wrong seed to both peers of the two sets that it derives. It was
not kept. Closing these needs each bank's commitment to its master seeds, which is a new input protocol.

**Test.** `repair_accepts_no_wrong_master_seed_from_one_member` in `crates/protocol/src/sealing/seed_exchange.rs`.
`repair_accepts_no_wrong_master_seed_while_the_third_holder_is_down` is expected to fail.

**Cost.** Eight requests at each start of a worker.
