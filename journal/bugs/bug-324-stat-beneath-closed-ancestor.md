# Bug 324: `stat` of a moved directory gives `ESTALE` beneath a closed ancestor

Status: fixed.

Found by an independent tester (a model).

## Symptom

The call failed after another mount's completed move. No release has this bug.

## Cause

The move of the dentry and the first fix of [bug 33](bug-033-open-passes-closed-ancestor.md) each
needed the kernel's one restart.

## Fix

See [bug 313](bug-313-open-beneath-closed-ancestor.md).

## Tests

`tests/reproducers/permissions/stat_of_moved_directory_beneath_closed_ancestor.py` passes.

## Cost

None.
