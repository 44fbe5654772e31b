# A quick switchover was recorded as two primaries

Found by an independent model tester.

**Symptom.** The primary stopped, and its standby was then promoted. The bank stayed missing with "a standby was promoted while its primary was running".

**Cause.** The answers of one health check counted as simultaneous, but can be 1.5 s apart. The primary had answered before its stop, and the standby after its promotion.

**Fix.** A primary whose timeline is earlier than another host's is asked again after all hosts have answered, and only that answer counts.

**Tests.** `switchover_within_one_health_check_is_not_ambiguous`, and the tester's script. No independent tester has tried this fix.

**Cost.** Such a health check has one more query, and takes up to 1.5 s longer. A primary that misses only the second query counts as unreachable during the promotion, until it answers again.
