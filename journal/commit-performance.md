# The cost of a commit

## Roofline

The goal is a million committed mutations/s on 20 servers with 4 cores and 5 replicas. That allows
80 core-µs per mutation for all replicas together, or 16 for each. The load below creates a file of
256 incompressible bytes with four mutations.

| Per mutation | Lower bound | Measured | Available at the goal |
|---|---|---|---|
| WAN bytes | 64 | 72 | 375 |
| Raft log bytes, each replica | 64 | about 88 | |
| Disk bytes, each replica | 175: the log and one flush | 255 to 290 | |
| Server CPU, all replicas | | at most 12 µs | 80 µs |

Measured with `load-tree --clients 24 --operations 1000000` on five virtual machines with 4 cores: 24
million mutations in 24 to 25 s. The CPU figure includes part of the reading back. The log figure is
half of what is written without compactions. CPU is therefore not what limits the goal. A quarter of
it is the kernel's allocation of pages, which is slow in these virtual machines.

## Changes

| Change | Effect by itself |
|---|---|
| Level 0 compacts at 8 files, into files of 16 MiB | Disk writes per server fell from 7.9 GB to 6.1 to 7.0 GB. Without any compaction they are 4.2 GB. |
| Compactions run at the lowest CPU priority | Not separated from the previous row |
| The leader compresses pages and blocks with LZ4, and RocksDB nothing | One compression instead of one per replica, flush and compaction. The Raft traffic is compressed too. Not measured by itself. |
| A page splits before an appended record | Pages of ascending keys are full instead of half full |

Together, on one busy host, the CPU time of four servers for 4 million mutations and their reading
back was 51, 70 and 41 s before, and 47, 47 and 32 s after, alternating. That is within the noise.

One of three runs with these compaction settings had not finished at its limit of 36 s, although the
servers held all the data. Its logs were lost, and the cause is unknown.

Tried and not kept:

- **Universal compaction** wrote 5.9 GB. It needs up to twice the size of the tables as free space,
  which the disk budget does not leave.
- **Transparent huge pages** in jemalloc raised the peak RSS by about 100 MB, for no clear gain.

## One epoch of 100,000 creates

The files are on the home shard and their directory is on another, which is the slow case. Two runs
on the machines above, in ms:

| Step | Run 1 | Run 2 | Blocks a shard |
|---|---|---|---|
| Parse 8.7 MB | 77 | 60 | no |
| Split, and send the other part | 15 | 13 | home |
| Validate both parts | 131 | 87 | the other; home in slices |
| Apply the home part | 69 | 59 | home |
| Replicate it | 96 | 74 | home's replies |
| Send and apply the other part | 76 | 66 | the other |
| Total | 465 | 358 | |

Unrelated commits had a p99 of 97 and 139 ms, against 62 and 94 ms before the recall.

These runs applied each part in one task. Slicing the application needs the batch staged in the log
first, which doubles its bytes, and it was added only when one task proved unbounded: see
[large batches](large-batches.md).

**Wrong guess:** a hash table for the balance of entries and parent pointers (440965d) was expected to
beat sorting. For 100,000 links its cache misses took about 70 ms in a profile, so the links are sorted
again. Visiting the parsed entries in key order missed the caches too. Their keys are now copied into one
buffer first.

## Large files

A truncation or punch erased every block in one task, and visited each twice more to measure it. Now
it erases 8 and records the rest as a garbage run, as a deletion did. Reads skip such runs, and a write
takes its block out of them. A generation number in each block key would avoid that check, but not
help with a partial truncation. Validation no longer counts removed blocks against the charge.

## 40 million files

One server with 4 shards and no replication loaded 40 million empty files in 133 s on a busy host. Its
peak RSS was 1,361 MiB with a cache of 1,280 MiB. After a kill it led all shards again in 1.4 s, with
the files in the kernel's cache.

Nothing in memory grows with the number of files. These tables are outside `--cache-size`:

| Table | Grows with |
|---|---|
| Leases | The ranges that sessions hold, so at worst with the clients' caches |
| Orphans, lock delegations | Open unlinked files, and locked files |
| Raft entries, replay | At most 32 MiB per replica, and half the size of a leader's cache |
| `fsck` | Directories, and links between shards |

The end of a session frees all its lease ranges in one task.
