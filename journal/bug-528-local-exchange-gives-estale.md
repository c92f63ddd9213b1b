# Bug 528: exchanges of watched directories on one mount fail with `ESTALE`

Status: open.

Found by an independent tester (a model).

## Symptom

Four processes exchange directories that an idle mount has open, and some calls fail.

## Cause

The fix of bug 70 has introduced it; the script passed before. The restart that reaches the program is not identified. That
fix stays, because it replaces silent wrong paths.

## Attempts

A rename that waits for its watchers expires the names of both parents, which restarts other renames. With a fence that
expired no name, 2 of 240 exchanges still failed in two of three runs, so that change was undone.

## Tests

`tests/reproducers/mount/local_exchanges_give_estale.py` is an expected failure, and a race.
