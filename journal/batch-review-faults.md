# Review of the batch protocol: faults and changes

On paper; nothing was run. *Gap* means that the design is silent, and the sequence follows from today's code or the types.

**1. An opened verdict is refunded (P6, argument 5; gap).** Attempt 0 counts bank B, opens its verdict at a colluding member, and lapses. B restarts, and attempt 1 succeeds without it. B later asks for a refund. The final header does not name B, which "looks like no job", so the unit returns. Also, `Charge` and `ContributionSpan` have no attempt: `shares_unit` makes all attempts one unit, and `has_deadline` makes a replay after a recovery free, whatever `history_complete_since` says.
*Fix:* add `attempt` and `recovery_id` to a unit's identity. Live and terminal jobs store, per attempt, the union of counted banks. Refunds, including those for `input_out_of_range`, read that.

**2. A budget of 3 buys 9 questions (P6).** A submitter starts three jobs. Each lease opens its verdict and lapses, because a colluding operator delays its traffic. Each attempt seals another application, since `ApplicationFacts` belong to the lease. The documented $185 becomes $0.25. Today's open bug allows two applications per job. Further, a bank with an exhausted budget that was missing in attempt 0 must contribute to attempt 1.
*Fix:* the state machine pins `application_commitment` at admission. A contributor exceeds its limit only if it has an unrefunded charge for an earlier attempt of that job.

**3. Collecting again has no rules for changes (P1; gap).** A job gets 202, and its group dies. Meanwhile a lender is activated, the policy version changes, the slot moves, or the submitter is deactivated. Admission's checks now reject the row, and 424 or `Moved` can no longer be returned, so it expires while its banks run. `EncryptBorrowers` also wraps keys positionally for the header "as submitted", whereas the new batch has the current `lenders`: later banks get the wrong key, and refuse.
*Fix:* a saved job keeps its asked banks, policy and shard, and skips those checks. Batch only rows with equal `lenders`. After 202, a refusal is retried, and finally makes the bank missing where that is allowed.

**4. One stale key fails every check (P8, revisions).** B's agent is replaced with a new root secret. Submitter S installs that revision hours later, and wraps for the old key. B cannot decrypt, which is `Refused`, so all of S's checks get 424. Today an isolated B is missing. If S lacks a lender that is down, it cannot even fill `wrapped_keys`. During a rotation, nothing names the key that was used.
*Fix:* `Option<(KeyFingerprint, WrappedKey)>`. The leader compares it with the keys in B's heartbeat. On a mismatch, B is missing if it is isolated or down; otherwise S gets 503.

**5. A replaced book gives a verdict (P11; gap).** B votes from book 1, and the leader accepts the claim. While the row awaits a slow bank, book 2 commits. No job is live, so `book switch` succeeds. Then the lease commits. Today `BookCheck` decides at the log position; `BatchLease` has no claim.
*Fix:* every lease command carries a `BookCheck`. Rows that fail it are collected again, with new blocks and a new nonce.

**6. One input stalls 63 other rows (isolation, P8).** A submitter votes, and crashes with its input still in its send queues, or never sends it. The lease commits, and `FetchInput` returns nothing. Each round is "one message for the whole lease", so all rows wait. Likewise, three applications with a bad MAC at members 0, 1 and 2 respectively leave no three members that can evaluate every row.
*Fix:* round messages, plans and releases carry a `RowSet`. Each row has fixed block offsets, and members start with the rows that they can verify.

**7. Attempts run out, and "the last lease does not lapse" is ambiguous (P1).** A row at attempt 2 shares a lease with 63 new rows, and the group dies. If the lease does not lapse, all 64 expire. Separately, two pauses of one second each use two attempts of a 60 s job, and one lost group then expires it. Today it has six leases. A group that restarted holds no blocks, so it can never prove a release.
*Fix:* lapse per row. Collect the last attempt only after a release, or once the remaining time requires it. State the limit in P1.

**8. A restart degrades an acknowledged check (P1).** A complete check gets 202, and everything restarts. The leader collects again while three agents still boot. Two thirds of the timeout have passed, so they are missing at once. The desk pays for a verdict that cannot be approved, with other `contributors` than its 202. Today the stored inputs give the complete verdict.
*Fix:* wait for previously counted banks until the cut-off less one evaluation.

**9. A rejected row is opened (P4, argument 3; gap).** `Start` has row R. A slot move commits first, so R is not admitted, and gets its job in another shard. `Commit` is lost, and the coordinator plans from its poll. `BatchLease.rows` still has R, and must, for the digest and block offsets. R gets a second verdict and signature.
*Fix:* a `CommittedLease { lease, admitted_rows }` in snapshots, polls and plans. Only that type permits an opening.

**10. Requests become permanent (P6).** `EncryptedRequest` enters the log, so also backups, `epoch-N/` and the planned archive. Rotation keeps every former root secret. A later theft of that file reveals the borrower IDs and amounts of all archived checks. Today backups have no sealed input, and no replica stores an encrypted borrower ID.
*Fix:* the log's checksums cover only its digest, and backups and the archive omit the bytes. A recovery ends live jobs anyway.

**11. The upgrade and rotation break callbacks (P1, P4; gap).** An upgraded agent submits. Its older sibling takes the callback lease, and derives `verdict_key` without the nonce. An older contributor sends timely heartbeats and never votes, so every check gets 424. A job that is live at the switch has no `EncryptedRequest`. In a rotation, agent A submits under secret 1, and its sibling seals attempt 1 under secret 2: the commitments need different `request_key`s.
*Fix:* a logged switch, once every process reports support; the former path drains for 60 s. `EncryptedRequest` names its secret, from which both keys derive. `admission_revision` is that of each lease's grant.

**12. A leader's partition makes running banks missing (P8).** The leader loses its links to seven banks, and keeps its quorum. Votes and heartbeats use those same links, so it "confirms" the outage. Every check gets 424; with six banks, every check is incomplete and charged. Today contributions bypass the leader.
*Fix:* agents report to the followers too. The leader hands over to a replica that reaches more banks, or relays through it.

**13. Abandoned work collides and accumulates (P8, memory).** A deposed leader starts token T. Its successor commits another lease with T. Members evaluate one lease per token, so they refuse it. No message aborts an uncommitted `Start`. `Input` has a sender-chosen `lifetime_ms` of up to 49 days, and no quota. A paused agent accumulates frames, and on resuming charges rows that have long been leased without it.
*Fix:* key evaluations, shares and releases by lease digest. A newer term discards uncommitted evaluations that its poll does not list; their blocks stay consumed. Cap lifetimes, bytes per bank and frames in flight per agent.

**14. Deferred rows delay each other (isolation).** With a sibling and a shard down, row X needs one refund read, and row Y waits 1.5 s for a fence. Both are in one `may_wait` request with one `Vote`, so X misses a 1 s timeout.
*Fix:* answer once any row is decided, and defer the others again.
