# Bug 3648: a holder of a lost lock through a mapping writes after reopening the file

Status: fixed. It was a part of [bug 3647](bug-3647-indistinguishable-lost-lock-holder-writes.md).

Found by a developer (a model).

## Symptom

A process had an `flock` or an open file description lock only through a mapping, and had opened the file again. After the loss of the lock it got no `EIO` if
another process of its session had the lock's descriptor, or if it was an orphan and the lock's opener had exited.

## Cause

`/proc` does not show the handle of a mapping, and both cases assumed the second handle.

## Fix

A mapping of the opener, of its descendant or of a later orphan now counts whenever it could keep the lock. Two facts still exclude that: a write-only handle has no mapping, and an `fcntl`
lock ends with its owner's `close`. So a handle records the owners of its lock calls, and a FLUSH removes its owner. An earlier attempt lacked both exceptions, and failed
`test_only_the_descriptor_of_a_lost_lock_makes_a_holder`.

## Tests

`tests/reproducers/sharing/indirect_holders_of_lost_lock_write.py --ambiguous-mapping`. Its three holders wrote without the fix.
`test_a_new_mapping_after_the_close_of_a_lost_fcntl_lock_makes_no_holder` checks the second exception, which a reconnecting SQLite program with children needs.

## Cost

One more hash lookup for each `close` and lock call. While a readable handle with such a lost lock is open, a process that maps the file through another handle gets `EIO` too, if it
is the lock's opener or descends from it. After the opener's exit, so does each orphan that has started since the open.
