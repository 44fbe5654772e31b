# A test of a rollback assumed that a worker had seen a lost entry

**Found by** a full run of the tests on 5030923f.

**Symptom.** `a_leader_reports_a_workers_lost_entry_before_any_agent_asks` waited in vain for a worker's report.

**Cause,** from the logs and the code. A worker learns of entries only from the answers to its requests, and the answer to its shares does not wait for the result's commit.
The test killed the shard within milliseconds of the result, so no worker had to know an entry that the copied disks lacked.

**Fix.** The two tests with running workers now run one more check before the kill, whose lease names a later entry. Their assertions are unchanged.

**Not fixed.** The product has the same gap, which is a case of [the open bug](rollback-gives-success-and-expiry.md): a running worker is no witness of a rollback that it has had no answer during.
The known issue now says so.
