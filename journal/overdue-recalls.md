# Requests overtake a waiter whose recall is overdue

## Problem

One mount was paused, and another made a directory in `/`. A third mount's write in its own tree then took 25.1 s,
and in a run with 603 mounts all stalled for 23 s. The responsive mounts had released the root's status, so each path
walk asked for it again, and queued behind the writer, which waited for the paused mount's expiry.

## Options

| Option | Result |
|---|---|
| Answer a permission check from the access key alone | Not built. The writer also recalls the directory's names, so lookups would still queue, as would `stat`, listings, the readers of a file, and pins behind a `chmod`. It also needs the inference from `/proc` that tells a path walk from `stat`. |
| Serve snapshots while a recall is overdue | Not built. Each path walk that needs a name, and each `stat`, would take a round trip for 25 s. |
| Drop the waiter's claims, as for a recovery | Not built. Releases and barriers find their waiters through the claims. |
| Keep the claims, but let later requests pass them | Chosen. The write takes 0.22 s (one run, 40 ms round trip). |

The waiting writer has changed nothing, so the later requests get ordinary leases. It recalls them after the overdue
holder has answered or expired, which costs it one more recall. The rule covers every mode and kind of object.

The timeout is 250 ms: four round trips of the slowest planned office, and half of the goal of 0.5 s. It doubles after
each such wait, so slow readers cannot starve a writer. It applies to the age of the recall, not of the waiter;
otherwise each further writer would stall the readers for another timeout.

A read no longer shares its session's exclusive request, which would stall the writer's whole mount.

## What failed

The first timer evaluated its waiter again. That broke the bound of two evaluations per waiter in
`AcquireScheduler.AReleaseEvaluatesOnlyTheWaitersForItsKeys`. It now checks only the recalled holders.

## What remains

The writer itself still waits 25 s for a silent reader; that needs a shorter lease for reads. A walk through a directory
whose status the silent mount holds exclusively waits too.

Tests: `tests/client/unresponsive_holder_test.cpp`.
