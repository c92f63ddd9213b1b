# Bug 3535: a holder through a mapping overwrites saved data once its opening thread has exited

Status: fixed. It was a remainder of [bug 3520](bug-3520-orphan-of-lost-lock-holder-writes.md).

Found by an independent tester (a model).

## Symptom

A thread opens, locks, maps and closes a file, and exits. If another process has the file open, the first one gets no `EIO` after the loss of the lock.

## Cause

A handle records only its opening thread. After that has exited, the mapping counts as inherited, and any other handle of the file excuses it.

## Fix

The first lock call of a handle records the process.

## Tests

`tests/reproducers/sharing/mapping_holder_of_lost_lock_writes_after_thread_exit.py`

## Cost

That of [bug 3521](bug-3521-daemon-of-lost-lock-holder-writes.md).
