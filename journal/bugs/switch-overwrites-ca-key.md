# DEPLOY3, DEPLOY5 and DEPLOY15: the CA's key did not follow the rotation's phase

**Found by** an independent model tester.

**Symptom.** After an upgrade during a CA rotation, `rotate switch` overwrote the only listed key, and every later command failed. After a `resync` during one, `finish` kept the former CA. After a finished one, `resync` refused the newest key.

**Cause.** Each command inferred the CA from which key files happened to exist, and only `begin` listed the next key in the record.

**Fix.** The CA in use follows from the revision's `ca.pem` and its phase, in one function, and a key file counts only if it matches. The record's keys are derived at every commit, and `ca-key.pem` is replaced in the transaction that it has signed. `resync` announces a new CA if the announced one's key is lost, since a refusal would leave the rotation without an exit.

**Test.** `adoption_during_a_ca_rotation_lists_both_keys`, `resync_during_a_rotation_still_ends_the_former_ca` and `resync_after_a_switch_needs_the_newest_ca_key_and_nothing_else`.

**Cost.** A switch whose next TLS certificates are lost is refused until they are restored or those processes are replaced.
