# Bug 3466: an asynchronous read through `a+` leaves its buffer unchanged beside a `fork`

Status: open.

Found by a developer (a model), in the fix of [bug 3313](bug-3313-read-beside-fork-returns-no-data.md).

## Symptom

On Linux 6.1, that bug remains for io_uring. By the code it also remains for `io_submit`, and for a caller that the daemon may not inspect.

## Cause

The daemon does not know the address of the buffer. A submission entry can be reused, so a copy to its address could overwrite other memory.

## Failed attempt

That of bug 3313.

## Tests

`tests/reproducers/programs/read_beside_fork_returns_no_data.py --io-uring`
