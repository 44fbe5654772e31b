# A disk of a former epoch did not rejoin after a founder's key had changed

**Symptom.** Such a replica kept its files and stayed fenced. With two of them, the restart of a founder stopped the shard.

**Cause.** A replica verifies the consents under its installed topology, which lists only current TLS keys.

**Options.** A list of the replicas' former keys was rejected: a key is often retired because it was stolen, and the authority writes that list. Trusting the installed record alone would let the authority end an epoch by itself.

**Fix.** If the consents do not verify, the replica asks its peers, which TLS authenticates with their current keys. It leaves its epoch once three have an *intact* copy of the declared one.
My first version counted any replica of that epoch. An empty one enters a declared epoch unchecked, so three lost disks and a forged declaration would have retired the two survivors.

**Test.** `disks_of_a_former_epoch_rejoin_after_a_founder_was_replaced`.

**Cost.** One more exit and start of such a replica, which systemd does.
