# Bug 3461: `syncfs` skips the mapped stores of whole files

Status: fixed.

Found by an independent tester (a model). It comes from the fix of [bug 3010](bug-3010-periodic-relay-discards-read-into-mapping.md), and no release has it.

## Symptom

On Linux 7.3, a program stored to 5,000 scattered pages in each of two files, and `syncfs` succeeded. After a kill of the daemon, one file had none of its stores.

## Cause

For a SYNCFS, the daemon waited only for the write-backs that the kernel had started. That kernel had not started all. The numbers fit `fuse_writepages`,
which skips a file on a congested connection unless the pass is one for data integrity. With `SB_I_NO_DATA_INTEGRITY`, a sync has no such pass.

## Fix

A SYNCFS writes back every reserved file, like the `fsync` of a directory. So does the relay from Linux 6.16 on, for a kernel that has received this
behavior without SYNCFS. An unmount only waits.

sync(2) holds the lock of the superblock, which the daemon's close needs if it ends a lazy unmount. So a write-back waits at most 1 s for that close. No test covers this.

## Tests

`tests/reproducers/kernels/syncfs_skips_mapped_file.py`, and `test_write_of_the_device_saves_dirty_pages` in `tests/cluster/test_sync_relay.py`.

## Cost

From Linux 6.16 on, `sync`, `syncfs` and the periodic write of the relay open each file that is cached through an `O_RDWR` descriptor.
