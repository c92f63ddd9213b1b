# Bug 1051: a log's follower starves beside a local appender

Status: fixed.

Found by a reviewer (a model).

## Symptom

One mount appended to a log. On another, a follower and an `O_RDWR | O_APPEND` appender blocked together for 8 to 34 s, and once for 101 s.

## Cause

1. The append held the inode's lock and slept on the follower's fill. A drain had postponed that fill, and waited for the lock.
2. Because that lock stayed held after the size was raised, each fill scanned all threads for a killed write. On a busy machine the scan outlasted the lease.

## Fix

1. If the lock is contended while a fill is held, the drain starts again once, and waits for the fill as for a starved read.
2. Only a file with a descriptor that writes through the page cache needs the scan.

With the first change alone, the longest read of eight logs still took 9.8 s in a run of 35 s. With both it took 1.4, 2.9 and 3.0 s in three runs, at a load
average above 100. The second change alone was not measured.

One of those runs logged a drain of 2 s. It waited for a direct append that counted as the continuation of the previous one, and that was not
progressing, probably for lack of a lease. That case remains.

## Tests

`PageCacheRace.ARecallAdmitsAFillOnWhichTheHolderOfTheInodeLockSleeps` and `AFillOfAFileWithoutCachedWritersScansNoThreads`.
