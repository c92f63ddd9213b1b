# Bug 3803: a rootless overlay gives `EACCES` after a harmless change of an ancestor

Status: fixed. No release had it.

Found by an independent tester (a model), in the fix of bug 3624.

## Symptom

For 10 to 20 s after a `chmod 750` or a move of an ancestor, a user in a container could not open its own file through an overlay.

## Cause

The OPEN repeated the permission check after every local change of an ancestor. overlayfs sends the user id of its mounter, whose capabilities the daemon cannot read.

## Fix

The check is repeated only if the file's permissions have changed since an ancestor was closed to the caller or moved. For unknown credentials the call restarts once instead, and the kernel decides.

## Tests

`tests/reproducers/permissions/rootless_overlay_gives_eacces_after_chmod.py`, also with `--rename`

## Cost

None.
