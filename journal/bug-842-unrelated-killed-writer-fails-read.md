# Bug 842: a killed writer of an unrelated file makes reads fail

Status: open.

Found by an independent tester (a model).

## Symptom

A process is killed while its `pwrite` waits for an inode's lock on a cut mount. On a healthy mount of the same machine, reads of other
files then fail with `EIO`, if a local process writes them and another mount appends to them. A random workload with kills and no cut
also got `SIGBUS` from loads and stores, and a short read.

## Cause

By the code, `follow_killed_write` scans every thread of the machine, and `may_zero_gap` does not check which file or file system the
descriptor names. So any killed thread that stays uninterruptible in a `write` through `O_RDWR` counts as stalled on the fill, which
then fails. The wait for the lock is not recognized either, as in bug 841.

## Attempts

None was run.

## Tests

`tests/reproducers/programs/unrelated_killed_writer_fails_read.py` is an expected failure. It is a race.
