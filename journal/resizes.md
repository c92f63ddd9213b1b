# One rule for the kernel's size

## Problem

Each new range of the [kernel model](kernel-model.md) failed in a few of 100,000 seeds, and each failure
got [one more bounded wait](page-cache-truncation.md). At 7118422, 249,000 new seeds had 6 failures. With the two
known ones, they had these causes:

| Seeds | Cause |
|---|---|
| 2404974 | A held `ftruncate` made the kernel ignore a larger size. It then zeroed another mount's data from its old size on, and a store saved the zeros. |
| 2607392 | A GETATTR stored the new size before a direct `write` did. Its preempted thread later zeroed appended data. |
| 3035800 | A fill skipped its refresh while an earlier one had not returned, and the write-back was cropped. |
| 4003009413 | A late SETATTR reply restored an old size after its confirmation. |
| 1003104795, 4003043751 | A hidden thread instantiated an inode after its invalidation had missed it. |
| 3056844 | A page job kept waiting for a truncation after the reservation had ended, which blocked a recall. |
| 3047740 | `close` after `O_RDONLY` with `O_TRUNC` sent no FLUSH. |

The first four have one origin. The only way to give the kernel a size was a reply, which it ignores under
`FUSE_I_SIZE_UNSTABLE`, and after which any thread truncates the pages.

## Options

| Option | Outcome |
|---|---|
| Fail the fill, so that the kernel repeats it | A single-page READ does not say whether it is read-ahead, and a reply cannot carry `AOP_TRUNCATED_PAGE`. Not built. |
| `FUSE_NOTIFY_STORE` of the real last byte | Its copy waits for the page lock, and could then overwrite a store. Not built. |
| `FUSE_NOTIFY_STORE` from a null pointer | Chosen. `fuse_notify_store` raises the size first, whatever `FUSE_I_SIZE_UNSTABLE` says, and truncates nothing. The source of 6.1 has that order, and 7.3 behaves so. The daemon still reads the size back where it can. |
| Make the kernel ignore a GETATTR reply during a direct `write` | No latency, but a fault below the size that `stat` has returned could raise `SIGBUS`. Not built. That GETATTR waits for a refresh instead. |

Growth now needs no truncation. What still truncates holds the lock of the inode or is a thread of the daemon,
so its return is observable. One table of these [resizes](../docs/kernel-caches.md#resizes) replaced the bounded waits, the ordering of fills
before a truncation, and the separate tracking of direct and split writes. The model lost two exclusions: the
cropped write-back, and the gap that a SETATTR clears.

Medians of three alternating runs, on a machine with a load of 50:

| Workload | Before | After |
|---|---|---|
| `read` after another mount's append | 132 to 134 ms | 131 to 132 ms |
| `ftruncate` | 64 to 71 µs | 63 to 76 µs |
| An append, and a `read` by another process of the same mount | 223 to 434 µs | 408 to 572 µs |

## What the later sweeps found

| Seeds | Fault |
|---|---|
| 1003209375, 3412969 | A waiting WRITE excluded the fill on which the refresh slept. A fill that cancelled such an exclusion could also restart a WRITE for ever. |
| 4003214960 | A `write` slept on a postponed fill before its first request. The drain now restarts instead of passing its lock. |
| 1003309341 | A refresh zeroed the first page of a WRITE, and slept on its last. |
| 1003315097 | A drain waited for a truncation that the end of the session had undone, and which waited for a lease. |
| 1003315973 | The rewrite no longer compared the modification time in a LOOKUP. |
| 6003327686 | An extending `write` exposed a page that was filled wholly beyond the end. |
| 6003517131 | A write-back was cropped by a pending truncation that was later undone. |
| 1003507876 | A dirty page in the range of a held WRITE reached the next session. |
| 3621715, 1003623797 | Without root, a caller without a descriptor truncated the pages itself. The kernel now ignores its reply. |
| 3931229 | The late `chmod` reply of a hidden thread restored an old mode. Each SETATTR of such a thread now counts as a resize. |
| 1004107098 | A WRITE waited for space while its locked page blocked the drain that would release other space. |
| 1004101714, 1007613081 | A late LOOKUP reply instantiated an inode that was changed and evicted meanwhile. The last RELEASE, and a change of the attributes, links or extended attributes now wait for it. After other changes, the times and a directory's link count stay old until the FORGET has been handled. |
| 4004708906 | Without root, a mode counted as confirmed by a reply that a notification then overtook. Withholding a smaller size kept it outdated. |
| 3410028 | An error of the model, which dated a fill by the wake-up of its thread. |

## Writes of several requests

A drain used to wait only for the second part of a small cached write. Now each contiguous WRITE of the same thread joins the
resize. While a drain waits for the lock of the inode, a WRITE joins only if the waiting thread is asleep on that lock,
which proves that it will return after this call. The count of write calls in `/proc` was not used, because it
is missing for hidden threads.

A loop of 100-byte cached writes delayed another mount's `read` by up to 9 s, because each started a page job that
slept on the next. Delaying each WRITE by five polls made that worse. A drain now starts no job for a page that is
written in part: the median is 0.2 s and the maximum 0.7 s, on a loaded machine.

## Wrong guesses

- `start_request` ran before the kind of a request was set, so its conditions on that kind had never held.
  Only the real kernel's append test showed it, because the model's workload has no cached append.
- A workload of only resizes was expected to fail far more often. It does not: most of these faults also need
  a session's end, a full file system or an unprivileged daemon.
- Three directed tests passed without their fix at first. Reverting the fix showed that.

## Limits

- A refresh can sleep on the page of an extending WRITE. If a fault then takes that page first, the refresh zeroes
  the new data (seeds 6003729388 and 1003949781). The refresh waits for both requests, so both must be answered, and a
  failed fill raises `SIGBUS`. Callers now resume only once the refresh sleeps, and the write-back restores a tail
  that is all zeros. A load can still see the zeros (seed 4119461), a store into them saves them, and a store to a page
  wholly beyond the smaller size is discarded without a request (seed 4110343). Lowering the size to a page
  boundary first would zero nothing, but would give `SIGBUS` below the end of the file. Not built.
- The probe for a stall lets all threads run twice. A longer chain of preempted threads can look stalled.
- After four restarts, a drain stops admitting the fills of a resize.
