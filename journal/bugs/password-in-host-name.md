# A mistyped database URL made the password part of a host name

**Found by** model review, while writing `tests/test_leaks.py`. That test damages each file that holds a secret, and searches logs at the level `trace`, `/readyz`,
metrics and all other files of the process.

**Symptom.** `postgresql://user:PASSWORD%40db:5432/loans`, or the same URL without its `@`, had the host `user:PASSWORD@db`. With an unencoded `@` and then a `/` in the
password, the text between them was the host. A host's name is in the log and in `/readyz`.

**Cause.** The parser took everything before the last colon as a name, and looked for a second `@` only before the first `/`.

**Fix.** A name with a colon must be in brackets, and a database name cannot have an unencoded `@`. The first fix refused that only before a `/`, which an
independent model tester showed to miss a URL without a path.

**Test.** `errors_name_the_cause_and_no_part_of_a_password`, in `crates/agent/src/positions/postgresql/connection_string.rs`.

**Cost.** An IPv6 address in a URL needs its brackets, as in libpq, and an `@` in a database name is written `%40`.

**Second fix.** A password such as `x@host?user=y` gives the same text as a valid URL, and so does `1234/d?user=y`. If a URL can be read both ways, logs and `/readyz` have a host's
position instead of its name and port. Refusing it would stop agents whose `sslrootcert` has an `@`. The agent still resolves the name. `label_has_no_part_of_a_password` and
`test_password_that_reads_as_a_host_is_not_shown` show it.
