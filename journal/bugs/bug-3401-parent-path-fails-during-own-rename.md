# Bug 3401: `..` gives `ESTALE` while its own mount renames the working directory

Status: fixed.

Found by an independent tester (a model), in the fixes for 0.4.1. No release has it.

## Symptom

Each path with `..` failed while a `rename` on the same mount waited for its watchers.

## Cause

The client had applied the rename, but the kernel had no reply. `follow_missed_move` took that for a move that it could not follow.

## Fix

The daemon records each applied RENAME until its reply. A path walk from its directory waits for that, and so does the update of a path that contains it.

## Cost

Such a walk waits as long as the `rename`.

## Tests

`tests/reproducers/history/parent_path_fails_during_own_rename.py`
