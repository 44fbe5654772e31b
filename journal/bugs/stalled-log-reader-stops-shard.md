# STALL2: a stalled reader of the leader's log stopped the shard

**Found by** an independent model tester.

**Symptom.** Once the pipe of standard error was full, two `cannot connect` lines blocked both client threads. The replica kept leading and stayed ready, and every check got 503.

**Cause.** Each thread wrote its own log lines.

**Fix.** Only one thread of each process writes to standard error, through `tracing-appender`. A line that finds 16,384 others queued is dropped and counted in `bulwark_dropped_log_lines_total`. An ending process waits 1 s for its lines. The library's guard prints to standard output if the queue is full, which can be the same stalled socket, so another thread drops it.

**Test.** `test_process_serves_while_the_reader_of_its_log_stalls`, which fails on 28eb9ef9, and `lines_beyond_the_queue_are_dropped_and_counted`.

**Cost.** One thread for each process. SIGKILL loses the queued lines. The last `error:` line of a process whose role has failed is still written directly, after its sockets are closed.
