# Bug 27: `syncfs` before Linux 6.18, and `sync` without root, did not save

Status: partly fixed.

## Found by

The documents listed it as a limit.

## How it showed

Both calls succeeded without a request to the daemon.

## Cause

Linux sends SYNCFS only to `fuseblk` mounts, and only since 6.18. The relay saw only the device flush of
a private ext4 file system, which `syncfs` of the mount does not cause.

## Fix

`sync_filesystem` ends with `sync_blockdev` of the mount's own device, and `sync` with `sync_bdevs`. The
relay now provides that device: a loop device of one page, which it keeps dirty. Each write-back arrives
as a WRITE, whose reply waits for a save.

The page is dirtied again before the save starts. So a caller either finds it dirty and writes it, or
waits for a write whose save has not started. Neither ext4 nor e2fsprogs is needed any more.

## Failed attempts and rejected options

The first version used a device of one sector, and dirtied it on every request. The partial write read
the sector first, and deadlocked with the READ.

A permanently dirty inode needs the write-back cache, and a dirty page of a file is not waited for: Linux
6.1 ends its write-back once it has copied it.

## What remains

A mount without root has no block device, so neither call reaches it. It mounts only with an explicit
`sync=ignore`, which `cluster up` passes for such a user.
`tests/cluster/test_mount_shutdown.py` has an expected failure for it.

## Tests

`test_each_write_back_of_the_relay_device_saves` and `test_call_with_a_relay_waits_for_the_save` in
`tests/cluster/test_mount_shutdown.py` fail on 0.2.0, which has no such device, and pass now. They call
`fsync` on the device, because Linux 7.3 would also send SYNCFS. Linux 6.1 was checked only by reading
`fs/sync.c` and `fs/fuse`; it was not run.

## Cost

With the relay, the kernel's periodic write-back causes a save at intervals of up to about 30 s. Without
edges that ends the folding of epochs early. `syncfs` then cannot be killed; see [bug
116](bug-116-unkillable-save.md).

By the code, before Linux 6.18 only the first `syncfs` after the death of the daemon fails. Later ones find
the page clean, and succeed.
