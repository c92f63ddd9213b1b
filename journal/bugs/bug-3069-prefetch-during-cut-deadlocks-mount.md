# Bug 3069: prefetch during cut deadlocks mount

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

4,096 waiting read-aheads block all reads of a mount, and with one dirty page deadlock it for good. One `posix_fadvise` loop and a
cut of either office suffice.

## Tests

`tests/reproducers/scale/prefetch_during_cut_deadlocks_mount.py`, `tests/reproducers/scale/prefetch_of_blocked_file_blocks_all_reads.py`
