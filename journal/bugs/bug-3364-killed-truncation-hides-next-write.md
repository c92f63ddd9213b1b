# Bug 3364: a killed truncation hides the next write of its thread id

Status: fixed. Only the kernel model has shown it.

Found by an independent tester (a model), in 50,000 new resize seeds of `simulate_mounts`.

## Symptom

At edc627d0, nine seeds give `EIO` without a fault, beside truncations on another mount. They resemble [bug 24](bug-024-shrink-then-growth.md).

| Seeds | Failing call | Source of the error |
|---|---|---|
| 6007100479, 6007101677, 6007118663, 6009236751, 6009239188, 6009239508 | A read, load or store | `fuse.fill_at_ignored_size`, beside an unannounced write |
| 6007109037, 6007124999 | The unannounced write | `fuse.write_blocks_refresh` |
| 6007112523 | A read | `fuse.fill_at_ignored_size`, beside a truncation that counted as complete |

## Cause

Since [bug 1090](bug-1090-waiting-truncation-keeps-stale-mapping.md), the daemon makes a truncation repeat its GETXATTR, and recognized the repetition by file and thread id. A call that is killed
in between withdraws it, and the record stayed until the last `close`. The next GETXATTR with that thread id then counted as the repetition, as a trace showed in all nine seeds.

- A write was then not announced. It started without the lease or the current size, and no recall waited for it.
- The first GETXATTR of a truncation counted as proof that it held the inode's lock. That ended the tracking of the real holder.

The model reuses the id of a killed thread at once. Linux reuses it when the ids wrap around, or when another thread of the process calls `execve`.

## Fix

The record has the thread's start time and the registers of its call, and the repetition must have both. The model gives the successor of a killed thread a later start time, as Linux does.

On edc627d0, all nine seeds pass if the record of a killed thread is discarded. That experiment leaves each schedule unchanged until the record is used.

The draft of [an unmerged change](../unmerged-changes.md) records the error of the second row as bug 1680, with seed 6000001526. It may have had this cause. That seed passes on edc627d0, so it was not traced.

## Tests

`WaitingTruncation.IsNotContinuedByAWriteWithTheIdOfItsKilledThread` and `WaitingTruncation.IsNotContinuedByTheSameCallOfALaterThread`

## Cost

A truncation that may wait reads three more files in `/proc`.
