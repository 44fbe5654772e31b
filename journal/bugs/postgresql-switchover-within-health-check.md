# A quick switchover was recorded as two primaries

Found by an independent model tester.

**Symptom.** The primary stopped, and its standby was then promoted. The bank stayed missing with "a standby was promoted while its primary was running".

**Cause.** The answers of one health check counted as simultaneous, but can be 1.5 s apart. The primary had answered before its stop, and the standby after its promotion.

**Fix.** A primary whose timeline is earlier than another host's is asked again after all hosts have answered, and only that answer counts.

**Tests.** `switchover_within_one_health_check_is_not_ambiguous`, and the tester's script. No independent tester has tried this fix.

**Cost.** Such a health check has one more query, and takes up to 1.5 s longer.

## The second query discarded evidence of two primaries

An independent model tester's lead, which a test confirmed.

**Symptom.** A standby was promoted beside its running primary, and both answered. The primary then failed the second query, and the agent used the standby.

**Cause.** Any error of the second query replaced the first answer.

**Fix.** Only an answer, a failed connection or a shutdown error replaces it. After a timeout or any other error, the first answer counts.

**Test.** `primary_that_fails_only_its_second_health_query_still_counts`, which fails without the fix. It uses an error of the server; the timeout has no test.

**Cost.** A switchover within one health check needs the manual step again if the former primary goes silent instead of refusing connections. A running primary whose connections are reset just then still counts as unreachable, which is the known issue of drills.
