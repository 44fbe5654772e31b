# Renewing the watch of a CSV book lost events

- **Found by:** a model developer's loop of the Rust tests. `concurrent_renames_fail_no_lookup` failed once in 12 runs of the short tests, and in none of 100 runs by itself.
- **Symptom:** a book without control totals that had been renamed to its path was refused as "written in place".
- **Cause:** each reading of the file's version calls `inotify_add_watch` again. Without `IN_MASK_ADD`, Linux clears the watch's mask and then sets it, and drops an event in between. If a file is written and
  renamed within one timer tick, only that event shows the rename. A C program lost 34 and 120 of 500,000 events so, and none with the flag. The failed run was not traced; no other cause was found by reading.
- **Fix:** `WriteWatch` passes `IN_MASK_ADD`. Its mask never changes, so nothing else differs.
- **Test:** `renewing_a_watch_loses_no_event` lost 6 to 37 of 200,000 events in 5 of 5 runs without the fix, and none in 30 runs with it. The refusal was not reproduced on a running agent.
- **Cost:** none.
