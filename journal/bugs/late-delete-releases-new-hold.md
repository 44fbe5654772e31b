# A delayed copy of a deletion released the next hold

CLAIM3, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** The Python client failed over, and the first copy of its `DELETE` arrived seconds later, after a new check under that `id`.

**Cause.** A funding or a deletion applied to whichever claims the `id` had on its arrival.

**Fix.** A hold has a `revision`, which both routes accept as a precondition. The Python client reads it first, and starts again after 412.

**Test.** `delayed_copy_of_a_finished_request_changes_nothing`, `test_delayed_copy_of_a_deletion_leaves_the_next_hold`, and the model with `hold-change-ignores-revision.patch`.

**Cost.** One more request for each change by the client. A caller that sends no `revision` is not protected: the server cannot tell its copy from a new request.

**Open.** No fix exists for that caller. A delayed copy and a deletion of the next hold are the same bytes at the same time, and the second must succeed. Requiring `revision` would break the documented calls.
The expected failure is `delayed_deletion_without_a_revision_leaves_the_next_hold`.

**An independent model review confirms that.** Dropping a request whose connection has closed misses a copy in a proxy. Refusing a deletion soon after a new claim only moves the limit, since a delay has no bound.

## The Python client deleted two holds in one call

A model tester lost the response of a `DELETE`, and placed the next hold before the retry. The client took the retry's 412 for definite, read the new revision, and deleted that hold too.
A 412 after an attempt that may have had an effect now ends in `OutcomeUnknownError`, as any other refusal does. A deletion succeeds if the hold then has none of the claims that the client has read. Test: `test_deletion_whose_response_is_lost_leaves_the_next_hold`.
