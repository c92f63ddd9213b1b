# Bug 386: a plain write of an untraceable caller fails with `ESTALE`

Status: a limit of FUSE, for writes through io_uring or `io_submit`.

Found by an independent tester (a model).

## Cause

The fix of [bug 10](bug-010-asynchronous-append-overwrites.md) refuses each such write at an outdated
size, because its request equals that of an append.

## Tests

`tests/reproducers/programs/asynchronous_write_at_old_end_gives_estale.py` is an expected failure.

## Failed attempts

Accepting a write that overwrites only zeros lost saved records (bugs 522 and 525), and was undone.

Accepting it inside a listed hole was not built: holes have whole blocks of 64 KiB, and the write starts in
the last written one. An exact rule needs the ranges that other mounts have written or appended since that
size, which no record keeps.

## Cost

The write has no effect, and its repetition succeeds unless the size changes again.

## Resolution

Hidden callers and daemons without root are [refused](../root-only-daemon.md). The flags of an asynchronous write can still be unknown; see bug 3006.
