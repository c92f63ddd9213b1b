# Bug 80: a killed `link` is visible in part

Status: fixed.

Found by an independent tester (a model).

## Symptom

The link count was 2 while the new name still gave `ENOENT` on that mount.

## Cause

Only the names of a cancelled pending mutation waited for the invalidation of the kernel's caches.

## Fix

All its keys wait, except those of a file with reserved pages, which the invalidation must write
back. A `stat` of such a file waits in `Coherence` instead.

## Tests

`tests/reproducers/sharing/killed_link_is_visible_in_part.py` passes.

## Cost

None.
