# A rotation switched to a secret that a replaced machine held

**Bug.** LEAK9, found by an independent model tester.

**How it showed.** An agent was replaced between `begin` and `switch`. The next rotation, meant to lock the former machine out, used the same secret.

**Cause.** `rotate root-secret` keeps a `next` line so that it can be repeated, and nothing recorded that the line was exposed.

**Fix.** `authority replace` adds the bank's next key, from the rotation or the join request, to the topology's `revoked_keys`. `rotate root-secret`
replaces such a line, and `rotate begin` refuses it. Having `install` delete the line was rejected: it would not cover an agent that is restored from
a backup later.

**Test.** `no_rotation_uses_a_next_secret_that_a_replaced_agent_held`.

**Cost.** The file [`key-history.json`](revision-stops-earlier-release.md).
