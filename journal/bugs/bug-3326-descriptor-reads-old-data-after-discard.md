# Bug 3326: After a discard, an old descriptor reads the old content instead of `EIO`

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- Script: `descriptor_reads_old_data_after_discard.py` (3 of 3; control 0 of 1). Promises: "`EIO` after a discard", "a flush precedes each access". It extends known issue 58, which names only lost locks.
- A descriptor has read "new", which is then discarded. It gives `EIO` only until another `open` reads the file. Then it returns "old" without an error, before `recover`.
- Cause (read): only READ checks `discard_count` (`find_open_file`, src/fuse/handlers/fuse_adapter.cpp), and the descriptors share one page cache.
- Fix: revoke the kernel inode of each file whose data a discarded epoch changed, as for lost permissions.

## Cause

Only a READ checked the descriptor, and all descriptors of an inode share its pages.

## Fix

After a discard, the mount revokes the kernel's inode of each open file that the discard has changed, as it does for lost
permissions. A new `open` gets a new inode.

## Tests

`tests/reproducers/history/descriptor_reads_old_data_after_discard.py`

## Cost

`fstat` and bind mounts of such a file fail too.
