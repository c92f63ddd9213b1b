# Bug 309: `bind` gives `ESTALE` beneath a closed ancestor

Status: fixed.

Found by an independent tester (a model).

## Symptom

After another mount's `chmod` of its working directory, a process could not bind a Unix socket
there. No release has this bug.

## Cause

The first fix of [bug 33](bug-033-open-passes-closed-ancestor.md) failed the MKNOD, and the kernel
does not restart `bind`.

## Fix

The creation of a socket rechecks only its directory. See [bug
313](bug-313-open-beneath-closed-ancestor.md).

## Tests

`tests/reproducers/permissions/bind_beneath_closed_ancestor_gives_estale.py` passes.

## Cost

A waiting `bind` can create its socket beneath an ancestor that was closed meanwhile.
