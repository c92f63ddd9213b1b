# Bug 320: `mkdir` of an existing name gives `ESTALE` to a hidden member of its group

Status: fixed.

Found by an independent tester (a model).

## Symptom

It followed any `chmod` of the directory by another mount. No release has this bug.

## Cause

The first fix of [bug 33](bug-033-open-passes-closed-ancestor.md) took a caller with unknown groups
for one without access.

## Fix

See [bug 313](bug-313-open-beneath-closed-ancestor.md).

## Tests

`tests/reproducers/permissions/hidden_mkdir_of_existing_name_gives_estale.py` passes.

## Cost

None.
