# The leader encoded its whole snapshot for each page of an archive

**Found by** an independent model tester, in the code. It was not run on processes.

**Symptom.** An archive that needs a snapshot reads it in pages of 1 MiB. With a full hold table of 256 MiB, the leader would copy and checksum 64 GiB, on a thread that also sends its heartbeats.

**Cause.** Each page was a slice of a newly encoded file.

**Fix.** The leader encodes the file once, in a long task, and keeps it until the last page or the next snapshot.

**Test.** `each_snapshot_is_encoded_once_for_all_pages`.

**Cost.** A second copy of the snapshot in the leader's memory during a transfer, or for up to 30 s after an abandoned one.
