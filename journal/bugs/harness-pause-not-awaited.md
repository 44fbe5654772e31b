# TEST5: the harness did not wait for a pause to take effect

**Found by** a model's review, after a cluster test had failed for the same reason.

**Symptom.** On a busy host, a paused process can run on, also while `bulwark bench` copies its data directory.

**Cause.** SIGSTOP stops a process's threads asynchronously.

**Fix.** The harness uses `pause_process`, which waits until they have stopped. So do the promise checks and the browser tests, wherever a
later step relies on the pause. Random pauses, and two tests of the Python client that copy no file, only send the signal.

**Test.** None shows the race. `jobs_survive_leader_faults` runs the pause.

**Cost.** None.
