# Bug 3822: a write through io_uring gives `EINTR` after another mount's truncation

Status: fixed.

Found by an independent tester (a model). Version 0.4.0 passes its script.

## Symptom

A process maps a file. Another mount truncates it within a page. About 1 of 500 writes by offset through io_uring that follow within 5 ms fails with `EINTR`.

## Cause

The update after a shrink counted as a raise of the kernel's size. The flags of an io_uring write are unknown, so it was refused like an append that may copy over another mount's record.

## Fix

No raise is recorded while each replaced size is above the current one. An append at such a size copies beyond the data of the file.

## Tests

`tests/reproducers/programs/io_uring_write_after_completed_truncation_gives_eintr.py` failed in 17 of 20 runs without the fix, and in none of 60 with it.

## Cost

None was measured.
