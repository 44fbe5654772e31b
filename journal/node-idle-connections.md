# Idle connections

## Problem

Each listener stopped accepting when it was full, or when the process ran out of files, while `/readyz` stayed 200. One run each, with a
hard file limit of 20,000 and a client timeout of 5 s, on a busy machine:

| Idle sockets on the API | Soft limit | a3fc69a | 4e44932 (development build) |
|---|---|---|---|
| 1,100 | 1,024 | Timeout | 202 in 158 ms |
| 16,400 | 20,000 | Timeout | 202 in 24 ms |

Raising the soft limit fixes only the first row, and only below the hard limit. Eviction fixes the second. The admin server and the dashboard had
no bound at all, so they could take the files of the API. The peer listener had 1,024 handshake slots of 5 s each.

## Options

| Option | Verdict |
|---|---|
| A short idle timeout | Races with clients' pools, and a client that reconnects defeats it. |
| Evict connections that never sent a request first | With a table full of keep-alive connections, each new connection would evict the previous new one. |
| **Evict the longest idle** | Chosen, in one acceptor for all listeners. |

A connection must have been idle for 500 ms. Otherwise a burst of real handshakes would evict each other, and a response could be cut before it
is flushed. A connection is busy until its response's body ends, which protects long polls and exports. Each listener has a share of the
file limit (50%, 15% and 10%), so that a quarter remains for peers and storage. The cost per request, two uncontended locks twice, was not measured.
