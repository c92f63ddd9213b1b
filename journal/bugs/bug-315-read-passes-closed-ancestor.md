# Bug 315: a waiting read passes a closed ancestor

Status: fixed.

Found by an independent tester (a model).

## Symptom

With `open_requests=off`, or by `getxattr`, a user read a value that was stored after `chmod 700` of
an ancestor.

## Cause

The first fix of [bug 33](bug-033-open-passes-closed-ancestor.md) relied on an OPEN or on the lookup
of a new name.

## Fix

GETATTR, GETXATTR and LISTXATTR recheck the path if `/proc` shows a call that the kernel restarts. A
lookup beneath an unchecked ancestor gives its attributes no timeout, so that such a request
follows.

## Tests

`tests/reproducers/permissions/waiting_read_passes_closed_ancestor.py` passes.

## Cost

After the recall of a directory, such requests of unprivileged callers beneath it read `/proc`.

## Limit

See bug 33 for a caller that the daemon cannot inspect.
