# Records that a grant omits

## Problem

File data outlived a session, but records did not. A no-op build of Linux after a remount downloaded
5.7 MB and waited 26 round trips. Each mount of an office downloaded 5.3 MB to list the same tree.

## Options

The starting design had one mechanism for both: a grant names pages by digest, and the mount gets each
from its disk, the office cache or the shard. Only the last two rows were built.

| Option | Verdict |
|---|---|
| Digests first, then the missing pages | A second round trip in each prefetch round of an unknown tree. The shard must keep pages and authorize reads of them. A mount has no page of what it wrote itself. |
| Pages of 64 aligned ids, as in the packed store | Grants end at subtrees, so many pages would be partial, and differ between mounts. |
| The mount asks for digests while its hit rate is high | One partial page still costs the whole grant a round trip. |
| Pages of siblings; the leader remembers which ones it sent to a site | No further round trip unless the cache has lost a page. A miss repeats an ordinary request, so there is no new authorization. A new leader sends each page once more. |
| A list of ids and versions | The design had rejected it, because a record costs only about 32 bytes. As columns of differences, the whole no-op build uploads 64 kB for 37,000 objects. It covers the mount's own files, and the shard reads no entries of an unchanged directory. |

## Results

Linux 6.1 at 40 ms, clang `-O1`, with one server, three edges and the job on 8 vCPUs. The versions ran
one after the other. Bytes are those of the site's link, with the mount's handshakes. The second
column's build also has the office cache for data, which none of these steps reads.

| | Before | After |
|---|---|---|
| `find -ls` on the first mount, kB | 5,367 | 5,323 |
| On the second and third | 5,251; 5,329 | 285; 275 |
| Their round trips of waiting | 15.1; 15.2 | 15.3; 14.5 |
| No-op build after a remount, kB | 5,684; 5,680; 5,638 | 103; 70; 88 |
| Its round trips of waiting | 25.4; 25.9; 26.9 | 10.3; 10.6; 11.0 |
| Its seconds; 3.0 on a warm mount | 5.0; 5.2; 5.1 | 4.0; 4.0; 4.2 |
| After an office cut of 30 s: kB; round trips | 5,517; 25.9 | 117; 7.8 |

The cold build downloaded 42 MB. The listings use only pages, 7,600 of them. The no-op builds
revalidate 37,000 objects and hit at most 249 pages. An earlier run listed in 415 and 317 kB.

## The 5 round trips were missed

A trace of one no-op build after a remount:

| Wait | Round trips |
|---|---|
| The root, and the first name | 2 |
| Ten parts, each about 10 ms on the client after the first reply | 4 |
| An exclusive lease on the output directory, its ancestors' pins, and later edge backing | 3 |
| Exclusive leases on two files that each run rewrites | 2 |

The floor is one round trip for the reads and one for the writes. Remaining steps: start the
revalidation when the session opens, request pins and rewritten files with the changed directories, and
store packed pages, which would need no parsing. The first loads the shards for mounts that stay idle.

## What failed

- **Starting at the miss on the root's attributes**, one round trip earlier, gained nothing measurable.
  It stays because it needs no special case.
- **Requesting the changed directories once**, in the mode of the first change. That mode is exclusive
  without edge backing in a directory of an earlier session, so each subdirectory missed again. The first
  edge-backed miss now upgrades the group.
- **Three remounts 4 s apart** waited 143 round trips in the third build, with 56 pending mutations.
  Three sessions within 10 s make a directory hot, which is the likely cause. With 8 s more between them
  it did not recur in six runs.

## Limits

Only the end of a session stores the working set, so a killed daemon loses that session's additions. A
set above a sixteenth of the client's memory keeps the lowest ids. Grants that a call waits for, such
as the entries of one large directory, have no pages. A tree that the office has only written is unknown
to its cache.
