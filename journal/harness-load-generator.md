# An open-loop generator that shares its machine

**Problem.** Latency counts from the scheduled arrival, so any delay in the generator is charged to the service. The report
therefore has the generator's own lag, from the scheduled arrival to the first request.

One thread sleeps until each arrival and spawns a task, since the runtime's timers round to a millisecond. At 100 to 600 jobs/s the
median lag is 0.2 ms. A job costs the generator 110 to 180 µs of CPU time. All figures here are from a 32-core machine that other
work kept saturated (load average 100 to 550), so they are noisy, and the service's own code also changed between some builds.

## At 10,000 jobs/s against 8 groups, of which nine in ten are refused

| Change | Median lag in each run | Kept |
|---|---|---|
| 4 threads, unbounded connections | 1,566 ms | No |
| Each bank's connections bounded by its share of the trace | 0.9 ms in a 10 s run; 132 to 1,221 ms in five runs of 3 to 4 s | Yes |
| The descriptor table grown before the start | 1,456, 1,455 and 1,445 ms against 646; at 3,000 jobs/s, 0.8 twice against 1.9 and 0.7 | No |
| Transparent huge pages off in all processes | 1,952 and 1,397 ms, against 1,221 and 132 | No |
| 16 threads | 188 and 2.5 ms, against 355 and 866 | Yes |

- **Unbounded connections gave wrong figures, silently.** The report showed 5.0 CPU-ms and 1.6 MB for each job in the workers, half
  the true values, and no stock after the first second. The likely cause is the limit of 20,000 descriptors: the samples of `/proc`
  and `/metrics` failed, and the last good sample stood. With the bound they read 10.2 ms and 3.1 MB.
- **Wrong guess: the descriptor table.** Each doubling waits for an RCU grace period, which would explain a lag in the first second.
  Growing it in advance gained nothing measurable.
- **Wrong guess: huge pages.** A profile had half of the generator's time in zeroing new pages while thousands of connections opened.
  Small pages were no better.
- **The cause was the scheduler.** `schedstat` showed each of the four threads running 1.1 s and waiting 3.2 s for a core. The kernel
  divides a saturated machine among threads, and the cluster has hundreds.

Not measured: 10,000 *successful* jobs/s through one generator, since one machine cannot host a cluster of that capacity.

## Capacity drifts

The burst scenario first took the capacity as an argument. The same 4 groups gave 707 jobs/s in one run and about 400 four minutes
later, which made the scenario miss its goodput target at 0.57. It now measures the capacity right before the burst.

## Its own CPU, again

At 80 groups on a saturated machine, a job costs the generator 0.22 to 0.31 CPU-ms, and 0.4 to 1.0 at lower rates. The
profile is flat: TCP and wake-ups 35%, the HTTP libraries 18%, the allocator 10%, Tokio 10%. Side by side at 200 jobs/s, 16, 2 and 1 threads
took 0.49, 0.44 and 0.43 ms; at 300 jobs/s, 16 and 4 took 0.74 and 0.73. That is too little to give up the 16 threads, so nothing changed.
