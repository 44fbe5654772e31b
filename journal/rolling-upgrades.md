# Rolling upgrades

## Problem

ALPN named one wire version, and a replica wrote the newest stored format at once. So each of the last three releases needed a stop of
all processes, which 60 banks cannot schedule.

## Encoding for a negotiated version

Negotiation itself is free: both ends list one ALPN protocol for each version, and rustls selects the server's first match. The difficulty
is that a payload is encoded and queued before its connection exists, and that one payload goes to 60 banks. None of the first three options
was built; they were compared by what they would touch.

| Option | Cost | Result |
|---|---|---|
| A version in each frame, and serde attributes such as `since = 5` that read it from a thread-local | Every encode and decode site, about 25 in production, takes a version. `wire::encode` also feeds digests, which must not vary. | Rejected. A forgotten site compiles, and misreads bytes only during an upgrade. |
| Translate at the session, so that a process knows only its newest types | The transport must know each channel's types, and a response's type depends on its request | Rejected |
| A self-describing encoding, such as protobuf | A rewrite of all messages, and tags on the hot path | Rejected |
| Append-only variants, which the sender selects by the link's version | No change of any call site today. A changed struct needs a second variant of its message. | Chosen |

With the last, a mistake yields an unknown variant, which is refused, and never other values. A link's version falls back to the oldest when its
session ends. I first meant to keep it and drop the queue after a downgrade, but that fails the very request that triggers the reconnection.

## Turning on a behaviour of the ledger

I expected a new command, and a format version passed to every `encode`. Neither was needed.

- `Parameters` already is replicated state that only a logged entry changes, so the version is one of its fields. The leader polls its
  peers only while the logged version is below its own, so a shard that is not being upgraded sends nothing more, and no simulator seed changed.
- Snapshots, terminal entries and inputs also travel between replicas, and the stores that encode them do not know the state. Instead
  `to_stored` fails if an older version lacks a field that is not at its default, and a value is written in the oldest version that holds it.

Activation is automatic, so upgrading the fifth replica ends the possibility of a downgrade. An operator command would keep that open, and be
one more step that 60 parties must coordinate; holding one replica back has the same effect.

## Golden files

Hand-written samples would cover the variants that someone remembered. `serde-reflection` traces a schema, but as I recall it needs each nested enum
listed, some of which are private or openraft's; I did not try it. The chosen search appends random bytes until postcard decodes them, and keeps the shortest
sample of each field and variant: 252 samples in 4 s. Each is stored with its JSON form, which reveals two swapped fields of one type.

## The test

`scripts/test-upgrade` builds a patch in which a contribution request, the ledger's responses to banks and the workers' messages are encoded differently, and
the ledger adds a cent to each fee by a parameter that needs stored format 4. Six clients send consortium-wide checks with the default timeout, and retry
only a failed connection, at the bank's other agent. 21 processes are upgraded, one of each role is downgraded and upgraded again, the old
replica is refused after activation, and a policy version is rolled out.

On four cores of a busy machine, with development builds, the first four runs passed: 1,885, 2,673, 2,458 and 2,471 checks, none refused, incomplete or
failed. The slowest check of each was decided 284, 106, 274 and 116 ms after its request. Eleven later runs passed too, with a slowest check of 367 ms. The run does not force a snapshot transfer between two versions.

A link logged only the first failure of an outage, which in an upgrade is a refused connection. So it hid the missing common version behind it, and now logs that too.

**Superseded.** The upgrade from 1ae7cd0 is one planned stop, and a process refuses a peer of any earlier release. See [the tests that went](test-successors-base.md).
