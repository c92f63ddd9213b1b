# Bug 584: data of `process_vm_writev` in a shared mapping is lost

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Cause

That of [bug 11](bug-011-direct-read-into-mapping.md). The call pins its pages before it copies, and the
daemon drops them meanwhile, here for a local `SEEK_DATA`.

## Fix

`SEEK_DATA` from data, and a `SEEK_HOLE` that finds no hole, no longer drop pages, because no store can change their result.
That removes only the reported trigger.

## What remains

Since [bug 3011](bug-3011-local-call-discards-read-into-mapping.md), no local write-back drops pages. Recalls still do. By the source of Linux 6.1 and 6.12, the daemon cannot prevent the loss:

- `process_vm_rw_single_vec` pins, copies and dirties a cached page without a request, and without its lock during the copy.
- A recall must drop the page, or later loads would be stale. `invalidate_complete_folio2` removes it whatever its pins, and
  reports none. `unpin_user_pages_dirty_lock` then dirties a page that has no file.
- `/proc` does not show the call of a running thread, and a call can start after any scan.

## Failed attempt

A prototype evicted the pages before each invalidation, by methods that spare pinned ones: `sync_file_range`, `MADV_PAGEOUT` in each mapping process, and
`POSIX_FADV_DONTNEED`, until `cachestat` showed none or for 1 s. `--remote` still lost 0.9 to 2.8 MB in 6 of 6 runs, against 0.6 to 1.8 MB in 3 of 3 without it.
106 of 439 evictions lasted the whole second. It was undone.

The probable reason is that the call keeps its first pages pinned while it faults in the next, and a recall holds that fill. So the recall would have to start again until the call
has returned, which a series of calls prevents. `MADV_PAGEOUT` also skips a page that two processes map.

## Tests

`tests/reproducers/programs/process_vm_writev_into_mapping_lost.py` passes, also with `--sparse`. With `--remote` it is the expected failure.

## Cost

That data is lost although `fsync` succeeds.
