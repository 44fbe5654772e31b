# A claim from around a recovery outlasted its declined retry

CLAIM17, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** The request got 503, the shard was recovered, the retry was declined, and the first claim stayed until its expiry.

**Cause.** The first claim's outcome was unknown, and nothing linked it to the retry.

**Fix.** A claim stores a hash of its key and body. The end of a job releases the earlier claims of that request in other histories. The lookup of the key also keeps most claims from being placed during an outage.

**Test.** `end_of_a_job_releases_the_other_claims_of_its_request`.

**Cost.** Format version 2.

## The release was only in the files

A model tester deleted the holds after such a retry, and then lost `data/holds`. The first attempts' claims returned from their copies. A claim whose history is lost now has its outcome written when it gets one, for either verdict:
to its recovered shard, or beside its copy if that shard is retired. Test: `claim_that_a_retry_has_ended_after_a_loss_of_its_shard_stays_ended_without_the_file`.
