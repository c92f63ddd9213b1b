# Repairing damage by key, and never starting a shard empty

## Problem

Up to 0.3.0, a replica that read one bad checksum set its log and store aside and started empty. Only leaders
read, so damage on followers stayed latent. A reviewer (a model) flipped one bit in a different block on each of five
replicas. `fsck` made all five discard their data, and they formed a new, empty shard (4 of 4 runs). Data written with
RocksDB 9.10 and opened with 7.8.3 had the same result, because an unknown table version is reported as corruption.

## Options

| Option | Result |
|---|---|
| Keep whole-store replacement, but only after the leader has verified its store | Safe, but five damaged replicas have no source. Kept for damage that no write can remove. |
| Build a second store from the intact parts of several | Needs twice the shard's space. The reserve is a quarter of the disk (bug 129). |
| The leader rewrites a damaged key through the log | It must first get the value at a known position, which is the whole problem. It also writes on all replicas. |
| Each replica fetches its damaged key intervals from any peer | Chosen. No leader logic, and no log record that an older release could misread. |

A peer reads the interval at its applied position P. The damaged replica waits until it has submitted P, applies the
writes of its own log after P to the copy, and queues the result behind its batches. `RaftDamage.RepairKeepsTheWritesThatFollowThePeersCopy`
covers a write between the two.

## Finding the keys

RocksDB's errors name no key. An iterator loads a blob before it reveals the key, but loads none at or above its upper
bound, so a bisection of that bound finds the key with 9 seeks per byte. For a table, `SstFileReader` gives the last key before the
block, and a bisection of the seek target gives the index entry after it.

A new value hides a damaged blob, but nothing hides a damaged table block: scans and compactions still read it.
`DeleteFile` and `DeleteFilesInRange` skip level 0 and drop whole tables, and five replicas with one table each would
then have no key left in common. So the block is overwritten with a valid empty one, after its interval is durable in `DAMAGED`. Older
versions of its keys reappear, which is why the interval stays unreadable until its repair has also erased the surplus.

**Wrong guess:** a block of zeros has no restart points, and RocksDB's source calls that an empty block. All unit tests passed.
Real servers crashed in `DataBlockHashIndex::Lookup`: for such a block 7.8.3 leaves the iterator's hash index pointer uninitialized. A
block with only restart points must have a multiple of 4 bytes, and a compressed one is not decompressed in a table without
compression. The block now has one restart point, and a hash index of the remaining size.

## Readers that cannot wait

A leader reads pages synchronously, in the middle of changes. Unwinding that by an exception would have to pass every
callback of a term, and returning nothing fails its invariants. So it still restarts the process, but now keeps the store. The next process serves only once that
key is repaired, which prevents a restart loop. It may still win an election: a repair needs a peer with the same entries.

File data is nearly all bytes, so it never restarts a process. A read waits, and a partial write or truncation becomes a
patch. The exception is a truncation to an inline size, which needs the bytes.

The first version failed a read as soon as the running peers had no copy. A partition could then give `EIO` for a block that was
intact elsewhere. It now waits for every voter that is not absent.

## The log

A damaged log keeps its suffix, not its prefix: the suffix has the last position, on which votes depend. With a kept
prefix, five damaged logs would look like five old disks, and the shard would silently continue from the best of them. If the
store does not reach the suffix, the member records lost entries, and a majority of such members waits for the operator.
Fetching single entries from peers would remove that wait, and was not built.

## No second bootstrap

A member does not bootstrap if it or a peer has a log or retired files. That misses a shard whose disks are all empty, so the
cluster map records each shard's first leader, and a shard other than the root bootstraps only with a map of the root's leader. Asking
every server at each bootstrap was rejected: one dead server would block the root shard, which is needed to drain it. The
root shard itself can bootstrap again if all its servers lose their whole data directories. The other servers then refuse its history.

## `erase_all`

It used a range tombstone, which iterators had to ignore because of bug 3, with a lookup per key to compensate. It now
exchanges the directory for an empty database. A store with a tombstone of an older release is compacted when it opens.

## Checks on real servers

| Check | Result |
|---|---|
| Five servers under writes, with about 70 random bits flipped in their live tables and blob files in 50 s; 3 runs with a scrub each second | All files were right, and `fsck` was clean. Hard links to one server's tables forced 6 replacements. |
| The same without a due scrub; 3 runs | All files were right. Compactions found most damage, with 22 to 27 restarts per run, and `fsck` found the rest. |
| The storage tests with RocksDB 9.11.2 | All 81 passed. |
| Data of this code with RocksDB 9.11.2, opened with 7.8.3 | The file was intact. |
| Tables rewritten in format 6 by 9.11.2, opened with 7.8.3 | The servers refused to start. With 9.11.2, `fsck` was then clean. |

## What remains

- Damage in a table's footer, properties or top-level index, or in the manifest, keeps the store from opening. On all replicas at
  once that stops the shard, with all files kept.
- A page that is lost on all replicas stops the shard when a call needs it, instead of failing that call.
- Log segments are verified only at a start or when they are read.
- No test injects `EIO` from a sector.
