# The backup that a rotation asks for could not restore the agent

**Bug.** LEAK8, found by an independent model tester.

**How it showed.** `authority replace` refused an agent made from that backup. With `--accept-data-loss` it published the retired key again.

**Cause.** The backup has the new secret as its `next` line, and the join request named only the key of the line before.

**Fix.** The request names both keys, and the authority keeps the one that the topology has. `install` then puts that line into use.

**Test.** `a_backup_from_before_the_switch_restores_an_agent_with_the_new_secret`.

**Cost.** Such a request has `next_verifying_key`, which an authority of an earlier release refuses.
