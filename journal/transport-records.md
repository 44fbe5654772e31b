# TLS records without rustls's buffers

**Problem.** rustls copied each byte once in the sender and three times in the receiver, and each connection had its own buffers. With batches, 120 agents and 400 workers have
48,000 connections that each carry a few small messages a second. So those buffers are always cold, and they took 186 KiB for each connection, both ends together.

| Option | Result |
|---|---|
| rustls's unbuffered API for data too | Not built. In 0.23.49 it still copies each received record into a vector of its own. |
| Kernel TLS | Not built. It needs a kernel module at every operator. |
| **Own records, with rustls's handshake and key schedule** (b54afdad) | Chosen. One copy of bulk data, one buffer for each thread, and no `unsafe`. |

[transport-mechanism.md](transport-mechanism.md#copies-and-wake-ups) had rejected this for its `unsafe` code and its lack of key updates. aws-lc-rs 1.20 seals out of place safely, and rustls's `KernelConnection` derives updated keys.

## What it gains by itself

Three runs, both variants at once on four cores of a busy host, profile `simulation`. The method is that of [transport-messages.md](transport-messages.md).

| | Before | After |
|---|---|---|
| One message of a batch, CPU-µs | 44.8, 37.4, 39.1 | 40.0, 33.5, 36.4 |
| Workers' CPU-ms for a small job, 25 jobs/s on loopback, without batches | 9.26, 9.50, 9.17 | 8.91, 9.03, 8.84 |
| Growth of resident memory for each connection, KiB | 191, 184, 182 | 28, 22, 23 |

Resident memory depends on the allocator's huge pages and purging, and some later builds even showed a negative growth. Without huge pages and with immediate purging, one run gave 60 KiB before and 31 KiB at 15c9f6f2.

## Decisions

- rustls gets one record at a time during the handshake, so the hand-over is at a record boundary.
- A key is updated after 2^24 records, and before the next data if the peer asks. More than 32 consecutive records without data end the connection. Session tickets are ignored.
- An invalid record gets its fatal alert, unless a write is unfinished.
- No `close_notify` is sent, as before. Frames have lengths, and a peer that closes a stripe with unread bytes would reset it and lose its own last frames.
- Opening a record straight into its frame would save the last copy, but needs zeroed memory first. Not built.

The tests run against stock rustls as client and as server.
