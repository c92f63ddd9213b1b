# Bug 780: a read of a growing file starves on a machine with many threads

Status: fixed.

Found in a trace of the script of bug 703.

## Symptom

Another mount appended to a file. Beside `lseek` with `SEEK_END`, a read through `O_RDWR` lasted over 35 s. Local writes waited
with it, and each append took over 1 s.

## Cause

The `lseek` held the inode's lock, and slept on the read's fill. While that lock is not free after an extension,
`follow_killed_write` scans all threads before it answers a fill. A recall waited only 20 ms for a starved fill that was not
loading. If the scan was slower, the lease went to the appender, whose extension required the next scan.

## Fix

A recall waits for the scan of a fill that has missed two leases.

## Tests

`tests/reproducers/programs/read_starves_beside_many_threads.py` fails without the fix, and passes with it.
`RecallOrder.ADrainWaitsForTheThreadScanOfAStarvedFill` covers the wait.

## Cost

Such a recall lasts one scan of `/proc` longer. Each of the two before it can still wait 1 s for the lock of the `lseek`.
