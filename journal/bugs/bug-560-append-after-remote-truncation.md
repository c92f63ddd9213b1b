# Bug 560: an append after another mount's truncation leaves a wrong offset

Status: a limit of FUSE.

Found by an independent tester (a model).

## Symptom

After another mount had truncated a log to 4,000 bytes, an append of 11 bytes left the offset at 5,011.

## Cause

An append takes its offset from the kernel's size. Since bug 411, a size within a page reached the kernel only after the
truncation had returned.

## Fix

The truncation now waits for that size too, unless the watcher has cached the file through an `O_RDWR` descriptor. A fill of
the last page waits for the lease, and the update is then answered after 1 s.

## What remains

The offset is still wrong for such a file, and beside a waiting read or write; see bug 52. The record itself is at the right
position.

## Tests

`tests/reproducers/programs/append_after_remote_truncation_has_old_offset.py` passes.
`test_a_truncation_within_a_page_reaches_the_other_kernel` passes for two kinds of descriptor, and is an expected failure for
`O_RDWR`.

## Cost

A `splice`, or a fault in a read-only mapping, that starts during the kernel's truncation can get the `EIO` of bug 24, if the file
grows again before its lease arrives.

## Kernel source (6.12.124)

The append takes its offset as in bug 65, from a size that no notification can lower; see bug 52 and the failed attempt of bug 411.
