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

## At the start

RocksDB, Asio and the start of a mount create their threads themselves. A server and a mount were started under
each limit from 1 to 33 tasks: each served once the limit was lifted, or exited with status 1. That message said
only "Resource temporarily unavailable", and now names the limit.
`test_a_mount_that_cannot_start_a_thread_names_the_cause` failed before, and passes.
