# A persistent error of the index added a segment at each retry

**Found by** an independent model tester, as a lead.

**Symptom.** While the index could not be written, each attempt to open the journal left another segment.

**Cause.** A start appended its first frame, and only then wrote the index.

**Fix.** A start writes the replayed index before it touches the log.

**Test.** `start_with_an_unwritable_index_adds_no_segment`. It was not run on processes.

**Cost.** One more write of the manifest at each start. An error that only a later merge meets still costs a segment for each reopening.
