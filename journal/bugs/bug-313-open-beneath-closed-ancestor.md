# Bug 313: `open` gives `ESTALE` beside a `chmod -R` that denies nothing

Status: fixed.

Found by an independent tester (a model).

## Symptom

A process beneath a directory that it may not search got `ESTALE` during another mount's `chmod -R
g+w`. No release has this bug.

## Cause

The first fix of [bug 33](bug-033-open-passes-closed-ancestor.md) restarted such a caller after each
recall of any ancestor, and the kernel restarts once.

## Fix

`RecalledAncestors` keeps the former permissions and parent of each directory. A call restarts only
if the caller may have lost the search of one, or if one has moved beneath a closed directory that
was not its ancestor before.

## Tests

`tests/reproducers/permissions/open_beneath_closed_ancestor_gives_estale.py` passes.

## Cost

None.
