# A request that outlasted a recovery gave its job ID a second result

**Found by** the simulator's mixed seed 0, after an unrelated change of timing. It was not reproduced on processes.

**Symptom.** A job is completed, and a repeat reads its result, while the first request still lacks an answer. A recovery from a backup loses the job. The first request is then sent again
within its deadline, and is saved with the same job ID, which gets another signed result. That needs a recovery within the job's timeout, of at most 60 s.

**Cause.** A job ID differs from a lost job's only by its deadline, and a request that is sent again keeps its deadline.

**Fix.** A shard that has been recovered rejects a new job whose request arrived before its history became complete. The desk gets 503, and its repeat has another job ID.

**Test.** `only_announced_jobs_are_lost_and_no_key_or_job_has_two_results` failed without the fix, but only with this commit's timing. 
`lost_job_is_admitted_again_only_with_votes_for_the_new_recovery_id` sent the lost request again, and required that it be saved, which was this bug. It now requires the rejection, and has its former assertion for a request with a later deadline.

**Cost.** Such a shard can also answer 503 to checks that are older than its retention.
