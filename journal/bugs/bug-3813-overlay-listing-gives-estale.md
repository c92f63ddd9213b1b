# Bug 3813: a listing through a rootless overlay gives `ESTALE`

Status: fixed. No release had it.

Found by an independent tester (a model), in the fix of [bug 3803](bug-3803-overlay-gives-eacces-after-chmod.md).

## Symptom

A layer was moved into place, and one of its directories was then made private. Each new thread of a container that listed that directory got `ESTALE`.

## Cause

That fix restarts the open of a caller with unknown credentials once. overlayfs opens a lower directory within `getdents`, which the kernel does not restart.

## Fix

Only a call whose stack shows `path_openat` is restarted. For any other, the kernel's check stands, as for the other requests of such a caller.

## Tests

`tests/reproducers/permissions/rootless_overlay_gives_eacces_after_chmod.py --rename --listing`

## Cost

None.
