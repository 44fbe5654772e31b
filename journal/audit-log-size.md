# The size of the audit log

## The problem

A bank writes 306 bytes for every check in the consortium: 53 GB a day at 2,000 checks/s, never deleted. A record's random part is a job ID and a
borrower digest, so 48 bytes is the floor.

## Options

One file of 880,000 generated records, with Zipf submitters and no repeated borrower, through the command-line tools:

| Option | Bytes per record | CPU per record | Result |
|---|---|---|---|
| A binary record with a shorter digest | About 40, estimated | | Not built. It needs a reader of its own, and ends `grep` for everyone. |
| JSON with short names | About 170, estimated | | Not built. It changes the format for little. |
| gzip, level 6 | 66 | 7 µs | |
| Zstandard, levels 3 and 9 | 62, 63 | 2 and 10 µs | They find false matches in hexadecimal text. |
| **Zstandard, level 1** | **54** | 0.9 µs | Kept: 9.3 GB a day |

## Decisions

- **Files are closed by size alone.** One date's file would reach 53 GB before it could be compressed. A bank below 880,000 checks a day keeps exactly the
  released layout and search, and no released file is rewritten. The price is one uncompressed remainder per date, of 128 MiB on average.
- **Retention counts dates with records, not the clock.** A clock that steps forward by years would otherwise delete the whole log. So an agent that
  was idle keeps its records for longer than the setting says.
- **It is off by default**, since a record cannot be restored.

[The journal](agent-journal.md) has since replaced this mechanism.
