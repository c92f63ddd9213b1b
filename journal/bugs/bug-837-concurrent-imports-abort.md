# Bug 837: concurrent imports abort each other

Status: fixed.

Found by an independent tester (a model).

## Symptom

Two imports into one destination both stopped with "does not exist" or "exists", and left most files outdated.

## Cause

The temporary name of a copy derives from the final one, so that an import removes the remainder of a killed one. It
also removed the copy of a running one, for which that was fatal. The rename and the cleanup went by name alone, so
one import could publish or remove the other's unfinished file.

## Fix

The rename and the cleanup check the inode id within the same mutation. An import that loses a file reports it as
skipped and continues, and the other finishes it. Unique names were rejected, because an import could not tell the
file of a killed import from that of a running one.

## Tests

`tests/reproducers/operator/concurrent_imports_abort_each_other.py` failed before the fix, and passes.
The publication of an unfinished file follows from the code; no run showed it.

## Cost

An import that loses a file exits with status 1. One that loses the creation of a directory still stops, and names it.
Concurrent imports could still split hard links, until the fix of bug 3048.
