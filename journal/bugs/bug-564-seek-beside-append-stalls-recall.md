# Bug 564: an `lseek` beside an append stalls a recall

Status: fixed.

Found by an independent tester (a model).

## Symptom

Without any fault, an `open` on another mount took over 5 s. With a lease of 3 s the session expired and lost its locks.

## Cause

A recall waits for the inode's lock, to learn that the last append has returned. `lseek(SEEK_END)` holds that lock during its
GETATTR, whose refresh waited for the recall. A probe ended that after 1 s, but each waiting page fill restarted the recall, up
to four times.

## Fix

Such a GETATTR may start its refresh while the recall waits for a resize. Later in the recall, an `lseek` counts as the holder
of the lock, so the recall does not wait for it. See also bug 567.

## Tests

`tests/reproducers/sharing/seek_beside_append_stalls_recall.py` failed in three of three runs, and passes. Its longest `open`
took 1.2 s.

## Cost

One read of `/proc` for a GETATTR that waits for a recall.
