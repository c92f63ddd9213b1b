# Bug 3421: `suspend` destroys a directory that was just removed

Status: fixed.

Found by an independent tester (a model), as a remainder of bug 3013.

## Symptom

The descriptor of a directory that was just removed gave `ESTALE` after `suspend`.

## Cause

The kernel sends no OPEN for a directory, an `O_PATH` descriptor or a working directory. `suspend` retained such an object only once its shard had reported it as an orphan, which takes 2 s.

## Fix

It also retains each object that the kernel references and whose cached record has no name.

## Tests

`tests/reproducers/mount/suspend_destroys_removed_directory.py`

## Cost

A file that was deleted just before the suspend keeps its space until the resume, if the kernel's FORGET was still in transit.
