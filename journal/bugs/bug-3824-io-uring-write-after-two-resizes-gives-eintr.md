# Bug 3824: a write through io_uring gives `EINTR` after another mount's shrink and extension

Status: fixed.

Found by an independent tester (a model). Version 0.4.0 does not have it.

## Symptom

A process maps a file through `O_RDWR`. Another mount shrinks and extends it, in either order. A write by offset through io_uring right after those calls failed with `EINTR` in 17 of 18 rounds.
It has no effect, and succeeds after a pause of 50 ms.

## Cause

The flags of the write are unknown, so it is refused if it may be an append at a replaced size. A trace of the daemon showed why those sizes had not expired:

- After a shrink within a page, the kernel gets its size only from a later refresh. Until then, the update for an extension raised the kernel's size without recording it.
  The write then found a new size, and counted as concurrent with that raise.
- No size expired while such a shrink was unapplied.

By the code, an update was also answered before the sizes had expired, so the next write raced with that.

## Fix

Each extension is recorded. During an unapplied shrink, the sizes below the raised one expire. The update is answered once they have, unless a local call holds the lock of the inode.
The test for such a holder counted each queued wait for the lock as blocked, and now inspects the first one.

## Tests

`tests/reproducers/programs/io_uring_write_after_two_resizes_gives_eintr.py`

## Cost

A resize waits for one more notification on each mount that has the file open for writing, or for 2 ms if an unidentified call holds the lock there.
