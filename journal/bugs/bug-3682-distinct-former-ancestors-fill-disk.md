# Bug 3682: deleted open files beneath changing ACLs fill a server's disk for good

Status: fixed. It was a remainder of bug 721.

Suspected by a reviewer (a model) who read the journal, and shown by a developer (a model).

## Symptom

4,000 open empty files were deleted beneath 30 closed directories with ACLs of 500 entries, with a `chgrp` of the highest one before each deletion.
That filled a disk of 200 MiB to its last byte. The flush hung, and still did 30 s after the files were closed.

## Cause

Orphans share only equal chains of former ancestors, and no grant covers a chain.

## Fix

While a replica's disk is full, the shard stores no chain that needs over 2 KiB of new nodes. The orphan gets one ancestor that admits no
restricted credential instead. That cannot reject a saved epoch, because a commit checks no ancestors of an orphan.

Bug 721 rejected charging the bytes, and a budget for each mount. The state of the disk needs no further record.

## Tests

`OrphanOnAFullDisk.*`. In one run of the case above with the fix, the flush ended after 16 s, with 37 MiB free.

## Cost

A restricted mount gets `EACCES` when it needs the servers for such a file. That extends the limit of bug 314. Until the files are closed, their chains
can still use the disk down to its ballast, so writes get `ENOSPC` although `df` shows space.
