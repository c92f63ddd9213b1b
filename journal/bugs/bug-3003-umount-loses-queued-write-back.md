# Bug 3003: umount loses queued write back

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On Linux 6.1 and 6.12, `umount` loses most mapped stores, and another mount's read destroys them. `syncfs` leaves them unsaved
(run on 6.12). No fault; it needs over 4,096 scattered dirty ranges, and so by calculation 11 GiB of memory.

## Tests

`tests/reproducers/kernels/umount_loses_queued_write_back.py`, `tests/reproducers/kernels/syncfs_misses_queued_write_back.py`, `tests/reproducers/kernels/recall_discards_queued_write_back.py`
