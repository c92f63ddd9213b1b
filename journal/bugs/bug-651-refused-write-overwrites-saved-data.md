# Bug 651: a write that fails with ENOSPC overwrites saved data

Status: partly fixed.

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

If a `write` or `pwrite` covers a hole and several pages, the GETXATTR that announces it first writes back and drops the
pages of its range. They are then clean during the copy.

## What remains

The call still changes bytes beyond its count in a dirty page:

- If it covers a hole for which there is no space, and its range is unknown: it is vectored, spliced, asynchronous or hidden.
  Dropping all pages of a sparse file before each such write would disable its cache and widen bugs 11 and 584.
- If only the unstored tail of a block lacks space, because the status lists no such hole. An independent tester (a model)
  found this. `tests/reproducers/programs/refused_write_in_partial_block_overwrites_data.py` is its expected failure.
- By the code, if the store falls between that drop and the copy, or the hole is not among the 64 that the status lists.
- By the code, if the write fails for another reason than space. That was not reproduced.

## Failed attempts

A first version shortened a write only after an actual write-back. It needed the early drop of pages that caused
[bug 655](bug-655-refused-write-erases-remote-write.md).

Restoring the file's bytes in the write-back, as for a misplaced append, was rejected without a run. The copy has already
overwritten the unsaved stores in its range, so that would silently undo them.

Shortening a refused write to the prefix that is stored or reserved should cover the tail of a block. It needs a new method of
`Client`, and was drafted but never run.

## Tests

`tests/reproducers/programs/refused_write_overwrites_saved_data.py` fails without the fix and passes with it. It required
`ENOSPC`; it now also accepts a short count, and compares the whole file with that count and the store. With
`--after-hole`, also with `--write`, it fails without the earlier write-back and passes with it. With `--after-hole --writev`
it is the expected failure. The kernel model now applies the count of a cached WRITE's reply.

## Cost

Such a write makes one more attempt, and returns a short count even if no page is dirty.

Each cached write to a sparse file reads `/proc`. On an overloaded machine and in three alternating runs, the median overwrite
of 4 KiB rose from 108 to 141 µs, and a write of 64 KiB into a hole from 617 to 994 µs.
