# Statements from sums

At 1ae7cd0 the agent fetched and decrypted every job of the period, which took 3.2 s for 115,000 jobs.

A sum for each day would answer only periods that start at midnight, and would go wrong when retention or a recovery takes single jobs away. Running totals in each stored entry would answer any period with two
reads, but would also need a correction for each lost job, and add 20 bytes to every entry. So the replicated state has a sum for every 2,048 of a bank's entries, and for the rest of each day. A block is used only if the period
covers it and all of its jobs are readable. The leader reads every other entry, so the result is that of a scan by construction, and jobs of an earlier release need no migration.

With 18 million retained jobs, the leader sums 30 days and 286,000 jobs of one bank in 38 ms (p99 67 ms). That includes two partial blocks at the ends, which a period from midnight to midnight does not have.
