# Bug 3428: `umount` does not save the mapped stores of a container

Status: fixed.

Found by an independent tester (a model), as a remainder of bug 3019.

## Symptom

`umount` without the package's helper succeeded, the daemon was killed, and a store to a mapping in another mount namespace was lost.

## Cause

The FLUSH of the unmount hook waited only for started write-backs, like DESTROY. Unlike DESTROY, it can arrive while mappings exist.

## Fix

It writes back all reserved files first, like `fsync` of a directory.

## Tests

`tests/reproducers/mount/umount_misses_mapped_store_of_container.py`

## Cost

`umount` waits for those write-backs.
