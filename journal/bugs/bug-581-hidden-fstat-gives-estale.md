# Bug 581: a hidden `fstat` fails after the closing of an ancestor

Status: fixed.

Found by an independent tester (a model).

## Symptom

A process that had dropped root after opening a log got `ESTALE` from `fstat` in 19 of 20 rounds.

## Cause

The fix of bug 33 took each request of another user than the opener for a call with a path.

## Fix

A handle also counts as the caller's if its own process or an ancestor has opened it. If `/proc` shows either no longer or not at
all, each handle of user 0 does.

## Tests

`tests/reproducers/permissions/hidden_fstat_gives_estale.py` passes.

## Cost

The last limit of bug 33.
