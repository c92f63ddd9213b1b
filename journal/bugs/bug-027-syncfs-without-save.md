# Bug 27: `syncfs` before Linux 6.18, and `sync` without root, did not save

Status: fixed.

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

A mount without root has no block device, so neither call reaches it. It now saves each mutation before it
returns (`sync=always`), which leaves those calls nothing to save. `cluster up` had passed `sync=ignore` for
such a user.

A write-back there has no caller that waits, so its epoch used to stay in the daemon for 0.5 s, or for
`fold_time` without edges. It now starts its save at once.

## Failed attempts and rejected options

The first version used a device of one sector, and dirtied it on every request. The partial write read
the sector first, and deadlocked with the READ.

A permanently dirty inode needs the write-back cache, and a dirty page of a file is not waited for: Linux
6.1 ends its write-back once it has copied it.

Three more were rejected from the source of Linux 6.1:

- `write_inode` would send a synchronous request, but nothing dirties a FUSE inode that has `S_NOCMTIME`.
- An error instead of the wait: `sync` returns none, and `syncfs` reports only a write-back that has already
  failed.
- Refusing shared writable mappings would break linkers and SQLite on every mount without root.

## What remained without root

Such a daemon is now [refused](../root-only-daemon.md), and the test is gone.

Without root, both calls start the write-back of mapped stores, but return about one round trip before its
save. `msync` and `fsync`
save them. The daemon cannot delay the calls: `fuse_sync_fs` returns before `fuse_sync_fs_writes` unless
`fc->sync_fs` is set (`fs/fuse/inode.c`), no flag of INIT sets that, and the write-back of a page ends once
it is copied. On Linux 7.3, `syncfs` likewise returned on an isolated mount:
`test_syncfs_without_root_waits_for_the_save_of_a_mapped_store` is an expected failure.

## Tests

`test_each_write_back_of_the_relay_device_saves` and `test_call_with_a_relay_waits_for_the_save` in
`tests/cluster/test_mount_shutdown.py` fail on 0.2.0, which has no such device, and pass now. They call
`fsync` on the device, because Linux 7.3 would also send SYNCFS. Linux 6.1 was checked only by reading
`fs/sync.c` and `fs/fuse`; it was not run.

`test_syncfs_saves_with_the_sync_mode_that_needs_no_root` replaces an expected failure, and passes. It selects
the mode by its option, as root. `SavedMutations.AWriteBackIsSavedWithoutACaller` covers the immediate save.

Without that save, `AWriteBackIsSavedWithoutACaller` reads the old data.

## Cost

Without root, each change takes a round trip to the edges, or to the servers in an office without edges.
`sync=ignore` restores the previous speed.

With the relay, the kernel's periodic write-back causes a save at intervals of up to about 30 s. Without
edges that ends the folding of epochs early. `syncfs` then cannot be killed; see [bug
116](bug-116-unkillable-save.md).

By the code, before Linux 6.18 only the first `syncfs` after the death of the daemon fails. Later ones find
the page clean, and succeed.

## Resolution

Every daemon is now root, so `sync=always` attaches a block device too, and the kernel sends it SYNCFS.
`test_syncfs_with_sync_always_waits_for_the_save_of_a_mapped_store` was a strict expected failure, and passes.
