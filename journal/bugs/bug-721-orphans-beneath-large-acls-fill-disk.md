# Bug 721: open deleted files beneath large ACLs fill a server's disk

Status: fixed.

Found by an independent tester (a model).

## Symptom

4,000 open empty files were deleted beneath 30 closed directories with ACLs of 500 entries. That filled a server's disk of
200 MiB, and the flush hung. It still hung 5 s after the files were closed.

## Cause

Each orphan stores up to 128 KiB of `former_ancestors` (bugs 44 and 314), and no space grant covers them.

## Fix

Since format version 4 a shard moves the ancestors out of the orphan's record, into a chain of reference-counted nodes whose ids are
hashes of their content. One record for each whole list was the first idea, but 4,000 small closed subdirectories would then
each copy the large ACLs above them. The nodes are still outside the grants: each distinct state of a directory's permissions at an
unlink takes one copy of that directory and of the closed ones beneath it, until its orphans are closed. Bug 3682 limits that on a full disk.

## Rejected options

Two options were rejected. Charging those bytes would make `unlink` fail on a full file system, and change
the cost of orphans that are already stored. A lower limit would restore the false `EACCES` of bug 314, and only move the
threshold.

A later review rejected two more, also without code. A budget for each mount cannot count the orphans that other mounts keep
open. Admitting only the owner when the mount's grant does not cover the bytes would make the false `EACCES` depend on that grant.

## Tests

`tests/reproducers/core/orphans_beneath_large_acls_fill_disk.py` passes, and so does
`OrphanBeneathLargeAcls.SharesTheirRecordsUntilTheLastOneIsClosed`.

## Cost

The shard hashes the ancestors of each such orphan.
