# Leads on holds at the limits

Independent model testers suspected these. The runs are on real processes of d71265b5, on four cores of a busy host, with the data on a tmpfs.

| Lead | Finding |
|---|---|
| With a hold on every check at the peak, four shards are full after 15 minutes | Confirmed, and it stays. One shard took 838,861 claims in 620 s, and then refused that bank's. A claim has two entries, so four shards take 2,000 a second for 14 minutes. Fundings and another bank's holds still succeeded. Removing a declined claim early would tell the replicas its verdict. |
| A full table makes agents retry a logged write every 50 ms | Confirmed in the model, and fixed. The leader logs no write that would store nothing, and the agent waits for its next periodic request. Tests: `write_that_a_full_table_refuses_needs_no_log_entry`, `full_table_gets_one_write_a_second_and_the_change_once_it_has_space`. |
| An import ignores the limit | It must, or it would lose holds. But an heir of two full tables had used up the reserve for fundings and deletions. Each imported shard now adds its own. Test: `heir_of_two_full_tables_of_holds_still_stores_fundings`. |
| Tables of 256 MiB are encoded and synced every 30 s | Confirmed, and no fault on a tmpfs: see below. A disk on which that write delays the log's fsync was not tried. |
| A `loan_id` that is not UTF-8 | [Confirmed by reading, and fixed](bugs/padded-loan-id-counts-twice.md#other-whitespace-and-other-encodings) |
| Nine 503s for a funding after a background check | Reproduced exactly, and as documented. A background check with a larger amount and a timeout of 60 s waited at a busy leader for 30 s. Each funding waited 3 s for its outcome, and the tenth succeeded. After that check's answer, or on an idle shard, a funding took at most 0.1 s. |

For 65 s at 50 checks/s:

| Table | Snapshot | p50, p99 and slowest, in ms | CPU seconds of a replica | Its memory | Elections |
|---|---|---|---|---|---|
| Empty | 0.1 MB | 12, 22, 31 | 6.2 | 70 MB | 0 |
| Full | 214 MB | 15, 53, 112 | 10.6 | 1.0 to 1.4 GB | 0 |

A first run lost its leader at 770,000 entries. Its five replicas shared 4 GiB of storage, of which the second run used up to 3.8 between snapshots, so that was probably full.

## Outages that stay

**After the recovery of a sole shard, a bank waits for each of its agents.** The silent one may have fenced the others and approved a hold in the lost entries, and no running process differs from the history in which it has not.
`DELETE /v1/lost-holds` is the bank's way to go on without it. A recovery from intact logs has lost no fence, but only its operators' word says so. An independent model tester showed that outage after `--not-rolled-back`, where the manual had denied it. Trusting the option for holds and books was not tried: a wrong use of it would then approve beside a lost hold.

**An agent that is new, fenced or without its file waits for every shard.** With two shards, a claim can be in the silent one alone. With three or more, each claim is in two, so all but one might suffice. That was not built, since a join from an empty file has no proof of three things:
that no claim dates from a time with two shards, that no retirement has united a claim's two copies, and that the silent shard's register names no added shard. Each would turn an outage under two faults into a wrong approval.
