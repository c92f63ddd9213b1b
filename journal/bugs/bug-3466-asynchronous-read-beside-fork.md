# Bug 3466: an asynchronous read through `a+` leaves its buffer unchanged beside a `fork`

Status: a limit.

Found by a developer (a model), in the fix of [bug 3313](bug-3313-read-beside-fork-returns-no-data.md).

## Symptom

On Linux 6.1, that bug remains for io_uring. By the code it also remains for `io_submit`, and for a caller that the daemon may not inspect.

## Cause

The daemon does not know the address of the buffer. A submission entry can be reused, so a copy to its address could overwrite other memory.

## Failed attempt

That of bug 3313.

## Rejected

Refusing each such read, as for bug 3469, would also fail every program that never forks. The kernel takes the pages before the daemon sees the request, and no file in `/proc` shows whether a
`fork` has followed. Neither was built.

## Tests

`tests/reproducers/programs/read_beside_fork_returns_no_data.py --io-uring`
