# Bug 843: a write that clears a set-id bit zeroes a saved append

Status: open.

Found by an independent tester (a model).

## Symptom

A user writes beyond the end of a set-user-ID file through `O_RDWR`, during a read-ahead of its last page. Another mount appends a record
and calls `fsync`. After a mapped store to another byte of that page, both mounts read zeros instead of the record. There is no fault,
and no call fails.

## Cause

By the code, the SETATTR that precedes such a write ends its announcement, in `record_lock_holder`. Only the resize of that SETATTR
then delays a recall. Since the fix of [bug 703](bug-703-store-beside-fsetxattr-raises-sigbus.md), `end_applied_setattr` ends that resize
once any `invalidate_inodes` has followed the thread, such as the one above `kMaxReplyCount` replies.

The writer's kernel stack shows the rest: it sleeps on the fill in `truncate_inode_pages_range` while the other mount appends. It then
zeroes the page from the old size on, as in bug 7.

## Attempts

None was run.

## Tests

`tests/reproducers/programs/write_to_set_id_file_zeroes_saved_append.py` is an expected failure. It is a race. It passes without its 300
unrelated threads.
