# Jobs whose inputs were lost filled their group's lease slots

**Found by** a model that followed an independent model tester's lead.

**Symptom.** While 40 jobs with a 60 s timeout had no reachable inputs, later jobs of the idle group got no result.

**Cause.** A job's second lease is renewed until its inputs arrive, and took one of the group's 32 slots meanwhile.

**Fix.** The coordinator offers one more slot for each such lease.

**Test.** `jobs_whose_inputs_are_lost_leave_the_lease_slots_to_other_jobs` in `crates/worker/tests/inputs.rs`.

**Cost.** If the inputs return, all those leases start within about 2 s. By reading, members still keep the used blocks of an epoch above such a lease until it ends.
