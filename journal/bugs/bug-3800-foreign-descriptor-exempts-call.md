# Bug 3800: a descriptor of another file system exempts a call from the check of closed ancestors

Status: fixed.

Found by a developer (a model), in a trace for bug 3626.

## Symptom

A waiting `getxattr` returned a value that was set after an ancestor had been closed.

## Cause

A call is exempt if any of its six registers is a descriptor of its inode. Only the inode number was compared. An unused register of 0 named `/dev/null`, whose number a directory also had. A user can arrange such a match on a tmpfs.

## Fix

The descriptor must also be on this device, unless the stack shows that overlayfs has forwarded the call.

## Tests

`tests/reproducers/permissions/foreign_descriptor_passes_closed_ancestor.py`

## Cost

One `statx` for each check of a call on a descriptor.
