# A burst with long timeouts was refused after a second (LOAD6)

**Found by** an independent model tester.

**Symptom.** A quarter of 1,500 checks with a timeout of 60 s got 429, although all of them took 3 s.

**Cause.** The rate of a backlog's first fifth of a second was extrapolated to a minute. The workers make no triples while they evaluate a burst.

**Fix.** A prediction refuses a row only once the backlog has lasted for a fifteenth of that row's remaining time.

**Test.** `burst_with_a_long_timeout_outlasts_a_short_pause_of_the_workers`. Without the fix it loses 47 to 63%.

**Cost.** A lasting overload with such timeouts gets its first 429 after 4 s.

Its script has not passed on processes yet: the one rerun was on a host that was too slow for the burst.
