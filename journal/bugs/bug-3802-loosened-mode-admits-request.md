# Bug 3802: a mode that existed only beneath a closed ancestor admits `getxattr` and changes

Status: fixed.

Found by a developer (a model), by reading the fix of bug 3624.

## Symptom

In the kernel model, a request for a user attribute of a file with mode 0600 was answered. Its caller had been preempted while the owner closed an ancestor, loosened the file, and undid both.

## Cause

The kernel's permission check can read the loosened mode without a request. Only an OPEN repeated that check.

## Fix

Lookups, changes of entries, user attributes and `truncate` repeat it too, if the object's permissions have changed since an ancestor was closed to the caller or moved.
The daemon cannot do so for [unknown credentials](bug-3803-overlay-gives-eacces-after-chmod.md), for which only an OPEN is covered.

## Tests

`ClosedAncestor.AModeThatExistedOnlyWhileClosedAdmitsNoRequest` in the kernel model.

## Cost

For 10 to 20 s, such a request can read `/proc` for its caller's groups.
