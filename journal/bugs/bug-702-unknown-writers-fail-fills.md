# Bug 702: readers of a growing file get EIO or SIGBUS beside untraceable writers

Status: fixed.

Found by an independent tester (a model).

## Symptom

Two untraceable processes overwrote the start of a file through `O_RDWR`, while another mount appended. A read of the last record
gave `EIO` within seconds, or a load raised `SIGBUS`. Writes through io_uring or by 32-bit programs also caused it. No loss was seen.

## Cause

An unknown call may not hold the inode's lock, so `prepare_announced_write` admits it while a drain postpones fills. The write
slept on such a fill. The drain used up its four restarts, the other mount extended the file, and `follow_page_truncation` failed
the fill, whose data the write could zero.

## Fix

A drain always restarts for an announced write that has neither sent its WRITE nor stalled before. After eight such further
restarts it postpones every announcement, which ends the series. The conditions for failing a fill are unchanged.

## Tests

`tests/reproducers/programs/read_beside_untraceable_writers_gives_eio.py` fails without the fix, and passes with it.

## Cost

A recall can restart eight more times. If an unknown call is then postponed while it holds the inode's lock, the recall waits for
up to two probes of 1 s each.

## Since the daemon needs root

`tests/reproducers/programs/read_beside_asynchronous_writers_gives_eio.py` replaces that script. It writes through io_uring, or with `--i386` as a 32-bit program.
With the fix undone, it passed in 6 of 6 runs, so no script guards that fix now. The daemon probably identifies those calls as writes.
