# Bug 524: a load within the size from `fstat` raises `SIGBUS`

Status: fixed.

Found by an independent tester (a model).

## Cause

`fstat` returns the size in its reply. A cached write, `fallocate` or `ftruncate` stores that size in the
kernel's inode only after its own last reply, and `filemap_fault` uses that copy.

## Fix

Such a GETATTR first raises the kernel's size, or waits for the thread of a truncation. If the file has grown
again by then, it returns the earlier size, so a series of writes cannot starve it.

## Tests

`tests/reproducers/programs/load_within_reported_size_raises_sigbus.py`.
`AStatDuringALocalExtensionReturnsASizeThatTheKernelHasStored` also covers the truncation. `fallocate` has no
test.

## Cost

One notification for the first `stat` or `open` by another thread after such a call, while the file is open.
This can be on a build's path.
