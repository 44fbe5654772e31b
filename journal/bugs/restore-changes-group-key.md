# RESULT2: a restore gave a group a new public key

**Found by** two independent model testers.

**Symptom.** A shard was restored from a backup older than one of its groups, whose member 0 had also lost its disk. The group generated and
registered another key under the same `kid`, so either its earlier or its new receipts failed to verify. With member 0 merely down, the group
had no key at all.

**Cause.** Only the ledger knew which key was registered. With no key there, only member 0 registered a stored one, or else started a
generation, which the others joined.

**Fix.** Each member writes the registered key to `data/registration.v1` when it first sees it, before any signature share leaves. A member with
that file registers the key whenever a ledger response lacks it, also while running, and joins no generation. A signature needs three members, so
after two lost disks one still has the file, and a generation needs all five.

**Rejected.** A third version of the key file: b509b2b refuses it, which would end the rollback of a worker during an upgrade. Choosing the key that
most members hold: members also keep the shares of abandoned sessions.

**Tests.** `key_survives_the_loss_of_its_registration_and_of_two_disks` and `any_running_member_repeats_a_lost_registration` in
`crates/signing/tests/group_key.rs`.

**Cost.** One small file for each worker. An upgraded worker writes it at its first answer from the ledger, so a restore before that is not covered.
