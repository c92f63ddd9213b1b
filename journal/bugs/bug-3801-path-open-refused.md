# Bug 3801: an `open` with `O_PATH` is refused beneath a closed ancestor that it does not pass

Status: fixed. No release had it.

Found by an independent tester (a model), in the fix of bug 3623.

## Symptom

A user worked beneath a directory that root had just closed. An `open` with `O_PATH` of a relative path gave `EACCES` or `ENOMEM`, or detached a bind mount. `cp -r` then took its target for absent, and overwrote files.

## Cause

The daemon refused the last revalidation of each unchecked caller. The parent's attributes were still valid, so no GETATTR had checked that caller before. Linux 7.3 also returns `EACCES` from a revalidation to the program.

## Fix

The first entry reply beneath a closed ancestor invalidates the attributes of its parent. A revalidation is refused only after that, until the parent gets a timeout again, and not if the call has a descriptor of the parent.
So each call that starts later is checked by a GETATTR. The refusal is `ESTALE`, after which every kernel sends a new LOOKUP.

A call that races with the closing itself can still be refused. That unhashes the dentry, or gives `ENOMEM` if a mount may be on or beneath it.

## Tests

`tests/reproducers/permissions/path_open_beneath_closed_ancestor_is_refused.py`

## Cost

One notification and one id in memory for each such parent.
