# Bug 3824: a write through io_uring gives `EINTR` after another mount's shrink and extension

Status: open. No fix was tried.

Found by an independent tester (a model). Version 0.4.0 does not have it.

## Symptom

A process maps a file through `O_RDWR`. Another mount shrinks and extends it, in either order. A write by offset through io_uring right after those calls failed with `EINTR` in 17 of 18 rounds.
It has no effect, and succeeds after a pause of 50 ms.

## Cause

Inferred. After a shrink within a page, the kernel gets its size only from a later refresh. The flags of the write are unknown, so it is refused like an append that may copy over another mount's data.
[Bug 3822](bug-3822-io-uring-write-after-truncation-gives-eintr.md) removed that only for a shrink without an extension.

## Tests

`tests/reproducers/programs/io_uring_write_after_two_resizes_gives_eintr.py` is an expected failure.
