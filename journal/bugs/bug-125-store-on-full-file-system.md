# Bug 125: a store on a full file system is accepted and discarded

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

After a `pread` of a hole, a store there was lost, and the mount gave `EIO`.

## Cause

A plain read filled the page without space, and the store preceded its drop.

## Fix

The write-back of such a store overdraws the shard's allowance, out of the servers' reserve. No store after a read is discarded
for lack of space:

- Until a shard has overdrawn 4 MiB, each of its replies gives the session a credit of 4 MiB, which other sessions
  cannot take. A new leader assumes that every session has it.
- A mount delays a fill without space while 1 MiB of such pages are not yet dropped and written back.
  So it learns of an exhausted overdraft before it can exceed its credit.
- From 2 MiB of overdraft on, it refuses such a fill if `/proc` shows a writable mapping of the page. From 4 MiB on it
  refuses all. Reads alone use no overdraft.

## Tests

`tests/reproducers/programs/known_store_on_full_file_system_discarded.py` passes, also with `--new-mapping` and
`--read-only`. `test_stores_through_new_mappings_are_saved` in `tests/cluster/test_mappings_without_space.py` failed
before the credits and passed with them. `StoreOverdraft` in `tests/client/space_request_test.cpp` checks the credits.
The kernel model no longer excuses this loss.

## Cost

A shard can exceed its allowance by 4 MiB, plus up to 4 MiB for each session and leader. It records the amount, which
`fsck` accepts. `SpaceRequest`, `SpaceReply` and `ShardSpaceRecord` have one more field each, and need format version 3.
In a cut, such a write-back uses the credit without a request; see [bug 3026](bug-3026-cut-discards-overdraft-store-to-private-mapping.md).

## Failed attempts

One shared overdraft without a limit on the fills let 100 concurrent readers outrun it (bug 518). Refusing every read
of a mapped hole broke the promise that reads succeed, and missed the mappings that followed the read.

## What remains

After stores have used that much overdraft, a read of a hole fails with `ENOSPC` if its mount has the file open with
`O_RDWR`, until space is freed. `test_read_of_a_hole_succeeds_after_stores` is the expected failure.

No daemon can avoid both that error and the loss. `filemap_read` copies only from a page that is up to date, and the
reply unlocks that page. Another thread can then map it and store before an invalidation gets its lock, because
`fuse_file_mmap` and `fuse_page_mkwrite` send no request (Linux 6.1, fs/fuse/file.c). So each successful read can need
a page of space, and a disk is finite.

The credit does not bound the pages of a refused `write` ([bug 592](bug-592-stores-beside-refused-writes.md)) or the last
pages of extended files ([bug 583](bug-583-concurrent-reserved-writes-give-enospc.md)).
