# KS17: eight clients could fill a follower's relay link

**Found by** a model's review.

**Symptom.** Each client may have an eighth of the link's calls, so eight left none for the others that were cut off from the leader.

**Fix.** Beyond its first 32 calls, each client draws on a shared half of the link. It now takes 256 clients to fill it.

**Test.** `many_clients_leave_room_on_the_link_for_another`. It was not run without the fix, or on processes.

**Cost.** Busy relayed clients together get about 8,200 calls instead of 16,384.
