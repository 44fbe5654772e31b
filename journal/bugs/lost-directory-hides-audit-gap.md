# KL7: the export names no gap after the loss or restore of `data/`

**Found by** a model's review of the design.

**Symptom.** After all of `data/` was emptied or restored from an older copy, the export lacked the later lines and exited with 0.

**Cause.** Nothing in the directory shows such a loss. Only agents with a sibling kept their sequence number in the shards, and none recorded the finding.

**Fix.** Every agent keeps its row in the shards' registers. One that finds its row ahead of its journal logs an error and appends a `Rollback` record, which the export reports.

**Test.** `export_names_the_lines_that_an_emptied_or_outdated_directory_lacks` and `export_of_a_sole_agent_names_the_loss_of_its_data_directory`. They were not run without the fix.

**Cost.** A sole agent reads each used shard once a second, and writes there if it has charged since. A new kind of record.

**What remains.** The number rises only with charges, and lags by up to a second. Segment numbers still repeat.
