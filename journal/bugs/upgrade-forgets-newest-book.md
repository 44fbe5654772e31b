# The upgrade forgot the newest book (DEPLOY2)

**Found by** an independent model tester.

**Symptom.** After the upgrade from 1ae7cd0, an agent with a replaced book approved debtors for as long as its sibling was down.

**Cause.** The former record orders books by file times, so it is read as no book. Shard 0 still assumed that it had seen every switch, and let the first agent's report confirm the new record.

**Fix.** A shard of an adopted cluster is like a recovered one: it can have missed a book, so its record needs every agent's report, a relay, or a later book. No stored format or apply rule changes, since the number of required reports is in the command.

**Cost.** In an adopted cluster, a bank with several agents is missing until each has once had a valid book, or one loads a book from a minute after the first report. That also holds for a bank that joins later.

**Test.** `adopted_shard_admits_no_book_until_every_agent_has_reported_its_own`. I did not run that with the fix disabled. The tester's reproduction now passes.
