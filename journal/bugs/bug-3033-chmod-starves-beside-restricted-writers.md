# Bug 3033: chmod starves beside restricted writers

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A `chmod` that closes a directory waits as long as a restricted mount keeps creating files beneath it.

## Cause

Before it releases a directory, a restricted mount writes back the files with reserved pages beneath it. It repeated that whenever another
file had been reserved meanwhile.

## Fix

From the second pass on, the first reservation of any other file waits for the recall. That includes files elsewhere, which a `rename` could
move beneath the directory. The first pass delays nothing, as before, and is usually the only one.

## Cost

During those later passes, the first write or fault through a new `O_RDWR` descriptor waits, anywhere on that mount.

## Tests

`tests/reproducers/permissions/chmod_starves_beside_restricted_writers.py`

`StoreBeforeClosing.CannotDelayItForEverWithFurtherFiles` in `tests/trust`
