# The copy of a claim without a job counted for a second after a join

Found by seed 4908 of the holds' model, the only failure in 10,000 seeds of its four modes at d79c74b2.

**Symptom.** An agent without its file had read the claim's own shard, and then met its copy in a shard that it had not known. It counted that claim until its next read of the first, and so could decline a rival.

**Cause.** The proof that a shard has not admitted a claim applied only to the claims that the agent had at that read.

**Fix.** The agent keeps the time up to which it has read each table, and applies it after every page of any shard.

**Tests.** `copy_of_a_claim_without_a_job_counts_in_no_vote_after_its_deadline`, which the mutation `hold-proof-only-at-own-read` fails, and that seed.
