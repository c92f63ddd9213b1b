# Bug 3888: deleted open files beneath small changing ACLs still fill a server's disk

Status: fixed. It was a remainder of [bug 3682](bug-3682-distinct-former-ancestors-fill-disk.md).

Found by an independent tester (a model).

## Symptom

On a full disk of 200 MiB, 36,000 open files were deleted beneath an ACL of 220 entries that changed before each deletion. They took the last 37 MiB, and the flush hung.

## Cause

Each orphan could add 2 KiB of former ancestors to a full disk, without a total.

## Fix

While a disk is full, a leader lets the chains of its shard grow by at most 256 KiB. Erased chains count against that. The total is not stored, so each new leader allows it again.

## Tests

`OrphanOnAFullDisk.StoresSmallAclsOnlyUpToATotal`. The tester's script takes minutes, and is not in the repository. It passed one run with the fix.

## Cost

Beyond that total, a restricted mount gets `EACCES` for such a file, as in bug 3682.
