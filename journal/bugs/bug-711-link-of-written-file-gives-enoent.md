# Bug 711: `link` of a file that is being written gives `ENOENT`

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

A process keeps writing to `log`. Another mount links it as `snapshot`. The writer's mount removes `snapshot`, and its next
`link` of `log` failed with `ENOENT`: in 8 of 279 rounds by name, and in 48 of 86 through a descriptor.

## Cause

A write makes the kernel ignore the attributes in the reply to a concurrent LOOKUP. It kept a link count of 1, which the
`unlink` lowered to 0, and `vfs_link` refuses that. Refreshes confirmed only the size, mode and owner.

## Fix

A recall of the access key marks an open file. If such a file has several links, the LOOKUP of a call that changes entries
waits until a refresh has found them all in the kernel's count. A listing instantiates no dentry for it, so that LOOKUP is sent.

## Tests

`tests/reproducers/sharing/link_of_written_file_gives_enoent.py` failed before, and passes. Variants with one or three appenders,
a listing, and a daemon without root passed too.

## Cost

That call waits for a refresh. On an overloaded machine, the median `unlink` took 74 ms instead of 38 ms beside a process that
overwrites without a pause, and 0.5 s instead of 0.1 s beside one that appends. Closed files and files with one link pay nothing.

## Limits

The old behaviour remains for a caller that the daemon cannot inspect, and for a file that no refresh can reach. The kernel
ignores each reply during an append, so the LOOKUP also proceeds once it has polled for 3 s.

## Kernel source (6.12.124)

Hidden callers are [refused](../root-only-daemon.md). `fuse_change_attributes_i` (fs/fuse/inode.c) ignores a reply if `attr_version` has advanced, as each
`fuse_write_update_attr` makes it, or during an extending cached write. `fuse_entry_unlinked` then decrements the old count, and `vfs_link` refuses 0.
No notification sets the count.

## Design for the remaining case

This is no limit of FUSE. `vfs_unlink` holds the file's lock during the UNLINK, and `vfs_rename` that of its target during the RENAME. Each write, `fallocate`
and truncation takes that lock, and the daemon does not set `FOPEN_PARALLEL_DIRECT_WRITES`. So `FUSE_I_SIZE_UNSTABLE` is clear during those requests, and no new write
advances `attr_version`. The GETATTR of a refresh needs no lock of the file, and `fuse_entry_unlinked` runs only after the reply.

So the UNLINK and the RENAME should run the refresh of `confirm_link_count` before their mutation, while `may_lack_links` holds. Only asynchronous writes that
are already submitted can then force a second attempt.

These requests also hold the parent's lock, so the refresh cannot look up a name there. The preceding LOOKUP must open an `O_PATH` descriptor of the file
for it. None of this is implemented, and no test reaches the timeout of 3 s.
