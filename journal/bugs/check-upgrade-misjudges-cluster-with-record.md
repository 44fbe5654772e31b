# `check-upgrade` misjudged the processes of 28eb9ef9

**Found by** a model, while it extended the upgrade test.

**Symptom.** It passed a replica in the middle of a recovery, which the new build cannot finish, a data directory with a conflicting record, and a root secret that contradicts its pin. It failed every followed PostgreSQL book for its change log, which can be replaced only during the stop, and that hid the book's real refusals.

**Cause.** The command was written for 1ae7cd0, which has no cluster record and no change log.

**Fix.** With an installed record, it loads both records, the replica's identity and the pin as a start does. A change log of another release is a note, and the book is checked without it. A `UNION` branch that the agent's role cannot read stays unchecked until the new change log is installed, and a note says so.

**Test.** `each_obstacle_of_a_cluster_with_a_record_is_named`, `processes_are_ready_after_every_change_of_the_shards` and `upgrade_check_names_a_wrong_unit_beside_the_former_change_log`. They were not run without the fix.
