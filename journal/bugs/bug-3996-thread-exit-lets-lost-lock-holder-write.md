# Bug 3996: the child of a lost lock's holder writes while a thread of the holder exits

Status: open. No fix was tried. It is a remainder of bugs 3965 and 3966, and release 0.4.0 has it too.

Found by an independent tester (a model).

## Symptom

The holder's main thread has exited, and each further thread starts the next one and exits. 473 of 13,406 `mkdir` calls of its child succeeded. The child of such a process without a lost lock got `EIO` in 151 of 13,500 calls.
Neither happens while the main thread lives.

## Cause

Read, not traced. `list_table_owners` chooses one thread. If that exits before its descriptors are read, the table looks empty, and the scan is not repeated. The cause of the false `EIO` is unknown.

## Tests

`tests/reproducers/sharing/thread_exit_lets_lost_lock_holder_write.py` is an expected failure, and a race.
