# A dishonest authority can substitute the workers' keys (KS5, open)

**Found by** a model review of the threat model.

**Symptom.** The authority generates keys under the names of three members of a group, publishes them with `replace`, and gives that bundle to one bank. `install` accepts it, and the bank then seals its shares to keys that the authority has.

**Cause.** Only the authority signs a topology. A bank cannot tell this bundle from an honest replacement of three machines. The real operators' `install` refuses it, so it shows when they compare fingerprints.

| Design, none of them built | Why not |
|---|---|
| The former key signs its successor | `replace` exists for a machine whose keys are lost or stolen. |
| The operator's bank key signs each join request | An operator needs no agent, and so can have no such key. The authority alone also replaces a bank's lost key, so it would substitute that first. |
| Refuse more than two changed members in one installation | The authority sends three bundles, and an operator that has skipped honest revisions could not catch up. |
| Use a worker's key only once three replicas report the same topology | The authority substitutes the replicas' keys in the same way. |
| A quorum of the former keys' holders signs each revision | It would hold after the first installation, which no design can protect without a comparison. It is a new protocol: every operator signs, and the recovery from lost machines needs a quorum too. |

**Test.** `bank_installs_no_worker_keys_that_the_authority_has_generated` is an expected failure.
