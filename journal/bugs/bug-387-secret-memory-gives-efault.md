# Bug 387: a valid buffer gives `EFAULT`

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change made `O_RDWR` descriptors direct, and the kernel cannot pin the pages of
`memfd_secret`.

## Fix

That change was undone; see [bug 11](bug-011-direct-read-into-mapping.md). Descriptors that are direct
anyway still refuse such a buffer.

## Tests

`tests/reproducers/programs/secret_memory_buffer_gives_efault.py` showed it, and passes now.

## Cost

None.
