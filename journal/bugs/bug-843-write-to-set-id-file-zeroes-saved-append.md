# Bug 843: a write that clears a set-id bit zeroes a saved append

Status: fixed.

Found by an independent tester (a model).

## Symptom

A user wrote beyond the end of a set-user-ID file through `O_RDWR`, during a read-ahead of its last page. Another mount appended a
record and called `fsync`. After a mapped store to another byte of that page, both mounts read zeros instead of the record. That
broke B1 and G1 without a fault.

## Cause

Between its announcement and its WRITE, such a write sends an empty SETATTR, which ends the announcement in `record_lock_holder`.
Only the resize of that SETATTR then delayed a recall. Since the fix of [bug 703](bug-703-store-beside-fsetxattr-raises-sigbus.md),
`end_applied_setattr` ends that resize once the thread has applied the reply. The writer slept on the fill while the other mount
appended, and then zeroed the page from the old size on, as in bug 7.

By the code, `follow_page_truncation` had the same mistake before: it takes a SETATTR for returned if its thread is in a write.

## Fix

The reply to an empty SETATTR of a mappable file announces the write again, with the size in that reply. An append at an outdated
size stays marked as misplaced.

`file_remove_privs` can send two other requests. Its second GETXATTR is itself an announcement, and the REMOVEXATTR of the
capabilities ends none.

## Tests

`tests/reproducers/programs/write_to_set_id_file_zeroes_saved_append.py` failed 7 of 7 runs without the fix, and passes with it.

## Cost

No further request. After `chown(-1, -1)` of a mappable file, which sends the same SETATTR, a recall waits for the inode's lock.
