# A saturated leader answered 424 and named healthy banks

KD10, found by `shard_benchmark --concurrency 4096`.

**Symptom.** A check got 424, since 14 to 60 banks "did not answer in time", or 503, since its own bank had not.

**Cause.** A burst saturates the leader, and delays all votes by seconds at once. The leader excused a late bank only while its scheduler had recently refused a row, which a sudden burst precedes.

**Fix.** A delay below three times the median bank's is the leader's own, and gives 429. The median is that of the batch itself, or of the recent votes, which now include those that came too late for their rows.

**Tests.** `sudden_delay_of_most_banks_blames_none_of_them` and `delay_that_all_banks_share_blames_none_of_them`. Both fail without the fix.

**Cost.** If most banks are paused at once and stay connected, checks get 429 instead of 424 until that has lasted for twice their timeout.
