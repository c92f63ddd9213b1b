# Bug 584: data of `process_vm_writev` in a shared mapping is lost

Status: partly fixed.

Found by an independent tester (a model).

## Cause

That of [bug 11](bug-011-direct-read-into-mapping.md). The call pins its pages before it copies, and the
daemon drops them meanwhile, here for a local `SEEK_DATA`.

## Fix

`SEEK_DATA` from data, and a `SEEK_HOLE` that finds no hole, no longer drop pages, because no store can change their result.
That removes only the reported trigger.

## What remains

Every other drop. By the source of Linux 6.1 and 6.12, the daemon cannot prevent the loss:

- `process_vm_rw_single_vec` pins, copies and dirties a cached page without a request, and without its lock during the copy.
- A recall must drop the page, or later loads would be stale. `invalidate_complete_folio2` removes it whatever its pins, and
  reports none. `unpin_user_pages_dirty_lock` then dirties a page that has no file.
- `/proc` does not show the call of a running thread, and a call can start after any scan.

A local write-back without a drop, by `sync_file_range` on a descriptor of the daemon, was not built. It changes the
modification time, so `fuse_change_attributes` would drop the pages at the next `stat` or `read`. That needs
`FUSE_AUTO_INVAL_DATA`, on which the check of the size before each read depends.

## Tests

`tests/reproducers/programs/process_vm_writev_into_mapping_lost.py` was an expected failure, and now passes. With
`--sparse` it lost about 1 MB in each of two runs, and is the expected failure.

## Cost

That data is lost although `fsync` succeeds.
