# The office cache

## Problem

Each mount downloaded every byte by itself. A cache on the edges must not let a restricted credential
read, confirm or forge data, and must not slow a cold office.

Figures are from `bench/office_cache.py` on 8 vCPUs with one disk, at 40 ms, built with clang `-O1`. A
range covers three alternating runs.

## Who may read a block

The options were compared by reasoning, and only the last one was built.

| Option | Outcome |
|---|---|
| A ticket that the edge checks | Edges need rotating keys and connections to the servers, and can alter blocks. |
| The shard signs each block | 64 bytes and a signature check per small file. |
| The digest of the data | Anybody can confirm a guess. |
| The digest of a salt and the data, with a salt per file | A former or later reader can confirm guesses of the other versions. |
| The same, with a salt that the writer derives | It saves the writer a round trip. But a credential that may only write could confirm guesses. |
| **The same, with a salt per data version from the shard** | Edges need no secret. A writer learns the salt only after its commit, so it cannot prepare a collision, and 16 bytes of digest suffice. |

## The second round trip

Asking the shard for keys first makes each miss cost two round trips. An uncompiled draft (d44a7fe)
guessed from recent lookups whether to ask for data instead, which downloads cached data after each run
of misses. Hints answer that exactly, for a LAN round trip. Their keys can be guessed, so a restricted
mount is always told yes, and pays the second round trip.

A reader whose recall causes the commit is a round trip ahead of the writer's copy. So the writer claims
the hints at the commit, and the reader asks for the keys while it waits.

## Measurements

| Reading after a listing | Before | With the cache |
|---|---|---|
| 60 C++ objects, 22.8 MB, written or read in the office: MB downloaded | 4.78 | 0.011 |
| The same for Linux's `fs`, 42 MB | 9.97 | 0.046 |
| The same for Linux's `arch`, 105 MB; one run | 21.4 | 0.257 |
| The objects in a cold office, s | 0.52–0.69 | 0.63–0.75 |
| `fs` in a cold office, s | 0.91–1.04 | 0.93–1.21 |
| Median `close` of 4 KiB while another mount reads `fs`, less that of an idle office, ms | 0.14–0.21 | 0.06–0.23 |

All of Linux, in single runs, cost 3.4 MB in the writer's office and 2.1 MB for a second reader, of 211.
On edges with a disk limit of about 1 GB it cost 196 and 68 MB. Their caches stopped growing at 95 MB,
probably at the limit of one record per 4 KiB of capacity.

A cold office is about a tenth slower, with all nodes on the same CPUs.

Of 4,000 simulation seeds, 532 had a hit, 411 a miss after a hint, and 51 waited for a claim. One promise
check of about 200 s read 7.3 MB from office caches, and found no violation.

## What failed

- A prefetch names a block once per hard link. The new reader moved the data out for the first, and
  stored an empty block for the second. Both simulators caught it, and no directed test did.
- The promise checker's final audit is meant to read the servers' disks. Since mounts kept their caches
  across restarts, those could answer it. It now deletes all caches first.

## Open

- Any write changes all keys of a file. A version per block would keep the others.
- The shard reads and hashes each block for each reader, on its leader's thread. That was not measured
  with many readers. It could cache the keys.
- The cost of the second round trip for restricted mounts was not measured.
