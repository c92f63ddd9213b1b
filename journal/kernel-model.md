# A model of the kernel under the FUSE code

## Problem

Most wrong answers came from `src/fuse`, which the simulator did not run. They were races between a
reply, the thread that applies it and an invalidation, and a real kernel shows them rarely and never
twice. [`tests/kernel_model`](../tests/kernel_model/README.md) now runs that code under a model of Linux.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What runs | `Coherence` alone, which needs a second copy of the handlers | The production handlers, with libfuse and `/proc` replaced at link time |
| Kernel threads | Callbacks or coroutines, which change every function that can sleep | Fibers, so that the model reads like the functions that it describes |
| Oracle | The reference model of `tests/simulation`. It needs the instant at which a call takes effect, and a system call spans several requests. | Registers with unique values, checked from the start and end of each call |
| `upper_cache_stub` | Replacing it | Keeping it: it tests the client under disk and membership faults, which this simulation lacks |

The model was written from the source of Linux 6.1. The later versions were first written from memory, and
then compared with 6.12.124, which showed three omissions. A seed takes about 65 ms of CPU time at `-O1`.

## What it found

The state machine had passed all tests on a real kernel before these.

| Fault | Seeds | Fix |
|---|---|---|
| A rename of a directory that another mount had moved was restarted twice, and gave `ESTALE` | 1 in 140 | The lookup counts the kernel's restart. |
| Before Linux 6.16, a write-back that was queued behind a truncation or a `close` arrived after the reservation, and was lost | 1 in 500 | A drain waits for the truncation and for the inode's lock. |
| The pages of a cached WRITE that waited for its commit, or failed, stayed without a lease | 1 in 1,500 | The drain waits for it, and its pages are dropped after it. |
| Write-back failed with `ENOSPC` after a change of the size | 1 in 2,000 | The change adjusts the reservation. |
| `truncate_pagecache` slept on a held READ or WRITE, and later zeroed current data, which a store then saved | 1 in 3,000 | The size does not change meanwhile. |
| `O_TRUNC` sets the size to 0 a second time, and can be overtaken by a SETATTR reply or an old dirty page | 3 in 12,000 | The size stays unconfirmed; the open waits for both. |
| A late READDIRPLUS reply instantiated an evicted inode with size 0, and an append then overwrote offset 0 | 1 in 12,000 | A recall waits for listing threads, and a partial FORGET invalidates. |
| Deadlock: a truncation waited for the next session, which waited for a page that it blocked | 1 in 4,000 | The truncation fails. |
| Without root, a caller that could not reach the inode confirmed its size for all | 2 in 4,000 | Each caller tries. |
| A page of a held WRITE was filled with old data, and its write-back undid the WRITE | 1 in 6,000 | The fill waits. |
| The first access to the root gave `EACCES` to a caller in another PID namespace | 1 in 3,000 | Its mode starts unconfirmed. |
| A recall did not wait for the thread of a rename, whose old dentry stayed valid | 1 in 30,000 | It waits. |
| Another mount saw a new file while its creator was preempted, and the name was still absent in the creator's kernel | 1 in 50,000 | A downgrade waits for that thread too. |
| After a fatal signal had cancelled a pending rename, a listing lagged behind a lookup | 1 in 12,000 | Its names stay blocked until the invalidation ends. Blocking all its keys deadlocked a write-back in 1 of 600 seeds. |

The rates are rough: each is from one run of 1,500 to 30,000 seeds.

A refresh counted as complete once the kernel had stored the size, although its thread could still be in
`truncate_pagecache`, behind a page whose READ had not arrived yet. If the file then grew, that thread
discarded a later store without an error, in one of about 2,000 seeds. The kernel's size now stays until
that thread has returned. The first version deadlocked in 0.7% of the seeds, because the thread's own late
GETATTR waited for it. An extension waits at most 1 s, because it can block that thread itself.

[Truncations of the page cache](page-cache-truncation.md) has the faults that later sweeps found.

## Planted bugs

Each was planted alone. Seeds ran from 0 upwards, and all of these seeds pass without the bug.

| Bug | Check | First seed |
|---|---|---|
| The lease is released before the invalidation ends | `stale read` | 21 |
| Timeouts end 30 s after the lease | `stale read` | 105 |
| A page becomes dirty under a shared lease | `deadlock` | 0 |
| No wait for any thread that has a reply | `stale read` | 569 |
| No wait for a thread whose request was answered at once | `stale read` | 531 |
| The kernel's size is not confirmed | `stale read` | 23 |
| A fence holds no path walk | `stale read` | 74 |
| A blocked expiry raises no fence | `deadlock` | 3 |
| A page job waits for a held READ | `deadlock` | 2 |
| No invalidation when the lease lapses | `stale read` | 491 |
| A listing is not dropped | `stale read` | 1035 |
| Pages are reserved without space | `unexpected error` | 197 |
| An append uses the kernel's offset | `lost append` | 27 |
| Write-back continues after the session | `deadlock` | 135 |
| `close` does not save | `lost append` | 58 |
| FORGET drops one lookup | `lookup count` | 0 |
| An inode that the kernel lacked is not invalidated again | Not caught in 2,000 seeds | |
| The kernel's permissions are not confirmed | Not caught in 3,000 seeds | |

Other mechanisms overlap with the last two, but no run shows that they are redundant.

## Wrong guesses

- The first workload missed the long timeouts and the missing space in 900 seeds. Every program blocked
  at its first request to a paused daemon, and the full file system had too much room. Short readers
  during a pause, and a filler of 1 KiB files, fixed that. Only the planted bugs showed it.
- The sleeping `truncate_pagecache` was first excluded as having no hook. A second trace showed that it
  needs no preemption and corrupts data outside the store.
- Tracking truncations alone did not close the late write-back: `close` blocks write-back too, before it
  sends any request. An entry notification for a regular file waits for that lock.
- Several reports were errors of the checker: a failed `O_TRUNC` may have truncated, a store beyond the
  end is unspecified, and a cached write can reach the file twice.
- A seed did not replay, because the daemon kept held requests in a set of pointers.

## An exclusion that missed its own case

Seed 393 failed in the g++ build only. On a full file system a read-only mapping filled a page, and a
write fault made it dirty. The page was dropped before the store ran, so the store faulted again and
got `SIGBUS`, and the failed write-back put the mount into its `EIO` state. That is the listed case of
`fuse_page_mkwrite`, but the model recognized it only after a successful store. It now does so at the
fault that makes the page dirty. The product is unchanged: the mount still reports a loss there,
although no store took effect.

## One old change time on Linux 6.1

In an emulated guest, `test_late_reply_does_not_hide_a_change_by_the_same_mount` failed once. A copy
that repeats the `stat` found one old time in 78,000 changes, and the very next call was right. A late
reply would have stayed until the next `GETATTR`. The probable cause is the order of the stores in
`fuse_change_attributes_common`, whose window the emulation widens. That is inferred from the source.
The model applies a reply in one step, so it cannot show this. The test is unchanged.
