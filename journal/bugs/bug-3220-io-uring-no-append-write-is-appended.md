# Bug 3220: an io_uring write with `RWF_NOAPPEND` is appended

Status: a limit of FUSE.

Found by a developer (a model), in the fix of [bug 3006](bug-3006-io-uring-append-beside-copy-overwrites-records.md).

## Symptom

A write through io_uring with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, lands at the end of the file instead of at its offset. That offset must be a size that another mount
is replacing, and the program must have reused the submission entry. Nothing is overwritten.

## Cause

Its WRITE equals that of a plain append through that descriptor. The daemon refuses it with `ESTALE` only if some entry of the ring still shows the flag.

## Tests

`tests/reproducers/programs/io_uring_no_append_write_is_appended.py`

## Failed attempt

A build refused every such WRITE, and passed the script. But 51 of 100 plain `O_APPEND` writes through io_uring then failed with `ESTALE` beside another mount's appends, against none without it.
Loggers do not repeat a write after that error, so their lines would be lost.
