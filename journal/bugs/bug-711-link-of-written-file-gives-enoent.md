# Bug 711: `link` of a file that is being written gives `ENOENT`

Status: fixed.

Found by an independent tester (a model).

## Symptom

A process keeps writing to `log`. Another mount links it as `snapshot`. The writer's mount removes `snapshot`, and its next
`link` of `log` failed with `ENOENT`: in 8 of 279 rounds by name, and in 48 of 86 through a descriptor.

## Cause

A write makes the kernel ignore the attributes in the reply to a concurrent LOOKUP. It kept a link count of 1, which the
`unlink` lowered to 0, and `vfs_link` refuses that. Refreshes confirmed only the size, mode and owner.

## Fix

A recall of the access key marks an open file. If such a file has several links, the UNLINK or RENAME that removes one waits until a refresh has
found them all in the kernel's count.

In Linux 6.12, `fuse_change_attributes_i` (fs/fuse/inode.c) ignores a reply if `attr_version` has advanced, as each `fuse_write_update_attr` makes it, or
during an extending cached write. But `vfs_unlink` holds the file's lock during the UNLINK, and `vfs_rename` that of its target during the RENAME. Each
write, `fallocate` and truncation takes that lock, so only asynchronous writes that are already submitted can force a second refresh. The refresh needs
no lock itself, because it opens the file by its handle.

## Failed attempt

The first fix ran that refresh in the preceding LOOKUP, which does not hold the file's lock. Uninterrupted appends made the kernel ignore every reply, so it
gave up after 3 s. It also read the caller's system call from `/proc`, and had to keep such files out of listings. All of that is deleted.

## Tests

`LinkCountRace.ARemovalOfARemoteLinkBesideAppendsLeavesTheOtherLinkCounted` in the kernel model leaves a count of 0 with the first fix, for `unlink` and
`rename`. `tests/reproducers/sharing/link_of_written_file_gives_enoent.py` is the original case.

## Cost

That call waits for one refresh. Files that were closed at each recall, and files with one link, pay nothing.
