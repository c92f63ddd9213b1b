# Bug 651: a write that fails with ENOSPC overwrites saved data

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

Found by an independent tester (a model).

## Symptom

On a full file system, a thread stored one byte through a mapping. Its `pwrite` of the rest of that page, which also
extended the file, returned `ENOSPC`. Another mount then read 4,095 bytes of that write.

## Cause

`fuse_fill_write_pages` copies the data into the cached pages before it sends the WRITE. The daemon drops the pages of a
refused write, which writes back each one that an earlier store has dirtied.

## Fix

After `ENOSPC`, a cached WRITE that crosses the end of the file is retried with its part below that end, and returns that
short count. The kernel writes back nothing beyond its size. No write-back is changed, so no store is lost, and the pages
are dropped after the reply, as after an error.

The announcement reserves the part below that end, or fails the call before its copy; see [The space that cached pages need](../held-space.md).

A spliced, asynchronous or 32-bit write has no known range, so it may proceed without space. A store during that call then
applied 4,095 bytes of it in the kernel model. After its `ENOSPC`, the daemon now drops its pages before the reply, and applies
it from the overdraft up to the last page that was written back since its admission. It takes the content of those write-backs,
which includes the stores. The drop omits a partial last page, as bug 655 requires, so that page counts as dirty if a fill may
have made it valid. Without any such page the call fails, and uses no overdraft.

## Beyond the overdraft

One write with an unknown range continues past a part of 1 MiB on a full file system only if a mapping stores to the last page of that part during
the call. If that happens part after part until the overdraft is exhausted, the WRITE of the last covered part waits for space, and asks again each second.
Until 0.4.1 the next part failed instead, and 4,095 bytes beyond the count changed. A write that fails for another reason than space is bug 25.

No daemon can both end such a write and keep its count exact. In fs/fuse/file.c of Linux 6.12:

1. The only request between `fuse_cache_write_iter` and the first copy comes from `file_remove_privs`, and has no range.
2. `fuse_fill_write_pages` marks each full page as valid and unlocks it before the WRITE. A mapping then stores to it without a request.
3. `fuse_perform_write` copies the next part as soon as a WRITE returns its full count. No flag marks the last part, and a call has up to 2 GiB.
4. So the daemon can end the call only by refusing bytes that are already copied. `fuse_send_write_pages` then clears the valid flag of their pages, but not
   the dirty flag.
5. The write-back carries the whole page. A byte that equals the refused data may also be a store of that value. Keeping it can apply the write, and restoring
   it can undo a store.

The alternative to the wait is to refuse the call in step 1 unless every hole of the file is reserved. The daemon does that once the overdraft is exhausted. As the general
rule, it would give `ENOSPC` for each asynchronous overwrite in a disk image whose holes exceed the free space, with no mapping at all.

## Failed attempts

A first version shortened a write only after an actual write-back. It needed the early drop of pages that caused
[bug 655](bug-655-refused-write-erases-remote-write.md).

Restoring the file's bytes in the write-back, as for a misplaced append, was rejected without a run. The copy has already
overwritten the unsaved stores in its range, so that would silently undo them.

Dropping the pages of a `write` that covered a listed hole missed vectored writes, concurrent stores, and the unstored tail
of a block. It raised the median overwrite of 4 KiB in a sparse file from 108 to 141 µs on an overloaded machine.

## Tests

`tests/reproducers/programs/refused_write_overwrites_saved_data.py` fails without the fix and passes with it. It required
`ENOSPC`; it now also accepts a short count, and compares the whole file with that count and the store. It passes
with `--after-hole`, `--write` and `--writev` too, and so does `refused_write_in_partial_block_overwrites_data.py`.
`tests/kernel_model/full_file_system_test.cpp` covers the tail of a block, a spliced write, and the second part of an
asynchronous one. Its tests named `*ChangesOnlyItsCount` store during a write with an unknown range.
`AnAsynchronousWriteBeyondTheOverdraftChangesOnlyItsCount` frees space after 2 minutes, and recalls the file meanwhile.

## Cost

A write across the end of the file makes one more attempt, and returns a short count even if no page is dirty. Each cached
write to a file that may have holes reads `/proc`. A refused write with an unknown range asks for space once more.
A write that waits beyond the overdraft holds the lock of its inode until more than the overdraft is freed, or until it is killed.

## Test of what remains

`AnAsynchronousWriteBeyondTheOverdraftChangesOnlyItsCount` has an expected failure: after 2 minutes, the write still holds the lock of its inode.
