# Bug 31: a discard exposes secrets beneath a directory

Status: fixed.

Found by an independent tester (a model).

## Symptom

An isolated mount erased a secret and then opened or moved its directory. Another user entered it.
After the discard, that user read the restored secret through the working directory.

## Cause

`DiscardedChanges` refused only objects whose own mode, owner or ACL had been lost, and only until
`recover`. The kernel checks no ancestor for a walk that starts at a working directory.

## Fix

Before the next session opens, the client reports each file whose access record the lost epochs had
changed, and each directory that they had loosened or moved, even if a later lost change had undone
it. `FuseAdapter::revoke_subtrees` gives those objects, and each inode with a dentry beneath them,
new node ids. A request for an old node id fails with `EIO` for good. A new walk creates new kernel
inodes, under the restored permissions. Inode numbers stay the same.

A process that was already inside such a directory can also leave it by `..`. So a lost move or loosening of
a directory also revokes its highest ancestor that some user may search without being allowed to
search the next one. A move between two directories that were equally reachable does not.

## Rejected options

A new generation under the old node id: the kernel marks the old inode as bad only when a lookup
instantiates the new one, and requests carry no generation, so a queued request of the old inode
would be served. Revoking every inode would also end the working directories and bind mounts that no
lost change concerns.

## Tests

`tests/reproducers/permissions/discard_exposes_secret_beneath_directory.py` passes.
`tests/cluster/test_discarded_access.py` adds a lost link, a `chmod` that was undone, listings and
reopening through `/proc`, before and after `recover`. It fails on 0.2.0 and passes now.
Its test of `..` failed with the first version of the fix.

## Cost

Working directories, descriptors and bind mounts at or beneath such an object fail until they are
opened again by path. Mounts beneath it are detached, and its sockets and directory locks are no
longer found. Each revoked inode takes two hash table entries until the unmount.
The daemon gets no request for `..`. So beneath a home with mode 0700, one lost loosening can revoke the whole
tree in which it lies.
