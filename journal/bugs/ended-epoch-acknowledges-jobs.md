# LEDGER3: an ended epoch went on acknowledging jobs

**Found by** an independent model tester.

**Symptom.** Three machines were unreachable, one of them was replaced, and the replacement became a founder. The three returned, fetched the declaration, and admitted, charged and delivered jobs, all of which then read 404.

**Cause.** The replaced machine had never left its epoch, so that epoch kept a majority. Its replicas could not verify the replacement's consent under their older topology, and ignored the declaration. Clients believed any leader.

**Fix.** The record alone stops an epoch. A replica whose record has a later one answers no request, also none that was in progress, and is not ready. A client with that record neither calls a leader of the former epoch nor takes its answer. Only the files still wait for verified consents.

**Tests.** `replicas_whose_record_has_ended_their_epoch_serve_nothing` and `no_answer_of_an_ended_epoch_is_returned`. Only the tester's script was seen to fail for this cause.

**Cost.** A dishonest authority can stop a shard with a forged declaration. It could already stop the service, and it still deletes nothing. Agents and replicas that all lack the declaration can use the former epoch until one gets it, which the announced time covers.
