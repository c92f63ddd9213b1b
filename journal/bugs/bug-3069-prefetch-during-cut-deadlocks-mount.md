# Bug 3069: waiting read-aheads take all background slots

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

4,096 waiting read-aheads block all reads of a mount, and with one dirty page deadlock it for good. One `posix_fadvise` loop and a
cut of either office suffice.

## Cause

A read-ahead keeps one of the kernel's 4,096 background slots while it waits for a lease or a session. Other read-aheads and all write-backs queued
behind them, and the next session waits for the write-backs.

## Fix

If over a quarter of that many fills are held for 100 ms, the oldest read-aheads beyond that limit fail. The kernel then requests each page that a call needs.

A fill of one page can be such a request, whose failure would reach its caller. So it fails only if its thread has exited, sleeps outside
`fuse_read_folio`, or has used 50 ms of CPU time since.

## Tests

`tests/reproducers/scale/prefetch_*.py`, and three tests in `tests/kernel_model/background_queue_test.cpp`.

## Cost

A prefetch of more than 1,024 outstanding ranges is incomplete, even on a healthy mount.

[Bug 3467](bug-3467-faulting-prefetchers-block-other-files.md) covers a thread that sleeps in `fuse_read_folio`.
