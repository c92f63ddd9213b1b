# Bug 595: calls beside another mount's exchange detach the mounts beneath both directories

Status: fixed.

Found by an independent tester (a model).

## Symptom

Several processes used two directories while another mount exchanged them, and a tmpfs beneath each was unmounted.

## Cause

Four kinds of reply made the kernel invalidate a dentry with mounts beneath it:

1. A revalidation that arrived after the dentry had moved got the true answer.
2. So did each revalidation by the daemon's own lookups.
3. A restarted call got a placeholder although it only revalidated the right dentry.
4. An entry of READDIRPLUS replaced the dentry of the other directory.

## Fix

1. A name keeps the record of its former directory, and each revalidation is attributed to that. If mounts are beneath it, the first new lookup of the name waits until every
   runnable thread has run and the kernel's queue is read. It holds the name meanwhile, so no revalidation is ambiguous.
2. Such a lookup gets `EINTR`. The update then displaces that dentry and walks again, up to 16 times.
3. A caller whose stack shows `fuse_dentry_revalidate` gets the real inode.
4. Such an entry has no attributes.

An earlier attempt held new lookups until the daemon's own lookup had ended, and caused bug 586. This wait depends on no other lookup.

## Cost

The first lookup of a name that a known directory has lost scans the mount tables, even after its dentry has moved. With mounts beneath it, it also scans all threads.

## Tests

`tests/reproducers/programs/calls_during_remote_exchange_detach_mounts.py` lost a mount after 1 to 9 exchanges with only the fixes 1, 2 and 4. With all, it survived 5,200 in six concurrent runs.
`tests/reproducers/programs/calls_during_remote_moves_detach_mounts.py` adds listings, moves between parents and calls that cannot restart.
