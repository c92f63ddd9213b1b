# Packed records and the overlay

## Problem

After `find -ls` over 100,000 empty files, a mount daemon had grown by 1,111 bytes per file: a 456-byte
`Inode` with its submessages, a directory entry, and the inode and name records of the FUSE layer. The
default limit held about 300,000 objects, so a build of 2 million files evicted its own outputs. The
ids of its 16 jobs were interleaved, so it fetched them back as 101,000 lease ranges.

## Design

`OverlayMap` keeps the values in use as ordinary structs, and the others as rows of a `PackedTable`.
`ObjectCache` and the kernel's `InodeTable` each have one, with a lossless codec. A sweep runs after
1,024 additions, and packs what was not used since the previous sweep. An object stays unpacked while
the open epoch has changed it, while it has a page reservation, with over 1 KiB of access record, or with
more entries than one leaf holds (about 32). Sealed epochs carry their own bytes, so a changed object
can be packed before its commit.

A page covers an aligned run of 64 inode ids. All integers are little-endian.

| Part | Content |
|---|---|
| Header, 16 bytes | Slot mask, column count, row size, offset of the rows |
| One descriptor per column | The widths of the minimum and of a difference, 4 bits each; then the minimum |
| One row per set bit of the mask | Each column's difference from its minimum, in 0 to 8 bytes |
| Variable part | Rare fields as Protocol Buffers, and a small directory's entries. The last two columns locate it. |
| 8 zero bytes | Allow whole-word loads |

The mask of live rows and the eviction clock's counts are outside the page. A row that returns
unchanged only sets its bit again. Entries and kernel names are in tries whose leaves are byte strings.

| Option, none of them built | Reason |
|---|---|
| Serialized messages as rows | An estimated 85 to 105 bytes each. The columns take 79 together with the entry and the overlay. |
| zstd per page | A lookup would decompress 64 records, and `readdir` order is unrelated to id order. |
| Pages per directory | Leases, recalls and FUSE requests name inode ids, so this needs a second index. |

## Results

clang `-O1`. Resident bytes per file after `find -ls`, one figure per run:

| Step | Bytes |
|---|---|
| Before | 1,111; 1,114 |
| Byte-string leaves and the packed kernel table; prefetch fields removed from `Inode` | 786 |
| Packed objects | 437 |
| jemalloc's background thread | 249 |
| Packing during the installation of a grant | 198; 238 |
| With the persistent data cache | 208; 215 |

`many_files.py` with 16 processes, at 40 ms with defaults; the cluster and the job share 8 CPUs. With
100,000 files both versions cache everything, so these three alternating runs show only the cost. Both
have the packed kernel table.

| | Unpacked objects | Packed objects and id runs |
|---|---|---|
| Create, s | 17.2, 14.1, 14.0 | 16.9, 15.8, 17.8 |
| Read, s | 1.7, 1.4, 1.4 | 1.7, 1.4, 1.7 |
| Delete, s | 1.4, 1.3, 1.2 | 1.6, 1.5, 1.9 |
| The mount's user time, s | 22.3, 19.2, 19.3 | 23.3, 22.5, 25.4 |
| Peak resident size, MiB | 218, 230, 222 | 170, 189, 172 |

One run with 1 million files took 244 s to create, 115 s to read and 21 s to delete. It evicted no
object, downloaded 119 kB, peaked at 284 MiB and ended with 2 exclusive lease ranges.

## Two million files

The reads had waited for the disk cache: each small file crossed to a background thread and back, and
opened its segment. A record in the page cache is now read in place, with `RWF_NOWAIT`. With 200,000
files and `memory_limit=150MiB`, alternating runs read in 18.4, 15.4 and 18.7 s before, and in 6.7, 5.6
and 10.1 s after.

Single runs on separate machines, with 8 vCPUs on the client:

| Seconds | Create | Read | Delete |
|---|---|---|---|
| clang `-O1` | 576 | 64 | 37 |
| 3c7574e, g++ `-O2` | 485 | 63 | 33 |

- **Creation** waits for saves; half of the client's CPU time is idle. The LAN's round trip takes 1.86 ms
  and a synchronous write 0.2 ms, so 16 processes need 257 s without any FUSE request. A file takes
  3.9 ms, with 6.5 requests. How the other 1.8 ms divide between those and the loaded LAN was not measured.
- **Reading** sends five requests per file, because the kernel's inodes were evicted at about 450,000 names.
  In the first run's profile, writing replies takes 27% of the daemon's samples, the serialized
  handlers 22%, and clock reads and futex calls 28%.
  Unpacking and packing take 7.5%, and the disk cache's read 2%. The goal of 30 s needs
  lookups and reads outside the lock, or a smaller budget per kernel name.

## What failed

- **The allocator hid half of the gain.** jemalloc purges only during allocations, so an idle daemon
  kept the pages of its largest grants.
- **The prefetch broke `memory_limit`.** Its window is a fraction of the cache's capacity, which grew
  eightfold, but a reply is parsed whole and the walk unpacked each directory. A reader of 100,000
  directories peaked at 66 of 64 MiB. Replies are now bounded by the limit, and walks leave objects
  packed: 50 MiB.
- **Leaving files with cached blocks unpacked** made the capacity estimate wrong by that factor. With
  400,000 files at 128 MiB, reading took 38 s instead of 24, and downloaded 822 MB instead of 588.
- **`many_leases` relied on interleaved ids**, and failed its own check for one range per file: 716 to
  1,552 ranges in four seeds. It now interleaves the ids by renames.

## Inode ids

A directory whose creations interleave with others reserves runs of 16, 64 and then 256 ids. A
depth-first copy reserves none, because a `mkdir` resets the detection. 256 is the longest gap that a
prefetch recalls. Directories always take the next id, so their ids still follow their creation.

## What remains

A recall or an idle downgrade decodes every row in its range to find the last change, while it holds the
client. A maximum per page would avoid that. An invalidation of the kernel's caches unpacks every inode
in its range, so the budget per kernel name is still 320 bytes.
