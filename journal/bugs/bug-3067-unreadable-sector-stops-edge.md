# Bug 3067: unreadable sector stops edge

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

An edge with one unreadable sector in its log exited at every start, which blocked a dead mount's recovery. A server's log had the same bug.

## Cause

Only a checksum mismatch counted as damage.

## Fix

`EIO` from a segment, `FORMAT` or a record file is damage once it has lasted for two seconds. A read at run time restarts the process, whose start decides.
A replica keeps the readable records after the sector. If the sector covers the end of the log, it keeps none, because synced records would look like a torn write.

## Tests

`tests/reproducers/faults/unreadable_sector_stops_edge.py`.
`StorageDirectoryTest` covers a sector in the middle and at the end, and an error that ends.

## Cost

A start waits 2 s for an unreadable sector. See also bug 3340. It was not measured.
