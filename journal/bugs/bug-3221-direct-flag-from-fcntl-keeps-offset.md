# Bug 3221: io_uring writes overwrite each other after `fcntl` has set `O_DIRECT`

Status: open.

Found by a developer (a model), in the fix of [bug 3302](bug-3302-direct-io-uring-writes-overwrite-each-other.md).

## Symptom

On Linux 6.1 and 6.12, writes through io_uring at the offset of an `O_WRONLY` descriptor do not advance it, if `fcntl` has set `O_DIRECT`.

## Cause

That of bug 3302. The handle has `FOPEN_DIRECT_IO` before the flag is set, and no reply changes that.

## Tests

`tests/reproducers/programs/direct_io_uring_writes_overwrite_each_other.py --fcntl`

## Fix left to try

Such a WRITE shows `O_DIRECT` on a direct handle. The daemon could refuse it if it comes from io_uring and repeats the offset of the previous one. That also refuses a rewrite of one block
by offset, so it should apply only to the affected kernels, and the first correct one is unknown.
