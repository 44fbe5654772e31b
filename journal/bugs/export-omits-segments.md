# BUDGET7: the audit export omits whole segments, and exits with 0

**Found by** two independent model testers.

**Symptom.** `journal export archive/*.segment data` named no gap if the archive lacked its oldest segment, or if retention had deleted a segment that the archive never got.

**Cause.** The export kept only the next expected number. It started at the first argument, and raised that number to the first one that retention had kept.

**Fix.** A directory and the segments before it are one log, which must have every number from the lowest that either has or that retention has kept. The order of the segments no longer matters. A directory that ends before the archive is a gap too.

**Test.** `export_names_each_segment_that_neither_the_archive_nor_the_directory_has` tries every subset of an archive, with and without retention. It failed without the fix.

**Cost.** A bank that prunes its archive and has no retention gets exit status 1, which names the pruned segments.
