# Bug 114: a node that cannot start a thread aborts or hangs

Status: fixed.

Found by an independent tester (a model).

## Symptom

At a limit on tasks a mount aborted, and a starting server neither served nor exited.

## Cause

No pool handled `std::system_error`, and a failed constructor joined threads that it had not
stopped.

## Fix

A pool that cannot grow keeps its jobs queued. The start of an indispensable thread is repeated for
a minute, and the process then exits with a message.

## Tests

`tests/reproducers/faults/thread_limit_aborts_mount.py` and
`tests/reproducers/faults/thread_limit_hangs_server_start.py` pass.

## Cost

None.

## Limit

RocksDB, Asio and the start of a mount create their threads themselves, so a limit at that moment
still ends the process.
