# Bug 3649: beside a lost lock, a prefetch stalls an unrelated process or gives it `EIO`

Status: open. No fix was tried.

Found by an independent tester (a model), who tested the fix of [bug 3521](bug-3521-daemon-of-lost-lock-holder-writes.md).

## Symptom

While a lost lock's handle is open, another process prefetches 4,096 single pages through `O_RDWR`, and calls `mkdir` and `rmdir`. Two of three runs gave `EIO`.
The third stalled for 122 s, with 3,102 threads in the daemon. Before that fix, two runs stalled for 7 and 25 s and gave no error, so the `EIO` is probably a regression.
The fix stays, because the old bug overwrote saved data.

## Cause

By reading: each fill starts its own probes. If the probe of `read_origins` times out or is not started, the unknown origins match every lost handle. So does an ancestor that exits during the probe.

## Tests

None in `test.sh`, because the script uses thousands of process ids. It is among the [unmerged changes](../unmerged-changes.md).
