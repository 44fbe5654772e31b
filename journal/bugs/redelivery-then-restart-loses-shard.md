# LOSS1: one redelivery and a restart lost a whole shard

Found by an independent model tester.

**How it showed.** After a redelivery in a snapshot interval in which no job ended, all five replicas set their intact storage aside at their next
start.

**Cause.** A redelivery has no row in the job index, and a tree without new rows did not get the new end. The boot took the lower end for lost
entries. The simulators use `MemoryStore`, which has one end.

**Fix.** Every tree gets each new end. The end of a released job index is carried over the redeliveries that follow it. `ledger reinstate` verifies
and puts back the files that a release has set aside, and such files now outlast a failed or interrupted rebuild.

**Tests.** `a_batch_of_only_redeliveries_raises_the_persisted_end` fails without the fix. `a_released_store_that_ends_in_a_redelivery_opens_whole` and
`a_shard_that_a_release_has_set_aside_is_reinstated` use directories that 1cbca2c and b509b2b wrote.
`an_undamaged_store_has_every_entry_of_its_snapshot` replays seeded logs through the disk store, with a reopening after each entry.

**Other attempts.** Reinstating at boot was rejected without being built: a release can have set aside a partial rebuild, and only an operator should
declare that intact.

**Cost.** One small table more for a snapshot with only redeliveries. No format changes.
