# A coordinator that could open no connection stopped its group

**Bug.** HANG15, found by an independent model tester.

**How it showed.** The clock of an idle group's coordinator stepped past the certificates' expiry. Its open connections worked, but it could not
reopen those of preprocessing. Every epoch stalled, and admitted jobs expired.

**Cause.** No other member got a batch, so none reported a late seat. Stalls affected neither the coordinator's health nor the reported production.

**Fix.** Stalled epochs count as [no committee](coordinator-without-committee.md): the group reports no production, and the coordinator resigns.
Its successor finds it late in the usual way.

**Rejected or failed.** Keeping idle connections open: it would hide this trigger, and no other.

**Test.** `coordinator_without_preprocessing_connections_is_replaced`.

**Cost.** After a stall, admission counts only the group's stock until the next batch has finished.
