# Bug 3030: waiting getxattrat passes closed ancestor

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The check of closed ancestors skips every call that its lists omit. `getxattrat` reads a secret, and so does `openat2` with
`open_requests=off`.

## Cause

The check ran only for listed call numbers of the native architecture.

## Fix

`classify_path_use` checks every call, except one that provably has a descriptor of the inode: an argument is such a descriptor, or the
kernel stack shows an operation on an open file. Neither depends on call numbers or on the caller's memory. Reads of an ACL and of a symlink
are checked too. Calls that the kernel does not restart, such as `inotify_add_watch`, fail outside their walk only if they were waiting
during the change.

## Tests

`tests/reproducers/permissions/waiting_getxattrat_passes_closed_ancestor.py`

`tests/reproducers/permissions/waiting_calls_reach_protected_objects.py` covers io_uring, i386 and `openat2`.

## Cost

An unknown call beneath a changed ancestor is checked again, and can fail where it passed. It was not measured.
