# Bug 325: a waiting `truncate` passes a closed ancestor

Status: fixed.

Found by an independent tester (a model).

## Symptom

It erased data that the owner had saved after `chmod 700` of an ancestor.

## Cause

The first fix of [bug 33](bug-033-open-passes-closed-ancestor.md) did not cover SETATTR.

## Fix

SETATTR, SETXATTR and REMOVEXATTR recheck their path as in [bug
315](bug-315-read-passes-closed-ancestor.md).

## Tests

`tests/reproducers/permissions/waiting_truncate_passes_closed_ancestor.py` passes.

## Cost

As for bug 315.
