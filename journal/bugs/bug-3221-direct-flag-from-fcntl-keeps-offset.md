# Bug 3221: io_uring writes overwrite each other after `fcntl` has set `O_DIRECT`

Status: fixed.

Found by a developer (a model), in the fix of [bug 3302](bug-3302-direct-io-uring-writes-overwrite-each-other.md).

## Symptom

On Linux 6.1 and 6.12, writes through io_uring at the offset of an `O_WRONLY` descriptor do not advance it, if `fcntl` has set `O_DIRECT`.

## Cause

That of bug 3302. The handle has `FOPEN_DIRECT_IO` before the flag is set, and no reply changes that.

The kernel's continuation of a short transfer repeats the offset too, so a read through `O_RDWR | O_APPEND` passed the end of the file.

## Fix

The daemon records the ranges that io_uring writes through such a handle. A later write that starts in one of them, below the file's size, gives `ESTALE`,
unless its call has an offset argument, as `pwrite` has. A read of io_uring through such a handle gives `EINVAL`.

Neither applies if the caller's stack shows `__fuse_direct_IO`, as on Linux 7.3, which advances the offset.

## Rejected

- Correcting the offset through a duplicate of the descriptor. io_uring stores the old one after the reply.
- Refusing the first write. That would fail programs that write each block once, by offset.
- Reading the submission entry. Linux 6.1 does not let another process read it, and the program can reuse it.

## Tests

`tests/reproducers/programs/io_uring_after_fcntl_repeats_offset.py`, and `direct_io_uring_writes_overwrite_each_other.py --fcntl`, which now accepts `ESTALE` for a later write.

## Cost

On those kernels, such a descriptor cannot rewrite a block through io_uring or `write`, nor read through io_uring. `O_DIRECT` in the `open` avoids that.

[Bug 3469](bug-3469-io-uring-keeps-offset-without-direct-flag.md) has the same cause.
