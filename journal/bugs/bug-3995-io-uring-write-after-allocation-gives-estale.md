# Bug 3995: an io_uring write gives `ESTALE` after another mount's shrink has returned

Status: open. No fix was tried. It is a remainder of bugs 3824 and 3903, and release 0.4.0 does not have it.

Found by an independent tester (a model).

## Symptom

A mount maps a file, another one shrinks it, and the first extends it with `fallocate`. An io_uring write at the former size then gives `ESTALE` without any effect, in 11 of 11 rounds.
So does one with `RWF_APPEND` just after a shrink within a page; 50 ms later it succeeds.

## Cause

Read, not traced. The `fallocate` changes the reported size before `expire_outdated_sizes` compares it, and only the reply to a truncation forgets the replaced sizes. A shrink within a page is answered before the kernel has its size.

## Tests

`tests/reproducers/programs/io_uring_write_after_allocation_gives_estale.py` is an expected failure. `--append` shows the second case.
