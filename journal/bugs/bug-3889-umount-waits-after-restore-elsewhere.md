# Bug 3889: the manual's `umount` hangs after a restore at new addresses

Status: fixed. The manual was wrong.

Found by an independent tester (a model).

## Symptom

In step 5 of "Replace the cluster", `umount` of an old mount with an uncommitted change does not return.

## Cause

That mount never reaches a restored server. It cannot tell the restore from a partition, in which a timeout would drop changes that `umount` promises to save.

## Fix

The procedure now says to use `umount -f` in that case, and to correct `/etc/fstab`.

## Tests

None is in the repository, because no code changed. The tester ran `umount -f` with the package.

## Cost

None.
