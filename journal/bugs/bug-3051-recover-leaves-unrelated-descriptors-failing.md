# Bug 3051: recover leaves unrelated descriptors failing

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After `recover`, descriptors of unaffected files still give `EIO`, and running programs `SIGBUS`, against the manual.

## Cause

Each descriptor compared only the number of discards with that at its `open`.

## Fix

`recover` restores each descriptor, unless the discard has changed its file or lost stores to it. A descriptor that can change its
file also stays unusable if the discard has changed the permissions or the parent of any directory, because a write could rely on
that. A hard link hides which directories are its ancestors.

## What remains

A program that touches an uncached page of its mapping before `recover` still gets `SIGBUS`.

## Tests

`tests/reproducers/mount/recover_leaves_unrelated_descriptors_failing.py`

`Expiry.ADiscardAffectsOnlyTheDescriptorsThatCanDependOnIt`

## Cost

The mount keeps the ids of the changed objects until `recover`.
